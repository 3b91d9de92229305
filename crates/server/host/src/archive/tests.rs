use candor_archive::{Bucket, Description, Key, Label};
use tempfile::TempDir;

use super::*;
use crate::push::tests::hosts::Rig;

const DATABASE: DatabaseId = DatabaseId(0);

#[tokio::test]
async fn a_node_without_an_archive_leaves_its_uploads_to_others() {
    let host = &Rig::start().await.near;
    let told = host
        .archiving()
        .ask_archiver(host.me(), Ask::Standing, ORDER_TIMEOUT);
    assert!(matches!(told.await, Some(Told::Standing(it)) if it.absent.contains(&DATABASE)));
}

#[tokio::test(start_paused = true)]
async fn a_forcing_learns_the_last_timeline_but_waits_for_no_hung_archive() {
    let description = Description {
        cluster_id: [1; 16],
        storage_secret: [1; 32],
        nodes: 3,
        databases: 1,
        owner: None,
        log_bytes: 32 << 20,
    };
    let folder = TempDir::new().unwrap();
    for timeline in [0, 10, 9] {
        let name = format!("{}/db0/{timeline}/log", description.name());
        std::fs::create_dir_all(folder.path().join(name)).unwrap();
    }
    let bucket = Bucket::open(&format!("file://{}", folder.path().display())).unwrap();
    let history = History::new(bucket, Key::NONE, description);
    let told = last_timeline(history.clone(), &Handle::current(), DATABASE).await;
    assert_eq!(told, None, "files that are no archive tell nothing");
    history
        .write_label(Label { id: 1, claim: 1 })
        .await
        .unwrap();
    let told = last_timeline(history.clone(), &Handle::current(), DATABASE).await;
    assert_eq!(told, Some(Epoch(10)));

    // No thread runs its tasks.
    let hung = Builder::new_current_thread().build().unwrap();
    assert_eq!(last_timeline(history, hung.handle(), DATABASE).await, None);
    hung.shutdown_background();
}

//! A folder that does not hold the archive which the node had.

use std::path::Path;
use std::process::Command;

use super::rig::*;
use crate::{ArchiveError, Bucket, History, UnixMs};

const LONG_AGO: UnixMs = UnixMs(1_000_000);

fn node(folder: &Path) -> History {
    let bucket = Bucket::open(&format!("file://{}", folder.display())).unwrap();
    History::new(bucket, KEY, description(1, 1))
}

fn old_node(folder: &Path) -> History {
    let node = node(folder);
    node.note_beginning(LONG_AGO);
    node
}

#[tokio::test]
async fn nothing_is_written_to_a_bare_mount_point_nor_to_an_archive_that_was_begun_there() {
    let folder = tempfile::tempdir().unwrap();
    let old = old_node(folder.path());
    assert!(matches!(old.join().await, Err(ArchiveError::NotAsKnown(_))));
    assert!(old.claim().await.is_err());
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
    assert!(old.began_for_others().await.unwrap().is_some());

    node(folder.path()).join().await.unwrap();
    assert!(matches!(old.join().await, Err(ArchiveError::NotAsKnown(_))));
}

#[tokio::test]
async fn lost_descriptions_are_written_again_and_pass_with_every_node() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::create_dir(folder.path().join("histories")).unwrap();
    let [first, second] = [(); 2].map(|()| old_node(folder.path()));
    assert_eq!(second.began_for_others().await.unwrap(), None);
    first.join().await.unwrap();
    second.join().await.unwrap();
    assert!(!first.is_as_first_found().await.unwrap());
}

/// As if the cluster had first started before the share was mounted.
#[tokio::test]
async fn an_older_archive_in_the_mount_point_does_not_pass_for_the_known_one() {
    let folder = tempfile::tempdir().unwrap();
    let [first, node] = [(); 2].map(|()| node(folder.path()));
    first.join().await.unwrap();
    let began = first.began().await.unwrap().unwrap();
    node.note_beginning(UnixMs(began.0 + 500));
    let kept = postcard::to_allocvec(&*node.0.beginning.borrow()).unwrap();
    node.recall(postcard::from_bytes(&kept).unwrap());
    assert!(!node.is_as_first_found().await.unwrap());
    assert!(node.join().await.is_err());
    assert!(node.began_for_others().await.unwrap() > Some(began));
}

#[tokio::test]
async fn nodes_that_begin_at_once_agree_on_the_time() {
    let folder = tempfile::tempdir().unwrap();
    for own in [LONG_AGO, UnixMs::now()] {
        assert_eq!(node(folder.path()).agree_on(own).await.unwrap(), LONG_AGO);
    }
}

// Known issue, expected to fail: to such a node a bare mount point is a new archive.
#[tokio::test]
#[should_panic(expected = "it began another")]
async fn a_node_that_has_noted_no_archive_begins_none_in_its_mount_point() {
    let folder = tempfile::tempdir().unwrap();
    let mount = folder.path().join("mount");
    std::fs::create_dir(&mount).unwrap();
    node(&mount).join().await.unwrap();
    std::fs::rename(&mount, folder.path().join("share")).unwrap();
    std::fs::create_dir(&mount).unwrap();
    assert!(node(&mount).join().await.is_err(), "it began another");
}

#[tokio::test]
async fn the_files_that_a_move_left_under_the_mount_point_do_not_pass_for_the_archive() {
    let folder = tempfile::tempdir().unwrap();
    let [old, new, point] = ["old", "new", "point"].map(|it| folder.path().join(it));
    let mount = |it| {
        _ = std::fs::remove_file(&point);
        std::os::unix::fs::symlink(it, &point).unwrap();
    };
    std::fs::create_dir(&old).unwrap();
    mount(&old);
    let node = node(&point);
    node.join().await.unwrap();
    std::thread::sleep(std::time::Duration::from_millis(1100));
    let copied = Command::new("cp").arg("-a").args([&old, &new]).status();
    assert!(copied.unwrap().success());
    for (found, is_real) in [(&new, true), (&old, false), (&new, true)] {
        mount(found);
        let kept = postcard::to_allocvec(&*node.0.beginning.borrow()).unwrap();
        node.recall(postcard::from_bytes(&kept).unwrap());
        assert_eq!(node.join().await.is_ok(), is_real);
        assert_eq!(node.is_as_first_found().await.unwrap(), is_real);
    }
}

#[tokio::test]
async fn a_node_that_knows_no_archive_takes_none_that_the_others_do_not_find() {
    let (folder, mut rig) = (tempfile::tempdir().unwrap(), Rig::new());
    rig.stop();
    rig.history = node(folder.path());
    rig.history.join().await.unwrap();
    let began = rig.history.began().await.unwrap().unwrap();
    let archiver = Rig::archiver(&rig.history, &rig.copy);
    for (theirs, may_upload) in [
        (Some(UnixMs(began.0 + 5000)), false),
        (Some(began), true),
        (Some(UnixMs::LATEST), true),
        (None, false),
    ] {
        *rig.copy.began_elsewhere.lock() = theirs;
        assert_eq!(
            archiver.join(&rig.timeline()).await.is_ok(),
            may_upload,
            "{theirs:?}"
        );
    }
}

//! A file of the archive that is listed, and gives an error when it is read.

use std::os::unix::net::UnixListener;

use super::rig::*;
use crate::{Bucket, Flaw};

#[tokio::test]
async fn an_unreadable_object_is_damage_but_no_proof_that_a_page_is_lost() {
    let (folder, mut rig) = (tempfile::tempdir().unwrap(), Rig::new());
    let url = format!("file://{}", folder.path().display());
    let node = || owner(Bucket::open(&url).unwrap(), description(1, 1));
    rig.history = node();
    rig.history.write_label(LABEL).await.unwrap();
    rig.copy.fill(0..8);
    rig.start();
    rig.flush().await;
    rig.stop();
    let timeline = rig.timeline();
    let pack = *timeline.packs().await.unwrap().keys().next().unwrap();
    let (object, socket) = (timeline.pack_object(pack), folder.path().join("socket"));
    // Not even root can open a socket.
    let _listener = UnixListener::bind(&socket).unwrap();
    let path = folder.path().join(&object);
    std::fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink(&socket, &path).unwrap();

    let (reader, wanted) = (node(), rig.copy.versions());
    let read = crate::error::damage(reader.bucket().get(&object).await).unwrap();
    assert_eq!(read.unwrap_err().flaw, Flaw::Unreadable);
    let search = async || {
        reader
            .find_own_pages(DATABASE, IDENTITY, &wanted, None)
            .await
    };
    assert!(!search().await.unwrap().1);
    std::fs::remove_file(&path).unwrap();
    assert!(search().await.unwrap().1);
}

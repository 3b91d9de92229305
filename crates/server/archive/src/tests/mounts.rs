//! A folder that does not hold the archive which the node had.

use std::path::Path;
use std::process::Command;
use std::sync::atomic::Ordering;

use futures_util::FutureExt;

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
    restart(&node);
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

#[tokio::test]
async fn nodes_that_begin_in_the_same_millisecond_take_no_other_folder_for_their_own() {
    let folder = tempfile::tempdir().unwrap();
    let nodes = [0, 1, 2].map(|rank| {
        let node = node(folder.path());
        node.set_rank(rank, 3);
        node
    });
    // Nor if one is a little later.
    for (one, other) in [(0, 1), (1, 2), (2, 0)].map(|(a, b)| (&nodes[a], &nodes[b])) {
        let own = one.begin_anew(LONG_AGO).await.unwrap();
        assert!(own <= LONG_AGO && LONG_AGO.0 - own.0 < 3);
        for now in (LONG_AGO.0..).take(4).map(UnixMs) {
            let theirs = other.begin_anew(now).await.unwrap();
            assert!(!one.is_shared(own, &[Some(theirs)]));
        }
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

// Known issue, expected to fail: an earlier release filled a bare mount point in just the same way.
#[tokio::test]
#[should_panic(expected = "it is refused")]
async fn an_emptied_folder_that_an_earlier_release_filled_again_is_written_to() {
    let folder = tempfile::tempdir().unwrap();
    node(folder.path()).join().await.unwrap();
    let upgraded = old_node(folder.path());
    assert!(upgraded.join().await.is_ok(), "it is refused");
}

fn restart(node: &History) {
    let kept = postcard::to_allocvec(&*node.0.beginning.borrow()).unwrap();
    node.recall(postcard::from_bytes(&kept).unwrap());
}

/// A mount point, at first with the volume `old`.
struct Volumes(tempfile::TempDir);

impl Volumes {
    fn new() -> Self {
        let volumes = Self(tempfile::tempdir().unwrap());
        volumes.run("mkdir old && ln -s old point");
        volumes
    }

    fn run(&self, script: &str) {
        let mut shell = Command::new("sh");
        let status = shell.args(["-c", script]).current_dir(&self.0).status();
        assert!(status.unwrap().success());
    }

    fn mount(&self, volume: &str) {
        self.run(&format!("ln -s {volume} next && mv -T next point"));
    }

    fn node(&self) -> History {
        node(&self.0.path().join("point"))
    }
}

#[tokio::test]
async fn the_files_that_a_move_left_under_the_mount_point_do_not_pass_for_the_archive() {
    let volumes = Volumes::new();
    let [node, added] = [(); 2].map(|()| volumes.node());
    node.join().await.unwrap();
    volumes.run("cp -a old new");
    for (found, is_real) in [("new", true), ("old", false), ("new", true)] {
        volumes.mount(found);
        for node in [&node, &added] {
            restart(node);
            assert_eq!(node.join().await.is_ok(), is_real);
            assert_eq!(node.is_as_first_found().await.unwrap(), is_real);
        }
    }
}

#[tokio::test]
async fn no_user_is_restored_from_the_files_that_a_move_left() {
    let volumes = Volumes::new();
    let node = volumes.node();
    node.join().await.unwrap();
    volumes.run("cp -a old new");
    for (found, is_real) in [("new", true), ("old", false)] {
        volumes.mount(found);
        let error = node
            .snapshot(DATABASE, IDENTITY, UnixMs::LATEST)
            .await
            .err();
        assert_eq!(matches!(error, Some(ArchiveError::NotAsKnown(_))), !is_real);
    }
}

#[tokio::test]
async fn a_copy_is_taken_though_the_folders_empty_files_were_once_deleted() {
    let volumes = Volumes::new();
    let node = volumes.node();
    node.join().await.unwrap();
    volumes.run("find old -empty -delete");
    node.join().await.unwrap();
    volumes.run("cp -a old new");
    volumes.mount("new");
    node.join().await.unwrap();
}

#[tokio::test]
async fn a_backup_by_hard_links_does_not_make_the_old_files_pass_for_the_later_copy() {
    let volumes = Volumes::new();
    let node = volumes.node();
    node.join().await.unwrap();
    volumes.run("cp -a old new && sleep 1.1 && cp -al old backup");
    for (found, is_real) in [("old", true), ("new", true), ("old", false), ("new", true)] {
        volumes.mount(found);
        restart(&node);
        assert_eq!(node.is_as_first_found().await.unwrap(), is_real, "{found}");
        volumes.run("chmod -R u+r old");
    }
}

#[tokio::test]
async fn a_copy_that_is_mounted_under_a_session_gets_the_log_that_it_lacks() {
    let (volumes, mut rig) = (Volumes::new(), Rig::new());
    rig.history = volumes.node();
    rig.copy.partners_up.store(0, Ordering::Relaxed);
    rig.start();
    rig.flush().await;
    volumes.run("cp -a old new");
    rig.copy.fill(0..8);
    rig.flush().await;
    volumes.mount("new");
    assert!(rig.archiver.check_mount().await.is_err());
    rig.flush().await;
}

#[tokio::test]
async fn a_node_whose_archive_no_other_finds_uploads_nothing_until_one_does() {
    for at_first in [1, 2] {
        let (volumes, mut rig) = (Volumes::new(), Rig::new());
        rig.stop();
        rig.history = volumes.node();
        let (archiver, timeline) = (Rig::archiver(&rig.history, &rig.copy), rig.timeline());
        for partners in [at_first, 1, 0] {
            rig.copy.partners_up.store(partners, Ordering::Relaxed);
            assert!(archiver.join(&timeline).await.is_err(), "{partners}");
            assert!(archiver.check_mount().await.is_err());
            restart(&rig.history);
        }
        // Later, one partner without the share holds nothing up.
        rig.copy.partners_up.store(1, Ordering::Relaxed);
        for theirs in [rig.history.began().await.unwrap(), None] {
            *rig.copy.began_elsewhere.lock() = theirs;
            archiver.join(&timeline).await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_node_that_begins_an_archive_while_the_others_begin_another_uploads_nothing() {
    let (volumes, mut rig) = (Volumes::new(), Rig::new());
    rig.stop();
    rig.history = volumes.node();
    let (archiver, timeline) = (Rig::archiver(&rig.history, &rig.copy), rig.timeline());
    let mut join = std::pin::pin!(archiver.join(&timeline));
    // The partners have said that they find none, and it waits for the folder.
    let early = (&mut join).now_or_never();
    *rig.copy.began_elsewhere.lock() = Some(LONG_AGO);
    assert!(match early {
        Some(outcome) => outcome.is_err(),
        None => join.await.is_err(),
    });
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
        (Some(UnixMs(began.0 + 8)), false),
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

// Known issue, expected to fail: one partner's word does not tell which of two folders is the share.
#[tokio::test]
#[should_panic(expected = "nobody archives")]
async fn an_archive_in_a_partners_mount_point_stops_no_upload_to_the_share() {
    let (folder, mut rig) = (tempfile::tempdir().unwrap(), Rig::new());
    rig.stop();
    rig.history = node(folder.path());
    rig.copy.partners_up.store(1, Ordering::Relaxed);
    let (archiver, timeline) = (Rig::archiver(&rig.history, &rig.copy), rig.timeline());
    let is_refused = async |theirs| {
        *rig.copy.began_elsewhere.lock() = theirs;
        let outcome = archiver.join(&timeline).await;
        matches!(outcome, Err(ArchiveError::NotShared(_)))
    };
    let if_it_began_first = is_refused(Some(LONG_AGO)).await;
    // The third node finds this one's archive, and then goes down.
    rig.history.join().await.unwrap();
    assert!(!is_refused(rig.history.began().await.unwrap()).await);
    let in_an_outage = is_refused(Some(LONG_AGO)).await;
    assert!(!(if_it_began_first && in_an_outage), "nobody archives");
}

//! A URL that does not lead to the cluster's archive, and a cluster that does not own it.

use std::path::Path;
use std::process::Command;

use super::rig::*;
use crate::{ArchiveError, Beginning, Bucket, History, Mismatch, Ownership, Takeover, UnixMs};

fn mismatch<T>(outcome: crate::Result<T>) -> Option<Mismatch> {
    match outcome {
        Ok(_) => None,
        Err(ArchiveError::NotOurs { reason, .. }) => Some(reason),
        Err(error) => panic!("{error}"),
    }
}

fn node(folder: &Path, ownership: Ownership) -> History {
    let bucket = Bucket::open(&format!("file://{}", folder.display())).unwrap();
    let history = History::new(bucket, KEY, description(1, 1));
    history.set_ownership(ownership);
    history
}

/// A mount point, at first with the volume `old`.
struct Volumes(tempfile::TempDir);

impl Volumes {
    fn new() -> Self {
        let volumes = Self(tempfile::tempdir().unwrap());
        volumes.run("mkdir old bare && ln -s old point");
        volumes
    }

    fn run(&self, script: &str) {
        let mut shell = Command::new("sh");
        let status = shell.args(["-c", script]).current_dir(&self.0).status();
        assert!(status.unwrap().success(), "{script}");
    }

    fn mount(&self, volume: &str) {
        self.run(&format!("ln -s {volume} next && mv -T next point"));
    }

    fn node(&self, ownership: Ownership) -> History {
        node(&self.0.path().join("point"), ownership)
    }

    async fn begun(&self) -> History {
        let node = self.node(Ownership::NoArchive);
        take_over(&node, Takeover::Begin).await.unwrap();
        node
    }
}

async fn save_marks(node: &History) -> crate::Result<()> {
    (node.save_marks(node.ownership().label().unwrap().id, &[])).await
}

#[tokio::test]
async fn no_node_begins_an_archive_whatever_it_has_forgotten() {
    let volumes = Volumes::new();
    let owner = volumes.begun().await.ownership();
    volumes.mount("bare");
    for (ownership, reason) in [
        (owner, Mismatch::Missing),
        (Ownership::NoArchive, Mismatch::NotBegun),
        (Ownership::Unknown, Mismatch::OwnerUnknown),
    ] {
        assert_eq!(mismatch(volumes.node(ownership).join().await), Some(reason));
    }
    for takeover in [Takeover::Begin, Takeover::Claim, Takeover::Resume] {
        let refusal = mismatch(take_over(&volumes.node(owner), takeover).await);
        assert_eq!(refusal, Some(Mismatch::Missing), "{takeover:?}");
    }
    let upgrade = take_over(&volumes.node(Ownership::NoArchive), Takeover::Upgrade).await;
    assert_eq!(mismatch(upgrade), Some(Mismatch::NotBegun));
    volumes.run("rmdir bare");
}

#[tokio::test]
async fn an_archive_that_was_begun_anew_is_not_mixed_up_with_the_first() {
    let volumes = Volumes::new();
    let node = volumes.begun().await;
    volumes.mount("bare");
    take_over(&node, Takeover::BeginAnew).await.unwrap();
    node.join().await.unwrap();
    volumes.mount("old");
    assert_eq!(mismatch(node.join().await), Some(Mismatch::OtherArchive));
    for takeover in [Takeover::BeginAnew, Takeover::Claim] {
        assert!(take_over(&node, takeover).await.is_err());
    }
    take_over(&node, Takeover::Resume).await.unwrap();
    node.join().await.unwrap();
}

#[tokio::test]
async fn an_archive_that_has_lost_both_descriptions_is_refused_until_its_owner_writes_them_again() {
    let volumes = Volumes::new();
    let node = volumes.begun().await;
    node.join().await.unwrap();
    let name = node.description().name();
    volumes.run(&format!("rm old/*/{name} old/{name}/description"));
    let choose = || History::choose(node.bucket().clone(), KEY, None, UnixMs::now());
    assert!(choose().await.is_err());
    let restarted = volumes.node(node.ownership());
    assert_eq!(restarted.join().await.unwrap().len(), 2);
    assert_eq!(choose().await.unwrap().description().name(), name);
}

#[tokio::test]
async fn a_takeover_that_was_interrupted_keeps_its_label() {
    let volumes = Volumes::new();
    let (node, recorded) = (volumes.node(Ownership::NoArchive), Ownership::Owner(LABEL));
    let planned = node.plan(Takeover::Begin, recorded, true).await.unwrap();
    assert_eq!(planned, Some(LABEL));
}

#[tokio::test]
async fn the_files_that_a_move_left_under_the_mount_point_do_not_pass_for_the_archive() {
    for backup in ["true", "cp -al old backup"] {
        let volumes = Volumes::new();
        let mut node = volumes.begun().await;
        save_marks(&node).await.unwrap();
        volumes.run(&format!("cp -a old new && {backup}"));
        for (found, is_real) in [("new", true), ("old", false), ("new", true)] {
            volumes.mount(found);
            let restarted = volumes.node(node.ownership());
            restarted.recall(0, String::new(), node.last_saved());
            node = restarted;
            let expected = (!is_real).then_some(Mismatch::OlderCopy);
            assert_eq!(mismatch(node.join().await), expected);
            assert_eq!(mismatch(save_marks(&node).await), expected);
            assert_eq!(node.is_whole_and_ours().await.unwrap(), is_real);
            let snapshot = node.snapshot(DATABASE, IDENTITY, UnixMs::LATEST).await;
            let is_refused = matches!(snapshot, Err(ArchiveError::NotOurs { .. }));
            assert_eq!(is_refused, !is_real);
        }
    }
}

#[tokio::test]
async fn new_marks_change_no_backup_by_hard_links() {
    let volumes = Volumes::new();
    let node = volumes.begun().await;
    save_marks(&node).await.unwrap();
    volumes.run("cp -al old backup && cp -a old expected");
    save_marks(&node).await.unwrap();
    volumes.run("diff -r backup expected && ! diff -rq old expected > /dev/null");
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_the_cluster_uses_the_archive_only_once_it_has_claimed_it() {
    for (secret, ownership, words) in [
        (2, Ownership::Owner(LABEL), "another peer_secret"),
        (1, Ownership::NoArchive, "another coordinator"),
        (1, Ownership::Lapsed(LABEL), "was restored"),
    ] {
        let mut rig = Rig::new();
        rig.copy.fill(0..16);
        rig.flush().await;
        let (original, before) = (rig.history.clone(), rig.all_objects().await);
        let mut description = description(1, 1);
        description.owner = Some([secret; 16]);
        rig.history = History::new(original.bucket().clone(), KEY, description);
        rig.history.set_ownership(ownership);
        rig.start();
        rig.copy.edit(0..8, 1);
        let refusal = rig.try_flush().await.unwrap_err().to_string();
        assert!(refusal.contains(words), "{refusal}");
        _ = take_over(&rig.history, Takeover::Upgrade).await;
        _ = take_over(&rig.history, Takeover::BeginAnew).await;
        tokio::time::sleep(std::time::Duration::from_secs(2 * 3600)).await;
        assert!(rig.all_objects().await == before);
        let wanted = rig.copy.versions();
        let search = (rig.history).find_own_pages(DATABASE, IDENTITY, &wanted, None);
        assert!(mismatch(search.await).is_some());

        take_over(&rig.history, Takeover::Claim).await.unwrap();
        rig.flush().await;
        assert!(mismatch(original.join().await).is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn an_uploader_stops_at_its_next_write_once_another_cluster_has_claimed_the_archive() {
    let rig = Rig::new();
    rig.flush().await;
    take_over(&rig.reader(), Takeover::Claim).await.unwrap();
    let before = rig.all_objects().await;
    rig.copy.fill(0..8);
    assert!(rig.try_flush().await.is_err());
    assert!(rig.all_objects().await == before);
}

#[tokio::test]
async fn an_archive_without_a_label_goes_to_no_cluster_by_itself() {
    let volumes = Volumes::new();
    let node = volumes.node(Ownership::NoArchive);
    node.describe().await.unwrap();
    assert_eq!(mismatch(node.join().await), Some(Mismatch::Unlabelled));
    take_over(&node, Takeover::Claim).await.unwrap();
    node.join().await.unwrap();
}

#[tokio::test]
async fn a_node_vouches_only_for_the_unlabelled_archive_that_it_had() {
    let volumes = Volumes::new();
    let node = volumes.node(Ownership::NoArchive);
    node.describe().await.unwrap();
    let began = node.described().await.unwrap().unwrap().1.0;
    volumes.run("cp -a old new && cd new/0* && mkdir visits && touch visits/0000000000000007");
    for (volume, time, is_seen, matches) in [
        ("new", began, true, true),
        ("new", began + 500, true, false),
        ("new", began, false, false),
        ("old", began, true, false),
        ("bare", began, true, false),
    ] {
        volumes.mount(volume);
        let known = serde_json::json!({
            "time": time,
            "has_vanished": false,
            "visit": {"folder": [1, null], "name": 7},
            "is_seen": is_seen,
        });
        let known: Beginning = serde_json::from_value(known).unwrap();
        assert_eq!(node.began_as(known).await.unwrap(), matches, "{volume}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_at_another_place_writes_only_if_the_first_is_silent() {
    for is_first_running in [true, false] {
        let mut rig = Rig::new();
        rig.stop();
        let (first, second) = (rig.history.clone(), rig.reader());
        second.recall(0, "elsewhere".into(), None);
        save_marks(&first).await.unwrap();
        let run_first = async {
            tokio::time::sleep(std::time::Duration::from_secs(3)).await;
            if is_first_running {
                save_marks(&first).await.unwrap();
            }
        };
        let (joined, ()) = tokio::join!(second.join(), run_first);
        let expected = is_first_running.then_some(Mismatch::Twin);
        assert_eq!(mismatch(joined), expected);
        // By now the first has stopped.
        assert_eq!(mismatch(save_marks(&second).await), expected);
        take_over(&second, Takeover::Resume).await.unwrap();
        save_marks(&second).await.unwrap();
    }
}

#[tokio::test]
async fn a_copy_from_before_a_nodes_first_marks_does_not_pass_for_the_archive() {
    let volumes = Volumes::new();
    let node = volumes.begun().await;
    volumes.run("cp -a old new");
    volumes.mount("new");
    save_marks(&node).await.unwrap();
    volumes.mount("old");
    let restarted = volumes.node(node.ownership());
    restarted.recall(0, String::new(), node.last_saved());
    assert_eq!(mismatch(restarted.join().await), Some(Mismatch::OlderCopy));
    assert_eq!(
        mismatch(save_marks(&restarted).await),
        Some(Mismatch::OlderCopy)
    );
}

#[tokio::test]
async fn a_write_that_goes_under_the_bare_mount_point_fails() {
    let volumes = Volumes::new();
    let node = volumes.begun().await;
    let object = format!("{}/object", node.description().name());
    for (volume, lands) in [("bare", false), ("old", true)] {
        volumes.mount(volume);
        let put = node.bucket().put(&object, "one".into(), |_| false).await;
        let overwritten = node.bucket().overwrite(&object, "two".into()).await;
        assert_eq!([put.is_ok(), overwritten.is_ok()], [lands; 2], "{volume}");
    }
    volumes.run("rmdir bare");
}

/// As an upload does, after its look at the label.
async fn put(node: &History, name: &str) -> crate::Result<()> {
    let object = format!("{}/{name}", node.description().name());
    node.bucket().put(&object, "x".into(), |_| false).await
}

#[tokio::test]
async fn no_write_goes_to_an_older_copy_under_the_mount_point() {
    for lacks_marks in [false, true] {
        let volumes = Volumes::new();
        let node = volumes.begun().await;
        save_marks(&node).await.unwrap();
        volumes.run("cp -a old under && cp -a old unchanged");
        match lacks_marks {
            true => save_marks(&node).await.unwrap(),
            false => put(&node, "first").await.unwrap(),
        }
        volumes.mount("under");
        assert!(put(&node, "second").await.is_err(), "{lacks_marks}");
        assert!(put(&node.anchored(), "second").await.is_err());
        volumes.run("diff -r under unchanged");
        volumes.mount("old");
        put(&node, "second").await.unwrap();
    }
}

/// A new process of a node that has kept no note of its writes.
async fn started(volumes: &Volumes, ownership: Ownership) -> History {
    let node = volumes.node(ownership);
    node.recall(1, String::new(), None);
    node.note_first_folder().await;
    node
}

#[tokio::test]
async fn nor_does_the_first_write_of_a_node() {
    let volumes = Volumes::new();
    let other = volumes.begun().await;
    save_marks(&other).await.unwrap();
    volumes.run("cp -a old under && cp -a old unchanged");
    let node = started(&volumes, other.ownership()).await;
    volumes.mount("under");
    assert!(put(&node, "first").await.is_err());
    assert!(save_marks(&node).await.is_err());
    volumes.run("diff -r under unchanged");
    volumes.mount("old");
    put(&node, "first").await.unwrap();
}

#[tokio::test]
async fn a_node_that_started_on_an_older_copy_takes_the_folder_with_later_marks() {
    let volumes = Volumes::new();
    let other = volumes.begun().await;
    volumes.run("cp -a old under");
    save_marks(&other).await.unwrap();
    volumes.mount("under");
    let node = started(&volumes, other.ownership()).await;
    volumes.mount("old");
    put(&node, "first").await.unwrap();
}

#[tokio::test]
async fn writes_go_on_after_a_deletion_of_the_last_object_a_move_and_a_resume() {
    let volumes = Volumes::new();
    let node = volumes.begun().await;
    volumes.run("cp -a old backup");
    save_marks(&node).await.unwrap();
    put(&node, "first").await.unwrap();
    volumes.run("rm old/*/first");
    put(&node, "second").await.unwrap();
    volumes.run("cp -a old moved");
    volumes.mount("moved");
    put(&node, "third").await.unwrap();
    volumes.mount("backup");
    assert!(put(&node, "fourth").await.is_err());
    take_over(&node, Takeover::Resume).await.unwrap();
    put(&node, "fourth").await.unwrap();
}

#[tokio::test]
async fn nor_does_a_copy_with_only_its_marks_from_before_a_resume() {
    let volumes = Volumes::new();
    let node = volumes.begun().await;
    save_marks(&node).await.unwrap();
    take_over(&node, Takeover::Resume).await.unwrap();
    volumes.run("cp -a old new");
    volumes.mount("new");
    save_marks(&node).await.unwrap();
    volumes.mount("old");
    assert_eq!(mismatch(node.join().await), Some(Mismatch::OlderCopy));
}

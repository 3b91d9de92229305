use std::fs;

use super::*;

const ME: NodeId = NodeId(1);
const BUILD: u64 = 3;

fn layout() -> Layout {
    Layout {
        cluster_id: [7; 16],
        added: Default::default(),
        secret_fingerprint: [1; 16],
        racks: Default::default(),
        nodes: [1, 2, 3].map(NodeId).into(),
        databases: 3,
        log_bytes: 32 << 20,
    }
}

fn claim(path: &Path) -> Result<DataFolder, FolderError> {
    DataFolder::claim(path, ME, &layout(), BUILD).map(|(folder, _)| folder)
}

#[test]
fn a_new_folder_or_a_fresh_mount_is_taken_and_keeps_its_id() {
    let root = tempfile::tempdir().unwrap();
    let first = claim(&root.path().join("new/data")).unwrap();
    fs::create_dir_all(root.path().join("mount/lost+found")).unwrap();
    let second = claim(&root.path().join("mount")).unwrap();
    assert!(first.is_new && second.is_new && first.id != second.id);
    let again = claim(&first.path).unwrap();
    assert!(!again.is_new && again.id == first.id);
}

#[test]
fn a_folder_in_use_is_refused_until_it_is_let_go() {
    let folder = tempfile::tempdir().unwrap();
    let held = DataFolder::claim(folder.path(), ME, &layout(), BUILD).unwrap();
    assert!(matches!(claim(folder.path()), Err(FolderError::InUse(_))));
    drop(held);
    claim(folder.path()).unwrap();
}

#[test]
fn the_folder_of_another_node_or_cluster_is_refused_and_left_alone() {
    let folder = tempfile::tempdir().unwrap();
    let id = claim(folder.path()).unwrap().id;
    let refusal = DataFolder::claim(folder.path(), NodeId(2), &layout(), BUILD);
    assert!(matches!(refusal, Err(FolderError::OtherNode { found, .. }) if found == ME));
    let other = Layout {
        cluster_id: [8; 16],
        ..layout()
    };
    let refusal = DataFolder::claim(folder.path(), ME, &other, BUILD);
    assert!(matches!(refusal, Err(FolderError::OtherCluster { .. })));
    assert_eq!(claim(folder.path()).unwrap().id, id);
}

#[test]
fn another_layout_is_refused_once_the_folder_has_held_mail() {
    let folder = tempfile::tempdir().unwrap();
    let [mut count, mut log, mut nodes, mut secret] = [(); 4].map(|()| layout());
    secret.secret_fingerprint[0] += 1;
    count.databases += 1;
    log.log_bytes *= 2;
    nodes.nodes.push(NodeId(4));
    DataFolder::claim(folder.path(), ME, &count, BUILD).unwrap();
    claim(folder.path()).unwrap().remember(&layout()).unwrap();
    for other in [count, log, nodes, secret] {
        let refusal = DataFolder::claim(folder.path(), ME, &other, BUILD);
        assert!(matches!(refusal, Err(FolderError::OtherLayout { .. })));
    }
    assert!(claim(folder.path()).unwrap().knows_layout);
}

#[test]
fn an_older_builds_folder_is_closed_to_it_as_it_is_taken() {
    for ending in ["", ", and only a newer release may open it"] {
        let folder = tempfile::tempdir().unwrap();
        write_checked(folder.path(), LAYOUT_FILE, &(describe(&layout()) + ending)).unwrap();
        assert!(DataFolder::needs_conversion(folder.path()));
        let taken = claim(folder.path()).unwrap();
        assert!(taken.knows_layout && taken.level == 2);
        let stored = read_checked(&folder.path().join(LAYOUT_FILE)).unwrap();
        assert_eq!(stored, Some(Stamp::text(Some(&describe(&layout())), 2)));
    }
}

#[test]
fn a_newer_builds_folder_is_refused_and_left_alone() {
    let folder = tempfile::tempdir().unwrap();
    let newer = Stamp::text(None, 99);
    write_checked(folder.path(), LAYOUT_FILE, &newer).unwrap();
    let refusal = claim(folder.path());
    assert!(matches!(
        refusal,
        Err(FolderError::NewerLevel { found: 99, .. })
    ));
    assert!(!folder.path().join(OWNER_FILE).exists());
}

#[test]
fn a_restored_cluster_refuses_another_layout_even_in_an_empty_folder() {
    let (folder, mut restored) = (tempfile::tempdir().unwrap(), layout());
    restored.bind_id();
    let mut other = restored.clone();
    other.nodes.push(NodeId(4));
    let refusal = DataFolder::claim(folder.path(), NodeId(4), &other, BUILD);
    assert!(matches!(refusal, Err(FolderError::RestoredForAnother(_))));
    DataFolder::claim(folder.path(), ME, &restored, BUILD).unwrap();
}

#[test]
fn the_scrub_mends_an_owner_file_that_is_gone_or_unreadable_unless_the_folder_is_empty() {
    let folder = tempfile::tempdir().unwrap();
    let (path, owner) = (folder.path(), folder.path().join(OWNER_FILE));
    let id = claim(path).unwrap().id;
    let scrubbed = || {
        DataFolder::scrub_owner(path, ME, &layout(), id);
        DataFolder::read_id(path, ME, &layout()).unwrap()
    };
    fs::remove_file(&owner).unwrap();
    assert_eq!(scrubbed(), None);
    fs::create_dir(path.join("db0")).unwrap();
    fs::write(path.join("db0/log"), "").unwrap();
    assert_eq!(scrubbed(), Some(id));
    // A link to itself gives an error at every read.
    fs::remove_file(&owner).unwrap();
    std::os::unix::fs::symlink(&owner, &owner).unwrap();
    assert_eq!(scrubbed(), Some(id));
}

#[test]
fn a_garbled_owner_file_is_written_again() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join(OWNER_FILE);
    claim(folder.path()).unwrap();
    let good = fs::read(&path).unwrap();
    let flipped = (0..good.len()).map(|index| {
        let mut bytes = good.clone();
        bytes[index] ^= 2;
        bytes
    });
    for garbled in flipped.chain([vec![], vec![0; 4096], vec![0xff; 100]]) {
        fs::write(&path, garbled).unwrap();
        assert!(claim(folder.path()).unwrap().is_new);
        assert!(!claim(folder.path()).unwrap().is_new);
    }
}

#[test]
fn the_owner_file_alone_keeps_level_1_out_and_the_folder_keeps_its_id() {
    let folder = tempfile::tempdir().unwrap();
    let (path, cluster) = (folder.path(), hex::encode(layout().cluster_id));
    write_checked(
        path,
        OWNER_FILE,
        &format!("cluster {cluster}\nnode 1\nfolder ab"),
    )
    .unwrap();
    for _ in 0..2 {
        assert_eq!(claim(path).unwrap().id, DataFolderId(0xab));
    }
    // Those builds read every second word, and refuse a folder only if all three parse.
    let text = read_checked(&path.join(OWNER_FILE)).unwrap().unwrap();
    let words = Vec::from_iter(text.split_whitespace());
    assert!(hex::decode(words[1]).unwrap().len() == 16 && words[1] != cluster);
    assert_eq!(
        (words[3], u64::from_str_radix(words[5], 16)),
        ("1", Ok(0xab))
    );
}

#[test]
fn the_build_before_opens_a_folder_until_its_level_is_raised() {
    let folder = tempfile::tempdir().unwrap();
    let (path, first) = (folder.path(), claim(folder.path()).unwrap());
    let by_older = || DataFolder::claim(path, ME, &layout(), BUILD - 1).map(|it| it.0.level);
    DataFolder::raise_level(path, BUILD - 1).unwrap();
    claim(path).unwrap();
    assert_eq!(by_older().unwrap(), BUILD - 1);
    DataFolder::raise_level(path, BUILD).unwrap();
    first.remember(&layout()).unwrap();
    assert!(matches!(by_older(), Err(FolderError::NewerLevel { .. })));
}

/// A link to itself gives an error at every read.
fn make_unreadable(file: &Path) {
    _ = fs::remove_file(file);
    std::os::unix::fs::symlink(file, file).unwrap();
}

fn having_removed(nodes: &[u32]) -> Membership {
    let removed = nodes.iter().copied().map(NodeId).collect();
    Membership {
        removed,
        ..Default::default()
    }
}

#[test]
fn the_members_outlast_a_torn_save_and_are_not_overwritten_unread() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path();
    DataFolder::save_members(path, &having_removed(&[4])).unwrap();
    fs::write(path.join(MEMBERS_FILE), "").unwrap();
    DataFolder::save_members(path, &having_removed(&[5])).unwrap();
    assert_eq!(DataFolder::load_members(path), having_removed(&[4, 5]));
    for name in ["members", "members-b"] {
        make_unreadable(&path.join(name));
    }
    let refusal = DataFolder::save_members(path, &having_removed(&[6])).unwrap_err();
    assert!(refusal.to_string().starts_with("cannot read"), "{refusal}");
}

#[test]
fn a_restore_plan_that_cannot_be_looked_up_is_not_absent() {
    let folder = tempfile::tempdir().unwrap();
    make_unreadable(&folder.path().join(crate::RestorePlan::FILE));
    assert!(crate::RestorePlan::load(folder.path(), [0; 16]).is_err());
}

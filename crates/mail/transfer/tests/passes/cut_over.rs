//! Passes over an account that has been served from here.

use super::*;

/// Both have INBOX and "a", with a message each.
async fn migrated() -> (Store, Store) {
    let (source, target) = (Store::new(), Store::new());
    source.act((0, 1, 1));
    NAMES[..2]
        .iter()
        .for_each(|name| source.append(name, 10, Vec::new()));
    pass(&mut source.account(), &target).await.unwrap();
    (source, target)
}

impl Store {
    /// Of the first eight UIDs, those that `mask` has.
    fn expunge(&self, folder: usize, mask: u8) {
        let name = NAMES[folder].into();
        let Ok(Answer::Folder(found)) = self.ask(Operation::Query(Query::Folder { name })) else {
            panic!("there is no such folder");
        };
        self.change(Change::Store {
            folder: found.id,
            uids: UidSet::from_iter((1..8).filter(|uid| mask >> uid & 1 == 1)),
            edit: FlagEdit::Add,
            flags: Flags {
                system: Flags::DELETED,
                keywords: Vec::new(),
            },
            unchanged_since: None,
        });
        self.act((8, folder, 0));
    }

    async fn counts(&self) -> Vec<usize> {
        let listings = self.listings().await;
        listings.iter().map(|it| it.1.messages.len()).collect()
    }

    async fn validities(&self) -> Vec<u32> {
        let listings = self.listings().await;
        listings.iter().map(|it| it.1.uid_validity.0).collect()
    }

    fn start_afresh(&self) {
        let Ok(Answer::Account(account, _)) = self.ask(Operation::Query(Query::Account)) else {
            panic!("there is no account");
        };
        self.change(Change::DeleteAccount);
        self.change(Change::CreateAccounts(vec![(address(), account)]));
    }
}

#[tokio::test]
async fn after_the_cut_over_a_pass_adds_but_takes_nothing_away_unless_it_may() {
    let (source, target) = migrated().await;
    target.account().cut_over().await.unwrap();
    source.expunge(0, !0);
    source.change(Change::DeleteFolder { name: "a".into() });
    source.append(INBOX, 20, Vec::new());
    let outcome = pass(&mut source.account(), &target).await.unwrap();
    assert_eq!((outcome.kept, target.counts().await), (2, vec![2, 1]));

    // A change of flags here has the folder replaced.
    target.act((5, 0, 0xe2));
    let error = pass(&mut source.account(), &target).await.unwrap_err();
    assert!(error.to_string().contains("cut over"), "{error}");
    assert_eq!(target.counts().await, [2, 1]);
    pass_with(&mut source.account(), &target, true)
        .await
        .unwrap();
    assert_eq!(target.counts().await, [1]);
}

#[tokio::test]
async fn a_source_without_any_mail_empties_no_account_unless_it_may() {
    let (source, target) = migrated().await;
    source.expunge(0, !0);
    source.change(Change::DeleteFolder { name: "a".into() });
    let error = pass(&mut source.account(), &target).await.unwrap_err();
    assert!(error.to_string().contains("only copy"), "{error}");
    assert_eq!(target.counts().await, [1, 1]);
    pass_with(&mut source.account(), &target, true)
        .await
        .unwrap();
    assert_eq!(target.counts().await, [0]);
}

#[tokio::test]
async fn a_purge_of_any_size_after_a_cut_over_that_left_no_mark_is_put_back() {
    for more in [0, 10] {
        let (source, target) = migrated().await;
        (0..more).for_each(|it| source.append("a", 20 + it, Vec::new()));
        pass(&mut source.account(), &target).await.unwrap();
        let before = target.all_mail().await;
        source.change(Change::DeleteFolder { name: "a".into() });
        let outcome = pass(&mut source.account(), &target).await.unwrap();
        assert_eq!(
            (outcome.hidden, target.counts().await),
            (1 + more as u64, vec![1])
        );
        target.unhide_all().await;
        assert_eq!(target.all_mail().await, before);
        assert_eq!(target.counts().await, [1, 1 + more]);
    }
}

#[tokio::test]
async fn a_cut_over_account_is_not_copied_again_under_another_prefix() {
    let (source, target) = migrated().await;
    target.account().cut_over().await.unwrap();
    source.act((11, 1, 3));
    let namespace = candor_mail::Namespace::new("INBOX.", '.').unwrap();
    source.change(Change::SetNamespace(namespace));
    let error = pass(&mut source.account(), &target).await.unwrap_err();
    assert!(error.to_string().contains("nothing was changed"), "{error}");
    assert_eq!(target.counts().await, [1, 1]);
}

#[tokio::test]
async fn a_folder_that_gave_out_uids_is_never_filled_afresh_under_the_same_validity() {
    let partings: [fn(&Store); 4] = [
        |target| target.expunge(1, 1 << 2),
        |target| target.change(Change::DeleteFolder { name: "a".into() }),
        |target| {
            target.expunge(1, 1 << 2);
            target.act((11, 1, 3));
        },
        |target| (0..2).for_each(|_| target.start_afresh()),
    ];
    for part in partings {
        let (source, target) = migrated().await;
        let before = target.validities().await;
        target.append("a", 30, Vec::new());
        part(&target);
        let mut all = Vec::new();
        for bytes in [40, 50] {
            source.append("a", bytes, Vec::new());
            let outcome = pass(&mut source.account(), &target).await.unwrap();
            assert_eq!(differences(&source, &target, &outcome).await, []);
            assert_eq!(outcome.left_out.len(), 1);
            all.push(target.validities().await);
        }
        assert!(all[0] == all[1] && all[0][0] == before[0] && all[0][1] > before[1]);
    }
}

#[tokio::test]
async fn a_trial_that_gave_out_no_uid_costs_no_validity() {
    let (source, target) = migrated().await;
    target.act((5, 0, 0xe2));
    pass(&mut source.account(), &target).await.unwrap();
    target.start_afresh();
    pass(&mut source.account(), &target).await.unwrap();
    assert_eq!(target.validities().await, source.validities().await);
}

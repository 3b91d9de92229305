use super::support::*;
use crate::account::accounts::MAX_HASH_BYTES;
use crate::account::directory;
use crate::schema::{Listing, records};
use crate::*;

fn folder(name: &str, uses: Uses, is_subscribed: bool) -> DefaultFolder {
    DefaultFolder {
        name: name.into(),
        uses,
        is_subscribed,
    }
}

fn create(names: impl IntoIterator<Item = String>, folders: Vec<DefaultFolder>) -> Change {
    let account = Account {
        password_hash: "h".repeat(MAX_HASH_BYTES),
        quota_bytes: Some(u64::MAX),
    };
    let new = names.into_iter().map(|it| (address(&it), account.clone()));
    Change::CreateAccountsWith(new.collect(), folders)
}

impl Lone {
    fn with_default_folders() -> Self {
        let mut lone = Self::new(CACHE_BYTES);
        let folders = vec![
            folder("Trash", Uses::NONE, true),
            folder("Lists/Work", Uses::NONE, false),
            folder("Lists old", Uses::ARCHIVE, true),
            folder("INBOX/Later", Uses::NONE, true),
        ];
        lone.must(ANN, create([ANN.into()], folders));
        lone
    }

    fn has_tree(&mut self) -> bool {
        let listing = self.read(|pages| directory::require(pages, &address(ANN)));
        listing.unwrap().root.is_some()
    }

    fn view_of(&mut self, names: &[&str]) -> Vec<Result<Answer, Refusal>> {
        (self.read(|pages| crate::invariants::check(pages, Leaks::Forbidden))).unwrap();
        let lists = [true, false].map(|with_subscriptions| Query::Names {
            with_subscriptions,
            even_if_many: false,
        });
        let opened = names.iter().map(|&it| Query::Open { name: it.into() });
        let queries = opened.chain(lists).chain([Query::Subscribed]);
        queries.map(|it| self.ask(ANN, it)).collect()
    }
}

#[test]
fn every_first_change_does_the_same_as_if_the_folders_had_been_stored() {
    let names = [INBOX, "Trash", "Lists", "Lists/Work", "Lists/New", "New"];
    let inbox = Lone::with_default_folders().open(ANN, INBOX).folder.id;
    let (folder, uses, mut uids) = (FolderId(inbox.0 + 1), Uses::TRASH, UidSet::new());
    uids.insert_range(1..5);
    let mut changes = vec![Change::Expunge { folder, uids: None }];
    for text in names {
        let name = || text.to_owned();
        changes.extend([
            Change::CreateFolder { name: name(), uses },
            Change::DeleteFolder { name: name() },
            Change::Subscribe { name: name() },
            Change::Unsubscribe { name: name() },
            Change::SetUses { name: name(), uses },
            Change::RenameFolder {
                from: name(),
                to: "New".into(),
            },
            Change::RenameFolder {
                from: "Trash".into(),
                to: name(),
            },
            Change::Copy {
                folder,
                uids: uids.clone(),
                to: name(),
                remove: true,
            },
        ]);
    }
    for change in changes {
        let [mut fresh, mut stored] = [(); 2].map(|()| Lone::with_default_folders());
        stored.must(ANN, Change::NoteLogin { unix_day: 1 });
        assert_eq!(fresh.view_of(&names), stored.view_of(&names));
        assert_eq!((fresh.has_tree(), stored.has_tree()), (false, true));
        let [one, other] =
            [fresh, stored].map(|mut it| (it.change(ANN, change.clone()), it.view_of(&names)));
        assert_eq!(one, other, "{change:?}");
    }
}

#[test]
fn the_next_account_of_the_address_repeats_no_uidvalidity() {
    let mut lone = Lone::with_default_folders();
    let last = lone.open(ANN, "INBOX/Later").folder.uid_validity;
    lone.must(ANN, Change::DeleteAccount);
    lone.must(ANN, create_accounts([ANN]));
    assert!(lone.open(ANN, INBOX).folder.uid_validity.0 > last.0);
}

#[test]
fn the_largest_listings_fit_in_one_transaction_and_do_not_spill() {
    let width = MAX_DEFAULT_NAME_BYTES / MAX_DEFAULT_FOLDERS;
    let folders =
        (0..MAX_DEFAULT_FOLDERS).map(|it| folder(&format!("{it:0width$}"), Uses::TRASH, true));
    let long = |number| format!("{number:0318}@x");
    let names = (1..MAX_NEW_ACCOUNTS).map(long).chain([ANN.into()]);
    let mut lone = Lone::new(CACHE_BYTES);
    lone.must(ANN, create(names, folders.collect()));
    for number in 0..MAX_APP_PASSWORDS {
        let password = AppPassword {
            name: format!("{number:0MAX_APP_NAME_BYTES$}"),
            digest: [1; 32],
            created_unix_seconds: u64::MAX,
        };
        lone.must(
            ANN,
            Change::EditAccess(AccessEdit::AddAppPassword(password)),
        );
    }
    lone.force(1);
    let (mark, order_bytes) = (ValidityMark(3 << 30), None);
    let open = TimelineStep::Open { mark, order_bytes };
    let timeline = lone.time().timeline;
    lone.must(ANN, Change::Timeline(timeline, open));
    lone.write(|pages| crate::folder::floor::save_in_listing(pages, &address(ANN), timeline))
        .unwrap();
    lone.write(|pages| {
        let mut listing = crate::account::directory::require(pages, &address(ANN))?;
        (listing.scripts_off, listing.withdrawals) = (u32::MAX, u32::MAX);
        listing.scripts_allowed_in = timeline;
        crate::account::directory::put(pages, &address(ANN), &listing)
    })
    .unwrap();
    let listed = lone.ask(ANN, Query::Accounts { after: None });
    assert!(matches!(listed, Ok(Answer::Accounts(_))), "{listed:?}");
    let (before, name) = (lone.view_of(&[]), Some(address(&long(0))));
    lone.must(
        ANN,
        Change::EditNames(NameEdit::SetName { name, version: 0 }),
    );
    assert_eq!(lone.view_of(&[]), before);
}

#[test]
fn their_stored_bytes_never_change() {
    let stored = b"\x80\0\xa2\x03\x0a\x0a\x04Sent\x10\x08\x18\x01";
    let listing = records::decode::<Listing>(&[], stored).unwrap();
    assert_eq!(listing.default_folders, [folder("Sent", Uses::SENT, true)]);
}

use candor_store::Epoch;

use super::support::*;
use crate::schema::Listing;
use crate::schema::records::{self, Stored};
use crate::*;

const SALES: &str = "sales@example.org";

impl Lone {
    fn profile(&mut self, id: Option<AccountId>) -> Result<Profile, Refusal> {
        match self.ask(ANN, Query::Profile(id))? {
            Answer::Profile(profile) => Ok(*profile),
            other => panic!("{other:?}"),
        }
    }

    fn alias_of_ann(&mut self, claimed_at: Option<u32>) -> Alias {
        Alias {
            account: address(ANN),
            id: self.profile(None).unwrap().incarnation.account_id(),
            claimed_at,
        }
    }
}

fn swap(from: Option<&Alias>, to: Option<&Alias>) -> Change {
    let (from, to) = (from.cloned(), to.cloned());
    Change::EditNames(NameEdit::SwapAlias { from, to })
}

fn set_name(name: Option<&str>, version: u32) -> Change {
    let name = name.map(address);
    Change::EditNames(NameEdit::SetName { name, version })
}

#[test]
fn an_address_is_never_both_an_account_and_an_alias() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let alias = lone.alias_of_ann(None);
    for (from, to) in [(None, Some(&alias)), (Some(&alias), None), (None, None)] {
        assert!(lone.change(BOB, swap(from, to)).is_err());
    }
    lone.must(SALES, swap(None, Some(&alias)));
    assert_eq!(
        lone.change(SALES, create_accounts([SALES])),
        Ok(Answer::Created(0))
    );
    assert_eq!(
        lone.change(SALES, Change::DeleteAccount),
        Err(Refusal::NoSuchAccount)
    );
    assert_eq!(lone.ask(SALES, Query::Access), Err(Refusal::NoSuchAccount));
    assert_eq!(lone.ask(SALES, Query::Recipient), Ok(Answer::Alias(alias)));
}

#[test]
fn a_rename_and_the_deletion_of_its_alias_never_both_succeed() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let [first, second] = [0, 1].map(|version| lone.alias_of_ann(Some(version)));
    lone.must(SALES, swap(None, Some(&first)));
    // The deletion's first step overtakes the rename.
    lone.must(ANN, set_name(None, 0));
    assert!(lone.change(ANN, set_name(Some(SALES), 0)).is_err());
    // The rename's next try overtakes the deletion's second step.
    lone.must(SALES, swap(Some(&first), Some(&second)));
    lone.must(ANN, set_name(Some(SALES), 1));
    assert!(lone.change(SALES, swap(Some(&first), None)).is_err());
}

#[test]
fn mail_waits_if_a_forcing_has_undone_the_account_and_it_was_added_again() {
    let id = Lone::with_accounts(CACHE_BYTES).0.alias_of_ann(None).id;
    let mut lone = Lone::new(CACHE_BYTES);
    lone.lead_in(Epoch(2 * Epoch::TIMELINE_GAP));
    assert_eq!(lone.profile(Some(id)), Err(Refusal::AccountsInDoubt));
    for change in [create_accounts([ANN]), Change::ConfirmAccounts] {
        lone.must(ANN, change);
        assert_eq!(lone.profile(Some(id)), Err(Refusal::AccountsInDoubt));
    }
    lone.must(ANN, Change::DeleteAccount);
    assert_eq!(lone.profile(Some(id)), Err(Refusal::NoSuchAccount));
}

#[test]
fn the_stored_bytes_of_an_alias_and_a_name_never_change() {
    let alias = Alias {
        account: address("a@b"),
        id: AccountId {
            inbox: FolderId(5),
            created_in: Epoch(6),
        },
        claimed_at: Some(0),
    };
    let naming = Naming {
        has_aliases: true,
        name: Some(address("c@d")),
        version: 7,
    };
    let stored = b"\x80\0\x92\x03\x0d\x0a\x03a@b\x12\x04\x08\x05\x10\x06\x18\0\
                   \x9a\x03\x09\x08\x01\x12\x03c@d\x18\x07";
    let (listing, mut written) = (records::decode::<Listing>(&[], stored).unwrap(), Vec::new());
    listing.encode(&mut written);
    assert_eq!((listing.alias, listing.naming), (Some(alias), naming));
    assert_eq!(written, stored);
}

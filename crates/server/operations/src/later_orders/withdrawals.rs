//! The withdrawals that another log has, and a restored one lacks.

use candor_archive::ArchiveError;
use candor_cluster::Safeguard;
use candor_mail::{Address, HiddenId};

use super::{AccountState, Latest, RestoredPages};

/// `then` is the restored account, and `now` the other log's. Mailboxes are read only if their marks differ.
pub(super) async fn undone(
    restored: &mut RestoredPages<'_>,
    latest: &mut Latest<'_>,
    address: &Address,
    (then, now): (&AccountState, &AccountState),
) -> Result<Vec<Safeguard>, ArchiveError> {
    let is_same = then.is_same_account(now);
    if is_same && then.marks.withdrawals == now.marks.withdrawals {
        return Ok(Vec::new());
    }
    let kept = match is_same {
        true => withdrawn_in(restored, address),
        false => Vec::new(),
    };
    let (home, mut after, mut undone) = (latest.home_of(address).await?, None, Vec::new());
    loop {
        let copies = latest.read(home, |it| it.withdrawn(address, after)).await?;
        let Some(last) = copies.last() else {
            return Ok(undone);
        };
        after = Some(last.0);
        let lacking = copies.iter().filter(|it| !kept.contains(&it.0));
        undone.extend(lacking.filter_map(|it| Some(Safeguard::Withdrawal(it.1?.to_string()))));
    }
}

/// A copy that damage hides is left out, so its withdrawal is repeated.
fn withdrawn_in(restored: &mut RestoredPages<'_>, address: &Address) -> Vec<HiddenId> {
    let mut all = Vec::new();
    while let Some(next) = restored.read(|it| it.withdrawn(address, all.last().copied()))
        && !next.is_empty()
    {
        all.extend(next.into_iter().map(|it| it.0));
    }
    all
}

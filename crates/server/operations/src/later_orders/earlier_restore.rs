//! The orders that an earlier restore had undone, and that nobody had confirmed yet.

use candor_archive::{ArchiveError, History};
use candor_cluster::Safeguards;
use candor_host::{UndoneOrders, undone_by_restore_in};
use candor_mail::{Address, Answer, Query};

use super::{RestoredPages, ask};

const STILL_UNDONE: &str = "it was restored before, and its accounts had not been confirmed. What \
    that restore undid is still undone";

/// If the cluster has begun an archive of its own, only its pages tell of them. Otherwise the histories
/// have been compared, which also shows the orders that were repeated since.
pub(super) async fn add_unconfirmed(
    restored: &mut RestoredPages<'_>,
    history: &History,
    undone: &mut UndoneOrders,
) -> Result<(), ArchiveError> {
    let earlier = logged_in(restored);
    if (earlier.notes.is_empty() && earlier.dropped.is_empty())
        || history.related_ones().await?.len() > 1
    {
        return Ok(());
    }
    let orders = &mut undone.orders;
    orders.notes.retain(|it| !earlier.notes.contains(it));
    orders.notes.extend(earlier.notes);
    orders.dropped.extend(earlier.dropped);
    undone.report.push(STILL_UNDONE.into());
    Ok(())
}

fn logged_in(restored: &mut RestoredPages<'_>) -> Safeguards {
    let (mut json, mut length) = (Vec::new(), None);
    for piece in (0..).map(Some) {
        let answer = restored.read(|it| ask(it, &Address::anyone(), Query::Timeline { piece }));
        let Some(Answer::Timeline(report)) = answer else {
            break;
        };
        length = report.order_bytes;
        json.extend_from_slice(&report.orders);
        if report.orders.is_empty() || length <= Some(json.len() as u64) {
            break;
        }
    }
    length.map_or_else(Safeguards::default, |_| undone_by_restore_in(&json))
}

//! QRESYNC (RFC 7162): what has happened to a folder since a client last saw it.

use candor_mail::{Answer, ModSeq, Query};

use crate::imap::outcome::Failure;
use crate::imap::rows::{Extras, Rows};
use crate::imap::selection::Selection;
use crate::imap::syntax::{Cache, Samples, SequenceSet};
use crate::imap::view::View;
use crate::{MailService, Transport};

pub const NOT_ENABLED: Failure = Failure::Bad("QRESYNC has not been enabled");

/// For a folder that has just been opened.
pub async fn update(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    cache: &Cache,
    last_expunge: ModSeq,
) -> Result<(), Failure> {
    let uids = selection.view.used_uids(&cache.uids);
    let forgotten = (selection.view).uids_if_forgotten(&cache.uids, cache.modseq);
    if cache.modseq < last_expunge || forgotten.is_some() {
        tell_vanished(selection, &cache.uids, cache.modseq, cache.samples.as_ref()).await?;
    }
    let changed_since = selection.view.flags_known(cache.modseq);
    if changed_since >= selection.view.watch().known.0 {
        return Ok(());
    }
    let extras = Extras {
        changed_since,
        ..Extras::default()
    };
    Rows::of(uids, extras).tell_flags(selection).await
}

/// Leaves out those that still have sequence numbers. They are told in the usual way, later.
pub async fn tell_vanished(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    among: &SequenceSet,
    after: ModSeq,
    samples: Option<&Samples>,
) -> Result<(), Failure> {
    let folder = selection.view.folder();
    let recorded = match selection.query(Query::Expunges { folder, after }).await? {
        Answer::Expunges(recorded) => recorded,
        other => return Err(Failure::unexpected(other)),
    };
    let view = &*selection.view;
    let (mut uids, recorded) = match view.uids_if_forgotten(among, after) {
        Some(uids) => (uids, None),
        None => (view.used_uids(among), recorded),
    };
    match (recorded, samples) {
        (Some(recorded), _) => uids &= recorded,
        (None, Some(samples)) => _ = uids.remove_range(..=intact_through(view, samples)),
        (None, None) => {}
    }
    let mut uids = view.unnumbered_among(uids);
    while !uids.is_empty() {
        selection.connection.make_room().await?;
        let out = selection.connection.out.put("* VANISHED (EARLIER) ");
        let last = out.start_of_set(&uids);
        out.put("\r\n");
        uids.remove_range(..=last);
    }
    Ok(())
}

/// A UID up to which the client has missed no expunge, because it still has the same sequence
/// number. One expunge spoils all later samples, so the last good one can be found by halving.
fn intact_through(view: &View, samples: &Samples) -> u32 {
    let numbers = samples.numbers.to_bitmap(view.count());
    let uids = view.used_uids(&samples.uids);
    let (mut low, mut high, mut intact) = (0, numbers.len() as u32, 0);
    while low < high {
        let middle = low.midpoint(high);
        let now = numbers.select(middle).and_then(|it| view.uid_of(it));
        match uids.select(middle) {
            Some(uid) if Some(uid) == now => (low, intact) = (middle + 1, uid),
            _ => high = middle,
        }
    }
    intact
}

//! A source that has lost most of its mail has more likely been purged, after a cut-over that left
//! no mark, than tidied by its user.

use std::cmp::Reverse;

use candor_mail::{Phase, Uid};
use candor_protocol::MailService;

use crate::pass::{close_unless_whole, list};
use crate::plan::{Plan, Planned, is_discarded, source_validity};
use crate::steps::Steps;
use crate::{Error, Result, Source};

/// Fewer may go whatever share they are, unless the source has no mail at all.
const MANY_MESSAGES: u64 = 10;

/// It lists the source's folders until it has seen enough, before anything is taken away.
pub(crate) async fn check_not_purged<S: MailService>(
    source: &mut impl Source,
    steps: &Steps<S>,
    plan: &mut Plan,
) -> Result<()> {
    let here = plan.folders.iter().flat_map(|it| &it.here);
    let here = here.chain(&plan.deletions).filter(|it| !is_discarded(it));
    let had: u64 = here.map(|it| u64::from(it.folder.messages)).sum();
    if had == 0 {
        return Ok(());
    }
    let mut folders = Vec::from_iter(&mut plan.folders);
    let messages = |it: &Planned| it.here.as_ref().map_or(0, |it| it.folder.messages);
    folders.sort_by_key(|it| Reverse(messages(it)));
    let (mut left, mut has_mail) = (0, false);
    for folder in folders {
        if messages(folder) > 0 && !folder.must_discard {
            close_unless_whole(steps, folder).await?;
        }
        let listing = list(source, folder).await;
        let listing = listing.map_err(Error::in_folder(&folder.source.name))?;
        let first_new = first_new(folder).unwrap_or(Uid(u32::MAX));
        left += (listing.messages.iter().filter(|it| it.uid < first_new)).count() as u64;
        has_mail |= !listing.messages.is_empty();
        if has_mail && (2 * left >= had || had - left < MANY_MESSAGES) {
            return Ok(());
        }
    }
    Err(Error::Clashes(vec![format!(
        "the source has only {left} of the {had} messages that are here, so this may be the only \
         copy. Take it off the list, or --allow-deletions deletes the others"
    )]))
}

/// New mail makes up for nothing. But all of a folder that is copied afresh may only have been renamed.
fn first_new(folder: &Planned) -> Option<Uid> {
    let here = folder.here.as_ref()?;
    let is_same = source_validity(here) == folder.source.uid_validity;
    let last = here
        .transfer
        .filter(|it| is_same && it.phase == Phase::Whole)?;
    Some(last.uid_next)
}

//! When a copy may activate by itself, because the site of both others was declared gone.

use candor_store::sabotage::Sabotage;

use super::stand_ins::{Holdings, StandInLog};
use super::{Heard, Permit, WaitReason, Waiting, clean_stop, rule};
use crate::standing::end_of;
use crate::{Assignment, NodeId, NotedCommit};

/// What shows that no commit lies beyond the log in reach.
#[derive(Clone, Copy, PartialEq)]
enum EndOfLog {
    /// It was the active, and has kept running.
    OwnMemory,
    /// The active's guarantors have all kept running.
    Guarantors,
    /// A clean stop, or an activation that was interrupted.
    OnRecord,
    /// It served alone, and has restarted. Its stand-ins are the other two disks.
    ThreeDisks,
}

/// Stands in for [`rule::judge`]. Where nothing shows the end of the log, only a forcing helps.
pub(super) fn judge(
    claim: &Assignment,
    noted_commit: NotedCommit,
    heard: &Heard,
    (holdings, stand_in_log): (&Holdings, &StandInLog),
) -> Result<Permit, Waiting> {
    let (me, own) = (claim.candidate, &heard[&claim.candidate]);
    let others = Vec::from_iter(claim.copies.iter().copied().filter(|&it| it != me));
    let wait = |reason, nodes| Err(Waiting { reason, nodes });
    if claim.forked {
        return wait(WaitReason::LeftOutWentOn, others);
    } else if claim.doubted {
        return wait(WaitReason::CoordinatorRestored, others);
    } else if own.has_unread {
        return wait(WaitReason::UnreadableLog, vec![me]);
    }
    // Only the other copies have the pages that a seed has yet to bring.
    let lacks_pages = own.is_filling && claim.active != me;
    let Some(end_of_log) = end_of_log(claim, heard, holdings).filter(|_| !lacks_pages) else {
        let guarantors = claim.guarantor_stand_ins().map(|it| it.0);
        let silent = guarantors.filter(|it| !holdings.contains_key(it));
        return wait(
            WaitReason::MayHoldNewestMail,
            silent.chain(others).collect(),
        );
    };
    let chain = rule::best_log(claim, noted_commit, heard, stand_in_log, &others)?;
    // A guarantor's disk may have lost the last records, which no later one shows to be committed.
    let lacks_saved_log = |(node, _): (NodeId, _)| {
        let saved = holdings[&node].saved_since_start;
        saved.epoch == claim.published_epoch && end_of(&chain) < (saved.epoch, saved.position)
    };
    if end_of_log == EndOfLog::Guarantors && claim.guarantor_stand_ins().any(lacks_saved_log) {
        return wait(WaitReason::LostLog, others);
    } else if rule::has_forked(own, &chain, heard) {
        return wait(WaitReason::Forked, others);
    }
    Ok(Permit {
        chain,
        wants_third: false,
        needs_third_parties: end_of_log == EndOfLog::ThreeDisks,
        has_unheard_stand_in: false,
        is_vouched_for: matches!(end_of_log, EndOfLog::OwnMemory | EndOfLog::Guarantors),
    })
}

fn end_of_log(claim: &Assignment, heard: &Heard, holdings: &Holdings) -> Option<EndOfLog> {
    let (me, own) = (claim.candidate, &heard[&claim.candidate]);
    let has_kept_running =
        (own.trusted && claim.names(me, own.instance)) || Sabotage::TrustRestartedDisk.is_on();
    let is_guarantor = (claim.guarantors.as_ref()).is_some_and(|it| it.copy == Some(me));
    let answers_as_named =
        |(node, instance)| (holdings.get(&node)).is_some_and(|it| it.instance == instance);
    if claim.active == me && has_kept_running {
        Some(EndOfLog::OwnMemory)
    } else if is_guarantor
        // The swap that dropped it has the commit position.
        && (has_kept_running || !claim.ackers.contains(&me))
        && claim.guarantor_stand_ins().all(answers_as_named)
    {
        Some(EndOfLog::Guarantors)
    } else if rule::can_resume(claim, heard) || clean_stop::is_reached_by(1, claim, heard) {
        Some(EndOfLog::OnRecord)
    } else {
        (claim.active == me && claim.serves_alone()).then_some(EndOfLog::ThreeDisks)
    }
}

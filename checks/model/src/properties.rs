//! What must always hold, and what a search must come across to mean anything.

use stateright::Property;

use crate::copy::Replica;
use crate::moving::{JOINING, LEAVING, Stage};
use crate::record::Node;
use crate::record::Swap;
use crate::search::Search;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// All that was ever committed is one log, so no saved mail is lost or reordered.
    OneHistory,
    NoStaleRead,
    /// Twins never both lead one epoch. Only a restored coordinator gives one out twice.
    OneLeaderAnEpoch,
    /// Three copies have every page, throughout a move.
    ThreeWholeCopies,
    /// Not promised once disks have lied together: then the database may rightly wait.
    ServiceResumes,
    /// While the coordinator takes no writes, the active saves mail with any one of its ackers.
    MailNeedsNoWrites,
    /// An active that has lost both passives finishes a move, and saves mail again.
    /// Not promised after a restore: then it cannot know that it has not been replaced.
    ActiveRebuilds,
}

impl Promise {
    pub const ALL: [Self; 7] = [
        Self::OneHistory,
        Self::NoStaleRead,
        Self::OneLeaderAnEpoch,
        Self::ThreeWholeCopies,
        Self::ServiceResumes,
        Self::MailNeedsNoWrites,
        Self::ActiveRebuilds,
    ];

    pub(crate) fn property(self) -> Property<Search> {
        match self {
            Self::OneHistory => {
                Property::always("one history", |_, world: &World| !world.has_forked)
            }
            Self::NoStaleRead => {
                Property::always("no stale read", |_, world: &World| !world.has_read_stale)
            }
            Self::OneLeaderAnEpoch => {
                Property::always("one leader an epoch", |_, world: &World| {
                    !world.twins_share_an_epoch()
                })
            }
            Self::ThreeWholeCopies => Property::always("three whole copies", |_, world: &World| {
                world.copies.iter().filter(|copy| copy.has_pages).count() >= 3
            }),
            Self::MailNeedsNoWrites => Property::always(
                "mail needs no writes",
                |Search { scenario, .. }, world: &World| {
                    !world.is_coordinator_full || world.saves_mail_with_each_acker(scenario)
                },
            ),
            Self::ActiveRebuilds => Property::always(
                "the active rebuilds",
                |Search { scenario, .. }, world: &World| {
                    !scenario.moves_with_two_absent
                        || world.left.restores < scenario.budget.restores
                        || world.rebuilds_from_its_active(scenario)
                },
            ),
            Self::ServiceResumes => Property::always(
                "service resumes",
                |Search { scenario, .. }, world: &World| {
                    scenario.liars_overlap
                        || match scenario.budget.stops {
                            0 => world.resumes(scenario),
                            _ => world.after_exits(scenario).resumes(scenario),
                        }
                },
            ),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sight {
    MailOutlivesItsActive,
    TwoActivesServe,
    StaleReadWaits,
    SwapOutcomeUnknown,
    TrialWriteIsStuck,
    MessageOutlivesItsSession,
    ActivePutsRecordBack,
    DoubtedClaimOpens,
    EpochGivenOutTwice,
    LostMailIsFetched,
    HolesAreJoined,
    MovedCopyServes,
    KeptCopyServes,
    TwinReplacesAnAcker,
    NewFolderServes,
    TwoStartAfterAStop,
    HeirServesUnpublished,
}

impl Sight {
    pub(crate) fn property(self) -> Property<Search> {
        let sometimes = Property::<Search>::sometimes;
        match self {
            Self::MailOutlivesItsActive => sometimes("mail outlives its active", |_, world| {
                any(world, |copy| {
                    copy.is_serving()
                        && copy
                            .active()
                            .is_some_and(|it| copy.log().until(it.opened).mail() > 0)
                })
            }),
            Self::TwoActivesServe => sometimes("two actives serve", |_, world| {
                world.copies.iter().filter(|copy| copy.is_serving()).count() > 1
            }),
            Self::StaleReadWaits => sometimes("a stale read waits", |_, world| {
                any(world, |copy| {
                    copy.active().is_some_and(|it| it.read.is_some())
                })
            }),
            Self::SwapOutcomeUnknown => sometimes("a swap's outcome is unknown", |_, world| {
                any(world, |copy| {
                    copy.proposal.is_some_and(|swap| swap.new == world.record)
                })
            }),
            Self::TrialWriteIsStuck => sometimes("a trial write is stuck", |_, world| {
                let is_trial = |swap: Swap| swap.new == swap.expected.successor();
                world.is_coordinator_full && any(world, |copy| copy.proposal.is_some_and(is_trial))
            }),
            Self::MessageOutlivesItsSession => {
                sometimes("a message outlives its session", |_, world| {
                    world.held.iter().any(|parcel| parcel.is_from_old_session)
                })
            }
            Self::ActivePutsRecordBack => {
                sometimes("an active puts its record back", |_, world| {
                    any(world, |copy| {
                        copy.proposal.is_some_and(|swap| {
                            swap.new == world.record
                                && swap.new.version > swap.expected.version + 1
                                && copy.is_serving()
                        })
                    })
                })
            }
            Self::DoubtedClaimOpens => sometimes("a doubted claim opens", |_, world| {
                any(world, |copy| {
                    copy.active().is_some_and(|it| it.record.doubted)
                })
            }),
            Self::EpochGivenOutTwice => sometimes("an epoch is given out twice", |_, world| {
                let Some(other) = world.copies[world.record.candidate.index()].leading() else {
                    return false;
                };
                any(world, |copy| {
                    copy.leading().is_some_and(|it| {
                        it.epoch == other.epoch && it.candidate != other.candidate
                    })
                })
            }),
            Self::LostMailIsFetched => sometimes("lost mail is fetched", |_, world| {
                let harmed = world.copies.iter().filter(|copy| copy.is_harmed);
                harmed.count() > 1 && any(world, |copy| has_recovered(world, copy))
            }),
            Self::HolesAreJoined => sometimes("holes are joined", |_, world| {
                let whole = (world.copies.iter()).filter(|copy| copy.log().starts_with(world.owed));
                whole.count() == 1 && any(world, |copy| has_recovered(world, copy))
            }),
            Self::TwinReplacesAnAcker => sometimes("a twin replaces an acker", |_, world| {
                let record = world.record;
                let is_twin = |node| record.members[Node::index(node)].identity.instance > 0;
                world.has_twins() && record.epoch == 1 && record.ackers.iter().any(is_twin)
            }),
            Self::NewFolderServes => sometimes("a new folder serves", |_, world| {
                any(world, |copy| copy.is_serving() && copy.identity.folder > 0)
            }),
            Self::TwoStartAfterAStop => sometimes("two start after a stop", |search, world| {
                world.rests_on_word(&search.scenario, world.record.candidate)
            }),
            Self::HeirServesUnpublished => sometimes("an heir serves unpublished", |_, world| {
                (world.record.heir).is_some_and(|heir| world[heir].is_serving())
            }),
            Self::KeptCopyServes => {
                sometimes("the leaving copy serves after a cancel", |_, world| {
                    world[LEAVING].is_serving() && world.record.stage == Stage::Reopened
                })
            }
            Self::MovedCopyServes => sometimes("the moved copy serves", |_, world| {
                world[JOINING].is_serving() && !world[LEAVING].has_pages
            }),
        }
    }
}

fn any(world: &World, test: impl Fn(&Replica) -> bool) -> bool {
    world.copies.iter().any(test)
}

/// It has opened an epoch with the saved mail, which it had to fetch after its own disk lied.
fn has_recovered(world: &World, copy: &Replica) -> bool {
    let has_fetched = copy.active().is_some_and(|it| it.synced < world.owed.end());
    copy.is_harmed && has_fetched && world.owed.mail() > 0 && copy.log().starts_with(world.owed)
}

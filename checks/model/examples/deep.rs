//! Searches that are too large for the tests. An argument picks those whose names contain it.
//!
//! `cargo run --release -p candor-model --example deep [WORDS]`

use std::process::ExitCode;
use std::time::Instant;

use candor_model::Sight::*;
use candor_model::scenarios::FROM_ARCHIVE_AND_NEW_FOLDERS;
use candor_model::{Budget, Promise, Scenario};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DEEP: &[Scenario] = &[
    Scenario {
        name: "a restore, a late message and two restarts",
        budget: Budget {
            deliveries: 1,
            claims: 1,
            restarts: 2,
            delays: 1,
            restores: 1,
            ..Budget::NONE
        },
        is_coarse: true,
        sights: &[MessageOutlivesItsSession],
        ..Scenario::PLAIN
    },
    Scenario {
        name: "two restores and two restarts",
        budget: Budget {
            deliveries: 1,
            claims: 1,
            restarts: 2,
            restores: 2,
            ..Budget::NONE
        },
        is_coarse: true,
        sights: &[DoubtedClaimOpens],
        ..Scenario::PLAIN
    },
    Scenario {
        name: "three liars and an answering third",
        budget: Budget {
            deliveries: 1,
            claims: 1,
            lies: 3,
            ..Budget::NONE
        },
        liars_overlap: true,
        third_answers: true,
        sights: &[HolesAreJoined],
        ..Scenario::PLAIN
    },
    Scenario {
        name: "two failovers, an acker change and a liar",
        budget: Budget {
            deliveries: 1,
            claims: 2,
            acker_changes: 1,
            lies: 1,
            ..Budget::NONE
        },
        is_coarse: true,
        sights: &[MailOutlivesItsActive],
        ..Scenario::PLAIN
    },
    Scenario {
        name: "a restore, two failovers and two restarts",
        budget: Budget {
            deliveries: 1,
            claims: 2,
            restarts: 2,
            restores: 1,
            ..Budget::NONE
        },
        is_coarse: true,
        sights: &[EpochGivenOutTwice],
        ..Scenario::PLAIN
    },
    Scenario {
        name: "a restore, two failovers and a liar in turn",
        budget: Budget {
            deliveries: 1,
            claims: 2,
            lies: 1,
            restores: 1,
            ..Budget::NONE
        },
        is_coarse: true,
        sights: &[EpochGivenOutTwice],
        ..Scenario::PLAIN
    },
    Scenario {
        name: "three failovers and a liar",
        budget: Budget {
            deliveries: 1,
            claims: 3,
            lies: 1,
            ..Budget::NONE
        },
        is_coarse: true,
        sights: &[MailOutlivesItsActive],
        ..Scenario::PLAIN
    },
    Scenario {
        name: "two failovers, two liars and an answering third",
        budget: Budget {
            deliveries: 1,
            claims: 2,
            lies: 2,
            ..Budget::NONE
        },
        is_coarse: true,
        liars_overlap: true,
        third_answers: true,
        sights: &[HolesAreJoined],
        ..Scenario::PLAIN
    },
    Scenario {
        name: "a move, a restore and a restart",
        budget: Budget {
            claims: 1,
            acker_changes: 1,
            restarts: 1,
            restores: 1,
            ..Budget::NONE
        },
        moves_a_copy: true,
        is_coarse: true,
        sights: &[MovedCopyServes],
        ..Scenario::PLAIN
    },
    Scenario {
        name: "a cancelled move and a restore, with placements saved one by one",
        saves_one_by_one: true,
        ..candor_model::scenarios::CANCEL_AND_RESTORE
    },
    Scenario {
        name: "a move, mail, two acker changes and a restore",
        budget: Budget {
            deliveries: 1,
            claims: 1,
            acker_changes: 2,
            restores: 1,
            ..Budget::NONE
        },
        is_coarse: true,
        moves_a_copy: true,
        sights: &[MovedCopyServes],
        ..Scenario::PLAIN
    },
    Scenario {
        name: "a restore, two failovers, a restart and an acker change",
        budget: Budget {
            deliveries: 1,
            claims: 2,
            acker_changes: 1,
            restarts: 1,
            restores: 1,
            ..Budget::NONE
        },
        is_coarse: true,
        sights: &[EpochGivenOutTwice],
        ..Scenario::PLAIN
    },
    Scenario {
        name: "a restore, two failovers, a restart and a late swap",
        budget: Budget {
            deliveries: 1,
            claims: 2,
            restarts: 1,
            coordinator_delays: 1,
            restores: 1,
            ..Budget::NONE
        },
        is_coarse: true,
        swaps_outlive_restores: true,
        sights: &[EpochGivenOutTwice],
        ..Scenario::PLAIN
    },
    Scenario {
        name: "two deliveries, two failovers and a liar",
        budget: Budget {
            deliveries: 2,
            claims: 2,
            lies: 1,
            ..Budget::NONE
        },
        sights: &[TwoActivesServe],
        ..Scenario::PLAIN
    },
    Scenario {
        name: "a move, mail, an acker change and a liar",
        budget: Budget {
            deliveries: 1,
            claims: 1,
            acker_changes: 1,
            lies: 1,
            ..Budget::NONE
        },
        is_coarse: true,
        moves_a_copy: true,
        sights: &[MovedCopyServes],
        ..Scenario::PLAIN
    },
    Scenario {
        name: "two restores, two failovers and a restart",
        budget: Budget {
            deliveries: 1,
            claims: 2,
            restarts: 1,
            restores: 2,
            ..Budget::NONE
        },
        is_coarse: true,
        sights: &[EpochGivenOutTwice],
        ..Scenario::PLAIN
    },
    Scenario {
        name: "a restore and three failovers",
        budget: Budget {
            deliveries: 1,
            claims: 3,
            restores: 1,
            ..Budget::NONE
        },
        is_coarse: true,
        sights: &[EpochGivenOutTwice],
        ..Scenario::PLAIN
    },
    Scenario {
        name: "a move, a noticed restore and a liar at once",
        budget: Budget {
            claims: 1,
            lies: 1,
            restores: 1,
            ..Budget::NONE
        },
        is_coarse: true,
        moves_a_copy: true,
        liars_overlap: true,
        notices_restores: true,
        tells_instances_apart: true,
        sights: &[DoubtedClaimOpens],
        ..Scenario::PLAIN
    },
    Scenario {
        name: "a cluster from an archive, a failover, three new folders and one return",
        budget: Budget {
            claims: 2,
            ..FROM_ARCHIVE_AND_NEW_FOLDERS.budget
        },
        ..FROM_ARCHIVE_AND_NEW_FOLDERS
    },
];

fn main() -> ExitCode {
    let wanted = std::env::args().nth(1).unwrap_or_default();
    let mut outcome = ExitCode::SUCCESS;
    for scenario in DEEP.iter().filter(|it| it.name.contains(&wanted)) {
        let began = Instant::now();
        let report = scenario.search(&Promise::ALL);
        println!("{}, in {:.0?}: {report}", scenario.name, began.elapsed());
        if !report.is_clean() {
            outcome = ExitCode::FAILURE;
        }
    }
    outcome
}

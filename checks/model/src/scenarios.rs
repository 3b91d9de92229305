//! The searches that the tests run. `examples/deep.rs` has larger ones.

use crate::Sight::*;
use crate::{Budget, Scenario};

pub const TWO_FAILOVERS_AND_RESTART: Scenario = Scenario {
    name: "two failovers and a restart",
    budget: Budget {
        deliveries: 1,
        claims: 2,
        restarts: 1,
        ..Budget::NONE
    },
    tells_instances_apart: true,
    sights: &[MailOutlivesItsActive, TwoActivesServe, StaleReadWaits],
    ..Scenario::PLAIN
};

pub const ACKER_CHANGE_AND_LIAR: Scenario = Scenario {
    name: "an acker change and a liar",
    budget: Budget {
        deliveries: 1,
        claims: 1,
        acker_changes: 1,
        lies: 1,
        ..Budget::NONE
    },
    tells_instances_apart: true,
    sights: &[MailOutlivesItsActive, SwapOutcomeUnknown],
    ..Scenario::PLAIN
};

pub const LATE_SWAP_AND_LIAR: Scenario = Scenario {
    name: "a late swap and a liar",
    budget: Budget {
        deliveries: 1,
        claims: 1,
        acker_changes: 1,
        lies: 1,
        coordinator_delays: 1,
        ..Budget::NONE
    },
    tells_instances_apart: true,
    sights: &[MailOutlivesItsActive, SwapOutcomeUnknown],
    ..Scenario::PLAIN
};

pub const LATE_MESSAGE_AND_LIAR: Scenario = Scenario {
    name: "a late message and a liar",
    budget: Budget {
        deliveries: 1,
        claims: 1,
        lies: 1,
        delays: 1,
        ..Budget::NONE
    },
    tells_instances_apart: true,
    sights: &[MailOutlivesItsActive, MessageOutlivesItsSession],
    ..Scenario::PLAIN
};

pub const POWER_CUT_AND_LIAR: Scenario = Scenario {
    name: "a power cut and a liar",
    budget: Budget {
        deliveries: 1,
        claims: 1,
        restarts: 1,
        lies: 1,
        ..Budget::NONE
    },
    tells_instances_apart: true,
    sights: &[MailOutlivesItsActive],
    ..Scenario::PLAIN
};

pub const TWO_LIARS_IN_TURN: Scenario = Scenario {
    name: "two liars in turn",
    budget: Budget {
        deliveries: 1,
        claims: 1,
        lies: 2,
        ..Budget::NONE
    },
    sights: &[MailOutlivesItsActive],
    ..Scenario::PLAIN
};

pub const TWO_LIARS_AND_ANSWERING_THIRD: Scenario = Scenario {
    name: "two liars and an answering third",
    budget: Budget {
        deliveries: 1,
        claims: 1,
        lies: 2,
        ..Budget::NONE
    },
    liars_overlap: true,
    third_answers: true,
    sights: &[LostMailIsFetched, HolesAreJoined],
    ..Scenario::PLAIN
};

pub const TWO_LIARS_AND_NOTED_COMMITS: Scenario = Scenario {
    name: "two liars and noted commits",
    budget: Budget {
        deliveries: 1,
        claims: 1,
        lies: 2,
        ..Budget::NONE
    },
    liars_overlap: true,
    notes_commits: true,
    sights: &[LostMailIsFetched],
    ..Scenario::PLAIN
};

pub const TWO_LIARS_AND_DROPPED_ACKER: Scenario = Scenario {
    name: "two liars and a dropped acker",
    budget: Budget {
        deliveries: 1,
        claims: 1,
        acker_changes: 1,
        lies: 2,
        ..Budget::NONE
    },
    is_coarse: true,
    liars_overlap: true,
    sights: &[LostMailIsFetched],
    ..Scenario::PLAIN
};

pub const RESTORE_AND_THREE_RESTARTS: Scenario = Scenario {
    name: "a restore and three restarts",
    budget: Budget {
        deliveries: 1,
        claims: 1,
        restarts: 3,
        restores: 1,
        ..Budget::NONE
    },
    is_coarse: true,
    sights: &[ActivePutsRecordBack, StaleReadWaits],
    ..Scenario::PLAIN
};

pub const RESTORE_AND_TWO_FAILOVERS: Scenario = Scenario {
    name: "a restore and two failovers",
    budget: Budget {
        deliveries: 1,
        claims: 2,
        restarts: 1,
        restores: 1,
        ..Budget::NONE
    },
    is_coarse: true,
    sights: &[DoubtedClaimOpens, EpochGivenOutTwice],
    ..Scenario::PLAIN
};

pub const RESTORE_AND_ACKER_CHANGE: Scenario = Scenario {
    name: "a restore and an acker change",
    budget: Budget {
        deliveries: 1,
        claims: 1,
        acker_changes: 1,
        restarts: 2,
        restores: 1,
        ..Budget::NONE
    },
    is_coarse: true,
    sights: &[ActivePutsRecordBack, DoubtedClaimOpens],
    ..Scenario::PLAIN
};

pub const RESTORE_AND_LATE_SWAP: Scenario = Scenario {
    name: "a restore and a late swap",
    budget: Budget {
        deliveries: 1,
        claims: 1,
        restarts: 2,
        coordinator_delays: 1,
        restores: 1,
        ..Budget::NONE
    },
    is_coarse: true,
    swaps_outlive_restores: true,
    sights: &[ActivePutsRecordBack, DoubtedClaimOpens],
    ..Scenario::PLAIN
};

pub const RESTORE_AND_LIAR_IN_TURN: Scenario = Scenario {
    name: "a restore and a liar in turn",
    budget: Budget {
        deliveries: 1,
        claims: 1,
        lies: 1,
        restores: 1,
        ..Budget::NONE
    },
    tells_instances_apart: true,
    sights: &[ActivePutsRecordBack, MailOutlivesItsActive],
    ..Scenario::PLAIN
};

pub const MOVE_AND_LIAR: Scenario = Scenario {
    name: "a move and a liar",
    budget: Budget {
        claims: 1,
        acker_changes: 1,
        lies: 1,
        ..Budget::NONE
    },
    moves_a_copy: true,
    is_coarse: true,
    sights: &[MovedCopyServes],
    ..Scenario::PLAIN
};

pub const MOVE_MAIL_AND_LIAR: Scenario = Scenario {
    name: "a move, mail and a liar",
    budget: Budget {
        deliveries: 1,
        claims: 1,
        lies: 1,
        ..Budget::NONE
    },
    sights: &[MailOutlivesItsActive],
    ..MOVE_AND_LIAR
};

pub const MOVE_AND_RESTORE: Scenario = Scenario {
    name: "a move and a restore",
    budget: Budget {
        claims: 1,
        acker_changes: 2,
        restores: 1,
        ..Budget::NONE
    },
    moves_a_copy: true,
    is_coarse: true,
    sights: &[MovedCopyServes, DoubtedClaimOpens],
    ..Scenario::PLAIN
};

pub const MOVE_MAIL_AND_RESTORE: Scenario = Scenario {
    name: "a move, mail and a restore",
    budget: Budget {
        deliveries: 1,
        acker_changes: 0,
        ..MOVE_AND_RESTORE.budget
    },
    ..MOVE_AND_RESTORE
};

pub const CANCEL_AND_RESTORE: Scenario = Scenario {
    name: "a cancelled move and a restore",
    budget: Budget {
        acker_changes: 0,
        ..MOVE_AND_RESTORE.budget
    },
    cancels_the_move: true,
    sights: &[MovedCopyServes, KeptCopyServes, DoubtedClaimOpens],
    ..MOVE_AND_RESTORE
};

pub const REBUILD_MAIL_AND_LIAR: Scenario = Scenario {
    name: "a move or a cancel with two copies absent, mail and a liar",
    cancels_the_move: true,
    moves_with_two_absent: true,
    sights: &[MovedCopyServes, KeptCopyServes, MailOutlivesItsActive],
    ..MOVE_MAIL_AND_LIAR
};

pub const REBUILD_AND_RESTORE: Scenario = Scenario {
    name: "a move or a cancel with two copies absent, and a noticed restore",
    moves_with_two_absent: true,
    notices_restores: true,
    ..CANCEL_AND_RESTORE
};

pub const REBUILD_AFTER_UNSEEN_RESTORE: Scenario = Scenario {
    name: "an unseen restore, and then a move or a cancel with two copies absent",
    moves_with_two_absent: true,
    keeps_lone_moves: true,
    ..CANCEL_AND_RESTORE
};

pub const RESTORE_AND_LIAR_AT_ONCE: Scenario = Scenario {
    name: "a noticed restore and a liar at once",
    liars_overlap: true,
    notices_restores: true,
    ..RESTORE_AND_LIAR_IN_TURN
};

pub const TWINS_AND_FAILOVER: Scenario = Scenario {
    name: "twins and a failover",
    budget: Budget {
        deliveries: 1,
        claims: 1,
        acker_changes: 1,
        twins: 1,
        ..Budget::NONE
    },
    is_coarse: true,
    tells_instances_apart: true,
    sights: &[MailOutlivesItsActive, TwinReplacesAnAcker],
    ..Scenario::PLAIN
};

pub const TWO_NEW_FOLDERS: Scenario = Scenario {
    name: "two new folders, and one return",
    budget: Budget {
        deliveries: 1,
        claims: 1,
        new_folders: 2,
        remounts: 1,
        ..Budget::NONE
    },
    is_coarse: true,
    tells_instances_apart: true,
    sights: &[MailOutlivesItsActive, NewFolderServes],
    ..Scenario::PLAIN
};

pub const LOST_FRAMES_AND_RESTART: Scenario = Scenario {
    name: "lost frames and a restart",
    budget: Budget {
        deliveries: 1,
        claims: 1,
        acker_changes: 1,
        restarts: 1,
        ..Budget::NONE
    },
    loses_frames: true,
    sights: &[MailOutlivesItsActive, SwapOutcomeUnknown],
    ..Scenario::PLAIN
};

pub const FULL_COORDINATOR_AND_LIAR: Scenario = Scenario {
    name: "a full coordinator and a liar",
    budget: Budget {
        deliveries: 1,
        claims: 1,
        acker_changes: 2,
        lies: 1,
        ..Budget::NONE
    },
    is_coarse: true,
    coordinator_fills: true,
    sights: &[MailOutlivesItsActive, TrialWriteIsStuck],
    ..Scenario::PLAIN
};

pub const READ_ERRORS_AND_NEW_FOLDER: Scenario = Scenario {
    name: "read errors at a start, and a new folder",
    budget: Budget {
        deliveries: 1,
        claims: 1,
        misreads: 1,
        new_folders: 1,
        ..Budget::NONE
    },
    is_coarse: true,
    tells_instances_apart: true,
    sights: &[MailOutlivesItsActive, NewFolderServes],
    ..Scenario::PLAIN
};

pub const READ_ERRORS_TWICE: Scenario = Scenario {
    name: "read errors at two starts",
    budget: Budget {
        deliveries: 1,
        claims: 1,
        misreads: 2,
        ..Budget::NONE
    },
    is_coarse: true,
    tells_instances_apart: true,
    sights: &[MailOutlivesItsActive],
    ..Scenario::PLAIN
};

pub const FROM_ARCHIVE_AND_NEW_FOLDERS: Scenario = Scenario {
    name: "a cluster from an archive, three new folders and one return",
    budget: Budget {
        deliveries: 1,
        claims: 1,
        new_folders: 3,
        remounts: 1,
        ..Budget::NONE
    },
    is_coarse: true,
    tells_instances_apart: true,
    is_from_archive: true,
    sights: &[MailOutlivesItsActive, NewFolderServes],
    ..Scenario::PLAIN
};

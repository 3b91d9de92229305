//! Counts what a copy says that it has done.

use candor_replica::{KeptLogAlarm, NodeId, Notice};

use super::Path;
use super::world::Cluster;

impl Cluster {
    pub(super) fn notice(&mut self, node: NodeId, notice: &Notice) {
        self.story(format_args!("{node}: {notice}"));
        let path = match notice {
            Notice::Claimed(epoch) => return self.check_claim(node, *epoch),
            Notice::Published(_) => Path::Activation,
            Notice::SteppedDown { .. } => Path::SteppedDown,
            Notice::Ackers(_) => Path::AckersChanged,
            Notice::Cut { .. } => Path::TailCut,
            Notice::Seeding(behind) => {
                self.liars.note_seeding(*behind);
                Path::Seeding
            }
            Notice::HandingOver(_) if self.status(node).is_some_and(|it| it.disk_lies) => {
                Path::HandedOverLyingDisk
            }
            Notice::HandingOver(_) => Path::HandedOverBadDisk,
            Notice::TakingOverFromSuspect(..) => Path::TakenFromSuspect,
            Notice::TakingBack(_) | Notice::TakingOverFromFarSite(_) => Path::TakenBack,
            Notice::CoordinatorWentBack { .. } => {
                assert!(
                    self.count(Path::CoordinatorRestored) > 0,
                    "false alarm: {notice}"
                );
                Path::RestoreNoticed
            }
            Notice::MoveFinished(_) => Path::MoveFinished,
            Notice::MoveCancelled(_) => Path::MoveCancelled,
            Notice::KeepingLog => Path::LogKept,
            Notice::KeptLog(KeptLogAlarm::OutOfRoom) => {
                self.process(node).room.is_alarmed = true;
                Path::KeptLogGivenUp
            }
            Notice::Fault(_) => Path::PageFaultFound,
            Notice::Finding(finding) => {
                self.note_failure_in(node, finding.file.kind);
                Path::FileDamageFound
            }
            _ => return,
        };
        self.totals.hit(path);
    }
}

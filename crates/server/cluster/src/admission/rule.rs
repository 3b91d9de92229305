//! What a process does on seeing its node's record. No answer here rests on a clock being right: a
//! challenge that ends too early only shuts out a live twin.

use std::net::SocketAddr;
use std::time::Duration;

use candor_replica::NodeId;
use tokio::time::Instant;

use super::{Applicant, FolderHistory, NodeRecord};

/// How long the recorded process has to show that it is alive. Only a start after a reboot waits.
const CHALLENGE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum State {
    Applying,
    Challenging {
        since: Instant,
    },
    Admitted {
        generation: u64,
        address: SocketAddr,
    },
}

#[derive(Debug)]
pub enum Step {
    Wait,
    Write(NodeRecord),
    Refuse(Box<Refusal>),
}

#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error(
        "node {node} is registered at {record}, so this process at {here} is refused. No mail is \
         affected. If the node has moved here, run `candor node moved {node} --to {here}`, which \
         shuts the other out. A copy of the cluster needs a coordinator of its own"
    )]
    Elsewhere {
        node: NodeId,
        record: NodeRecord,
        here: SocketAddr,
    },
    #[error(
        "node {node} is already running at {record}, so this process, which has the same address, \
         is refused. No mail is affected. Stop one of the two. A copy of the cluster needs a \
         coordinator of its own"
    )]
    Running { node: NodeId, record: NodeRecord },
    #[error(transparent)]
    TooOld(crate::BuildTooOld),
}

/// | the record                                  | this process                          |
/// |---------------------------------------------|---------------------------------------|
/// | names its port on this kernel               | is admitted, with no write needed     |
/// | is gone or not newer, since it was admitted | puts its own back                     |
/// | is absent                                   | registers                             |
/// | names its folder on this kernel             | registers at its new address          |
/// | has another address                         | is refused                            |
/// | has its address and no process              | registers                             |
/// | has its address and another process         | challenges it, and replaces it if it is silent |
pub fn decide(
    me: &Applicant,
    state: &mut State,
    record: Option<&NodeRecord>,
    now: Instant,
) -> Step {
    let folders = record.map_or(FolderHistory::Unchanged, |record| match &record.process {
        Some(last) if last.folder != me.process.folder => FolderHistory::Changed,
        _ => record.folders,
    });
    let own = |generation, address| NodeRecord {
        address,
        generation,
        process: Some(me.process.clone()),
        challenged: false,
        folders,
    };
    let recorded = record.map_or(0, |record| record.generation);
    let next = recorded.saturating_add(1);
    let process = record.and_then(|record| record.process.as_ref());
    let has_port = process.is_some_and(|it| it.port_key == me.process.port_key);
    let has_folder = process
        .is_some_and(|it| (it.folder_key, it.folder) == (me.process.folder_key, me.process.folder));
    if let State::Admitted {
        generation,
        address,
    } = *state
    {
        if recorded < generation || (recorded == generation && !has_port) {
            return Step::Write(own(generation.max(next), address));
        }
        *state = State::Applying;
    }
    let here = *me.address.borrow();
    let register = |generation| here.map_or(Step::Wait, |here| Step::Write(own(generation, here)));
    let Some(record) = record else {
        return register(next);
    };
    let (node, address) = (me.node, record.address);
    match *state {
        _ if has_port => {
            let generation = recorded.max(1);
            *state = State::Admitted {
                generation,
                address,
            };
            match own(generation, address) {
                current if current == *record => Step::Wait,
                current => Step::Write(current),
            }
        }
        _ if has_folder => register(next),
        _ if !(me.listens_at)(address) => here.map_or(Step::Wait, |here| {
            let record = record.clone();
            Step::Refuse(Box::new(Refusal::Elsewhere { node, record, here }))
        }),
        _ if process.is_none() => Step::Write(own(recorded, address)),
        State::Challenging { .. } if !record.challenged => {
            let record = record.clone();
            Step::Refuse(Box::new(Refusal::Running { node, record }))
        }
        State::Challenging { since } if now >= since + CHALLENGE_TIMEOUT => {
            Step::Write(own(next, address))
        }
        State::Challenging { .. } => Step::Wait,
        _ if record.challenged => {
            *state = State::Challenging { since: now };
            Step::Wait
        }
        _ => Step::Write(NodeRecord {
            challenged: true,
            ..record.clone()
        }),
    }
}

#[cfg(test)]
mod tests {
    use candor_replica::DataFolderId;
    use tokio::sync::watch;

    use super::*;
    use crate::Process;

    struct Twin(Applicant, State);

    fn at(port: u16) -> SocketAddr {
        ([10, 0, 0, 1], port).into()
    }

    fn twin(port: u16, port_key: u64, folder_key: u64) -> Twin {
        let applicant = Applicant {
            node: NodeId(1),
            process: Process {
                host: "mail1".into(),
                pid: 7,
                data_dir: "/data".into(),
                folder: DataFolderId(1),
                port_key,
                folder_key,
            },
            address: watch::channel(Some(at(port))).1,
            listens_at: Box::new(move |address| address == at(port)),
        };
        Twin(applicant, State::Applying)
    }

    impl Twin {
        /// Returns whether it is admitted.
        fn look(
            &mut self,
            record: &mut Option<NodeRecord>,
            now: Instant,
        ) -> Result<bool, Box<Refusal>> {
            loop {
                match decide(&self.0, &mut self.1, record.as_ref(), now) {
                    Step::Wait => return Ok(matches!(self.1, State::Admitted { .. })),
                    Step::Write(new) => *record = Some(new),
                    Step::Refuse(refusal) => return Err(refusal),
                }
            }
        }
    }

    fn registered() -> (Twin, Option<NodeRecord>, Instant) {
        let (mut first, mut record, now) = (twin(1, 1, 1), None, Instant::now());
        assert!(first.look(&mut record, now).unwrap());
        (first, record, now)
    }

    #[test]
    fn a_restart_is_admitted_at_once_in_any_folder_or_with_its_folder_at_any_address() {
        let (_, mut record, now) = registered();
        assert!(twin(1, 1, 2).look(&mut record, now).unwrap());
        assert_eq!(record.as_ref().unwrap().generation, 1);
        assert!(twin(2, 2, 2).look(&mut record, now).unwrap());
        assert_eq!(record.unwrap().address, at(2));
    }

    #[test]
    fn another_address_is_refused_until_the_move_and_then_the_first_one_is() {
        let (mut first, mut record, now) = registered();
        let before = record.clone();
        let refusal = twin(2, 2, 2).look(&mut record, now).unwrap_err();
        assert!(refusal.to_string().contains("registered at 10.0.0.1:1 "));
        assert_eq!(record, before);
        record = Some(NodeRecord::moved(record.as_ref(), at(2)));
        assert!(first.look(&mut record, now).is_err());
        assert!(twin(1, 1, 1).look(&mut record, now).is_err());
        assert!(twin(2, 2, 2).look(&mut record, now).unwrap());
    }

    #[test]
    fn a_twin_at_the_same_address_replaces_only_a_silent_process() {
        let (mut first, mut record, now) = registered();
        let mut second = twin(1, 2, 2);
        assert!(!second.look(&mut record, now).unwrap());
        assert!(first.look(&mut record, now).unwrap());
        assert!(second.look(&mut record, now + CHALLENGE_TIMEOUT).is_err());

        let mut third = twin(1, 3, 3);
        assert!(!third.look(&mut record, now).unwrap());
        assert!(third.look(&mut record, now + CHALLENGE_TIMEOUT).unwrap());
        assert!(!first.look(&mut record, now).unwrap());
        assert!(third.look(&mut record, now).unwrap());
        assert!(first.look(&mut record, now).is_err());
    }

    #[test]
    fn a_running_process_wins_its_place_back_from_a_wiped_or_restored_coordinator() {
        let (mut first, backup, now) = registered();
        let (mut record, mut newcomer) = (None, twin(2, 2, 2));
        assert!(newcomer.look(&mut record, now).unwrap());
        assert!(first.look(&mut record, now).unwrap());
        assert!(newcomer.look(&mut record, now).is_err());

        let mut moved = twin(3, 3, 3);
        record = Some(NodeRecord::moved(record.as_ref(), at(3)));
        assert!(moved.look(&mut record, now).unwrap());
        record = backup;
        assert!(moved.look(&mut record, now).unwrap());
        assert!(twin(1, 1, 1).look(&mut record, now).is_err());
    }
}

//! Holds requests back while the disk is slow or hangs. They wait in a list, not on threads.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use fuser::INodeNo;
use parking_lot::{Condvar, Mutex};
use rand::RngExt;

use crate::disk::Disk;
use crate::rules::Fault;

type Work = Box<dyn FnOnce(&mut Disk) + Send>;

enum Until {
    Time(Instant),
    EndOf(Fault),
}

struct State {
    disk: Disk,
    /// No longer than the number of threads that use the disk, since each waits for its answer.
    held: Vec<(Until, Work)>,
}

pub struct Gate {
    state: Mutex<State>,
    changed: Condvar,
}

impl Gate {
    pub fn start(disk: Disk) -> Arc<Self> {
        let held = Vec::new();
        let gate = Arc::new(Self {
            state: Mutex::new(State { disk, held }),
            changed: Condvar::new(),
        });
        let timer = gate.clone();
        thread::spawn(move || timer.release_in_time());
        gate
    }

    /// For what an operating system answers from memory, even when the disk hangs.
    pub fn at_once<T>(&self, work: impl FnOnce(&mut Disk) -> T) -> T {
        work(&mut self.state.lock().disk)
    }

    /// For changes of the rules, which may end a hang.
    pub fn control<T>(&self, work: impl FnOnce(&mut Disk) -> T) -> T {
        let mut state = self.state.lock();
        let result = work(&mut state.disk);
        state.release();
        result
    }

    pub fn submit(
        &self,
        number: INodeNo,
        syncs: bool,
        work: impl FnOnce(&mut Disk) + Send + 'static,
    ) {
        let mut state = self.state.lock();
        match delay(&mut state.disk, number, syncs) {
            None => work(&mut state.disk),
            Some(until) => {
                state.held.push((until, Box::new(work)));
                self.changed.notify_one();
            }
        }
    }

    fn release_in_time(&self) {
        let mut state = self.state.lock();
        loop {
            state.release();
            let times = state.held.iter().filter_map(|(until, _)| match until {
                Until::Time(time) => Some(*time),
                Until::EndOf(_) => None,
            });
            match times.min() {
                Some(time) => _ = self.changed.wait_until(&mut state, time),
                None => self.changed.wait(&mut state),
            }
        }
    }
}

impl State {
    fn release(&mut self) {
        let (disk, now) = (&mut self.disk, Instant::now());
        let is_over = |(until, _): &mut (Until, Work)| match *until {
            _ if !disk.powered => true,
            Until::Time(time) => time <= now || !disk.rules.has(Fault::Slow),
            Until::EndOf(fault) => !disk.rules.has(fault),
        };
        let released: Vec<_> = self.held.extract_if(.., is_over).collect();
        for (_, work) in released {
            work(disk);
        }
    }
}

fn delay(disk: &mut Disk, number: INodeNo, syncs: bool) -> Option<Until> {
    if !disk.powered {
        return None;
    }
    let path = &disk.tree.inode(number).ok()?.path;
    let (fault, delay_ms) = [Fault::Hang, Fault::HangSync, Fault::Slow]
        .into_iter()
        .filter(|&fault| syncs || fault != Fault::HangSync)
        .find_map(|fault| {
            Some((
                fault,
                disk.rules.draw(fault, path, &mut disk.dice)?.delay_ms,
            ))
        })?;
    disk.ledger.note(fault, path, 0..0);
    Some(if fault == Fault::Slow {
        let delay = Duration::from_millis(disk.dice.random_range(0..=delay_ms).into());
        Until::Time(Instant::now() + delay)
    } else {
        Until::EndOf(fault)
    })
}

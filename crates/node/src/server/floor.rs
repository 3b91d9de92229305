use std::thread::ThreadId;
use std::time::{Duration, Instant};
use parking_lot::Mutex;

pub struct Floor {
    pub holder: Mutex<(Option<ThreadId>, Instant)>,
    pub standby: Mutex<()>,
    pub patience: Duration,
}

impl Floor {
    pub fn rest(&self, length: Duration) {
        let (me, now) = (Some(std::thread::current().id()), Instant::now());
        let mut holder = self.holder.lock();
        if holder.0 == me || now >= holder.1 + self.patience {
            let turn = if holder.0 == me { (holder.1 + length).max(now) } else { now };
            *holder = (me, turn);
            drop(holder);
            return std::thread::sleep(turn - now);
        }
        drop(holder);
        let _first = self.standby.lock();
        loop {
            let left = (self.holder.lock().1 + self.patience).saturating_duration_since(Instant::now());
            if left.is_zero() {
                *self.holder.lock() = (me, Instant::now());
                return;
            }
            std::thread::sleep(left);
        }
    }
}

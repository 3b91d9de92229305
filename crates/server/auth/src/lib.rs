//! The ways of finding out who a client is. It knows nothing of mail or of where accounts are kept.

pub mod app_password;
pub mod keepers;
pub mod ldap;
pub mod oauth;

use std::time::{Duration, Instant};

use parking_lot::Mutex;

const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// A setting that cannot work.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadSetting(String);

/// Keeps a service that is down from filling the log.
#[derive(Default)]
struct Warnings(Mutex<Option<Instant>>);

impl Warnings {
    fn is_due(&self) -> bool {
        let mut last = self.0.lock();
        last.take_if(|last| last.elapsed() > WARNING_INTERVAL);
        let is_due = last.is_none();
        last.get_or_insert_with(Instant::now);
        is_due
    }
}

fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the operating system supplies random numbers");
    bytes
}

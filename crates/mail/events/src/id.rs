use std::fmt;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Serialize, Serializer};
use twox_hash::XxHash3_64;

/// Crockford's base 32, which can be read out over the telephone.
const DIGITS: &[u8; 32] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";

/// 64 bits that look random, since users see them and should learn nothing of the traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EventId([u8; 13]);

impl EventId {
    pub fn draw() -> Self {
        static SEED: LazyLock<u64> = LazyLock::new(|| {
            getrandom::u64().expect("the operating system supplies random numbers")
        });
        static DRAWN: AtomicU64 = AtomicU64::new(0);
        let number = DRAWN.fetch_add(1, Ordering::Relaxed);
        let bits = XxHash3_64::oneshot_with_seed(*SEED, &number.to_le_bytes());
        Self(std::array::from_fn(|at| {
            DIGITS[(bits >> (5 * at)) as usize % 32]
        }))
    }

    fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("the digits are ASCII")
    }
}

impl fmt::Display for EventId {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(self.as_str())
    }
}

impl Serialize for EventId {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_str(self.as_str())
    }
}

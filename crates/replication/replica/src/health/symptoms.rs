//! What a node can be suspected of.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// In the order in which they explain each other: a storm keeps the processor busy, and a starved
/// processor makes links and disk look slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Symptom {
    /// How many bad pages it has found in the last few seconds.
    BadPages,
    /// How late its timers ring, in milliseconds.
    Processor,
    /// How many packets in a thousand are lost, on the way to it or from it.
    PacketLoss,
    /// How long a ping takes, in milliseconds.
    Link,
    /// How long a write of the log takes, in milliseconds.
    Disk,
}

impl Symptom {
    pub const ALL: [Self; 5] = [
        Self::BadPages,
        Self::Processor,
        Self::PacketLoss,
        Self::Link,
        Self::Disk,
    ];
}

/// A node's figure beside its peers', as of the last time that it stood out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    pub symptom: Symptom,
    pub measured: u32,
    pub peers: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Suspicion {
    pub evidence: Evidence,
    pub voters: Vec<NodeId>,
    /// When two of them last saw the symptom. Suspicion outlasts that by some seconds.
    pub seen_at: Duration,
}

impl fmt::Display for Symptom {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl fmt::Display for Evidence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (own, peers) = (self.measured, self.peers);
        match self.symptom {
            Symptom::Processor => write!(f, "its work waits {own} ms for a processor"),
            Symptom::PacketLoss => write!(f, "its links lose {own} packets in 1,000"),
            Symptom::Link => write!(f, "it takes {own} ms to answer a ping"),
            Symptom::Disk => write!(f, "its disk takes {own} ms to write the log"),
            Symptom::BadPages => write!(f, "its disk gave {own} bad pages within seconds"),
        }?;
        write!(f, ", against {peers} on other nodes")
    }
}

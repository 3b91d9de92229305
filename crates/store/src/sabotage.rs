//! Switches that break the product on purpose, to show that the tests would notice.
//! Without the `sabotage` feature, which only tests enable, every switch is a constant `false`.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sabotage {
    /// A whole page in its own place is accepted, whatever its version.
    NoVersionCheck,
    /// A commit needs only the active's own disk.
    AckBeforePassive,
    /// A copy is trusted from its start, which makes failover plain two-of-three voting.
    TrustRestartedDisk,
    /// The active answers reads without asking whether it still is the active.
    ReadWithoutProof,
}

#[cfg(feature = "sabotage")]
thread_local!(static CURRENT: std::cell::Cell<Option<Sabotage>> = const { std::cell::Cell::new(None) });

impl Sabotage {
    /// Applies to the calling thread alone, so other tests in the process are not affected.
    #[cfg(feature = "sabotage")]
    pub fn set(sabotage: Option<Self>) {
        CURRENT.set(sabotage);
    }

    #[cfg(feature = "sabotage")]
    pub fn is_on(self) -> bool {
        CURRENT.get() == Some(self)
    }

    #[cfg(not(feature = "sabotage"))]
    pub fn is_on(self) -> bool {
        false
    }
}

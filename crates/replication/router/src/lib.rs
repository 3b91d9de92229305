//! Takes a request to its database's active copy, and sends it again under the same id when that
//! copy goes away. So the client sees a failover as a pause.
//!
//! These are the rules alone. The server and the simulator both drive them: [`Route::begin`] gives
//! a call's first [`Step`], and [`Route::step`] the next one after each [`Event`].
//!
//! A wrong guess at the active costs only time: a copy answers only what it can prove.
//!
//! Before any of that, the node's [`Scheduler`] decides whether a client's operation may begin, and when.

mod call;
mod outage;
mod route;
mod scheduler;
#[cfg(test)]
mod tests;
mod third_parties;
mod way;
mod witness;

pub use call::{CALL_TIMEOUT, Event, Links, PendingCall, Step};
pub use outage::{Client, PROBE_AFTER};
pub use route::Route;
pub use scheduler::{
    Applicant, Cause, Cost, Pace, Pass, Processor, SCHEDULER_TICK, SLOW_CALL_DURATION, Scheduler,
    Spending, Turn, Verdict, Vitals,
};
pub use third_parties::{
    Party, THIRD_PARTY_DISK_TIMEOUT, THIRD_PARTY_TIMEOUT, ThirdParties, is_visible_change,
};
pub use way::Way;
pub use witness::WITNESS_TIMEOUT;

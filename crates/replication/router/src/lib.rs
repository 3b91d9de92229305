//! Takes a request to its database's active copy, and sends it again under the same id when that
//! copy goes away. So the client sees a failover as a pause.
//!
//! These are the rules alone. The server and the simulator both drive them: [`Route::begin`] gives
//! a call's first [`Step`], and [`Route::step`] the next one after each [`Event`].
//!
//! A wrong guess at the active costs only time: a copy answers only what it can prove.
//!
//! Before any of that, [`Admission`] decides whether a client's operation may begin.

mod admission;
mod call;
mod route;
#[cfg(test)]
mod tests;
mod third_parties;
mod way;
mod witness;

pub use admission::{ADMISSION_TICK, Admission, Applicant, Cause, Pass, SLOW_CALL_DURATION};
pub use call::{CALL_TIMEOUT, Event, Links, PendingCall, Step};
pub use route::Route;
pub use third_parties::{
    Party, THIRD_PARTY_DISK_TIMEOUT, THIRD_PARTY_TIMEOUT, ThirdParties, is_visible_change,
};
pub use way::Way;
pub use witness::WITNESS_TIMEOUT;

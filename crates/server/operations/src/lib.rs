//! What an operator has a cluster do to its data: forcing a database, restoring mail, and growing.
//! It knows nothing of HTTP, tokens or roles.

mod error;
pub mod forcing;
pub mod growth;
pub mod later_orders;
pub mod oversight;
pub mod survey;
pub mod uploads;
pub mod user_restore;
pub mod validity_marks;

pub use error::OperationError;
pub use oversight::Oversight;

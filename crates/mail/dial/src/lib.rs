//! Reaches whichever of a name's addresses answers.

mod destination;
mod race;

pub use destination::Destination;
pub use race::Race;

//! Reaches whichever of a name's addresses answers. Every outgoing TCP connection to a name starts here.

mod destination;
mod race;

pub use destination::Destination;
pub use race::Race;

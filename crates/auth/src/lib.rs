//! The ways of finding out who a client is. It knows nothing of mail or of where accounts are kept.

pub mod keepers;

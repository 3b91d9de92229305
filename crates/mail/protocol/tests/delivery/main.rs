//! Taking mail in: the intake, and LMTP on top of it. Time is simulated.

mod guessing;
mod intake;
mod lmtp;
mod namesakes;
mod service;

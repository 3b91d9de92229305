//! Single messages: saving, flagging and reading them.

pub(crate) mod adjacent;
pub(crate) mod append;
mod columns;
pub(crate) mod cooling;
pub(crate) mod copies;
mod delivery;
pub(crate) mod fetch;
pub(crate) mod filing;
pub(crate) mod flags;
mod sizes;
pub(crate) mod stored;
pub(crate) mod uploads;

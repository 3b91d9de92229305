//! A file for each command, or family of commands.

pub mod append;
pub mod copy;
pub mod expunge;
pub mod fetch;
pub mod folders;
mod resync;
pub mod search;
pub mod select;
pub mod store;

use candor_mail::{INBOX, SEPARATOR};

use super::outcome::Failure;
use super::syntax::{Name, utf7};

/// The name by which the store knows a folder.
fn stored_name(Name(spelled): &Name) -> Result<String, Failure> {
    let mut name = utf7::decode(spelled).ok_or(Failure::No(
        "CANNOT",
        "The folder name is not in modified UTF-7",
    ))?;
    let top = name.find(SEPARATOR).unwrap_or(name.len());
    if name[..top].eq_ignore_ascii_case(INBOX) {
        name[..top].make_ascii_uppercase();
    }
    Ok(name)
}

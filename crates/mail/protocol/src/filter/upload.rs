//! Which scripts may be stored. Any node may get a delivery, so all must be able to run them.

use candor_sieve::{LATER_EXTENSIONS, Script};

pub(super) const LATER_EXTENSIONS_LEVEL: u64 = 4;

pub(crate) fn offered_extensions(
    has_relay: bool,
    level: u64,
) -> impl Iterator<Item = &'static str> {
    candor_sieve::extensions(has_relay)
        .filter(move |it| level >= LATER_EXTENSIONS_LEVEL || !LATER_EXTENSIONS.contains(it))
}

/// The error is for the script's author.
pub fn check_upload(source: &[u8], has_relay: bool, level: u64) -> Result<Script, String> {
    match Script::compile(source, has_relay) {
        Ok(script) if script.has_later_extensions && level < LATER_EXTENSIONS_LEVEL => {
            Err(format!(
                "until the operator has run `candor upgrade finish`, no script may require {}",
                LATER_EXTENSIONS.join(", ")
            ))
        }
        compiled => compiled.map_err(|it| it.to_string()),
    }
}

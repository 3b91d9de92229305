//! Which scripts may be stored. Any node may get a delivery, so all must be able to run them.

use candor_mail::{Address, Refusal};
use candor_sieve::{LATER_EXTENSIONS, Script, ScriptName};

use super::Settings;

const LATER_EXTENSIONS_LEVEL: u64 = 6;

pub(crate) fn offered_extensions(
    has_relay: bool,
    level: u64,
) -> impl Iterator<Item = &'static str> {
    candor_sieve::extensions(has_relay)
        .filter(move |it| level >= LATER_EXTENSIONS_LEVEL || !LATER_EXTENSIONS.contains(it))
}

/// The error is for the script's author.
pub(crate) fn check_upload(source: &[u8], has_relay: bool, level: u64) -> Result<Script, String> {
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

impl Settings {
    /// For the operator, who must also hear of a global script that is missing.
    pub async fn find_problem(
        &self,
        source: String,
        level: u64,
    ) -> Result<Option<String>, Refusal> {
        let (turn, has_relay) = (
            self.turns.take(&Address::anyone()).await?,
            self.relay.is_some(),
        );
        let checked = turn.long(move || check_upload(source.as_bytes(), has_relay, level));
        Ok(match checked.await?.ok_or(Refusal::Unavailable)? {
            Err(problem) => Some(problem),
            Ok(script) => script.includes.iter().find_map(|it| match it {
                ScriptName::Global(name) if !self.global_scripts.contains_key(name) => Some(
                    format!("it includes {name:?}, which is not among the global_scripts"),
                ),
                _ => None,
            }),
        })
    }
}

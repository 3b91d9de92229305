//! Checks a script for an operator, who is about to store it.

use candor_mail::{Address, Refusal};
use candor_sieve::{Script, ScriptName};

use super::Settings;

impl Settings {
    /// For the operator, who must also hear of a global script that is missing.
    pub async fn find_problem(&self, source: String) -> Result<Option<String>, Refusal> {
        let (turn, has_relay) = (
            self.turns.take(&Address::anyone()).await?,
            self.relay.is_some(),
        );
        let checked = turn.long(move || Script::compile(source.as_bytes(), has_relay));
        Ok(match checked.await?.ok_or(Refusal::Unavailable)? {
            Err(problem) => Some(problem.to_string()),
            Ok(script) => script.includes.iter().find_map(|it| match it {
                ScriptName::Global(name) if !self.global_scripts.contains_key(name) => Some(
                    format!("it includes {name:?}, which is not among the global_scripts"),
                ),
                _ => None,
            }),
        })
    }
}

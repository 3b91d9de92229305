//! Gathers the scripts that run for an account, with all that they may include.

use bytes::Bytes;
use candor_mail::{
    Address, Answer, INCIDENTS_LEVEL, OPERATORS_WORD_LEVEL, Operation, Query, Refusal,
};
use candor_sieve::{Error, ScriptName};

use super::{Held, Settings};
use crate::MailService;

impl Settings {
    /// Those that run for an account, in their order. Its `own` comes with whether that is restrained.
    pub(crate) async fn scripts(
        &self,
        service: &impl MailService,
        account: &Address,
        mut own: Option<(Bytes, bool)>,
    ) -> Result<Vec<Held>, Refusal> {
        let mut scripts = Vec::from_iter(self.site_script.clone().map(Held::uncounted));
        let mut outbox_stops = None;
        let may_run_own = own.is_some() || scripts.iter().any(|it| !it.includes().is_empty());
        if may_run_own && service.level() >= INCIDENTS_LEVEL {
            let (source, stops) = Box::pin(running_script(service, account)).await?;
            own = source.zip(own.map(|(_, is_restrained)| is_restrained));
            outbox_stops = Some(stops);
        }
        if let Some((source, is_restrained)) = own {
            match Box::pin(self.compile(account, source)).await? {
                Ok(mut held) => {
                    held.is_restrained = is_restrained;
                    scripts.push(held);
                }
                Err(error) => tracing::warn!(%account, %error, "a script no longer compiles"),
            }
        }
        for script in scripts.iter_mut().filter(|it| !it.includes().is_empty()) {
            Box::pin(self.add_included(service, account, script)).await?;
        }
        for script in scripts.iter_mut().filter(|it| it.runs_personal_script()) {
            script.outbox_stops = outbox_stops;
        }
        Ok(scripts)
    }

    async fn compile(
        &self,
        account: &Address,
        source: Bytes,
    ) -> Result<Result<Held, Error>, Refusal> {
        (self.compiled)
            .get(&self.turns, account, source, self.relay.is_some())
            .await
    }

    async fn add_included(
        &self,
        service: &impl MailService,
        account: &Address,
        script: &mut Held,
    ) -> Result<(), Refusal> {
        let ask = |query| service.ask(account, Operation::Query(query));
        let Answer::Scripts(own) = ask(Query::Scripts).await? else {
            return Err(Refusal::Unavailable);
        };
        let mut is_suspended = false;
        if script.is_of_site() && !own.names.is_empty() {
            let Answer::Access(_, access, _) = ask(Query::Access).await? else {
                return Err(Refusal::Unavailable);
            };
            if access.is_suspended {
                is_suspended = true;
            } else if service.level() >= OPERATORS_WORD_LEVEL {
                script.is_restrained = ask(Query::Restraint).await? != Answer::Restraint(false);
            }
        }
        let mut wanted = script.includes().to_vec();
        while let Some(name) = wanted.pop() {
            let found = match &name {
                _ if script.included.iter().any(|it| it.0 == name) => None,
                ScriptName::Global(name) => {
                    (self.global_scripts.get(name)).map(|it| Ok(Held::uncounted(it.clone())))
                }
                ScriptName::Personal(name) if !own.names.contains(name) => None,
                // It counts as empty, since the site's script might fail without it.
                ScriptName::Personal(_) if is_suspended => {
                    Some(self.compile(account, Bytes::new()).await?)
                }
                ScriptName::Personal(name) => {
                    match ask(Query::Script { name: name.clone() }).await? {
                        Answer::Script(Ok(source)) => Some(self.compile(account, source).await?),
                        _ => None,
                    }
                }
            };
            if let Some(Ok(held)) = &found {
                script.needs = script.needs.with(held.needs);
                wanted.extend_from_slice(held.includes());
            }
            script.included.extend(found.map(|it| (name, it)));
        }
        script.is_restrained &= script.runs_personal_script();
        Ok(())
    }
}

/// With the account's count of stops, as it is at the same moment.
pub(super) async fn running_script(
    service: &impl MailService,
    account: &Address,
) -> Result<(Option<Bytes>, u32), Refusal> {
    match service
        .ask(account, Operation::Query(Query::RunningScript))
        .await?
    {
        Answer::RunningScript {
            source,
            outbox_stops,
        } => Ok((source, outbox_stops)),
        _ => Err(Refusal::Unavailable),
    }
}

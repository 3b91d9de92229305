//! Scripts that have been compiled lately. The key is the source, so none can be stale.

use std::sync::Arc;

use bytes::Bytes;
use candor_mail::{Address, Namespace, Refusal};
use candor_sieve::{Error, Folder, Message, Needs, Outcome, PersonalNames, Script, ScriptName};
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Turns;

const CACHE_BYTES: u64 = 32 << 20;
/// For the scripts in the cache and in deliveries: once for the large, and once for the others.
const ROOM_BYTES: usize = 96 << 20;
/// For the sources of those others that find no room. A source is about a twentieth as large.
const SOURCE_ROOM_BYTES: usize = 32 << 20;
const LARGE_SCRIPT_BYTES: usize = 1 << 20;
const USUAL_SCRIPT_BYTES: u64 = 8 << 10;
const ENTRY_BYTES: usize = 256;
/// A longer source is not compiled on the session's thread.
const INLINE_SOURCE_BYTES: usize = 4 << 10;

/// A script, which counts against the node's bound until its last clone is dropped.
#[derive(Clone, Debug)]
pub(crate) struct Held {
    pub needs: Needs,
    /// See [`candor_mail::WishOrigin::outbox_stops`]. Absent in the cache.
    pub outbox_stops: Option<u32>,
    /// Empty in the cache, since it differs between accounts.
    pub included: Vec<(ScriptName, Result<Held, Error>)>,
    /// It is from before a forcing or a restore, and its owner may have replaced it since. False in the cache.
    pub is_restrained: bool,
    form: Form,
    claim: Option<Arc<OwnedSemaphorePermit>>,
    /// Absent if neither it nor what it includes names folders otherwise than they are stored.
    namespace: Option<Arc<Namespace>>,
}

#[derive(Clone, Debug)]
enum Form {
    Compiled(Arc<Script>),
    /// It is compiled again for its run.
    Source {
        source: Bytes,
        has_relay: bool,
        includes: Arc<[ScriptName]>,
    },
}

/// Clones share the one cache, and the one bound.
#[derive(Clone, Debug)]
pub struct Compiled {
    cache: Arc<Cache<Vec<u8>, Held, ByClaim>>,
    rooms: [Arc<Semaphore>; 2],
    source_room: Arc<Semaphore>,
}

#[derive(Clone)]
struct ByClaim;

impl Weighter<Vec<u8>, Held> for ByClaim {
    fn weight(&self, _: &Vec<u8>, held: &Held) -> u64 {
        held.claim.as_ref().map_or(1, |it| it.num_permits() as u64)
    }
}

impl Held {
    /// The site's script is there once, whatever happens.
    pub fn uncounted(script: Arc<Script>) -> Self {
        Self {
            needs: script.needs,
            outbox_stops: None,
            form: Form::Compiled(script),
            claim: None,
            included: Vec::new(),
            is_restrained: false,
            namespace: None,
        }
    }

    pub fn is_compiled(&self) -> bool {
        let mut included = self.included.iter().flat_map(|it| &it.1);
        matches!(self.form, Form::Compiled(_)) && included.all(Self::is_compiled)
    }

    pub fn is_of_site(&self) -> bool {
        self.claim.is_none()
    }

    /// Also true of a site's script that includes one of the account's.
    pub fn runs_personal_script(&self) -> bool {
        let is_personal = |it: &(ScriptName, _)| matches!(it.0, ScriptName::Personal(_));
        !self.is_of_site() || self.included.iter().any(is_personal)
    }

    pub fn includes(&self) -> &[ScriptName] {
        match &self.form {
            Form::Compiled(script) => &script.includes,
            Form::Source { includes, .. } => includes,
        }
    }

    /// An account's own script names folders as its apps do. The site's is the same for all.
    pub fn set_namespace(&mut self, namespace: &Namespace) {
        if self.runs_personal_script() && *namespace != Namespace::PLAIN {
            self.namespace = Some(namespace.clone().into());
        }
    }

    /// The message and the outcome have the names that are stored.
    pub fn run(&self, message: &Message, fuel: usize) -> Result<Outcome, Error> {
        let Some(namespace) = &self.namespace else {
            return self.run_as_written(message, fuel);
        };
        let folders = &Vec::from_iter(message.folders.iter().map(|it| Folder {
            name: namespace.shown(&it.name),
            uses: it.uses.clone(),
        }));
        if self.is_of_site() {
            let translate = &|name: &str| namespace.stored_leniently(name);
            let message = Message {
                personal_names: Some(PersonalNames { folders, translate }),
                ..*message
            };
            return self.run_as_written(&message, fuel);
        }
        let mut outcome = self.run_as_written(
            &Message {
                folders,
                ..*message
            },
            fuel,
        )?;
        for filing in &mut outcome.filings {
            filing.folder = namespace.stored_leniently(&filing.folder);
        }
        Ok(outcome)
    }

    fn run_as_written(&self, message: &Message, fuel: usize) -> Result<Outcome, Error> {
        let compiled = |it: &Result<Self, Error>| it.as_ref().map_err(Error::clone)?.compiled();
        let included = &Vec::from_iter(
            self.included
                .iter()
                .map(|it| (it.0.clone(), compiled(&it.1))),
        );
        self.compiled()?.run(
            &Message {
                included,
                ..*message
            },
            fuel,
        )
    }

    fn compiled(&self) -> Result<Arc<Script>, Error> {
        match &self.form {
            Form::Compiled(script) => Ok(script.clone()),
            Form::Source {
                source, has_relay, ..
            } => Script::compile(source, *has_relay).map(Arc::new),
        }
    }
}

impl Default for Compiled {
    fn default() -> Self {
        let options = OptionsBuilder::new()
            // No entry is kept that outweighs a shard.
            .shards(1)
            .estimated_items_capacity((CACHE_BYTES / USUAL_SCRIPT_BYTES) as usize)
            .weight_capacity(CACHE_BYTES)
            .build()
            .expect("the options are complete");
        let (hasher, lifecycle) = (DefaultHashBuilder::default(), DefaultLifecycle::default());
        Self {
            cache: Cache::with_options(options, ByClaim, hasher, lifecycle).into(),
            rooms: [(); 2].map(|()| Semaphore::new(ROOM_BYTES).into()),
            source_room: Semaphore::new(SOURCE_ROOM_BYTES).into(),
        }
    }
}

impl Compiled {
    /// `has_relay` is the same in every call. The outer error is the node's, and the inner the script's.
    pub(super) async fn get(
        &self,
        turns: &Turns,
        account: &Address,
        source: Bytes,
        has_relay: bool,
    ) -> Result<Result<Held, Error>, Refusal> {
        if let Some(held) = self.cache.get(&source[..]) {
            return Ok(Ok(held));
        }
        let (turn, this) = (turns.take(account).await?, self.clone());
        let is_short = source.len() <= INLINE_SOURCE_BYTES;
        let compile = move || this.compile(&source, has_relay);
        match is_short {
            true => turn.short(compile).await,
            false => turn.long(compile).await?.ok_or(Refusal::Unavailable)?,
        }
    }

    fn compile(&self, source: &[u8], has_relay: bool) -> Result<Result<Held, Error>, Refusal> {
        // The turn before may have compiled it.
        if let Some(held) = self.cache.get(source) {
            return Ok(Ok(held));
        }
        let script = match Script::compile(source, has_relay) {
            Ok(script) => script,
            Err(error) => return Ok(Err(error)),
        };
        let bytes = ENTRY_BYTES + source.len() + script.bytes;
        let (is_large, needs) = (bytes > LARGE_SCRIPT_BYTES, script.needs);
        let take = |room: &Arc<Semaphore>, bytes: usize| {
            (room.clone().try_acquire_many_owned(bytes as u32)).or(Err(Refusal::Busy))
        };
        let (claim, form) = match take(&self.rooms[usize::from(is_large)], bytes) {
            Ok(claim) => (claim, Form::Compiled(script.into())),
            Err(refusal) if is_large => return Err(refusal),
            Err(_) => {
                let claim = take(&self.source_room, ENTRY_BYTES + source.len())?;
                let source = Bytes::copy_from_slice(source);
                let includes = script.includes.into();
                (
                    claim,
                    Form::Source {
                        source,
                        has_relay,
                        includes,
                    },
                )
            }
        };
        let claim = Some(claim.into());
        let held = Held {
            needs,
            outbox_stops: None,
            form,
            claim,
            included: Vec::new(),
            is_restrained: false,
            namespace: None,
        };
        if held.is_compiled() {
            self.cache.insert(source.into(), held.clone());
        }
        Ok(Ok(held))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_long_script_is_held_once_and_many_fill_only_their_own_room() {
        let (compiled, turns) = (Compiled::default(), Turns::default());
        let account = "a@x.test".parse().unwrap();
        let get = |source: String| compiled.get(&turns, &account, source.into(), false);
        let long = |number: usize| get(format!("{}#{number}", "if true{}".repeat(14_000)));
        let mut held = Vec::new();
        while let Ok(script) = long(held.len() / 2).await {
            held.push(script.unwrap());
            assert!(held.len() < 100);
        }
        let [Form::Compiled(first), Form::Compiled(second)] = [&held[0].form, &held[1].form] else {
            panic!("there was room");
        };
        assert!(Arc::ptr_eq(first, second));
        assert!(get("keep;".into()).await.is_ok());
        drop(held);
        assert!(long(100).await.is_ok());
    }

    #[tokio::test]
    async fn a_thousand_recipients_with_a_hundred_rules_each_are_all_filtered() {
        let (compiled, turns) = (Compiled::default(), Turns::default());
        let (account, mut held) = ("a@x.test".parse().unwrap(), Vec::new());
        let rule = r#"if anyof(header :is "subject" "a", address :is "from" "b") { keep; stop; }"#;
        for number in 0..1000 {
            let source = format!("{} discard; #{number}", rule.repeat(100));
            let script = compiled.get(&turns, &account, source.into(), false).await;
            held.push(script.unwrap().unwrap());
        }
        let outcome = held[999].run(&Message::default(), usize::MAX);
        assert_eq!(outcome.unwrap(), Outcome::default());
        assert!(!held[999].is_compiled());
    }
}

//! Runs Sieve scripts on a message that is being delivered: the site's, and then the account's.
//!
//! | what happens | the message |
//! |---|---|
//! | a script fails, loops or is too costly | is kept in INBOX |
//! | a script from before a forcing or a restore drops, rejects, redirects or answers it | is kept, and nothing is sent |
//! | a folder is missing, or the copies don't fit | is kept in INBOX, by the active |
//! | a script redirects or answers it | is saved first, and the account's `outbox` then sends that |
//! | the database can't be reached; the outbox is full; the node has no memory or time for the script | gets "try again" |

mod attempt;
mod compiled;
mod duplicates;
mod full_outbox;
mod including;
mod outbox;
mod own_addresses;
mod pinned;
mod relay;
mod restraint;
mod sending;
mod transcript;
mod turns;
mod upload;
mod verdict;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use candor_mail::{
    Address, Answer, Filing, Flags, Incarnation, Operation, Query, Refusal, Uses, Wish,
    canonical_name,
};
use candor_sieve::{Error, Folder, Message, Outcome, Problem};

use crate::MailService;
use crate::contained::contain;
pub use candor_sieve::{Script, SpamScale};
pub use compiled::Compiled;
pub(crate) use compiled::Held;
use duplicates::Duplicates;
pub use outbox::Retries;
pub(crate) use pinned::deliver;
pub use relay::Relay;
pub use transcript::Memory;
pub(crate) use transcript::{Content, Transcript};
pub use turns::Turns;
pub(crate) use verdict::{Remarks, Verdict};
use verdict::{add, flags_named};

/// A run that needs more starts again on a thread of its own, so that it holds up no other session.
const INLINE_FUEL: usize = 200_000;
/// Of the header, or of the whole message if the script needs its body.
const INLINE_BYTES: usize = 64 << 10;
const MAX_FUEL: usize = 50_000_000;

const USES: [(&str, Uses); 5] = [
    ("\\Archive", Uses::ARCHIVE),
    ("\\Drafts", Uses::DRAFTS),
    ("\\Junk", Uses::JUNK),
    ("\\Sent", Uses::SENT),
    ("\\Trash", Uses::TRASH),
];

const _: () = assert!(candor_sieve::MAX_SCRIPT_BYTES == candor_mail::MAX_SCRIPT_BYTES);

#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// The account's own script runs only if this one keeps the message.
    pub site_script: Option<Arc<Script>>,
    /// For `include :global`.
    pub global_scripts: Arc<BTreeMap<String, Arc<Script>>>,
    pub spam_scale: Option<Arc<SpamScale>>,
    pub relay: Option<Relay>,
    pub memory: Memory,
    pub compiled: Compiled,
    pub turns: Turns,
}

/// One message to one recipient.
pub(crate) struct Filtering {
    pub account: Address,
    /// Of the account whose script runs, if that is known.
    pub incarnation: Option<Incarnation>,
    /// It differs once the account has been renamed.
    pub own_address: Address,
    /// `None` if the account has no alias.
    pub known_aliases: Option<Vec<String>>,
    pub sender: String,
    pub recipient: String,
    pub delimiters: String,
    pub trace: Bytes,
    /// Where the message is kept.
    pub folder: String,
    pub scripts: Vec<Held>,
}

/// What a run is told beside the message.
#[derive(Clone, Default)]
struct Facts {
    folders: Arc<[Folder]>,
    unix_seconds: u64,
    namesakes: Vec<String>,
    aliases: Option<Vec<String>>,
    duplicates: Vec<String>,
    flags: Vec<String>,
}

impl Filtering {
    /// Says what the scripts want saved and sent. It changes nothing.
    pub async fn filter(
        self,
        service: &impl MailService,
        settings: &Settings,
        content: &Result<Content, Refusal>,
    ) -> Result<Verdict, Refusal> {
        if self.scripts.is_empty() {
            let kept = self.fallback(Flags::default());
            let wish = Wish {
                filings: vec![kept.clone()],
                fallback: Some(kept),
                ..Wish::default()
            };
            return Ok(Verdict {
                wish,
                remarks: None,
            });
        }
        let service = &pinned::Pinned {
            service: service.clone(),
            account: self.account.clone(),
            incarnation: self.incarnation,
        };
        let filtered = async {
            let stops = self.scripts.iter().find_map(|it| it.outbox_stops);
            let content = content.as_ref().map_err(Refusal::clone)?;
            let mut verdict = Arc::new(self).decide(service, settings, content).await?;
            verdict.wish.origin.outbox_stops = stops;
            // No transaction checks a message that is discarded or rejected.
            if let Some(stops) = stops.filter(|_| !verdict.wish.needs_message())
                && including::running_script(service, &service.account)
                    .await?
                    .1
                    != stops
            {
                return Err(Refusal::Unavailable);
            }
            Ok(verdict)
        };
        Box::pin(filtered).await
    }

    fn fallback(&self, flags: Flags) -> Filing {
        Filing {
            folder: self.folder.clone(),
            flags,
            creates: None,
        }
    }

    async fn decide(
        self: Arc<Self>,
        service: &impl MailService,
        settings: &Settings,
        content: &Content,
    ) -> Result<Verdict, Refusal> {
        let folders = match self.scripts.iter().any(|it| it.needs.folders) {
            true => folders(service, &self.account).await?,
            false => Arc::default(),
        };
        let unix_seconds = match self.scripts.iter().any(|it| it.needs.time) {
            true => service.unix_seconds().await.ok_or(Refusal::Unavailable)?,
            false => 0,
        };
        let facts = Facts {
            folders,
            unix_seconds,
            aliases: self.known_aliases.clone(),
            ..Facts::default()
        };
        let (mut wish, mut remarks) = (Wish::default(), Remarks::default());
        let (mut keep, mut site_flags) = (Some(Vec::new()), Flags::default());
        // A script with `duplicate` needs the time.
        let was_delivered_before =
            unix_seconds > 0 && self.start_of(content).was_delivered_before();
        let mut tracked = Vec::new();
        // By a later `fileinto` of the same folder, whose flags then count.
        let (mut is_keep_outdone, mut is_handed_on) = (false, true);
        for script in &self.scripts {
            let Some(flags) = keep.clone().filter(|_| is_handed_on) else {
                break;
            };
            let mut duplicates = Duplicates::new(
                script.is_of_site(),
                &self.recipient,
                was_delivered_before,
                unix_seconds,
            );
            let result = self
                .settle(
                    (service, settings),
                    script,
                    content,
                    Facts {
                        flags: flags.clone(),
                        ..facts.clone()
                    },
                    &mut duplicates,
                )
                .await?;
            if let Some(Err(error)) = &result {
                let account = &self.account;
                tracing::info!(%account, %error, "a script failed; the message is kept");
            }
            // A script that fails counts as one that keeps the message.
            let Some(Ok(mut outcome)) = result else {
                remarks.has_failed = true;
                continue;
            };
            if script.is_restrained && restraint::apply(&mut outcome, &flags, script.is_of_site()) {
                let account = &self.account;
                tracing::info!(%account, "a script from before a forcing or restore may not drop or send mail; the message is kept");
                remarks.has_failed = true;
            }
            if outcome.has_loop {
                let account = &self.account;
                tracing::info!(%account, "a redirect would loop, and is left out; the message is kept");
            }
            if let Some(why) = &outcome.unsent_notification {
                let account = &self.account;
                tracing::info!(%account, why, "a notification is left out");
                remarks.has_failed = true;
            }
            if let Some(relay) = &settings.relay {
                (self.add_sendings(service, relay, content, &outcome, &mut wish)).await;
                // The site's script runs first, so all that is wished so far is of this run.
                if script.is_of_site() {
                    wish.origin.site_sendings = sending::of_site(&wish, &outcome);
                }
                remarks.redirected_to.append(&mut outcome.redirects);
            }
            if outcome.rejection.is_some() {
                remarks.rejection = outcome.rejection;
                return Ok(Verdict {
                    wish,
                    remarks: Some(remarks),
                });
            }
            tracked.push((duplicates, std::mem::take(&mut outcome.tracked)));
            // One that is kept only for want of a redirect is not handed on, or the next script could discard it.
            is_handed_on = outcome.keep.is_some();
            if outcome.has_loop {
                remarks.has_failed = true;
                self.keep_for_good(&mut outcome, flags);
            }
            if script.is_of_site() {
                site_flags = flags_named(outcome.keep.clone().unwrap_or_default());
                site_flags.system &= !Flags::DELETED;
            }
            let later = &outcome.filings[outcome.filings_before_keep..];
            is_keep_outdone = later
                .iter()
                .any(|it| canonical_name(&it.folder) == self.folder);
            for filing in outcome.filings {
                let is_meant = |name: &str| {
                    filing
                        .special_use
                        .as_ref()
                        .is_some_and(|it| it.eq_ignore_ascii_case(name))
                };
                let uses = USES
                    .iter()
                    .find(|(name, _)| is_meant(name))
                    .map_or(Uses::NONE, |it| it.1);
                add(
                    &mut wish.filings,
                    &filing.folder,
                    filing.flags,
                    filing.creates.then_some(uses),
                );
            }
            keep = outcome.keep;
        }
        if let Some(flags) = keep.filter(|_| !is_keep_outdone) {
            add(&mut wish.filings, &self.folder, flags, None);
        }
        let is_filed = wish.filings.iter().any(|it| !it.flags.has(Flags::DELETED));
        for (duplicates, tracked) in &tracked {
            let notes = duplicates.notes(tracked, is_filed);
            remarks.seen.extend(notes);
        }
        wish.fallback = Some(self.fallback(site_flags));
        Ok(Verdict {
            wish,
            remarks: Some(remarks),
        })
    }

    /// The script may have marked its copy as deleted only because it counted on a redirect.
    fn keep_for_good(&self, outcome: &mut Outcome, first_flags: Vec<String>) {
        let kept = outcome.keep.get_or_insert(first_flags);
        let same =
            (outcome.filings.iter_mut()).filter(|it| canonical_name(&it.folder) == self.folder);
        for flags in same.map(|it| &mut it.flags).chain([kept]) {
            flags.retain(|it| it != "\\Deleted");
        }
    }

    /// Runs the script again for as long as a look-up shows that it has assumed something wrong.
    async fn settle(
        self: &Arc<Self>,
        (service, settings): (&impl MailService, &Settings),
        script: &Held,
        content: &Content,
        mut facts: Facts,
        duplicates: &mut Duplicates,
    ) -> Result<Option<Result<Outcome, Error>>, Refusal> {
        let (mut knows_namesakes, mut knows_aliases) = (false, false);
        loop {
            let mut result = self.run(settings, script, content, &facts).await?;
            let Some(Ok(outcome)) = &mut result else {
                return Ok(result);
            };
            if duplicates
                .look_up(service, &self.account, &outcome.tracked)
                .await?
            {
                facts.duplicates.clone_from(&duplicates.found);
                continue;
            }
            if !outcome.possible_aliases.is_empty() && !std::mem::replace(&mut knows_aliases, true)
            {
                let found = self.aliases_among(service, &outcome.possible_aliases).await;
                if !found.is_empty() {
                    facts.aliases.get_or_insert_default().extend(found);
                    continue;
                }
            }
            if !outcome.has_loop || std::mem::replace(&mut knows_namesakes, true) {
                return Ok(result);
            }
            facts.namesakes = self.namesakes(service, content).await?;
            if facts.namesakes.is_empty() {
                return Ok(result);
            }
        }
    }

    /// `None` if the script could not be run.
    async fn run(
        self: &Arc<Self>,
        settings: &Settings,
        script: &Held,
        content: &Content,
        facts: &Facts,
    ) -> Result<Option<Result<Outcome, Error>>, Refusal> {
        let account = &self.account;
        let Some(header_bytes) = content.header_bytes else {
            tracing::info!(%account, "a header is too long for scripts; the message is kept");
            return Ok(None);
        };
        let is_short = match script.needs.body {
            _ if !script.is_compiled() => false,
            true => content.kept.len() <= INLINE_BYTES,
            false => header_bytes <= INLINE_BYTES,
        };
        let (filtering, script, facts) = (self.clone(), script.clone(), facts.clone());
        let spam_scale = settings.spam_scale.clone();
        let (kept, bytes) = (content.kept.clone(), content.bytes);
        let run = move |fuel| {
            let message = Message {
                sender: &filtering.sender,
                recipient: &filtering.recipient,
                account: filtering.own_address.as_str(),
                aliases: facts.aliases.as_deref(),
                delimiters: &filtering.delimiters,
                trace: &filtering.trace,
                content: &kept,
                bytes: bytes + filtering.trace.len() as u64,
                folders: &facts.folders,
                spell_folder: Some(canonical_name),
                personal_names: None,
                namesakes: &facts.namesakes,
                unix_seconds: facts.unix_seconds,
                duplicates: &facts.duplicates,
                spam_scale: spam_scale.as_deref(),
                flags: &facts.flags,
                included: &[],
            };
            contain(|| script.run(&message, fuel))
        };
        let (turn, mut result) = (settings.turns.take(account).await?, None);
        if is_short {
            result = turn.short(|| run(INLINE_FUEL)).await;
            result.take_if(|it| {
                it.as_ref()
                    .is_err_and(|it| it.problem == Problem::TooCostly)
            });
        }
        if result.is_none() {
            result = turn.long(move || run(MAX_FUEL)).await?.flatten();
        }
        Ok(result)
    }
}

async fn folders(service: &impl MailService, account: &Address) -> Result<Arc<[Folder]>, Refusal> {
    let query = Query::Names {
        with_subscriptions: false,
        even_if_many: true,
    };
    let Answer::Names(names) = service.ask(account, Operation::Query(query)).await? else {
        return Err(Refusal::Unavailable);
    };
    let folders = names
        .into_iter()
        .filter(|it| it.is_folder)
        .map(|listed| Folder {
            uses: USES
                .iter()
                .filter(|it| listed.uses.has(it.1))
                .map(|it| it.0)
                .collect(),
            name: listed.name,
        });
    Ok(folders.collect())
}

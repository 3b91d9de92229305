//! `candor user salvage`: an export that passes over what no source can supply, and lists it.

use std::collections::BTreeMap;
use std::path::PathBuf;

use bytesize::ByteSize;
use candor_mail::{AccountPart, Change, Fate, Gap, HiddenMessage, ModSeq};
use candor_mail::{Address, Answer, Operation, Query, Refusal, Reply, Request, Uid, UidSet};
use candor_process::say;
use candor_protocol::MailService;
use candor_transfer::maildir::Draft;
use candor_transfer::{Account, Error, KeptMail, Listing, Mail, Progress, Result, Source};
use candor_transfer::{SourceFolder, Summary, Survey};

use super::parts::Parts;
use super::remote::Remote;
use super::report::{progress_bar, showing};
use crate::cli::client::Client;
use crate::cli::words::count;

const NEEDS_LOST_PAGE: &str = "it needs a page that no source can supply";
/// So that a failover is not taken for a lost page.
const TRIES: usize = 3;

#[derive(clap::Args)]
#[command(
    after_help = "Without --accept-data-loss it changes nothing in the cluster. Exit code 3 means that \
    something was left out or is lost. With --accept-data-loss, 0 means that the mailbox takes mail again."
)]
pub struct Salvage {
    address: Address,
    /// The Maildir to write. It must be missing or empty
    #[arg(value_name = "MAILDIR")]
    target: PathBuf,
    /// Then expunge the messages that are listed as lost, for good, so that the mailbox takes mail again
    // Ends a quarantine. Off, since a source of the lost pages may still return. Give it once none
    // can. Nothing was measured: journal/bugs/nothing-gave-up-a-lost-message.md.
    #[arg(long)]
    accept_data_loss: bool,
}

#[derive(Debug, thiserror::Error)]
#[error("not all could be salvaged. Nothing was discarded, and the rest returns if a source does")]
pub struct PartlySalvaged;

/// Does not wait for a quarantine to lift.
#[derive(Clone)]
pub struct Impatient(Remote);

struct Readable {
    account: Account<Impatient>,
    folder: String,
    has_lost_subscriptions: bool,
    lost_folders: Vec<String>,
    /// By folder, the UIDs of which nothing else is known.
    lost_entries: BTreeMap<String, UidSet>,
    /// By folder, how many messages have only the flags that they came with.
    lost_flags: BTreeMap<String, usize>,
    lost_messages: BTreeMap<(String, Uid), Summary>,
}

impl Salvage {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let mut source = Readable {
            account: Account::new(Impatient(Remote::new(client, 0)), self.address.clone()),
            folder: String::new(),
            has_lost_subscriptions: false,
            lost_folders: Vec::new(),
            lost_entries: BTreeMap::new(),
            lost_flags: BTreeMap::new(),
            lost_messages: BTreeMap::new(),
        };
        let (draft, progress) = (Draft::begin(&self.target)?, Progress::default());
        let mut parts = Parts::begin(source.account.clone()).await?;
        let work = draft.write_folders(&mut source, &progress);
        let outcome = showing(&progress_bar(), &progress, work).await?;
        for &part in AccountPart::ALL {
            // The mail is out, so no failure here is worth more than a line.
            if let Err(error) = parts.add(part, &draft).await {
                parts
                    .gaps
                    .push(part.gap(Fate::LeftOut, format!("{part}, as {error}")));
            }
        }
        draft.publish().await?;
        let (messages, size) = (
            count(outcome.copied, "message"),
            ByteSize(outcome.copied_bytes),
        );
        say(format_args!(
            "wrote {messages} ({size}) to {}",
            self.target.display()
        ));
        let has_lost_index = source.has_lost_index()
            || (parts.gaps.iter())
                .any(|it| (it.part, it.fate) == (AccountPart::HiddenMail, Fate::Lost));
        let left_out = outcome.left_out.into_iter();
        let mut gaps =
            Vec::from_iter(left_out.map(|it| AccountPart::Folders.gap(Fate::LeftOut, it.what)));
        gaps.extend(parts.gaps.into_iter().chain(source.losses()));
        gaps.iter().for_each(say);
        let lost_hidden = source.lost_among(parts.hidden).await?;
        for message in &lost_hidden {
            let gap = AccountPart::HiddenMail.gap(Fate::Lost, name_of_hidden(message));
            say(&gap);
            gaps.push(gap);
        }
        if self.accept_data_loss {
            let shown = source.lost_messages.into_keys().map(|(folder, uid)| {
                (
                    format!("UID {} in {folder:?}", uid.0),
                    Change::GiveUp { folder, uid },
                )
            });
            let hidden =
                (lost_hidden.iter()).map(|it| (name_of_hidden(it), Change::GiveUpHidden(it.id)));
            let lost = Vec::from_iter(shown.chain(hidden));
            return super::give_up::run(client, &self.address, lost, has_lost_index).await;
        }
        anyhow::ensure!(!gaps.iter().any(Gap::is_failure), PartlySalvaged);
        Ok(())
    }
}

fn name_of_hidden(message: &HiddenMessage) -> String {
    format!(
        "the hidden UID {} of {:?}",
        message.id.uid().0,
        message.folder
    )
}

impl MailService for Impatient {
    async fn call(&self, mut request: Request) -> std::result::Result<Reply, Refusal> {
        if let Operation::Query(query) = request.operation {
            request.operation = Operation::Query(query.for_salvage());
        }
        for _ in 0..TRIES {
            match self.0.call(request.clone()).await {
                Err(Refusal::Unavailable) => {}
                answer => return answer,
            }
        }
        let question = Operation::Query(Query::Quarantined);
        match self.0.ask(&request.account, question).await {
            Ok(Answer::Quarantined(true)) => Err(Refusal::Invalid(NEEDS_LOST_PAGE.to_owned())),
            _ => Err(Refusal::Unavailable),
        }
    }
}

/// What a legal hold has kept, as far as no lost page has taken it.
pub async fn kept_mail(client: &Client, address: Address) -> Result<KeptMail<Impatient>> {
    let account = Account::new(Impatient(Remote::new(client, 0)), address);
    KeptMail::of(account, needs_lost_page).await
}

fn needs_lost_page(error: &Error) -> bool {
    matches!(error, Error::Refused(Refusal::Invalid(why)) if why == NEEDS_LOST_PAGE)
        || matches!(error, Error::ObjectLost)
}

pub(super) fn unless_lost<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if needs_lost_page(&error) => Ok(None),
        other => other.map(Some),
    }
}

impl Readable {
    fn has_lost_index(&self) -> bool {
        self.losses().len() > self.lost_messages.len()
    }

    /// One for each lost message, and for each other thing that is lost.
    fn losses(&self) -> Vec<Gap> {
        let mut lost = Vec::new();
        for (folder, uids) in &self.lost_entries {
            let uids = Vec::from_iter(uids.iter().map(|it| it.to_string())).join(",");
            lost.push(format!("in {folder:?}, the UIDs {uids}"));
        }
        for (folder, messages) in &self.lost_flags {
            lost.push(format!(
                "in {folder:?}, the later changes to the flags of {messages} messages"
            ));
        }
        for folder in &self.lost_folders {
            lost.push(format!("the list of the messages in {folder:?}"));
        }
        for ((folder, uid), message) in &self.lost_messages {
            let date = jiff::Timestamp::from_second(message.date.unix_seconds).unwrap_or_default();
            let size = ByteSize(message.bytes);
            lost.push(format!("UID {} in {folder:?}, of {date} ({size})", uid.0));
        }
        let subscriptions = (self.has_lost_subscriptions)
            .then(|| AccountPart::Subscriptions.gap(Fate::Lost, "the subscriptions"));
        let mail = lost
            .into_iter()
            .map(|it| AccountPart::Folders.gap(Fate::Lost, it));
        subscriptions.into_iter().chain(mail).collect()
    }

    /// Hidden mail is not exported, but a page that it has lost holds the mailbox like any other.
    async fn lost_among(&self, hidden: Vec<HiddenMessage>) -> Result<Vec<HiddenMessage>> {
        let mut lost = Vec::new();
        for message in hidden {
            if unless_lost(self.account.hidden_content(&message).await)?.is_none() {
                lost.push(message);
            }
        }
        Ok(lost)
    }

    /// A stretch of the list that fails is halved, until the lost entries stand alone.
    async fn list_what_is_left(&mut self) -> Result<Option<Listing>> {
        let Some(opened) = unless_lost(self.account.open(&self.folder).await)? else {
            return Ok(None);
        };
        let (folder, all) = (opened.folder, Vec::from_iter(opened.uids.iter()));
        let (mut stretches, mut messages) = (vec![&all[..]], Vec::new());
        while let Some(stretch) = stretches.pop() {
            let uids = UidSet::from_iter(stretch.iter().copied());
            match (
                unless_lost(self.account.list_some(folder.id, uids).await)?,
                stretch,
            ) {
                (Some((listed, next)), _) => {
                    messages.extend(listed);
                    let done = next.map(|next| stretch.partition_point(|&it| it < next.0));
                    stretches.extend(done.map(|done| &stretch[done..]));
                }
                (None, [] | [_]) => {
                    let lost = self.lost_entries.entry(self.folder.clone()).or_default();
                    lost.extend(stretch.iter().copied());
                }
                (None, _) => stretches.extend(stretch.chunks(stretch.len().div_ceil(2)).rev()),
            }
        }
        Ok(Some(Listing {
            uid_validity: folder.uid_validity,
            uid_next: folder.uid_next,
            highest_modseq: Some(folder.highest_modseq),
            messages,
            left_out: Default::default(),
            only_keywords: None,
            passed_over: Default::default(),
        }))
    }
}

impl Source for Readable {
    async fn survey(&mut self) -> Result<Survey> {
        if let Some(survey) = unless_lost(self.account.survey().await)? {
            return Ok(survey);
        }
        self.has_lost_subscriptions = true;
        self.account.survey_with(false).await
    }

    async fn list(&mut self, folder: &SourceFolder) -> Result<Listing> {
        self.folder = folder.name.clone();
        let listing = match unless_lost(self.account.list(folder).await)? {
            None => self.list_what_is_left().await?,
            whole => whole,
        };
        let Some(mut listing) = listing else {
            self.lost_folders.push(folder.name.clone());
            let name = std::slice::from_ref(&folder.name);
            let origin = self.account.origins(name).await?.pop();
            return Ok(Listing {
                uid_validity: folder.uid_validity,
                // Apps know the lost UIDs, so the next server must not give them out.
                uid_next: origin.ok_or(Refusal::NoSuchFolder)?.folder.uid_next,
                highest_modseq: None,
                messages: Vec::new(),
                left_out: Default::default(),
                only_keywords: None,
                passed_over: Default::default(),
            });
        };
        let has_old_flags = |it: &&Summary| it.modseq == ModSeq::LOST;
        if let messages @ 1.. = listing.messages.iter().filter(has_old_flags).count() {
            self.lost_flags.insert(folder.name.clone(), messages);
        }
        let is_lost = |uid| self.lost_messages.contains_key(&(folder.name.clone(), uid));
        listing.messages.retain(|message| !is_lost(message.uid));
        Ok(listing)
    }

    /// A batch that fails is halved, until the lost messages stand alone.
    async fn read(&mut self, wanted: &[Summary]) -> Result<Vec<Mail>> {
        let (mut batches, mut mails) = (vec![wanted], Vec::new());
        while let Some(batch) = batches.pop() {
            match (unless_lost(self.account.read(batch).await)?, batch) {
                (Some(read), _) => mails.extend(read),
                (None, [lost]) => {
                    (self.lost_messages).insert((self.folder.clone(), lost.uid), lost.clone());
                }
                (None, _) => batches.extend(batch.chunks(batch.len().div_ceil(2))),
            }
        }
        Ok(mails)
    }
}

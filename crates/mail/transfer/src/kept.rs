//! An account's hidden mail as a source, so that what a legal hold has kept can be exported.

use std::collections::{BTreeMap, BTreeSet};

use candor_mail::{Flags, HiddenMessage, INBOX, ModSeq, Refusal, Uid, UidValidity, Uses};
use candor_protocol::MailService;
use futures_util::future::join_all;

use crate::{Account, Error, Listing, Mail, Result, Source, SourceFolder, Summary, Survey};

const READS_AT_ONCE: usize = 16;

/// Each message is in a folder of the name that it left. Several folders may have had that name, so
/// its UID is only its place in the list.
pub struct KeptMail<S> {
    account: Account<S>,
    pub folders: BTreeMap<String, Vec<HiddenMessage>>,
    listed: String,
    needs_lost_page: fn(&Error) -> bool,
    /// Nothing is known of the messages from some point on.
    pub is_cut_short: bool,
    /// By folder, and UID in the export.
    lost: BTreeSet<(String, Uid)>,
}

impl<S: MailService> KeptMail<S> {
    pub async fn of(account: Account<S>, needs_lost_page: fn(&Error) -> bool) -> Result<Self> {
        let mut hidden = Vec::new();
        let is_cut_short = match account.list_hidden(&mut hidden).await {
            Err(error) if needs_lost_page(&error) => true,
            listed => listed.map(|()| false)?,
        };
        let mut folders = BTreeMap::from([(INBOX.to_owned(), Vec::new())]);
        for message in hidden {
            folders
                .entry(message.folder.clone())
                .or_default()
                .push(message);
        }
        Ok(Self {
            account,
            folders,
            listed: INBOX.into(),
            needs_lost_page,
            is_cut_short,
            lost: BTreeSet::new(),
        })
    }

    /// Those that an export has had to leave out.
    pub fn lost(&self) -> impl Iterator<Item = &HiddenMessage> {
        self.lost
            .iter()
            .map(|(folder, uid)| &self.folders[folder][uid.0 as usize - 1])
    }
}

impl<S: MailService> Source for KeptMail<S> {
    async fn survey(&mut self) -> Result<Survey> {
        let folders = self.folders.keys().map(|name| SourceFolder {
            name: name.clone(),
            source_name: name.clone(),
            uses: Uses::NONE,
            uid_validity: UidValidity(1),
            resumes_at: None,
        });
        Ok(Survey {
            folders: folders.collect(),
            ..Survey::default()
        })
    }

    async fn list(&mut self, folder: &SourceFolder) -> Result<Listing> {
        self.listed.clone_from(&folder.name);
        let summary = |(it, uid): (&HiddenMessage, u32)| {
            let mut flags = it.flags.clone();
            // Otherwise the app in which someone reads the export may expunge it.
            flags.system &= !Flags::DELETED;
            Summary {
                uid: Uid(uid),
                modseq: ModSeq(1),
                flags,
                date: it.date,
                bytes: it.bytes,
            }
        };
        let mut messages = Vec::from_iter(self.folders[&folder.name].iter().zip(1..).map(summary));
        let uid_next = Uid(messages.len() as u32 + 1);
        messages.retain(|it| !self.lost.contains(&(folder.name.clone(), it.uid)));
        Ok(Listing {
            uid_validity: folder.uid_validity,
            uid_next,
            highest_modseq: None,
            messages,
            left_out: Default::default(),
            only_keywords: None,
            passed_over: Default::default(),
        })
    }

    async fn read(&mut self, wanted: &[Summary]) -> Result<Vec<Mail>> {
        let (messages, mut mails) = (&self.folders[&self.listed], Vec::new());
        for some in wanted.chunks(READS_AT_ONCE) {
            let read = |it: &Summary| {
                self.account
                    .hidden_content(&messages[it.uid.0 as usize - 1])
            };
            let contents = join_all(Vec::from_iter(some.iter().map(read))).await;
            for (summary, content) in some.iter().cloned().zip(contents) {
                if content.as_ref().is_err_and(self.needs_lost_page) {
                    self.lost.insert((self.listed.clone(), summary.uid));
                    continue;
                }
                let content = content?.ok_or(Refusal::NoSuchMessage)?.into();
                mails.push(Mail { summary, content });
            }
        }
        Ok(mails)
    }
}

//! Puts back the mail that passes have hidden, or destroys it.

use std::collections::{BTreeMap, BTreeSet};

use candor_mail::{Answer, FolderId, HiddenMessage, Packed, Query, Step};
use candor_protocol::MailService;

use crate::account::folder_names;
use crate::steps::{Steps, group};
use crate::{Account, Error, Result, Summary};

#[derive(Debug, Default, PartialEq)]
pub struct Unhidden {
    pub messages: u64,
    /// These stay hidden.
    pub duplicates: u64,
}

/// A date and a size. Only messages that share them are compared.
type Outline = (i64, u64);

impl<S: MailService> Account<S> {
    /// From the first that was hidden to the last.
    pub async fn hidden(&self) -> Result<Vec<HiddenMessage>> {
        let mut all = Vec::new();
        self.list_hidden(&mut all).await.map(|()| all)
    }

    /// If it fails, `all` has those before the failure.
    pub async fn list_hidden(&self, all: &mut Vec<HiddenMessage>) -> Result<()> {
        loop {
            let after = all.last().map(|it| it.id);
            match self.query(Query::Hidden { after }).await? {
                Answer::Hidden(more) if more.is_empty() => return Ok(()),
                Answer::Hidden(more) => all.extend(more),
                _ => return Err(Error::BadAnswer("no hidden messages")),
            }
        }
    }

    /// Without what the account's owner has deleted under a legal hold, and what is withdrawn.
    pub async fn hidden_by_passes(&self) -> Result<Vec<HiddenMessage>> {
        let mut hidden = self.hidden().await?;
        hidden.retain(|it| it.id.is_hidden_by_transfer());
        Ok(hidden)
    }

    /// `None` if it is no longer hidden.
    pub async fn hidden_content(&self, message: &HiddenMessage) -> Result<Option<Vec<u8>>> {
        let id = message.id;
        let piece = |offset| Query::HiddenContent { id, offset };
        self.pieces(message.bytes, &Packed::default(), piece).await
    }

    /// A message that was moved at the source, or copied afresh, is hidden too. So one that the
    /// account has in any folder stays hidden, unless `with_duplicates`.
    pub async fn unhide(
        &self,
        mut wanted: Vec<HiddenMessage>,
        with_duplicates: bool,
    ) -> Result<Unhidden> {
        let all = wanted.len() as u64;
        if !with_duplicates {
            wanted = self.without_duplicates(wanted).await?;
        }
        let messages = wanted.len() as u64;
        wanted.sort_by(|a, b| (&a.folder, a.id.uid()).cmp(&(&b.folder, b.id.uid())));
        let steps = Steps::new(self);
        for folder in wanted.chunk_by(|a, b| a.folder == b.folder) {
            for some in group(Vec::from_iter(folder), |it| it.flags.keyword_bytes()) {
                let step = Step::Unhide(some.iter().map(|it| it.id).collect());
                (steps.take(step).await).map_err(Error::in_folder(&some[0].folder))?;
            }
        }
        Ok(Unhidden {
            messages,
            duplicates: all - messages,
        })
    }

    /// The database passes over those whose time is not up.
    pub async fn destroy_hidden(&self, hidden: &[HiddenMessage]) -> Result<()> {
        let steps = Steps::new(self);
        for some in group(Vec::from_iter(hidden), |it| it.flags.keyword_bytes()) {
            let ids = some.iter().map(|it| it.id).collect();
            steps.take(Step::DestroyHidden(ids)).await?;
        }
        Ok(())
    }

    /// Of equal ones, it keeps the last that was hidden, which has the latest folder and flags.
    async fn without_duplicates(&self, hidden: Vec<HiddenMessage>) -> Result<Vec<HiddenMessage>> {
        let mut alike = BTreeMap::<Outline, (Vec<_>, Vec<(FolderId, Summary)>)>::new();
        for message in hidden.into_iter().rev() {
            let outline = (message.date.unix_seconds, message.bytes);
            alike.entry(outline).or_default().0.push(message);
        }
        for origin in self.origins(&folder_names(&self.names().await?)).await? {
            for message in self.inventory(origin.folder.id).await? {
                if let Some(it) = alike.get_mut(&(message.date.unix_seconds, message.bytes)) {
                    it.1.push((origin.folder.id, message));
                }
            }
        }
        let mut missing = Vec::new();
        for (hidden, present) in alike.into_values() {
            if hidden.len() + present.len() == 1 {
                missing.extend(hidden);
                continue;
            }
            let (mut known, digest) =
                (BTreeSet::new(), |it: Vec<u8>| *blake3::hash(&it).as_bytes());
            for (folder, message) in present {
                let content = self.content(folder, &message, &Packed::default()).await?;
                known.extend(content.map(digest));
            }
            for message in hidden {
                let content = self.hidden_content(&message).await?;
                missing.extend(
                    content
                        .is_some_and(|it| known.insert(digest(it)))
                        .then_some(message),
                );
            }
        }
        Ok(missing)
    }
}

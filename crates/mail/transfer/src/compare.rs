//! Compares a copy with its original, reading both afresh.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};

use candor_mail::UidValidity;

use crate::guesses::is_same_message;
use crate::maildir::with_crlf;
use crate::pump::take_batch;
use crate::source::same_flags;
use crate::{Error, Listing, Outcome, Result, Source, SourceFolder, Summary, Survey};

#[derive(Clone, Copy, Debug, Default)]
pub struct Strictness {
    /// Otherwise only messages whose listed sizes differ are read.
    pub reads_all: bool,
    /// It has no special uses, and ends every line with CRLF.
    pub copy_is_maildir: bool,
}

#[derive(Debug, Default)]
pub struct Comparison {
    /// These two count the original's.
    pub folders: u64,
    pub messages: u64,
    /// One for each kind in each folder.
    pub differences: Vec<Difference>,
}

#[derive(Debug)]
pub struct Difference {
    folder: String,
    what: String,
    /// The original has changed since it was copied, so another pass should mend this.
    pub is_newer: bool,
}

impl fmt::Display for Difference {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "folder {:?}: {}", self.folder, self.what)
    }
}

/// Folders that only the copy has are no difference, unless `copied` brought them.
pub async fn compare(
    original: &mut impl Source,
    copy: &mut impl Source,
    copied: &Outcome,
    strictness: Strictness,
) -> Result<Comparison> {
    let (theirs, ours) = (original.survey().await?, copy.survey().await?);
    let (mut all, names_are_newer) = (
        Comparison::default(),
        digest_names(&theirs) != copied.names_digest,
    );
    let mut note = |folder: &str, what: &str, is_newer| {
        all.differences.push(Difference {
            folder: folder.into(),
            what: what.into(),
            is_newer,
        });
    };
    if let (Some(theirs), Some(ours)) = (&theirs.namespace, &ours.namespace)
        && theirs != ours
        && !copied.keeps_namespace
    {
        note("*", &format!("the copy has {ours}, not {theirs}"), false);
    }
    for name in theirs
        .subscriptions
        .symmetric_difference(&ours.subscriptions)
        .filter(|name| !theirs.is_silent_on(name))
    {
        note(name, "only one side subscribes to it", names_are_newer);
    }
    let mut unmatched = BTreeMap::from_iter(ours.folders.iter().map(|it| (&it.name, it)));
    let mut messages = 0;
    for folder in &theirs.folders {
        let name = &folder.name;
        let Some(counterpart) = unmatched.remove(name) else {
            note(name, "the copy lacks it", names_are_newer);
            continue;
        };
        if !strictness.copy_is_maildir && counterpart.uses.with(folder.uses) != counterpart.uses {
            note(name, "the copy lacks a special use", names_are_newer);
        }
        let renumbered = copied.renumbered.get(name).copied();
        let found = compare_folder(
            (original, folder),
            (copy, counterpart),
            renumbered,
            strictness,
        )
        .await;
        let (listing, differences) = found.map_err(Error::in_folder(name))?;
        messages += listing.messages.len() as u64;
        let is_newer = copied.digests.get(name) != Some(&digest(&listing));
        differences.iter().for_each(|it| note(name, it, is_newer));
    }
    for name in unmatched
        .keys()
        .filter(|it| copied.digests.contains_key(**it))
    {
        note(name, "the original no longer has it", true);
    }
    (all.folders, all.messages) = (theirs.folders.len() as u64, messages);
    Ok(all)
}

async fn compare_folder(
    (original, folder): (&mut impl Source, &SourceFolder),
    (copy, counterpart): (&mut impl Source, &SourceFolder),
    renumbered: Option<UidValidity>,
    strictness: Strictness,
) -> Result<(Listing, Vec<String>)> {
    let (theirs, ours) = tokio::try_join!(original.list(folder), copy.list(counterpart))?;
    let (from, to) = (ours.uid_validity.0, theirs.uid_validity.0);
    if from != renumbered.map_or(to, |it| it.0) || to != folder.uid_validity.0 {
        return Err(Error::ValidityChanged { from, to });
    }
    let has_modseqs = theirs.highest_modseq.is_some() && ours.highest_modseq.is_some();
    let (mut kinds, mut to_read) = (BTreeMap::<&str, (u64, u32)>::new(), Vec::new());
    let mut count =
        |kind, message: &Summary| kinds.entry(kind).or_insert((0, message.uid.0)).0 += 1;
    for message in &theirs.messages {
        match ours.find(message.uid) {
            None => count("missing from the copy", message),
            Some(it) if !same_flags(&it.flags, &theirs.flags_beside(message, it)) => {
                count("with other flags", it)
            }
            Some(it) if it.date.unix_seconds != message.date.unix_seconds => {
                count("with another date", it);
            }
            Some(it) if has_modseqs && it.modseq < message.modseq => {
                count("with an older MODSEQ", it);
            }
            Some(it) if strictness.reads_all || it.bytes != message.bytes => {
                to_read.push(message.clone());
            }
            Some(_) => {}
        }
    }
    for message in ours.messages.iter().filter(|it| theirs.lacks(it.uid)) {
        count("only in the copy", message);
    }
    let mut rest = &to_read[..];
    while let batch @ [_, ..] = take_batch(&mut rest) {
        let (originals, copies) = tokio::try_join!(original.read(batch), copy.read(batch))?;
        let copies = BTreeMap::from_iter(copies.into_iter().map(|it| (it.summary.uid, it.content)));
        for mail in originals {
            let content = match strictness.copy_is_maildir {
                true => with_crlf(mail.content),
                false => mail.content,
            };
            if !(copies.get(&mail.summary.uid)).is_some_and(|it| is_same_message(it, &content)) {
                count("with other content", &mail.summary);
            }
        }
    }
    let tell = |(kind, (count, uid))| format!("messages {kind}: {count}, such as UID {uid}");
    let mut differences = Vec::from_iter(kinds.into_iter().map(tell));
    let has_skipped = strictness.copy_is_maildir && ours.uid_next > theirs.uid_next;
    if ours.uid_next != theirs.uid_next && !has_skipped {
        let [ours, theirs] = [ours.uid_next.0, theirs.uid_next.0];
        differences.push(format!("the copy's UIDNEXT is {ours}, not {theirs}"));
    }
    if has_modseqs && ours.highest_modseq < theirs.highest_modseq {
        differences.push("the copy's HIGHESTMODSEQ is older".into());
    }
    Ok((theirs, differences))
}

pub(crate) fn digest(listing: &Listing) -> u64 {
    let mut hasher = DefaultHasher::new();
    (listing.uid_next.0, listing.highest_modseq.map(|it| it.0)).hash(&mut hasher);
    for it in &listing.messages {
        (it.uid.0, it.modseq.0, it.date.unix_seconds).hash(&mut hasher);
        (it.flags.system, &it.flags.keywords).hash(&mut hasher);
    }
    hasher.finish()
}

pub(crate) fn digest_names(survey: &Survey) -> u64 {
    let (mut hasher, folders) = (DefaultHasher::new(), survey.folders.iter());
    let uses = BTreeMap::from_iter(folders.map(|it| (&it.name, format!("{:?}", it.uses))));
    (uses, &survey.subscriptions).hash(&mut hasher);
    hasher.finish()
}

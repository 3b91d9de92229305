//! Writes an account as a Maildir++ that Dovecot serves with the same UIDs.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::Write as _;
use std::fs::{self, DirBuilder, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use candor_mail::{INBOX, Namespace};

use super::format::{self, KEYWORDS, Keywords, MAX_KEYWORDS, SUBSCRIPTIONS, UID_LIST, with_crlf};
use super::index_log::{INDEX_LOG, empty_log};
use super::syncing::{sync_file_system, sync_parents, sync_tree};
use super::uses::{self, SPECIAL_USES};
use crate::compare::{digest, digest_names};
use crate::pass::check_expunged;
use crate::pump::{listed_bytes, off_thread};
use crate::{Error, Listing, Mail, Outcome, Progress, Result, Sink, Source, SourceFolder, pump};
use crate::{Omitted, Unsent};

const MAX_FILE_NAME_BYTES: usize = 255;

/// A Maildir under a provisional name. It is removed if it is dropped before it is published.
pub struct Draft {
    path: PathBuf,
    target: PathBuf,
}

impl Draft {
    /// `target` must be missing or empty.
    pub fn begin(target: &Path) -> Result<Self> {
        if fs::read_dir(target).map_or(target.exists(), |mut entries| entries.next().is_some()) {
            return Err(Error::file(target)("it exists, and is not an empty folder"));
        }
        let target = std::path::absolute(target).map_err(Error::file(target))?;
        let name = target.file_name().unwrap_or_default().to_string_lossy();
        let path = target.with_file_name(format!("{name}.unfinished-{}", std::process::id()));
        let parent = path.parent().unwrap_or(&path);
        fs::create_dir_all(parent).map_err(Error::file(parent))?;
        (DirBuilder::new().mode(0o700).create(&path)).map_err(Error::file(&path))?;
        Ok(Self { path, target })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// With their mail, and the subscriptions.
    pub async fn write_folders(
        &self,
        source: &mut impl Source,
        progress: &Progress,
    ) -> Result<Outcome> {
        write(source, &self.path, progress).await
    }

    /// Syncs it, and gives it its name. Nothing can be added after that.
    pub async fn publish(self) -> Result<()> {
        let sync = |it: &Path| File::open(it)?.sync_all();
        off_thread(move || self.rename(&sync).map_err(Error::file(&self.path))).await
    }

    fn rename(&self, sync: &(impl Fn(&Path) -> io::Result<()> + Sync)) -> io::Result<()> {
        sync_tree(&self.path, sync)?;
        fs::rename(&self.path, &self.target)?;
        sync_parents(&self.target, sync, sync_file_system)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        _ = fs::remove_dir_all(&self.path);
    }
}

/// Writes a Maildir of folders and subscriptions alone.
pub async fn export(
    source: &mut impl Source,
    target: &Path,
    progress: &Progress,
) -> Result<Outcome> {
    let draft = Draft::begin(target)?;
    let outcome = draft.write_folders(source, progress).await?;
    draft.publish().await.map(|()| outcome)
}

/// Gives an exported Maildir a message that no folder has. Its server will take it for new mail.
pub fn add_to_inbox(draft: &Draft, unsent: &Unsent) -> Result<()> {
    let Some(content) = &unsent.only_copy else {
        return Ok(());
    };
    let (seconds, id) = (unsent.queued.date.unix_seconds, unsent.queued.redirect.id);
    let name = format!(
        "{}.R{:032x}.candor",
        seconds.max(0),
        u128::from_be_bytes(id.0)
    );
    let path = draft.path.join("new").join(name);
    write_message(&path, content, seconds)
        .map(drop)
        .map_err(Error::file(&path))
}

async fn write(source: &mut impl Source, root: &Path, progress: &Progress) -> Result<Outcome> {
    let survey = source.survey().await?;
    let mut outcome = Outcome {
        names_digest: digest_names(&survey),
        ..Outcome::default()
    };
    let namespace = &survey.namespace.clone().unwrap_or_default();
    let mut stated_uses = String::new();
    for folder in &survey.folders {
        let directory = directory_name(&folder.name, namespace, &mut outcome);
        let stated = survey.stated_uses.get(&folder.name);
        stated_uses.extend(stated.map(|&it| uses::spell(&directory, it)));
        let path = root.join(directory);
        let written = write_folder(source, folder, path, progress, &mut outcome).await;
        written.map_err(Error::in_folder(&folder.name))?;
    }
    if !stated_uses.is_empty() {
        put(root, SPECIAL_USES, stated_uses)?;
    }
    put(
        root,
        SUBSCRIPTIONS,
        format::spell_subscriptions(&survey.subscriptions, namespace),
    )?;
    // Dovecot gives new folders a higher UIDVALIDITY than this.
    let highest = survey.folders.iter().map(|it| it.uid_validity.0).max();
    let highest = format!("{:08x}", highest.unwrap_or(1));
    put(root, &format!("dovecot-uidvalidity.{highest}"), "")?;
    put(root, "dovecot-uidvalidity", &highest)?;
    Ok(outcome)
}

async fn write_folder(
    source: &mut impl Source,
    folder: &SourceFolder,
    path: PathBuf,
    progress: &Progress,
    outcome: &mut Outcome,
) -> Result<()> {
    let listing = source.list(folder).await?;
    (outcome.digests).insert(folder.name.clone(), digest(&listing));
    outcome.left_out.extend(listing.left_out.iter().cloned());
    if folder.name != INBOX {
        fs::create_dir(&path).map_err(Error::file(&path))?;
        put(&path, format::FOLDER_MARKER, "")?;
    }
    for part in ["cur", "new", "tmp"].map(|part| path.join(part)) {
        fs::create_dir(&part).map_err(Error::file(part))?;
    }
    let (least_uid, least_modseq) = folder.resumes_at.unzip();
    let uid_next = listing.uid_next.max(least_uid.unwrap_or(listing.uid_next));
    let mut sink = Files {
        cur: path.join("cur"),
        keywords: Arc::new(commonest_keywords(&listing, folder, outcome)),
        validity: listing.uid_validity.0,
        misdated: 0,
        uid_list: format!("3 V{} N{}\n", listing.uid_validity.0, uid_next.0),
    };
    let missing = pump(source, &listing.messages, &mut sink, progress).await?;
    if !missing.is_empty() {
        check_expunged(&source.list(folder).await?, &missing)?;
    }
    if let count @ 1.. = sink.misdated {
        outcome.left_out.insert(Omitted::Content.of(format!(
            "in folder {:?} the dates of {count} messages, which the file system cannot hold",
            folder.name
        )));
    }
    outcome.copied += (listing.messages.len() - missing.len()) as u64;
    outcome.copied_bytes += listed_bytes(&listing.messages) - listed_bytes(&missing);
    if let Some(highest) = listing.highest_modseq.max(least_modseq) {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        put(&path, INDEX_LOG, empty_log(highest, now.as_secs() as u32))?;
    }
    put(&path, KEYWORDS, sink.keywords.spell())?;
    put(&path, UID_LIST, &sink.uid_list)
}

/// A name that is too long for one keeps its start, and gets a digest of the whole.
fn directory_name(name: &str, namespace: &Namespace, outcome: &mut Outcome) -> String {
    if name == INBOX {
        return String::new();
    }
    let stored = |name: &str| format!(".{}", format::stored_name(name, ".", namespace));
    let fits = |name: &str| stored(name).len() <= MAX_FILE_NAME_BYTES;
    if fits(name) {
        return stored(name);
    }
    let mut digest = DefaultHasher::new();
    name.hash(&mut digest);
    let starts = name.char_indices().rev().map(|(end, _)| &name[..end]);
    let mut shorter = starts.map(|start| format!("{start}-{:016x}", digest.finish()));
    let short = shorter.find(|it| fits(it)).expect("the digest alone fits");
    outcome.left_out.insert(Omitted::Identity.of(format!(
        "the end of the name {name:?}, which is too long for a Maildir. Its mail is in {short:?}"
    )));
    stored(&short)
}

fn commonest_keywords(listing: &Listing, folder: &SourceFolder, outcome: &mut Outcome) -> Keywords {
    let mut counts = BTreeMap::new();
    for keyword in listing.messages.iter().flat_map(|it| &it.flags.keywords) {
        (counts
            .entry(keyword.to_ascii_lowercase())
            .or_insert((0u64, keyword)))
        .0 += 1;
    }
    let mut counts = Vec::from_iter(counts.into_values());
    counts.sort_by_key(|&(count, _)| Reverse(count));
    if let Some(rare @ [_, ..]) = counts.get(MAX_KEYWORDS..) {
        let (name, rare) = (
            &folder.name,
            Vec::from_iter(rare.iter().map(|it| &it.1[..])),
        );
        outcome.left_out.insert(Omitted::Content.of(format!(
            "in folder {name:?} the keywords {}, since a Maildir holds {MAX_KEYWORDS}",
            rare.join(" ")
        )));
    }
    Keywords(std::array::from_fn(|index| {
        counts.get(index).map(|it| it.1.clone())
    }))
}

struct Files {
    cur: PathBuf,
    keywords: Arc<Keywords>,
    validity: u32,
    uid_list: String,
    misdated: u64,
}

impl Sink for Files {
    async fn write(&mut self, batch: Vec<Mail>) -> Result<()> {
        let (cur, keywords, validity) = (self.cur.clone(), self.keywords.clone(), self.validity);
        let write = move || {
            let (mut lines, mut misdated) = (String::new(), 0);
            for Mail { summary, content } in batch {
                let (uid, seconds) = (summary.uid.0, summary.date.unix_seconds);
                let [stored, served] = [content.len(), with_crlf(content.clone()).len()];
                let base = format!(
                    "{}.V{validity}U{uid}.candor,S={stored},W={served}",
                    seconds.max(0)
                );
                let path = cur.join(format!("{base}:2,{}", keywords.letters_of(&summary.flags)));
                let has_date =
                    write_message(&path, &content, seconds).map_err(Error::file(path))?;
                misdated += u64::from(!has_date);
                _ = writeln!(lines, "{uid} :{base}");
            }
            Result::Ok((lines, misdated))
        };
        let (lines, misdated) = off_thread(write).await?;
        self.uid_list += &lines;
        self.misdated += misdated;
        Ok(())
    }
}

/// Returns whether the file has got that date.
fn write_message(path: &Path, content: &[u8], unix_seconds: i64) -> io::Result<bool> {
    let mut file = File::create_new(path)?;
    file.write_all(content)?;
    let distance = Duration::from_secs(unix_seconds.unsigned_abs());
    let date = match unix_seconds < 0 {
        true => SystemTime::UNIX_EPOCH.checked_sub(distance),
        false => SystemTime::UNIX_EPOCH.checked_add(distance),
    };
    file.set_modified(date.unwrap_or(SystemTime::UNIX_EPOCH))?;
    Ok(Some(file.metadata()?.modified()?) == date)
}

fn put(directory: &Path, name: &str, content: impl AsRef<[u8]>) -> Result<()> {
    let path = directory.join(name);
    fs::write(&path, content).map_err(Error::file(path))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_folder_above_an_export_is_synced_though_an_earlier_try_made_it() {
        for failing in ["old", "old/a", "old/a/b", "other"] {
            let root = tempfile::tempdir().unwrap();
            let root = &root.path().canonicalize().unwrap();
            fs::create_dir(root.join("old")).unwrap();
            drop(Draft::begin(&root.join("old/a/b/mail")).unwrap());
            let draft = Draft::begin(&root.join("old/a/b/mail")).unwrap();
            let sync = |it: &Path| match it == root.join(failing) {
                true => Err(io::Error::other("it failed")),
                false => Ok(()),
            };
            assert_eq!(draft.rename(&sync).is_ok(), failing == "other", "{failing}");
        }
    }
}

//! Reads a Maildir in the Maildir++ or the `fs` layout. It changes nothing, and takes no locks.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::PathBuf;
use std::sync::Arc;

use candor_mail::Namespace;
use candor_mail::{InternalDate, ModSeq, Uid, UidValidity};
use rustix::fs::{FileType, Stat};

use super::directory::{Directory, kind};
use super::format::{self, KEYWORDS, Keywords, UID_LIST, UidList, with_crlf};
use super::survey::survey;
use crate::Omitted;
use crate::pump::off_thread;
use crate::{Error, Excluded, Listing, Mail, Result, Source, SourceFolder, Summary, Survey};

/// For a folder that Dovecot has never opened, so that no client knows it.
pub(super) const UNOPENED_VALIDITY: UidValidity = UidValidity(1);
/// Only a folder in which files are renamed all the time needs more.
const SCAN_TRIES: usize = 5;
/// How files start that Dovecot's plugins have packed or encrypted.
const NOT_PLAIN: [&[u8]; 5] = [
    b"\x1f\x8b\x08",
    b"\xfd7zXZ\0",
    b"\x28\xb5\x2f\xfd",
    b"Dovecot-LZ4",
    b"CRYPTED\x03\x07",
];

/// The directories with a folder's messages. `new` comes first, since files move from there.
const PARTS: [&str; 2] = ["new", "cur"];

pub struct MaildirSource {
    /// Otherwise a file that has not the size in its name counts as cut off, or packed.
    pub has_inexact_sizes: bool,
    pub excluded: Excluded,
    /// That of the server which has served the Maildir, if the operator says it.
    pub namespace: Option<Namespace>,
    root: PathBuf,
    /// The folder that was listed last, and its files.
    listed: Arc<(String, BTreeMap<Uid, FileName>)>,
}

/// With its place in [`PARTS`].
type FileName = (usize, String);
/// By base name.
type Found = BTreeMap<String, (FileName, Stat)>;

pub(super) struct Folder {
    pub top: Directory,
    parts: [Option<Directory>; 2],
}

impl MaildirSource {
    pub fn new(root: PathBuf) -> Self {
        Self {
            has_inexact_sizes: false,
            excluded: Excluded::default(),
            namespace: None,
            root,
            listed: Arc::default(),
        }
    }
}

impl Source for MaildirSource {
    async fn survey(&mut self) -> Result<Survey> {
        let (root, excluded) = (self.root.clone(), self.excluded.clone());
        let namespace = self.namespace.clone();
        off_thread(move || survey(&Directory::root(&root)?, &excluded, namespace)).await
    }

    async fn list(&mut self, folder: &SourceFolder) -> Result<Listing> {
        let (root, place) = (self.root.clone(), folder.source_name.clone());
        let list = move || Folder::open(&Directory::root(&root)?, &place)?.list();
        let (listing, files) = off_thread(list).await?;
        self.listed = Arc::new((folder.source_name.clone(), files));
        Ok(listing)
    }

    async fn read(&mut self, wanted: &[Summary]) -> Result<Vec<Mail>> {
        let (root, listed, wanted) = (self.root.clone(), self.listed.clone(), wanted.to_vec());
        let checks_sizes = !self.has_inexact_sizes;
        off_thread(move || {
            let folder = Folder::open(&Directory::root(&root)?, &listed.0)?;
            folder.read(&listed.1, wanted, checks_sizes)
        })
        .await
    }
}

impl Folder {
    pub fn open(root: &Directory, place: &str) -> Result<Self> {
        let top = root.descend(place)?;
        let parts = [top.child(PARTS[0])?, top.child(PARTS[1])?];
        Ok(Self { top, parts })
    }

    pub fn has_parts(&self) -> bool {
        self.parts.iter().any(Option::is_some)
    }

    pub fn uid_list(&self) -> Result<Option<UidList>> {
        let parse = |text: String| UidList::parse(&text);
        let list = self.top.read_text(UID_LIST)?.map(parse).transpose();
        match list.map_err(Error::file(self.top.path.join(UID_LIST)))? {
            Some(list) if !list.uids.is_empty() && self.parts[1].is_none() => {
                Err(Error::file(&self.top.path)("it lists mail, but has no cur"))
            }
            list => Ok(list),
        }
    }

    fn list(&self) -> Result<(Listing, BTreeMap<Uid, FileName>)> {
        if !self.has_parts() {
            return Err(Error::file(&self.top.path)("it has neither cur nor new"));
        }
        self.list_with(Self::settled_files)
    }

    fn list_with(
        &self,
        scan: impl FnOnce(&Self) -> Result<Found>,
    ) -> Result<(Listing, BTreeMap<Uid, FileName>)> {
        let first_late = self.uid_list()?.map_or(Uid(1), |it| it.uid_next);
        let (mut found, mut left_out) = (scan(self)?, BTreeSet::new());
        let path = self.top.path.display();
        let mut list = self.uid_list()?.unwrap_or_else(|| {
            left_out.extend((!found.is_empty()).then(|| {
                Omitted::Identity.of(format!(
                    "the UIDs of {path}, which has no {UID_LIST}. Does CONTROL= keep it elsewhere?"
                ))
            }));
            UidList {
                validity: UNOPENED_VALIDITY,
                uid_next: Uid(1),
                uids: HashMap::new(),
                unfinished: None,
            }
        });
        list.fit_to_files(|base| found.contains_key(base));
        // One that got its UID during the scan may have been missed, so the listing ends before it.
        let missed = (list.uids.iter())
            .filter(|&(base, &uid)| uid >= first_late && !found.contains_key(base));
        if let Some(end) = missed.map(|(_, &uid)| uid).min() {
            found.retain(|base, _| list.uids.get(base).is_some_and(|&uid| uid < end));
            list.uid_next = end;
        }
        let text = self.top.read_text(KEYWORDS)?;
        let keywords = Keywords::parse(text.as_deref().unwrap_or_default());
        let (mut messages, mut files) = (Vec::new(), BTreeMap::new());
        let mut passed_over = BTreeSet::new();
        let mut found = Vec::from_iter(found);
        found.sort_by_cached_key(|(base, _)| format::delivery_time(base));
        for (base, (name, stat)) in found {
            // If Dovecot has not seen it yet, this is a guess, which a later pass checks.
            let uid = list.uids.get(&base).copied().unwrap_or(list.uid_next);
            let after = uid.0.checked_add(1).ok_or("it has used up its UIDs");
            list.uid_next = (list.uid_next).max(Uid(after.map_err(Error::file(&self.top.path))?));
            if kind(&stat) == FileType::Symlink {
                let what = format!(
                    "in {path} each message that is a symbolic link. A pass over IMAP with --replace brings them"
                );
                left_out.insert(Omitted::Content.of(what));
                passed_over.insert(uid);
                continue;
            }
            for letter in keywords.unnamed_letters(&name.1) {
                if text.is_none() {
                    return Err(Error::file(&self.top.path)(format!(
                        "its messages have keywords, but it has no {KEYWORDS}. \
                         If CONTROL= keeps that elsewhere, migrate this account over IMAP"
                    )));
                }
                let what = format!("in {path} the keyword {letter}, which has no name");
                left_out.insert(Omitted::Content.of(what));
            }
            messages.push(Summary {
                uid,
                modseq: ModSeq(0),
                flags: keywords.flags_of(&name.1),
                date: InternalDate {
                    unix_seconds: stat.st_mtime,
                    zone_minutes: 0,
                },
                bytes: format::size_in(&name.1, "W=").unwrap_or(stat.st_size as u64),
            });
            files.insert(uid, name);
        }
        messages.sort_by_key(|it| it.uid);
        let only_keywords = keywords.all_if_full();
        if only_keywords.is_some() && !messages.is_empty() {
            left_out.insert(Omitted::Content.of(format!(
                "any keyword of {path} beyond the 26 that its files can name. A pass over IMAP brings them"
            )));
        }
        let listing = Listing {
            uid_validity: list.validity,
            uid_next: list.uid_next,
            highest_modseq: None,
            messages,
            left_out,
            only_keywords,
            passed_over,
        };
        Ok((listing, files))
    }

    /// A scan can miss a file that is renamed meanwhile, so it counts only if the next finds no more.
    fn settled_files(&self) -> Result<Found> {
        let is_file = |stat: &Stat| matches!(kind(stat), FileType::RegularFile | FileType::Symlink);
        let mut found = BTreeMap::new();
        for tries in 0..SCAN_TRIES {
            let mut is_settled = tries > 0;
            for (base, name) in self.files()? {
                if !found.contains_key(&base) {
                    let stat = self.part(&name).stat(&name.1)?;
                    is_settled &= stat.as_ref().is_some_and(|it| !is_file(it));
                    found.extend(stat.filter(is_file).map(|stat| (base, (name, stat))));
                }
            }
            if is_settled {
                return Ok(found);
            }
        }
        Err(Error::file(&self.top.path)("its files keep changing"))
    }

    /// By base name.
    fn files(&self) -> Result<BTreeMap<String, FileName>> {
        let mut files = BTreeMap::new();
        for (index, part) in self.parts.iter().enumerate() {
            let Some(part) = part else { continue };
            for name in part.names()?.iter().filter(|name| !name.starts_with('.')) {
                let base = format::base_name(name).to_owned();
                // A file that is being renamed can show under both names.
                if let Some(other) = files.insert(base, (index, name.clone())) {
                    match (self.part(&other).stat(&other.1)?, part.stat(name)?) {
                        (Some(one), Some(two)) if one.st_ino != two.st_ino => {
                            return Err(Error::file(part.path.join(name))(format!(
                                "another message has the same base name: {:?}. \
                                 Rename one, or migrate this account over IMAP",
                                other.1
                            )));
                        }
                        (Some(_), None) => _ = files.insert(format::base_name(name).into(), other),
                        _ => {}
                    }
                }
            }
        }
        Ok(files)
    }

    fn part(&self, name: &FileName) -> &Directory {
        self.parts[name.0].as_ref().expect("a file was found in it")
    }

    fn read(
        &self,
        files: &BTreeMap<Uid, FileName>,
        wanted: Vec<Summary>,
        checks_sizes: bool,
    ) -> Result<Vec<Mail>> {
        let read = |(index, name): &FileName| {
            let part = self.parts[*index].as_ref();
            part.map_or(Ok(None), |part| part.read(name))
        };
        let mut mails = Vec::new();
        for summary in wanted {
            let Some(file @ (index, name)) = files.get(&summary.uid) else {
                continue;
            };
            let mut content = read(file)?;
            // A change of flags renames it.
            if content.is_none() {
                let renamed = self.files()?.remove(format::base_name(name));
                content = renamed.map_or(Ok(None), |file| read(&file))?;
            }
            let Some(content) = content else { continue };
            let refuse = |why: &str| Error::file(self.top.path.join(PARTS[*index]).join(name))(why);
            let is_bzip2 = matches!(content[..], [b'B', b'Z', b'h', _, b'1', b'A', b'Y', ..]);
            if is_bzip2 || NOT_PLAIN.iter().any(|magic| content.starts_with(magic)) {
                return Err(refuse(
                    "it is compressed or encrypted; migrate this account over IMAP",
                ));
            }
            let (stored, content) = (content.len() as u64, with_crlf(content.into()));
            let is_as_named = match format::size_in(name, "S=") {
                Some(named) => named == stored,
                None => format::size_in(name, "W=").is_none_or(|it| it <= content.len() as u64),
            };
            if checks_sizes && !is_as_named {
                return Err(refuse(&format!(
                    "its {stored} bytes are not what its name says, so it is cut off or packed. \
                     If only the name is wrong, add --inexact-sizes"
                )));
            }
            mails.push(Mail { summary, content });
        }
        Ok(mails)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_ends_before_a_delivery_that_its_scan_missed() {
        let root = tempfile::tempdir().unwrap();
        let put = |name, text| std::fs::write(root.path().join(name), text).unwrap();
        std::fs::create_dir(root.path().join("cur")).unwrap();
        put("cur/a", "");
        put(UID_LIST, "3 V7 N3\n1 :a\n2 :expunged\n");
        let folder = Folder::open(&Directory::root(root.path()).unwrap(), "").unwrap();
        let scan = |folder: &Folder| {
            put("cur/c", "");
            let found = folder.settled_files();
            put("cur/b", "");
            put(UID_LIST, "3 V7 N3\n1 :a\n2 :expunged\n3 :b\n4 :c\n");
            found
        };
        let (listing, _) = folder.list_with(scan).unwrap();
        assert_eq!((listing.messages.len(), listing.uid_next), (1, Uid(3)));
        assert_eq!(folder.list().unwrap().0.messages.len(), 3);
    }
}

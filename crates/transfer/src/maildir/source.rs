//! Reads a Maildir in the Maildir++ or the `fs` layout. It changes nothing, and takes no locks.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use candor_mail::{INBOX, InternalDate, MAX_LEVELS, ModSeq, Uid, UidValidity, Uses};

use super::format::{self, KEYWORDS, Keywords, SUBSCRIPTIONS, UID_LIST, UidList, with_crlf};
use crate::pump::off_thread;
use crate::source::MAX_NAMES;
use crate::{
    Error, Excluded, Listing, MAX_MESSAGE_BYTES, Mail, Result, Source, SourceFolder, Summary,
    Survey,
};

/// For a folder that Dovecot has never opened, so that no client knows it.
const UNOPENED_VALIDITY: UidValidity = UidValidity(1);
/// Only a folder in which files are renamed all the time needs more.
const SCAN_TRIES: usize = 5;
/// How files start that Dovecot's plugins have packed or encrypted.
const NOT_PLAIN: [&[u8]; 6] = [
    b"\x1f\x8b\x08",
    b"BZh91AY",
    b"\xfd7zXZ\0",
    b"\x28\xb5\x2f\xfd",
    b"Dovecot-LZ4",
    b"CRYPTED\x03\x07",
];

pub struct MaildirSource {
    pub excluded: Excluded,
    root: PathBuf,
    /// Of the folder that was listed last.
    files: Arc<BTreeMap<Uid, PathBuf>>,
}

impl MaildirSource {
    pub fn new(root: PathBuf) -> Self {
        Self {
            excluded: Excluded::default(),
            root,
            files: Arc::default(),
        }
    }
}

impl Source for MaildirSource {
    async fn survey(&mut self) -> Result<Survey> {
        let (root, excluded) = (self.root.clone(), self.excluded.clone());
        off_thread(move || survey(&root, &excluded)).await
    }

    async fn list(&mut self, folder: &SourceFolder) -> Result<Listing> {
        let path = self.root.join(&folder.source_name);
        let (listing, files) = off_thread(move || list(&path)).await?;
        self.files = Arc::new(files);
        Ok(listing)
    }

    async fn read(&mut self, wanted: &[Summary]) -> Result<Vec<Mail>> {
        let (files, wanted) = (self.files.clone(), wanted.to_vec());
        off_thread(move || read(&files, wanted)).await
    }
}

fn survey(root: &Path, excluded: &Excluded) -> Result<Survey> {
    let mut found = Vec::new();
    if is_folder(root) {
        found.push((INBOX.to_owned(), String::new()));
    }
    let mut unvisited = vec![String::new()];
    while let Some(parent) = unvisited.pop() {
        for name in names_in(&root.join(&parent))? {
            let place = format!("{parent}{name}");
            let path = root.join(&place);
            if matches!(&name[..], "cur" | "new" | "tmp")
                || name.starts_with("..")
                || !path.is_dir()
            {
                continue;
            }
            let name = match place.strip_prefix('.') {
                Some(dotted) => format::folder_name(dotted.split('.')),
                None => {
                    unvisited.push(format!("{place}/"));
                    format::folder_name(place.split('/'))
                }
            };
            if place.split('/').count() > MAX_LEVELS || found.len() + unvisited.len() > MAX_NAMES {
                return Err(Error::file(root)("it has too many folders or levels"));
            }
            found.extend(is_folder(&path).then_some((name, place)));
        }
    }
    let mut survey = Survey::default();
    found.sort();
    for (name, source_name) in found {
        if excluded.covers(&name, &source_name) {
            (survey.left_out).insert(format!("folder {source_name:?}, as asked"));
            continue;
        }
        survey.folders.push(SourceFolder {
            uid_validity: uid_list(&root.join(&source_name))?.validity,
            uses: Uses::NONE,
            name,
            source_name,
        });
    }
    if survey.folders.is_empty() {
        return Err(Error::file(root)("it is no Maildir"));
    }
    let subscriptions = read_text(&root.join(SUBSCRIPTIONS))?.unwrap_or_default();
    survey.subscriptions = format::parse_subscriptions(&subscriptions);
    (survey.subscriptions).retain(|name| !excluded.covers(name, name));
    Ok(survey)
}

fn is_folder(path: &Path) -> bool {
    ["cur", "new"].iter().any(|part| path.join(part).is_dir())
}

fn uid_list(folder: &Path) -> Result<UidList> {
    let path = folder.join(UID_LIST);
    match read_text(&path)? {
        Some(text) => UidList::parse(&text).map_err(Error::file(path)),
        None => Ok(UidList {
            validity: UNOPENED_VALIDITY,
            uid_next: Uid(1),
            uids: HashMap::new(),
        }),
    }
}

fn list(folder: &Path) -> Result<(Listing, BTreeMap<Uid, PathBuf>)> {
    let (found, mut list) = (settled_files(folder)?, uid_list(folder)?);
    let keywords = Keywords::parse(&read_text(&folder.join(KEYWORDS))?.unwrap_or_default());
    let (mut messages, mut files) = (Vec::new(), BTreeMap::new());
    for (base, (path, metadata)) in found {
        // Dovecot has not seen it yet. It too numbers such files in the order of their names.
        let uid = list.uids.get(&base).copied().unwrap_or(list.uid_next);
        let after = uid.0.checked_add(1).ok_or("it has used up its UIDs");
        list.uid_next = list.uid_next.max(Uid(after.map_err(Error::file(folder))?));
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        messages.push(Summary {
            uid,
            modseq: ModSeq(0),
            flags: keywords.flags_of(&name),
            date: InternalDate {
                unix_seconds: metadata.mtime(),
                zone_minutes: 0,
            },
            bytes: format::served_bytes(&name).unwrap_or(metadata.len()),
        });
        files.insert(uid, path);
    }
    messages.sort_by_key(|it| it.uid);
    let listing = Listing {
        uid_validity: list.validity,
        uid_next: list.uid_next,
        highest_modseq: None,
        messages,
        left_out: Default::default(),
    };
    Ok((listing, files))
}

/// A scan can miss a file that is renamed meanwhile, so it counts only if the next finds no more.
fn settled_files(folder: &Path) -> Result<BTreeMap<String, (PathBuf, fs::Metadata)>> {
    let mut found = BTreeMap::new();
    for tries in 0..SCAN_TRIES {
        let mut is_settled = tries > 0;
        for (base, path) in files_of(folder)? {
            if !found.contains_key(&base) {
                let metadata = if_found(fs::metadata(&path)).map_err(Error::file(&path))?;
                is_settled &= metadata.as_ref().is_some_and(|it| !it.is_file());
                let metadata = metadata.filter(fs::Metadata::is_file);
                found.extend(metadata.map(|metadata| (base, (path, metadata))));
            }
        }
        if is_settled {
            return Ok(found);
        }
    }
    Err(Error::file(folder)(
        "its files keep changing, or are dead links",
    ))
}

/// By base name. `new` comes first, since files move from there.
fn files_of(folder: &Path) -> Result<BTreeMap<String, PathBuf>> {
    let mut files = BTreeMap::new();
    for part in ["new", "cur"].map(|part| folder.join(part)) {
        let names = if part.is_dir() {
            names_in(&part)?
        } else {
            Vec::new()
        };
        for name in names.iter().filter(|name| !name.starts_with('.')) {
            files.insert(format::base_name(name).to_owned(), part.join(name));
        }
    }
    Ok(files)
}

fn read(files: &BTreeMap<Uid, PathBuf>, wanted: Vec<Summary>) -> Result<Vec<Mail>> {
    let mut mails = Vec::new();
    for summary in wanted {
        let Some(path) = files.get(&summary.uid) else {
            continue;
        };
        let mut content = read_file(path)?;
        // A change of flags renames it.
        if let (None, Some(folder)) = (&content, path.ancestors().nth(2)) {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            let renamed = files_of(folder)?.remove(format::base_name(&name));
            content = renamed.map_or(Ok(None), |path| read_file(&path))?;
        }
        let Some(content) = content else { continue };
        if NOT_PLAIN.iter().any(|magic| content.starts_with(magic)) {
            let why = "it is compressed or encrypted; migrate this account over IMAP";
            return Err(Error::file(path)(why));
        }
        let content = with_crlf(content.into());
        mails.push(Mail { summary, content });
    }
    Ok(mails)
}

fn names_in(directory: &Path) -> Result<Vec<String>> {
    let name = |entry: io::Result<fs::DirEntry>| {
        let name = entry?.file_name().into_string();
        name.map_err(|name| io::Error::other(format!("the name {name:?} is not UTF-8")))
    };
    let names = fs::read_dir(directory).and_then(|entries| entries.map(name).collect());
    names.map_err(Error::file(directory))
}

fn read_text(path: &Path) -> Result<Option<String>> {
    Ok(read_file(path)?.map(|bytes| String::from_utf8_lossy(&bytes).into_owned()))
}

fn read_file(path: &Path) -> Result<Option<Vec<u8>>> {
    let read = || {
        let metadata = fs::metadata(path)?;
        if !metadata.is_file() || metadata.len() > MAX_MESSAGE_BYTES {
            return Err(io::Error::other("it is no plain file of at most 1 GiB"));
        }
        let mut bytes = Vec::with_capacity(metadata.len() as usize);
        (File::open(path)?.take(MAX_MESSAGE_BYTES)).read_to_end(&mut bytes)?;
        Ok(bytes)
    };
    if_found(read()).map_err(Error::file(path))
}

fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

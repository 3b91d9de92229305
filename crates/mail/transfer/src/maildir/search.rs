//! Walks through a whole Maildir, and accounts for each of its files and directories.
//!
//! Each is a folder, a message, something that a server keeps for itself, or else it is reported.

use candor_mail::{MAX_LEVELS, UidValidity};

use super::directory::Directory;
use super::format::{FOLDER_MARKER, SUBSCRIPTIONS, UID_LIST};
use super::source::{Folder, UNOPENED_VALIDITY};
use crate::source::MAX_NAMES;
use crate::{Error, Result};

/// `tmp` has only deliveries that have not ended.
const INNER_DIRECTORIES: [&str; 3] = ["cur", "new", "tmp"];
/// How the directory starts in which Dovecot takes a deleted folder apart, in capitals.
const BEING_DELETED: &str = "..DOVECOT-TRASH";
/// How the names start under which servers, sync programs and Candor's exports keep things other than mail.
/// A leading dot is not counted.
const BOOKKEEPING_PREFIXES: [&str; 22] = [
    "candor-",
    "courierimap",
    "courierpop3",
    "dovecot-acl",
    "dovecot-attributes",
    "dovecot-expunges",
    "dovecot-keywords",
    "dovecot-quota",
    "dovecot-shared",
    "dovecot-uidlist",
    "dovecot-uidvalidity",
    "dovecot.index",
    "dovecot.lda-dupes",
    "dovecot.list.index",
    "dovecot.mailbox.log",
    "dovecot.sieve",
    "fts-flatcurve",
    "lucene-indexes",
    "maildirsize",
    "mbsyncstate",
    "uidvalidity",
    "xapian-indexes",
];
const BOOKKEEPING_SUFFIXES: [&str; 3] = [".lock", ".sieve", ".svbin"];

pub(super) struct Found {
    /// From the top, with slashes.
    pub place: String,
    pub content: Content,
}

pub(super) enum Content {
    Folder {
        uid_validity: UidValidity,
        /// It has neither messages nor a list of UIDs, so no server has opened it.
        is_unused: bool,
    },
    Unreadable(Error),
    /// Neither `cur` nor `new`. It may be where a volume should be mounted.
    Nothing,
    /// A directory inside `cur`, `new` or `tmp`.
    Misplaced,
    /// The names of the files in this directory that are neither empty nor known.
    StrayFiles(Vec<String>),
}

pub(super) fn search(root: &Directory) -> Result<Vec<Found>> {
    let (mut unvisited, mut all, mut seen) = (vec![String::new()], Vec::new(), 0);
    while let Some(place) = unvisited.pop() {
        seen += 1;
        if place.split('/').count() > MAX_LEVELS
            || seen.max(all.len()) + unvisited.len() > MAX_NAMES
        {
            return Err(Error::file(&root.path)("it has too many folders or levels"));
        }
        match visit(root, &place, &mut unvisited) {
            Err(error) if !place.is_empty() => all.push(Found {
                place,
                content: Content::Unreadable(error),
            }),
            found => all.extend(found?),
        }
    }
    Ok(all)
}

pub(super) fn has(root: &Directory, place: &str, file: &str) -> bool {
    matches!(
        root.descend(place).and_then(|it| it.stat(file)),
        Ok(Some(_))
    )
}

pub(super) fn joined(place: &str, name: &str) -> String {
    format!("{place}/{name}").trim_start_matches('/').into()
}

/// It finds nothing in a directory that only holds other directories, which it adds to `unvisited`.
fn visit(root: &Directory, place: &str, unvisited: &mut Vec<String>) -> Result<Vec<Found>> {
    let folder = Folder::open(root, place)?;
    let (names, others) = (folder.top.names()?, unvisited.len());
    let (mut found, mut strays, mut has_messages) = (Vec::new(), Vec::new(), false);
    for name in &names {
        if !folder.top.may_be_directory(name) {
            let is_empty = || Result::Ok(folder.top.stat(name)?.is_none_or(|it| it.st_size == 0));
            if !is_bookkeeping(place, name) && !is_empty()? {
                strays.push(name.clone());
            }
        } else if INNER_DIRECTORIES.contains(&&name[..]) {
            has_messages |= look_inside(&folder.top, place, name, &mut found)? && name != "tmp";
        } else if !name.to_ascii_uppercase().starts_with(BEING_DELETED) {
            unvisited.push(joined(place, name));
        }
    }
    let mut note = |content| {
        let place = place.into();
        found.push(Found { place, content });
    };
    if !strays.is_empty() {
        strays.sort();
        note(Content::StrayFiles(strays));
    }
    let list = folder.uid_list()?;
    if folder.has_parts() {
        note(Content::Folder {
            is_unused: list.is_none() && !has_messages,
            uid_validity: list.map_or(UNOPENED_VALIDITY, |it| it.validity),
        });
    } else if may_be_a_lost_folder(root, place, &names, unvisited.len() > others) {
        note(Content::Nothing);
    }
    Ok(found)
}

/// Notes the directories in `cur`, `new` or `tmp`. Returns whether it has any file.
fn look_inside(top: &Directory, place: &str, name: &str, found: &mut Vec<Found>) -> Result<bool> {
    // A link is never followed. Only as `tmp` does it get this far, and no server shows what is there.
    if top.link_target(name)?.is_some() {
        return Ok(false);
    }
    let Some(inner) = top.child(name)? else {
        return Ok(false);
    };
    let (directories, files) = inner.directories_and_file_count()?;
    found.extend(directories.iter().map(|it| Found {
        place: joined(&joined(place, name), it),
        content: Content::Misplaced,
    }));
    Ok(files > 0)
}

/// For a directory that has neither `cur` nor `new`.
fn may_be_a_lost_folder(root: &Directory, place: &str, names: &[String], is_parent: bool) -> bool {
    // Servers keep directories of their own in a folder of Maildir++, such as `courierimapkeywords`.
    let is_servers = (place.split_once('/'))
        .is_some_and(|(top, _)| top.starts_with('.') && has(root, top, FOLDER_MARKER));
    if names.is_empty() && is_servers_name(place) {
        return false;
    }
    let is_dotted_leaf = place.starts_with('.') && !place.contains('/') && !is_parent;
    let was_folder = is_dotted_leaf || names.iter().any(|it| it == UID_LIST || it == FOLDER_MARKER);
    (was_folder && !place.is_empty()) || (names.is_empty() && !is_servers)
}

fn is_servers_name(name: &str) -> bool {
    let name = name.strip_prefix('.').unwrap_or(name);
    BOOKKEEPING_PREFIXES.iter().any(|it| name.starts_with(it))
}

/// Dovecot's are named `temp.HOST.PROCESS.RANDOM`.
fn is_temporary(file: &str) -> bool {
    file.trim_start_matches('.').starts_with("temp.") && file.matches('.').count() >= 3
}

fn is_bookkeeping(place: &str, file: &str) -> bool {
    // A user's folder can have such a name too, but in Maildir++ it then begins with a dot.
    let is_servers_directory = |name: &str| !name.starts_with('.') && is_servers_name(name);
    [SUBSCRIPTIONS, FOLDER_MARKER].contains(&file)
        || is_servers_name(file)
        || is_temporary(file)
        || BOOKKEEPING_SUFFIXES.iter().any(|it| file.ends_with(it))
        || place.split('/').any(is_servers_directory)
}

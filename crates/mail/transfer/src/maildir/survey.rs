//! Finds a Maildir's folders. Every directory is searched, so only the names depend on the layout.
//!
//! `.A.B` is the folder `A/B` in Maildir++, and the folder `.A.B` in the `fs` layout.

use std::collections::BTreeSet;

use candor_mail::{INBOX, MAX_LEVELS, Namespace, UidValidity, Uses};
use candor_text::Text;

use super::directory::Directory;
use super::format::{self, FOLDER_MARKER, SUBSCRIPTIONS, UID_LIST};
use super::index_log::INDEX_LOG;
use super::source::{Folder, UNOPENED_VALIDITY};
use super::uses::{SPECIAL_USES, parse_uses};
use crate::fitting::fitted_name;
use crate::source::MAX_NAMES;
use crate::{Error, Excluded, Omitted, Result, SourceFolder, Survey};

/// How the directory starts in which Dovecot takes a deleted folder apart.
const BEING_DELETED: &str = "..DOVECOT-";

struct Found {
    /// From the top, with slashes.
    place: String,
    content: Content,
}

enum Content {
    Folder(UidValidity),
    Unreadable(Error),
    /// Neither `cur` nor `new`. It may be where a volume should be mounted.
    Nothing,
}

#[derive(Clone, Copy, PartialEq)]
enum Layout {
    PlusPlus,
    Fs,
    /// Nothing speaks for either. It is read as Maildir++, which is Dovecot's default.
    Unknown,
}

pub(super) fn survey(
    root: &Directory,
    excluded: &Excluded,
    namespace: Option<Namespace>,
) -> Result<Survey> {
    let mut survey = Survey::new(match &namespace {
        Some(it) => excluded.also_as_stored(it),
        None => excluded.clone(),
    });
    let subscriptions = Text::decode(&root.read(SUBSCRIPTIONS)?.unwrap_or_default());
    let subscriptions = (subscriptions.unchecked()).replace(char::REPLACEMENT_CHARACTER, "_");
    let all = search(root)?;
    let layout = Layout::of(root, &all, &subscriptions);
    let parents = all.iter().filter_map(|it| it.place.split_once('/'));
    let parents = BTreeSet::from_iter(parents.map(|it| it.0));
    for Found { place, content } in &all {
        // Dovecot has a list for each folder that an app has made.
        let keeps_dots = layout == Layout::Fs
            && (is_only_fs(place) || parents.contains(&place[..]) || has(root, place, UID_LIST));
        let name = name_of(place, keeps_dots, namespace.as_ref());
        if survey.excludes(&name, place) {
            continue;
        }
        let what = match content {
            Content::Unreadable(why) => format!("folder {name:?}, as {why}"),
            Content::Nothing => format!(
                "{place:?}, which has neither cur nor new. If it is no folder, --exclude it"
            ),
            &Content::Folder(uid_validity) => {
                let doubt = doubt_about_name(root, place, layout, namespace.as_ref());
                let doubt =
                    doubt.map(|it| format!("the name of {place:?}, which is {name:?} here, {it}"));
                survey
                    .left_out
                    .extend(doubt.map(|it| Omitted::Identity.of(it)));
                let name = survey.mend(name);
                survey.folders.push(SourceFolder {
                    resumes_at: None,
                    uid_validity,
                    uses: Uses::NONE,
                    name,
                    source_name: place.clone(),
                });
                continue;
            }
        };
        // What would tell the layout may be out of reach too, so its copy stays under either name.
        for keeps_dots in [false, true] {
            let name = name_of(place, keeps_dots, namespace.as_ref());
            survey.note_unreadable(&name, Omitted::Content.of(what.clone()));
        }
    }
    if survey.folders.is_empty() {
        return Err(Error::file(&root.path)("it is no Maildir"));
    }
    (survey.folders).sort_by_cached_key(|it| (it.name.clone(), it.source_name.clone()));
    let old_separator = if layout == Layout::Fs { '/' } else { '.' };
    let subscriptions =
        format::parse_subscriptions(&subscriptions, old_separator, namespace.as_ref());
    survey.subscriptions = subscriptions.iter().map(|it| fitted_name(it)).collect();
    (survey.subscriptions).retain(|name| !survey.excluded.covers(name, name));
    survey.tell_namesakes_apart();
    let stated = root.read_text(SPECIAL_USES)?.unwrap_or_default();
    let stated = parse_uses(&stated);
    let uses_of = |it: &SourceFolder| Some((it.name.clone(), *stated.get(&it.source_name[..])?));
    survey.stated_uses = survey.folders.iter().filter_map(uses_of).collect();
    survey.namespace = namespace;
    Ok(survey)
}

fn search(root: &Directory) -> Result<Vec<Found>> {
    let (mut unvisited, mut all, mut seen) = (vec![String::new()], Vec::new(), 0);
    while let Some(place) = unvisited.pop() {
        seen += 1;
        if place.split('/').count() > MAX_LEVELS || seen + unvisited.len() > MAX_NAMES {
            return Err(Error::file(&root.path)("it has too many folders or levels"));
        }
        let content = match visit(root, &place, &mut unvisited) {
            Err(error) if !place.is_empty() => Some(Content::Unreadable(error)),
            content => content?,
        };
        all.extend(content.map(|content| Found { place, content }));
    }
    Ok(all)
}

/// `None` for a directory that only holds other things.
fn visit(root: &Directory, place: &str, unvisited: &mut Vec<String>) -> Result<Option<Content>> {
    let folder = Folder::open(root, place)?;
    let (names, others) = (folder.top.names()?, unvisited.len());
    for child in &names {
        if !matches!(&child[..], "cur" | "new" | "tmp")
            && !child.starts_with(BEING_DELETED)
            && folder.top.may_be_directory(child)
        {
            unvisited.push(format!("{place}/{child}").trim_start_matches('/').into());
        }
    }
    let validity = folder
        .uid_list()?
        .map_or(UNOPENED_VALIDITY, |it| it.validity);
    if folder.has_parts() {
        return Ok(Some(Content::Folder(validity)));
    }
    // Servers keep directories of their own in a folder of Maildir++, such as `courierimapkeywords`.
    let is_servers = (place.split_once('/'))
        .is_some_and(|(top, _)| top.starts_with('.') && has(root, top, FOLDER_MARKER));
    let is_dotted_leaf =
        place.starts_with('.') && !place.contains('/') && unvisited.len() == others;
    let was_folder = is_dotted_leaf || names.iter().any(|it| it == UID_LIST || it == FOLDER_MARKER);
    let is_missed = (was_folder && !place.is_empty()) || (names.is_empty() && !is_servers);
    Ok(is_missed.then_some(Content::Nothing))
}

impl Layout {
    fn of(root: &Directory, all: &[Found], subscriptions: &str) -> Self {
        let places = || all.iter().map(|it| it.place.as_str());
        let dotted = || places().filter(|it| !it.is_empty() && !is_only_fs(it));
        let any_is_subscribed = |old_separator, keeps_dots| {
            let names = format::parse_subscriptions(subscriptions, old_separator, None);
            dotted().any(|it| names.contains(&name_of(it, keeps_dots, None)))
        };
        if dotted().any(|it| has(root, it, FOLDER_MARKER)) {
            Self::PlusPlus
        } else if any_is_subscribed('/', true) {
            Self::Fs
        } else if any_is_subscribed('.', false) && !has_namesakes(all) {
            Self::PlusPlus
        } else if places().any(is_only_fs) {
            Self::Fs
        } else {
            Self::Unknown
        }
    }
}

/// Whether there are both `.A` and `A`. A subscription to `A` then says nothing about the layout.
fn has_namesakes(all: &[Found]) -> bool {
    BTreeSet::from_iter(all.iter().map(|it| name_of(&it.place, false, None))).len() < all.len()
}

/// Whether Maildir++ has no such directory.
fn is_only_fs(place: &str) -> bool {
    !place.is_empty() && (!place.starts_with('.') || place.starts_with("..") || place.contains('/'))
}

fn has(root: &Directory, place: &str, file: &str) -> bool {
    matches!(
        root.descend(place).and_then(|it| it.stat(file)),
        Ok(Some(_))
    )
}

fn name_of(place: &str, keeps_dots: bool, namespace: Option<&Namespace>) -> String {
    let mut levels = place.split('/');
    let top = levels.next().unwrap_or_default();
    match top.strip_prefix('.') {
        None if top.is_empty() => INBOX.into(),
        // `INBOX=~/Maildir/.INBOX` is usual in either layout.
        Some(dotted) if !keeps_dots || dotted == INBOX => {
            format::folder_name(dotted.split('.').chain(levels), namespace)
        }
        _ => format::folder_name(place.split('/'), namespace),
    }
}

/// Why apps may know the folder by another name than the one that it gets.
fn doubt_about_name(
    root: &Directory,
    place: &str,
    layout: Layout,
    namespace: Option<&Namespace>,
) -> Option<&'static str> {
    if format::has_slash(place) && namespace.is_none_or(|it| it.separator() == '/') {
        return Some("since it has a slash. Give its server's --separator");
    }
    let is_ambiguous = layout == Layout::Unknown && name_of(place, false, None) != INBOX;
    (is_ambiguous && has(root, place, INDEX_LOG))
        .then_some("if its server has LAYOUT=fs. A pass over IMAP can tell")
}

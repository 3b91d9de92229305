//! Tells how a Maildir's directories stand for names, and where that is in doubt.
//!
//! `.A.B` is the folder `A/B` in Maildir++, and the folder `.A.B` in the `fs` layout.

use std::collections::BTreeSet;

use candor_mail::{INBOX, Namespace, SEPARATOR};

use super::directory::Directory;
use super::format::{self, FOLDER_MARKER, UID_LIST};
use super::index_log::INDEX_LOG;
use super::search::{Content, Found, has};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Layout {
    PlusPlus,
    Fs,
    /// Nothing speaks for either. It is read as Maildir++, which is Dovecot's default.
    Unknown,
}

impl Layout {
    pub fn of(root: &Directory, all: &[Found], subscriptions: &str) -> Self {
        let folders = all
            .iter()
            .filter(|it| !matches!(it.content, Content::StrayFiles(_) | Content::Misplaced));
        let places = Vec::from_iter(folders.map(|it| it.place.as_str()));
        let dotted = || places.iter().filter(|it| !it.is_empty() && !is_only_fs(it));
        let any_is_subscribed = |old_separator, keeps_dots| {
            let names = format::parse_subscriptions(subscriptions, old_separator, None);
            dotted().any(|it| names.contains(&name_of(it, keeps_dots, None)))
        };
        if dotted().any(|it| has(root, it, FOLDER_MARKER)) {
            Self::PlusPlus
        } else if any_is_subscribed('/', true) {
            Self::Fs
        } else if any_is_subscribed('.', false) && !has_namesakes(&places) {
            Self::PlusPlus
        } else if places.iter().any(|it| is_only_fs(it)) {
            Self::Fs
        } else {
            Self::Unknown
        }
    }
}

/// Whether there are both `.A` and `A`. A subscription to `A` then says nothing about the layout.
fn has_namesakes(places: &[&str]) -> bool {
    BTreeSet::from_iter(places.iter().map(|it| name_of(it, false, None))).len() < places.len()
}

/// Whether Maildir++ has no such directory.
pub(super) fn is_only_fs(place: &str) -> bool {
    !place.is_empty() && (!place.starts_with('.') || place.starts_with("..") || place.contains('/'))
}

pub(super) fn name_of(place: &str, keeps_dots: bool, namespace: Option<&Namespace>) -> String {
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

/// The folders that have mail or a list of UIDs.
pub(super) fn used_places(all: &[Found]) -> impl Iterator<Item = &str> {
    let is_used =
        |it: &&Found| matches!(it.content, Content::Folder { is_unused, .. } if !is_unused);
    all.iter().filter(is_used).map(|it| it.place.as_str())
}

pub(super) fn is_inbox(place: &str) -> bool {
    name_of(place, false, None) == INBOX
}

/// The last level that all folders but INBOX share, as they do if their server has `DIRNAME=`.
pub(super) fn shared_last_level(all: &[Found]) -> Option<&str> {
    let others = used_places(all).filter(|it| !is_inbox(it));
    let mut levels = others.map(|it| it.rsplit_once('/').map(|it| it.1));
    let first = levels.next()??;
    levels.all(|it| it == Some(first)).then_some(first)
}

/// What the whole Maildir tells about the name of each folder.
pub(super) struct Clues<'a> {
    pub root: &'a Directory,
    pub layout: Layout,
    pub namespace: Option<&'a Namespace>,
    pub subscriptions: &'a BTreeSet<String>,
    pub places: BTreeSet<&'a str>,
    /// See [`shared_last_level`].
    pub has_shared_last_level: bool,
}

impl Clues<'_> {
    /// Why apps may know the folder by another name than the one that it gets.
    pub fn doubt_about(&self, place: &str, name: &str) -> Option<&'static str> {
        let has = |file| has(self.root, place, file);
        let is_subscribed = self.subscriptions.contains(name);
        if format::has_slash(place) && self.namespace.is_none_or(|it| it.separator() == '/') {
            Some("since it has a slash. Give its server's --separator")
        } else if is_inbox(place) {
            None
        } else if format::may_have_other_escapes(place) {
            Some("if its server has another listescape_char than \\. A pass over IMAP can tell")
        } else if self.layout == Layout::Unknown && has(INDEX_LOG) {
            Some("if its server has LAYOUT=fs. A pass over IMAP can tell")
        } else if self.has_shared_last_level && !is_subscribed && has(UID_LIST) {
            Some("if its server has DIRNAME=. A pass over IMAP can tell")
        } else if !is_subscribed && self.may_have_dots_between_levels(place, name) {
            Some("if its server has LAYOUT=imapdir. A pass over IMAP can tell")
        } else {
            None
        }
    }

    /// That layout is Maildir++ without the leading dots, and INBOX has a directory of its own.
    fn may_have_dots_between_levels(&self, place: &str, name: &str) -> bool {
        let nested = name.replace('.', &SEPARATOR.to_string());
        let is_flat = || self.places.iter().all(|it| !it.contains('/'));
        place.find('.').is_some_and(|at| at > 0)
            && self.places.contains(INBOX)
            && (self.subscriptions.contains(&nested) || is_flat())
    }
}

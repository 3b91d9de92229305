//! Logs, shared between all states. Equal logs are one pointer, which stands for the hash chain.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::OnceLock;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    Opening,
    /// Notes the coordinator's record as the active knew it.
    Mark {
        version: u8,
    },
    /// Numbered, so that no two deliveries are alike.
    Mail(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub epoch: u8,
    /// How much of the log was committed when this was written.
    pub commit: u8,
    pub content: Content,
}

struct Link {
    last: Option<(Log, Entry)>,
    length: u8,
    first_child: OnceLock<&'static Link>,
    next_sibling: OnceLock<&'static Link>,
}

impl Link {
    const fn new(last: Option<(Log, Entry)>, length: u8) -> Self {
        Self {
            last,
            length,
            first_child: OnceLock::new(),
            next_sibling: OnceLock::new(),
        }
    }
}

/// Logs are never freed. A search of many million states makes only thousands of them.
#[derive(Clone, Copy)]
pub struct Log(&'static Link);

impl Default for Log {
    fn default() -> Self {
        static EMPTY: Link = Link::new(None, 0);
        Self(&EMPTY)
    }
}

impl Log {
    pub fn with(self, entry: Entry) -> Self {
        let extend = || &*Box::leak(Box::new(Link::new(Some((self, entry)), self.end() + 1)));
        let mut slot = &self.0.first_child;
        loop {
            let child = Self(slot.get_or_init(extend));
            if child.last() == Some(entry) {
                return child;
            }
            slot = &child.0.next_sibling;
        }
    }

    pub fn end(self) -> u8 {
        self.0.length
    }

    pub fn last(self) -> Option<Entry> {
        self.0.last.map(|(_, entry)| entry)
    }

    pub fn epoch(self) -> u8 {
        self.last().map_or(0, |entry| entry.epoch)
    }

    /// The first `end` entries, or all of them if there are fewer.
    pub fn until(mut self, end: u8) -> Self {
        while let Some((parent, _)) = self.0.last.filter(|_| self.end() > end) {
            self = parent;
        }
        self
    }

    pub fn starts_with(self, other: Self) -> bool {
        self.until(other.end()) == other
    }

    pub fn newest_first(self) -> impl Iterator<Item = Entry> {
        std::iter::successors(self.0.last, |(parent, _)| parent.0.last).map(|(_, entry)| entry)
    }

    /// The version in the last mark.
    pub fn mark(self) -> u8 {
        let mark = self.newest_first().find_map(|entry| match entry.content {
            Content::Mark { version } => Some(version),
            _ => None,
        });
        mark.unwrap_or_default()
    }

    pub fn mail(self) -> usize {
        let is_mail = |entry: &Entry| matches!(entry.content, Content::Mail(_));
        self.newest_first().filter(is_mail).count()
    }
}

impl PartialEq for Log {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self.0, other.0)
    }
}

impl Eq for Log {}

impl Hash for Log {
    fn hash<H: Hasher>(&self, state: &mut H) {
        std::ptr::hash(self.0, state);
    }
}

impl fmt::Debug for Log {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = |Entry { epoch, content, .. }| match content {
            Content::Opening => format!("{epoch}:open"),
            Content::Mark { version } => format!("{epoch}:v{version}"),
            Content::Mail(number) => format!("{epoch}:mail{number}"),
        };
        let mut names: Vec<_> = self.newest_first().map(name).collect();
        names.reverse();
        write!(f, "[{}]", names.join(" "))
    }
}

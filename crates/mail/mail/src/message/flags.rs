//! Checking flags, and editing them.

use std::borrow::Cow;
use std::collections::HashSet;

use crate::job::{Result, Stop};
use crate::schema::Edit;
use crate::{FlagEdit, Flags};

/// Of one message, with a space after each. They fit on a line that any client can read.
pub(crate) const MAX_KEYWORDS_BYTES: usize = 32 << 10;
const SYSTEM: u8 = Flags::SEEN | Flags::ANSWERED | Flags::FLAGGED | Flags::DELETED | Flags::DRAFT;

impl Edit {
    pub fn new(kind: FlagEdit, flags: &Flags) -> Result<Self> {
        checked(flags).map(|flags| Self { kind, flags })
    }

    /// Whether it could take a message, its account or the disk over a limit on keywords.
    pub fn can_overflow(&self) -> bool {
        self.kind != FlagEdit::Remove && !self.flags.keywords.is_empty()
    }

    /// What it costs for each message, in the units of a meter.
    pub fn work(&self) -> usize {
        self.flags.keywords.len() / 4
    }

    /// `None` if nothing changes. A keyword that stays keeps its place and its spelling.
    pub fn apply(&self, old: &Flags) -> Option<Flags> {
        let Flags { system, keywords } = &self.flags;
        let mut new = old.clone();
        new.system = match self.kind {
            FlagEdit::Add => old.system | system,
            FlagEdit::Remove => old.system & !system,
            FlagEdit::Replace => *system,
        };
        if self.kind != FlagEdit::Add {
            let (named, keeps_named) = (folded(keywords), self.kind == FlagEdit::Replace);
            (new.keywords).retain(|it| named.contains(&*fold(it)) == keeps_named);
        }
        if self.kind != FlagEdit::Remove {
            add_keywords(&mut new.keywords, keywords);
        }
        (new != *old).then_some(new)
    }
}

/// The flags as they are stored, with no keyword twice.
pub(crate) fn checked(flags: &Flags) -> Result<Flags> {
    check_size(flags)?;
    let is_odd = |c: char| c.is_control() || c.is_whitespace();
    let is_bad = |keyword: &String| keyword.is_empty() || keyword.contains(is_odd);
    if flags.system & !SYSTEM != 0 || flags.keywords.iter().any(is_bad) {
        return Err(Stop::invalid("a flag is neither a system flag nor a word"));
    }
    let (system, mut keywords) = (flags.system, Vec::new());
    add_keywords(&mut keywords, &flags.keywords);
    Ok(Flags { system, keywords })
}

pub(crate) fn check_size(flags: &Flags) -> Result<()> {
    if flags.keyword_bytes() > MAX_KEYWORDS_BYTES {
        let why = format!("a message has at most {MAX_KEYWORDS_BYTES} bytes of keywords");
        return Err(Stop::over_limit(why));
    }
    Ok(())
}

pub(crate) fn add_keywords<'k>(list: &mut Vec<String>, more: impl IntoIterator<Item = &'k String>) {
    let mut known = None;
    let is_new = |it: &&'k String| known.get_or_insert_with(|| folded(list)).insert(fold(it));
    let new = Vec::from_iter(more.into_iter().filter(is_new).cloned());
    list.extend(new);
}

fn folded(keywords: &[String]) -> HashSet<Cow<'_, str>> {
    keywords.iter().map(|it| fold(it)).collect()
}

fn fold(keyword: &str) -> Cow<'_, str> {
    // Without an early end, so that the compiler looks at many bytes at once.
    match (keyword.bytes()).fold(false, |has_capital, it| {
        has_capital | it.is_ascii_uppercase()
    }) {
        true => keyword.to_ascii_lowercase().into(),
        false => keyword.into(),
    }
}

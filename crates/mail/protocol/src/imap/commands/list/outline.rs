//! Decides which names a LIST returns, and with what attributes.
//!
//! The store lists only folders and subscriptions, each followed by those under it. An ancestor that
//! is neither is dealt with along with its first descendant, so it takes no memory.

use candor_mail::{ListedName, SEPARATOR, Uses};

use super::levels::Levels;
use super::pattern::Patterns;
use crate::imap::syntax::{List, ListCriteria, ListForm, USES};

/// A listed name, with what is known of it and of its ancestors.
pub struct Row {
    pub listed: ListedName,
    level: usize,
    /// The ancestors above this level have come with an earlier row.
    first_level: usize,
    is_selected: bool,
    matching: Levels,
    below: Below,
}

/// The levels that have such a descendant, in this row or a later one.
#[derive(Clone, Copy, Default)]
struct Below {
    folder: Levels,
    selected: Levels,
    /// Selected, but matching no pattern.
    hidden: Levels,
}

/// One response.
pub struct Line<'a> {
    pub name: &'a str,
    pub attributes: Vec<&'static str>,
    /// It has a subscribed descendant, and the client has asked to know.
    pub has_child_info: bool,
}

impl Row {
    /// Rows are made from the last to the first. `next` is the one that was made before.
    pub fn new(
        listed: ListedName,
        next: Option<&mut Self>,
        patterns: &Patterns,
        criteria: ListCriteria,
    ) -> Self {
        let mut below = Below::default();
        if let Some(next) = next {
            let pairs = (listed.name.split(SEPARATOR)).zip(next.listed.name.split(SEPARATOR));
            next.first_level = pairs.take_while(|(ours, theirs)| ours == theirs).count();
            below = Below {
                folder: next.below.folder.only_above(next.first_level),
                selected: next.below.selected.only_above(next.first_level),
                hidden: next.below.hidden.only_above(next.first_level),
            };
        }
        let level = listed.name.matches(SEPARATOR).count();
        let matching = patterns.matching_levels(&listed.name);
        let is_wanted = match criteria.subscribed {
            true => listed.is_subscribed,
            false => listed.is_folder,
        };
        let is_selected = is_wanted && !(criteria.special_use && listed.uses == Uses::NONE);
        for (is_such, levels) in [
            (listed.is_folder, &mut below.folder),
            (is_selected, &mut below.selected),
            (is_selected && !matching.has(level), &mut below.hidden),
        ] {
            if is_such {
                *levels = levels.with_all_above(level);
            }
        }
        Self {
            listed,
            level,
            first_level: 0,
            is_selected,
            matching,
            below,
        }
    }

    /// Whether it is a folder that is returned for its own sake.
    pub fn has_status(&self) -> bool {
        self.listed.is_folder && self.is_selected && self.matching.has(self.level)
    }

    /// The row's own name comes last.
    pub fn lines<'a>(&'a self, command: &'a List) -> impl Iterator<Item = Line<'a>> + Send {
        let name = &self.listed.name;
        let ends = name.match_indices(SEPARATOR).map(|(end, _)| end);
        (ends.chain([name.len()]).enumerate())
            .skip(self.first_level)
            .filter(|&(level, _)| self.is_returned(level, command))
            .map(|(level, end)| Line {
                name: &name[..end],
                attributes: self.attributes(level, command),
                has_child_info: command.form == ListForm::Extended
                    && command.criteria.recursive_match
                    && self.below.selected.has(level),
            })
    }

    fn is_returned(&self, level: usize, command: &List) -> bool {
        let criteria = command.criteria;
        // Without these, a client that goes down level by level would not find what lies under it.
        let is_needed = match command.form {
            ListForm::Basic => self.below.folder.has(level),
            _ if criteria.recursive_match || criteria == ListCriteria::default() => {
                self.below.hidden.has(level)
            }
            _ => false,
        };
        self.matching.has(level) && (is_needed || level == self.level && self.is_selected)
    }

    fn attributes(&self, level: usize, command: &List) -> Vec<&'static str> {
        let own = Some(&self.listed).filter(|_| level == self.level);
        let is_folder = own.is_some_and(|it| it.is_folder);
        let is_subscribed = own.is_some_and(|it| it.is_subscribed);
        let mut attributes = Vec::new();
        match command.form {
            // Here it means that the name is not subscribed.
            ListForm::Lsub if !is_subscribed => return vec!["\\Noselect"],
            ListForm::Basic if !is_folder => attributes.push("\\Noselect"),
            ListForm::Extended if !is_folder => attributes.push("\\NonExistent"),
            _ => {}
        }
        if is_subscribed && command.returns_subscribed {
            attributes.push("\\Subscribed");
        }
        if command.form != ListForm::Lsub {
            attributes.push(match self.below.folder.has(level) {
                true => "\\HasChildren",
                false => "\\HasNoChildren",
            });
        }
        let is_its = |uses| own.is_some_and(|it| it.uses.has(uses));
        attributes.extend(USES.iter().filter(|it| is_its(it.0)).map(|it| it.1));
        attributes
    }
}

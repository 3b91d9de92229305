//! LIST with its options (RFC 5258, 5819 and 6154), LSUB, and the uses that CREATE may name.

use candor_mail::Uses;

use super::command::{bounded_name, name, status_items};
use super::cursor::Cursor;
use super::{Malformed, Name, Parsed, StatusItem};

/// `\All` and `\Flagged` are missing, because they name folders that only show others' mail.
pub const USES: [(Uses, &str); 5] = [
    (Uses::ARCHIVE, "\\Archive"),
    (Uses::DRAFTS, "\\Drafts"),
    (Uses::JUNK, "\\Junk"),
    (Uses::SENT, "\\Sent"),
    (Uses::TRASH, "\\Trash"),
];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct List {
    pub form: ListForm,
    pub criteria: ListCriteria,
    pub reference: Name,
    pub patterns: Vec<Name>,
    pub returns_subscribed: bool,
    /// Empty unless STATUS is to be returned.
    pub status: Vec<StatusItem>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ListForm {
    Basic,
    /// It has options, or its patterns are in parentheses.
    Extended,
    Lsub,
}

/// Which names are wanted. With none of these, it is those of folders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ListCriteria {
    pub subscribed: bool,
    pub special_use: bool,
    pub recursive_match: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Create {
    pub name: Name,
    /// `None` if one of them is not among [`USES`].
    pub uses: Option<Uses>,
}

impl List {
    pub(super) fn parse(cursor: &mut Cursor) -> Parsed<Self> {
        let (mut form, mut criteria) = (ListForm::Basic, ListCriteria::default());
        if cursor.eat_text(" (") {
            form = ListForm::Extended;
            criteria = ListCriteria::parse(cursor)?;
        }
        let (reference, mut patterns) = (name(cursor)?, Vec::new());
        cursor.space()?;
        if cursor.peek() == Some(b'(') {
            form = ListForm::Extended;
            cursor.each_in_list(|cursor| pattern(cursor).map(|it| patterns.push(it)))?;
        } else {
            patterns.push(pattern(cursor)?);
        }
        let (mut returns_subscribed, mut status) = (criteria.subscribed, Vec::new());
        if cursor.eat_text(" RETURN (") {
            form = ListForm::Extended;
            rest_of_options(cursor, |cursor| {
                match cursor.atom()?.to_ascii_uppercase().as_str() {
                    "SUBSCRIBED" => returns_subscribed = true,
                    "STATUS" => status = status_items(cursor)?,
                    // These are returned anyway.
                    "CHILDREN" | "SPECIAL-USE" => {}
                    _ => return Err(Malformed("Unknown return option")),
                }
                Ok(())
            })?;
        }
        Ok(Self {
            form,
            criteria,
            reference,
            patterns,
            returns_subscribed,
            status,
        })
    }

    pub(super) fn parse_lsub(cursor: &mut Cursor) -> Parsed<Self> {
        let reference = name(cursor)?;
        cursor.space()?;
        let pattern = pattern(cursor)?;
        Ok(Self {
            form: ListForm::Lsub,
            criteria: ListCriteria {
                subscribed: true,
                special_use: false,
                // RFC 3501 wants the parents of the subscriptions that this wildcard stops short of.
                recursive_match: pattern.0.contains(&b'%'),
            },
            reference,
            patterns: vec![pattern],
            returns_subscribed: false,
            status: Vec::new(),
        })
    }
}

impl ListCriteria {
    fn parse(cursor: &mut Cursor) -> Parsed<Self> {
        let mut criteria = Self::default();
        rest_of_options(cursor, |cursor| {
            match cursor.atom()?.to_ascii_uppercase().as_str() {
                "SUBSCRIBED" => criteria.subscribed = true,
                "SPECIAL-USE" => criteria.special_use = true,
                "RECURSIVEMATCH" => criteria.recursive_match = true,
                // No folder is remote.
                "REMOTE" => {}
                _ => return Err(Malformed("Unknown selection option")),
            }
            Ok(())
        })?;
        match criteria.recursive_match && !criteria.subscribed {
            true => Err(Malformed("RECURSIVEMATCH needs SUBSCRIBED")),
            false => Ok(criteria),
        }
    }
}

impl Create {
    pub(super) fn parse(cursor: &mut Cursor) -> Parsed<Self> {
        let (name, mut uses) = (name(cursor)?, Some(Uses::NONE));
        if !cursor.eat_text(" ()") && cursor.eat_text(" (USE (") {
            rest_of_options(cursor, |cursor| {
                cursor.expect(b'\\', "A use starts with a backslash")?;
                let word = cursor.atom()?;
                let known = USES
                    .iter()
                    .find(|(_, it)| it[1..].eq_ignore_ascii_case(word));
                uses = uses.zip(known).map(|(uses, (more, _))| uses.with(*more));
                Ok(())
            })?;
            cursor.expect(b')', "Expected a closing parenthesis")?;
        }
        Ok(Self { name, uses })
    }
}

fn pattern(cursor: &mut Cursor) -> Parsed<Name> {
    bounded_name(cursor.string()?.into_owned())
}

/// A list that may be empty, after its opening parenthesis.
fn rest_of_options(
    cursor: &mut Cursor,
    option: impl FnMut(&mut Cursor) -> Parsed<()>,
) -> Parsed<()> {
    if cursor.peek() != Some(b')') {
        cursor.each(option)?;
    }
    cursor.expect(b')', "Expected a closing parenthesis")
}

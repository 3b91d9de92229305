//! Listing and reading the messages of one folder, which others may be changing.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use candor_mail::{Flags, InternalDate, ModSeq, Uid, UidValidity};
use candor_protocol::imap::spelling::{SYSTEM_FLAGS, parse_date};

use super::ImapSource;
use super::connection::require_ok;
use super::login::command;
use super::response::{Response, Value, number, printable};
use crate::source::{MAX_LISTED_MESSAGES, find, is_keyword};
use crate::{Error, Listing, Mail, Result, Summary};
use crate::{Omission, Omitted};

/// A listing that an expunge has crossed may not add up.
const LISTING_TRIES: usize = 3;
const MAX_LEFT_OUT: usize = 16;

pub(super) struct Opened {
    pub uid_validity: UidValidity,
    uid_next: Option<Uid>,
    highest_modseq: Option<ModSeq>,
    messages: u32,
}

/// The items of a FETCH response. An unasked one has only some.
#[derive(Default)]
struct Fetched {
    uid: Option<Uid>,
    modseq: Option<ModSeq>,
    flags: Option<Flags>,
    date: Option<InternalDate>,
    bytes: Option<u64>,
    content: Option<Bytes>,
}

impl ImapSource {
    pub(super) async fn examine(&mut self, name: &str) -> Result<Opened> {
        let (mut validity, mut uid_next, mut modseq, mut messages) = (None, None, None, None);
        let note = |response| {
            match response {
                Response::Status(status) => match &status.code[..] {
                    [code, value] if code == "UIDVALIDITY" => validity = number(value.as_bytes()),
                    [code, value] if code == "UIDNEXT" => uid_next = number(value.as_bytes()),
                    [code, value] if code == "HIGHESTMODSEQ" => modseq = number(value.as_bytes()),
                    _ => {}
                },
                Response::Data(values) => match &values[..] {
                    [count, word] if word.is("EXISTS") => messages = count.number(),
                    _ => {}
                },
                Response::Continue => {}
            }
            Ok(())
        };
        let has_modseqs = self.offered.contains("CONDSTORE") || self.offered.contains("QRESYNC");
        let lines = command(
            "EXAMINE",
            &[name],
            if has_modseqs { " (CONDSTORE)" } else { "" },
        );
        let lines = Vec::from_iter(lines.iter().map(Vec::as_slice));
        self.connection.run("EXAMINE", &lines, note).await?;
        let lacks = |what| Error::protocol(format!("it opened a folder without a valid {what}"));
        let validity = validity.filter(|&it| it > 0);
        self.validity = UidValidity(validity.ok_or_else(|| lacks("UIDVALIDITY"))?);
        Ok(Opened {
            uid_validity: self.validity,
            uid_next: uid_next.filter(|&it| it > 0).map(Uid),
            highest_modseq: modseq.filter(|&it| has_modseqs && it > 0).map(ModSeq),
            messages: messages.ok_or_else(|| lacks("EXISTS"))?,
        })
    }

    pub(super) async fn list_messages(&mut self, name: &str) -> Result<Listing> {
        let mut tries_left = LISTING_TRIES;
        loop {
            let opened = self.examine(name).await?;
            let listing = self.list_opened(&opened).await?;
            let (listed, announced) = (listing.messages.len(), opened.messages as usize);
            tries_left -= 1;
            // Without a UIDNEXT, mail that came meanwhile is listed too.
            if listed == announced || (listed > announced && opened.uid_next.is_none()) {
                return Ok(listing);
            }
            // If it has just as few when it is opened again, the others were expunged.
            if listed < announced && self.has_only(name, &listing).await? {
                return Ok(listing);
            }
            if tries_left == 0 {
                return Err(Error::protocol(format!(
                    "it announced {announced} messages, but listed {listed}"
                )));
            }
        }
    }

    /// Whether the listing lacks none of the UIDs below its UIDNEXT, by a count of them all.
    async fn has_only(&mut self, name: &str, listing: &Listing) -> Result<bool> {
        let (announced, mut uids) = (self.examine(name).await?.messages, BTreeSet::new());
        if announced > 0 {
            let note = |fetched: Fetched| {
                uids.extend(fetched.uid);
                check_count(uids.len())
            };
            self.fetch("1:* (UID)", &mut BTreeSet::new(), note).await?;
        }
        let is_listed = |&uid: &Uid| listing.find(uid).is_some();
        Ok(self.validity == listing.uid_validity
            && uids.len() >= announced as usize
            && uids.range(..listing.uid_next).all(is_listed))
    }

    async fn list_opened(&mut self, opened: &Opened) -> Result<Listing> {
        let (mut all, mut left_out) = (BTreeMap::<Uid, Fetched>::new(), BTreeSet::new());
        let has_modseqs = opened.highest_modseq.is_some();
        if opened.messages > 0 {
            let modseq = if has_modseqs { " MODSEQ" } else { "" };
            let items = format!("1:* (UID FLAGS INTERNALDATE RFC822.SIZE{modseq})");
            let note = |new: Fetched| {
                if let Some(uid) = new
                    .uid
                    .filter(|&uid| opened.uid_next.is_none_or(|next| uid < next))
                {
                    let known = all.entry(uid).or_default();
                    known.modseq = new.modseq.or(known.modseq);
                    known.flags = new.flags.or(known.flags.take());
                    known.date = new.date.or(known.date);
                    known.bytes = new.bytes.or(known.bytes);
                }
                check_count(all.len())
            };
            self.fetch(&items, &mut left_out, note).await?;
        }
        let summary = |(uid, it): (Uid, Fetched)| {
            Some(Summary {
                uid,
                modseq: it.modseq.or((!has_modseqs).then_some(ModSeq(0)))?,
                flags: it.flags?,
                date: it.date?,
                bytes: it.bytes?,
            })
        };
        let messages = Vec::from_iter(all.into_iter().filter_map(summary));
        let after_last = Uid(messages
            .last()
            .map_or(1, |last| last.uid.0.saturating_add(1)));
        Ok(Listing {
            uid_validity: opened.uid_validity,
            uid_next: opened.uid_next.unwrap_or(after_last),
            highest_modseq: opened.highest_modseq,
            messages,
            left_out,
            only_keywords: None,
            passed_over: Default::default(),
        })
    }

    pub(super) async fn read_messages(&mut self, wanted: &[Summary]) -> Result<Vec<Mail>> {
        let (mut mails, is_exact) = (BTreeMap::new(), !self.has_inexact_sizes);
        let note = |fetched: Fetched| {
            let summary = fetched.uid.and_then(|uid| find(wanted, uid));
            // Some servers give an empty string for a message that has been expunged.
            if let Some((summary, content)) = summary.cloned().zip(fetched.content)
                && (!content.is_empty() || summary.bytes == 0)
            {
                let (uid, listed, sent) = (summary.uid.0, summary.bytes, content.len() as u64);
                if is_exact && sent < listed {
                    return Err(Error::protocol(format!(
                        "it listed UID {uid} with {listed} bytes, but sent {sent} \
                         (if it only estimates sizes, give --inexact-sizes)"
                    )));
                }
                mails.insert(summary.uid, Mail { summary, content });
            }
            Ok(())
        };
        let runs = wanted.chunk_by(|a, b| a.uid.0 + 1 == b.uid.0);
        let runs = runs.map(|run| match run {
            [first, .., last] => format!("{}:{}", first.uid.0, last.uid.0),
            only => only[0].uid.0.to_string(),
        });
        let items = format!("{} (UID BODY.PEEK[])", Vec::from_iter(runs).join(","));
        self.fetch(&items, &mut BTreeSet::new(), note).await?;
        Ok(mails.into_values().collect())
    }

    async fn fetch(
        &mut self,
        arguments: &str,
        left_out: &mut BTreeSet<Omission>,
        mut on_fetched: impl FnMut(Fetched) -> Result<()> + Send,
    ) -> Result<()> {
        let from = self.validity.0;
        let note = |response| match response {
            Response::Data(values) if values.get(1).is_some_and(|it| it.is("FETCH")) => {
                let items = values.get(2).and_then(Value::list);
                let fetched = items.and_then(|items| parse_fetched(items, left_out));
                on_fetched(fetched.ok_or_else(|| Error::protocol("a FETCH response is malformed"))?)
            }
            Response::Status(status) => match &status.code[..] {
                [code, value] if code == "UIDVALIDITY" => match number(value.as_bytes()) {
                    Some(to) if to != from => Err(Error::ValidityChanged { from, to }),
                    _ => Ok(()),
                },
                _ => Ok(()),
            },
            _ => Ok(()),
        };
        let command = format!("UID FETCH {arguments}");
        match self.connection.try_run(&[command.as_bytes()], note).await? {
            // The caller finds out what is missing, and whether it is really gone.
            status if status.code == ["EXPUNGEISSUED"] => Ok(()),
            status => require_ok("FETCH", status),
        }
    }
}

fn check_count(messages: usize) -> Result<()> {
    match messages > MAX_LISTED_MESSAGES {
        true => Err(Error::Unsupported("it has too many messages".into())),
        false => Ok(()),
    }
}

fn parse_fetched(items: &[Value], left_out: &mut BTreeSet<Omission>) -> Option<Fetched> {
    let (mut fetched, (pairs, [])) = (Fetched::default(), items.as_chunks()) else {
        return None;
    };
    for [name, value] in pairs {
        match &name.bytes()?.to_ascii_uppercase()[..] {
            _ if value.is("NIL") => {}
            b"UID" => {
                fetched.uid = Some(Uid(value
                    .number()
                    .filter(|uid| (1..u32::MAX).contains(uid))?))
            }
            b"MODSEQ" => fetched.modseq = Some(ModSeq(value.list()?.first()?.number()?)),
            b"FLAGS" => fetched.flags = Some(parse_flags(value.list()?, left_out)?),
            b"INTERNALDATE" => fetched.date = Some(parse_date(value.bytes()?)?),
            b"RFC822.SIZE" => fetched.bytes = Some(value.number()?),
            b"BODY[]" => match value {
                Value::String(content) => fetched.content = Some(content.clone()),
                _ => return None,
            },
            _ => {}
        }
    }
    Some(fetched)
}

fn parse_flags(values: &[Value], left_out: &mut BTreeSet<Omission>) -> Option<Flags> {
    let mut flags = Flags::default();
    for value in values.iter().filter(|it| !it.is("\\Recent")) {
        let word = value.bytes()?;
        match SYSTEM_FLAGS.iter().find(|(_, name)| value.is(name)) {
            Some((bit, _)) => flags.system |= bit,
            None if is_keyword(word) => flags.keywords.push(str::from_utf8(word).ok()?.into()),
            None if left_out.len() >= MAX_LEFT_OUT => {}
            None => {
                _ = left_out.insert(Omitted::Content.of(format!("the flag {}", printable(word))))
            }
        }
    }
    Some(flags)
}

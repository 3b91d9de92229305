//! LIST and LSUB.
//!
//! The store only hands over the names. The patterns are matched here, where taking long keeps
//! nobody else waiting.

mod levels;
mod outline;
mod pattern;

use std::time::Duration;

use candor_mail::{
    Answer, Folder, INBOX, ListedName, MAX_DESCRIBED, NAMES_STARTING_LEVEL, Operation, Query,
};
use tokio::time::sleep;

use super::status::put_status;
use crate::imap::connection::Connection;
use crate::imap::descriptions;
use crate::imap::names::{decoded, put_listed};
use crate::imap::outcome::{Done, Failure, Outcome};
use crate::imap::output::Output;
use crate::imap::search_budget::Pace;
use crate::imap::syntax::{List, ListForm, Name, StatusItem};
use crate::imap::user::User;
use crate::imap::view::View;
use crate::{MailService, Transport};
use outline::Row;
use pattern::{MAX_PATTERN_BYTES, Patterns};

/// About ten times what reading it takes, so that an account which lists many names over and over
/// leaves its database mostly free.
const REST_FOR_A_NAME: Duration = Duration::from_micros(2);

pub async fn list(
    connection: &mut Connection<impl Transport>,
    user: &User<impl MailService>,
    view: Option<&mut View>,
    command: List,
) -> Outcome {
    let out = &mut connection.out;
    if command.form == ListForm::Basic && command.patterns.iter().all(|it| it.0.is_empty()) {
        put_listed(out, "LIST", &["\\Noselect"], "");
        out.put("\r\n");
        return Ok(Done::Plainly);
    }
    let settings = connection.settings.clone();
    let mut pace = Pace::new(&settings.searches, &user.account);
    // The automaton is large, so it is not kept while the store is asked.
    let start = stored_start(&compile(&command, out)?, out);
    let mut names = names(out, user, view, &command, start, &mut pace).await?;
    if !out.namespace().prefix().is_empty() {
        // All the others are under the prefix, which may be under INBOX.
        names.sort_by_key(|it| it.name != INBOX);
        (names.iter_mut()).for_each(|it| it.name = out.namespace().path(&it.name));
    }
    let mut memory = pace.memory();
    let bytes = names.iter().map(|it| size_of::<Row>() + it.name.len());
    memory.claim(bytes.sum())?;
    let patterns = compile(&command, out)?;
    let mut rows = Vec::with_capacity(names.len());
    for listed in names.into_iter().rev() {
        pace.step().await?;
        let row = Row::new(listed, rows.last_mut(), &patterns, command.criteria);
        rows.push(row);
    }
    // A slow reader may keep the rest for a long time.
    drop(patterns);
    rows.reverse();
    respond(connection, user, &command, &rows, pace).await
}

/// What the stored name of every match starts with, unless that is nothing.
fn stored_start(patterns: &Patterns, out: &Output) -> Option<String> {
    let start = patterns.start().strip_prefix(&out.namespace().path(""))?;
    (!start.is_empty()).then(|| start.to_owned())
}

/// An account with many has one such read at the store, however many sessions ask.
async fn names(
    out: &mut Output,
    user: &User<impl MailService>,
    view: Option<&mut View>,
    command: &List,
    start: Option<String>,
    pace: &mut Pace<'_>,
) -> Result<Vec<ListedName>, Failure> {
    let with_subscriptions = command.criteria.subscribed || command.returns_subscribed;
    let query = |even_if_many| {
        Operation::Query(Query::Names {
            with_subscriptions,
            even_if_many,
        })
    };
    let first = match (command.form, start) {
        (ListForm::Lsub, _) => Operation::Query(Query::Subscribed),
        (_, Some(start)) if user.service.level() >= NAMES_STARTING_LEVEL => {
            Operation::Query(Query::NamesStarting {
                start,
                with_subscriptions,
            })
        }
        _ => query(false),
    };
    match user.ask_watching(first, view, out).await? {
        Answer::Names(names) => return Ok(names),
        Answer::ManyNames => pace.take_turn().await?,
        other => return Err(Failure::unexpected(other)),
    }
    let read_and_rest = async {
        match user.ask(query(true)).await? {
            Answer::Names(names) => {
                sleep(REST_FOR_A_NAME * names.len() as u32).await;
                Ok(names)
            }
            other => Err(Failure::unexpected(other)),
        }
    };
    pace.wait_for(read_and_rest).await
}

fn compile(command: &List, out: &Output) -> Result<Patterns, Failure> {
    let Name(reference) = &command.reference;
    let bytes = |Name(pattern): &Name| reference.len() + pattern.len() + 1;
    if command.patterns.iter().map(bytes).sum::<usize>() > MAX_PATTERN_BYTES {
        return Err(Failure::No("LIMIT", "The patterns are too long"));
    }
    let mut patterns = Patterns::default();
    for Name(pattern) in command.patterns.iter().filter(|it| !it.0.is_empty()) {
        // One that is badly encoded is no error. It just matches nothing.
        if let Ok(pattern) = decoded(&Name([&reference[..], pattern].concat()), out) {
            patterns.add(&out.namespace().to_path(&pattern));
        }
    }
    Ok(patterns)
}

async fn respond(
    connection: &mut Connection<impl Transport>,
    user: &User<impl MailService>,
    command: &List,
    rows: &[Row],
    mut pace: Pace<'_>,
) -> Outcome {
    let verb = match command.form {
        ListForm::Lsub => "LSUB",
        _ => "LIST",
    };
    let has_status = |row: &&Row| !command.status.is_empty() && row.has_status();
    let mut undescribed = rows.iter().filter(has_status).peekable();
    let mut described = Vec::new().into_iter().peekable();
    for row in rows {
        if undescribed
            .peek()
            .is_some_and(|&next| std::ptr::eq(next, row))
        {
            let batch = undescribed.by_ref().take(MAX_DESCRIBED);
            let namespace = connection.out.namespace();
            let stored = |row: &Row| namespace.stored(&namespace.show_path(&row.listed.name));
            let names = batch.filter_map(stored).collect();
            let folders = pace
                .wait_for(describe(user, names, &command.status))
                .await?;
            described = folders.into_iter().peekable();
        }
        let out = &mut connection.out;
        for line in row.lines(command) {
            put_listed(out, verb, &line.attributes, line.name);
            if line.has_child_info {
                out.put(" (\"CHILDINFO\" (\"SUBSCRIBED\"))");
            }
            out.put("\r\n");
        }
        // A folder that has gone since it was listed has no STATUS, as RFC 5819 allows.
        let is_its =
            |(folder, _): &(Folder, u64)| out.namespace().path(&folder.name) == row.listed.name;
        if let Some((folder, salt)) = described.next_if(is_its) {
            put_status(
                out,
                user,
                &connection.settings,
                (&folder, salt),
                &command.status,
            );
        }
        pace.wait_for(connection.make_room()).await?;
    }
    Ok(Done::Plainly)
}

async fn describe(
    user: &User<impl MailService>,
    names: Vec<String>,
    items: &[StatusItem],
) -> Result<Vec<(Folder, u64)>, Failure> {
    let query = descriptions::query(names, descriptions::needs_salts(items));
    descriptions::unpack(user.ask(query).await?)
}

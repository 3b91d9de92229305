use candor_mail::{FlagEdit, Flags, ModSeq};

use super::account::{self, Credentials, QuotaCommand};
use super::cursor::{Cursor, is_atom_byte};
use super::list::{Create, List};
use super::{Announced, Append, flags, resync};
use super::{Fetch, Malformed, Numbering, Parsed, Search, Select, SequenceSet, Target};
use crate::imap::enabled::Enabled;

const MAX_TAG_BYTES: usize = 128;
const MAX_NAME_BYTES: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    Capability,
    Noop,
    Logout,
    StartTls,
    Compress,
    /// With the client for whom the peer says that it speaks, and its app.
    Id((Option<std::net::IpAddr>, Option<Box<str>>)),
    Login(Credentials),
    Quota(QuotaCommand),
    List(List),
    Namespace,
    Folder(FolderChange),
    Select(Select),
    Status(Name, Vec<StatusItem>),
    Append(Append),
    Enable(Enabled),
    Idle,
    Check,
    Close,
    Unselect,
    Expunge(Option<Target>),
    Fetch(Fetch),
    Store(Store),
    Search(Search),
    Copy(Target, Name),
    Move(Target, Name),
}

/// A folder's name as the client spelled it. Its encoding is the session's business.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Name(pub Vec<u8>);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FolderChange {
    Create(Create),
    Delete(Name),
    Rename { from: Name, to: Name },
    Subscribe(Name),
    Unsubscribe(Name),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StatusItem {
    AppendLimit,
    Messages,
    Recent,
    UidNext,
    UidValidity,
    Unseen,
    HighestModSeq,
    Deleted,
    Size,
    MailboxId,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Store {
    pub target: Target,
    pub unchanged_since: Option<ModSeq>,
    pub edit: FlagEdit,
    pub silent: bool,
    pub flags: Flags,
}

fn take_tag<'a>(cursor: &mut Cursor<'a>) -> Option<&'a [u8]> {
    let tag = cursor.take_while(|byte| byte != b'+' && (is_atom_byte(byte) || byte == b']'));
    let is_whole = matches!(cursor.peek(), None | Some(b' '));
    (is_whole && (1..=MAX_TAG_BYTES).contains(&tag.len())).then_some(tag)
}

/// Even a malformed command usually has a tag that its answer can carry.
pub fn tag(text: &[u8]) -> Option<&[u8]> {
    take_tag(&mut Cursor::new(text))
}

/// Whether the literal announced at the end of `text` is a message, rather than an argument.
pub fn awaits_message(text: &[u8]) -> bool {
    let mut cursor = Cursor::new(text);
    take_tag(&mut cursor).is_some()
        && cursor.eat_text(" APPEND ")
        && cursor.string().is_ok()
        && cursor.eat(b' ')
}

/// Whether `text` begins as a search with SAVE, however it goes on.
pub fn saves_result(text: &[u8]) -> bool {
    let cursor = &mut Cursor::new(text);
    take_tag(cursor);
    cursor.eat_text(" UID");
    (cursor.eat_text(" SEARCH RETURN ") || cursor.eat_text(" SORT RETURN "))
        && super::query::return_options(cursor).is_ok_and(|returns| returns.save)
}

/// `text` is a command with its tag and its literals, but without its last line break.
pub fn parse(text: &[u8]) -> Parsed<Command> {
    let cursor = &mut Cursor::new(text);
    let tag = take_tag(cursor).ok_or(Malformed("A command must start with a tag"))?;
    cursor.expect(b' ', "Expected a command after the tag")?;
    let mut command = match cursor.eat_text("UID ") {
        true => message_command(cursor.keyword().as_bytes(), cursor, Numbering::Uid)?,
        false => command(cursor)?,
    };
    cursor.end()?;
    if let Command::Search(search) = &mut command {
        search.tag = tag.to_vec();
    }
    Ok(command)
}

fn command(cursor: &mut Cursor) -> Parsed<Command> {
    Ok(match cursor.keyword().as_bytes() {
        b"CAPABILITY" => Command::Capability,
        b"NOOP" => Command::Noop,
        b"LOGOUT" => Command::Logout,
        b"STARTTLS" => Command::StartTls,
        b"COMPRESS" if cursor.eat_text(" DEFLATE") => Command::Compress,
        b"COMPRESS" => return Err(Malformed("The only compression is DEFLATE")),
        b"IDLE" => Command::Idle,
        b"CHECK" => Command::Check,
        b"ENABLE" => Command::Enable(resync::extensions(cursor)?),
        b"CLOSE" => Command::Close,
        b"UNSELECT" => Command::Unselect,
        b"EXPUNGE" => Command::Expunge(None),
        b"LOGIN" => Command::Login(Credentials::Given {
            user: string(cursor)?,
            password: string(cursor)?,
        }),
        b"AUTHENTICATE" => Command::Login(account::authenticate(cursor)?),
        b"ID" => Command::Id(account::id(cursor)?),
        b"GETQUOTA" => Command::Quota(QuotaCommand::Get(string(cursor)?)),
        b"GETQUOTAROOT" => Command::Quota(QuotaCommand::GetRoot(name(cursor)?)),
        b"SETQUOTA" => Command::Quota(account::set_quota(cursor)?),
        b"LIST" => Command::List(List::parse(cursor)?),
        b"LSUB" => Command::List(List::parse_lsub(cursor)?),
        b"NAMESPACE" => Command::Namespace,
        b"CREATE" => Command::Folder(FolderChange::Create(Create::parse(cursor)?)),
        b"DELETE" => Command::Folder(FolderChange::Delete(name(cursor)?)),
        b"RENAME" => Command::Folder(FolderChange::Rename {
            from: name(cursor)?,
            to: name(cursor)?,
        }),
        b"SUBSCRIBE" => Command::Folder(FolderChange::Subscribe(name(cursor)?)),
        b"UNSUBSCRIBE" => Command::Folder(FolderChange::Unsubscribe(name(cursor)?)),
        word @ (b"SELECT" | b"EXAMINE") => {
            Command::Select(resync::select(name(cursor)?, word == b"EXAMINE", cursor)?)
        }
        b"STATUS" => Command::Status(name(cursor)?, status_items(cursor)?),
        b"APPEND" => Command::Append(Append {
            folder: name(cursor)?,
            first: Announced::parse(cursor)?,
        }),
        word => message_command(word, cursor, Numbering::Sequence)?,
    })
}

/// The commands that have a UID form.
fn message_command(word: &[u8], cursor: &mut Cursor, numbering: Numbering) -> Parsed<Command> {
    let target = |cursor: &mut Cursor| {
        cursor.space()?;
        SequenceSet::parse(cursor).map(|set| Target { numbering, set })
    };
    Ok(match word {
        b"FETCH" => {
            let target = target(cursor)?;
            cursor.space()?;
            Command::Fetch(Fetch::parse(cursor, target)?)
        }
        b"SEARCH" | b"SORT" | b"THREAD" => Command::Search(Search::parse(word, cursor, numbering)?),
        b"STORE" => Command::Store(store(target(cursor)?, cursor)?),
        b"COPY" => Command::Copy(target(cursor)?, name(cursor)?),
        b"MOVE" => Command::Move(target(cursor)?, name(cursor)?),
        b"EXPUNGE" => Command::Expunge(Some(target(cursor)?)),
        _ => return Err(Malformed("Unknown command")),
    })
}

fn string(cursor: &mut Cursor) -> Parsed<Vec<u8>> {
    cursor.space()?;
    Ok(cursor.string()?.into_owned())
}

pub(super) fn name(cursor: &mut Cursor) -> Parsed<Name> {
    bounded_name(string(cursor)?)
}

pub(super) fn bounded_name(bytes: Vec<u8>) -> Parsed<Name> {
    match bytes.len() {
        0..=MAX_NAME_BYTES => Ok(Name(bytes)),
        _ => Err(Malformed("The folder name is too long")),
    }
}

pub(super) fn status_items(cursor: &mut Cursor) -> Parsed<Vec<StatusItem>> {
    cursor.space()?;
    let mut items = Vec::new();
    cursor.each_in_list(|cursor| {
        let item = match cursor.keyword().as_bytes() {
            b"APPENDLIMIT" => StatusItem::AppendLimit,
            b"MESSAGES" => StatusItem::Messages,
            b"RECENT" => StatusItem::Recent,
            b"UIDNEXT" => StatusItem::UidNext,
            b"UIDVALIDITY" => StatusItem::UidValidity,
            b"HIGHESTMODSEQ" => StatusItem::HighestModSeq,
            b"UNSEEN" => StatusItem::Unseen,
            b"DELETED" => StatusItem::Deleted,
            b"MAILBOXID" => StatusItem::MailboxId,
            b"SIZE" => StatusItem::Size,
            _ => return Err(Malformed("Unknown STATUS item")),
        };
        if !items.contains(&item) {
            items.push(item);
        }
        Ok(())
    })?;
    Ok(items)
}

fn store(target: Target, cursor: &mut Cursor) -> Parsed<Store> {
    let unchanged_since = resync::unchanged_since(cursor)?;
    cursor.space()?;
    let edit = if cursor.eat(b'+') {
        FlagEdit::Add
    } else if cursor.eat(b'-') {
        FlagEdit::Remove
    } else {
        FlagEdit::Replace
    };
    let silent = match cursor.keyword().as_bytes() {
        b"FLAGS" => false,
        b"FLAGS.SILENT" => true,
        _ => return Err(Malformed("Expected FLAGS, +FLAGS or -FLAGS")),
    };
    cursor.space()?;
    Ok(Store {
        target,
        unchanged_since,
        edit,
        silent,
        flags: flags::parse(cursor)?,
    })
}

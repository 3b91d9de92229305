//! Moves tails to the end of their mailbox's stream: from pages of their own, and from shared pages
//! that have a gap. A page that they leave is zeroed, so no byte of mail is ever in two places.

use candor_store::{PAYLOAD_BYTES, ReadPages, WritePages};
use candor_tree::value::Value;
use candor_tree::{KeyRange, Progress, Tree};

use super::{gaps, users_of};
use crate::Address;
use crate::job::meter::{CHANGE_WORK, WriteMeter};
use crate::job::stop::increase;
use crate::job::{Result, Stop};
use crate::schema::keys::{self, Part};
use crate::schema::tails::{Fragment, GAPS, PageUsers, SHARED_PAGE_BYTES, STREAM, Stream, Tail};
use crate::schema::tails::{page_key, users_key};
use crate::schema::{StoredId, StoredMessage, records};

/// In the units of a meter. A usual step then moves up to 16 pages, or looks at 128 messages.
const MOVED_PAGE_WORK: usize = 224;
const STORED_MESSAGE_WORK: usize = 32;
/// A step that moves nothing looks at this many at least, since each step costs a commit and a pause.
const MIN_MESSAGES_PASSED: usize = 32;
/// Bounds the work of emptying a page.
pub(crate) const MAX_PAGE_USERS: usize = 64;
/// A tail in this many is moved whole, though that leaves gaps in other pages.
const MAX_FRAGMENTS: usize = 4;

/// Gaps come first, since they hold deleted mail.
pub(crate) fn step(pages: &mut WriteMeter, owner: &Address, tree: Tree) -> Result<Progress> {
    let mut stream = records::get(pages, tree, STREAM)?.unwrap_or_else(|| Stream::of(owner));
    while stream.gap_bytes > 0 && !pages.is_spent() {
        close_first_gap(pages, tree, &mut stream)?;
    }
    let progress = match stream.gap_bytes {
        0 => pack_new_tails(pages, tree, &mut stream)?,
        _ => Progress::More,
    };
    records::insert(pages, tree, STREAM, &stream)?;
    // Or the next delivery would find it full.
    tree.spill_head(pages)?;
    Ok(progress)
}

/// Moves what else its page holds, and frees that.
fn close_first_gap(pages: &mut WriteMeter, tree: Tree, stream: &mut Stream) -> Result<()> {
    let key = records::first_key(pages, tree, KeyRange::prefix(GAPS))?;
    let key = key.ok_or_else(|| Stop::broken("a counted gap is missing"))?;
    let page = records::require::<Fragment>(pages, tree, &key)?
        .pages()
        .start;
    let users = users_of(pages, tree, page)?;
    if users.is_empty() {
        pages.charge(4 * CHANGE_WORK);
        gaps::free_pages(pages, tree, page..page + 1)?;
        return gaps::forget_page(pages, tree, stream, page);
    }
    pages.charge(MOVED_PAGE_WORK);
    let mut moves = Vec::new();
    for (id, stored) in users {
        let tail = stored.tail.as_ref().expect("it lies in the page");
        let whole = match tail.fragments.len() >= MAX_FRAGMENTS {
            true => Some(take_whole(pages, tree, stream, tail)?),
            false => None,
        };
        moves.push((id, stored, whole));
    }
    let (_, bytes) = take_page(pages, tree, page)?;
    gaps::forget_page(pages, tree, stream, page)?;
    let mut end = StreamEnd::open(pages, tree, stream)?;
    for (id, mut stored, whole) in moves {
        let tail = stored.tail.as_mut().expect("it lies in the page");
        let mut old = std::mem::take(&mut tail.fragments);
        if let Some(whole) = whole {
            old.clear();
            tail.fragments.push(end.append(pages, id, &whole)?);
        }
        for [before, within, after] in old.iter().map(|it| it.split(page)) {
            let part = within.within_page();
            let moved = end.append(pages, id, &bytes[part.start as usize..part.end as usize])?;
            for it in [before, moved, after] {
                it.add_to(&mut tail.fragments);
            }
        }
        records::put(pages, tree, &keys::stored(id, Part::Record), &stored)?;
    }
    end.close(pages, stream)
}

/// Its fragments become gaps.
fn take_whole(
    pages: &mut WriteMeter,
    tree: Tree,
    stream: &mut Stream,
    tail: &Tail,
) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    super::read(pages, tree, tail, 0..tail.length(), &mut bytes)?;
    pages.charge(MOVED_PAGE_WORK);
    (tail.fragments.iter()).try_for_each(|&it| gaps::add(pages, tree, stream, it))?;
    Ok(bytes)
}

fn pack_new_tails(pages: &mut WriteMeter, tree: Tree, stream: &mut Stream) -> Result<Progress> {
    let (mut ids, mut passed) = (Vec::new(), 0);
    let progress = loop {
        let first = StoredId(increase(stream.packed_through, 1)?);
        let rest = keys::stored_range(first, StoredId(u64::MAX));
        let Some(key) = records::first_key(pages, tree, rest)? else {
            break Progress::Done;
        };
        if pages.is_spent() && (!ids.is_empty() || passed >= MIN_MESSAGES_PASSED) {
            break Progress::More;
        }
        passed += 1;
        pages.charge(STORED_MESSAGE_WORK);
        let id = StoredId(u64::from_be_bytes(keys::parse_id(&key)?).max(first.0));
        stream.packed_through = id.0;
        // Without a record, its values only wait to be freed.
        if *key == *keys::stored(id, Part::Record)
            && let Some(page) = Value::new(tree, &keys::stored(id, Part::LastPiece)).tail(pages)?
        {
            pages.charge(MOVED_PAGE_WORK);
            pages.prefetch(page);
            ids.push(id);
        }
    };
    if ids.is_empty() {
        return Ok(progress);
    }
    let mut end = StreamEnd::open(pages, tree, stream)?;
    for id in ids {
        let [key, piece] = [Part::Record, Part::LastPiece].map(|it| keys::stored(id, it));
        let mut stored: StoredMessage = records::require(pages, tree, &key)?;
        let (from, bytes) = Value::new(tree, &piece).take_last_page(pages)?;
        stream.used_bytes = increase(stream.used_bytes, bytes.len() as u64)?;
        let fragments = vec![end.append(pages, id, &bytes)?];
        stored.tail = Some(Tail { from, fragments });
        records::put(pages, tree, &key, &stored)?;
    }
    end.close(pages, stream).map(|()| progress)
}

/// Makes the bytes the whole of a message's last piece. The caller saves the tail in its record.
pub(crate) fn add(
    pages: &mut dyn WritePages,
    (owner, tree): (&Address, Tree),
    id: StoredId,
    bytes: &[u8],
) -> Result<Tail> {
    let mut stream = records::get(pages, tree, STREAM)?.unwrap_or_else(|| Stream::of(owner));
    let mut end = StreamEnd::open(pages, tree, &stream)?;
    let fragments = vec![end.append(pages, id, bytes)?];
    end.close(pages, &mut stream)?;
    stream.used_bytes = increase(stream.used_bytes, bytes.len() as u64)?;
    records::insert(pages, tree, STREAM, &stream)?;
    Ok(Tail { from: 0, fragments })
}

fn take_page(pages: &mut dyn WritePages, tree: Tree, page: u64) -> Result<(PageUsers, Vec<u8>)> {
    let users = records::require(pages, tree, &users_key(page))?;
    records::delete(pages, tree, &users_key(page))?;
    match Value::new(tree, &page_key(page)).take_last_page(pages)? {
        (0, bytes) if bytes.len() == PAYLOAD_BYTES => Ok((users, bytes)),
        _ => Err(Stop::broken("a shared page has the wrong length")),
    }
}

/// The stream's last page, which is out of the tree until this is closed.
struct StreamEnd {
    tree: Tree,
    page: u64,
    users: PageUsers,
    bytes: Vec<u8>,
}

impl StreamEnd {
    fn open(pages: &mut dyn WritePages, tree: Tree, stream: &Stream) -> Result<Self> {
        let (page, filled) = (
            stream.end / SHARED_PAGE_BYTES,
            stream.end % SHARED_PAGE_BYTES,
        );
        let (users, mut bytes) = match filled {
            0 => Default::default(),
            _ => take_page(pages, tree, page)?,
        };
        bytes.truncate(filled as usize);
        Ok(Self {
            tree,
            page,
            users,
            bytes,
        })
    }

    fn offset(&self) -> Result<u64> {
        let start = self.page.saturating_mul(SHARED_PAGE_BYTES);
        increase(start, SHARED_PAGE_BYTES).map(|_| start + self.bytes.len() as u64)
    }

    fn append(
        &mut self,
        pages: &mut dyn WritePages,
        id: StoredId,
        mut bytes: &[u8],
    ) -> Result<Fragment> {
        let (start, length) = (self.offset()?, bytes.len() as u32);
        while !bytes.is_empty() {
            let fitting;
            (fitting, bytes) = bytes.split_at(bytes.len().min(PAYLOAD_BYTES - self.bytes.len()));
            self.bytes.extend_from_slice(fitting);
            if self.users.ids.iter().all(|it| it.0 != id.0) {
                self.users.ids.push(id);
            }
            if self.bytes.len() == PAYLOAD_BYTES || self.users.ids.len() >= MAX_PAGE_USERS {
                self.write_page(pages)?;
            }
        }
        Ok(Fragment { start, length })
    }

    fn write_page(&mut self, pages: &mut dyn WritePages) -> Result<()> {
        self.bytes.resize(PAYLOAD_BYTES, 0);
        records::insert(pages, self.tree, &users_key(self.page), &self.users)?;
        Value::new(self.tree, &page_key(self.page)).create(pages, &self.bytes)?;
        self.page += 1;
        self.users.ids.clear();
        self.bytes.clear();
        Ok(())
    }

    fn close(mut self, pages: &mut dyn WritePages, stream: &mut Stream) -> Result<()> {
        stream.end = self.offset()?;
        match self.bytes.is_empty() {
            true => Ok(()),
            false => self.write_page(pages),
        }
    }
}

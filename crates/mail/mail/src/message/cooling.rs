//! A database's part in cooling: listing large messages, noting their objects, and freeing their pages.

use bytes::Bytes;
use candor_pack::{Span, unpacked_bytes};
use candor_store::{Epoch, ReadPages, WritePages};
use candor_tree::value::{CHUNK_BYTES, Value};
use candor_tree::{KeyRange, Progress, Tree};

use crate::account::graveyard;
use crate::account::mailbox::Mailbox;
use crate::job::stop::unless_damaged;
use crate::job::{Result, Stop};
use crate::message::{stored, uploads};
use crate::request::receipts;
use crate::schema::keys::{self, Part};
use crate::schema::{Cooling, Entry, StoredId, StoredMessage, level, records};
use crate::{Address, Answer, Body, BodyId, ColdAnswer, ColdChange, ColdQuery, ColdStep};
use crate::{COLD_LEVEL, HOT_START_BYTES, MAX_UNCOOLED_BYTES, PIECE_BYTES};
use crate::{ObjectName, Refusal, Temperature, tails};

const MAX_SCANNED_KEYS: usize = 512;
/// Each may take a page that is not in memory.
const MAX_LISTED_BODIES: usize = 48;
/// It says that pages have been freed. Both trees have it, since either may be made anew if a page is lost.
const HAS_COOLED: &[u8] = &[70];
const SHARED_TREES: [Tree; 2] = [receipts::TREE, graveyard::TREE];

/// It does not wait for a long change, each of whose steps leaves every stored message whole.
pub(crate) fn query(
    pages: &mut dyn ReadPages,
    address: &Address,
    query: &ColdQuery,
) -> Result<Answer> {
    let find = |pages: &mut dyn ReadPages| -> Result<Mailbox> {
        Ok(Mailbox::find(pages, address)?.ok_or(Refusal::NoSuchAccount)?)
    };
    let answer = match *query {
        ColdQuery::HasCooled => ColdAnswer::HasCooled(has_cooled(pages)?),
        ColdQuery::Bodies {
            ref from,
            saved_by_unix_seconds,
        } => find(pages)?.bodies(pages, from, saved_by_unix_seconds)?,
        ColdQuery::Movable { id, object, offset } => {
            let (tree, id, record) = find(pages)?.body_in_pages(pages, id, object)?;
            let (start, end) = (
                hot_start(&record).packed,
                packed_bytes(pages, tree, id, &record)?,
            );
            let from = start.saturating_add(offset).min(end);
            let (wanted, mut piece) = (
                from..end.min(from.saturating_add(PIECE_BYTES as u64)),
                Vec::new(),
            );
            stored::read_packed(pages, tree, (id, &record), wanted, &mut piece)?;
            ColdAnswer::Movable {
                piece: piece.into(),
                total_bytes: end.saturating_sub(start),
            }
        }
        ColdQuery::Secure {
            folder,
            uid,
            ref range,
        } => {
            find(pages)?;
            let mailbox = Mailbox::open_beside(pages, address, None)?;
            let entry = mailbox.entry_for_content(pages, folder, uid)?;
            match stored::cold_range(pages, mailbox.tree()?, &entry, range.clone())? {
                Some(needs) => ColdAnswer::Needs(needs),
                None => return Ok(Answer::Done),
            }
        }
    };
    Ok(Answer::Cold(Box::new(answer)))
}

fn has_cooled(pages: &mut dyn ReadPages) -> Result<bool> {
    for tree in SHARED_TREES {
        let found = tree.get(pages, HAS_COOLED).map(|it| it.is_some());
        if unless_damaged(found.map_err(Stop::from))? == Some(true) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// It changes no entry, so no MODSEQ or EMAILID.
pub(crate) fn apply(
    pages: &mut dyn WritePages,
    address: &Address,
    change: &ColdChange,
    epoch: Epoch,
) -> Result<()> {
    if !level::allows(pages, COLD_LEVEL)? {
        return Err(Stop::invalid("no mail is cooled before `upgrade finish`"));
    }
    // In another epoch the same id may be another message's.
    if change.epoch != epoch {
        return Err(Refusal::NoSuchMessage.into());
    }
    let mailbox = Mailbox::open(pages, address)?;
    let (tree, id, mut record) = mailbox.body_in_pages(pages, change.id, change.object)?;
    match change.step {
        ColdStep::NoteUpload(object, uploaded_unix_seconds) => {
            let HotStart { bytes, packed } = hot_start(&record);
            let movable = packed_bytes(pages, tree, id, &record)?.saturating_sub(packed);
            if object.bytes != movable || movable == 0 {
                return Err(Stop::invalid("the object does not fit the message"));
            }
            record.cooling = Some(Cooling {
                object,
                uploaded_unix_seconds,
                hot_bytes: bytes,
                hot_packed_bytes: packed,
                is_cold: false,
            });
            records::put(pages, tree, &keys::stored(id, Part::Record), &record)
        }
        ColdStep::FreePages(uploaded) => {
            let cooling = (record.cooling).filter(|it| it.uploaded_unix_seconds == uploaded);
            let cooling = cooling.ok_or(Refusal::NoSuchMessage)?;
            for shared in SHARED_TREES {
                if shared.get(pages, HAS_COOLED)?.is_none() {
                    shared.put(pages, HAS_COOLED, &[])?;
                }
            }
            free_pages(pages, (address, tree), (id, record), cooling)
        }
    }
}

/// The start of the message becomes its tail, and so shares a page with others.
fn free_pages(
    pages: &mut dyn WritePages,
    (owner, tree): (&Address, Tree),
    (id, mut record): (StoredId, StoredMessage),
    mut cooling: Cooling,
) -> Result<()> {
    let (wanted, mut start) = (0..cooling.hot_packed_bytes, Vec::new());
    stored::read_packed(pages, tree, (id, &record), wanted, &mut start)?;
    let [key, last_piece] = [Part::Record, Part::LastPiece].map(|it| keys::stored(id, it));
    // At once, so that packing finds no page of it.
    let chunks = PIECE_BYTES / CHUNK_BYTES;
    if Value::new(tree, &last_piece).delete(pages, chunks)? == Progress::More {
        return Err(Stop::broken("a message's last piece is too long"));
    }
    if let Some((upload, _)) = record.uploaded.take() {
        uploads::release(pages, tree, upload)?;
    }
    let old_tail = record.tail.take();
    records::put(pages, tree, &key, &record)?;
    tails::release(pages, tree, &old_tail)?;
    record.tail = Some(tails::packing::add(pages, (owner, tree), id, &start)?);
    cooling.is_cold = true;
    record.cooling = Some(cooling);
    records::put(pages, tree, &key, &record)?;
    // Or the next delivery would find it full.
    Ok(tree.spill_head(pages)?)
}

/// The whole blocks that stay in pages. The prefix stays too, and is not counted.
struct HotStart {
    bytes: u64,
    packed: u64,
}

fn hot_start(record: &StoredMessage) -> HotStart {
    let span = Span::covering(record.blocks.iter().copied(), 0..HOT_START_BYTES, u64::MAX);
    HotStart {
        bytes: unpacked_bytes(&span.blocks, span.packed.end).unwrap_or(0),
        packed: span.packed.end,
    }
}

/// Of a message that still has its pages.
fn packed_bytes(
    pages: &mut dyn ReadPages,
    tree: Tree,
    id: StoredId,
    record: &StoredMessage,
) -> Result<u64> {
    let last_piece = match &record.tail {
        Some(tail) => tail.from.saturating_add(tail.length()),
        None => (Value::new(tree, &keys::stored(id, Part::LastPiece)).length(pages)?).unwrap_or(0),
    };
    Ok(last_piece.saturating_add(record.uploaded.map_or(0, |it| it.1)))
}

impl Mailbox<'_> {
    /// Refuses unless its record names just that object, and the pages are not freed.
    fn body_in_pages(
        &self,
        pages: &mut dyn ReadPages,
        id: BodyId,
        object: Option<ObjectName>,
    ) -> Result<(Tree, StoredId, StoredMessage)> {
        let tree = self.tree.filter(|_| self.inbox.0 == id.inbox);
        let (tree, id) = (tree.ok_or(Refusal::NoSuchMessage)?, StoredId(id.stored));
        let record: Option<StoredMessage> =
            records::get(pages, tree, &keys::stored(id, Part::Record))?;
        let is_as_named = |it: &StoredMessage| {
            it.cooling.map(|it| it.object.name) == object && it.cold().is_none()
        };
        let record = record.filter(is_as_named).ok_or(Refusal::NoSuchMessage)?;
        Ok((tree, id, record))
    }

    /// Only entries know a message's age. Only the stored messages, whose keys follow theirs, include
    /// what is hidden, held or in the outbox.
    fn bodies(&self, pages: &mut dyn ReadPages, from: &[u8], saved_by: u64) -> Result<ColdAnswer> {
        let (mut bodies, mut next) = (Vec::<Body>::new(), None);
        if let Some(tree) = self.tree {
            let (first, end) = keys::ENTRIES_AND_STORED;
            let range = KeyRange::new(from.max(first).min(end)..end);
            let found = records::keys(pages, tree, range, MAX_SCANNED_KEYS + 1)?;
            let mut looked_up = 0;
            for (place, key) in found.iter().enumerate() {
                // A listing with both kinds could show a message as it was before its upload.
                let is_other_kind = key.first() != found[0].first();
                if place == MAX_SCANNED_KEYS || looked_up == MAX_LISTED_BODIES || is_other_kind {
                    next = Some(Bytes::copy_from_slice(key));
                    break;
                }
                if key.starts_with(first) {
                    let entry: Entry = records::require(pages, tree, key)?;
                    if entry.bytes > MAX_UNCOOLED_BYTES && entry.saved_unix_seconds <= saved_by {
                        looked_up += 1;
                        let body = self.hot_body(pages, &entry)?;
                        bodies.extend(body.filter(|it| !bodies.contains(it)));
                    }
                } else if keys::value_of(key).is_none() {
                    let body = self.body_with_object(pages, key)?;
                    looked_up += usize::from(body.is_some());
                    bodies.extend(body);
                }
            }
        }
        Ok(ColdAnswer::Bodies {
            bodies,
            next,
            mail_bytes: self.header.bytes,
        })
    }

    fn hot_body(&self, pages: &mut dyn ReadPages, entry: &Entry) -> Result<Option<Body>> {
        let key = keys::stored(entry.stored, Part::Record);
        let record: StoredMessage = records::require(pages, self.tree()?, &key)?;
        let has_more = entry.bytes > record.prefix.len() as u64 + hot_start(&record).bytes;
        Ok((record.cooling.is_none() && has_more).then_some(Body {
            id: self.body_id(entry.stored.0),
            temperature: Temperature::Hot,
            message_bytes: entry.bytes,
        }))
    }

    fn body_with_object(&self, pages: &mut dyn ReadPages, key: &[u8]) -> Result<Option<Body>> {
        let record: StoredMessage = records::require(pages, self.tree()?, key)?;
        let Some(cooling) = record.cooling else {
            return Ok(None);
        };
        let packed = (cooling.hot_packed_bytes).saturating_add(cooling.object.bytes);
        let bytes = unpacked_bytes(&record.blocks, packed).unwrap_or(0);
        Ok(Some(Body {
            id: self.body_id(u64::from_be_bytes(keys::parse_id(key)?)),
            temperature: match cooling.is_cold {
                true => Temperature::Cold(cooling.object),
                false => Temperature::Uploaded(cooling.object, cooling.uploaded_unix_seconds),
            },
            message_bytes: bytes.saturating_add(record.prefix.len() as u64),
        }))
    }

    fn body_id(&self, stored: u64) -> BodyId {
        let inbox = self.inbox.0;
        BodyId { inbox, stored }
    }
}

//! Adding several messages, as one long change unless they are few and came in one call.
//!
//! The first transaction makes every check and claims every upload, so that nothing can refuse the
//! batch or be reclaimed under it. Each later step copies some messages out of the spool. That
//! writes short messages twice, but leaves each with pages of its own, which go when it does.

use bytes::Bytes;
use candor_store::{ReadPages, WritePages};
use candor_tree::value::Value;
use candor_tree::{Progress, Tree};

use super::second;
use crate::CallId;
use crate::account::disk_space;
use crate::account::limits;
use crate::account::mailbox::Mailbox;
use crate::folder::folder_edit::FolderEdit;
use crate::folder::marks::Mark;
use crate::folder::validity;
use crate::job::meter::{CHANGE_WORK, Meter, WriteMeter};
use crate::job::{Result, Stop, Stride, Time};
use crate::message::{flags, stored, uploads};
use crate::schema::{Advance, Batch, Charge, Task, keys};
use crate::{
    Answer, BatchMessage, MAX_BATCH_BYTES, MAX_BLOCKS, MAX_SPOOLED_MESSAGE_BYTES,
    MAX_STRUCTURE_BYTES, NewBatch, NewMessage, PIECE_BYTES, Uid, check_batch_size,
};

/// The first message may have one however short it is.
const MAX_UPLOADS: usize = 1 + (MAX_BATCH_BYTES / MAX_SPOOLED_MESSAGE_BYTES) as usize;

/// A batch within both of these takes one step.
const SMALL_BATCH_BYTES: usize = 256 << 10;
const WORK_OF_LARGEST_ENTRY: usize = 512;
const MAX_KEYWORDS_OF_BRIEF_BATCH: usize = 32;

/// Whether a batch that came in one call costs little more than one message of its size. Its bodies go
/// to fresh pages, of which only their own bytes are logged. Each keyword may touch another page.
fn is_brief(new: &NewBatch, stride: Stride) -> bool {
    let keywords = new.messages.iter().flat_map(|it| &it.flags.keywords);
    new.messages.len() * 4 * CHANGE_WORK <= stride.records()
        && new.messages.iter().skip(1).all(|it| it.uploaded.is_none())
        && keywords.count() <= MAX_KEYWORDS_OF_BRIEF_BATCH
}

impl Batch {
    /// `None` if it has become a long change.
    pub fn begin(
        pages: &mut dyn WritePages,
        mut mailbox: Mailbox,
        (folder, new): (&str, &NewBatch),
        id: CallId,
        (now, stride): (Time, Stride),
    ) -> Result<Option<Answer>> {
        let is_small = new.end_of_spool.len() <= SMALL_BATCH_BYTES
            && new.messages.len() * WORK_OF_LARGEST_ENTRY <= stride.records();
        let (is_beside, is_whole) = (mailbox.holding.is_some(), new.spool.1 == 0);
        let is_second = !(is_whole && is_small) && second::may_begin(pages, &mailbox)?;
        let is_at_once = is_beside && !is_second;
        if is_at_once && !is_whole {
            return Err(Stop::Unfinished);
        }
        let (batch, bytes) = Self::claim(pages, &mut mailbox, folder, new)?;
        let is_brief = is_whole && !mailbox.header.has_long_change && is_brief(new, stride);
        if is_at_once || is_brief {
            let meter = match is_brief {
                true => Meter::without_limit(pages),
                false => Meter::with_stride(pages, stride),
            };
            return (batch.add_at_once(meter, mailbox, &new.end_of_spool)).map(Some);
        }
        let (tree, (spool, uploaded)) = (mailbox.tree()?, new.spool);
        uploads::extend(pages, tree, spool, uploaded, &new.end_of_spool, now)?;
        uploads::claim(pages, tree, spool, spooled_bytes(&batch.messages))?;
        let task = Task::Append(batch);
        match is_second {
            true => second::begin(pages, mailbox, id, task, bytes)?,
            false => super::put_off(pages, mailbox, id, task, Advance::admitted(bytes))?,
        }
        Ok(None)
    }

    /// Also gives how much the batch will add to the disk.
    fn claim(
        pages: &mut dyn WritePages,
        mailbox: &mut Mailbox,
        folder: &str,
        new: &NewBatch,
    ) -> Result<(Self, u64)> {
        let messages = checked(new)?;
        let count = messages.len() as u64;
        let folder = mailbox.folder_named(pages, folder)?;
        mailbox.check_room(&folder, count, count)?;
        let (mut charge, mut body_bytes) = (Charge::default(), new.end_of_spool.len() as u64);
        for message in &messages {
            charge.mail_bytes += message.bytes();
            charge.overhead_bytes +=
                limits::overhead_bytes(message.structure_bytes, &message.flags);
            body_bytes += limits::stored_bytes(message.last_piece_bytes.into());
        }
        mailbox.require_room(charge)?;
        let disk_bytes = body_bytes + charge.overhead_bytes;
        disk_space::require(pages, disk_bytes)?;
        let tree = mailbox.ensure_tree(pages)?;
        for (upload, bytes) in messages.iter().filter_map(|message| message.uploaded) {
            uploads::claim(pages, tree, upload, bytes)?;
        }
        let batch = Self {
            folder: folder.id,
            modseq: folder.next_modseq()?,
            first: folder.next_uid(),
            spool: new.spool.0,
            messages,
        };
        Ok((batch, disk_bytes))
    }

    /// It waits if one step is not enough. Its whole `spool` is in the call.
    fn add_at_once(
        &self,
        mut pages: WriteMeter,
        mut mailbox: Mailbox,
        spool: &Bytes,
    ) -> Result<Answer> {
        match self.add_some(&mut pages, &mut mailbox, Some(spool))? {
            Progress::Done => self.answer(&mut pages, &mailbox),
            Progress::More => Err(Stop::Unfinished),
        }
    }

    pub fn step(&self, pages: &mut WriteMeter, mailbox: &mut Mailbox) -> Result<Progress> {
        self.add_some(pages, mailbox, None)
    }

    fn add_some(
        &self,
        pages: &mut WriteMeter,
        mailbox: &mut Mailbox,
        spool: Option<&Bytes>,
    ) -> Result<Progress> {
        let (tree, folder) = (mailbox.tree()?, mailbox.folder(pages, self.folder)?);
        let last = self
            .first
            .0
            .checked_add(self.messages.len().saturating_sub(1) as u32);
        let last = last
            .filter(|&it| it < u32::MAX)
            .ok_or_else(|| Stop::broken("a batch has too few UIDs"))?;
        let added = mailbox
            .marked(pages, &folder, Mark::Present, self.first.0..=last)?
            .len();
        let (done, left) = (self.messages.split_at_checked(added as usize))
            .ok_or_else(|| Stop::broken("a folder has changed under a batch"))?;
        let mut edit = FolderEdit::new(tree, folder, self.modseq);
        let (mut offset, mut progress) = (spooled_bytes(done), Progress::Done);
        let step_end = offset + PIECE_BYTES as u64;
        for (index, message) in left.iter().enumerate() {
            let is_too_long = offset + u64::from(message.last_piece_bytes) > step_end;
            if index > 0 && (pages.is_spent() || is_too_long) {
                progress = Progress::More;
                break;
            }
            pages.charge(2 * CHANGE_WORK + message.flags.keywords.len());
            let new = self.unspool(pages, (tree, spool), message, &mut offset)?;
            let mut entry = mailbox.store(pages, &new, message.flags.clone(), self.modseq)?;
            let uid = Uid(self.first.0 + (done.len() + index) as u32);
            // A step does not know the count of skips. But no other message is ever in this place.
            entry.id_salt = u64::from(self.folder.0) << u32::BITS | u64::from(uid.0);
            edit.add_as(pages, uid, entry)?;
            if let Some((upload, _)) = message.uploaded {
                uploads::release(pages, tree, upload)?;
            }
        }
        if progress == Progress::Done && spool.is_none() {
            uploads::release(pages, tree, self.spool)?;
        }
        edit.finish(pages, &mut mailbox.header)?;
        mailbox.save(pages)?;
        Ok(progress)
    }

    pub fn answer(&self, pages: &mut dyn ReadPages, mailbox: &Mailbox) -> Result<Answer> {
        Ok(Answer::Appended {
            uid_validity: validity::original(&mailbox.folder(pages, self.folder)?),
            uid: self.first,
        })
    }

    fn unspool(
        &self,
        pages: &mut dyn WritePages,
        (tree, spool): (Tree, Option<&Bytes>),
        message: &BatchMessage,
        offset: &mut u64,
    ) -> Result<NewMessage> {
        let (start, key, mut bytes) = (*offset, keys::upload(self.spool), Vec::new());
        *offset += spooled_bytes(std::slice::from_ref(message));
        match spool {
            Some(spool) => bytes.extend(&spool[start as usize..*offset as usize]),
            None => stored::read_value(pages, Value::new(tree, &key), start..*offset, &mut bytes)?,
        }
        let mut last_piece = Bytes::from(bytes);
        Ok(NewMessage {
            prefix: Bytes::new(),
            uploaded: message.uploaded,
            structure: last_piece.split_off(message.last_piece_bytes as usize),
            last_piece,
            blocks: message.blocks.clone(),
            flags: Default::default(),
            date: message.date,
        })
    }
}

fn spooled_bytes(messages: &[BatchMessage]) -> u64 {
    let bytes = |it: &BatchMessage| u64::from(it.structure_bytes) + u64::from(it.last_piece_bytes);
    messages.iter().map(bytes).sum()
}

fn checked(new: &NewBatch) -> Result<Vec<BatchMessage>> {
    let messages = new.messages.iter();
    check_batch_size(
        messages.len(),
        (messages.clone().map(BatchMessage::bytes)).fold(0, u64::saturating_add),
        messages
            .clone()
            .map(|it| u64::from(it.structure_bytes))
            .sum(),
        messages.clone().map(|it| it.flags.keyword_bytes()).sum(),
    )?;
    let is_too_long = |message: &BatchMessage| {
        message.structure_bytes as usize > MAX_STRUCTURE_BYTES
            || message.last_piece_bytes as usize > PIECE_BYTES
    };
    let spooled = new.spool.1.saturating_add(new.end_of_spool.len() as u64);
    if !(1..=PIECE_BYTES).contains(&new.end_of_spool.len())
        || spooled != spooled_bytes(&new.messages)
        || messages.clone().any(is_too_long)
        || messages.clone().filter_map(|it| it.uploaded).count() > MAX_UPLOADS
        || messages.clone().map(|it| it.blocks.len()).sum::<usize>() > MAX_BLOCKS
    {
        return Err(Stop::invalid("the pieces of a batch do not fit together"));
    }
    let check = |message: &BatchMessage| {
        Ok(BatchMessage {
            flags: flags::checked(&message.flags)?,
            blocks: message.blocks.clone(),
            ..*message
        })
    };
    messages.map(check).collect()
}

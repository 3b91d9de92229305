//! Reads summaries, a reply's worth at a time. One with a damaged page is passed over at once.

use candor_store::ReadPages;
use candor_tree::Tree;
use candor_tree::value::Value;

use super::tree_of;
use crate::account::mailbox::Mailbox;
use crate::job::meter::Meter;
use crate::job::misses::{Misses, unless_missed};
use crate::job::stop::unless_damaged;
use crate::job::{Result, Stop};
use crate::message::stored::read_value;
use crate::schema::summaries::{Kind, StoredSummary, SummaryKey, blocks};
use crate::schema::{FolderState, records};
use crate::{
    Filling, FolderId, MAX_STRIPES_AT_ONCE, SUMMARY_STRIPES, Summaries, Summary, SummaryPart, Uid,
    UidSet,
};

/// A reply ends with the summary that takes it beyond this.
const REPLY_BYTES: u64 = 256 << 10;

pub(super) fn filling(folder: &FolderState) -> Filling {
    Filling(folder.origin.map(|it| (it.transfer, it.modseq)))
}

impl Mailbox<'_> {
    pub fn summaries(
        &self,
        pages: &mut dyn ReadPages,
        folder: FolderId,
        kind: &[u8],
        uids: &UidSet,
        part: &SummaryPart,
    ) -> Result<Summaries> {
        if let SummaryPart::HeadAndStripes(stripes) = part
            && (stripes.len() > MAX_STRIPES_AT_ONCE
                || stripes.iter().any(|&it| usize::from(it) >= SUMMARY_STRIPES))
        {
            return Err(Stop::invalid(
                "too many stripes, or one that no summary has",
            ));
        }
        let (folder, kind) = (self.folder(pages, folder)?, Kind::named(kind));
        let mut answer = Summaries {
            found: Vec::new(),
            next: None,
            filling: Some(filling(&folder)),
        };
        let (Some(tree), Some(first), Some(last)) =
            (tree_of(pages, self.address)?, uids.min(), uids.max())
        else {
            return Ok(answer);
        };
        let mut cursor = tree.forward(blocks(folder.id, first..=last));
        let (mut misses, mut is_waiting, mut reply_bytes) = (Misses::new(pages), false, 0);
        let pages = &mut Meter::new(&mut misses);
        while let Some((key, value)) =
            unless_damaged(cursor.next(pages).map_err(Stop::from))?.flatten()
        {
            let Some(key) = SummaryKey::parse(key) else {
                continue;
            };
            let record = (key
                .is_of(kind)
                .then(|| records::decode::<StoredSummary>(&key.0, value)))
            .transpose()?;
            pages.charge(1);
            let has_advanced = is_waiting || !answer.found.is_empty() || key.block_start() > first;
            if has_advanced && (pages.is_spent() || reply_bytes >= REPLY_BYTES) {
                answer.next = Some(Uid(key.block_start()));
                break;
            }
            let Some(record) = record.filter(|it| !it.uids.is_disjoint(uids)) else {
                continue;
            };
            let read = read(pages, tree, key, record, part, &mut reply_bytes);
            match unless_missed(unless_damaged(read))? {
                Some(unless_lost) => answer.found.extend(unless_lost),
                None => is_waiting = true,
            }
        }
        if is_waiting {
            misses.wait()?;
        }
        Ok(answer)
    }
}

/// It asks for all of its pages, even if the first is not in memory.
fn read(
    pages: &mut dyn ReadPages,
    tree: Tree,
    key: SummaryKey,
    record: StoredSummary,
    part: &SummaryPart,
    reply_bytes: &mut u64,
) -> Result<Summary> {
    let (head, all) = (u64::from(record.head_bytes), u64::from(record.bytes));
    let (start, stripes) = match part {
        SummaryPart::Nothing => (0..0, &[][..]),
        SummaryPart::Whole => (0..all, &[][..]),
        SummaryPart::HeadAndStripes(stripes) => (0..head, &stripes[..]),
    };
    let stripe_bytes = all.saturating_sub(head) / SUMMARY_STRIPES as u64;
    let stripes = (stripes
        .iter()
        .map(|&it| head + u64::from(it) * stripe_bytes))
    .map(|it| it..it + stripe_bytes);
    let (key, mut bytes, mut outcome) = (key.of_bytes(), Vec::new(), Ok(()));
    for range in std::iter::once(start).chain(stripes) {
        *reply_bytes += range.end - range.start;
        outcome = outcome.and(read_value(pages, Value::new(tree, &key), range, &mut bytes));
    }
    outcome.map(|()| Summary {
        uids: record.uids,
        head_bytes: record.head_bytes,
        bytes: bytes.into(),
    })
}

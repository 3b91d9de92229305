//! Reads any range of a part's decoded bytes, without decoding from its start each time.

use std::mem;
use std::ops::Range;

use bytes::Bytes;
use candor_mail::Uid;
use candor_mime::{Decoder, Stretch};

use super::content::Content;
use super::outcome::Failure;
use crate::{MailService, pace};

const BLOCK_BYTES: usize = 32 * 1024;
/// About 14 KB of them, which a session keeps until it decodes another long part.
const MAX_MARKS: u64 = 256;
const LEAST_STRIDE_BYTES: u64 = 64 * 1024;

/// A point from which decoding can go on.
#[derive(Clone, Default)]
struct Mark {
    stretch: usize,
    /// In the message.
    offset: u64,
    decoded_bytes: u64,
    decoder: Decoder,
}

/// What is known of the way through one part. A UID's bytes never change, so it never goes stale.
pub struct Bookmarks {
    uid: Uid,
    path: Vec<u32>,
    /// From the start of the part, a stride apart, as far as it has been decoded.
    spaced: Vec<Mark>,
    /// Before and after the latest block. A client's next partial starts at or between them.
    latest: [Mark; 2],
}

pub struct Decoded<'c, 'a, S> {
    content: &'c mut Content<'a, S>,
    stretches: Vec<Stretch>,
    stride_bytes: u64,
    marks: Bookmarks,
    /// Once it is known.
    pub size: Option<u64>,
}

impl<'c, 'a, S: MailService> Decoded<'c, 'a, S> {
    /// Takes the bookmarks that were `kept`, if they are this part's.
    pub fn new(
        content: &'c mut Content<'a, S>,
        path: &[u32],
        stretches: Vec<Stretch>,
        kept: &mut Option<Box<Bookmarks>>,
    ) -> Self {
        let uid = content.uid();
        let marks = match kept.take_if(|marks| marks.uid == uid && marks.path == path) {
            Some(marks) => *marks,
            None => {
                let start = start_of(&stretches, 0, 0);
                Bookmarks {
                    uid,
                    path: path.to_vec(),
                    latest: [start.clone(), start.clone()],
                    spaced: vec![start],
                }
            }
        };
        let bytes: u64 = stretches
            .iter()
            .map(|it| it.range.end - it.range.start)
            .sum();
        Self {
            content,
            stretches,
            stride_bytes: LEAST_STRIDE_BYTES.max(bytes / MAX_MARKS),
            marks,
            size: None,
        }
    }

    /// A short part is not worth those of a long one.
    pub fn leave_bookmarks(self, kept: &mut Option<Box<Bookmarks>>) {
        if self.marks.spaced.len() > 1 {
            *kept = Some(Box::new(self.marks));
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.content.held_bytes() + size_of_val(&self.stretches[..])
    }

    /// The decoded size, or `limit` if that is less.
    pub async fn reach(&mut self, limit: u64) -> Result<u64, Failure> {
        if let Some(size) = self.size {
            return Ok(size.min(limit));
        }
        Ok(
            match self.next(&mut (limit.saturating_sub(1)..limit)).await? {
                Some(_) => limit,
                None => self.marks.latest[1].decoded_bytes.min(limit),
            },
        )
    }

    /// Takes some bytes off the front of `wanted`. None once it is empty, or at the part's end.
    pub async fn next(&mut self, wanted: &mut Range<u64>) -> Result<Option<Bytes>, Failure> {
        if wanted.is_empty() {
            return Ok(None);
        }
        let known = self.marks.spaced.iter().chain(&self.marks.latest);
        let nearest = known.filter(|mark| mark.decoded_bytes <= wanted.start);
        let nearest = nearest.max_by_key(|mark| (mark.stretch, mark.offset));
        let mut mark = nearest.expect("the first mark is at the start").clone();
        while mark.stretch < self.stretches.len() {
            let before = mark.clone();
            let block = self.step(&mut mark, wanted).await?;
            let furthest = self.marks.spaced.last().expect("there is a first mark");
            if mark.offset.saturating_sub(furthest.offset) >= self.stride_bytes {
                self.marks.spaced.push(mark.clone());
            }
            if mark.decoded_bytes > wanted.start {
                let first = mark.decoded_bytes - block.len() as u64;
                let end = wanted.end.min(mark.decoded_bytes);
                let start = mem::replace(&mut wanted.start, end);
                self.marks.latest = [before, mark];
                let share = (start - first) as usize..(end - first) as usize;
                return Ok(Some(Bytes::from(block).slice(share)));
            }
        }
        self.size = Some(mark.decoded_bytes);
        self.marks.latest[1] = mark;
        Ok(None)
    }

    /// Moves the mark on. Gives the bytes that it has passed, unless they lie before `wanted`.
    async fn step(&mut self, mark: &mut Mark, wanted: &Range<u64>) -> Result<Vec<u8>, Failure> {
        let end = self.stretches[mark.stretch].range.end;
        let mut block = Vec::new();
        if mark.decoder.is_plain() && mark.decoded_bytes < wanted.start {
            let skipped = (end - mark.offset).min(wanted.start - mark.decoded_bytes);
            mark.offset += skipped;
            mark.decoded_bytes += skipped;
        } else {
            // Encoded text is seldom more than half as long again.
            let likely = (wanted.end - mark.decoded_bytes).saturating_mul(3) / 2;
            let ahead = likely.max(BLOCK_BYTES as u64).min(end - mark.offset);
            let mut unread = mark.offset..mark.offset + ahead;
            let bytes = self.content.next(&mut unread, BLOCK_BYTES).await?;
            let bytes = bytes.unwrap_or_default();
            pace::spend(bytes.len()).await;
            mark.decoder.feed(&bytes, &mut block);
            mark.offset = unread.start;
        }
        if mark.offset == end {
            let next = start_of(&self.stretches, mark.stretch + 1, mark.decoded_bytes);
            mem::replace(mark, next).decoder.finish(&mut block);
        }
        mark.decoded_bytes += block.len() as u64;
        Ok(block)
    }
}

fn start_of(stretches: &[Stretch], stretch: usize, decoded_bytes: u64) -> Mark {
    let found = stretches.get(stretch);
    Mark {
        stretch,
        offset: found.map_or(0, |it| it.range.start),
        decoded_bytes,
        decoder: found.map(|it| it.decoder.clone()).unwrap_or_default(),
    }
}

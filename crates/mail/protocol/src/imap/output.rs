//! Gathers responses, so that a command usually costs one write.

use std::io::{self, IoSlice};
use std::time::Duration;

use bytes::Bytes;
use candor_mail::{Flags, ModSeq, Namespace, UidSet};
use tokio::io::{AsyncWrite, AsyncWriteExt};

use super::enabled::Enabled;
use super::syntax::{flags, is_atom_byte};
use crate::alarm::within;

/// All that an idle connection keeps.
const IDLE_BYTES: usize = 2048;
/// Below this, copying costs less than another slice in the write.
const SHARE_FROM_BYTES: usize = 2048;
const MAX_QUOTED_BYTES: usize = 1024;
/// They fit on a line of 8 KB, which any client can read.
const MAX_RANGES_IN_A_LINE: usize = 350;

#[derive(Default)]
pub struct Output {
    /// Kept here because it decides the form of responses.
    pub enabled: Enabled,
    /// For the same reason. Absent if it is the plain one.
    pub own_namespace: Option<Box<Namespace>>,
    text: Vec<u8>,
    /// Pieces of messages, each with its place in `text`. They are written from where they are.
    shared: Vec<(usize, Bytes)>,
    shared_bytes: usize,
    sends: u64,
}

/// A point that the output may be able to go back to.
#[derive(Clone, Copy)]
pub struct Mark {
    text: usize,
    shared: usize,
    shared_bytes: usize,
    sends: u64,
}

impl Output {
    pub fn namespace(&self) -> &Namespace {
        static PLAIN: Namespace = Namespace::PLAIN;
        self.own_namespace.as_deref().unwrap_or(&PLAIN)
    }

    pub fn put(&mut self, text: impl AsRef<[u8]>) -> &mut Self {
        self.text.extend_from_slice(text.as_ref());
        self
    }

    pub fn number(&mut self, number: impl itoa::Integer) -> &mut Self {
        self.put(itoa::Buffer::new().format(number))
    }

    pub fn share(&mut self, bytes: Bytes) {
        if bytes.len() < SHARE_FROM_BYTES {
            self.put(bytes);
        } else {
            self.shared_bytes += bytes.len();
            self.shared.push((self.text.len(), bytes));
        }
    }

    pub fn announce_literal(&mut self, bytes: u64) -> &mut Self {
        self.put("{").number(bytes).put("}\r\n")
    }

    /// Quoted if it can be, and otherwise as a literal.
    pub fn string(&mut self, text: impl AsRef<[u8]>) -> &mut Self {
        let text = text.as_ref();
        // Without an early end, this is done many bytes at a time.
        let is_plain = |byte: &u8| matches!(byte, b' '..=b'~') & !matches!(byte, b'"' | b'\\');
        if text.len() <= MAX_QUOTED_BYTES && text.iter().fold(true, |all, it| all & is_plain(it)) {
            return self.put("\"").put(text).put("\"");
        }
        let is_quotable = |byte: &u8| matches!(byte, b' '..=b'~' | b'\t');
        let is_quotable_utf8 = || {
            text.iter().all(|it| is_quotable(it) || !it.is_ascii()) && str::from_utf8(text).is_ok()
        };
        if text.len() > MAX_QUOTED_BYTES
            || !(text.iter().all(is_quotable) || self.enabled.rev2 && is_quotable_utf8())
        {
            // No string may hold NUL.
            let text = Vec::from_iter(text.split(|&byte| byte == 0)).join("\u{fffd}".as_bytes());
            return self.announce_literal(text.len() as u64).put(text);
        }
        self.text.push(b'"');
        for &byte in text {
            if matches!(byte, b'"' | b'\\') {
                self.text.push(b'\\');
            }
            self.text.push(byte);
        }
        self.put("\"")
    }

    pub fn string_or_nil(&mut self, text: Option<impl AsRef<[u8]>>) -> &mut Self {
        match text {
            Some(text) => self.string(text),
            None => self.put("NIL"),
        }
    }

    pub fn atom_or_string(&mut self, text: &[u8]) -> &mut Self {
        match !text.is_empty() && text.iter().copied().all(is_atom_byte) {
            true => self.put(text),
            false => self.string(text),
        }
    }

    /// Words for people. They may come from elsewhere, and must not be able to end the line.
    pub fn prose(&mut self, text: &str) -> &mut Self {
        let printable = |byte| match byte {
            b' '..=b'~' => byte,
            _ => b'?',
        };
        self.text.extend(text.bytes().map(printable));
        self
    }

    /// Without the parentheses.
    pub fn flag_names(&mut self, system: u8, keywords: &[String]) -> &mut Self {
        let system = flags::SYSTEM.iter().filter(|(bit, _)| system & bit != 0);
        let keywords = keywords.iter().map(String::as_str);
        let mut gap = "";
        for name in system.map(|(_, name)| *name).chain(keywords) {
            self.put(gap).put(name);
            gap = " ";
        }
        self
    }

    pub fn flags_item(&mut self, flags: &Flags, is_recent: bool) -> &mut Self {
        self.put("FLAGS (")
            .flag_names(flags.system, &flags.keywords);
        if is_recent {
            let is_alone = *flags == Flags::default();
            self.put(if is_alone { "\\Recent" } else { " \\Recent" });
        }
        self.put(")")
    }

    pub fn modseq_item(&mut self, modseq: ModSeq) -> &mut Self {
        self.put("MODSEQ (").number(modseq.0).put(")")
    }

    /// A whole untagged OK, with a response code that holds a number.
    pub fn code(&mut self, name: &str, value: impl itoa::Integer, text: &str) {
        self.put("* OK [").put(name).put(" ").number(value);
        self.put("] ").put(text).put("\r\n");
    }

    pub fn highest_modseq(&mut self, modseq: ModSeq) {
        self.code("HIGHESTMODSEQ", modseq.0, "Told up to here");
    }

    /// Spells as many of a set's ranges as suit one line, and gives the last number in them.
    pub fn start_of_set(&mut self, uids: &UidSet) -> u32 {
        self.ranges(uids, MAX_RANGES_IN_A_LINE)
    }

    fn ranges(&mut self, uids: &UidSet, most: usize) -> u32 {
        let (mut iterator, mut gap, mut last) = (uids.iter(), "", 0);
        for range in std::iter::from_fn(|| iterator.next_range()).take(most) {
            self.put(gap).range(*range.start(), *range.end());
            (gap, last) = (",", *range.end());
        }
        last
    }

    pub fn range(&mut self, first: u32, last: u32) -> &mut Self {
        match first == last {
            true => self.number(first),
            false => self.number(first).put(":").number(last),
        }
    }

    /// What `put` would add, for text that is needed many times. It must share nothing.
    pub fn spell(&mut self, put: impl FnOnce(&mut Self)) -> Vec<u8> {
        let start = self.text.len();
        put(self);
        self.text.split_off(start)
    }

    pub fn mark(&self) -> Mark {
        Mark {
            text: self.text.len(),
            shared: self.shared.len(),
            shared_bytes: self.shared_bytes,
            sends: self.sends,
        }
    }

    /// Takes back all that was put since `mark`. False if some of it has been sent.
    pub fn retract(&mut self, mark: Mark) -> bool {
        if mark.sends != self.sends {
            return false;
        }
        self.text.truncate(mark.text);
        self.shared.truncate(mark.shared);
        self.shared_bytes = mark.shared_bytes;
        true
    }

    pub fn unsent_bytes(&self) -> usize {
        self.text.len() + self.shared_bytes
    }

    pub fn held_bytes(&self) -> usize {
        self.text.capacity() + self.shared_bytes
    }

    /// Fails if the client takes nothing for as long as `patience`.
    pub async fn send(
        &mut self,
        stream: &mut (impl AsyncWrite + Unpin),
        patience: Duration,
    ) -> io::Result<()> {
        self.sends += 1;
        if self.shared.is_empty() {
            write_all(stream, &mut [IoSlice::new(&self.text)], patience).await?;
        } else {
            let mut slices = Vec::with_capacity(2 * self.shared.len() + 1);
            let mut done = 0;
            for (place, bytes) in &self.shared {
                slices.extend([IoSlice::new(&self.text[done..*place]), IoSlice::new(bytes)]);
                done = *place;
            }
            slices.push(IoSlice::new(&self.text[done..]));
            write_all(stream, &mut slices, patience).await?;
        }
        self.text.clear();
        self.shared.clear();
        self.shared_bytes = 0;
        within(patience, stream.flush()).await
    }

    /// Gives back the room that a long response needed.
    pub fn shrink(&mut self) {
        self.text.shrink_to(IDLE_BYTES);
        self.shared.shrink_to(4);
    }
}

async fn write_all(
    stream: &mut (impl AsyncWrite + Unpin),
    mut slices: &mut [IoSlice<'_>],
    patience: Duration,
) -> io::Result<()> {
    // Drops empty slices from the front, so that a write of nothing can only mean a failure.
    IoSlice::advance_slices(&mut slices, 0);
    while !slices.is_empty() {
        match within(patience, stream.write_vectored(slices)).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written => IoSlice::advance_slices(&mut slices, written),
        }
    }
    Ok(())
}

/// Spells a set as ranges: `1:3,7`.
pub fn spell_set(uids: &UidSet) -> String {
    let mut out = Output::default();
    out.ranges(uids, usize::MAX);
    String::from_utf8(out.text).expect("ranges are spelled in ASCII")
}

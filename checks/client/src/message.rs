//! Seeded mail. A message can be made again from its number, so checking one needs no stored copy.

use std::f64::consts::TAU;

use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const MEDIAN_BYTES: f64 = 13.0 * 1024.0;
/// Of the sizes' logarithms. With the limits below, the mean comes to about 75 KiB.
const SPREAD: f64 = 2.08;
const MIN_BYTES: f64 = 1024.0;
/// Leaves room under 1 MiB for the last line and boundary.
const MAX_BYTES: f64 = 1023.0 * 1024.0;
const MAX_TEXT_BYTES: usize = 16 << 10;
const ID_FIELD: &str = "Message-ID: <";
const TRACE_FIELDS: [&str; 5] = ["Return-Path:", "Delivered-To:", "Received:", "\t", " "];
const BASE64: &[u8; 64] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
const WORDS: [&str; 24] = [
    "the", "meeting", "of", "invoice", "and", "tomorrow", "please", "we", "report", "thanks.",
    "to", "attached", "your", "order", "is", "quarter", "for", "review", "in", "shipping", "...",
    "will", "agenda", "regards,",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MessageId(pub u64);

#[derive(Clone, Copy)]
pub struct Corpus {
    pub seed: u64,
}

impl Corpus {
    pub fn message(self, id: MessageId, recipient: &str) -> Vec<u8> {
        let mut random = ChaCha8Rng::seed_from_u64(self.seed);
        random.set_stream(id.0);
        let (radius, angle): (f64, f64) = (random.random(), random.random());
        let normal = (-2.0 * (1.0 - radius).ln()).sqrt() * (TAU * angle).cos();
        let size = (MEDIAN_BYTES * (SPREAD * normal).exp()).clamp(MIN_BYTES, MAX_BYTES) as usize;

        let (number, seed) = (id.0, self.seed);
        let mut message = format!(
            "{ID_FIELD}{number}.{seed:x}@example.test>\r\n\
             From: Bench <bench@example.test>\r\nTo: <{recipient}>\r\n\
             Subject: Report {number}\r\nDate: Mon, 4 Jan 2027 12:00:00 +0000\r\n\
             MIME-Version: 1.0\r\nContent-Type: multipart/mixed; boundary=\"=_part\"\r\n\r\n\
             --=_part\r\nContent-Type: text/plain; charset=utf-8\r\n\r\n"
        )
        .into_bytes();
        message.reserve(size);
        while message.len() < size.min(MAX_TEXT_BYTES) {
            for choice in random.random::<[u8; 11]>() {
                message.extend_from_slice(WORDS[usize::from(choice) % WORDS.len()].as_bytes());
                message.push(b' ');
            }
            message.extend_from_slice(b"\r\n");
        }
        if message.len() < size {
            message.extend_from_slice(
                b"--=_part\r\nContent-Type: application/octet-stream\r\n\
                  Content-Transfer-Encoding: base64\r\n\r\n",
            );
        }
        let mut line = [0; 76];
        while message.len() < size {
            random.fill_bytes(&mut line);
            message.extend(line.iter().map(|&byte| BASE64[usize::from(byte % 64)]));
            message.extend_from_slice(b"\r\n");
        }
        message.extend_from_slice(b"--=_part--\r\n");
        message
    }

    /// Which message this is, if it is one for that recipient, byte for byte, behind trace fields.
    pub fn recognise(self, stored: &[u8], recipient: &str) -> Option<MessageId> {
        let (trace, message) = stored.split_at(memchr::memmem::find(stored, ID_FIELD.as_bytes())?);
        let is_trace = |line: &str| TRACE_FIELDS.iter().any(|field| line.starts_with(field));
        let number = message[ID_FIELD.len()..].split(|&it| it == b'.').next()?;
        let id = MessageId(str::from_utf8(number).ok()?.parse().ok()?);
        let is_right = str::from_utf8(trace).ok()?.lines().all(is_trace)
            && message == self.message(id, recipient);
        is_right.then_some(id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CORPUS: Corpus = Corpus { seed: 7 };

    #[test]
    fn sizes_are_those_of_real_mail() {
        let size = |id| CORPUS.message(MessageId(id), "a@b").len();
        let mut sizes: Vec<_> = (0..8000).map(size).collect();
        sizes.sort_unstable();
        assert!((12..15).contains(&(sizes[4000] >> 10)));
        assert!((69..82).contains(&((sizes.iter().sum::<usize>() / 8000) >> 10)));
        assert!(sizes[7999] <= 1 << 20);
    }

    #[test]
    fn only_the_very_bytes_are_recognised() {
        let id = MessageId(3);
        let mut stored = [b"Return-Path: <>\r\n".into(), CORPUS.message(id, "a@b")].concat();
        assert_eq!(CORPUS.recognise(&stored, "a@b"), Some(id));
        assert_eq!(CORPUS.recognise(&stored, "c@b"), None);
        assert_eq!(CORPUS.recognise(&stored[1..], "a@b"), None);
        stored[700] ^= 1;
        assert_eq!(CORPUS.recognise(&stored, "a@b"), None);
    }
}

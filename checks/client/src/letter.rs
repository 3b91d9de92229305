//! Mail for measuring speed: MIME with the sizes and the compressibility of real mail.
//!
//! The median is 13 KiB, the mean 75 KiB, 1% are over 1 MiB, and deflate shrinks the lot 1.6 times.
//! Each letter has a vocabulary of its own and random attachments, so that neither deduplication
//! nor a shared dictionary gains anything beyond the names of the header fields.

use std::f64::consts::TAU;
use std::io::Write;

use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::message::MessageId;

const MEDIAN_BYTES: f64 = 13.0 * 1024.0;
/// Of the sizes' logarithms. It gives both the mean and the tail.
const SPREAD: f64 = 1.88;
const MIN_BYTES: f64 = 1400.0;
const MAX_BYTES: f64 = 16.0 * 1024.0 * 1024.0;
/// The rest is an attachment. This sets the compressibility.
const MAX_TEXT_BYTES: usize = 64 << 10;
const WORDS_A_LINE: usize = 10;
const BASE64_COLUMNS: usize = 76;
const ID_START: &str = "<letter.";
const FIRST_FIELD: &[u8] = b"Message-ID: <letter.";
const TRACE_FIELDS: [&str; 7] = [
    "Return-Path:",
    "Delivered-To:",
    "Received:",
    "X-Cyrus-Session-Id:",
    "X-Sieve:",
    "\t",
    " ",
];
/// About as frequent as in English.
const ALPHABET: &[u8; 32] = b"eeeettaaooiinnsshrrdlcumwfgypbvk";

#[derive(Clone, Copy)]
pub struct Letter {
    pub seed: u64,
    pub id: MessageId,
}

impl Letter {
    /// To within a few lines. Consecutive ids cover the distribution evenly, so that a short run
    /// gets its share of the tail, and no more.
    pub fn approximate_bytes(self) -> usize {
        // The two steps of the R2 low-discrepancy sequence, as fractions of 2^64.
        let [radius, angle] = [0xC13F_A9A9_02A6_328F_u64, 0x91E1_0DA5_C79E_7B1C].map(|step| {
            (step.wrapping_mul(self.id.0.wrapping_add(self.seed)) >> 11) as f64
                / (1_u64 << 53) as f64
        });
        let normal = (-2.0 * (1.0 - radius).ln()).sqrt() * (TAU * angle).cos();
        (MEDIAN_BYTES * (SPREAD * normal).exp()).clamp(MIN_BYTES, MAX_BYTES) as usize
    }

    pub fn write(self) -> Vec<u8> {
        let mut random = ChaCha8Rng::seed_from_u64(self.seed);
        random.set_stream(self.id.0);
        let (size, words) = (self.approximate_bytes(), Vocabulary::new(&mut random));
        let [name, domain, topic, list, host] = std::array::from_fn(|index| words.word(index));
        let (number, token) = (self.id.0, random.next_u64());
        let mut bytes = Vec::with_capacity(size + 1024);
        let _ = write!(
            bytes,
            "Message-ID: {ID_START}{number}.{token:x}@{domain}.test>\r\n\
             Received: from {host}.{domain}.test by mx.example.test with ESMTPS id {token:X};\r\n\
             \tMon, 4 Jan 2027 12:00:00 +0000\r\n\
             From: {name} <{name}@{domain}.test>\r\nTo: <{list}@example.test>\r\n\
             Subject: About {topic} {number}\r\nDate: Mon, 4 Jan 2027 12:00:00 +0000\r\n\
             MIME-Version: 1.0\r\nContent-Type: multipart/mixed; boundary=\"=m{token:x}\"\r\n\r\n\
             --=m{token:x}\r\nContent-Type: multipart/alternative; boundary=\"=a{token:x}\"\r\n\r\n"
        );
        let text_ends = size.min(MAX_TEXT_BYTES);
        let plain_ends = bytes.len() + text_ends / 4;
        for (kind, ends, around) in [
            ("plain", plain_ends, ["", ".\r\n"]),
            ("html", text_ends, ["<p>", "</p>\r\n"]),
        ] {
            let _ = write!(
                bytes,
                "--=a{token:x}\r\nContent-Type: text/{kind}; charset=utf-8\r\n\r\n"
            );
            while bytes.len() < ends {
                bytes.extend_from_slice(around[0].as_bytes());
                words.write_line(&mut random, &mut bytes);
                bytes.extend_from_slice(around[1].as_bytes());
            }
        }
        let _ = write!(bytes, "--=a{token:x}--\r\n");
        if bytes.len() < size {
            let _ = write!(
                bytes,
                "--=m{token:x}\r\nContent-Type: application/pdf\r\n\
                 Content-Disposition: attachment; filename=\"{topic}.pdf\"\r\n\
                 Content-Transfer-Encoding: base64\r\n\r\n"
            );
            write_base64(&mut random, &mut bytes, size);
        }
        let _ = write!(bytes, "--=m{token:x}--\r\n");
        bytes
    }
}

/// What was sent, if only trace fields stand in front of it.
pub fn without_trace(stored: &[u8]) -> Option<&[u8]> {
    let (trace, letter) = stored.split_at(memchr::memmem::find(stored, FIRST_FIELD)?);
    let is_trace = |line: &str| TRACE_FIELDS.iter().any(|field| line.starts_with(field));
    str::from_utf8(trace)
        .ok()?
        .lines()
        .all(is_trace)
        .then_some(letter)
}

/// Which letter this is, or is the envelope of.
pub fn id_in(text: &[u8]) -> Option<MessageId> {
    let from = memchr::memmem::find(text, ID_START.as_bytes())? + ID_START.len();
    let number = text[from..].split(|&byte| byte == b'.').next()?;
    Some(MessageId(str::from_utf8(number).ok()?.parse().ok()?))
}

/// Each word is padded, because copying a fixed length is several times as fast.
struct Vocabulary([([u8; 8], usize); 256]);

impl Vocabulary {
    fn new(random: &mut ChaCha8Rng) -> Self {
        Self(std::array::from_fn(|_| {
            let choices = random.next_u64().to_le_bytes();
            let mut word = choices.map(|choice| ALPHABET[usize::from(choice % 32)]);
            let length = 2 + usize::from(choices[7]) % 6;
            word[length] = b' ';
            (word, length)
        }))
    }

    fn word(&self, index: usize) -> &str {
        let (word, length) = &self.0[index];
        str::from_utf8(&word[..*length]).expect("the alphabet is ASCII")
    }

    fn write_line(&self, random: &mut ChaCha8Rng, bytes: &mut Vec<u8>) {
        let (mut line, mut end) = ([0; WORDS_A_LINE * 8], 0);
        for choice in &random.random::<u128>().to_le_bytes()[..WORDS_A_LINE] {
            let (word, length) = &self.0[usize::from(*choice)];
            line[end..end + 8].copy_from_slice(word);
            end += length + 1;
        }
        bytes.extend_from_slice(&line[..end - 1]);
    }
}

fn write_base64(random: &mut ChaCha8Rng, bytes: &mut Vec<u8>, until: usize) {
    let (from, line_bytes) = (bytes.len(), BASE64_COLUMNS + 2);
    bytes.resize(
        from + until.saturating_sub(from).div_ceil(line_bytes) * line_bytes,
        0,
    );
    let lines = &mut bytes[from..];
    random.fill_bytes(lines);
    // Without a table, so that the compiler does many at once.
    for byte in lines.iter_mut() {
        let digit = *byte % 64;
        let past = |limit: u8, step: u8| u8::from(digit >= limit) * step;
        *byte = digit + b'+' + past(1, 3) + past(12, 7) + past(38, 6);
    }
    for line in lines.chunks_exact_mut(line_bytes) {
        line[BASE64_COLUMNS..].copy_from_slice(b"\r\n");
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    fn letters(count: u64) -> impl Iterator<Item = Vec<u8>> {
        (0..count).map(|id| {
            Letter {
                seed: 7,
                id: MessageId(id),
            }
            .write()
        })
    }

    fn deflated(bytes: &[u8]) -> usize {
        miniz_oxide::deflate::compress_to_vec(bytes, 6).len()
    }

    #[test]
    fn sizes_are_those_of_real_mail() {
        let mut sizes: Vec<_> = letters(20_000).map(|it| it.len()).collect();
        sizes.sort_unstable();
        let (median, mean) = (sizes[10_000], sizes.iter().sum::<usize>() / 20_000);
        let large = sizes.iter().filter(|&&size| size > 1 << 20).count();
        assert!((12_800..13_900).contains(&median), "{median}");
        assert!((72..79).contains(&(mean >> 10)), "{mean}");
        assert!((180..=220).contains(&large), "{large}");
    }

    #[test]
    fn deflate_shrinks_them_as_it_does_real_mail() {
        let sizes = letters(3000).map(|it| (it.len(), deflated(&it)));
        let (before, after) = sizes.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        let ratio = before as f64 / after as f64;
        assert!((1.55..1.65).contains(&ratio), "{ratio}");
    }

    #[test]
    fn one_letter_is_of_no_use_in_storing_another() {
        let small: Vec<_> = letters(600)
            .filter(|it| (6000..16_000).contains(&it.len()))
            .collect();
        let apart: usize = small.iter().map(|it| deflated(it)).sum();
        assert!(deflated(&small.concat()) * 100 > apart * 92);

        let mut seen = HashSet::new();
        for letter in letters(300) {
            let blocks: HashSet<_> = letter.chunks_exact(256).map(<[u8]>::to_vec).collect();
            assert!(blocks.into_iter().all(|block| seen.insert(block)));
        }
    }

    #[test]
    fn attachments_use_the_whole_base64_alphabet_and_nothing_else() {
        let mut bytes = Vec::new();
        write_base64(&mut ChaCha8Rng::seed_from_u64(1), &mut bytes, 10_000);
        let used: HashSet<_> = bytes.into_iter().collect();
        assert_eq!(used.len(), 66);
        assert!(
            used.iter()
                .all(|it| it.is_ascii_alphanumeric() || b"+/\r\n".contains(it))
        );
    }

    #[test]
    fn only_trace_fields_may_stand_in_front() {
        let letter = letters(4).last().unwrap();
        let behind = |front: &str| [front.as_bytes(), &letter].concat();
        assert_eq!(
            without_trace(&behind("Received: a\r\n\tb\r\n")),
            Some(&letter[..])
        );
        assert_eq!(without_trace(&behind("Subject: a\r\n")), None);
        assert_eq!(id_in(&letter), Some(MessageId(3)));
    }
}

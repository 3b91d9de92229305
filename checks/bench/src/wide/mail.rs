//! Years of one person's mail: threads, regular senders, several languages and encodings, and
//! words that are as unevenly common as real ones. The median is about 5 kB.

use std::fmt::Write;

use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// In one message of each [`RARE_EVERY`].
pub const RARE_WORD: &str = "heliotrope";
const RARE_EVERY: u32 = 9973;
const WORDS: f64 = 200_000.0;
const PEOPLE: f64 = 3000.0;
const MONTHS: [&str; 12] = [
    "Jan", "Feb", "Mar", "Apr", "May", "Jun", "Jul", "Aug", "Sep", "Oct", "Nov", "Dec",
];
const MESSAGES_A_DAY: u32 = 30;
/// About as frequent as in English.
const LETTERS: &[u8; 32] = b"eeeettaaooiinnsshrrdlcumwfgypbvk";
const BASE64: &[u8; 64] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";

/// Common words are short.
pub fn word(rank: u32) -> String {
    let bits = twox_hash::XxHash3_64::oneshot(&rank.to_le_bytes());
    let letters = 2 + (rank + 1).ilog2() / 3 + (bits >> 62) as u32;
    (0..letters)
        .map(|it| char::from(LETTERS[(bits >> (5 * it)) as usize % 32]))
        .collect()
}

pub fn message_id(number: u32) -> String {
    format!("<{number}.{}@mail.example.test>", word(1_000_000 + number))
}

/// As SEARCH spells it.
pub fn day(number: u32) -> String {
    let days = number / MESSAGES_A_DAY;
    let month = MONTHS[(days / 28 % 12) as usize];
    format!("{:02}-{month}-{}", 1 + days % 28, 2015 + days / 336)
}

/// Flags, date and literal, as APPEND takes them.
pub fn appended(seed: u64, number: u32, attached_bytes: usize) -> String {
    let flags = match number % 50 {
        0 => "",
        1 => r"\Seen \Flagged",
        2 => r"\Seen $Work",
        3..10 => r"\Seen \Answered",
        _ => r"\Seen",
    };
    let (day, text) = (day(number), message(seed, number, attached_bytes));
    let (minute, bytes) = (number % MESSAGES_A_DAY, text.len());
    format!(" ({flags}) \"{day} 12:{minute:02}:00 +0000\" {{{bytes}+}}\r\n{text}")
}

pub fn message(seed: u64, number: u32, attached_bytes: usize) -> String {
    let mut writer = Writer {
        random: ChaCha8Rng::seed_from_u64(seed),
        text: String::new(),
    };
    writer.random.set_stream(number.into());
    writer.header(number);
    writer.body(number, attached_bytes);
    writer.text
}

struct Writer {
    random: ChaCha8Rng,
    text: String,
}

impl Writer {
    /// By Zipf's law.
    fn rank(&mut self, among: f64) -> u32 {
        among.powf(self.random.random()) as u32
    }

    fn person(&mut self) -> String {
        let rank = self.rank(PEOPLE);
        let [first, last, domain] = [5000 + rank, 9000 + rank, 700 + rank % 200].map(word);
        format!("{first} {last} <{first}@{domain}.test>")
    }

    fn token(&mut self, bytes: usize) -> String {
        let mut token = vec![0; bytes];
        self.random.fill_bytes(&mut token);
        (token
            .iter()
            .map(|it| char::from(BASE64[usize::from(it % 64)])))
        .collect()
    }

    fn header(&mut self, number: u32) {
        for _ in 0..3 {
            let (host, id, day) = (
                word(self.rank(PEOPLE)),
                self.token(14),
                day(number).replace('-', " "),
            );
            _ = write!(
                self.text,
                "Received: from {host}.test ({host}.test [192.0.2.7])\r\n\tby mx.example.test with ESMTPS id {id};\r\n\t{day} 12:00:00 +0000\r\n"
            );
        }
        self.text +=
            "DKIM-Signature: v=1; a=rsa-sha256; c=relaxed/relaxed; h=from:to:subject; b=\r\n";
        for _ in 0..5 {
            let line = self.token(72);
            _ = write!(self.text, "\t{line}\r\n");
        }
        // Each seventh message is of the same thread, four times over.
        let depth = number / 7 % 4;
        let first = number - 7 * depth;
        let [a, b, c] = [first % 97, 100 + first % 1009, 2000 + first].map(word);
        let lead = if depth > 0 { "Re: " } else { "" };
        let tail = if first.is_multiple_of(10) {
            " =?utf-8?q?Gr=C3=BC=C3=9Fe?="
        } else {
            ""
        };
        let (from, to, id) = (self.person(), self.person(), message_id(number));
        let (day, second) = (
            day(number).replace('-', " "),
            self.random.random_range(0..3600),
        );
        _ = write!(
            self.text,
            "From: {from}\r\nTo: {to}\r\nSubject: {lead}{a} {b} {c}{tail}\r\nDate: {day} 11:{:02}:{:02} +0000\r\nMessage-ID: {id}\r\n",
            second / 60,
            second % 60
        );
        if number.is_multiple_of(5) {
            let (one, other) = (self.person(), self.person());
            _ = write!(
                self.text,
                "Cc: {one},\r\n {other}\r\nList-Id: <{a}.lists.test>\r\nX-Campaign: {b}\r\n"
            );
        }
        if depth > 0 {
            let earlier = Vec::from_iter((0..depth).map(|it| message_id(first + 7 * it)));
            let (parent, all) = (message_id(number - 7), earlier.join("\r\n "));
            _ = write!(self.text, "In-Reply-To: {parent}\r\nReferences: {all}\r\n");
        }
    }

    fn body(&mut self, number: u32, attached_bytes: usize) {
        let mut lines = Vec::new();
        for _ in 0..5 * self.rank(40.0) {
            lines.push(Vec::from_iter((0..10).map(|_| word(self.rank(WORDS)))).join(" ") + ".");
        }
        if number % RARE_EVERY == 100 {
            lines.push(format!("a {RARE_WORD} grows"));
        }
        if number.is_multiple_of(20) {
            lines.push("=D0=9F=D1=80=D0=B8=D0=B2=D0=B5=D1=82 =E6=97=A5=E6=9C=AC=E8=AA=9E".into());
        }
        if number.is_multiple_of(3) {
            lines.push(format!("https://links.example.test/{}", self.token(32)));
        }
        let text = |kind| {
            format!(
                "Content-Type: text/{kind}; charset=utf-8\r\nContent-Transfer-Encoding: quoted-printable\r\n\r\n"
            )
        };
        let plain = text("plain") + &lines.join("\r\n");
        let attached_bytes = attached_bytes.max(if number.is_multiple_of(26) { 40_000 } else { 0 });
        if number % 2 == 1 && attached_bytes == 0 {
            _ = write!(self.text, "MIME-Version: 1.0\r\n{plain}\r\n");
            return;
        }
        let html = text("html") + "<p>" + &lines.join("</p>\r\n<p>");
        _ = write!(
            self.text,
            "MIME-Version: 1.0\r\nContent-Type: multipart/mixed; boundary=\"=_b\"\r\n\r\n--=_b\r\n{plain}\r\n--=_b\r\n{html}</p>\r\n"
        );
        if attached_bytes > 0 {
            self.text += "--=_b\r\nContent-Type: application/pdf\r\nContent-Transfer-Encoding: base64\r\n\r\n";
        }
        for _ in 0..attached_bytes / 78 {
            let line = self.token(76);
            self.text.extend([&line, "\r\n"]);
        }
        self.text += "--=_b--\r\n";
    }
}

//! Dovecot's files in a Maildir, and the names of folders and messages.
//!
//! ```text
//! .A.B/                       the folder A/B, in modified UTF-7; INBOX is the Maildir itself
//! cur/<base>,W=<size>:2,FSab  a message, with its size in CRLF, its flags and its keywords
//! dovecot-uidlist             "3 V<validity> N<next>", then "<uid> [fields] :<base>" a line
//! dovecot-keywords            "<index> <keyword>" a line; index 0 is the letter a
//! subscriptions               "V\t2", an empty line, then names with a tab between levels
//! ```

use std::collections::{BTreeSet, HashMap};

use bytes::Bytes;
use candor_mail::{Flags, Namespace, SEPARATOR, Uid, UidValidity, canonical_name};
use candor_protocol::imap::spelling::utf7;
use candor_protocol::pop3::uidls::{self, Kept};

use crate::source::is_keyword;

pub(super) const UID_LIST: &str = "dovecot-uidlist";
pub(super) const KEYWORDS: &str = "dovecot-keywords";
pub(super) const SUBSCRIPTIONS: &str = "subscriptions";
/// An empty file in each folder of Maildir++ but INBOX.
pub(super) const FOLDER_MARKER: &str = "maildirfolder";
pub(super) const MAX_KEYWORDS: usize = 26;
/// In the order in which a name has them.
const LETTERS: [(char, u8); 5] = [
    ('D', Flags::DRAFT),
    ('F', Flags::FLAGGED),
    ('R', Flags::ANSWERED),
    ('S', Flags::SEEN),
    ('T', Flags::DELETED),
];
/// As Dovecot's listescape plugin writes them. The backslash is last, so that it starts no other.
const ESCAPES: [(&str, &str); 4] = [(".", "\\2e"), ("/", "\\2f"), ("~", "\\7e"), ("\\", "\\5c")];

pub struct UidList {
    pub validity: UidValidity,
    /// Above every UID in the list.
    pub uid_next: Uid,
    /// By a file's name up to its colon. No two have the same UID.
    pub uids: HashMap<String, Uid>,
    /// A last line without its end. It may still be being written, so it counts only if it names a file.
    pub(super) unfinished: Option<(String, Uid)>,
}

impl UidList {
    pub fn parse(text: &str) -> Result<Self, String> {
        let (whole, rest) = text.rsplit_once('\n').unwrap_or_default();
        let mut lines = whole.split('\n');
        let header = Vec::from_iter(lines.next().unwrap_or_default().split(' '));
        let field = |letter| header.iter().find_map(|it| it.strip_prefix(letter));
        let (validity, uid_next) = match header[..] {
            ["1", validity, uid_next] => (Some(validity), Some(uid_next)),
            ["3", ..] => (field('V'), field('N')),
            _ => (None, None),
        };
        let number = |text: Option<&str>| text?.parse::<u32>().ok().filter(|&it| it > 0);
        let (validity, uid_next) = (number(validity).zip(number(uid_next)))
            .ok_or("its first line is not that of version 1 or 3")?;
        let entry = |line: &str, last: u32| {
            let (uid, name) = match header[0] {
                "1" => line.split_once(' ').unzip(),
                _ => (line.split(' ').next(), line.split_once(" :").map(|it| it.1)),
            };
            let uid = number(uid).filter(|&uid| uid > last && uid < u32::MAX);
            Some((base_name(name?).to_owned(), Uid(uid?)))
        };
        let (mut uids, mut last) = (HashMap::new(), 0);
        for (line, place) in lines.zip(2u64..) {
            let (base, uid) = entry(line, last).ok_or_else(|| {
                format!("line {place} is not a UID, higher than the last, and a name")
            })?;
            last = uid.0;
            uids.insert(base, uid);
        }
        Ok(Self {
            validity: UidValidity(validity),
            uid_next: Uid(uid_next.max(last + 1)),
            uids,
            unfinished: entry(rest, last),
        })
    }

    /// Settles the lines that only the folder's files can explain: one without its end, and those
    /// with spaces after the name, which may also be part of it.
    pub(super) fn fit_to_files(&mut self, is_file: impl Fn(&str) -> bool) {
        let names_a_file = |it: &(String, Uid)| is_file(&it.0) || is_file(it.0.trim_ascii_end());
        if let Some((base, uid)) = self.unfinished.take().filter(names_a_file) {
            self.uid_next = self.uid_next.max(Uid(uid.0 + 1));
            self.uids.insert(base, uid);
        }
        let is_padded =
            |base: &String, _: &mut Uid| !is_file(base) && is_file(base.trim_ascii_end());
        let mut padded = Vec::from_iter(self.uids.extract_if(is_padded));
        padded.sort_by_key(|it| std::cmp::Reverse(it.1));
        for (base, uid) in padded {
            self.uids.entry(base.trim_ascii_end().into()).or_insert(uid);
        }
    }
}

/// The `P` fields of a `dovecot-uidlist`. An empty one stands for the file's name.
pub(super) fn parse_uidls(text: &str) -> Kept {
    let entry = |line: &str| {
        let (fields, file) = line.split_once(" :")?;
        let mut fields = fields.split(' ');
        let uid = Uid(fields.next()?.parse().ok()?);
        let name = fields.find_map(|it| it.strip_prefix('P'))?;
        let name = if name.is_empty() {
            base_name(file)
        } else {
            name
        };
        uidls::is_name(name).then(|| (uid, name.into()))
    };
    text.lines().filter_map(entry).collect()
}

/// The keyword of each letter.
#[derive(Default)]
pub struct Keywords(pub(super) [Option<String>; MAX_KEYWORDS]);

impl Keywords {
    /// Lines that make no sense are passed over, as Dovecot does.
    pub fn parse(text: &str) -> Self {
        let mut keywords = Self::default();
        for (index, keyword) in text.lines().filter_map(|line| line.split_once(' ')) {
            let slot = index
                .parse()
                .ok()
                .and_then(|it: usize| keywords.0.get_mut(it));
            if let Some(slot) = slot.filter(|_| is_keyword(keyword.as_bytes())) {
                *slot = Some(keyword.into());
            }
        }
        keywords
    }

    pub fn spell(&self) -> String {
        let line =
            |(index, it): (usize, &Option<String>)| Some(format!("{index} {}\n", it.as_ref()?));
        self.0.iter().enumerate().filter_map(line).collect()
    }

    /// Once no letter is free, Dovecot keeps further keywords in its index alone.
    pub(super) fn all_if_full(&self) -> Option<Vec<String>> {
        self.0.iter().cloned().collect()
    }

    /// Those that [`Self::flags_of`] has to drop.
    pub(super) fn unnamed_letters(&self, file_name: &str) -> impl Iterator<Item = char> {
        let (letters, all) = (letters_in(file_name), ('a'..='z').zip(&self.0));
        all.filter_map(|(it, name)| (name.is_none() && letters.contains(it)).then_some(it))
    }

    pub fn flags_of(&self, file_name: &str) -> Flags {
        let letters = letters_in(file_name);
        let bits = LETTERS.iter().filter(|(it, _)| letters.contains(*it));
        let keywords = ('a'..='z')
            .zip(&self.0)
            .filter(|(it, _)| letters.contains(*it));
        Flags {
            system: bits.map(|(_, bit)| bit).sum(),
            keywords: keywords.filter_map(|(_, it)| it.clone()).collect(),
        }
    }

    /// Leaves out keywords that have no letter.
    pub fn letters_of(&self, flags: &Flags) -> String {
        let has = |keyword: &String| {
            flags
                .keywords
                .iter()
                .any(|it| it.eq_ignore_ascii_case(keyword))
        };
        let system = LETTERS.iter().filter(|(_, bit)| flags.has(*bit));
        let keywords = ('a'..='z')
            .zip(&self.0)
            .filter(|(_, it)| it.as_ref().is_some_and(has));
        (system.map(|it| it.0).chain(keywords.map(|it| it.0))).collect()
    }
}

pub(super) fn base_name(file_name: &str) -> &str {
    file_name.split(':').next().unwrap_or_default()
}

/// The seconds and microseconds in a name such as `1700000000.V801I2aM300.host`. Dovecot numbers
/// new files by these, and then by their names.
pub(super) fn delivery_time(base: &str) -> (u64, u64) {
    let number = |text: &str| {
        let digits = text.split(|it: char| !it.is_ascii_digit()).next();
        digits.and_then(|it| it.parse().ok()).unwrap_or(0)
    };
    let micros = base.split('.').nth(1).and_then(|it| it.split_once('M'));
    (number(base), micros.map_or(0, |it| number(it.1)))
}

/// `S=` is the file's size, and `W=` its size with CRLF.
pub(super) fn size_in(file_name: &str, field: &str) -> Option<u64> {
    let mut fields = base_name(file_name).split(',').skip(1);
    fields.find_map(|it| it.strip_prefix(field)?.parse().ok())
}

fn letters_in(file_name: &str) -> &str {
    let letters = file_name.split_once(":2,").map_or("", |it| it.1);
    letters.split(',').next().unwrap_or_default()
}

/// A file without the header has the `old_separator` between levels, which is that of the layout.
pub fn parse_subscriptions(
    text: &str,
    old_separator: char,
    namespace: Option<&Namespace>,
) -> BTreeSet<String> {
    let (names, separator) = text
        .strip_prefix("V\t2\n")
        .map_or((text, old_separator), |it| (it, '\t'));
    let names = names.lines().filter(|line| !line.is_empty());
    names
        .map(|it| folder_name(it.split([separator, '/']), namespace))
        .collect()
}

pub(super) fn spell_subscriptions(names: &BTreeSet<String>, namespace: &Namespace) -> String {
    let lines = names
        .iter()
        .map(|name| stored_name(name, "\t", namespace) + "\n");
    ["V\t2\n\n".to_owned()].into_iter().chain(lines).collect()
}

/// Within a level of the name, which only a server with another separator allows.
pub(super) fn has_slash(directory: &str) -> bool {
    directory.contains("\\2f")
}

/// Whether it has what the listescape plugin writes for a dot, a slash, a tilde or its own sign, after
/// another sign than the backslash.
pub(super) fn may_have_other_escapes(directory: &str) -> bool {
    // These separate levels, belong to UTF-7, or are too common in names to be chosen.
    let is_sign = |it: char| it.is_ascii_punctuation() && !"\\./&-,()".contains(it);
    directory.match_indices(is_sign).any(|(at, sign)| {
        let own = format!("{:02x}", sign.as_bytes()[0]);
        let rest = &directory[at + 1..];
        ["2e", "2f", "7e", &own]
            .iter()
            .any(|it| rest.starts_with(it))
    })
}

/// Candor stores a slash within a level as the namespace's separator. If that is not known, it is most likely a dot.
pub(super) fn folder_name<'l>(
    levels: impl Iterator<Item = &'l str>,
    namespace: Option<&Namespace>,
) -> String {
    let separator = namespace.map(Namespace::separator);
    let slash = String::from(separator.filter(|&it| it != SEPARATOR).unwrap_or('.'));
    let levels = levels.map(|level| {
        let level = (ESCAPES.iter()).fold(level.to_owned(), |it, (plain, code)| {
            it.replace(code, plain)
        });
        let level = utf7::decode(level.as_bytes()).unwrap_or(level);
        level.replace(SEPARATOR, &slash)
    });
    canonical_name(&Vec::from_iter(levels).join(SEPARATOR.encode_utf8(&mut [0; 4])))
}

pub(super) fn stored_name(name: &str, separator: &str, namespace: &Namespace) -> String {
    // Just what the plugin escapes, or it would not find the folder. Other names are right without it.
    let escape = |level: &str| {
        let level = utf7::encode(&namespace.show_path(level))
            .replace('\\', "\\5c")
            .replace('/', "\\2f")
            .replace('.', "\\2e");
        match level.strip_prefix('~') {
            Some(rest) => format!("\\7e{rest}"),
            None => level,
        }
    };
    Vec::from_iter(name.split(SEPARATOR).map(escape)).join(separator)
}

/// A message as IMAP serves it from a Maildir, where lines may end in a bare LF.
pub fn with_crlf(content: Bytes) -> Bytes {
    let is_bare = |&at: &usize| at == 0 || content[at - 1] != b'\r';
    let (mut served, mut start) = (Vec::new(), 0);
    for at in memchr::memchr_iter(b'\n', &content).filter(is_bare) {
        served.extend_from_slice(&content[start..at]);
        served.push(b'\r');
        start = at;
    }
    if served.is_empty() {
        return content;
    }
    served.extend_from_slice(&content[start..]);
    served.into()
}

//! What a script can see.

use std::borrow::Cow;

use candor_mime::{Field, FlatPart, FlatScanner, Part, TextDecoder, TransferDecoder};

use crate::program::AddressPart;
use crate::{Fuel, Included, Problem, SpamScale};

/// Finding structure is faster than comparing.
const SCANNED_BYTES_PER_UNIT: usize = 4;
const SCANNED_AT_ONCE_BYTES: usize = 16 << 10;
/// They take about 3 MB.
const MAX_PARTS: usize = 8000;

#[derive(Clone, Copy, Default)]
pub struct Message<'a> {
    /// Empty for the null sender.
    pub sender: &'a str,
    /// With its detail.
    pub recipient: &'a str,
    /// The account's own address.
    pub account: &'a str,
    /// Those that are known so far, if it may have any.
    pub aliases: Option<&'a [String]>,
    /// Any of these characters begins a detail.
    pub delimiters: &'a str,
    /// The fields that delivery puts in front.
    pub trace: &'a [u8],
    /// The header at least, and all of the message if the script [needs](crate::Needs) its body.
    pub content: &'a [u8],
    pub bytes: u64,
    /// May be left empty unless the script needs them.
    pub folders: &'a [Folder],
    /// Spells a name as those of `folders` are spelled.
    pub spell_folder: Option<fn(&str) -> String>,
    /// Present if included personal scripts know the folders by other names than the outermost does.
    pub personal_names: Option<PersonalNames<'a>>,
    /// Those of [`Self::earlier_deliveries`] that are known to be another account's.
    pub namesakes: &'a [String],
    /// May be left zero unless the script needs the time.
    pub unix_seconds: u64,
    /// Those that the script may include, and those that they may.
    pub included: &'a [Included],
    /// The [ids](crate::Tracked) that are known to have been seen before.
    pub duplicates: &'a [String],
    pub spam_scale: Option<&'a SpamScale>,
    /// Those with which an earlier script has kept it.
    pub flags: &'a [String],
}

#[derive(Clone, Copy)]
pub struct PersonalNames<'a> {
    pub folders: &'a [Folder],
    /// Gives the outermost script's name for a folder.
    pub translate: &'a (dyn Fn(&str) -> String + Sync),
}

#[derive(Clone, Debug)]
pub struct Folder {
    pub name: String,
    /// Such as `\Junk`.
    pub uses: Vec<&'static str>,
}

impl Folder {
    pub(crate) fn is_named(&self, name: &str) -> bool {
        self.name == name || (self.name == "INBOX" && name.eq_ignore_ascii_case("INBOX"))
    }

    pub(crate) fn has_use(&self, wanted: &str) -> bool {
        self.uses.iter().any(|it| it.eq_ignore_ascii_case(wanted))
    }
}

/// The length of the header with the empty line that ends it, if `content` has that line.
pub fn header_bytes(content: &[u8]) -> Option<usize> {
    let starts = [0]
        .into_iter()
        .chain(memchr::memchr_iter(b'\n', content).map(|at| at + 1));
    starts.into_iter().find_map(|start| match content[start..] {
        [b'\n', ..] => Some(start + 1),
        [b'\r', b'\n', ..] => Some(start + 2),
        _ => None,
    })
}

/// The addresses in a list, as far as they have both parts.
pub(crate) fn addresses(list: &[u8]) -> impl Iterator<Item = String> + use<> {
    candor_mime::parse_all_addresses(list)
        .into_iter()
        .filter_map(|it| {
            let whole = [it.given_mailbox()?, b"@", it.given_host()?].concat();
            Some(String::from_utf8_lossy(&whole).into())
        })
}

/// The one address in `text`, if it can safely be put into an SMTP command.
pub(crate) fn mailbox(text: &str) -> Option<String> {
    let [address] = &candor_mime::parse_addresses(text.as_bytes())[..] else {
        return None;
    };
    let is_plain =
        |part: &&[u8]| (part.iter()).all(|it| *it > b' ' && !b"\x7f<>()@,;:\\\"".contains(it));
    let whole = [
        address.given_mailbox().filter(is_plain)?,
        b"@",
        address.given_host().filter(is_plain)?,
    ];
    let is_fit = text.len() <= 512 && !text.contains(char::is_control);
    String::from_utf8(whole.concat()).ok().filter(|_| is_fit)
}

impl AddressPart {
    pub(crate) fn of<'a>(self, address: &'a str, message: &Message) -> Option<&'a str> {
        if self == Self::All || address.is_empty() {
            return Some(address);
        }
        let (local, domain) = address.rsplit_once('@')?;
        let split = || message.split_detail(address, local);
        match self {
            Self::All | Self::LocalPart => Some(local),
            Self::Domain => Some(domain),
            Self::User => Some(split().map_or(local, |(user, _)| user)),
            Self::Detail => split().map(|(_, detail)| detail),
        }
    }
}

impl<'a> Message<'a> {
    pub(crate) fn folder_name(&self, given: &str) -> String {
        self.spell_folder.unwrap_or(str::to_owned)(given)
    }

    pub(crate) fn fields(&self) -> impl Iterator<Item = Field<'a>> + use<'a> {
        candor_mime::fields(self.trace).chain(candor_mime::fields(self.content))
    }

    /// At the first delimiter, unless that is part of the account's own name.
    fn split_detail<'b>(&self, address: &str, local: &'b str) -> Option<(&'b str, &'b str)> {
        let is_delimiter = |it| self.delimiters.contains(it);
        let name = self.account.rsplit_once('@').map_or("", |(name, _)| name);
        if name.contains(is_delimiter)
            && let Some((user, rest)) = local.split_at_checked(name.len())
            && user.eq_ignore_ascii_case(name)
            && (rest.is_empty() || rest.starts_with(is_delimiter))
            && self.is_for_account(address.as_bytes())
        {
            return Some((user, rest.strip_prefix(is_delimiter)?));
        }
        local.split_once(is_delimiter)
    }

    /// Whether the address is the account's, with any detail or none. The recipient may spell the domain otherwise.
    pub(crate) fn is_for_account(&self, address: &[u8]) -> bool {
        let is_namesake = self.namesakes.iter().any(|it| it.as_bytes() == address);
        // The trace quotes a name with a space.
        let unquoted = |it: &str| it.replace(['"', '\\'], "").to_ascii_lowercase();
        let address = unquoted(&String::from_utf8_lossy(address));
        let [account, recipient] = [self.account, self.recipient].map(unquoted);
        let [Some((local, domain)), Some((user, own)), Some((_, spelled))] =
            [&address, &account, &recipient].map(|it| it.rsplit_once('@'))
        else {
            return false;
        };
        let is_detail = |rest: &str| {
            (rest.chars().next()).is_none_or(|first| {
                self.delimiters
                    .chars()
                    .any(|it| it.eq_ignore_ascii_case(&first))
            })
        };
        address == recipient
            || (!is_namesake
                && [own, spelled].contains(&domain)
                && local.strip_prefix(user).is_some_and(is_detail))
    }

    /// The addresses in `Delivered-To` that look like the account's.
    pub fn earlier_deliveries(&self) -> impl Iterator<Item = String> {
        candor_mime::fields(self.content)
            .filter(|it| it.is("delivered-to") && self.is_for_account(&it.value()))
            .map(|it| String::from_utf8_lossy(&it.value()).into())
    }

    /// Whether any account may have had this very message before, and redirected it.
    pub fn was_delivered_before(&self) -> bool {
        let is_noted = self.is_noted_by_server(&mut Fuel(usize::MAX)) == Ok(true);
        candor_mime::fields(self.content)
            .filter(|it| it.is("delivered-to"))
            .nth(usize::from(is_noted))
            .is_some()
    }

    /// Whether the mail server has named the account for this very delivery, as Postfix does with
    /// `flags=D`. The next `Received` is then the server's. After an earlier delivery's, it is ours.
    pub(crate) fn is_noted_by_server(&self, fuel: &mut Fuel) -> Result<bool, Problem> {
        let mut is_named = false;
        for field in candor_mime::fields(self.content) {
            fuel.spend(4 * field.raw.len())?;
            if field.is("received") {
                return Ok(is_named && memchr::memmem::find(field.raw, b" with LMTP").is_none());
            }
            is_named |= field.is("delivered-to") && self.is_for_account(&field.value());
        }
        Ok(false)
    }

    pub(crate) fn raw_body(&self) -> Option<&'a [u8]> {
        header_bytes(self.content).map(|start| &self.content[start..])
    }

    pub(crate) fn parts(
        &self,
        mut scanner: FlatScanner,
        fuel: &mut Fuel,
    ) -> Result<Vec<FlatPart>, Problem> {
        fuel.spend(self.content.len() / SCANNED_BYTES_PER_UNIT)?;
        let mut parts = Vec::new();
        let slices = self.content.chunks(SCANNED_AT_ONCE_BYTES);
        for slice in slices.chain([&[][..]]) {
            parts.extend(scanner.feed(slice, slice.is_empty()));
            fuel.spend(scanner.take_work())?;
            // A test that saw only some parts would answer wrongly.
            if parts.len() > MAX_PARTS || scanner.has_cut_a_type() {
                return Err(Problem::invalid("body: the message is too intricate"));
            }
        }
        Ok(parts)
    }

    /// What RFC 5173 compares of a part: of a multipart its prologue, and of a message its header.
    pub(crate) fn decoded(
        &self,
        flat: &FlatPart,
        fuel: &mut Fuel,
    ) -> Result<Cow<'a, [u8]>, Problem> {
        let part = &flat.part;
        let range = part.body.start as usize..part.body.end as usize;
        let body = self.content.get(range).unwrap_or_default();
        if flat.holds_parts {
            return Ok(body.into());
        }
        fuel.spend(2 * body.len())?;
        let bytes = TransferDecoder::new(&part.content).decode(body, true);
        if !is_of_type(part, "text") && !is_of_type(part, "application/xhtml+xml") {
            return Ok(bytes);
        }
        let mut decoder = TextDecoder::new(part.content.parameter("charset").map_or(&[], |it| it));
        let mut text = decoder.decode(&bytes, true).into_bytes();
        // Some characters take three times their bytes.
        fuel.spend(2 * text.len().saturating_sub(body.len()))?;
        text.shrink_to_fit();
        Ok(text.into())
    }
}

/// `wanted` is `type/subtype`, a type alone, or empty for all.
pub(crate) fn is_of_type(part: &Part, wanted: &str) -> bool {
    let is = |found: &[u8], wanted: &str| found.eq_ignore_ascii_case(wanted.as_bytes());
    match wanted.split_once('/') {
        Some((main, sub)) => is(&part.content.media_type, main) && is(&part.content.subtype, sub),
        None => wanted.is_empty() || is(&part.content.media_type, wanted),
    }
}

/// Unfolded. A tab that only marks a fold counts as a space.
pub(crate) fn spaced_value<'a>(field: &Field<'a>) -> Cow<'a, [u8]> {
    let mut folds = memchr::memmem::find_iter(field.raw, b"\n\t").peekable();
    if folds.peek().is_none() {
        return field.value();
    }
    let mut raw = field.raw.to_vec();
    folds.for_each(|at| raw[at + 1] = b' ');
    let value = candor_mime::fields(&raw)
        .next()
        .map(|it| it.value().into_owned());
    value.unwrap_or_default().into()
}

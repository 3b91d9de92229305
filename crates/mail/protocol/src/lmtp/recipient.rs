//! Whose mail an address or an alias is, with or without a detail (`user+detail@domain`).

use std::time::Instant;

use bytes::Bytes;
use candor_mail::{
    Address, Answer, INBOX, Incarnation, Namespace, Operation, Query, Refusal, Request,
};

use super::Settings;
use crate::MailService;
use crate::filter::Held;

/// As long as the longest address, for which the trace fields have room.
const MAX_TRACED_BYTES: usize = 320;

pub(super) struct Recipient {
    pub account: Address,
    /// For mail to an alias, and for an account's script. Neither may reach an account that is made at that address meanwhile.
    pub incarnation: Option<Incarnation>,
    pub folder: String,
    pub named_at: Instant,
    /// The address that was given, less the detail.
    base: String,
    /// With its delimiter.
    detail: String,
    /// Both together.
    name: String,
    pub new_name: Option<Address>,
    has_aliases: bool,
    pub scripts: Vec<Held>,
}

/// An account that can be sent the message.
struct Found {
    account: Address,
    script: Option<Bytes>,
    is_restrained: bool,
    namespace: Namespace,
    /// Its incarnation, and any new name. They are known if it has a script, or may have aliases.
    identity: Option<(Incarnation, Option<Address>)>,
    has_aliases: bool,
    /// Saving the message weighs it again, exactly.
    has_room: bool,
}

impl Found {
    /// `base` is how the address `asked` is to be spelled.
    async fn into_recipient(
        self,
        service: &impl MailService,
        settings: &Settings,
        (asked, base): (&Address, String),
        detail: &str,
        named_at: Instant,
    ) -> Result<Recipient, Refusal> {
        let (account, (incarnation, new_name)) = (self.account, self.identity.unzip());
        let folder = detail
            .strip_prefix(|_| true)
            .filter(|_| settings.detail_folders);
        let folder = match folder {
            Some(name) if has_folder(service, &account, name).await? => name,
            _ => INBOX,
        };
        let is_pinned = account != *asked || self.script.is_some();
        let own = self.script.map(|it| (it, self.is_restrained));
        let mut scripts = (settings.filter.scripts(service, &account, own)).await?;
        (scripts.iter_mut()).for_each(|it| it.set_namespace(&self.namespace));
        // A message that is only redirected needs no room.
        if !self.has_room && !scripts.iter().any(|it| it.needs.redirects) {
            return Err(Refusal::OverQuota);
        }
        Ok(Recipient {
            incarnation: incarnation.filter(|_| is_pinned),
            account,
            folder: folder.into(),
            named_at,
            name: with_detail(&base, detail),
            base,
            detail: detail.into(),
            new_name: new_name.flatten(),
            has_aliases: self.has_aliases,
            scripts,
        })
    }
}

impl Recipient {
    /// The longest name that is an account's or an alias wins, so `a+b` keeps its mail, and that of `a+b+c`,
    /// from `a`. Each name lives in a database of its own. If one can't be asked, the mail must
    /// wait, since the next name is somebody else's.
    pub async fn find(
        service: &impl MailService,
        settings: &Settings,
        address: &str,
        message_bytes: u64,
    ) -> Result<Self, Refusal> {
        let named_at = Instant::now();
        for (name, given, detail) in names(settings, address)? {
            if let Some(found) = find_account(service, &name, message_bytes).await? {
                let base = (&name, spell(&name, &given));
                return found
                    .into_recipient(service, settings, base, detail, named_at)
                    .await;
            }
        }
        Err(Refusal::NoSuchAccount)
    }

    /// What [`Self::find`] gives if the address is a plain account's. `None` if it cannot be that alone.
    pub fn guess(settings: &Settings, address: &str) -> Option<Self> {
        let mut names = names(settings, address).ok()?;
        let (account, given, detail) = names.next()?;
        let is_simple = detail.is_empty() && names.next().is_none();
        (is_simple && settings.filter.site_script.is_none()).then(|| Self {
            incarnation: None,
            folder: INBOX.into(),
            named_at: Instant::now(),
            name: spell(&account, &given),
            base: spell(&account, &given),
            account,
            detail: String::new(),
            new_name: None,
            has_aliases: false,
            scripts: Vec::new(),
        })
    }

    pub fn is_plain(&self) -> bool {
        self.incarnation.is_none() && !self.has_aliases && self.scripts.is_empty()
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// Whether both name one account with one detail, and so want one copy between them.
    pub fn shares_copies_with(&self, other: &Self) -> bool {
        (&self.account, &self.detail) == (&other.account, &other.detail)
            && (self.incarnation.zip(other.incarnation)).is_none_or(|(one, two)| one == two)
    }

    /// The account's address as its user knows it.
    pub fn own_address(&self) -> &Address {
        self.new_name.as_ref().unwrap_or(&self.account)
    }

    /// The account's other addresses that are known without asking. `None` if it has none.
    pub fn known_aliases(&self) -> Option<Vec<String>> {
        (self.has_aliases).then(|| vec![self.base.clone(), self.account.to_string()])
    }

    /// For `Received`.
    pub fn traced_name(&self) -> String {
        quoted(&self.name)
    }

    /// For `Delivered-To`. It names the account, so that a loop shows through whichever aliases it goes.
    pub fn traced_account(&self) -> String {
        let own =
            (self.has_aliases).then(|| with_detail(self.own_address().as_str(), &self.detail));
        // The message may not allow UTF-8 in its header.
        let fits =
            |it: &String| it.len() <= MAX_TRACED_BYTES && (it.is_ascii() || !self.name.is_ascii());
        quoted(own.filter(fits).as_ref().unwrap_or(&self.name))
    }
}

/// The names that an address may stand for, the longest first. Each comes with how it was given,
/// and with the detail that is left.
pub(super) fn names<'a>(
    settings: &'a Settings,
    address: &'a str,
) -> Result<impl Iterator<Item = (Address, String, &'a str)>, Refusal> {
    // This keeps a detail from bringing into a header what could break it.
    let plain = address.replace(is_only_for_details, "_");
    plain.parse::<Address>().or(Err(Refusal::NoSuchAccount))?;
    let (local, domain) = address.rsplit_once('@').ok_or(Refusal::NoSuchAccount)?;
    let cuts = local.rmatch_indices(move |it| settings.delimiters.contains(it));
    let ends = [local.len()].into_iter().chain(cuts.map(|it| it.0));
    Ok(ends.filter_map(move |at| {
        let given = format!("{}@{domain}", &local[..at]);
        Some((given.parse().ok()?, given, &local[at..]))
    }))
}

fn with_detail(address: &str, detail: &str) -> String {
    let (user, domain) = address.split_at(address.rfind('@').unwrap_or_default());
    [user, detail, domain].concat()
}

/// In a header, a space needs the quotes that it came in.
fn quoted(address: &str) -> String {
    match address.rsplit_once('@') {
        Some((local, domain)) if local.contains(' ') => {
            let local = local.replace('\\', r"\\").replace('"', "\\\"");
            format!("\"{local}\"@{domain}")
        }
        _ => address.into(),
    }
}

/// Spaces, and the signs for kelvin, angstrom and ohm. No account's name has them.
fn is_only_for_details(it: char) -> bool {
    let ends_line = it.is_control() || matches!(it, '\u{2028}' | '\u{2029}');
    (it.is_whitespace() && !ends_line) || matches!(it, '\u{212a}' | '\u{212b}' | '\u{2126}')
}

/// Without asking: the address less any detail.
pub(super) fn likely_account(settings: &Settings, address: &str) -> Option<Address> {
    let (local, domain) = address.rsplit_once('@')?;
    let user = local.split(|it| settings.delimiters.contains(it)).next()?;
    (format!("{user}@{domain}")
        .parse()
        .or_else(|_| address.parse()))
    .ok()
}

/// A domain that was given in Punycode stays so, since the message may not allow UTF-8 in its header.
fn spell(account: &Address, given: &str) -> String {
    match given.is_ascii() {
        true => given.to_ascii_lowercase(),
        false => account.to_string(),
    }
}

/// Whether an account, or an alias of one, has exactly this name.
pub(super) async fn is_in_use(service: &impl MailService, name: &Address) -> Result<bool, Refusal> {
    match find_account(service, name, 0).await {
        Ok(found) => Ok(found.is_some()),
        Err(Refusal::NoSuchAccount) => Ok(false),
        Err(refusal) => Err(refusal),
    }
}

async fn find_account(
    service: &impl MailService,
    address: &Address,
    message_bytes: u64,
) -> Result<Option<Found>, Refusal> {
    let mut account = address.clone();
    let mut answer = (service.ask(address, Operation::Query(Query::Recipient))).await;
    if let Ok(Answer::Alias(alias)) = answer {
        let query = Query::RecipientOfAlias(alias.id);
        account = alias.account;
        answer = service.ask(&account, Operation::Query(query)).await;
    }
    let (mut pinned, mut is_restrained) = (None, unwrap_restrained(&mut answer));
    if let Ok(Answer::Recipient {
        script: Some(_), ..
    }) = answer
    {
        answer = Box::pin(ask_one_account(service, &account, &mut pinned)).await;
        is_restrained = unwrap_restrained(&mut answer);
        // It has only just gone, and the next try will find out whether that is certain.
        if matches!(answer, Err(Refusal::NoSuchAccount)) {
            return Err(Refusal::Unavailable);
        }
    }
    let has_aliases = matches!(answer, Ok(Answer::NamedRecipient { .. }));
    let (quota, script, namespace, identity) = match answer {
        Ok(Answer::Recipient {
            quota,
            script,
            namespace,
        }) => (quota, script, namespace, pinned.map(|it| (it, None))),
        Ok(Answer::NamedRecipient {
            quota,
            script,
            namespace,
            identity,
        }) => (quota, script, namespace, Some(*identity)),
        Ok(_) => return Err(Refusal::Unavailable),
        // An alias whose account is gone is still not the shorter name's.
        Err(Refusal::NoSuchAccount) if account == *address => return Ok(None),
        Err(other) => return Err(other),
    };
    // Not even an exact fit leaves room for the trace fields.
    let has_room =
        quota.is_none_or(|it| it.used_bytes.saturating_add(message_bytes) < it.limit_bytes);
    Ok(Some(Found {
        has_room,
        account,
        script,
        is_restrained,
        namespace,
        identity,
        has_aliases,
    }))
}

/// Leaves the recipient itself, and returns whether its script is restrained.
fn unwrap_restrained(answer: &mut Result<Answer, Refusal>) -> bool {
    let Ok(Answer::RestrainedRecipient(recipient)) = answer else {
        return false;
    };
    *answer = Ok(std::mem::replace(recipient, Answer::Done));
    true
}

/// A plain answer does not say whose script it brings. So this asks again, of the account that is `pinned`.
async fn ask_one_account(
    service: &impl MailService,
    account: &Address,
    pinned: &mut Option<Incarnation>,
) -> Result<Answer, Refusal> {
    let Answer::Account(_, incarnation) = service
        .ask(account, Operation::Query(Query::Account))
        .await?
    else {
        return Err(Refusal::Unavailable);
    };
    *pinned = Some(incarnation.without_login());
    let request = Request {
        account: account.clone(),
        incarnation: *pinned,
        operation: Operation::Query(Query::Recipient),
        watch: None,
    };
    Ok(service.call(request).await?.answer)
}

async fn has_folder(
    service: &impl MailService,
    account: &Address,
    name: &str,
) -> Result<bool, Refusal> {
    let query = Query::HasFolder { name: name.into() };
    match service.ask(account, Operation::Query(query)).await {
        Err(refusal) if refusal.is_temporary() => Err(refusal),
        answer => Ok(answer.is_ok()),
    }
}

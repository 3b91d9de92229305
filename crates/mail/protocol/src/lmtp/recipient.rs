//! Whose mail an address is, with or without a detail (`user+detail@domain`).

use bytes::Bytes;
use candor_mail::{Address, Answer, INBOX, Namespace, Operation, Query, Refusal};

use super::Settings;
use crate::MailService;
use crate::filter::Held;

pub(super) struct Recipient {
    pub account: Address,
    pub folder: String,
    /// For the trace fields: the account's address, with the detail put back if there was one.
    name: String,
    pub scripts: Vec<Held>,
}

/// An account that can be sent the message.
struct Found {
    script: Option<Bytes>,
    namespace: Namespace,
}

impl Found {
    async fn scripts(
        self,
        service: &impl MailService,
        settings: &Settings,
        account: &Address,
    ) -> Result<Vec<Held>, Refusal> {
        let mut scripts = settings
            .filter
            .scripts(service, account, self.script)
            .await?;
        (scripts.iter_mut()).for_each(|it| it.set_namespace(&self.namespace));
        Ok(scripts)
    }
}

impl PartialEq for Recipient {
    fn eq(&self, other: &Self) -> bool {
        (&self.account, &self.name) == (&other.account, &other.name)
    }
}

impl Recipient {
    /// The longest name that is an account's wins, so `a+b` keeps its mail, and that of `a+b+c`,
    /// from `a`. Each name lives in a database of its own. If one can't be asked, the mail must
    /// wait, since the next name is somebody else's.
    pub async fn find(
        service: &impl MailService,
        settings: &Settings,
        address: &str,
        message_bytes: u64,
    ) -> Result<Self, Refusal> {
        // This keeps a detail from bringing into a header what could break it.
        let plain = address.replace(is_only_for_details, "_");
        plain.parse::<Address>().or(Err(Refusal::NoSuchAccount))?;
        if let Ok(whole) = address.parse()
            && let Some(found) = find_with_room(service, &whole, message_bytes).await?
        {
            return Ok(Self {
                scripts: found.scripts(service, settings, &whole).await?,
                name: spell(&whole, address),
                account: whole,
                folder: INBOX.into(),
            });
        }
        let (local, domain) = address.rsplit_once('@').ok_or(Refusal::NoSuchAccount)?;
        for (at, delimiter) in local.rmatch_indices(|it| settings.delimiters.contains(it)) {
            let given = format!("{}@{domain}", &local[..at]);
            let Ok(account) = given.parse() else {
                continue;
            };
            if let Some(found) = find_with_room(service, &account, message_bytes).await? {
                let detail = &local[at + delimiter.len()..];
                let is_folder =
                    settings.detail_folders && has_folder(service, &account, detail).await?;
                let name = spell(&account, &given);
                let (user, domain) = name.rsplit_once('@').ok_or(Refusal::NoSuchAccount)?;
                return Ok(Self {
                    scripts: found.scripts(service, settings, &account).await?,
                    account,
                    folder: if is_folder { detail } else { INBOX }.into(),
                    name: format!("{user}{delimiter}{detail}@{domain}"),
                });
            }
        }
        Err(Refusal::NoSuchAccount)
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// In a header, a space needs the quotes that it came in.
    pub fn traced_name(&self) -> String {
        match self.name.rsplit_once('@') {
            Some((local, domain)) if local.contains(' ') => {
                let local = local.replace('\\', r"\\").replace('"', "\\\"");
                format!("\"{local}\"@{domain}")
            }
            _ => self.name.clone(),
        }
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

/// An account without room is an error. Saving the message weighs it again, exactly.
async fn find_with_room(
    service: &impl MailService,
    account: &Address,
    message_bytes: u64,
) -> Result<Option<Found>, Refusal> {
    match service
        .ask(account, Operation::Query(Query::Recipient))
        .await
    {
        // Not even an exact fit leaves room for the trace fields.
        Ok(Answer::Recipient {
            quota: Some(quota), ..
        }) if quota.used_bytes.saturating_add(message_bytes) >= quota.limit_bytes => {
            Err(Refusal::OverQuota)
        }
        Ok(Answer::Recipient {
            script, namespace, ..
        }) => Ok(Some(Found { script, namespace })),
        Ok(_) => Err(Refusal::Unavailable),
        Err(Refusal::NoSuchAccount) => Ok(None),
        Err(other) => Err(other),
    }
}

async fn has_folder(
    service: &impl MailService,
    account: &Address,
    name: &str,
) -> Result<bool, Refusal> {
    let query = Query::Folder { name: name.into() };
    match service.ask(account, Operation::Query(query)).await {
        Err(refusal) if refusal.is_temporary() => Err(refusal),
        answer => Ok(answer.is_ok()),
    }
}

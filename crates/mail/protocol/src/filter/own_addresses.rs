//! Finds out which of the addresses in a message are the account's.

use std::time::Duration;

use candor_mail::{Address, Answer, Operation, Query, Refusal};
use candor_sieve::Message;
use futures_util::future::join_all;

use super::{Content, Filtering, INLINE_BYTES};
use crate::MailService;

/// Of addresses that may be another account's, and of the names in each. The rest count as a loop.
const MAX_LOOKUPS: usize = 4;
/// Long enough for a failover. Only a vacation response depends on it, so no mail is put off for it.
const ALIAS_LOOKUP_TIMEOUT: Duration = Duration::from_secs(8);

impl Filtering {
    /// Enough of the message to tell where it has been.
    pub(super) fn start_of<'a>(&'a self, content: &'a Content) -> Message<'a> {
        Message {
            recipient: &self.recipient,
            account: self.own_address.as_str(),
            delimiters: &self.delimiters,
            content: &content.kept[..content.kept.len().min(INLINE_BYTES)],
            ..Message::default()
        }
    }

    /// The earlier deliveries that only look like the account's: as in LMTP, a longer name wins.
    pub(super) async fn namesakes(
        &self,
        service: &impl MailService,
        content: &Content,
    ) -> Result<Vec<String>, Refusal> {
        let message = self.start_of(content);
        let own_bytes = message.account.rfind('@').unwrap_or_default();
        let mut namesakes = Vec::new();
        for address in Vec::from_iter(message.earlier_deliveries().take(MAX_LOOKUPS)) {
            let (local, domain) = address.rsplit_once('@').unwrap_or_default();
            let cuts = local.match_indices(|it| self.delimiters.contains(it));
            let ends = cuts.map(|it| it.0).chain([local.len()]);
            for end in Vec::from_iter(ends.filter(|&it| it > own_bytes).take(MAX_LOOKUPS)) {
                let name = format!("{}@{domain}", &local[..end]).parse().ok();
                let Some(name) = name.filter(|it| *it != self.account) else {
                    continue;
                };
                match service.ask(&name, Operation::Query(Query::Recipient)).await {
                    Ok(Answer::Alias(alias)) if alias.account == self.account => {}
                    Ok(_) => namesakes.push(address.clone()),
                    Err(refusal) if refusal.is_temporary() => return Err(refusal),
                    Err(_) => {}
                }
            }
        }
        Ok(namesakes)
    }

    /// One whose database does not answer counts as a stranger's.
    pub(super) async fn aliases_among(
        &self,
        service: &impl MailService,
        addresses: &[String],
    ) -> Vec<String> {
        let profile = |address: Address, id| async move {
            service
                .ask(&address, Operation::Query(Query::Profile(id)))
                .await
        };
        let lookups = Vec::from_iter(addresses.iter().cloned().map(|address| {
            tokio::time::timeout(ALIAS_LOOKUP_TIMEOUT, async move {
                // As in LMTP, the longest name that is anybody's wins.
                let (local, domain) = address.rsplit_once('@')?;
                let cuts = local.rmatch_indices(|it| self.delimiters.contains(it));
                let ends = [local.len()].into_iter().chain(cuts.map(|it| it.0));
                for end in Vec::from_iter(ends.take(MAX_LOOKUPS)) {
                    let name: Address = format!("{}@{domain}", &local[..end]).parse().ok()?;
                    match profile(name.clone(), None).await {
                        Err(Refusal::NoSuchAccount) => {}
                        Ok(Answer::Alias(alias)) if alias.account == self.account => {
                            return profile(alias.account, Some(alias.id))
                                .await
                                .ok()
                                .and(Some(address));
                        }
                        _ => return (name == self.account).then_some(address),
                    }
                }
                None
            })
        }));
        (join_all(lookups).await.into_iter().flatten().flatten()).collect()
    }
}

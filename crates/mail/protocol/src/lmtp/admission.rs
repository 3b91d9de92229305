//! Gets a message its one pass, under the name of an account that it is for.
//!
//! Before a look-up, `ann+team@` may be a detail of `ann@` or an account of its own. So the pass is
//! first asked for under the shorter name, which keeps a flood from getting a new share with each detail.

use std::time::Duration;

use candor_mail::{Address, Refusal};

use super::Settings;
use super::recipient::{Recipient, likely_account};
use crate::{MailService, Pass, Patience};

/// Meanwhile the other accounts have the message, and a crash would bring it to them twice.
pub(super) const PATIENCE_WITH_OTHERS: Duration = Duration::from_secs(8);

type Refused = Vec<(Address, Refusal)>;

/// Asks for one account after another, until there is a pass. Gives those that were refused, with why.
pub(super) async fn admit(
    pass: &mut Option<Pass>,
    service: &impl MailService,
    accounts: &[Address],
) -> Refused {
    let (mut refused, mut patience) = (Refused::new(), None::<Patience>);
    for account in accounts {
        if pass.is_some() || refusal_of(&refused, account).is_some() {
            continue;
        }
        let answer = match patience.as_ref().is_none_or(Patience::lasts) {
            true => service.admit(account, true).await,
            false => Err(Refusal::Busy),
        };
        match answer {
            Ok(given) => *pass = Some(given),
            Err(refusal) => refused.push((account.clone(), refusal)),
        }
        patience.get_or_insert_with(|| Patience::of(PATIENCE_WITH_OTHERS));
    }
    refused
}

/// Looks the address up, unless it can only be that of an account that was refused.
pub(super) async fn find(
    service: &impl MailService,
    settings: &Settings,
    address: &str,
    message_bytes: u64,
    refused: &Refused,
) -> Result<Recipient, Refusal> {
    let find = Recipient::find(service, settings, address, message_bytes);
    let likely = likely_account(settings, address);
    let Some(refusal) = likely.as_ref().and_then(|it| refusal_of(refused, it)) else {
        return find.await;
    };
    let whole = address
        .parse()
        .ok()
        .filter(|it| Some(it) != likely.as_ref());
    // This pass covers only the look-up.
    let _pass = service.admit(&whole.ok_or(refusal.clone())?, false).await?;
    (find
        .await
        .ok()
        .filter(|it| Some(&it.account) != likely.as_ref()))
    .ok_or(refusal)
}

/// For a message's first recipients. If all are accounts that are named like another's detail, the
/// pass is asked for again under their own names.
pub(super) async fn admit_namesakes(
    pass: &mut Option<Pass>,
    service: &impl MailService,
    settings: &Settings,
    found: &mut [Result<Recipient, Refusal>],
) {
    let accounts = || found.iter().flatten().map(|it| &it.account);
    let is_namesake = |it: &Address| likely_account(settings, it.as_str()).as_ref() != Some(it);
    if accounts().next().is_none() || !accounts().all(is_namesake) {
        return;
    }
    *pass = None;
    let refused = admit(pass, service, &Vec::from_iter(accounts().cloned())).await;
    for result in found {
        if let Some(refusal) =
            (result.as_ref().ok()).and_then(|it| refusal_of(&refused, &it.account))
        {
            *result = Err(refusal);
        }
    }
}

fn refusal_of(refused: &Refused, account: &Address) -> Option<Refusal> {
    let found = refused.iter().find(|(it, _)| it == account);
    found.map(|(_, refusal)| refusal.clone())
}

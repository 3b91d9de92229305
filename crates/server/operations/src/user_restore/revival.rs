//! The account that a restore fills: the one that its order was meant for, or else a deleted one made again.

use candor_login::Meaning;
use candor_mail::{
    Account, AccountId, Address, Answer, Change, Operation, Query, Refusal, Revival,
};
use candor_protocol::MailService;
use candor_service::HostService;

use super::fenced::Fenced;
use super::reader::{Reader, unexpected};
use super::{Order, UserRestored};
use crate::OperationError;

/// The part of a node that keeps the accounts' names and passwords.
pub trait Directory: Send + Sync + 'static {
    /// Notes, for a later forcing, that the account `id` gets the mail of the deleted account `from`.
    fn note_revival(
        &self,
        address: &Address,
        id: AccountId,
        from: AccountId,
    ) -> impl Future<Output = ()> + Send;

    fn service(&self) -> &HostService;

    /// A hash that no password matches.
    fn locked_hash(&self) -> impl Future<Output = Result<String, OperationError>> + Send;

    /// Before the address gets an account. It may be a name that a forcing has taken from another.
    fn put_name_back(
        &self,
        address: &Address,
    ) -> impl Future<Output = Result<(), OperationError>> + Send;

    /// For an account that a restore has made again. False if it has been given a name since.
    fn give_name_back(
        &self,
        account: (&Address, AccountId),
        name: &Address,
    ) -> impl Future<Output = Result<bool, OperationError>> + Send;
}

pub async fn present_account(
    service: &HostService,
    user: &Address,
) -> Result<Option<AccountId>, Refusal> {
    match Fenced::new(service, user).await {
        Err(Refusal::NoSuchAccount) => Ok(None),
        found => Ok(Some(found?.account_id())),
    }
}

/// `then` reads the account whose first address was `source`.
pub(super) async fn prepare(
    directory: &impl Directory,
    order: &Order,
    (then, source): (&mut Reader<'_>, &Address),
    done: &mut UserRestored,
) -> Result<(Fenced, Revival), OperationError> {
    let Order { user, at, .. } = order;
    let (account, was) = match then.ask(Query::FirstIncarnation).await {
        Ok(Answer::Account(account, was)) => (account, was),
        Ok(_) | Err(OperationError::Refused(Refusal::NoSuchAccount)) => {
            return Err(OperationError::BadRequest(format!(
                "{user} did not exist at {at}"
            )));
        }
        Err(error) => return Err(error),
    };
    if let Some(domain) = &order.domain {
        let Answer::Profile(profile) = then.ask(Query::Profile(None)).await? else {
            return Err(unexpected());
        };
        if profile.naming.name.as_ref().unwrap_or(source).domain() != domain {
            return Err(OperationError::BadRequest(format!(
                "at {at}, the account was not in {domain}. Nothing was changed"
            )));
        }
    }
    if source != user {
        if !order.may_rename {
            return Err(OperationError::BadRequest(format!(
                "at {at}, {} was another account than it is now. Nothing was changed",
                order.name
            )));
        }
        if !order.is_same_owner || order.meant.is_none() {
            return Err(OperationError::BadRequest(format!(
                "at {at}, {} was another account than it is now. Nothing was changed. That account's \
                 first address was {source}: restore it by that address, once no other account has it. \
                 Or, if the present account is the same person's, add --same-owner",
                order.name
            )));
        }
        return Ok((fence(directory, order).await?, Revival::Taken));
    }
    directory.put_name_back(user).await?;
    let locked = Account {
        password_hash: directory.locked_hash().await?,
        ..account
    };
    let (Answer::Namespace(namespace), name) = (
        then.ask(Query::Namespace).await?,
        name_to_give(directory, order, then).await?,
    ) else {
        return Err(unexpected());
    };
    let plain = Change::ReviveAccount {
        was,
        locked: locked.clone(),
    };
    if order.meant.is_none() {
        let (name, namespace) = (name.clone(), namespace.clone());
        let revive = Change::ReviveAs {
            was,
            locked,
            name,
            namespace,
        };
        let made = directory
            .service()
            .ask(user, Operation::Change(revive))
            .await?;
        done.is_locked = made == Answer::Revival(Revival::MadeLocked);
        done.account_created = done.is_locked || made == Answer::Revival(Revival::Made);
    }
    let mut service = fence(directory, order).await?;
    // Through the fence it makes no account. It only tells whose this one is.
    let Answer::Revival(revival) = service.change(user, plain).await? else {
        return Err(unexpected());
    };
    if revival == Revival::Taken && !order.is_same_owner {
        return Err(OperationError::BadRequest(format!(
            "{user} has been deleted and added again since {at}, and may be another person's now. \
             Nothing was changed. If it is the same person's, add --same-owner"
        )));
    }
    if done.account_created || revival == Revival::Taken {
        (directory.note_revival(user, service.account_id(), was.account_id())).await;
    }
    if done.account_created {
        service
            .change(user, Change::SetNamespace(namespace))
            .await?;
    }
    if let Some(name) = name.filter(|_| revival == Revival::MadeBefore && order.may_rename)
        && directory
            .give_name_back((user, service.account_id()), &name)
            .await?
    {
        done.name = Some(name);
    }
    // Either change ends the account's sessions, and so the fence.
    service = service.renewed(user).await?;
    Ok((service, revival))
}

async fn fence(directory: &impl Directory, order: &Order) -> Result<Fenced, OperationError> {
    match Fenced::new(directory.service(), &order.user).await {
        Ok(it) if order.meant.is_none_or(|meant| meant == it.account_id()) => Ok(it),
        Ok(_) | Err(Refusal::NoSuchAccount) => Err(OperationError::BadRequest(format!(
            "{} has been deleted since this restore was asked for, so nothing was put back",
            order.name
        ))),
        Err(refusal) => Err(refusal.into()),
    }
}

/// The name that was given, or else the one that it had at that time, unless that has another use now.
async fn name_to_give(
    directory: &impl Directory,
    order: &Order,
    then: &mut Reader<'_>,
) -> Result<Option<Address>, OperationError> {
    let name = match then.ask(Query::Profile(None)).await? {
        _ if order.name != order.user => Some(order.name.clone()),
        Answer::Profile(profile) => profile.naming.name,
        _ => None,
    };
    let Some(name) = name else {
        return Ok(None);
    };
    let meaning = Meaning::of(directory.service(), &name).await?;
    let is_free =
        (meaning.alias()).is_some_and(|it| it.account == order.user && it.claimed_at.is_some());
    Ok(is_free.then_some(name))
}

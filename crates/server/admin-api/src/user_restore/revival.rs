//! The account that a restore fills: the one that its order was meant for, or else a deleted one made again.

use candor_login::Secret;
use candor_mail::{Account, AccountId, Address, Answer, Change, Query, Refusal, Revival};

use super::fenced::Fenced;
use super::reader::{Reader, unexpected};
use super::{Order, UserRestored};
use crate::users::LOCKED_HASH;
use crate::{Admin, ApiError};

pub(super) async fn present_account(
    admin: &Admin,
    user: &Address,
) -> Result<Option<AccountId>, Refusal> {
    match Fenced::new(&admin.service, user).await {
        Err(Refusal::NoSuchAccount) => Ok(None),
        found => Ok(Some(found?.account_id())),
    }
}

/// `then` reads the account whose first address was `source`.
pub(super) async fn prepare(
    admin: &Admin,
    order: &Order,
    (then, source): (&mut Reader<'_>, &Address),
    done: &mut UserRestored,
) -> Result<(Fenced, Revival), ApiError> {
    let Order { user, at, .. } = order;
    let (account, was) = match then.ask(Query::FirstIncarnation).await {
        Ok(Answer::Account(account, was)) => (account, was),
        Ok(_) | Err(ApiError::Refused(Refusal::NoSuchAccount)) => {
            return Err(ApiError::BadRequest(format!(
                "{user} did not exist at {at}"
            )));
        }
        Err(error) => return Err(error),
    };
    if source != user {
        if !order.is_same_owner || order.meant.is_none() {
            return Err(ApiError::BadRequest(format!(
                "at {at}, {} was another account than it is now. Nothing was changed. That account's \
                 first address was {source}: restore it by that address, once no other account has it. \
                 Or, if the present account is the same person's, add --same-owner",
                order.name
            )));
        }
        return Ok((fence(admin, order).await?, Revival::Taken));
    }
    admin.put_name_back(user).await?;
    let locked = Account {
        password_hash: admin.hash(Secret::import(LOCKED_HASH, None)?).await?,
        ..account
    };
    let (Answer::Namespace(namespace), name) = (
        then.ask(Query::Namespace).await?,
        name_to_give(admin, order, then).await?,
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
        let made = admin.change(user, revive).await?;
        done.is_locked = made == Answer::Revival(Revival::MadeLocked);
        done.account_created = done.is_locked || made == Answer::Revival(Revival::Made);
    }
    let mut service = fence(admin, order).await?;
    // Through the fence it makes no account. It only tells whose this one is.
    let Answer::Revival(revival) = service.change(user, plain).await? else {
        return Err(unexpected());
    };
    if revival == Revival::Taken && !order.is_same_owner {
        return Err(ApiError::BadRequest(format!(
            "{user} has been deleted and added again since {at}, and may be another person's now. \
             Nothing was changed. If it is the same person's, add --same-owner"
        )));
    }
    if done.account_created {
        service
            .change(user, Change::SetNamespace(namespace))
            .await?;
    }
    if let Some(name) = name.filter(|_| revival == Revival::MadeBefore && order.is_admins)
        && admin
            .give_name_back((user, service.account_id()), &name)
            .await?
    {
        done.name = Some(name);
    }
    // Either change ends the account's sessions, and so the fence.
    service = service.renewed(user).await?;
    Ok((service, revival))
}

async fn fence(admin: &Admin, order: &Order) -> Result<Fenced, ApiError> {
    match Fenced::new(&admin.service, &order.user).await {
        Ok(it) if order.meant.is_none_or(|meant| meant == it.account_id()) => Ok(it),
        Ok(_) | Err(Refusal::NoSuchAccount) => Err(ApiError::BadRequest(format!(
            "{} has been deleted since this restore was asked for, so nothing was put back",
            order.name
        ))),
        Err(refusal) => Err(refusal.into()),
    }
}

/// The name that was given, or else the one that it had at that time, unless that has another use now.
async fn name_to_give(
    admin: &Admin,
    order: &Order,
    then: &mut Reader<'_>,
) -> Result<Option<Address>, ApiError> {
    let name = match then.ask(Query::Profile(None)).await? {
        _ if order.name != order.user => Some(order.name.clone()),
        Answer::Profile(profile) => profile.naming.name,
        _ => None,
    };
    let Some(name) = name else {
        return Ok(None);
    };
    let meaning = admin.meaning(&name).await?;
    let is_free =
        (meaning.alias()).is_some_and(|it| it.account == order.user && it.claimed_at.is_some());
    Ok(is_free.then_some(name))
}

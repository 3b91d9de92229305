//! The routes for forcing, restores and growth. `candor_operations` does the work.

use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::{Extension, Json};
use candor_cluster::{Membership, Orders};
use candor_host::Host;
use candor_login::Secret;
use candor_mail::{AccountId, Address};
use candor_operations::forcing::{self, ForceReport};
use candor_operations::growth::{self, Grow, Growth};
use candor_operations::user_restore::set_aside::{self, PutBack, PutBackReport, SetAsideCopies};
use candor_operations::user_restore::{self, Directory, RestoreUser, UserRestored};
use candor_operations::{OperationError, Oversight};
use candor_planner::Fleet;
use candor_service::HostService;

use crate::error::parse_body;
use crate::overseer::Overseer;
use crate::routes::{Holder, Role};
use crate::users::LOCKED_HASH;
use crate::{Admin, ApiError, Shared};

type Answer<T> = Result<Json<T>, ApiError>;

pub(super) async fn force(
    State(admin): Shared,
    Path(id): Path<u32>,
    body: Bytes,
) -> Answer<ForceReport> {
    let (database, order) = (admin.database(id)?, parse_body(&body)?);
    Ok(Json(
        forcing::force(&admin.overseer, database, order).await?,
    ))
}

pub(super) async fn show_growth(State(admin): Shared) -> Answer<Growth> {
    Ok(Json(growth::progress(&admin.overseer).await?))
}

pub(super) async fn grow(State(admin): Shared, body: Bytes) -> Answer<Grow> {
    let Grow { to } = parse_body(&body)?;
    growth::grow(&admin.overseer, to).await?;
    Ok(Json(Grow { to }))
}

/// Only the role that deletes accounts may bring back a deleted one, or its mail.
pub(super) async fn restore_user(
    State(admin): Shared,
    Extension(Holder { role, domain, .. }): Extension<Holder>,
    Path(name): Path<String>,
    body: Bytes,
) -> Answer<UserRestored> {
    let (name, RestoreUser { at, same_owner }) = (name.parse()?, parse_body(&body)?);
    let user = admin.first_address(&name).await?;
    let meant = user_restore::present_account(&admin.service, &user).await?;
    let crosses_deletion = same_owner || meant.is_none();
    // The deleted account may have been another domain's.
    if domain.is_some() && crosses_deletion {
        return Err(ApiError::NotForDomain(
            "restore a deleted account or its mail",
        ));
    }
    if role < Role::Admin && crosses_deletion {
        let (needed, held) = (Role::Admin.name(), role.name());
        return Err(ApiError::BeyondRole { needed, held });
    }
    let order = user_restore::Order {
        may_rename: role >= Role::Admin && domain.is_none(),
        domain,
        name,
        user,
        meant,
        at: user_restore::parse_time(&at).map_err(ApiError::BadRequest)?,
        is_same_owner: same_owner,
    };
    Ok(Json(user_restore::run(admin, order).await?))
}

pub(super) async fn list_set_aside(
    State(admin): Shared,
    Path(id): Path<u32>,
) -> Answer<SetAsideCopies> {
    Ok(Json(
        set_aside::list(admin.host(), admin.database(id)?).await,
    ))
}

pub(super) async fn put_back(
    State(admin): Shared,
    Path(id): Path<u32>,
    body: Bytes,
) -> Answer<PutBackReport> {
    let (database, order): (_, PutBack) = (admin.database(id)?, parse_body(&body)?);
    admin.node(order.copy.node.0)?;
    Ok(Json(set_aside::run(&admin.service, database, order).await?))
}

impl Oversight for Overseer {
    fn host(&self) -> &Host {
        self.host()
    }

    fn membership(&self) -> Membership {
        self.membership()
    }

    fn learn(&self, news: &Membership) {
        self.learn(news);
    }

    async fn save(&self, orders: &Orders) {
        self.save(orders).await;
    }

    async fn fleet(&self, orders: Orders) -> Fleet {
        self.observe(orders).await.fleet
    }
}

impl Directory for Admin {
    fn service(&self) -> &HostService {
        &self.service
    }

    async fn locked_hash(&self) -> Result<String, OperationError> {
        let secret = Secret::import(LOCKED_HASH, None).map_err(ApiError::from)?;
        Ok(self.hash(secret).await?)
    }

    async fn note_revival(&self, address: &Address, id: AccountId, from: AccountId) {
        let holder = candor_cluster::Holder::Revived(id.to_bits(), from.to_bits());
        self.note_known_holder(address, holder).await;
    }

    async fn put_name_back(&self, address: &Address) -> Result<(), OperationError> {
        Ok(self.put_name_back(address).await?)
    }

    async fn give_name_back(
        &self,
        account: (&Address, AccountId),
        name: &Address,
    ) -> Result<bool, OperationError> {
        Ok(self.give_name_back(account, name).await?)
    }
}

//! The folders that new accounts get.
//!
//! They spare each app making its own Sent and Trash. There are none until an operator names them,
//! since a site's names and language are its own: journal/default-folders.md.

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::StatusCode;
use candor_cluster::{OrderedFolder, Orders};
use candor_mail::{DefaultFolder, canonical_name, check_default_folders};
use serde::{Deserialize, Serialize};

use crate::error::parse_body;
use crate::transfer::parse_uses;
use crate::{ApiError, Shared, fleet};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DefaultFolders {
    pub folders: Vec<OrderedFolder>,
}

pub(crate) fn parse(ordered: &[OrderedFolder]) -> Result<Vec<DefaultFolder>, ApiError> {
    let mut folders = Vec::new();
    for folder in ordered {
        folders.push(DefaultFolder {
            name: canonical_name(&folder.name),
            uses: parse_uses(&folder.uses)?,
            is_subscribed: folder.subscribed,
        });
    }
    check_default_folders(&folders).map_err(|why| ApiError::BadRequest(why.to_string()))?;
    Ok(folders)
}

pub(crate) async fn show(State(admin): Shared) -> Result<Json<DefaultFolders>, ApiError> {
    admin
        .overseer
        .learn(&admin.coordinator.orders().await?.members);
    let folders = admin
        .overseer
        .membership()
        .default_folders
        .unwrap_or_default()
        .folders;
    Ok(Json(DefaultFolders { folders }))
}

pub(crate) async fn set(State(admin): Shared, body: Bytes) -> Result<StatusCode, ApiError> {
    let DefaultFolders { folders } = parse_body(&body)?;
    parse(&folders)?;
    admin.host().node().await_level().await?;
    let change = |orders: &mut Orders| {
        let order = orders.members.default_folders.get_or_insert_default();
        if order.folders != folders {
            order.changes = order.changes.saturating_add(1);
            order.folders.clone_from(&folders);
        }
        Ok(())
    };
    fleet::give_order(&admin, change).await?;
    Ok(StatusCode::NO_CONTENT)
}

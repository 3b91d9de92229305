//! Tells the coordinator that a node has moved to another address.

use std::net::SocketAddr;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, State};
use candor_cluster::Coordinator;
use candor_replica::NodeId;
use serde::{Deserialize, Serialize};

use super::error::parse_body;
use super::{ApiError, Shared};

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Move {
    /// The IP address and port on which the new process listens for peers.
    pub to: SocketAddr,
}

impl Move {
    pub async fn record(
        self,
        node: NodeId,
        nodes: &[NodeId],
        coordinator: &Coordinator,
    ) -> Result<(), ApiError> {
        if !nodes.contains(&node) {
            return Err(ApiError::NoSuchNode(node));
        }
        if self.to.ip().is_unspecified() || self.to.port() == 0 {
            let problem = format!("{} is no host's address; nothing was changed", self.to);
            return Err(ApiError::BadRequest(problem));
        }
        Ok(coordinator.move_node(node, self.to).await?)
    }
}

pub(super) async fn moved(
    State(admin): Shared,
    Path(id): Path<u32>,
    body: Bytes,
) -> Result<Json<Move>, ApiError> {
    let (request, nodes): (Move, _) = (parse_body(&body)?, admin.host().node().nodes());
    request
        .record(NodeId(id), &nodes, &admin.coordinator)
        .await?;
    Ok(Json(request))
}

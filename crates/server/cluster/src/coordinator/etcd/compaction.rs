//! Keeps our own writes from filling etcd.
//!
//! By default etcd keeps every old value until its quota is used up, and each node rewrites its
//! commit notes every few seconds. We never read an old value. But compaction drops those of every
//! key, so it is left to the operator if anything else uses this etcd, or if roles hide the rest.

use tonic::{Code, Status};

use super::messages::RangeRequest;
use super::rpc::Connection;

/// As a key, the lowest. As the end of a range, beyond the highest.
const UNBOUNDED: [u8; 1] = [0];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Compaction {
    Done,
    LeftToOperator {
        reason: &'static str,
        etcd_bytes: u64,
    },
}

/// Drops all but the latest revisions, if etcd has no key outside `prefix`, which ends in a slash.
pub(super) async fn compact(
    mut connection: Connection,
    prefix: &str,
    kept_revisions: i64,
) -> Result<Compaction, Status> {
    let reason = match compact_if_alone(connection.clone(), prefix, kept_revisions).await {
        Ok(true) => return Ok(Compaction::Done),
        Ok(false) => "it holds keys that are not Candor's",
        Err(status) if status.code() == Code::PermissionDenied => "its roles do not allow that",
        Err(status) => return Err(status),
    };
    let etcd_bytes = connection.status().await?.map_or(0, |it| it.db_size);
    Ok(Compaction::LeftToOperator { reason, etcd_bytes })
}

async fn compact_if_alone(
    mut connection: Connection,
    prefix: &str,
    kept_revisions: i64,
) -> Result<bool, Status> {
    let mut after_prefix = Vec::from(prefix);
    *after_prefix.last_mut().expect("a prefix ends in a slash") += 1;
    let mut latest = 0;
    for (key, range_end) in [
        (UNBOUNDED.into(), prefix.into()),
        (after_prefix, UNBOUNDED.into()),
    ] {
        let first_key = RangeRequest {
            key,
            range_end,
            limit: 1,
            keys_only: true,
            ..RangeRequest::default()
        };
        let found = connection.range(first_key).await?;
        if !found.kvs.is_empty() {
            return Ok(false);
        }
        latest = found.header.revision;
    }
    if latest <= kept_revisions {
        return Ok(true);
    }
    match connection.compact(latest - kept_revisions).await {
        // "Out of range" means that someone else has compacted further.
        Err(status) if status.code() != Code::OutOfRange => Err(status),
        _ => Ok(true),
    }
}

//! Gives a copy the ticks and alarms that it wants.

use std::sync::Arc;
use std::time::Duration;

use candor_replica::{Input, TICK};
use candor_store::StoreError;

use super::{HostedCopy, Need, Work};
use crate::copies::Copies;

/// Returns why the copy failed.
pub(crate) async fn run(copies: &Arc<Copies>, copy: &Arc<HostedCopy>) -> StoreError {
    loop {
        match copy.need() {
            Need::Nothing => copy.stirred.notified().await,
            Need::Ticks => {
                tokio::time::sleep(TICK).await;
                copy.drive(copies, [Work::Input(Input::Tick)]);
            }
            Need::Reopening(why) => return why,
        }
    }
}

pub(crate) async fn ring_alarms(copies: Arc<Copies>, copy: Arc<HostedCopy>) {
    loop {
        match copy
            .alarm()
            .map(|at| at.saturating_sub(copies.node.now().monotonic))
        {
            None => copy.alarm_set.notified().await,
            Some(Duration::ZERO) => copy.drive(&copies, []),
            Some(wait) => _ = tokio::time::timeout(wait, copy.alarm_set.notified()).await,
        }
    }
}

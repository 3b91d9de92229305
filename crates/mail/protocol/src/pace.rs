//! Keeps a long computation from holding a thread that other sessions share.

use tokio::task::coop::consume_budget;

/// The runtime lets a task use 128 units before it must give way.
const BYTES_PER_UNIT: usize = 1024;

/// Counts the work of looking at this many bytes against the task's turn.
pub(crate) async fn spend(bytes: usize) {
    for _ in 0..bytes.div_ceil(BYTES_PER_UNIT) {
        consume_budget().await;
    }
}

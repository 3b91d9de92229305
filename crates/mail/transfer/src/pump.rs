//! Carries messages from a source to a sink, reading the next batch while the last is written.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::{Mail, Result, Source, Summary};

/// Two batches are in memory at a time. One message may be larger than this.
const BATCH_BYTES: u64 = 8 << 20;
/// The UIDs of a batch fit on a command line of 8 kB.
const BATCH_MESSAGES: usize = 512;

/// Takes the messages of one folder.
pub trait Sink: Send {
    /// They ascend by UID, also from one call to the next.
    fn write(&mut self, batch: Vec<Mail>) -> impl Future<Output = Result<()>> + Send;
}

/// Counts for any number of transfers.
#[derive(Debug, Default)]
pub struct Progress {
    /// It grows with each folder that is listed.
    pub wanted_bytes: AtomicU64,
    /// As listed, so it meets `wanted_bytes` in the end.
    pub done_bytes: AtomicU64,
    pub done_messages: AtomicU64,
}

/// Gives the messages that the source did not produce.
pub async fn pump(
    source: &mut impl Source,
    wanted: &[Summary],
    sink: &mut impl Sink,
    progress: &Progress,
) -> Result<Vec<Summary>> {
    (progress.wanted_bytes).fetch_add(listed_bytes(wanted), Relaxed);
    let (mut rest, mut last, mut missing) = (wanted, (Vec::new(), &wanted[..0]), Vec::new());
    while !rest.is_empty() || !last.1.is_empty() {
        let next = take_batch(&mut rest);
        let read = async {
            match next {
                [] => Ok(Vec::new()),
                next => source.read(next).await,
            }
        };
        let count = last.0.len() as u64;
        // Neither is cut short by the other's failure, so what was read is saved for the next pass.
        let (mails, written) = tokio::join!(read, sink.write(last.0));
        written?;
        (progress.done_bytes).fetch_add(listed_bytes(last.1), Relaxed);
        (progress.done_messages).fetch_add(count, Relaxed);
        let mut mails = mails?;
        mails.sort_by_key(|mail| mail.summary.uid);
        let is_read = |it: &Summary| mails.binary_search_by_key(&it.uid, |mail| mail.summary.uid);
        missing.extend(next.iter().filter(|it| is_read(it).is_err()).cloned());
        last = (mails, next);
    }
    Ok(missing)
}

pub(crate) fn take_batch<'s>(rest: &mut &'s [Summary]) -> &'s [Summary] {
    let mut bytes = 0u64;
    let fitting = rest.iter().take(BATCH_MESSAGES).take_while(|it| {
        bytes = bytes.saturating_add(it.bytes);
        bytes <= BATCH_BYTES
    });
    let count = fitting.count().max(1).min(rest.len());
    rest.split_off(..count).unwrap_or_default()
}

pub(crate) fn listed_bytes(messages: &[Summary]) -> u64 {
    (messages.iter().map(|it| it.bytes)).fold(0, u64::saturating_add)
}

/// For work that computes or waits for a disk.
pub(crate) async fn off_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        Err(error) => match error.try_into_panic() {
            Ok(panic) => std::panic::resume_unwind(panic),
            // The runtime is shutting down.
            Err(_) => std::future::pending().await,
        },
    }
}

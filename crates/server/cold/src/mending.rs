//! Watches the holders, and mends what this node's readers have found bad.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::reader::Suspect;
use crate::task::Verdict;
use crate::{ColdMail, Databases, Halt, driver};

const HOLDER_LOOK_INTERVAL: Duration = Duration::from_secs(10);
const HOLDER_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A store that has just come back often needs a moment to show all that it has.
const MEND_DELAY: Duration = Duration::from_secs(30);
/// So many bad objects at once, and a holder has probably lost many more.
const MENDS_THAT_START_A_CHECK: usize = 16;

impl ColdMail {
    pub(crate) async fn keep_mending<D: Databases>(self) {
        let suspects = &self.0.reader.suspects;
        loop {
            let is_confirmed = self.0.holders.confirm().await.is_ok();
            let due = |it: &&Suspect| is_confirmed && it.since.elapsed() >= MEND_DELAY;
            let (due, mut mended) = (
                Vec::from_iter(suspects.lock().values().filter(due).cloned()),
                0,
            );
            for Suspect { object, .. } in due {
                let rate = self.0.settings.bytes_a_second;
                let _room = self.0.keeper.admit(object.bytes, rate).await;
                let outcome = driver::check::<D>(&self, object).await;
                match outcome.map(|it| (it.verdict, it.bad)) {
                    Ok((Verdict::Held, bad)) => {
                        mended += usize::from(!bad.is_empty());
                        suspects.lock().remove(&object.name);
                    }
                    verdict => {
                        _ = suspects.lock().entry(object.name).and_modify(|it| {
                            it.is_lost |= verdict.is_ok();
                            it.since = Instant::now();
                        })
                    }
                }
            }
            if mended >= MENDS_THAT_START_A_CHECK {
                self.0.keeper.make_checks_due();
            }
            sleep(if is_confirmed {
                HOLDER_LOOK_INTERVAL
            } else {
                HOLDER_RETRY_INTERVAL
            })
            .await;
        }
    }

    /// On an operator's word that whatever is at the cold store's URL is to be filled.
    pub async fn adopt_store(&self) -> Result<(), Halt> {
        self.0.holders.adopt().await.map_err(Halt::Holder)
    }

    /// After a check of all databases, which knows better. Such a message may have been deleted since,
    /// and the store may have a new mark.
    pub async fn forget_suspects(&self) {
        self.0.reader.suspects.lock().clear();
        _ = self.0.holders.confirm().await;
    }
}

//! Makes the summaries that a command missed, after it has ended, on its own node.
//!
//! It reads mail as a long search does, and takes the same turns. It gives up at the first refusal:
//! the next command will wish for the rest.

use std::sync::Arc;

use candor_mail::{
    Answer, Change, Filling, FolderId, Operation, PIECE_BYTES, Query, SUMMARY_BLOCK_UIDS,
    SummaryPart, UidSet,
};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, oneshot};

use super::{Packing, Recipe, ask, ask_without_news, column, grams, kind_of};
use crate::MailService;
use crate::contained::contain_waiting;
use crate::imap::Settings;
use crate::imap::content::{Content, find_missed_parts};
use crate::imap::outcome::Failure;
use crate::imap::per_account::PerAccount;
use crate::imap::search_budget::Pace;
use crate::imap::user::User;

/// Reading fewer takes a millisecond or two.
const USUAL_LEAST_MESSAGES: u64 = 128;
/// Each holds a few MiB.
const BUILDERS_OF_A_NODE: usize = 2;
const WISHES_OF_AN_ACCOUNT: usize = 8;
const WISHES_OF_A_NODE: usize = 1024;
/// Leaves room for one more cell, the lengths, and what compression may add.
const FULL_BYTES: usize = PIECE_BYTES - (64 << 10);

/// What all the builders of a node may use. Clones share it.
#[derive(Clone, Debug)]
pub struct Builders {
    pub(super) least_messages: u64,
    turns: Arc<Semaphore>,
    wishes: Arc<Semaphore>,
    accounts: Arc<PerAccount<Mutex<()>>>,
}

impl Builders {
    /// Summaries are used for `least_messages` or more, and made once so many lack them.
    pub fn new(least_messages: u64) -> Self {
        Self {
            least_messages,
            turns: Arc::new(Semaphore::new(BUILDERS_OF_A_NODE)),
            wishes: Arc::new(Semaphore::new(WISHES_OF_A_NODE)),
            accounts: Arc::default(),
        }
    }

    pub(super) fn place(&self) -> Option<OwnedSemaphorePermit> {
        self.wishes.clone().try_acquire_owned().ok()
    }

    pub fn is_idle(&self) -> bool {
        self.wishes.available_permits() == WISHES_OF_A_NODE
    }
}

impl Default for Builders {
    fn default() -> Self {
        Self::new(USUAL_LEAST_MESSAGES)
    }
}

/// Its builder starts when it is dropped.
pub struct Wish {
    _hold: oneshot::Sender<()>,
}

impl Wish {
    /// `None` if the messages are too few, or too many builders wait.
    pub(super) fn new(
        settings: &Arc<Settings>,
        user: &User<impl MailService>,
        folder: FolderId,
        recipe: Arc<impl Recipe>,
        uids: &UidSet,
    ) -> Option<Self> {
        let builders = &settings.summaries;
        if uids.len() < builders.least_messages {
            return None;
        }
        let account = builders.accounts.get_or_make(&user.account, Mutex::default);
        if Arc::strong_count(&account) > WISHES_OF_AN_ACCOUNT {
            return None;
        }
        let place = builders.place()?;
        let mut user = user.clone();
        user.service = user.service.in_background();
        let builder = Builder {
            user,
            settings: settings.clone(),
            folder,
            recipe,
        };
        let ((_hold, released), uids) = (oneshot::channel(), uids.clone());
        tokio::spawn(async move {
            _ = released.await;
            let (_place, _turn) = (place, account.lock().await);
            _ = builder.run(uids).await;
        });
        Some(Self { _hold })
    }
}

struct Builder<S, R> {
    settings: Arc<Settings>,
    user: User<S>,
    folder: FolderId,
    recipe: Arc<R>,
}

impl<S: MailService, R: Recipe> Builder<S, R> {
    async fn run(&self, mut uids: UidSet) -> Result<(), Failure> {
        while let Some(first) = uids.min() {
            let block = UidSet::from_iter(uids.range(..=first | (SUMMARY_BLOCK_UIDS - 1)));
            uids -= &block;
            let _turn = self.settings.summaries.turns.acquire().await;
            (contain_waiting(std::pin::pin!(self.block(block))).await).ok_or(Failure::Broken)??;
        }
        Ok(())
    }

    async fn block(&self, mut unread: UidSet) -> Result<(), Failure> {
        let Self {
            user,
            folder,
            recipe,
            ..
        } = self;
        // Another builder may have been here.
        let saved = ask(
            user,
            *folder,
            kind_of(&**recipe),
            unread.clone(),
            SummaryPart::Nothing,
        )
        .await?;
        saved.found.iter().for_each(|it| unread -= &it.uids);
        let (filling, extras) = (saved.filling.ok_or(Failure::Broken)?, recipe.extras());
        let (mut uids, mut cells, mut bytes) = (UidSet::new(), Vec::new(), 0);
        while !unread.is_empty() {
            let query = Query::Messages {
                folder: *folder,
                uids: unread.clone(),
                changed_since: extras.changed_since,
                with_structure: extras.structure,
                content_bytes: extras.content_bytes,
            };
            let (messages, next) = match ask_without_news(user, query).await? {
                Answer::Messages { messages, next } => (messages, next),
                other => return Err(Failure::unexpected(other)),
            };
            unread.remove_range(..=next.map_or(u32::MAX, |it| it.0 - 1));
            // No turn is held while the store is waited for, so the account's searches never wait for that.
            let mut pace = self.pace().await?;
            for mut message in messages {
                (pace.wait_for(find_missed_parts(user, *folder, &mut message))).await?;
                let mut content = Content::new(user, *folder, &mut message);
                let cell = recipe.cell(&message, &mut content, &mut pace).await?;
                bytes += cell.as_ref().map_or(0, Vec::len);
                uids.insert(message.uid.0);
                cells.push(cell);
                pace.step().await?;
                if bytes >= FULL_BYTES {
                    self.save(
                        filling,
                        std::mem::take(&mut uids),
                        std::mem::take(&mut cells),
                        pace,
                    )
                    .await?;
                    (bytes, pace) = (0, self.pace().await?);
                }
            }
        }
        match uids.is_empty() {
            true => Ok(()),
            false => self.save(filling, uids, cells, self.pace().await?).await,
        }
    }

    async fn pace(&self) -> Result<Pace<'_>, Failure> {
        let mut pace = Pace::new(&self.settings.searches, &self.user.account);
        pace.take_turn().await.map(|()| pace)
    }

    async fn save(
        &self,
        filling: Filling,
        mut uids: UidSet,
        cells: Vec<Option<Vec<u8>>>,
        mut pace: Pace<'_>,
    ) -> Result<(), Failure> {
        uids.optimize();
        let pack = match self.recipe.packing() {
            Packing::Column => column::pack,
            Packing::Grams => grams::pack,
        };
        let mut memory = pace.memory();
        memory.claim(cells.iter().flatten().map(Vec::len).sum())?;
        let summary = pace.finish(memory, move |_| Ok(pack(uids, &cells))).await?;
        let (folder, kind) = (self.folder, kind_of(&*self.recipe));
        let change = Change::SaveSummary {
            folder,
            filling,
            kind,
            summary,
        };
        self.user.ask(Operation::Change(change)).await?;
        Ok(())
    }
}

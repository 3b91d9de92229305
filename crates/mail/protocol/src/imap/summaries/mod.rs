//! Summaries spare a command from reading each message of a large folder.
//!
//! A [`Recipe`] makes a *cell* from a message, such as its sort key or the filter of its text. The
//! cells of up to a thousand messages are packed, as a `column` or as `grams`, and the store keeps
//! them. A command uses the summaries that it finds, and reads the other messages as if there were
//! none. Afterwards `builder` makes the missing ones. So only folders that are searched have any.

mod builder;
pub mod column;
pub mod decoded_size;
pub mod grams;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use candor_mail::{
    Answer, FolderId, Message, Operation, Query, Refusal, Summaries, Summary, SummaryPart, UidSet,
};

use super::content::Content;
use super::outcome::Failure;
use super::rows::Extras;
use super::search_budget::Pace;
use super::selection::Selection;
use super::user::User;
use crate::{MailService, Transport};
pub use builder::{Builders, Wish};

/// Raise it with any change to what a recipe makes, or to how mail is decoded and folded.
const VERSION: u8 = 6;

#[derive(Clone, Copy)]
pub enum Packing {
    Column,
    Grams,
}

pub trait Recipe: Send + Sync + 'static {
    /// Recipes of one name make the same cells.
    fn name(&self) -> String;

    fn extras(&self) -> Extras;

    fn packing(&self) -> Packing {
        Packing::Column
    }

    /// `None` if the message is too odd to have one. Commands then read it each time.
    fn cell(
        &self,
        message: &Message,
        content: &mut Content<'_, impl MailService>,
        pace: &mut Pace<'_>,
    ) -> impl Future<Output = Result<Option<Vec<u8>>, Failure>> + Send;
}

fn kind_of(recipe: &impl Recipe) -> Bytes {
    let unicode = candor_mime::UNICODE_VERSIONS;
    format!("{VERSION} {unicode:?} {}", recipe.name()).into()
}

/// Reads the summaries of one recipe that cover any of some messages.
pub struct Reader<R> {
    recipe: Arc<R>,
    folder: FolderId,
    part: SummaryPart,
    ready: VecDeque<Summary>,
    uncovered: UidSet,
    next: Option<u32>,
    can_save: bool,
}

impl<R: Recipe> Reader<R> {
    /// For a few messages it finds none, and asks nobody.
    pub fn new(
        selection: &Selection<'_, impl Transport, impl MailService>,
        recipe: R,
        uids: &UidSet,
        part: SummaryPart,
    ) -> Self {
        Self {
            recipe: Arc::new(recipe),
            folder: selection.view.folder(),
            part,
            ready: VecDeque::new(),
            uncovered: uids.clone(),
            next: pay_for(selection, uids.len()).then_some(0),
            can_save: false,
        }
    }

    pub async fn next(
        &mut self,
        user: &User<impl MailService>,
    ) -> Result<Option<Summary>, Failure> {
        while self.ready.is_empty()
            && let Some(next) = self.next
        {
            let mut uids = self.uncovered.clone();
            uids.remove_range(..next);
            let answer = ask(
                user,
                self.folder,
                kind_of(&*self.recipe),
                uids,
                self.part.clone(),
            )
            .await?;
            answer
                .found
                .iter()
                .for_each(|it| self.uncovered -= &it.uids);
            (self.ready, self.next) = (answer.found.into(), answer.next.map(|it| it.0));
            self.can_save = answer.filling.is_some();
        }
        Ok(self.ready.pop_front())
    }

    pub fn held_bytes(&self) -> usize {
        self.ready.iter().map(|it| it.bytes.len()).sum()
    }

    /// For the summaries that were not found. They are made once the wish is dropped.
    pub fn into_wish(
        self,
        selection: &Selection<'_, impl Transport, impl MailService>,
    ) -> Option<Wish> {
        let settings = &selection.connection.settings;
        (self.can_save).then(|| {
            Wish::new(
                settings,
                selection.user,
                self.folder,
                self.recipe,
                &self.uncovered,
            )
        })?
    }
}

/// Whether summaries are worth a round trip, for so many messages of the selected folder.
pub fn pay_for(selection: &Selection<'_, impl Transport, impl MailService>, messages: u64) -> bool {
    messages >= selection.connection.settings.summaries.least_messages
}

async fn ask(
    user: &User<impl MailService>,
    folder: FolderId,
    kind: Bytes,
    uids: UidSet,
    part: SummaryPart,
) -> Result<Summaries, Failure> {
    match ask_without_news(
        user,
        Query::Summaries {
            folder,
            kind,
            uids,
            part,
        },
    )
    .await?
    {
        Answer::Summaries(summaries) => Ok(summaries),
        other => Err(Failure::unexpected(other)),
    }
}

/// About the selected folder. The view stays as it is.
pub async fn ask_without_news(
    user: &User<impl MailService>,
    query: Query,
) -> Result<Answer, Failure> {
    match user.ask(Operation::Query(query)).await {
        Err(Refusal::NoSuchFolder) => Err(Failure::FOLDER_GONE),
        result => Ok(result?),
    }
}

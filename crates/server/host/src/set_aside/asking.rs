//! Reaches the entries in `set-aside` of any node, also of one that no longer runs that database.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use candor_disk::{Buffer, DatabaseId};
use candor_replica::{Input, NodeId, SetAsidePages};
use candor_store::{Epoch, PageId, ReadId, Run, VerifiedPage, WantedPages};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::DIVERGED;
use super::SetAsideCopies;
use crate::copy::{HostedCopy, Work};
use crate::peers::Asker;
use crate::wire::{Question, Response};

/// The first question has a whole map read.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(60);
/// So that an answer fits in a frame.
const MAX_PAGES_AN_ANSWER: usize = 256;

#[derive(Serialize, Deserialize)]
pub(crate) enum SetAsideQuestion {
    /// For repair, from all of the database's entries and old copies.
    Find(Box<WantedPages>),
    /// The pages of the entry with that path, as its own map has them.
    Read(String, Vec<PageId>),
    /// The epochs of the entry with that path.
    Runs(String),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum SetAsideAnswer {
    Found {
        images: Vec<(PageId, Bytes)>,
        has_read_error: bool,
    },
    Read(Result<(Epoch, Vec<Option<Bytes>>), String>),
    Runs(Result<Vec<Run>, String>),
}

impl SetAsideCopies {
    /// The paths of the whole copies that `node` has set aside. `None` if it does not answer.
    pub async fn set_aside_copies(
        &self,
        node: NodeId,
        database: DatabaseId,
    ) -> Option<Vec<String>> {
        let entries = self.peers.report(node).await?.set_aside.into_iter();
        let copies = entries.filter(|(of, path)| *of == database && path.ends_with(DIVERGED));
        Some(copies.map(|it| it.1).collect())
    }

    /// The first few of such a copy's `pages`, or all. `None` was never written.
    pub async fn read_set_aside(
        &self,
        node: NodeId,
        database: DatabaseId,
        path: &str,
        pages: &[PageId],
    ) -> Result<BTreeMap<PageId, Option<VerifiedPage>>, String> {
        let pages = &pages[..pages.len().min(MAX_PAGES_AN_ANSWER)];
        let question = SetAsideQuestion::Read(path.to_owned(), pages.to_vec());
        let Some(SetAsideAnswer::Read(read)) = self.ask_set_aside(node, database, question).await
        else {
            return Err(format!("node {node} does not answer"));
        };
        let ((_, images), identity) = (read?, self.node.store_config(database).identity);
        let check = |(&page, image): (&PageId, Option<Bytes>)| {
            let Some(image) = image else {
                return Ok((page, None));
            };
            let whole = VerifiedPage::recognise(&image, identity).filter(|it| it.0 == page);
            let (_, image) = whole.ok_or_else(|| format!("node {node} sent a bad page {page}"))?;
            Ok::<_, String>((page, Some(image)))
        };
        pages.iter().zip(images).map(check).collect()
    }

    /// The timeline in which such a copy's log ends. Finding it takes none of the copy's pages.
    pub async fn timeline_of_set_aside(
        &self,
        node: NodeId,
        database: DatabaseId,
        path: &str,
    ) -> Result<Epoch, String> {
        let runs = self.runs_of_set_aside(node, database, path).await?;
        let opening = runs.iter().rfind(|it| it.epoch.starts_timeline(it.parent));
        Ok(opening.map_or(Epoch(0), |it| it.epoch))
    }

    async fn runs_of_set_aside(
        &self,
        node: NodeId,
        database: DatabaseId,
        path: &str,
    ) -> Result<Vec<Run>, String> {
        let question = SetAsideQuestion::Runs(path.to_owned());
        match self.ask_set_aside(node, database, question).await {
            Some(SetAsideAnswer::Runs(runs)) => runs,
            _ => Err(format!("node {node} does not answer")),
        }
    }

    /// Whether such a copy and the database each have changes of their own in their last common timeline.
    pub async fn forks_within_a_timeline(
        &self,
        node: NodeId,
        database: DatabaseId,
        path: &str,
    ) -> Result<bool, String> {
        let runs = self.runs_of_set_aside(node, database, path).await?;
        let silent = || "the database's active does not answer".to_owned();
        let active = self.node.assignment(database).ok_or_else(silent)?.active;
        let asking = self.peers.ask(active, Question::History(database));
        match timeout(ANSWER_TIMEOUT, asking).await {
            Ok(Response::History(kept)) => Ok(kept.forks_within_a_timeline(&runs)),
            _ => Err(silent()),
        }
    }

    /// A node that runs a copy looks in its entries for that copy, which then supplies the others.
    /// So only this node is asked, and those without one.
    pub(crate) fn fetch_set_aside(
        self: &Arc<Self>,
        copy: Arc<HostedCopy>,
        generation: u64,
        id: ReadId,
        wanted: Box<WantedPages>,
    ) {
        let set_aside = self.clone();
        self.node.runtime.spawn(async move {
            let (nodes, copies) = (set_aside.node.nodes(), set_aside.node.copies(copy.id));
            let is_asked = |node: &&NodeId| {
                **node == set_aside.node.me()
                    || (!copies.contains(node) && set_aside.peers.is_up(**node))
            };
            let ask = |&node| {
                set_aside.ask_set_aside(node, copy.id, SetAsideQuestion::Find(wanted.clone()))
            };
            let mut found = SetAsidePages::default();
            for answer in join_all(nodes.iter().filter(is_asked).map(ask)).await {
                let Some(SetAsideAnswer::Found {
                    images,
                    has_read_error,
                }) = answer
                else {
                    found.has_read_error = true;
                    continue;
                };
                (found.images).extend(images.iter().map(|(page, it)| (*page, Buffer::padded(it))));
                found.has_read_error |= has_read_error;
            }
            copy.post(
                set_aside.copies.clone(),
                Work::Result(generation, Input::SetAside(id, found)),
            );
        });
    }

    async fn ask_set_aside(
        &self,
        node: NodeId,
        database: DatabaseId,
        question: SetAsideQuestion,
    ) -> Option<SetAsideAnswer> {
        let asking = self.peers.ask(node, Question::SetAside(database, question));
        match timeout(ANSWER_TIMEOUT, asking).await {
            Ok(Response::SetAside(answer)) => Some(answer),
            _ => None,
        }
    }

    pub(crate) fn answer_from_set_aside(
        self: &Arc<Self>,
        database: DatabaseId,
        question: SetAsideQuestion,
        asker: Asker,
    ) {
        // By the last listing, so that a hung disk elsewhere in the fleet holds up no repair.
        let holders = self.volumes.holders(database);
        let has_entry = !holders.is_empty();
        if matches!(
            (&asker, &question),
            (Asker::Peer(..), SetAsideQuestion::Find(_))
        ) && !has_entry
        {
            return self
                .peers
                .respond(asker, Response::SetAside(SetAsidePages::default().into()));
        }
        let (set_aside, config) = (self.clone(), self.node.store_config(database));
        self.node.runtime.spawn_blocking(move || {
            let own = set_aside.volumes.of(database);
            let folder_of = |path: &str| {
                let holder = holders
                    .iter()
                    .find(|it| it.set_aside.entries().iter().any(|it| it.1 == path));
                &holder.unwrap_or(&own).set_aside
            };
            let answer = match question {
                SetAsideQuestion::Runs(path) => {
                    SetAsideAnswer::Runs(folder_of(&path).runs(config, &path))
                }
                SetAsideQuestion::Find(wanted) => {
                    set_aside.volumes.find_pages(config, &wanted).into()
                }
                SetAsideQuestion::Read(path, pages) => {
                    let send = |it: Option<VerifiedPage>| Some(Bytes::copy_from_slice(it?.image()));
                    let read = folder_of(&path).read_pages(config, &path, pages);
                    SetAsideAnswer::Read(
                        read.map(|it| (it.0, it.1.into_iter().map(send).collect())),
                    )
                }
            };
            set_aside.peers.respond(asker, Response::SetAside(answer));
        });
    }
}

impl From<SetAsidePages> for SetAsideAnswer {
    fn from(found: SetAsidePages) -> Self {
        let images = found.images.into_iter();
        Self::Found {
            images: images
                .map(|(page, it)| (page, Bytes::from_owner(it)))
                .collect(),
            has_read_error: found.has_read_error,
        }
    }
}

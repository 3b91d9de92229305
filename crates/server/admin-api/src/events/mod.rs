//! What the nodes have recorded, put together. Each node keeps the events of its own clients.

mod cold;
mod disk_search;
mod erasures;
pub mod history;
mod knowledge;
mod last_logins;
mod notes;
mod revocations;
mod sessions;
pub mod timings;
mod tokens;
pub mod troubles;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_events::timings::{Operation, Recent};
use candor_host::Host;
use candor_login::{Sessions, SessionsOf};
use candor_recorder::Recorder;
use candor_recorder::history::Search;
use candor_replica::NodeId;
use candor_service::HostService;
use futures_util::future::join_all;
use jiff::Timestamp;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::Overseer;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// For answers from memory.
const QUICK_ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// So a busy helpdesk, or a disk that hangs, takes few threads.
const MAX_DISK_JOBS: usize = 2;

#[derive(Clone)]
pub struct Events {
    host: Host,
    overseer: Overseer,
    pub(crate) recorder: Recorder,
    sessions: Sessions,
    oauth_keys: Option<candor_auth::oauth::Keys>,
    data_folder: Arc<Path>,
    disk_jobs: Arc<Semaphore>,
    erasures: Arc<erasures::Owed>,
    has_gathered_tokens: Arc<AtomicBool>,
}

/// It goes as JSON, so a node that does not know one simply gives no answer.
#[derive(Serialize, Deserialize)]
enum Question {
    History(Search),
    /// Each account with how long ago it was deleted, since clocks may differ.
    Erase(Vec<(String, Duration)>),
    Timings,
    Sessions(SessionsOf),
    Kick(SessionsOf),
    UnsavedLogins(Vec<String>),
    /// With the tokens' hashes.
    SaveRevocations(Vec<String>),
    Revocations,
    Troubles,
    SearchDisks,
    /// With when the account was deleted.
    KeepErasure(Timestamp, erasures::Order),
    OwedErasure(String),
    Extent,
    AddedDatabases,
    Records(Vec<DatabaseId>),
    HasOwnToken,
    SharedToken,
    Tokens,
    Save(Box<candor_cluster::Membership>),
    KeepNote(DatabaseId, candor_cluster::SafeguardNote),
    ColdReport,
    ColdOrder(DatabaseId, candor_cold::Order),
    ForgetColdSuspects,
    /// With the cold store's URL, and the probe's name.
    FindColdProbe(String, String),
    NoteColdMail,
}

impl Events {
    pub fn start(
        service: &HostService,
        overseer: Overseer,
        recorder: Recorder,
        sessions: Sessions,
        oauth_keys: Option<candor_auth::oauth::Keys>,
        data_folder: &Path,
    ) -> Self {
        let events = Self {
            host: service.host.clone(),
            overseer,
            recorder,
            sessions,
            oauth_keys,
            data_folder: data_folder.into(),
            disk_jobs: Semaphore::new(MAX_DISK_JOBS).into(),
            erasures: Arc::default(),
            has_gathered_tokens: Arc::default(),
        };
        let answerer = events.clone();
        events
            .host
            .peers()
            .serve_admin_questions(Box::new(move |it| Box::pin(answerer.clone().answer(it))));
        events.serve_cold_mail();
        tokio::spawn(events.clone().keep_erasing(data_folder.into()));
        tokio::spawn(events.clone().keep_gathering_tokens());
        tokio::spawn(events.clone().keep_saving_logins(service.clone()));
        events
    }

    async fn answer(self, question: Vec<u8>) -> Option<Vec<u8>> {
        let history = self.recorder.history.clone();
        let answer = match serde_json::from_slice(&question).ok()? {
            Question::History(search) => {
                serde_json::to_vec(&self.on_disk(move || history.search(&search)).await?)
            }
            Question::Erase(accounts) => {
                let now = Timestamp::now();
                let dated = |(account, age)| Some((account, now.checked_sub(age).ok()?));
                let accounts = Vec::from_iter(accounts.into_iter().filter_map(dated));
                self.recorder.note_deletions(&accounts);
                self.on_disk(move || history.erase(&accounts)).await?;
                serde_json::to_vec(&())
            }
            Question::KeepErasure(time, order) => {
                serde_json::to_vec(&self.erasures.keep(time, order).await)
            }
            Question::OwedErasure(account) => {
                self.settle_pending_erasures(Some(&account)).await;
                serde_json::to_vec(&self.erasures.age_for(&account))
            }
            Question::Timings => {
                let all = Operation::ALL
                    .iter()
                    .map(|&it| (it.name(), candor_events::timings::recent(it)));
                serde_json::to_vec(&BTreeMap::<_, Recent>::from_iter(
                    all.filter(|it| it.1.count() > 0),
                ))
            }
            Question::Sessions(of) => serde_json::to_vec(&self.sessions.list(&of)),
            Question::Kick(of) => serde_json::to_vec(&self.sessions.kick(&of)),
            Question::UnsavedLogins(accounts) => {
                serde_json::to_vec(&self.recorder.logins.times_of(&accounts))
            }
            Question::SaveRevocations(hashes) => {
                self.save_revocations(hashes).await.then_some(())?;
                serde_json::to_vec(&())
            }
            Question::Revocations => serde_json::to_vec(&self.overseer.revoked_tokens()?),
            Question::KeepNote(database, note) => {
                serde_json::to_vec(&self.host.order_notes().take_over_note(database, note).await)
            }
            Question::HasOwnToken => serde_json::to_vec(&self.overseer.has_own_token()),
            Question::SharedToken => serde_json::to_vec(&self.overseer.shared_token()),
            Question::Tokens => {
                self.overseer.revoked_tokens()?;
                serde_json::to_vec(&self.overseer.membership().tokens())
            }
            Question::Save(news) => {
                self.save_news(&news).await.then_some(())?;
                serde_json::to_vec(&())
            }
            Question::SearchDisks => serde_json::to_vec(&self.search_own_disks().await?),
            Question::Troubles => serde_json::to_vec(&self.own_troubles()),
            Question::ColdReport => serde_json::to_vec(&self.host.cold().report()?),
            Question::ColdOrder(database, order) => {
                serde_json::to_vec(&self.host.cold().carry_out(database, order).await?)
            }
            Question::ForgetColdSuspects => {
                self.host.cold().mail()?.forget_suspects().await;
                serde_json::to_vec(&())
            }
            Question::FindColdProbe(url, name) => {
                serde_json::to_vec(&self.host.cold().mail()?.finds_probe(&url, &name).await?)
            }
            Question::NoteColdMail => {
                self.host.cold().started()?.note_cold_mail();
                serde_json::to_vec(&())
            }
            Question::Extent => serde_json::to_vec(&self.own_extent()),
            Question::AddedDatabases => {
                serde_json::to_vec(&self.overseer.membership().added_databases)
            }
            Question::Records(databases) => serde_json::to_vec(&self.own_records(databases)),
        };
        answer.ok()
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> std::io::Result<T> + Send + 'static,
    ) -> Option<T> {
        let turn = timeout(ANSWER_TIMEOUT, self.disk_jobs.clone().acquire_owned())
            .await
            .ok()?;
        let job = move || (job(), drop(turn)).0;
        tokio::task::spawn_blocking(job).await.ok()?.ok()
    }

    async fn ask<T: DeserializeOwned>(
        &self,
        node: NodeId,
        question: &Question,
        within: Duration,
    ) -> Option<T> {
        let answer = self
            .host
            .peers()
            .ask_admin(node, serde_json::to_vec(question).ok()?);
        serde_json::from_slice(&timeout(within, answer).await.ok()??).ok()
    }

    /// The answers, and the nodes that gave none.
    async fn ask_each<T: DeserializeOwned>(
        &self,
        nodes: &[NodeId],
        question: Question,
        within: Duration,
    ) -> (Vec<(NodeId, T)>, Vec<NodeId>) {
        let ask = async |&node| (node, self.ask(node, &question, within).await);
        let (mut answers, mut unanswered) = (Vec::new(), Vec::new());
        for (node, answer) in join_all(nodes.iter().map(ask)).await {
            match answer {
                Some(answer) => answers.push((node, answer)),
                None => unanswered.push(node),
            }
        }
        (answers, unanswered)
    }
}

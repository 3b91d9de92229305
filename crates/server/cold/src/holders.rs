//! All the stores that may have objects, and whether those that are written to are the right ones.
//!
//! The archive is known by its label, and the cold store by its mark: see `marking`.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use candor_archive::History;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::holder::Holder;
use crate::marking::has;
use crate::{Fleet, Place, Role, Settings};

const CONFIRM_TIMEOUT: Duration = Duration::from_secs(15);
const NO_ANSWER: &str = "it does not answer";

/// Which stores are written to. What is known of some holders says nothing of others.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Identity {
    /// It changes with the cold store's URL, and when another store turns up there.
    store: Option<(String, Option<String>)>,
    /// It changes when the archive is begun anew, or resumed from an older copy.
    pub archive: Option<u64>,
}

pub(crate) struct Holders {
    /// By place: the cold store, the archive, and the former holders.
    pub all: Vec<Holder>,
    /// How many of them are written to.
    pub written: usize,
    pub archive: Option<(History, Handle)>,
    pub fleet: OnceLock<Box<dyn Fleet>>,
    /// When the last look began, and what it found.
    confirmed: Mutex<Option<(Instant, Result<(), String>)>>,
    /// The coordinator has been told of the store's mark, or is being told.
    pub is_mark_remembered: Arc<AtomicBool>,
}

impl Holders {
    pub fn new(settings: &Settings, archive: Option<(History, Handle)>) -> Self {
        assert!(
            settings.store.is_none() || archive.is_some(),
            "the config is checked"
        );
        let store = (settings.store.iter()).map(|it| Holder::new(Role::Store, it.clone(), None));
        let buckets = archive.iter().map(|it| it.0.bucket());
        let own = buckets.map(|it| Holder::new(Role::Archive, it.url(), Some(it.clone())));
        let mut all = Vec::from_iter(store.chain(own));
        let written = all.len();
        for url in &settings.former {
            if all.iter().all(|it| it.url != *url) {
                all.push(Holder::new(Role::Former, url.clone(), None));
            }
        }
        Self {
            all,
            written,
            archive,
            confirmed: Mutex::default(),
            fleet: OnceLock::new(),
            is_mark_remembered: Arc::default(),
        }
    }

    pub fn of(&self, role: Role) -> Option<&Holder> {
        self.all.iter().find(|it| it.role == role)
    }

    /// The order in which a read asks them.
    pub fn order(&self) -> Vec<Place> {
        let mut places = Vec::from_iter(0..self.all.len());
        places.sort_by_cached_key(|&it| self.all[it].is_slow());
        places
    }

    /// By the last look. It makes no request.
    pub fn identity(&self) -> Identity {
        let label = self
            .archive
            .as_ref()
            .and_then(|it| it.0.ownership().label());
        Identity {
            store: (self.of(Role::Store)).map(|it| (it.id(), it.seen_mark.lock().clone())),
            archive: label.map(|it| it.id),
        }
    }

    /// By a look that begins after this call. Calls that wait together share one.
    pub async fn confirm(&self) -> Result<(), String> {
        let asked = Instant::now();
        let mut last = self.confirmed.lock().await;
        match &*last {
            Some((began, found)) if *began >= asked => found.clone(),
            _ => last
                .insert((Instant::now(), self.look(false).await))
                .1
                .clone(),
        }
    }

    /// The same, on an operator's word that whatever is at the cold store's URL is to be filled.
    pub async fn adopt(&self) -> Result<(), String> {
        let _alone = self.confirmed.lock().await;
        self.look(true).await
    }

    /// Whatever the state of the cold store.
    pub async fn confirm_archive(&self) -> Result<(), String> {
        let Some((archive, (history, runtime))) = self.of(Role::Archive).zip(self.archive.clone())
        else {
            return Ok(());
        };
        let label = async {
            let checked = runtime.spawn(async move { history.check_label().await });
            let checked = checked.await.map_err(|error| error.to_string())?;
            checked.map(drop).map_err(|error| error.to_string())
        };
        record(archive, label).await
    }

    async fn look(&self, may_mark_again: bool) -> Result<(), String> {
        let labelled = self.confirm_archive().await;
        let Some((store, archive)) = self.of(Role::Store).zip(self.of(Role::Archive)) else {
            return labelled;
        };
        if labelled.is_err() {
            // Only for the status: without the archive, a new store looks like a bare one.
            _ = record(store, async { has(store, &store.mark()).await.map(drop) }).await;
            return labelled;
        }
        let marked = async {
            let contents = self.check_mark(store, archive, may_mark_again).await?;
            *store.seen_mark.lock() = Some(blake3::hash(&contents).to_hex()[..32].to_owned());
            Ok(())
        };
        record(store, marked).await
    }

    /// What the last look has found wrong. It makes no request.
    pub fn known_problem(&self) -> Option<String> {
        let problem = |it: &Holder| Some(unusable(it, it.problem.lock().as_ref()?));
        self.all.iter().find_map(problem)
    }
}

/// The holder keeps the outcome, for the status.
async fn record(
    holder: &Holder,
    look: impl Future<Output = Result<(), String>>,
) -> Result<(), String> {
    let found = timeout(CONFIRM_TIMEOUT, look).await;
    let found = found.unwrap_or_else(|_| Err(NO_ANSWER.to_owned()));
    *holder.problem.lock() = found.clone().err();
    found.map_err(|why| unusable(holder, &why))
}

fn unusable(holder: &Holder, why: &str) -> String {
    format!("{} cannot be used: {why}", holder.name())
}

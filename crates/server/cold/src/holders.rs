//! All the stores that may have objects, and whether those that are written to are the right ones.
//!
//! The archive is known by its label. The cold store is known by a *mark*, an object whose name has the
//! store's id. A note in the archive says that the mark was made. So a store without it is not new: it
//! is a bare mount point, or has been emptied, and only an operator's order marks it again.
//! That mark has other contents, so no check of what was at the URL before counts for it.

use std::time::{Duration, Instant};

use bytes::Bytes;
use candor_archive::History;
use tokio::runtime::Handle;
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::holder::Holder;
use crate::{Fault, Place, Role, Settings};

const CONFIRM_TIMEOUT: Duration = Duration::from_secs(15);
const NO_ANSWER: &str = "it does not answer";
const NO_MARK: &str = "it is not the store that the cluster had. Is the folder mounted? If it has \
    been emptied or replaced, run `candor cold verify`, which fills it again";

pub(crate) struct Holders {
    /// By place: the cold store, the archive, and the former holders.
    pub all: Vec<Holder>,
    /// How many of them are written to.
    pub written: usize,
    archive: Option<(History, Handle)>,
    /// When the last look began, and what it found.
    confirmed: Mutex<Option<(Instant, Result<(), String>)>>,
    /// The contents of the mark that was seen last.
    seen_mark: parking_lot::Mutex<Bytes>,
}

impl Holders {
    pub fn new(settings: &Settings, archive: Option<(History, Handle)>) -> Self {
        assert!(
            settings.store.is_none() || archive.is_some(),
            "the config is checked"
        );
        let store = settings.store.iter().map(|it| (Role::Store, it.clone()));
        let own = store.chain(
            archive
                .iter()
                .map(|it| (Role::Archive, it.0.bucket().url())),
        );
        let mut all = Vec::from_iter(own.map(|(role, url)| Holder::new(role, url)));
        let written = all.len();
        for url in &settings.former {
            if all.iter().all(|it| it.url != *url) {
                all.push(Holder::new(Role::Former, url.clone()));
            }
        }
        Self {
            all,
            written,
            archive,
            confirmed: Mutex::default(),
            seen_mark: Default::default(),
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

    /// Empty without a cold store.
    fn store_id(&self) -> String {
        let id = |it: &Holder| hex::encode(&blake3::hash(it.url.as_bytes()).as_bytes()[..16]);
        self.of(Role::Store).map(id).unwrap_or_default()
    }

    /// It changes with the cold store's URL, and when another store turns up there.
    pub fn store_identity(&self) -> String {
        let mark = blake3::hash(&self.seen_mark.lock());
        format!("{} {}", self.store_id(), &mark.to_hex()[..32])
    }

    /// It changes when the archive is begun anew, or resumed from an older copy.
    pub fn archive_id(&self) -> Option<u64> {
        Some(self.archive.as_ref()?.0.ownership().label()?.id)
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

    async fn look(&self, may_mark_again: bool) -> Result<(), String> {
        let Some((archive, (history, runtime))) = self.of(Role::Archive).zip(self.archive.clone())
        else {
            return Ok(());
        };
        let label = async {
            let checked = runtime.spawn(async move { history.check_label().await });
            let checked = checked.await.map_err(|error| error.to_string())?;
            checked.map(drop).map_err(|error| error.to_string())
        };
        let labelled = record(archive, label).await;
        let Some(store) = self.of(Role::Store) else {
            return labelled;
        };
        if labelled.is_err() {
            // Only for the status: without the archive, a new store looks like a bare one.
            _ = record(store, async { has(store, &self.mark()).await.map(drop) }).await;
            return labelled;
        }
        record(store, self.check_mark(store, archive, may_mark_again)).await
    }

    /// What the last look has found wrong. It makes no request.
    pub fn known_problem(&self) -> Option<String> {
        let problem = |it: &Holder| Some(unusable(it, it.problem.lock().as_ref()?));
        self.all.iter().find_map(problem)
    }

    fn mark(&self) -> String {
        format!("cold-store-{}", self.store_id())
    }

    async fn check_mark(
        &self,
        store: &Holder,
        archive: &Holder,
        may_mark_again: bool,
    ) -> Result<(), String> {
        let (mark, note) = (self.mark(), format!("cold-partner-{}", self.store_id()));
        // In this order, since another node may be making both.
        let was_marked = has(archive, &note).await?;
        let contents = match (find(store, &mark).await?, was_marked) {
            (Some(contents), _) => contents,
            // Nodes that start together write the same.
            (None, false) => make(store, &mark, self.archive_id().unwrap_or(0)).await?,
            (None, true) if may_mark_again => {
                let drawn = u64::from_le_bytes(candor_process::random_bytes());
                make(store, &mark, drawn).await?
            }
            (None, true) => return Err(NO_MARK.to_owned()),
        };
        *self.seen_mark.lock() = contents;
        if has(archive, &mark).await? {
            return Err(format!(
                "it is the archive under another name, so mail would have only one holder. Name a \
                 store on another system, and delete {mark} from the archive"
            ));
        }
        if !was_marked {
            make(archive, &note, 0).await?;
        }
        store.require_ranges(&mark).await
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

async fn has(holder: &Holder, name: &str) -> Result<bool, String> {
    Ok(find(holder, name).await?.is_some())
}

async fn find(holder: &Holder, name: &str) -> Result<Option<Bytes>, String> {
    match holder.read(name.to_owned(), 0, None).await {
        Ok(contents) => Ok(Some(contents)),
        Err(Fault::Damaged) => Ok(Some(Bytes::new())),
        Err(Fault::Missing) => Ok(None),
        Err(Fault::Unreachable(why)) => Err(why),
    }
}

/// Returns its contents.
async fn make(holder: &Holder, name: &str, number: u64) -> Result<Bytes, String> {
    let contents = Bytes::from(format!("{number:x}\n"));
    let written = holder.write(name.to_owned(), contents.clone()).await;
    written.map(|()| contents).map_err(|it| it.to_string())
}

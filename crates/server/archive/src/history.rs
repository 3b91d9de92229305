//! A *history* is all that one cluster has archived. A restore makes a new cluster, with a new id,
//! so it can never write over what it came from. It keeps the storage secret, which is what lets
//! the two share an archive.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock, Weak};

use candor_disk::DatabaseId;
use candor_store::Epoch;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

use crate::bucket::Scope;
use crate::catalogue::Catalogue;
use crate::completeness::TailEnds;
use crate::error::damage;
use crate::label::label_objects;
use crate::own_folder::{FirstFolder, LastAdded};
use crate::read::{Caches, Reserver, RestoreBounds, Served, When};
use crate::{
    ArchiveError, Bucket, Damaged, Description, Flaw, Key, Ownership, Result, Saved, UnixMs,
};

pub(crate) const HISTORIES: &str = "histories";
/// Each reads a whole database at worst, so a node does few at a time.
const MAX_PAGE_SETS: usize = 2;
const MAX_SCRUBS: usize = 1;
/// How many databases are asked when a history was first written to.
const SAMPLED_DATABASES: u32 = 64;

#[derive(Clone)]
pub struct History(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub bucket: Bucket,
    pub description: Description,
    key: Key,
    pub caches: Caches,
    pub bounds: Mutex<RestoreBounds>,
    pub reserver: OnceLock<Reserver>,
    pub page_sets: Semaphore,
    pub scrubs: Semaphore,
    /// The histories that this process has seen in the archive, once it has looked.
    seen: Mutex<Option<BTreeSet<String>>>,
    /// How many remnants the archive had when this process last looked.
    pub remnants: Mutex<usize>,
    pub ownership: watch::Sender<Ownership>,
    /// The fingerprints that pass for the cluster's while its `peer_secret` is being changed.
    pub other_secrets: OnceLock<Vec<[u8; 16]>>,
    /// Whose marks this process saves and from what place, and its last write of them.
    pub node: OnceLock<(u32, String)>,
    pub saved: watch::Sender<Option<Saved>>,
    /// What this process has uploaded, by the archive's id.
    pub tails: Mutex<BTreeMap<u64, TailEnds>>,
    pub first_folder: Mutex<FirstFolder>,
    pub last_added: Mutex<Option<LastAdded>>,
    pub failed_chores: Mutex<crate::chores::Failures>,
    pub saving_marks: tokio::sync::Mutex<()>,
    pub watched: tokio::sync::Mutex<Option<crate::twins::Watched>>,
}

impl Shared {
    fn new(bucket: Bucket, key: Key, description: Description) -> Self {
        Self {
            bucket,
            description,
            key,
            caches: Caches::default(),
            bounds: Mutex::default(),
            reserver: OnceLock::new(),
            page_sets: Semaphore::new(MAX_PAGE_SETS),
            scrubs: Semaphore::new(MAX_SCRUBS),
            seen: Mutex::default(),
            remnants: Mutex::default(),
            ownership: watch::Sender::default(),
            other_secrets: OnceLock::new(),
            node: OnceLock::new(),
            saved: watch::Sender::default(),
            tails: Mutex::default(),
            first_folder: Mutex::default(),
            last_added: Mutex::default(),
            failed_chores: Mutex::default(),
            saving_marks: Default::default(),
            watched: Default::default(),
        }
    }
}

impl History {
    /// Makes no request.
    pub fn new(bucket: Bucket, key: Key, description: Description) -> Self {
        let name = description.name();
        let landmarks = [description_objects(&name), label_objects(&name)].concat();
        Self(Arc::new_cyclic(|shared: &Weak<Shared>| {
            let scope = Scope {
                prefix: format!("{name}/"),
                landmarks,
                check: shared.clone(),
            };
            Shared::new(bucket.with_scope(Some(scope)), key, description)
        }))
    }

    /// The history that `name` begins, or else the one that served at that time, if that is clear.
    pub async fn choose(bucket: Bucket, key: Key, name: Option<&str>, at: UnixMs) -> Result<Self> {
        let Catalogue { mut open, refused } = Catalogue::read(&bucket, &key).await?;
        let histories = Vec::from_iter(open.iter().map(introduce));
        let is_named = |it: &str| name.is_none_or(|name| it.starts_with(name));
        if let Some((_, error)) = refused.into_iter().find(|(it, _)| is_named(it)) {
            return Err(error);
        }
        open.retain(|(_, it)| is_named(&it.name()));
        let which = |problem| Err(ArchiveError::WhichHistory { problem, histories });
        let Some((_, first)) = open.first() else {
            return match name {
                Some(_) => which("the archive has no such history"),
                None => Err(ArchiveError::Empty(bucket.url())),
            };
        };
        let is_unrelated = |it: &Description| it.storage_secret != first.storage_secret;
        if open.iter().any(|(_, it)| is_unrelated(it)) {
            return which("the archive holds clusters that have nothing to do with each other");
        }
        let history =
            |it: &Description| Self::new(bucket.clone(), key.clone(), it.clone()).anchored();
        let mut chosen = history(first);
        for (stated, later) in open.iter().skip(1) {
            let (stated, later) = (*stated, history(later));
            let written = later.described_at().await?;
            if stated.min(written) > at {
                continue;
            }
            match chosen
                .compare_with(&later, When { stated, written })
                .await?
            {
                Served::Older => {}
                Served::Later => chosen = later,
                Served::Unknown => {
                    return which("it is not clear which history served (the oldest is first)");
                }
            }
        }
        Ok(chosen)
    }

    /// The archive's other histories, in words for the operator.
    pub async fn others(&self) -> Result<Vec<String>> {
        let Catalogue { mut open, refused } = Catalogue::read(self.bucket(), &self.0.key).await?;
        open.retain(|(_, it)| it.cluster_id != self.description().cluster_id);
        let refused = refused.into_iter().map(|(name, _)| name);
        Ok(open.iter().map(introduce).chain(refused).collect())
    }

    /// All histories of the same mail, this one too, oldest first and without bounds.
    pub async fn related_ones(&self) -> Result<Vec<Self>> {
        let (ours, key) = (self.description(), &self.0.key);
        let all = Catalogue::read(self.bucket(), key).await?.open.into_iter();
        let related = all
            .map(|it| it.1)
            .filter(|it| it.storage_secret == ours.storage_secret);
        Ok(related
            .map(|it| Self::new(self.bucket().clone(), key.clone(), it).anchored())
            .collect())
    }

    /// The same history, for a reader that must not take an outage for missing objects.
    pub fn anchored(&self) -> Self {
        self.anchored_by(&description_objects(&self.description().name()))
    }

    pub(crate) fn anchored_by(&self, anchors: &[String]) -> Self {
        self.through(self.bucket().anchored_by(anchors))
    }

    /// The same history through another client, with empty caches.
    pub(crate) fn through(&self, bucket: Bucket) -> Self {
        let (key, description) = (self.0.key.clone(), self.description().clone());
        Self(Arc::new(Shared::new(bucket, key, description)))
    }

    pub fn description(&self) -> &Description {
        &self.0.description
    }

    pub fn bucket(&self) -> &Bucket {
        &self.0.bucket
    }

    /// The archive's description of this history and when it began, if it has a sound one.
    pub(crate) async fn described(&self) -> Result<Option<(Description, UnixMs)>> {
        let name = self.description().name();
        Ok(damage(Catalogue::one(self.bucket(), &self.0.key, &name).await)?.ok())
    }

    /// Notes each history that has begun while this process ran. A cluster that takes no mail leaves
    /// no other sign that it was alive, and so that the other may be a rehearsal.
    pub async fn note_new_histories(&self) -> Result<()> {
        let listed = self.bucket().list(HISTORIES).await?.objects.into_iter();
        let names = listed.map(|(name, _)| name).filter(|it| is_id(it));
        let names = BTreeSet::from_iter(names.filter(|it| *it != self.description().name()));
        let seen = (self.0.seen.lock().get_or_insert_with(|| names.clone())).clone();
        for name in names.difference(&seen) {
            if self.check_label().await.is_ok() {
                (self.bucket().write(&self.sighting(name), "\n".into())).await?;
                (self.0.seen.lock().get_or_insert_default()).insert(name.clone());
            }
        }
        Ok(())
    }

    pub(crate) async fn saw_begin(&self, later: &Self) -> Result<bool> {
        let note = self.sighting(&later.description().name());
        Ok(damage(self.bucket().written_at(&note).await)?.is_ok())
    }

    /// So that a restore to any time knows that it may undo one.
    pub async fn note_legal_hold(&self) -> Result<()> {
        self.check_label().await?;
        (self.bucket().write(&self.note_of_holds(), "\n".into())).await?;
        Ok(())
    }

    /// Those of other histories count, since a restore of this one undoes them too.
    pub async fn has_had_holds(&self) -> Result<bool> {
        for history in self.related_ones().await? {
            if damage(self.bucket().written_at(&history.note_of_holds()).await)?.is_ok() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn note_of_holds(&self) -> String {
        self.sighting("legal-hold")
    }

    fn sighting(&self, other: &str) -> String {
        format!("{}/saw/{other}", self.description().name())
    }

    pub(crate) fn is_of_another_secret(&self, described: &Description) -> bool {
        described.owner.is_some() && described.owner != self.description().owner
    }

    /// Writes each description that differs from the cluster's. Returns those that were damaged.
    pub(crate) async fn describe(&self) -> Result<Vec<Damaged>> {
        let (bucket, ours, key) = (self.bucket(), self.description(), &self.0.key);
        let (name, mut found) = (ours.name(), Vec::new());
        for object in description_objects(&name) {
            let read = Catalogue::copy(bucket, key, &name, &object).await;
            if let Err(error @ ArchiveError::Unavailable { .. }) = read {
                return Err(error);
            }
            found.push((object, read));
        }
        let began = match found.iter().find_map(|(_, read)| read.as_ref().ok()) {
            Some((_, began)) => *began,
            None => {
                for (_, read) in &found {
                    _ = damage(read.clone())?;
                }
                self.refuse_if_foreign().await?;
                // It may be a replacement, and the history must keep its place among the others.
                self.first_write().await?.unwrap_or_else(UnixMs::now)
            }
        };
        let mut damaged = Vec::new();
        for (object, read) in found {
            match read {
                Ok((described, _)) if described == *ours => continue,
                Ok(_) => {}
                Err(ArchiveError::Damaged(it)) => damaged.push(it),
                Err(_) => damaged.push(Flaw::Altered.of(&object)),
            }
            (bucket.write(&object, ours.encode(began, key).into())).await?;
            // Other nodes write it at the same time, so any sound one will do.
            Catalogue::copy(bucket, key, &name, &object).await?;
        }
        Ok(damaged)
    }

    pub(crate) async fn refuse_if_foreign(&self) -> Result<()> {
        let Catalogue { open, refused } = Catalogue::read(self.bucket(), &self.0.key).await?;
        let foreign = (open.iter().map(|(_, it)| it))
            .filter(|it| it.storage_secret != self.description().storage_secret)
            .map(Description::name);
        let closed = (refused.into_iter())
            .filter(|(_, error)| !matches!(error, ArchiveError::Damaged(_)))
            .map(|(name, _)| name);
        foreign.chain(closed).next().map_or(Ok(()), |cluster| {
            let url = self.bucket().url();
            Err(ArchiveError::OtherCluster { url, cluster })
        })
    }

    /// The descriptions and labels that cannot be used.
    pub(crate) async fn audit_descriptions(&self) -> Result<Vec<Damaged>> {
        let (name, mut damaged) = (self.description().name(), self.damaged_labels().await?);
        for object in description_objects(&name) {
            match Catalogue::copy(self.bucket(), &self.0.key, &name, &object).await {
                Ok(_) => {}
                Err(error @ ArchiveError::Unavailable { .. }) => return Err(error),
                Err(ArchiveError::Damaged(it)) => damaged.push(it),
                Err(_) => damaged.push(Flaw::Altered.of(&object)),
            }
        }
        Ok(damaged)
    }

    /// With those that were added to the cluster, as far as any of them has archived anything.
    pub async fn database_count(&self) -> Result<u32> {
        self.databases_of(&self.description().name()).await
    }

    /// The same, of the history that has most.
    pub(crate) async fn most_databases(&self) -> Result<u32> {
        let (folders, mut most) = (self.bucket().list("").await?.folders, 0);
        for name in folders.iter().filter(|it| is_id(it)) {
            most = self.databases_of(name).await?.max(most);
        }
        Ok(most)
    }

    async fn databases_of(&self, history: &str) -> Result<u32> {
        let at_first = self.description().databases;
        let folders = self.bucket().list(history).await?.folders;
        let numbers = (folders.iter()).filter_map(|it| it.strip_prefix("db")?.parse::<u16>().ok());
        let added = numbers.map(u32::from).filter(|&it| it >= at_first);
        for number in BTreeSet::from_iter(added).into_iter().rev() {
            if (self.bucket().is_in_use(&format!("{history}/db{number}"))).await? {
                return Ok(number + 1);
            }
        }
        Ok(at_first)
    }

    /// Newest first.
    pub async fn timelines(&self, database: DatabaseId) -> Result<Vec<Epoch>> {
        timelines(self.bucket(), &self.description().name(), database).await
    }

    /// The same, with fewer requests, for a caller to whom an empty one does no harm.
    pub(crate) async fn listed_timelines(&self, database: DatabaseId) -> Result<Vec<Epoch>> {
        let folder = format!("{}/db{database}", self.description().name());
        Ok(newest_first(&self.bucket().list(&folder).await?.folders))
    }

    /// The newest timeline that any history has of this database.
    pub(crate) async fn last_timeline(&self, database: DatabaseId) -> Result<Epoch> {
        let mut last = Epoch(0);
        let folders = self.bucket().list("").await?.folders;
        for name in folders.iter().filter(|it| is_id(it)) {
            let found = timelines(self.bucket(), name, database).await?;
            last = found.into_iter().fold(last, Epoch::max);
        }
        Ok(last)
    }

    /// By the archive's clock.
    async fn described_at(&self) -> Result<UnixMs> {
        let mut earliest = UnixMs::LATEST;
        for object in description_objects(&self.description().name()) {
            let written = damage(self.bucket().written_at(&object).await)?;
            earliest = earliest.min(written.unwrap_or(UnixMs::LATEST));
        }
        Ok(earliest)
    }

    /// Of a few of the databases.
    async fn first_write(&self) -> Result<Option<UnixMs>> {
        let mut times = Vec::new();
        for database in (0..self.description().databases.min(SAMPLED_DATABASES)).map(DatabaseId) {
            if let Some(timeline) = self.newest_timeline(database).await? {
                times.extend(timeline.sets().await?.iter().map(|set| set.time));
            }
        }
        Ok(times.into_iter().min())
    }
}

fn introduce((began, description): &(UnixMs, Description)) -> String {
    format!("{} (begun at {began})", description.name())
}

/// Whatever else lies in the archive, such as `lost+found`, is not ours to read.
pub(crate) fn is_id(name: &str) -> bool {
    hex::decode(name).is_ok_and(|id| id.len() == 16)
}

/// All else hangs on the description, so there are two.
pub(crate) fn description_objects(history: &str) -> [String; 2] {
    [
        format!("{HISTORIES}/{history}"),
        format!("{history}/description"),
    ]
}

async fn timelines(bucket: &Bucket, history: &str, database: DatabaseId) -> Result<Vec<Epoch>> {
    let folders = (bucket.folders_in_use(&format!("{history}/db{database}"))).await?;
    Ok(newest_first(&folders))
}

fn newest_first(folders: &[String]) -> Vec<Epoch> {
    let mut timelines = Vec::from_iter(folders.iter().filter_map(|it| it.parse().ok()).map(Epoch));
    timelines.sort_unstable_by(|one, other| other.cmp(one));
    timelines
}

//! Telling the cold store from a bare mount point.
//!
//! The store is known by a *mark*, an object whose name has the store's id. The archive and the
//! coordinator each remember that it was made. So a store without it is not new: it is unmounted, or has
//! been emptied, and only an operator's order marks it again. That mark has other contents, so no check
//! of what was at the URL before counts for it.
//!
//! To one node, a mount point without its share looks just like the share. So a folder is marked only
//! if most nodes see the same one.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use tokio::time::timeout;

use crate::holder::Holder;
use crate::holders::Holders;
use crate::{ColdMail, Fault, Role};

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const NO_MARK: &str = "it is not the store that the cluster had. Is the folder mounted? If it has \
    been emptied or replaced, run `candor cold verify`, which fills it again";
const NOT_SHARED: &str = "this node does not see the folder that most nodes have as their cold \
    store. Is the folder mounted? All nodes must share it, under one URL";

/// What cold mail needs of the other nodes, and of the coordinator.
pub trait Fleet: Send + Sync + 'static {
    /// The answers of all running nodes to [`ColdMail::finds_probe`], this one's too.
    fn find_probe(&self, url: String, name: String) -> BoxFuture<'static, Vec<bool>>;
    /// Whether any node has called [`Self::remember_mark`] for the store with that id.
    fn recalls_mark(&self, store: String) -> BoxFuture<'static, Result<bool, String>>;
    fn remember_mark(&self, store: String) -> BoxFuture<'static, Result<(), String>>;
    /// Has all running nodes call [`ColdMail::note_cold_mail`].
    fn tell_of_cold_mail(&self) -> BoxFuture<'static, ()>;
}

impl ColdMail {
    /// `None` if this node has another cold store, or that does not answer.
    pub async fn finds_probe(&self, url: &str, name: &str) -> Option<bool> {
        let store = self.0.holders.of(Role::Store).filter(|it| it.url == url)?;
        timeout(PROBE_TIMEOUT, has(store, name)).await.ok()?.ok()
    }
}

impl Holders {
    /// Returns the mark's contents.
    pub(crate) async fn check_mark(
        &self,
        store: &Holder,
        archive: &Holder,
        may_mark_again: bool,
    ) -> Result<Bytes, String> {
        let (mark, note) = (store.mark(), format!("cold-partner-{}", store.id()));
        let is_noted = has(archive, &note).await?;
        let contents = match find(store, &mark).await? {
            Some(contents) => contents,
            None => self.mark(store, is_noted, may_mark_again).await?,
        };
        if has(archive, &mark).await? {
            return Err(format!(
                "it is the archive under another name, so mail would have only one holder. Name a \
                 store on another system, and delete {mark} from the archive"
            ));
        }
        if !is_noted {
            let written = archive.write(note, Bytes::from_static(b"0\n")).await;
            written.map_err(|it| it.to_string())?;
        }
        self.remember_mark(store);
        store.require_ranges(&mark).await?;
        Ok(contents)
    }

    async fn mark(
        &self,
        store: &Holder,
        is_noted: bool,
        is_ordered: bool,
    ) -> Result<Bytes, String> {
        let fleet = self.fleet.get().ok_or("this node is still starting")?;
        let was_marked = is_noted || fleet.recalls_mark(store.id()).await?;
        // Another node may have made it just now.
        if let Some(contents) = find(store, &store.mark()).await? {
            return Ok(contents);
        }
        let drawn = u64::from_le_bytes(candor_process::random_bytes());
        let number = match was_marked {
            // Nodes that start together write the same.
            false => self.identity().archive.unwrap_or(0),
            true if is_ordered => drawn,
            true => return Err(NO_MARK.to_owned()),
        };
        let contents = Bytes::from(format!("{number:x}\n"));
        let failed = |fault: Fault| fault.to_string();
        if !store.is_folder() {
            (store.write(store.mark(), contents.clone()).await).map_err(failed)?;
            return Ok(contents);
        }
        let probe = store.write_probe().await.map_err(failed)?;
        let answers = fleet.find_probe(store.url.clone(), probe.clone()).await;
        let finders = answers.iter().filter(|&&it| it).count();
        let marked = match finders > 1 && finders > answers.len() / 2 {
            true => (store
                .write_mark_beside(probe.clone(), contents.clone())
                .await)
                .map_err(failed),
            false => Err(NOT_SHARED.to_owned()),
        };
        store.remove_probe(probe).await.map_err(failed)?;
        marked.map(|()| contents)
    }

    /// Cooling does not wait for the coordinator. The next look tries again.
    fn remember_mark(&self, store: &Holder) {
        if let Some(fleet) = self.fleet.get()
            && !self.is_mark_remembered.swap(true, Ordering::Relaxed)
        {
            let (done, remembering) = (
                self.is_mark_remembered.clone(),
                fleet.remember_mark(store.id()),
            );
            tokio::spawn(async move { done.store(remembering.await.is_ok(), Ordering::Relaxed) });
        }
    }
}

pub(crate) async fn has(holder: &Holder, name: &str) -> Result<bool, String> {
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

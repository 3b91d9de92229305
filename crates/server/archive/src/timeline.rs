//! The objects of one database in one timeline. Within it the committed log only grows, so any two
//! uploaders agree, and their objects may overlap.

use std::collections::{BTreeMap, BTreeSet};

use candor_disk::DatabaseId;
use candor_store::{Epoch, Identity, PageId, Position, VerifiedPage};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::error::damage;
use crate::format::{Index, Location, Manifest, PAGE_BLOCK_BYTES, Pack, PackName, Seal, Segment};
use crate::format::{SegmentName, SetName, Stored, Trailer, shard_of};
use crate::{Bucket, Damaged, Flaw, History, Result};

/// For each caller.
pub(crate) const REQUESTS_IN_FLIGHT: usize = 16;
/// Reading this much that is not wanted costs less than another request.
const MAX_SKIPPED_BYTES: u32 = 4 * PAGE_BLOCK_BYTES;

#[derive(Clone)]
pub(crate) struct Timeline {
    pub history: History,
    pub database: DatabaseId,
    pub identity: Identity,
    pub epoch: Epoch,
    pub prefix: String,
    /// For a reader that goes on in the next timeline's log, from that position.
    pub sequel: Option<(Position, Box<Timeline>)>,
}

impl Timeline {
    pub fn new(history: &History, database: DatabaseId, identity: Identity, epoch: Epoch) -> Self {
        Self {
            prefix: format!("{}/db{database}/{epoch}", history.description().name()),
            history: history.clone(),
            database,
            identity,
            epoch,
            sequel: None,
        }
    }

    pub fn bucket(&self) -> &Bucket {
        self.history.bucket()
    }

    pub fn seal(&self, object: &str) -> Seal {
        self.history.seal(object)
    }

    pub fn shard_prefix(&self, shard: u64) -> String {
        format!("{}/log/{shard:010}", self.prefix)
    }

    pub fn segment_object(&self, name: SegmentName) -> String {
        format!("{}/{name}", self.shard_prefix(shard_of(name.start)))
    }

    pub fn set_object(&self, name: SetName) -> String {
        format!("{}/sets/{name}", self.prefix)
    }

    pub fn pack_object(&self, name: PackName) -> String {
        format!("{}/packs/{name}", self.prefix)
    }

    pub fn missing_log(&self, from: Position, to: Position) -> Damaged {
        let shard = self.shard_prefix(shard_of(from));
        Flaw::Missing.of(&format!("{shard}/{:016x}-{:016x}-*", from.0, to.0))
    }

    /// Oldest first.
    pub async fn sets(&self) -> Result<Vec<SetName>> {
        let listing = self.bucket().list(&format!("{}/sets", self.prefix)).await?;
        let names = listing.objects.iter().map(|(name, _)| SetName::parse(name));
        let mut sets = Vec::from_iter(names.flatten());
        sets.sort_unstable();
        Ok(sets)
    }

    /// With their sizes.
    pub async fn packs(&self) -> Result<BTreeMap<PackName, u64>> {
        let folder = format!("{}/packs", self.prefix);
        let objects = self.bucket().objects_in(&folder).await?;
        let parse = |(name, bytes): &(String, u64)| Some((PackName::parse(name)?, *bytes));
        Ok(objects.iter().filter_map(parse).collect())
    }

    /// The same, without those that a scrub has found damaged.
    pub async fn sound_packs(&self) -> Result<BTreeMap<PackName, u64>> {
        let mut packs = self.packs().await?;
        for name in self.damaged_packs().await? {
            packs.remove(&name);
        }
        Ok(packs)
    }

    pub async fn damaged_packs(&self) -> Result<Vec<PackName>> {
        let listing = self
            .bucket()
            .list(&format!("{}/damaged", self.prefix))
            .await?;
        Ok((listing
            .objects
            .iter()
            .filter_map(|(name, _)| PackName::parse(name)))
        .collect())
    }

    pub fn damage_note(&self, pack: PackName) -> String {
        format!("{}/damaged/{pack}", self.prefix)
    }

    /// Whether all the packs that a set names are among the sound `packs`, in their full size.
    pub async fn has_packs_of(
        &self,
        set: SetName,
        packs: &BTreeMap<PackName, u64>,
    ) -> Result<bool> {
        let manifest = self.usable(self.manifest(set).await)?;
        let is_there = |it: &Pack| packs.get(&it.name) == Some(&it.bytes.into());
        Ok(manifest.is_some_and(|it| it.packs.values().all(is_there)))
    }

    /// The sets that lack a pack.
    pub async fn spoilt_among(&self, sets: &BTreeSet<SetName>) -> Result<Vec<SetName>> {
        let mut spoilt = Vec::new();
        if !sets.is_empty() {
            let packs = self.sound_packs().await?;
            for &set in sets {
                if !self.has_packs_of(set, &packs).await? {
                    spoilt.push(set);
                }
            }
        }
        Ok(spoilt)
    }

    pub async fn shard(&self, shard: u64) -> Result<Vec<SegmentName>> {
        let objects = self.bucket().list_many(&self.shard_prefix(shard)).await?;
        let names = objects.iter().map(|name| SegmentName::parse(name));
        Ok((names.flatten().filter(|it| shard_of(it.start) == shard)).collect())
    }

    /// Those that end at `from` or later, in order.
    pub async fn segments_from(&self, from: Position) -> Result<Vec<SegmentName>> {
        self.segments_between(from, Position(u64::MAX)).await
    }

    /// The same, but those that start after `to` may be left out.
    pub async fn segments_between(&self, from: Position, to: Position) -> Result<Vec<SegmentName>> {
        let listing = self.bucket().list(&format!("{}/log", self.prefix)).await?;
        let wanted = shard_of(from).saturating_sub(1)..=shard_of(to);
        let shards = listing.folders.iter().filter_map(|it| it.parse().ok());
        let shards = Vec::from_iter(shards.filter(|shard| wanted.contains(shard)));
        let listed = stream::iter(shards).map(|shard| self.shard(shard));
        let mut segments: Vec<_> = listed.buffered(REQUESTS_IN_FLIGHT).try_concat().await?;
        segments.retain(|segment| segment.end >= from);
        segments.sort_unstable();
        Ok(segments)
    }

    /// The last segment that changes a page.
    pub async fn last_change(&self) -> Result<Option<SegmentName>> {
        self.last_segment(SegmentName::has_changes).await
    }

    pub async fn last_segment(
        &self,
        counts: fn(&SegmentName) -> bool,
    ) -> Result<Option<SegmentName>> {
        let listing = self.bucket().list(&format!("{}/log", self.prefix)).await?;
        let shards = BTreeSet::from_iter(listing.folders.iter().filter_map(|it| it.parse().ok()));
        for shard in shards.into_iter().rev() {
            let segments = self.shard(shard).await?.into_iter();
            if let Some(last) = segments.filter(counts).max_by_key(|it| it.end) {
                return Ok(Some(last));
            }
        }
        Ok(None)
    }

    pub async fn put_segment(&self, name: SegmentName, segment: Segment) -> Result<()> {
        (self.put_segment_as(&self.segment_object(name), name, segment)).await
    }

    pub async fn put_segment_as(
        &self,
        object: &str,
        name: SegmentName,
        segment: Segment,
    ) -> Result<()> {
        let seal = self.seal(object);
        let is_sound = |found: &[u8]| Segment::decode(found, name, &seal, self.identity).is_ok();
        (self.bucket().put(object, segment.encode(&seal), is_sound)).await
    }

    pub async fn segment(&self, name: SegmentName) -> Result<Segment> {
        self.segment_in(&self.segment_object(name), name).await
    }

    pub async fn segment_in(&self, object: &str, name: SegmentName) -> Result<Segment> {
        let bytes = self.bucket().get(object).await?;
        let segment = Segment::decode(&bytes, name, &self.seal(object), self.identity);
        Ok(segment.map_err(|flaw| flaw.of(object))?)
    }

    pub async fn trailer(&self, name: SegmentName) -> Result<Trailer> {
        let (object, offset) = (self.segment_object(name), name.trailer_offset());
        let block = self.bucket().get_part(&object, offset, None).await?;
        Ok(Trailer::decode(&block, name, &self.seal(&object)).map_err(|flaw| flaw.of(&object))?)
    }

    pub async fn put_manifest(&self, name: SetName, manifest: &Manifest) -> Result<()> {
        let (object, mut bytes) = (self.set_object(name), Vec::new());
        let seal = self.seal(&object);
        seal.append(&mut bytes, &manifest.encode());
        let is_sound = |found: &[u8]| seal.open_last(found, 0).is_ok();
        self.bucket().put(&object, bytes.into(), is_sound).await
    }

    pub async fn manifest(&self, name: SetName) -> Result<Manifest> {
        let object = self.set_object(name);
        let content = (self.seal(&object)).open_last(&self.bucket().get(&object).await?, 0);
        let manifest = content.and_then(|content| Manifest::decode(&content, name));
        Ok(manifest.map_err(|flaw| flaw.of(&object))?)
    }

    pub async fn block(&self, object: &str, offset: u64, bytes: usize) -> Result<Vec<u8>> {
        let block = self.bucket().get_part(object, offset, Some(bytes as u64));
        let content = self.seal(object).open_exact(&block.await?, offset, bytes);
        Ok(content.map_err(|flaw| flaw.of(object))?)
    }

    pub fn pack_at(&self, manifest: &Manifest, at: Location) -> Result<String> {
        let pack = manifest.packs.get(&at.pack);
        let unknown = || Flaw::Missing.of(&format!("{}/packs/#{}", self.prefix, at.pack));
        Ok(self.pack_object(pack.ok_or_else(unknown)?.name))
    }

    pub async fn index(&self, manifest: &Manifest, range: u32) -> Result<Index> {
        let Some(&at) = manifest.indexes.get(&range) else {
            return Ok(Index::default());
        };
        let object = self.pack_at(manifest, at)?;
        let content = self.block(&object, at.offset.into(), at.bytes as usize);
        Ok(Index::decode(&content.await?, range).map_err(|flaw| flaw.of(&object))?)
    }

    /// Each page is checked against the version in the index. Neighbours share a request.
    pub async fn pages(
        &self,
        manifest: &Manifest,
        mut wanted: Vec<(PageId, Stored)>,
    ) -> Result<Vec<(PageId, std::result::Result<VerifiedPage, Damaged>)>> {
        wanted.sort_unstable_by_key(|(_, stored)| stored.at);
        let runs = wanted.chunk_by(|(_, one), (_, next)| {
            one.at.pack == next.at.pack
                && next.at.offset - one.at.offset <= PAGE_BLOCK_BYTES + MAX_SKIPPED_BYTES
        });
        let reads = Vec::from_iter(runs.map(|run| self.run_of_pages(manifest, run)));
        (stream::iter(reads)
            .buffered(REQUESTS_IN_FLIGHT)
            .try_concat())
        .await
    }

    /// All the sound pages of a pack, found without an index.
    pub async fn pages_in(&self, pack: PackName) -> Result<Vec<(PageId, VerifiedPage)>> {
        let object = self.pack_object(pack);
        let bytes = self
            .usable(self.bucket().get(&object).await)?
            .unwrap_or_default();
        let blocks = self
            .seal(&object)
            .sound_blocks(&bytes, PAGE_BLOCK_BYTES as usize);
        let recognise = |block: Vec<u8>| VerifiedPage::recognise(&block, self.identity);
        Ok(blocks.into_iter().filter_map(recognise).collect())
    }

    async fn run_of_pages(
        &self,
        manifest: &Manifest,
        run: &[(PageId, Stored)],
    ) -> Result<Vec<(PageId, std::result::Result<VerifiedPage, Damaged>)>> {
        let (first, last) = (run[0].1.at, run[run.len() - 1].1.at);
        let length = u64::from(last.offset - first.offset) + u64::from(last.bytes);
        let read = async {
            let object = self.pack_at(manifest, first)?;
            let bytes = (self.bucket()).get_part(&object, first.offset.into(), Some(length));
            Ok((bytes.await?, self.seal(&object), object))
        };
        let read = damage(read.await)?;
        let check = |page, Stored { version, at }| {
            let (bytes, seal, object) = read.as_ref().map_err(Damaged::clone)?;
            let block = bytes.get((at.offset - first.offset) as usize..);
            let image = seal.open_exact(block.unwrap_or(&[]), at.offset.into(), at.bytes as usize);
            let image = image.map_err(|flaw| flaw.of(object))?;
            VerifiedPage::verify(&image, self.identity, page, manifest.version(version))
                .map_err(|_| Flaw::Inconsistent.of(object))
        };
        Ok((run
            .iter()
            .map(|&(page, stored)| (page, check(page, stored))))
        .collect())
    }
}

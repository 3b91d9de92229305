//! How much each holder has below `cold/`, whether or not a message names it.
//!
//! A fleet has billions of objects, which would take days to list. But their names are random, so
//! any few of their folders are a fair sample.

use serde::{Deserialize, Serialize};

use crate::holder::Holder;
use crate::{ColdMail, FOLDER, Fault, Halt, Role};

/// The listing stops at the first folder's end after so many. The error is then about 1%.
const SAMPLE_OBJECTS: u64 = 100_000;
/// Each of the two levels of [`crate::object::path`] has so many folders.
const FOLDERS_A_LEVEL: u64 = 256;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HolderUsage {
    pub role: Role,
    pub url: String,
    pub objects: u64,
    pub bytes: u64,
    /// The part of `bytes` that no message of the last walks names.
    pub unreferenced_bytes: u64,
    /// The figures are scaled up from a sample.
    pub is_estimate: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Count {
    objects: u64,
    bytes: u64,
    is_estimate: bool,
}

impl Count {
    fn add(&mut self, other: Self) {
        self.objects += other.objects;
        self.bytes += other.bytes;
        self.is_estimate |= other.is_estimate;
    }
}

impl ColdMail {
    /// Of the holders that are written to. `referenced_bytes` is what the messages' objects take in each.
    pub async fn usage(&self, referenced_bytes: u64) -> Result<Vec<HolderUsage>, Halt> {
        // A bare mount point must not pass for an empty store.
        self.0.holders.confirm().await.map_err(Halt::Holder)?;
        let mut usages = Vec::new();
        for holder in &self.0.holders.all[..self.0.holders.written] {
            let failed = |fault| holder.halt(&fault);
            let count = count_holder(holder).await.map_err(failed)?;
            usages.push(HolderUsage {
                role: holder.role,
                url: holder.url.clone(),
                objects: count.objects,
                bytes: count.bytes,
                unreferenced_bytes: count.bytes.saturating_sub(referenced_bytes),
                is_estimate: count.is_estimate,
            });
        }
        Ok(usages)
    }
}

/// After a restore, some objects lie in the folder of the cluster that made them.
async fn count_holder(holder: &Holder) -> Result<Count, Fault> {
    let mut all = Count::default();
    for cluster in holder.folders(FOLDER.to_owned()).await? {
        let sizes = |folder: String| holder.sizes(format!("{FOLDER}/{cluster}{folder}"));
        all.add(count_cluster(sizes, SAMPLE_OBJECTS).await?);
    }
    Ok(all)
}

/// `sizes` lists all below a folder such as `""`, `"/0a"` or `"/0a/ff"`.
async fn count_cluster<F: Future<Output = Result<Vec<u64>, Fault>>>(
    sizes: impl Fn(String) -> F,
    sample_objects: u64,
) -> Result<Count, Fault> {
    let name = |levels: u32, number: u64| match levels {
        0 => String::new(),
        1 => format!("/{number:02x}"),
        _ => format!("/{:02x}/{:02x}", number >> 8, number & 0xff),
    };
    // It goes up a level while a folder there is likely to be smaller than the sample.
    let mut levels = 2;
    while levels > 0
        && sizes(name(levels, 0)).await?.len() as u64 * FOLDERS_A_LEVEL < sample_objects
    {
        levels -= 1;
    }
    let (folders, mut listed, mut count) = (FOLDERS_A_LEVEL.pow(levels), 0, Count::default());
    while listed < folders && count.objects < sample_objects {
        let found = sizes(name(levels, listed)).await?;
        count.objects += found.len() as u64;
        count.bytes += found.iter().sum::<u64>();
        listed += 1;
    }
    let scale = |it: u64| (u128::from(it) * u128::from(folders) / u128::from(listed)) as u64;
    Ok(Count {
        objects: scale(count.objects),
        bytes: scale(count.bytes),
        is_estimate: listed < folders,
    })
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::collections::BTreeMap;

    use futures_util::FutureExt;
    use rand::{Rng, SeedableRng};

    use super::*;

    const SAMPLE: u64 = 2_000;

    /// The true bytes, the count, and how many objects were listed for it.
    fn count(objects: u64) -> (u64, Count, usize) {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(objects);
        let store = BTreeMap::from_iter((0..objects).map(|number| {
            let [first, second, size, ..] = random.next_u64().to_le_bytes();
            let name = format!("/{first:02x}/{second:02x}/{number}");
            (name, 32_000 + 2_000 * u64::from(size))
        }));
        let listed = Cell::new(0);
        let sizes = |folder: String| {
            let below = store.range(format!("{folder}/")..format!("{folder}0"));
            let found = Vec::from_iter(below.map(|it| *it.1));
            listed.set(listed.get() + found.len());
            std::future::ready(Ok(found))
        };
        let count = count_cluster(sizes, SAMPLE).now_or_never();
        (store.values().sum(), count.unwrap().unwrap(), listed.get())
    }

    #[test]
    fn a_small_store_is_counted_exactly() {
        for objects in [0, 1, 1_500] {
            let (bytes, count, _) = count(objects);
            assert_eq!((count.objects, count.bytes), (objects, bytes));
            assert!(!count.is_estimate);
        }
    }

    #[test]
    fn a_large_store_is_estimated_from_a_sample_of_bounded_size() {
        for objects in [10_000, 100_000, 1_000_000] {
            let (bytes, count, listed) = count(objects);
            assert!(
                count.is_estimate && listed < 5 * SAMPLE as usize,
                "{listed}"
            );
            assert!(count.bytes.abs_diff(bytes) < bytes / 10, "{count:?}");
        }
    }
}

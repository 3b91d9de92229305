//! One value for each database, of which there may come to be more. Finding one takes no lock.

use std::sync::OnceLock;

use candor_disk::DatabaseId;

/// There are as many groups, which makes room for one database a slot.
const GROUP: usize = 256;

pub(crate) struct PerDatabase<T>(Cells<Cells<T>>);

type Cells<T> = Box<[OnceLock<T>]>;

fn cells<T>() -> Cells<T> {
    (0..GROUP).map(|_| OnceLock::new()).collect()
}

impl<T> Default for PerDatabase<T> {
    fn default() -> Self {
        Self(cells())
    }
}

impl<T> PerDatabase<T> {
    pub fn get(&self, database: DatabaseId) -> Option<&T> {
        let number = database.0 as usize;
        self.0.get(number / GROUP)?.get()?[number % GROUP].get()
    }

    /// # Panics
    /// If no cluster can have such a database.
    pub fn get_or_init(&self, database: DatabaseId, make: impl FnOnce() -> T) -> &T {
        let number = database.0 as usize;
        self.0[number / GROUP].get_or_init(cells)[number % GROUP].get_or_init(make)
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        let groups = self.0.iter().filter_map(OnceLock::get);
        groups.flat_map(|group| group.iter().filter_map(OnceLock::get))
    }
}

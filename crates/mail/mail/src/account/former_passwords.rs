//! Forgets the password hashes of deleted accounts, once a restore is unlikely to want them.
//!
//! One walk through the graveyard begins every 30 days of service. It marks the records that have
//! hashes, and the next walk takes those out. So no clock has to follow an address that moves.

use candor_store::WritePages;
use candor_tree::{KeyRange, Progress};

use crate::account::graveyard::{FORMER, TREE};
use crate::job::bad_records::BadRecords;
use crate::job::stop::unless_damaged;
use crate::job::{Result, Time};
use crate::schema::{Former, PasswordWalk, records};
use crate::transfer::expiry::EXPIRY_INTERVAL;

const WALK: &[u8] = &[18];
const WALK_INTERVAL_SECONDS: u64 = 30 * 24 * 3600;
const RECORDS_PER_STEP: usize = 64;

/// At a damaged page it rests until the next call.
pub(crate) fn step(
    pages: &mut dyn WritePages,
    now: Time,
    bad: &mut BadRecords,
) -> Result<Progress> {
    let mut look = || {
        // A new active has nothing to count yet.
        if now.served_seconds < EXPIRY_INTERVAL.as_secs()
            || records::first_key(pages, TREE, KeyRange::prefix(&[FORMER]))?.is_none()
        {
            return Ok(None);
        }
        let mut walk = records::get(pages, TREE, WALK)?.unwrap_or_else(|| PasswordWalk::due(now));
        let passed = now.seconds_since(walk.stamp);
        if passed < walk.seconds_left.min(EXPIRY_INTERVAL.as_secs()) {
            return Ok(None);
        }
        (walk.seconds_left, walk.stamp) = (walk.seconds_left.saturating_sub(passed), now.stamp());
        let mut formers = Vec::new();
        if walk.seconds_left == 0 {
            let start = [&[FORMER][..], &walk.after, &[0]].concat();
            let range = KeyRange::new(&start[..]..&[FORMER + 1][..]);
            for key in records::keys(pages, TREE, range, RECORDS_PER_STEP)? {
                let former =
                    (bad.begin(&key)).then(|| records::require::<Former>(pages, TREE, &key));
                formers.push((former.transpose()?, key));
            }
            bad.end();
        }
        Ok(Some((walk, formers)))
    };
    let Some((mut walk, formers)) = unless_damaged(look())?.flatten() else {
        return Ok(Progress::Done);
    };
    if walk.seconds_left == 0 && formers.is_empty() {
        (walk.seconds_left, walk.after) = (WALK_INTERVAL_SECONDS, Default::default());
    }
    for (former, key) in formers {
        if let Some(mut former) = former.filter(Former::has_passwords) {
            former.age();
            records::put(pages, TREE, &key, &former)?;
        }
        walk.after = key[1..].to_vec().into();
    }
    records::put(pages, TREE, WALK, &walk).map(|()| Progress::More)
}

impl PasswordWalk {
    fn due(now: Time) -> Self {
        Self {
            seconds_left: 0,
            stamp: now.stamp(),
            after: Default::default(),
        }
    }
}

impl Former {
    pub(super) fn has_passwords(&self) -> bool {
        !self.account.password_hash.is_empty()
    }

    fn age(&mut self) {
        if std::mem::replace(&mut self.is_marked, true) {
            self.account.password_hash.clear();
            self.access.app_passwords.clear();
        }
    }
}

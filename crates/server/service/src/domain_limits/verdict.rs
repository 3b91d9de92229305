//! Whether a claim fits its domain's limits. The argument is in journal/domains.md.

use std::collections::BTreeMap;

use candor_cluster::{DomainClaim, DomainLimits};
use candor_mail::Allotment;

/// The domain's accounts, as they were counted after its claims had been read.
#[derive(Default)]
pub(super) struct Count {
    /// The quotas of those that any of the claims names, by their keys.
    pub claimed: BTreeMap<u64, Option<u64>>,
    pub others: Allotment,
}

#[derive(Debug, PartialEq)]
pub(super) enum Verdict {
    Fits,
    /// It depends on how the earlier claims end.
    Undecided,
    Exceeds(Excess),
}

#[derive(Debug, PartialEq)]
pub(super) enum Excess {
    Accounts {
        limit: u64,
        wanted: u64,
    },
    Quotas {
        limit: u64,
        wanted: u64,
    },
    /// An account would have no quota, and so any share of the sum.
    NoQuota,
}

pub(super) struct Case<'a> {
    pub limits: DomainLimits,
    pub count: &'a Count,
    pub earlier: &'a [DomainClaim],
    pub own: &'a DomainClaim,
}

impl Case<'_> {
    /// A domain that is over a limit may still do what does not add to that.
    pub fn judge(&self) -> Verdict {
        let (present, mut alone) = (&self.count.claimed, self.count.claimed.clone());
        let mut lacks_quota = false;
        for &(key, quota) in &self.own.accounts {
            lacks_quota |= quota.is_none() && present.get(&key) != Some(&None);
            // A lower quota frees nothing yet, and never does if the claim is for a creation that finds the account.
            let highest = alone.entry(key).or_default();
            *highest = quota.max(*highest);
        }
        if lacks_quota && self.limits.max_quota_bytes.is_some() {
            return Verdict::Exceeds(Excess::NoQuota);
        }
        let (before, after) = (self.sum(present), self.sum(&alone));
        if let Some(excess) = self.excess(after, before) {
            return Verdict::Exceeds(excess);
        }
        let mut at_most = present.clone();
        let claims = self.earlier.iter().chain([self.own]);
        for &(key, quota) in claims.flat_map(|it| &it.accounts) {
            let highest = at_most.entry(key).or_default();
            *highest = quota.max(*highest);
        }
        match self.excess(self.sum(&at_most), Allotment::default()) {
            Some(_) if !self.earlier.is_empty() => Verdict::Undecided,
            _ => Verdict::Fits,
        }
    }

    fn sum(&self, claimed: &BTreeMap<u64, Option<u64>>) -> Allotment {
        let mut sum = self.count.others;
        (claimed.values()).for_each(|&it| sum.add(Allotment::of_account(it)));
        sum
    }

    fn excess(&self, after: Allotment, before: Allotment) -> Option<Excess> {
        let exceeded = |limit: Option<u64>, wanted: u64, before: u64| {
            (limit.filter(|&it| wanted > it.max(before))).map(|limit| (limit, wanted))
        };
        let limits = self.limits;
        let accounts = exceeded(limits.max_accounts, after.accounts, before.accounts);
        let quotas = exceeded(
            limits.max_quota_bytes,
            after.quota_bytes,
            before.quota_bytes,
        );
        (accounts.map(|(limit, wanted)| Excess::Accounts { limit, wanted }))
            .or(quotas.map(|(limit, wanted)| Excess::Quotas { limit, wanted }))
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const ACCOUNTS: u64 = 5;
    const LIMITS: DomainLimits = DomainLimits {
        max_accounts: Some(3),
        max_quota_bytes: Some(10),
    };

    /// One change. It counts one account at a time, as if each lay in a database of its own.
    struct Changer {
        claim: DomainClaim,
        only_creates: bool,
        earlier: Vec<DomainClaim>,
        count: Count,
        steps: u64,
    }

    #[test]
    fn no_order_of_adds_deletions_and_new_quotas_exceeds_a_limit() {
        let mut admitted = 0;
        for seed in 0..2000 {
            let dice = &mut ChaCha8Rng::seed_from_u64(seed);
            let (mut accounts, mut changers) = (BTreeMap::new(), Vec::<Changer>::new());
            for id in 0..400 {
                let (key, place) = (dice.random_range(0..ACCOUNTS), dice.random_range(0..4));
                if dice.random_ratio(1, 40) {
                    accounts.remove(&key);
                }
                let Some(it) = changers.get_mut(place) else {
                    changers.push(Changer {
                        claim: DomainClaim {
                            id,
                            until_unix_seconds: 0,
                            accounts: vec![(key, Some(dice.random_range(1..8)))],
                        },
                        only_creates: dice.random(),
                        earlier: changers.iter().map(|it| it.claim.clone()).collect(),
                        count: Count::default(),
                        steps: 0,
                    });
                    continue;
                };
                it.steps += 1;
                if it.steps <= ACCOUNTS {
                    let key = it.steps - 1;
                    (it.count.claimed).extend(accounts.get(&key).map(|&quota| (key, quota)));
                    continue;
                }
                let it = changers.remove(place);
                let case = Case {
                    limits: LIMITS,
                    count: &it.count,
                    earlier: &it.earlier,
                    own: &it.claim,
                };
                let (key, quota) = it.claim.accounts[0];
                if case.judge() == Verdict::Fits && it.only_creates != accounts.contains_key(&key) {
                    accounts.insert(key, quota);
                    admitted += 1;
                }
                let sum: u64 = accounts.values().flatten().sum();
                assert!(
                    accounts.len() <= 3 && sum <= 10,
                    "seed {seed}: {accounts:?}"
                );
            }
        }
        assert!(admitted > 5000, "{admitted}");
    }

    #[test]
    fn a_lower_quota_for_an_account_that_exists_makes_no_room_for_a_new_one() {
        let count = Count {
            claimed: [(1, Some(10))].into(),
            ..Count::default()
        };
        let own = DomainClaim {
            id: 0,
            until_unix_seconds: 0,
            accounts: vec![(1, Some(1)), (2, Some(9))],
        };
        let case = Case {
            limits: LIMITS,
            count: &count,
            earlier: &[],
            own: &own,
        };
        let (limit, wanted) = (10, 19);
        assert_eq!(
            case.judge(),
            Verdict::Exceeds(Excess::Quotas { limit, wanted })
        );
    }

    #[test]
    fn a_domain_over_its_limits_can_lower_a_quota_and_add_nothing() {
        let count = Count {
            claimed: [(1, Some(8))].into(),
            others: Allotment {
                accounts: 5,
                quota_bytes: 20,
                without_quota: 0,
            },
        };
        let fits = |key, quota| {
            let own = DomainClaim {
                id: 0,
                until_unix_seconds: 0,
                accounts: vec![(key, quota)],
            };
            let case = Case {
                limits: LIMITS,
                count: &count,
                earlier: &[],
                own: &own,
            };
            case.judge() == Verdict::Fits
        };
        assert!(fits(1, Some(7)));
        assert!(!fits(1, Some(9)) && !fits(1, None) && !fits(2, Some(0)));
    }
}

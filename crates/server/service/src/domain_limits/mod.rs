//! Holds each change that adds to a domain to its limits: journal/domains.md.
//!
//! No count is kept anywhere. A change first adds its *claim* to the domain's record in the coordinator.
//! Then it has the databases count, adds the earlier claims, and goes ahead if all that fits.

mod verdict;

use std::collections::BTreeMap;
use std::time::Duration;

use candor_cluster::{DomainClaim, DomainLimits, DomainRecord};
use candor_mail::{Account, AccountKey, Address, Answer, Change, Finding, NameEdit, Operation};
use candor_mail::{Incarnation, Query, Refusal, Reply, Request, Scanned, Sought};
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::HostService;
use crate::scan::ClusterScan;
use verdict::{Case, Count, Excess, Verdict};

/// Longer than any call is sent again for.
const CLAIM_SECONDS: u64 = 300;
/// A change whose claim is older is not begun, as after a pause of its node. The claim could end before it does.
const MAX_CLAIM_AGE: Duration = Duration::from_secs(60);
/// Of all of a domain's claims, so that its record stays small.
const MAX_CLAIMED_ACCOUNTS: usize = 4096;
const EARLIER_CLAIMS_TIMEOUT: Duration = Duration::from_secs(10);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(50);
const DOMAINS_AT_ONCE: usize = 32;

/// Accounts by their keys, with their quotas, for each domain.
type Wanted = BTreeMap<String, Vec<(u64, Option<u64>)>>;

/// Claims that have been granted. Unless they are given back, they end by themselves.
#[must_use]
#[derive(Default)]
pub struct Claims(Vec<(String, u64)>);

pub(crate) fn may_add_to_domain(change: &Change) -> bool {
    change.new_accounts().is_some()
        || matches!(
            change,
            Change::SetQuota { .. }
                | Change::EditNames(NameEdit::SetName { .. })
                | Change::ReviveAccount { .. }
                | Change::ReviveAs { .. }
        )
}

fn of_new_accounts(new: &[(Address, Account)]) -> Wanted {
    let mut wanted = Wanted::new();
    for (address, account) in new {
        let accounts = wanted.entry(address.domain().into()).or_default();
        accounts.push((address.key().0, account.quota_bytes));
    }
    wanted
}

impl HostService {
    /// For changes that have their claim already, and for repairs, which no limit may hold up.
    pub fn beyond_limits(&self) -> Self {
        Self {
            is_beyond_limits: true,
            ..self.clone()
        }
    }

    async fn heeds_limits(&self) -> bool {
        !self.is_beyond_limits && self.host.accounts().may_have_domain_limits().await
    }

    /// For a change that [`may_add_to_domain`].
    pub(crate) async fn change_within_limits(
        &self,
        mut request: Request,
    ) -> Result<Reply, Refusal> {
        let incarnation = request.incarnation;
        let claims = match self.heeds_limits().await {
            true => self.claim(self.wanted_by(&mut request).await?).await?,
            false => Claims::default(),
        };
        let is_tied = request.incarnation != incarnation;
        let result = self.host.accounts().call_for(request, self).await;
        if result != Err(Refusal::InDoubt) {
            self.give_back(claims).await;
        }
        match result {
            // A rename ends an incarnation as those do.
            Err(Refusal::PasswordChanged | Refusal::Suspended | Refusal::Kicked) if is_tied => {
                Err(Refusal::Busy)
            }
            result => result,
        }
    }

    /// For all of them or none. Create them [`Self::beyond_limits`].
    pub async fn claim_accounts(&self, new: &[(Address, Account)]) -> Result<Claims, Refusal> {
        match self.heeds_limits().await {
            true => self.claim(of_new_accounts(new)).await,
            false => Ok(Claims::default()),
        }
    }

    /// Only once the changes have been made, or never will be.
    pub async fn give_back(&self, claims: Claims) {
        let give_back = |(domain, id): (String, u64)| async move {
            let remove = |record: &mut DomainRecord| record.claims.retain(|it| it.id != id);
            _ = self.change_domain(&domain, remove).await;
        };
        (stream::iter(claims.0))
            .for_each_concurrent(DOMAINS_AT_ONCE, give_back)
            .await
    }

    /// Also ties the request to the name or quota that was read, so that it is refused if that has changed.
    async fn wanted_by(&self, request: &mut Request) -> Result<Wanted, Refusal> {
        let (first, Operation::Change(change)) = (&request.account, &mut request.operation) else {
            return Ok(Wanted::new());
        };
        if let Some(new) = change.new_accounts() {
            return Ok(of_new_accounts(new));
        }
        let wanted = |name: &Address, quota| {
            Wanted::from([(name.domain().into(), vec![(first.key().0, quota)])])
        };
        let profile = match self.look_up(first, Query::Profile(None)).await? {
            Some(Answer::Profile(profile)) => profile,
            _ => {
                let (was, locked, name) = match &*change {
                    Change::ReviveAccount { was, locked } => (was, locked, None),
                    Change::ReviveAs {
                        was, locked, name, ..
                    } => (was, locked, name.as_ref()),
                    _ => return Err(Refusal::NoSuchAccount),
                };
                let quota = self.quota_of_revived(first, *was, locked).await?;
                return Ok(wanted(name.unwrap_or(first), quota));
            }
        };
        let (old, now) = (
            profile.naming.name.as_ref().unwrap_or(first),
            profile.incarnation,
        );
        Ok(match &*change {
            Change::SetQuota { bytes } => {
                if request
                    .incarnation
                    .is_none_or(|it| it == now.without_login())
                {
                    request.incarnation = Some(now);
                }
                wanted(old, *bytes)
            }
            &Change::EditNames(NameEdit::SetName { ref name, version })
                if name.as_ref().unwrap_or(first).domain() != old.domain() =>
            {
                let (name, quota_bytes) = (name.clone(), profile.account.quota_bytes);
                let wanted = wanted(name.as_ref().unwrap_or(first), quota_bytes);
                *change = Change::EditNames(NameEdit::SetNameWithQuota {
                    name,
                    version,
                    quota_bytes,
                });
                wanted
            }
            // A revival leaves an account alone that exists.
            _ => Wanted::new(),
        })
    }

    /// It gets the quota that it had last, or that of `locked` if the address forgets that first. `None` is the highest.
    async fn quota_of_revived(
        &self,
        account: &Address,
        was: Incarnation,
        locked: &Account,
    ) -> Result<Option<u64>, Refusal> {
        Ok(match self.look_up(account, Query::LastQuota(was)).await? {
            Some(Answer::Quota(last)) => {
                (last.zip(locked.quota_bytes)).map(|(last, locked)| last.limit_bytes.max(locked))
            }
            _ => locked.quota_bytes,
        })
    }

    async fn look_up(&self, account: &Address, query: Query) -> Result<Option<Answer>, Refusal> {
        let request = Request {
            account: account.clone(),
            incarnation: None,
            operation: Operation::Query(query),
            watch: None,
        };
        match self.host.accounts().call(request).await {
            Err(Refusal::NoSuchAccount) => Ok(None),
            reply => Ok(Some(reply?.answer)),
        }
    }

    async fn claim(&self, wanted: Wanted) -> Result<Claims, Refusal> {
        self.host.accounts().require_restored_limits().await?;
        let began = Instant::now();
        let claim_in = |(domain, accounts): (String, _)| async move {
            let id = getrandom::u64().expect("the system has random numbers");
            let mut is_made = false;
            let result = self.claim_in(&domain, id, accounts, &mut is_made).await;
            (is_made.then_some((domain, id)), result)
        };
        let outcomes = stream::iter(Vec::from_iter(wanted.into_iter().map(claim_in)));
        let (made, results): (Vec<_>, Vec<_>) =
            outcomes.buffer_unordered(DOMAINS_AT_ONCE).unzip().await;
        let claims = Claims(made.into_iter().flatten().collect());
        let is_late = !claims.0.is_empty() && began.elapsed() > MAX_CLAIM_AGE;
        let refusal = results.into_iter().find_map(Result::err);
        if let Some(refusal) = refusal.or(is_late.then_some(Refusal::Busy)) {
            self.give_back(claims).await;
            return Err(refusal);
        }
        Ok(claims)
    }

    async fn claim_in(
        &self,
        domain: &str,
        id: u64,
        accounts: Vec<(u64, Option<u64>)>,
        is_made: &mut bool,
    ) -> Result<(), Refusal> {
        let coordinator = self.host.node().coordinator();
        let read = || async {
            coordinator
                .domain(domain)
                .await
                .or(Err(Refusal::Unavailable))
        };
        if read().await?.limits == DomainLimits::default() {
            return Ok(());
        }
        let now = self.host.node().await_agreed_unix_seconds().await;
        let now = now.ok_or(Refusal::Unavailable)?;
        let own = DomainClaim {
            id,
            until_unix_seconds: now.saturating_add(CLAIM_SECONDS),
            accounts,
        };
        let add = |record: &mut DomainRecord| {
            record.claims.retain(|it| it.until_unix_seconds > now);
            let claimed: usize = record.claims.iter().map(|it| it.accounts.len()).sum();
            if claimed < MAX_CLAIMED_ACCOUNTS && record.claims.iter().all(|it| it.id != id) {
                record.claims.push(own.clone());
            }
        };
        *is_made = true;
        let mut record = self.change_domain(domain, add).await?;
        let deadline = Instant::now() + EARLIER_CLAIMS_TIMEOUT;
        loop {
            let place = record.claims.iter().position(|it| it.id == id);
            let claims = &record.claims[..=place.ok_or(Refusal::Busy)?];
            let earlier = claims[..claims.len() - 1].to_vec();
            let case = Case {
                limits: record.limits,
                count: &self.count(domain, claims).await?,
                earlier: &earlier,
                own: &own,
            };
            match case.judge() {
                Verdict::Fits => return Ok(()),
                Verdict::Exceeds(excess) => return Err(explain(domain, excess)),
                Verdict::Undecided => {}
            }
            while record.claims.starts_with(&earlier) {
                if Instant::now() >= deadline {
                    return Err(Refusal::Busy);
                }
                sleep(LOOK_AGAIN_AFTER).await;
                record = read().await?;
            }
        }
    }

    /// One at a time on each node, or a crowd's swaps would mostly fail.
    async fn change_domain(
        &self,
        domain: &str,
        change: impl FnMut(&mut DomainRecord),
    ) -> Result<DomainRecord, Refusal> {
        let _turn = self.host.accounts().turn_for_domain(domain).await;
        let changed = self.host.node().coordinator().change_domain(domain, change);
        changed.await.or(Err(Refusal::Unavailable))
    }

    async fn count(&self, domain: &str, claims: &[DomainClaim]) -> Result<Count, Refusal> {
        let claimed = claims.iter().flat_map(|it| &it.accounts);
        let mut apart = Vec::from_iter(claimed.map(|it| AccountKey(it.0)));
        apart.sort_unstable();
        let count = Mutex::new(Count::default());
        let add = |scanned: Scanned| {
            let mut count = count.lock();
            count.others.add(scanned.others);
            for account in scanned.found {
                if let Finding::Quota(quota) = account.finding {
                    count.claimed.insert(account.first_address.key().0, quota);
                }
            }
            async {}
        };
        let scan = ClusterScan::new(&self.host, Some(domain), Sought::Allotment { apart });
        match scan.run(add).await[..] {
            [] => Ok(count.into_inner()),
            _ => Err(Refusal::Unavailable),
        }
    }
}

fn explain(domain: &str, excess: Excess) -> Refusal {
    Refusal::OverLimit(match excess {
        Excess::Accounts { limit, wanted } => {
            format!("{domain} may have {limit} accounts, and would have {wanted}")
        }
        Excess::Quotas { limit, wanted } => {
            format!("the quotas in {domain} may add up to {limit} bytes, and would be {wanted}")
        }
        Excess::NoQuota => {
            format!("{domain} has a limit on the sum of its quotas, so each account needs one")
        }
    })
}

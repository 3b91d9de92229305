//! One database, for as long as it is active here: what its walks have found, and what follows from each.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use candor_disk::DatabaseId;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::coverage::proof_time;
use crate::fill::{ALWAYS, Fill};
use crate::note::{Count, Note, Scope};
use crate::standing::{Standing, has_cooled};
use crate::walk::{Halt, Plan, Tally, Walk};
use crate::{ColdMail, DatabaseReport, Databases, Findings, LostMessage};

/// For a sample of one object, and for a check that has found losses.
pub(crate) const RECHECK_INTERVAL: Duration = Duration::from_secs(3600);
/// A check that is due only by its age takes this part of the rate.
const CHECK_SLOWDOWN: u32 = 8;

pub(crate) struct Duty {
    pub database: DatabaseId,
    /// Held by its one walk.
    pub turn: tokio::sync::Mutex<()>,
    /// Ends a walk that nobody has ordered.
    pub is_ordered: Notify,
    pub is_walking: AtomicBool,
    pub accounts_walked: AtomicU64,
    /// What the archive's note says. Held while that is written.
    saved_fill: tokio::sync::Mutex<Fill>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    note: Note,
    /// The archive's note has been read. Until then it is not replaced.
    is_loaded: bool,
    standing: Option<Standing>,
    lost: Vec<LostMessage>,
    problem: Option<String>,
}

impl State {
    fn scope(&self, cold: &ColdMail) -> Scope {
        Scope {
            holders: cold.0.holders.identity(),
            accounts: self.standing.as_ref().map(|it| it.accounts.clone()),
        }
    }

    /// The note's fill, as far as it holds for the present archive and timeline.
    fn fill(&mut self, cold: &ColdMail) -> &mut Fill {
        if let Some((archive, standing)) =
            (cold.0.holders.identity().archive).zip(self.standing.as_ref())
        {
            self.note.fill.follow(archive, standing.timeline);
        }
        &mut self.note.fill
    }

    /// A holder's cache may have answered for what the last check gave it. That matters to an operator
    /// who is waiting to take a former holder away.
    fn is_settling(&self, cold: &ColdMail) -> bool {
        let settings = &cold.0.settings;
        self.note.findings.repaired > 0 && !settings.former.is_empty() && !settings.settle.is_zero()
    }
}

impl Duty {
    pub fn new(database: DatabaseId) -> Self {
        Self {
            database,
            turn: Default::default(),
            is_ordered: Notify::new(),
            is_walking: AtomicBool::new(false),
            accounts_walked: AtomicU64::new(0),
            saved_fill: Default::default(),
            state: Mutex::default(),
        }
    }

    pub fn make_check_due(&self) {
        self.state.lock().note.checked_unix_seconds = None;
    }

    pub fn has_cold_mail(&self) -> bool {
        self.state.lock().note.fill.has_cold_mail
    }

    pub async fn ask_standing(&self, databases: &impl Databases) -> Result<Standing, Halt> {
        let standing = Standing::ask(databases, self.database).await?;
        self.state.lock().standing = Some(standing.clone());
        Ok(standing)
    }

    /// Reads the archive's note once, and then keeps its fill up to date.
    pub async fn share_note(
        &self,
        cold: &ColdMail,
        databases: &impl Databases,
    ) -> Result<(), Halt> {
        if !self.state.lock().is_loaded {
            let mut note = Note::load(cold, self.database).await?;
            *self.saved_fill.lock().await = note.fill.clone();
            self.ask_standing(databases).await?;
            note.fill.has_cold_mail |= has_cooled(databases, self.database).await?;
            let mut state = self.state.lock();
            // A count from before has proven nothing, so it is shown, and made again.
            let unproven = |it| Count {
                accounts: None,
                ..it
            };
            note.count = note.count.or(state.note.count.take().map(unproven));
            (state.note, state.is_loaded) = (note, true);
        }
        let fill = self.state.lock().fill(cold).clone();
        let is_saved = *self.saved_fill.lock().await == fill;
        match is_saved {
            true => Ok(()),
            false => self.save(cold).await,
        }
    }

    async fn save(&self, cold: &ColdMail) -> Result<(), Halt> {
        let mut saved_fill = self.saved_fill.lock().await;
        let note = self.state.lock().note.clone();
        note.save(cold, self.database).await?;
        *saved_fill = note.fill;
        Ok(())
    }

    /// Call it when the archive has not returned a cold message's object, and before that is mended.
    pub async fn note_lack(&self, cold: &ColdMail, databases: &impl Databases) -> Result<(), Halt> {
        if self.saved_fill.lock().await.is_in_doubt() {
            self.state.lock().fill(cold).doubt();
            return Ok(());
        }
        // Under a bare mount point, every object seems to be lost.
        (cold.0.holders.confirm_archive().await).map_err(Halt::Holder)?;
        self.make_check_due();
        self.state.lock().fill(cold).doubt();
        self.share_note(cold, databases).await
    }

    /// Counting comes first, since a check may take days, and needs both holders.
    pub fn is_count_due(&self, cold: &ColdMail) -> bool {
        let state = self.state.lock();
        match state.is_loaded {
            true => state.note.valid_count(&state.scope(cold)).is_none(),
            false => state.note.count.is_none(),
        }
    }

    /// Of those that use the holders. `now` is in seconds.
    pub fn due_walk(&self, cold: &ColdMail, now: u64, interval: Duration) -> Option<Plan> {
        let (mut state, settings) = (self.state.lock(), &cold.0.settings);
        let is_in_doubt = state.fill(cold).is_in_doubt();
        let note = &state.note;
        // A time far in the future must not put the work off.
        let is_over = |then: u64, period: Duration| now.abs_diff(then) >= period.as_secs();
        let checked = (note.valid_check(&state.scope(cold)))
            .filter(|_| !is_in_doubt || note.findings.unrepairable > 0);
        let period = match note.findings.unrepairable {
            0 => settings.check_every,
            _ => RECHECK_INTERVAL,
        };
        let has_settled =
            state.is_settling(cold) && is_over(note.ended_unix_seconds, settings.settle);
        let is_check = has_settled || checked.is_none_or(|it| is_over(it, period));
        let is_routine = is_check && checked.is_some() && !has_settled;
        let is_due = is_check || is_over(note.walked_unix_seconds, interval);
        (state.is_loaded && is_due).then_some(Plan {
            uses_holders: true,
            is_check,
            is_ordered: false,
            slowdown: if is_routine { CHECK_SLOWDOWN } else { 1 },
        })
    }

    /// The caller has the turn. If the plan uses the holders, it has confirmed them and loaded the note.
    pub async fn walk<D: Databases>(
        &self,
        cold: &ColdMail,
        databases: &D,
        plan: Plan,
    ) -> Result<Tally, Halt> {
        let began = *databases.unix_seconds().ok_or(Halt::NoTime)?.start();
        let standing = self.ask_standing(databases).await?;
        let scope = Scope {
            holders: cold.0.holders.identity(),
            accounts: Some(standing.accounts.clone()),
        };
        let walk = Walk {
            cold,
            databases,
            duty: self,
            plan,
            holders: scope.holders.clone(),
            tally: Mutex::default(),
        };
        self.accounts_walked.store(0, Ordering::Relaxed);
        self.is_walking.store(true, Ordering::Relaxed);
        let walked = self.run(&walk, &scope).await;
        self.is_walking.store(false, Ordering::Relaxed);
        let tally = walk.tally.into_inner();
        let halt = walked.as_ref().err().or(tally.halt.as_ref());
        let problem = halt.map(ToString::to_string);
        if plan.uses_holders
            && std::mem::replace(&mut self.state.lock().problem, problem.clone()) != problem
            && let Some(why) = problem
        {
            tracing::warn!("database {}: cooling waits: {why}", self.database);
        }
        walked?;
        let before = self.state.lock().note.clone();
        self.judge_fill(cold, databases, (&standing, &scope), plan, &tally)
            .await?;
        let ended = databases.unix_seconds().map_or(began, |it| *it.end());
        if self.record(scope, (began, ended), plan, &tally, &before)
            && let Err(why) = self.save(cold).await
        {
            let database = self.database;
            tracing::warn!(
                "database {database}: the next active will repeat this walk, since {why}"
            );
        }
        Ok(tally)
    }

    async fn run<D: Databases>(&self, walk: &Walk<'_, D>, scope: &Scope) -> Result<(), Halt> {
        let (cold, plan) = (walk.cold, walk.plan);
        let is_checked = self.state.lock().note.valid_check(scope).is_some();
        // Before a walk uses the holders, the saved note gives up a check that no longer holds. So the next
        // active goes on with an unfinished one, and misses nothing that was cooled into another store.
        if plan.uses_holders && (!is_checked || plan.is_check && plan.is_ordered) {
            self.make_check_due();
            self.save(cold).await?;
        }
        walk.run().await?;
        // Under a bare mount point, every object seems to be lost.
        match plan.is_check {
            true => walk.confirm_holders().await,
            false => Ok(()),
        }
    }

    /// A walk proves the archive filled if it has met all mail of its slots, and none of that was
    /// cold or the archive has returned it all.
    async fn judge_fill(
        &self,
        cold: &ColdMail,
        databases: &impl Databases,
        (standing, scope): (&Standing, &Scope),
        plan: Plan,
        tally: &Tally,
    ) -> Result<(), Halt> {
        let has_none = tally.census.messages == 0;
        let has_cooled = !has_none || has_cooled(databases, self.database).await?;
        let is_unchanged = self.ask_standing(databases).await? == *standing
            && cold.0.holders.identity().archive == scope.holders.archive;
        let has_all = has_none || plan.is_check && tally.findings.unrepairable == 0;
        let since = if !has_cooled && standing.is_first_owner {
            Some(ALWAYS)
        } else if has_all && !tally.has_gaps {
            Some(proof_time(databases)?)
        } else {
            None
        };
        let mut state = self.state.lock();
        let fill = state.fill(cold);
        fill.has_cold_mail |= has_cooled;
        if let Some(since) = since.filter(|_| is_unchanged) {
            fill.prove(&standing.slots, since);
        }
        Ok(())
    }

    /// Returns whether the note should be saved.
    fn record(
        &self,
        scope: Scope,
        (began, ended): (u64, u64),
        plan: Plan,
        tally: &Tally,
        before: &Note,
    ) -> bool {
        let state = &mut *self.state.lock();
        let note = &mut state.note;
        note.count = Some(Count {
            census: tally.census,
            has_gaps: tally.has_unlisted,
            archive: scope.holders.archive,
            accounts: scope.accounts.clone(),
        });
        if plan.uses_holders {
            note.walked_unix_seconds = began;
        }
        if plan.is_check {
            let Findings {
                bad, unrepairable, ..
            } = tally.findings;
            if bad > 0 {
                let database = self.database;
                tracing::warn!(
                    bad,
                    unrepairable,
                    "database {database}: some cold objects were bad"
                );
            }
            state.lost.clone_from(&tally.lost);
            if !tally.has_gaps {
                (note.scope, note.findings) = (scope, tally.findings);
                (note.checked_unix_seconds, note.ended_unix_seconds) = (Some(began), ended);
            }
        }
        plan.uses_holders && note.is_worth_saving_after(before)
    }

    pub fn report(&self, cold: &ColdMail) -> DatabaseReport {
        let is_count_due = self.is_count_due(cold);
        let state = self.state.lock();
        let (note, is_walking) = (&state.note, self.is_walking.load(Ordering::Relaxed));
        DatabaseReport {
            census: note.count.as_ref().map(|it| it.census),
            is_counted: !is_count_due && note.count.as_ref().is_some_and(|it| !it.has_gaps),
            checked_unix_seconds: note.valid_check(&state.scope(cold)),
            is_settling: state.is_settling(cold),
            findings: note.findings,
            lost: state.lost.clone(),
            accounts_walked: is_walking.then(|| self.accounts_walked.load(Ordering::Relaxed)),
            problem: state.problem.clone(),
        }
    }
}

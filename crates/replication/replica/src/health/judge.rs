//! Compares a node's partners with each other, and votes against one that stands out.
//!
//! At each tick a partner gets a *strike* for a figure that users would notice, and that is several
//! times the tail of most other nodes. So if all are slow, or this node is, nobody gets one. Strikes
//! fade, and enough of them bring the vote. A node has one vote, so most nodes are never suspects.
//!
//! That takes most of a second. A *spell* of waits brings the vote at once, if it is far longer than
//! those that nodes have lately had, and this node has gone on writing meanwhile.
//! In a large fleet a silence also takes the vote from an earlier suspect, whose databases have left.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::gauges::{STORM_PAGES, Vitals, millis};
use super::history::RecentFigures;
use super::losses::PacketCounts;
use super::partner::{Partner, PerSymptom, STRUCK_TIME_FOR_VOTE, Strikes};
use super::spells::{LONGEST_HICCUP, REMEMBER_FOR, SHORTEST_WAIT, Spell, Spells};
use super::votes::Vote;
use super::{BUSY_TICK, Evidence, Symptom};
use crate::NodeId;

/// A node has this many partners on each side, however large the cluster is.
const PARTNERS_EACH_WAY: usize = 3;
const NOTICEABLE_WAIT_MS: u32 = 40;
/// A timer misses only the rest of a pause. With 10 ms in every 100, a busy tick is just 40 ms late.
const NOTICEABLE_LATENESS_MS: u32 = 35;
const NOTICEABLE_LOST_PER_THOUSAND: u32 = 20;
const TIMES_WORSE_THAN_PEERS: u32 = 4;
/// No shorter spell brings the vote. See journal/noticing-sooner.md for these.
const SPELL_FOR_VOTE: Duration = LONGEST_HICCUP;
/// Except among machines that have had no hiccups, in so many ticks or more.
const SPELL_FOR_VOTE_IF_QUIET: Duration = Duration::from_millis(50);
const TICKS_TO_KNOW_QUIET: u64 = 1000;
/// The least, until this node has run for long enough to know what is usual.
const SPELL_FOR_VOTE_AFTER_START: Duration = Duration::from_millis(300);
const TIMES_LONGER_THAN_USUAL: u32 = 3;
/// Among so many, the one with the longest spell does not say what is usual. Or one noisy node
/// would hide the sickness of any other.
const PARTNERS_TO_LEAVE_ONE_OUT: usize = 4;
/// A partner that is struck for less than one part in this many of the time never gets there.
const TOLERATED_ONE_IN: u32 = 20;
/// The vote stands until the partner has gone this long without the symptom.
const VOTE_LASTS: Duration = Duration::from_secs(10);
/// A node that has died looks slow until its link is given up, which takes less than this.
const DEATH_SHOWS_WITHIN: Duration = Duration::from_millis(1_500);
/// If by this time after a vote another node has the symptom, it has moved with the databases.
const SYMPTOM_MOVES_WITHIN: Duration = Duration::from_secs(5);
/// Then the load is to blame, and that much is excused in every node for this long.
const EXCUSE_LASTS: Duration = Duration::from_secs(600);
/// On a long link, a ping may queue behind mail that takes several round trips to send.
const ROUND_TRIPS_A_PING: u32 = 3;
const MAX_UNANSWERED_PINGS: usize = 64;

#[derive(Default)]
pub(super) struct Judge {
    own: PerSymptom<RecentFigures>,
    own_spells: Spells,
    /// The start of this node's latest write of the log that has ended.
    wrote_at: Duration,
    first_ticked_at: Option<Duration>,
    partners: BTreeMap<NodeId, Partner>,
    verdict: Option<Verdict>,
    /// The figure, and until when.
    excuses: PerSymptom<(u32, Duration)>,
    /// Each numbers its pings.
    ticks: u64,
    ticked_at: Duration,
}

struct Verdict {
    against: NodeId,
    evidence: Evidence,
    seen_at: Duration,
    cast_at: Duration,
    /// Whether the symptom has moved is looked at once.
    is_reviewed: bool,
}

impl Judge {
    /// Partners are mutual, and spread over the list, since neighbours in it may share a rack.
    pub fn choose_partners(&mut self, me: NodeId, nodes: &[NodeId]) {
        let (count, place) = (nodes.len(), nodes.iter().position(|&node| node == me));
        let steps = (0..PARTNERS_EACH_WAY).map(|it| 1 + it * count / (2 * PARTNERS_EACH_WAY));
        let chosen: BTreeSet<_> = steps
            .flat_map(|step| [step, count.saturating_sub(step)])
            .filter_map(|step| Some(nodes[(place? + step) % count]))
            .filter(|&node| node != me)
            .collect();
        self.partners.retain(|node, _| chosen.contains(node));
        (self.verdict).take_if(|verdict| !chosen.contains(&verdict.against));
        for node in chosen {
            self.partners.entry(node).or_default();
        }
    }

    /// A dead node is no suspect. But one that was slow before stays one, since its link may have
    /// broken for that reason.
    pub fn peer_down(&mut self, now: Duration, node: NodeId) {
        self.partners.get_mut(&node).map(std::mem::take);
        self.verdict
            .take_if(|it| it.against == node && now < it.cast_at + DEATH_SHOWS_WITHIN);
    }

    pub fn heed_distances(&mut self, distance_to: impl Fn(NodeId) -> Duration) {
        for (&node, partner) in &mut self.partners {
            partner.time_for_distance = distance_to(node) * ROUND_TRIPS_A_PING;
        }
    }

    pub fn lost_per_thousand(&self, to: NodeId) -> u32 {
        (self.partners.get(&to)).map_or(0, |partner| partner.losses.per_thousand())
    }

    /// An answer settles the earlier pings too, whose own answers were lost.
    pub fn answered(
        &mut self,
        now: Duration,
        from: NodeId,
        number: u64,
        vitals: Vitals,
        lost_per_thousand: u32,
    ) {
        let Some(partner) = self.partners.get_mut(&from) else {
            return;
        };
        let mut round_trip = None;
        while let Some((_, sent_at)) = partner.unanswered.pop_front_if(|it| it.0 <= number) {
            round_trip = Some(millis(
                now.saturating_sub(sent_at + partner.time_for_distance),
            ));
        }
        partner.is_busy = vitals.is_busy;
        for (symptom, worst) in Symptom::ALL.into_iter().zip(&mut partner.figures) {
            *worst = (*worst).max(match symptom {
                Symptom::PacketLoss => Some(lost_per_thousand.max(partner.losses.per_thousand())),
                Symptom::Link => round_trip,
                _ => vitals.figure(symptom),
            });
        }
        self.note_wait(now, from, Symptom::Link, round_trip.unwrap_or(0));
    }

    pub fn note_own_wait(&mut self, now: Duration, wait: Duration) {
        self.own_spells.note(now, wait);
    }

    pub fn note_finished_write(&mut self, began_at: Duration) {
        self.wrote_at = self.wrote_at.max(began_at);
    }

    /// Something has waited for that partner until now.
    pub fn note_wait(&mut self, now: Duration, node: NodeId, symptom: Symptom, wait_ms: u32) {
        let wait = Duration::from_millis(wait_ms.into());
        let Some(spell) = (self.partners.get_mut(&node)).and_then(|it| it.spells.note(now, wait))
        else {
            return;
        };
        let is_silent = symptom == Symptom::Link && wait >= SPELL_FOR_VOTE;
        let has_vote = (self.verdict.as_ref()).is_none_or(|it| {
            let has_served = it.against != node && it.is_reviewed && it.cast_at < spell.began_at;
            is_silent && has_served && self.partners.len() == 2 * PARTNERS_EACH_WAY
        });
        if has_vote && self.stands_out(now, node, spell) {
            self.compare(now, node, symptom, wait_ms, STRUCK_TIME_FOR_VOTE);
            self.verdict = (self.partners[&node].verdict(now, node)).or(self.verdict.take());
        }
        if self.verdict.as_ref().is_some_and(|it| it.against == node)
            && let Some(partner) = self.partners.get_mut(&node)
        {
            partner.spells.mark_latest_as_sickness();
        }
    }

    fn stands_out(&self, now: Duration, node: NodeId, spell: Spell) -> bool {
        // A node that has written nothing cannot tell whether it would have waited too.
        self.wrote_at >= spell.began_at + SHORTEST_WAIT
            && spell.length >= self.spell_for_vote(now, node)
    }

    /// How long that node's latest spell must be.
    fn spell_for_vote(&self, now: Duration, node: NodeId) -> Duration {
        let usual = |longest: fn(&Spells, Duration, usize) -> Duration| {
            let partners = self.partners.iter();
            let mut all = Vec::from_iter(
                partners.map(|(&other, it)| longest(&it.spells, now, usize::from(other == node))),
            );
            all.sort_unstable();
            if all.len() >= PARTNERS_TO_LEAVE_ONE_OUT {
                all.pop();
            }
            (all.into_iter()).fold(longest(&self.own_spells, now, 0), Duration::max)
                * TIMES_LONGER_THAN_USUAL
        };
        let least = match self.first_ticked_at {
            Some(_) if self.ticks >= TICKS_TO_KNOW_QUIET => {
                usual(Spells::longest_hiccup).clamp(SPELL_FOR_VOTE_IF_QUIET, SPELL_FOR_VOTE)
            }
            Some(at) if now >= at + REMEMBER_FOR => SPELL_FOR_VOTE,
            _ => SPELL_FOR_VOTE_AFTER_START,
        };
        least.max(usual(Spells::longest))
    }

    /// Whether a partner is silent, and may have earned the vote well before the next tick.
    pub fn should_look_sooner(&self, now: Duration) -> bool {
        let is_silent = |it: &Partner| it.silence_ms(now) >= Some(millis(SHORTEST_WAIT));
        let mut silent = self.partners.iter().filter(|it| is_silent(it.1));
        self.verdict.is_none() && silent.any(|it| self.spell_for_vote(now, *it.0) < SPELL_FOR_VOTE)
    }

    pub fn note_silences(&mut self, now: Duration) {
        let silences =
            (self.partners.iter()).filter_map(|(&node, it)| Some((it.silence_ms(now)?, node)));
        // The shortest first, so that the longest is judged against them.
        for (silent_ms, node) in BTreeSet::from_iter(silences) {
            self.note_wait(now, node, Symptom::Link, silent_ms);
        }
    }

    pub fn partners(&self) -> impl Iterator<Item = NodeId> {
        self.partners.keys().copied()
    }

    /// It counts in that node's tail at once, so a second storm elsewhere does not stand out.
    pub fn hear_of_storm(&mut self, now: Duration, from: NodeId, bad_pages: u32) {
        if let Some(partner) = self.partners.get_mut(&from) {
            partner.histories[Symptom::BadPages as usize].add(now, Some(bad_pages));
            self.compare(
                now,
                from,
                Symptom::BadPages,
                bad_pages,
                STRUCK_TIME_FOR_VOTE,
            );
            self.review_verdict(now);
        }
    }

    /// Whether there is reason to look closely.
    pub fn is_alert(&self) -> bool {
        let is_struck = |strikes: &Strikes| !strikes.time.is_zero();
        (self.partners.values()).any(|it| it.is_busy || it.strikes.iter().any(is_struck))
    }

    pub fn vote(&self, now: Duration) -> Option<Vote> {
        self.verdict.as_ref().map(|verdict| Vote {
            against: verdict.against,
            evidence: verdict.evidence,
            seen_ms_ago: millis(now.saturating_sub(verdict.seen_at)),
        })
    }

    /// Returns the pings to send.
    pub fn tick(
        &mut self,
        now: Duration,
        own: Vitals,
        link: impl Fn(NodeId) -> Option<PacketCounts>,
    ) -> Vec<(NodeId, u64)> {
        let faded = now.saturating_sub(self.ticked_at) / TOLERATED_ONE_IN;
        self.ticked_at = now;
        self.first_ticked_at.get_or_insert(now);
        for (symptom, history) in Symptom::ALL.into_iter().zip(&mut self.own) {
            history.add(now, own.figure(symptom));
        }
        let ends = self.partners.iter_mut();
        let figures: Vec<_> = (ends.map(|(&node, it)| (node, it.end_tick(now, faded)))).collect();
        for (node, figures) in figures {
            for (symptom, figure) in Symptom::ALL.into_iter().zip(figures) {
                self.compare(
                    now,
                    node,
                    symptom,
                    figure.unwrap_or(0),
                    strike_time(symptom),
                );
            }
        }
        self.note_silences(now);
        self.review_verdict(now);
        self.ticks += 1;
        let (number, mut pings) = (self.ticks, Vec::new());
        for (&node, partner) in &mut self.partners {
            let Some(packets) = link(node) else {
                continue;
            };
            partner.losses.add(now, packets);
            if partner.unanswered.len() < MAX_UNANSWERED_PINGS {
                partner.unanswered.push_back((number, now));
            }
            pings.push((node, number));
        }
        pings
    }

    /// The tails of all nodes but `node`, in ascending order.
    fn other_tails(&self, now: Duration, node: NodeId, symptom: Symptom) -> Vec<u32> {
        let others = self.partners.iter().filter(|&(&other, _)| other != node);
        let histories = others.map(|(_, it)| &it.histories).chain([&self.own]);
        let tails = histories.filter_map(|it| it[symptom as usize].tail(now));
        let mut tails: Vec<_> = tails.collect();
        tails.sort_unstable();
        tails
    }

    fn compare(
        &mut self,
        now: Duration,
        node: NodeId,
        symptom: Symptom,
        measured: u32,
        strike: Duration,
    ) {
        if measured < noticeable(symptom) {
            return;
        }
        let tails = self.other_tails(now, node, symptom);
        let Some(&peers) = tails.get(tails.len() / 2) else {
            return;
        };
        let (excused, until) = self.excuses[symptom as usize];
        let usual = peers.max(if now < until { excused } else { 0 });
        if measured / TIMES_WORSE_THAN_PEERS >= usual
            && let Some(partner) = self.partners.get_mut(&node)
        {
            let evidence = Evidence {
                symptom,
                measured,
                peers,
            };
            let strikes = &mut partner.strikes[symptom as usize];
            strikes.time = (strikes.time + strike).min(STRUCK_TIME_FOR_VOTE);
            strikes.last = Some((now, evidence));
        }
    }

    fn review_verdict(&mut self, now: Duration) {
        let Some(verdict) = &mut self.verdict else {
            self.verdict = (self.partners.iter()).find_map(|(&node, it)| it.verdict(now, node));
            return;
        };
        let partner = self.partners.get(&verdict.against);
        if let Some((seen_at, evidence)) = partner.and_then(Partner::diagnosis) {
            (verdict.seen_at, verdict.evidence) = (seen_at.max(verdict.seen_at), evidence);
        }
        let (against, symptom) = (verdict.against, verdict.evidence.symptom);
        if now >= verdict.seen_at + VOTE_LASTS {
            self.verdict = None;
        } else if now >= verdict.cast_at + SYMPTOM_MOVES_WITHIN
            && !std::mem::replace(&mut verdict.is_reviewed, true)
        {
            self.excuse_if_moved(now, against, symptom);
        }
    }

    /// Otherwise a database that overloads whichever node has it would be passed round for ever.
    fn excuse_if_moved(&mut self, now: Duration, from: NodeId, symptom: Symptom) {
        let symptoms = match symptom {
            Symptom::Processor | Symptom::Link => &[Symptom::Processor, Symptom::Link][..],
            Symptom::PacketLoss | Symptom::Disk => std::slice::from_ref(&symptom),
            Symptom::BadPages => &[],
        };
        let has_recovered = (self.verdict.as_ref())
            .is_some_and(|verdict| now >= verdict.seen_at + SYMPTOM_MOVES_WITHIN / 2);
        for &symptom in symptoms.iter().filter(|_| has_recovered) {
            let worst = self.other_tails(now, from, symptom).pop();
            if let Some(worst) = worst.filter(|&worst| worst >= noticeable(symptom)) {
                self.excuses[symptom as usize] = (worst, now + EXCUSE_LASTS);
            }
        }
    }
}

impl Partner {
    /// If it has enough strikes.
    fn verdict(&self, now: Duration, against: NodeId) -> Option<Verdict> {
        (self.strikes.iter()).find(|it| it.time >= STRUCK_TIME_FOR_VOTE)?;
        let (seen_at, evidence) = self.diagnosis()?;
        Some(Verdict {
            against,
            evidence,
            seen_at,
            cast_at: now,
            is_reviewed: false,
        })
    }
}

fn noticeable(symptom: Symptom) -> u32 {
    match symptom {
        Symptom::BadPages => STORM_PAGES,
        Symptom::PacketLoss => NOTICEABLE_LOST_PER_THOUSAND,
        Symptom::Processor => NOTICEABLE_LATENESS_MS,
        Symptom::Link | Symptom::Disk => NOTICEABLE_WAIT_MS,
    }
}

/// Bad pages are proof, and losses count only once several ticks have had some.
fn strike_time(symptom: Symptom) -> Duration {
    match symptom {
        Symptom::BadPages | Symptom::PacketLoss => STRUCK_TIME_FOR_VOTE,
        Symptom::Processor | Symptom::Link | Symptom::Disk => BUSY_TICK,
    }
}

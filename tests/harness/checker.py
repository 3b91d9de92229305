"""Holds a history to the promises.

Each message has one writer, who stops at the first doubtful answer. So its folder, and each of its
flags, goes through a known chain of values, and a read must show a link of that chain: none before
the last change known to have happened when the read began, and none whose change was not yet sent
when the read ended. A change is known once it is acknowledged, or once any read has shown it.
A MOVE of several messages is one change in all their chains, which is what makes it atomic.
"""

import bisect
import itertools
import math
from collections import defaultdict, namedtuple

from .history import FAILED, OK, Change, Fetch, Listing, Move, Read, Save, Status, Store

Violation = namedtuple("Violation", "kind detail")


def check(history, outages=()):
    violations = list(check_errors(history, outages))
    for user in sorted({entry.user for entry in history}):
        entries = sorted((e for e in history if e.user == user), key=lambda e: e.start)
        violations += Mailbox(entries).check()
    return violations


def describe(entry):
    what = f"{type(entry).__name__} for {entry.user} on node {entry.node}"
    return f"{what} at {entry.start:.3f}..{entry.end:.3f} ({entry.outcome})"


def check_errors(history, outages):
    for entry in history:
        if entry.outcome == FAILED:
            yield Violation("not retryable", f"{describe(entry)}: {entry.error}")
        elif entry.outcome != OK and not any(
            outage.node == entry.node
            and outage.user in (None, entry.user)
            and outage.start <= entry.end
            and entry.start <= outage.end
            for outage in outages
        ):
            yield Violation("error on a surviving node", f"{describe(entry)}: {entry.error}")


class Mailbox:
    def __init__(self, entries):
        self.changes = [entry for entry in entries if isinstance(entry, Change)]
        self.reads = [entry for entry in entries if isinstance(entry, Read) and entry.outcome == OK]
        self.known_at = {c: c.end if c.outcome == OK else math.inf for c in self.changes}
        self.places = defaultdict(list)
        self.flags = defaultdict(lambda: defaultdict(list))
        for change in self.changes:
            for subject in change.subjects:
                if isinstance(change, Store):
                    self.flags[subject][change.flag].append((change, change.present))
                else:
                    self.places[subject].append((change, change.folder))
        self.uid_of = {}
        self.subject_of = {}
        self.validity_of = {}
        self.violations = []

    def report(self, kind, entry, detail):
        self.violations.append(Violation(kind, f"{detail}: {describe(entry)}"))

    def check(self):
        for change in self.changes:
            for subject, uid in change.uids.items():
                self.check_uid(change, subject, uid)
                self.check_validity(change)
        for read in self.reads:
            self.check_validity(read)
            if isinstance(read, Listing):
                self.check_listing(read)
            elif isinstance(read, Fetch):
                self.check_bytes(read)
        for folder in {folder for folder, _ in self.uid_of}:
            self.check_uid_order(folder)
        return self.violations

    def check_validity(self, entry):
        if self.validity_of.setdefault(entry.folder, entry.validity) != entry.validity:
            self.report("UIDVALIDITY changed", entry, f"{entry.folder} has {entry.validity}")

    def check_uid(self, entry, subject, uid):
        if (first := self.uid_of.setdefault((entry.folder, subject), uid)) != uid:
            self.report("UID changed", entry, f"{subject} had {first}, and now {uid}")
        if (first := self.subject_of.setdefault((entry.folder, uid), subject)) != subject:
            self.report("UID reused", entry, f"{uid} was {first}, and is now {subject}")

    def explains(self, chain, read, value, shown):
        """Whether the chain allows a read to show, or not to show, that value."""
        first = len(chain)
        while first and self.known_at[chain[first - 1][0]] >= read.start:
            first -= 1
        if first == 0 and not shown:
            return True
        for change, reached in chain[max(first - 1, 0) :]:
            if change.start <= read.end and (reached == value) == shown:
                self.known_at[change] = min(self.known_at[change], read.end)
                return True
        return False

    def story(self, subject, chain):
        return f"{subject} after [{'; '.join(describe(change) for change, _ in chain)}]"

    def check_listing(self, listing):
        listed = set()
        for uid, subject, flags in listing.messages:
            if subject in listed:
                self.report("doubled", listing, subject)
            elif subject not in self.places:
                self.report("never sent", listing, subject)
            else:
                listed.add(subject)
                self.check_uid(listing, subject, uid)
                self.check_flags(listing, subject, flags)
        for subject, chain in self.places.items():
            shown = subject in listed
            if not self.explains(chain, listing, listing.folder, shown):
                kind = "should not be there" if shown else "lost or stale"
                if any(isinstance(change, Move) and change.outcome != OK for change, _ in chain):
                    kind = "MOVE not atomic"
                self.report(kind, listing, f"{listing.folder}, {self.story(subject, chain)}")

    def check_flags(self, listing, subject, flags):
        chains = self.flags[subject]
        for flag in {*flags, *chains}:
            if not self.explains(chains[flag], listing, True, flag in flags):
                story = self.story(subject, chains[flag])
                self.report("wrong flags", listing, f"{flag} in {flags} of {story}")

    def check_bytes(self, fetch):
        save = self.places[fetch.subject][0][0]
        if save.digest != (fetch.digest_after_trace if save.by_lmtp else fetch.digest):
            self.report("wrong bytes", fetch, f"{fetch.subject} came as {fetch.digest}")

    def check_uid_order(self, folder):
        """What begins after an arrival is known gets a higher UID, or sees a higher UIDNEXT."""
        arrivals = [
            (change, self.uid_of[folder, subject])
            for change in self.changes
            if isinstance(change, (Save, Move)) and change.folder == folder
            for subject in change.subjects
            if (folder, subject) in self.uid_of
        ]
        known = sorted((self.known_at[change], uid) for change, uid in arrivals)
        highest = [0, *itertools.accumulate((uid for _, uid in known), max)]
        statuses = [r for r in self.reads if isinstance(r, Status) and r.folder == folder]
        for entry, uid in arrivals + [(status, status.next_uid) for status in statuses]:
            floor = highest[bisect.bisect_left(known, (entry.start,))]
            if uid <= floor:
                kind = "stale UIDNEXT" if isinstance(entry, Status) else "UIDs out of order"
                self.report(kind, entry, f"{uid} after {floor} in {folder}")

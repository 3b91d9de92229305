"""Checks that all that clients saw of one mailbox fits one order of commits, in real time.

Each message has one writer, who stops at the first doubtful answer. So its life in a folder is a
known chain of versions: absent, there with these flags or those, and absent again. A listing must
show one of them: none before the last that was known when it began, and none not yet sent when it
ended. That narrows the *window* in which each change can have committed. It opens when the change
is sent or last seen missing, and closes when it is acknowledged or first seen.

A change of several messages or folders has one window, which is what makes it atomic. Last, each
folder's UIDs give the order of its arrivals, and their windows must allow that order.

A listing is not taken for a snapshot, since IMAP promises none.
"""

import bisect
import math
from collections import defaultdict, deque

from .history import OK, Change, Copy, Expunge, Fetch, Listing, Move, Read, Save, Status, Store
from .history import Violation, describe


class Life:
    """One message in one folder. Version n is what the first n changes make of it."""

    def __init__(self, folder, subject):
        self.folder = folder
        self.subject = subject
        self.uid = None
        self.changes = []
        # A set of flags, or None while it is absent.
        self.versions = [None]

    def add(self, change, flags):
        self.changes.append(change)
        self.versions.append(flags)

    def departure(self):
        return self.changes[-1] if self.versions[-1] is None else None

    def __str__(self):
        story = "; ".join(map(describe, self.changes))
        return f"{self.subject} in {self.folder} after [{story}]"


class Mailbox:
    def __init__(self, entries):
        """Takes one user's entries, in the order of their starts."""
        self.changes = [entry for entry in entries if isinstance(entry, Change)]
        self.reads = [entry for entry in entries if isinstance(entry, Read) and entry.outcome == OK]
        self.opens = {change: change.start for change in self.changes}
        self.closes = {c: c.end if c.outcome == OK else math.inf for c in self.changes}
        self.saves = {}
        self.lives = defaultdict(dict)
        self.touched_by = defaultdict(list)
        self.by_uid = defaultdict(dict)
        self.validity_of = {}
        # The lives of which an unchanged listing may yet tell something, by folder.
        self.watched = defaultdict(dict)
        self.violations = []
        for change in self.changes:
            for subject in change.subjects:
                self.extend_lives(change, subject)

    def extend_lives(self, change, subject):
        def add(folder, flags):
            life = self.lives[folder].setdefault(subject, Life(folder, subject))
            life.add(change, flags)
            self.touched_by[change].append(life)

        if isinstance(change, Save):
            self.saves[subject] = change
            return add(change.folder, frozenset())
        source = self.lives[change.source].get(subject)
        if not source or (flags := source.versions[-1]) is None:
            # The writer acted on a listing that is itself reported.
            return
        if isinstance(change, Store):
            add(change.source, flags | {change.flag} if change.present else flags - {change.flag})
        if isinstance(change, (Move, Expunge)):
            add(change.source, None)
        if isinstance(change, (Move, Copy)):
            add(change.folder, flags)

    def report(self, kind, entry, detail):
        self.violations.append(Violation(kind, f"{detail}: {describe(entry)}"))

    def check(self):
        for change in self.changes:
            for subject, uid in change.uids.items():
                self.check_uid(change, subject, uid)
                self.check_validity(change)
        for read in self.reads:
            self.check_validity(read)
            if isinstance(read, Fetch):
                self.check_bytes(read)
        self.check_listings(list(self.differences()))
        for change in self.changes:
            if change.is_refused and self.closes[change] < math.inf:
                self.report("refused but done", change, ", ".join(change.subjects))
        statuses = defaultdict(list)
        for status in (read for read in self.reads if isinstance(read, Status)):
            statuses[status.folder].append(status)
        for folder in sorted({*self.lives, *statuses}):
            self.check_order(folder, statuses[folder])
            self.check_counts(folder, statuses[folder])
        return self.violations

    def check_validity(self, entry):
        if self.validity_of.setdefault(entry.folder, entry.validity) != entry.validity:
            self.report("UIDVALIDITY changed", entry, f"{entry.folder} has {entry.validity}")

    def check_uid(self, entry, subject, uid):
        if not (life := self.lives[entry.folder].get(subject)):
            return self.report("never sent", entry, f"{subject} to {entry.folder}")
        if life.uid not in (None, uid):
            return self.report("UID changed", entry, f"{subject} had {life.uid}, and now {uid}")
        life.uid = uid
        if (first := self.by_uid[entry.folder].setdefault(uid, life)) is not life:
            self.report("UID reused", entry, f"{uid} was {first.subject}, and is now {subject}")

    def check_bytes(self, fetch):
        if not (life := self.lives[fetch.folder].get(fetch.subject)):
            return
        if fetch.digest is None and (gone := life.departure()) and gone.start <= fetch.end:
            return
        save = self.saves[fetch.subject]
        if save.digest != (fetch.digest_after_trace if save.by_lmtp else fetch.digest):
            self.report("wrong bytes", fetch, f"{fetch.subject} came as {fetch.digest}")

    def differences(self):
        """Each listing, with the flags (or None) that differ from the folder's previous listing."""
        previous = defaultdict(set)
        for listing in (read for read in self.reads if isinstance(read, Listing)):
            before, now = previous[listing.folder], set(listing.messages)
            previous[listing.folder] = now
            subjects = [subject for _, subject, _ in listing.messages]
            doubled = set()
            if len(set(subjects)) < len(subjects):
                doubled = {subject for subject in subjects if subjects.count(subject) > 1}
                self.report("doubled", listing, ", ".join(sorted(doubled)))
            changed = {subject: None for _, subject, _ in before - now}
            for uid, subject, flags in sorted(now - before):
                changed[subject] = frozenset(flags)
                if subject not in doubled:
                    self.check_uid(listing, subject, uid)
            yield listing, changed

    def check_listings(self, differences):
        """Looks only at lives that differ or have an open window, to take linear time."""
        shown = defaultdict(dict)
        unsent, horizon = deque(self.changes), -math.inf
        arrived = {life.changes[0] for lives in self.by_uid.values() for life in lives.values()}
        for listing, changed in differences:
            folder, horizon = listing.folder, max(horizon, listing.end)
            while unsent and unsent[0].start <= horizon:
                self.watch(unsent.popleft())
            shown[folder].update(changed)
            lives, watched = self.lives[folder], self.watched[folder]
            watched.update((subject, lives[subject]) for subject in changed if subject in lives)
            newest = self.newest_arrival(listing)
            for life in list(watched.values()):
                version = self.place(life, listing, shown[folder].get(life.subject), newest)
                if version is None or not any(
                    change.start <= horizon and (change in arrived or self.closes[change] < math.inf)
                    for change in life.changes[self.known(life, listing.start) :]
                ):
                    del watched[life.subject]

    def watch(self, change):
        for life in self.touched_by[change]:
            self.watched[life.folder][life.subject] = life

    def newest_arrival(self, listing):
        """The highest UID of the last change that the listing shows. None below may be to come."""
        if not listing.messages:
            return 0
        uid = max(listing.messages)[0]
        if not (life := self.by_uid[listing.folder].get(uid)):
            return 0
        together = self.touched_by[life.changes[0]]
        return max(other.uid or 0 for other in together if other.folder == listing.folder)

    def known(self, life, time):
        """The newest version that was known to exist before that time."""
        version = len(life.changes)
        while version and self.closes[life.changes[version - 1]] >= time:
            version -= 1
        return version

    def place(self, life, listing, flags, newest):
        """Finds the version that the listing shows, and narrows the windows around it."""
        known = self.known(life, listing.start)
        oldest = max(known, 1) if life.uid and life.uid <= newest else known
        sent = sum(change.start <= listing.end for change in life.changes)
        versions = enumerate(life.versions[oldest : sent + 1], oldest)
        fitting = [n for n, it in versions if (it and it.difference(listing.hidden_flags)) == flags]
        if not fitting:
            if flags is None:
                kind = "lost or stale" if known else "gap in the commit order"
            elif any(version is not None for version in life.versions[known : sent + 1]):
                kind = "wrong flags"
            else:
                kind = "should not be there"
            halves = (isinstance(c, (Move, Copy)) and c.outcome != OK for c in life.changes)
            if kind != "wrong flags" and any(halves):
                kind = "not atomic"
            self.report(kind, listing, f"{'absent' if flags is None else sorted(flags)}: {life}")
            return None
        if fitting[0] and self.closes[seen := life.changes[fitting[0] - 1]] > listing.end:
            self.closes[seen] = listing.end
            self.watch(seen)
        for missing in life.changes[fitting[-1] :]:
            self.opens[missing] = max(self.opens[missing], listing.start)
        return fitting[0]

    def check_order(self, folder, statuses):
        """A STATUS has its place in the order too: just before the arrival that gets its UIDNEXT."""
        order = [(status.next_uid - 0.5, status.start, status) for status in statuses]
        order += [(uid, 0, life.changes[0]) for uid, life in self.by_uid[folder].items()]
        order.sort(key=lambda step: step[:2])
        earliest, cause, previous, passed = -math.inf, None, None, set()
        for uid, _, entry in order:
            if entry is not previous and entry in passed:
                self.report("not atomic", entry, f"{describe(previous)} is amid its UIDs")
            passed.add(previous := entry)
            if self.closes.get(entry, entry.end) < earliest:
                stale = isinstance(cause, Status)
                detail = f"UID {math.ceil(uid)} of {folder} is known before {earliest:.3f}, "
                detail += f"but {describe(cause)} has a lower one, and no earlier place"
                self.report("stale UIDNEXT" if stale else "UIDs out of order", entry, detail)
                earliest = -math.inf
            if (opens := self.opens.get(entry, entry.start)) > earliest:
                earliest, cause = opens, entry

    def check_counts(self, folder, statuses):
        lives = self.lives[folder].values()
        arrivals = [life.changes[0] for life in lives]
        departures = [change for life in lives if (change := life.departure())]
        may_come, may_go = (sorted(self.opens[c] for c in cs) for cs in (arrivals, departures))
        came, went = (sorted(self.closes[c] for c in cs) for cs in (arrivals, departures))
        for status in statuses:
            least = bisect.bisect_left(came, status.start) - bisect.bisect(may_go, status.end)
            most = bisect.bisect(may_come, status.end) - bisect.bisect_left(went, status.start)
            if not least <= status.count <= most:
                detail = f"{status.count} in {folder}, and not {least} to {most}"
                self.report("wrong count", status, detail)

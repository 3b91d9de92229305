"""Checks the flags that clients on all nodes overwrite at once, as a linearizable register.

No value is written twice, so no search is needed (Gibbons and Korach, "Testing shared memories").
A value is in force by the first end among its write and its reads, and still at the last start.
If that end comes before that start, the value *reigns* between them, and no other fits in there.

A write that got "try again" may come late, but never over one that began after that answer (I11).
"""

import bisect
import math
from collections import namedtuple

from .history import OK, TRY_AGAIN, Glance, Overwrite, Violation, describe

Zone = namedtuple("Zone", "first_end last_start value")


def check_late_writes(entries, writes):
    saved = [write for write in writes.values() if write.outcome == OK]
    for read in (e for e in entries if isinstance(e, Glance) and e.outcome == OK):
        late = writes.get(read.value)
        # A client that stopped waiting has had no answer, and its node may not know that it left.
        if late and late.outcome == TRY_AGAIN and not late.error.startswith("TimeoutError"):
            if lost := next((w for w in saved if late.end < w.start and w.end < read.start), None):
                detail = f"{describe(late)} replaced {describe(lost)}, as seen by {describe(read)}"
                yield Violation("overwritten after try again", detail)


def check_register(entries):
    writes = {entry.value: entry for entry in entries if isinstance(entry, Overwrite)}
    zones = {v: Zone(w.end if w.outcome == OK else math.inf, w.start, v) for v, w in writes.items()}
    zones[0] = Zone(-math.inf, -math.inf, 0)
    for read in (e for e in entries if isinstance(e, Glance) and e.outcome == OK):
        zone = zones.get(read.value)
        if not zone or (read.value and read.end < writes[read.value].start):
            yield Violation("flags never written", f"{read.value}: {describe(read)}")
        else:
            ends, starts = (zone.first_end, read.end), (zone.last_start, read.start)
            zones[read.value] = Zone(min(ends), max(starts), read.value)

    yield from check_late_writes(entries, writes)

    def conflict(reign, other):
        detail = f"shared flags of {entries[0].user}: {other} within {reign}"
        return Violation("flags in no one order", detail)

    reigns = sorted(zone for zone in zones.values() if zone.first_end < zone.last_start)
    for reign, following in zip(reigns, reigns[1:]):
        if following.first_end < reign.last_start:
            yield conflict(reign, following)
    for zone in zones.values():
        if zone.first_end >= zone.last_start:
            earlier = bisect.bisect_left(reigns, (zone.last_start,))
            if earlier and zone.first_end < reigns[earlier - 1].last_start:
                yield conflict(reigns[earlier - 1], zone)

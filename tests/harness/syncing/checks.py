"""The rules for what the syncing clients record. Each takes one user's entries."""

import heapq
import math
from collections import Counter, defaultdict

from ..history import OK, Violation, describe
from .records import Confusion, Highest, OfFamily, Peek, Reshape, Resync, Ring, Swap, Usage

KINDS_OF_RECORD = "Reflection Resync Ring Highest Swap Reshape Names Count Contents Usage".split()
# From the delivery, or from the end of an outage of the idler's node. This is not about speed.
HEARING_SECONDS = 15


def check(entries, outages):
    def all_of(kind):
        return [entry for entry in entries if isinstance(entry, kind)]

    for confusion in all_of(Confusion):
        yield Violation(confusion.promise, f"{describe(confusion)}: {confusion.detail}")
    yield from check_rings(all_of(Ring), outages)
    yield from check_modseqs(all_of(Highest), all_of(Peek), all_of(Swap))
    yield from check_swaps(all_of(Peek), all_of(Swap))
    yield from check_families(all_of(OfFamily))
    yield from check_sightings(all_of(OfFamily))
    yield from check_usage(all_of(Usage))


def check_not_vacuous(history):
    done = [entry for entry in history if entry.outcome == OK]
    missing = set(KINDS_OF_RECORD) - {type(entry).__name__ for entry in done}
    missing |= {"RENAME", "DELETE", "APPEND"} - {e.verb for e in done if isinstance(e, Reshape)}
    if {entry.won for entry in done if isinstance(entry, Swap)} != {True, False}:
        missing.add("race")
    if not any(entry.vanished for entry in done if isinstance(entry, Resync)):
        missing.add("VANISHED (EARLIER)")
    return [Violation("vacuous", f"no {what}") for what in sorted(missing)]


def check_rings(rings, outages):
    for ring in rings:
        deadline = ring.start + HEARING_SECONDS
        for outage in outages:
            if outage.node == ring.node and outage.start < deadline:
                deadline = max(deadline, outage.end + HEARING_SECONDS)
        if (ring.end if ring.heard else math.inf) > deadline:
            yield Violation("idler not told", describe(ring))


def going_back(readings, proofs):
    """The readings that are lower than a proof that had ended before they began.

    Both are (entry, number). Yields the entry, its number and the proof's.
    """
    ahead = [(entry.end, number) for entry, number in proofs]
    heapq.heapify(ahead)
    floor = -math.inf
    for entry, number in sorted(readings, key=lambda reading: reading[0].start):
        while ahead and ahead[0][0] < entry.start:
            floor = max(floor, heapq.heappop(ahead)[1])
        if number < floor:
            yield entry, number, floor


def check_modseqs(highests, peeks, swaps):
    current = [(peek, peek.states[-1][0]) for peek in peeks if peek.outcome == OK]
    proofs = current + [(swap, swap.base + 1) for swap in swaps if swap.won]
    proofs += [(swap, modseq) for swap in swaps for modseq, _ in swap.states]
    found = list(going_back(current, proofs))
    for folder in {highest.folder for highest in highests}:
        readings = [(h, h.modseq) for h in highests if h.folder == folder and h.outcome == OK]
        found += going_back(readings, readings + proofs * (folder != "INBOX"))
    for entry, modseq, floor in found:
        yield Violation("MODSEQ went back", f"{modseq} after {floor}: {describe(entry)}")


def check_swaps(peeks, swaps):
    states = {tuple(state) for entry in peeks + swaps for state in entry.states}
    for index, what in enumerate(("one MODSEQ for two states", "doubled")):
        for number, count in Counter(state[index] for state in states).items():
            if count > 1:
                yield Violation(what, f"{sorted(s for s in states if s[index] == number)}")
    modseq_of = {value: modseq for modseq, value in sorted(states)}
    modseqs = sorted({modseq for modseq, _ in states})
    previous = dict(zip(modseqs[1:], modseqs))
    rivals = defaultdict(list)
    for swap in swaps:
        rivals[swap.base].append(swap)
        if (modseq := modseq_of.get(swap.value)) is None:
            continue
        if swap.won is False:
            yield Violation("refused but stored", f"value {swap.value}: {describe(swap)}")
        elif previous.get(modseq) != swap.base:
            detail = f"{swap.base} was not the MODSEQ before {modseq}: {describe(swap)}"
            yield Violation("stored over a change", detail)
    for base, group in rivals.items():
        detail = f"since {base}: {'; '.join(map(describe, group))}"
        if sum(bool(swap.won) or swap.value in modseq_of for swap in group) > 1:
            yield Violation("two winners", detail)
        if all(swap.won is False for swap in group):
            yield Violation("no winner", detail)


def check_families(entries):
    """Each look shows the family just as some step left it, and never an earlier one than is known."""
    by_family = defaultdict(list)
    for entry in entries:
        by_family[entry.family].append(entry)
    for group in by_family.values():
        steps = [entry for entry in group if isinstance(entry, Reshape)]
        states = [{}]
        for step in steps:
            states.append(states[-1] if step.is_refused else step.result)
        proofs = [(step, n) for n, step in enumerate(steps, 1) if step.outcome == OK]
        readings = []
        for look in (e for e in group if not isinstance(e, Reshape) and e.outcome == OK):
            known = max([n for step, n in proofs if step.end < look.start], default=0)
            sent = sum(step.start <= look.end for step in steps)
            fitting = [n for n in range(known, sent + 1) if look.expected(states[n]) == look.seen]
            if not fitting:
                story = [f"{step.verb} {step.result}" for step in steps[max(known - 1, 0) : sent]]
                yield Violation("folders not whole", f"{look.seen}: {describe(look)}, after {story}")
            else:
                readings.append((look, fitting))
        firsts, lasts = ([(look, fitting[end]) for look, fitting in readings] for end in (0, -1))
        for look, _, _ in going_back(lasts, firsts):
            yield Violation("folders went back", f"{look.seen}: {describe(look)}")


def check_sightings(entries):
    subjects = {}
    for entry in entries:
        for *name, subject in entry.sightings:
            if (first := subjects.setdefault(tuple(name), subject)) != subject:
                yield Violation("UID reused", f"{name} was {first}, now {subject}: {describe(entry)}")


def check_usage(usages):
    for usage in usages:
        held, count = sum(usage.sizes), len(usage.sizes)
        wrong_size = abs(usage.resources["STORAGE"] * 1024 - held) >= 1024
        if wrong_size or usage.resources.get("MESSAGE", count) != count:
            detail = f"{usage.resources} for {count} messages of {held} bytes: {describe(usage)}"
            yield Violation("wrong usage", detail)

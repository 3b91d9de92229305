"""Holds a history to the promises: each mailbox must be linearizable, and each error retryable."""

from collections import Counter, defaultdict

from .disruptions import disruptions
from .history import FAILED, OK, Violation, describe
from .mailbox import Mailbox
from .register import check_register
from .syncing import checks as syncing

KINDS_OF_REQUEST = "Save Copy Move Expunge Store Overwrite Listing Status Fetch Glance".split()


def check(history, outages=()):
    violations = list(check_errors(history, outages))
    by_user = defaultdict(list)
    for entry in sorted(history, key=lambda entry: entry.start):
        by_user[entry.user].append(entry)
    for entries in by_user.values():
        violations += Mailbox(entries).check()
        violations += check_register(entries)
        violations += syncing.check(entries, outages)
    return violations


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


def check_not_vacuous(history, least_disruptions=0):
    """A history proves nothing about requests that it lacks, or faults that no client felt."""
    done = Counter(type(entry).__name__ for entry in history if entry.outcome == OK)
    found = [Violation("vacuous", f"no {k} succeeded") for k in KINDS_OF_REQUEST if not done[k]]
    if (felt := len(disruptions(history))) < least_disruptions:
        found.append(Violation("vacuous", f"{felt} disruptions, of {least_disruptions} wanted"))
    return found

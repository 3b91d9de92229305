"""Holds a record to the promises, and shows on forged copies of that record that the rules can fail."""

from unittest import mock

from .. import checker
from ..history import FAILED, OK, Expunge, Fetch, Listing, Outage, Save
from . import searches, withdrawals
from .searches import Search
from .withdrawals import OPERATOR, Order, Sighting

# The numbers in docs/reference/promise-list.md, the requests that bear on them, and their violations.
PROMISES = [
    ("1 to 4, 6, 11, 12", "Save Listing Status", "lost or stale, stale UIDNEXT, wrong count"),
    ("3, 14", "Fetch", "wrong bytes"),
    ("5", "Save Listing", "UIDs out of order, gap in the commit order"),
    ("13", "Save", "doubled, never sent, refused but done"),
    ("15", "Expunge Move", "should not be there"),
    ("16", "Copy Move Reshape", "not atomic, folders not whole, folders went back, copied in part"),
    ("17", "Listing Status", "UID changed, UID reused, UIDVALIDITY changed"),
    ("18", "Store Overwrite Swap", "wrong flags, flags in no one order, flags never written, two winners, no winner"),
    ("20", "Ring", "idler not told"),
    ("21", "Exchange Save", "not retryable"),
    ("22, 29, 160", "Save Listing", "error on a surviving node"),
    ("23", "Overwrite", "overwritten after try again"),
    ("180", "Order Sighting", "withdrawn but shown, not reinstated, reinstated twice"),
    ("194", "Search", "wrong search"),
]


def check(history, outages):
    """The operator may be told to repeat an order at any time, since that needs etcd and the archive."""
    outages = [*outages, *(Outage(node, 0, user=OPERATOR) for node in {it.node for it in history})]
    return [*checker.check(history, outages), *withdrawals.check(history), *searches.check(history)]


def forgeries(history):
    """Each has the violation that it must cause, an entry, and that entry's false fields."""

    def last(kind, condition=lambda it: True):
        return next(it for it in reversed(history) if type(it) is kind and it.outcome == OK and condition(it))

    expunge = last(Expunge)
    listing = last(Listing, lambda it: (it.user, it.folder) == (expunge.user, expunge.source))
    yield "should not be there", listing, {"messages": [*listing.messages, (1 << 31, expunge.subjects[0], ())]}
    doubted = {subject for it in history if it.outcome != OK for subject in getattr(it, "subjects", ())}
    listing = last(Listing, lambda it: it.messages and it.messages[0][1] not in doubted and not it.hidden_flags)
    (uid, subject, flags), *rest = listing.messages
    yield "lost or stale", listing, {"messages": rest}
    yield "doubled", listing, {"messages": [*listing.messages, (1 << 31, subject, flags)]}
    yield "wrong flags", listing, {"messages": [(uid, subject, (*flags, "$Forged")), *rest]}
    yield "UIDVALIDITY changed", listing, {"validity": listing.validity + 1}
    yield "wrong bytes", last(Fetch), {"digest": "forged", "digest_after_trace": "forged"}
    yield "not retryable", last(Save), {"outcome": FAILED}
    yield "wrong search", last(Search), {"found": []}
    sighting = last(Sighting)
    yield "not reinstated", sighting, {"letters": []}
    yield "reinstated twice", sighting, {"letters": sighting.letters * 2}
    order = last(Order, lambda it: it.action == "reinstate")
    yield "withdrawn but shown", order, {"start": sighting.end + 1}


def missed_forgeries(history, outages):
    """Returns how many were tried, and the violations that the rules did not report."""
    tried, missed = 0, []
    for kind, entry, fields in forgeries(history):
        related = [it for it in history if it.user == entry.user or isinstance(it, Order) or isinstance(entry, Order)]
        with mock.patch.multiple(entry, **fields):
            found = {it.kind for it in check(related, outages)}
        tried += 1
        missed += [kind] * (kind not in found)
    return tried, missed

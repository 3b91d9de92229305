"""The check of events catches each kind of untruth."""

import unittest

from harness.event_checks import EventCheck
from harness.history import OK, Expunge, Listing, Move, Save

ENTRIES = [
    *(Save("ann", 1, subjects=(it,)) for it in ("mail-1", "mail-2", "mail-3")),
    Listing("ann", 1, outcome=OK, messages=[(1, "mail-1", ()), (2, "mail-2", ())]),
    Move("ann", 1, subjects=("mail-1",)),
    Expunge("ann", 1, subjects=("mail-2",)),
    Listing("ann", 1, outcome=OK, messages=[(2, "mail-2", ())]),
    Listing("ann", 1, outcome=OK, folder="Archive", messages=[(7, "mail-1", ())]),
]
DONE = {"outcome": "ok", "node": 1}
DELIVERY = DONE | {"event": "delivery", "id": "A", "sender": "mail-1@x", "saved": [{"folder": "INBOX", "uid": 1}]}
MOVE = DONE | {"event": "move", "folder": "INBOX", "uids": "1", "count": 1, "to": "Archive", "to_uids": "7"}
EXPUNGE = DONE | {"event": "expunge", "outcome": "in_doubt", "folder": "INBOX", "uids": "2", "count": 1}


def untrue(*events):
    return EventCheck(ENTRIES, {"mail-1": "A"}).untrue(events)


class Checks(unittest.TestCase):
    def test_true_events_pass_once(self):
        put_off = DELIVERY | {"sender": "mail-3@x", "outcome": "try_again"}
        self.assertEqual(untrue(DELIVERY, MOVE, EXPUNGE, put_off, MOVE), [MOVE])

    def test_each_untruth_is_found(self):
        for event in [
            DELIVERY | {"id": "B"},
            DELIVERY | {"outcome": "try_again"},
            DELIVERY | {"sender": "mail-3@x"},
            DELIVERY | {"saved": [{"folder": "INBOX", "uid": 2}]},
            MOVE | {"node": 2},
            MOVE | {"to_uids": "8"},
            MOVE | {"count": 2},
            MOVE | {"event": "copy"},
            EXPUNGE | DONE,
        ]:
            self.assertEqual(untrue(event), [event])

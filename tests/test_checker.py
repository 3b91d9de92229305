"""The checker catches each violation, and accepts what concurrency and doubt allow."""

import unittest

from harness.case import FaultCase
from harness.checker import check
from harness.history import FAILED, OK, TRY_AGAIN
from harness.history import Expunge, Fetch, Listing, Move, Outage, Save, Status, Store

ALWAYS = [Outage(node=1, start=0)]


def at(time, kind, outcome=OK, seconds=1, **fields):
    return kind("user", 1, time, time + seconds, outcome, **{"validity": 7, **fields})


def save(time, subject, **fields):
    return at(time, Save, subjects=(subject,), digest="sent", **fields)


def inbox(time, flags=(), folder="INBOX", validity=7, **uids):
    messages = [(uid, subject, flags) for subject, uid in uids.items()]
    return at(time, Listing, folder=folder, validity=validity, messages=messages)


def archive(time, **uids):
    return inbox(time, folder="Archive", **uids)


class Checker(unittest.TestCase):
    def finds(self, kind, *history, outages=ALWAYS):
        found = {violation.kind for violation in check(history, outages)}
        self.assertEqual(found, {kind} if kind else set())

    def test_accepts_a_message_s_whole_life(self):
        self.finds(
            None,
            save(0, "a"),
            at(2, Store, subjects=("a",), flag="$Work"),
            inbox(4, a=1, flags=("$Work",)),
            at(6, Move, subjects=("a",), uids={"a": 1}),
            inbox(8),
            archive(10, a=1, flags=("$Work",)),
            at(12, Expunge, subjects=("a",)),
            archive(14),
        )

    def test_one_user_s_outage_excuses_no_other_user(self):
        refused = save(0, "a", outcome=TRY_AGAIN)
        self.finds(None, refused, outages=[Outage(node=1, start=0, user="user")])
        other = [Outage(node=1, start=0, user="other")]
        self.finds("error on a surviving node", refused, outages=other)

    def test_accepts_either_result_of_a_concurrent_or_doubtful_change(self):
        for change in (save(0, "a", seconds=9), save(0, "a", outcome=TRY_AGAIN)):
            self.finds(None, change, inbox(2), inbox(4))
            self.finds(None, change, inbox(2), inbox(4, a=1))

    def test_catches_lost_mail_and_stale_reads(self):
        self.finds("lost or stale", save(0, "a"), inbox(2))
        self.finds("lost or stale", save(0, "a"), inbox(2), inbox(4, a=1))
        self.finds("lost or stale", save(0, "a", outcome=TRY_AGAIN), inbox(2, a=1), inbox(4))
        self.finds("lost or stale", save(0, "a"), inbox(2), at(4, Expunge, subjects=("a",)))
        self.finds("stale UIDNEXT", save(0, "a"), at(2, Status, next_uid=1), inbox(4, a=1))

    def test_catches_doubled_and_invented_mail(self):
        twice = at(2, Listing, messages=[(1, "a", ()), (2, "a", ())])
        self.finds("doubled", save(0, "a"), twice)
        self.finds("doubled", save(0, "a", outcome=TRY_AGAIN), twice)
        self.finds("never sent", inbox(0, a=1))

    def test_catches_expunged_or_moved_mail_that_returns(self):
        for kind in (Expunge, Move):
            gone = at(2, kind, subjects=("a",))
            self.finds("should not be there", save(0, "a"), gone, inbox(4), inbox(6, a=1))

    def test_catches_half_a_move(self):
        moved = save(0, "a"), save(0, "b"), at(2, Move, TRY_AGAIN, subjects=("a", "b"))
        self.finds(None, *moved, inbox(4, a=1, b=2), archive(6))
        self.finds(None, *moved, inbox(4), archive(6, a=1, b=2))
        self.finds("MOVE not atomic", *moved, inbox(4), archive(6))
        self.finds("MOVE not atomic", *moved, archive(4, a=1, b=2), inbox(6, a=1, b=2))
        self.finds("MOVE not atomic", *moved, inbox(4, b=2), archive(6, a=1))

    def test_catches_wrong_flags(self):
        added = save(0, "a"), at(2, Store, subjects=("a",), flag="$Work")
        removed = at(4, Store, subjects=("a",), flag="$Work", present=False)
        self.finds("wrong flags", *added, inbox(6, a=1))
        self.finds("wrong flags", *added, removed, inbox(6, a=1, flags=("$Work",)))
        self.finds("wrong flags", save(0, "a"), inbox(2, a=1, flags=("$Work",)))

    def test_catches_unstable_uids(self):
        expunged = save(0, "a"), inbox(2, a=1), at(4, Expunge, subjects=("a",))
        self.finds("UID changed", save(0, "a"), inbox(2, a=1), inbox(4, a=2))
        self.finds("UID changed", save(0, "a", uids={"a": 1}), inbox(2, a=2))
        self.finds("UID reused", *expunged, save(0, "b", seconds=7), inbox(8, b=1))
        self.finds("UIDs out of order", save(0, "a"), save(2, "b"), inbox(4, b=1, a=2))
        self.finds("UIDVALIDITY changed", inbox(0), inbox(2, validity=8))

    def test_catches_wrong_bytes(self):
        traced = at(2, Fetch, subject="a", digest="longer", digest_after_trace="sent")
        self.finds(None, save(0, "a"), traced)
        self.finds("wrong bytes", save(0, "a", by_lmtp=False), traced)
        self.finds("wrong bytes", save(0, "a"), at(2, Fetch, subject="a", digest_after_trace="x"))
        self.finds("wrong bytes", save(0, "a"), at(2, Fetch, subject="a"))

    def test_catches_errors_that_are_not_allowed(self):
        self.finds("not retryable", save(0, "a", outcome=FAILED))
        for outage in (Outage(2, 0), Outage(1, 0, 4), Outage(1, 7)):
            retry = save(5, "a", outcome=TRY_AGAIN)
            self.finds("error on a surviving node", retry, outages=[outage])


class Sabotage(FaultCase):
    def test_mail_removed_behind_the_recorder_s_back_fails_the_check(self):
        self.load.stop()
        session = self.cluster.living().imap(self.load.users[0])
        for command in ("SELECT INBOX", r"STORE 1 +FLAGS (\Deleted)", "EXPUNGE"):
            session.ok(command)
        self.load.read_everything()
        self.assertEqual({kind for kind, _ in check(self.load.history)}, {"lost or stale"})

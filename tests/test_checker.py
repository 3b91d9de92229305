"""The checker catches each violation, and accepts what concurrency and doubt allow."""

import unittest

from harness.case import FaultCase
from harness.checker import check, check_not_vacuous
from harness.disruptions import disruptions
from harness.history import FAILED, OK, TRY_AGAIN, Copy, Expunge, Fetch, Glance, Listing, Move
from harness.history import Outage, Overwrite, Save, Status, Store

ALWAYS = [Outage(node=1, start=0)]


def at(time, kind, outcome=OK, seconds=1, **fields):
    return kind("user", 1, time, time + seconds, outcome, **{"validity": 7, **fields})


def save(time, subject, **fields):
    return at(time, Save, subjects=(subject,), digest="sent", **fields)


def inbox(time, flags=(), folder="INBOX", validity=7, seconds=1, **uids):
    messages = [(uid, subject, flags) for subject, uid in uids.items()]
    return at(time, Listing, OK, seconds, folder=folder, validity=validity, messages=messages)


def archive(time, **uids):
    return inbox(time, folder="Archive", **uids)


def copies(time, **uids):
    return inbox(time, folder="Copies", **uids)


def write(time, value, **fields):
    return at(time, Overwrite, value=value, **fields)


def glance(time, value, **fields):
    return at(time, Glance, folder="Shared", value=value, **fields)


class Checker(unittest.TestCase):
    def finds(self, kind, *history, outages=ALWAYS, also=None):
        found = {violation.kind for violation in check(history, outages)}
        self.assertEqual(found, {kind, also} - {None})

    def test_accepts_a_message_s_whole_life(self):
        self.finds(
            None,
            save(0, "a"),
            at(2, Store, subjects=("a",), flag="$Work"),
            inbox(4, a=1, flags=("$Work",)),
            at(6, Move, subjects=("a",), uids={"a": 1}),
            inbox(8),
            archive(10, a=1, flags=("$Work",)),
            at(12, Expunge, subjects=("a",), source="Archive"),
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

    def test_catches_a_change_that_got_no_and_happened(self):
        no = {"outcome": TRY_AGAIN, "is_refused": True}
        self.finds(None, save(0, "a", **no), inbox(2))
        self.finds("refused but done", save(0, "a", **no), inbox(2), inbox(4, a=1))
        copy = [save(0, "a"), at(2, Copy, subjects=("a",), **no)]
        self.finds(None, *copy, copies(4))
        self.finds("refused but done", *copy, copies(4), copies(6, a=1))

    def test_catches_lost_mail_and_stale_reads(self):
        self.finds("lost or stale", save(0, "a"), inbox(2))
        self.finds("lost or stale", save(0, "a"), inbox(2), inbox(4, a=1))
        self.finds("lost or stale", save(0, "a", outcome=TRY_AGAIN), inbox(2, a=1), inbox(4))
        self.finds("lost or stale", save(0, "a"), inbox(2), at(4, Expunge, subjects=("a",)))
        self.finds("stale UIDNEXT", save(0, "a"), at(2, Status, next_uid=1, count=1), inbox(4, a=1))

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
        self.finds("not atomic", *moved, inbox(4), archive(6))
        self.finds("not atomic", *moved, archive(4, a=1, b=2), inbox(6, a=1, b=2))
        self.finds("not atomic", *moved, inbox(4, b=2), archive(6, a=1))

    def test_catches_a_loss_long_after_the_message_last_changed(self):
        quiet = [inbox(time, a=1) for time in range(2, 40, 2)]
        self.finds("lost or stale", save(0, "a"), *quiet, inbox(40))
        gone = at(50, Expunge, subjects=("a",))
        self.finds("should not be there", save(0, "a"), *quiet, gone, inbox(52, a=1))

    def test_catches_a_read_that_goes_back_while_the_change_is_still_in_flight(self):
        slow = save(0, "a", seconds=20)
        self.finds("lost or stale", slow, inbox(2, a=1), inbox(4))
        self.finds("lost or stale", slow, inbox(2, seconds=9, a=1), inbox(3, a=1), inbox(5))
        self.finds(None, slow, inbox(2, seconds=9, a=1), inbox(5))
        self.finds("should not be there", inbox(0, a=1), save(2, "a"))

    def test_catches_half_an_expunge_that_was_in_doubt_for_long(self):
        both = save(0, "a"), save(0, "b"), at(2, Expunge, TRY_AGAIN, subjects=("a", "b"))
        both += inbox(4, a=1, b=2), inbox(6, a=1, b=2), inbox(8, b=2)
        self.finds(None, *both, inbox(10))
        self.finds("should not be there", *both, inbox(10, b=2))

    def test_catches_a_copy_that_is_lost_doubled_partial_or_tied_to_its_original(self):
        saved = save(0, "a"), save(0, "b")
        copied = *saved, at(2, Copy, subjects=("a", "b"))
        gone = at(4, Expunge, subjects=("a",))
        self.finds(None, *copied, gone, inbox(6, b=2), copies(6, a=1, b=2))
        self.finds("lost or stale", *copied, gone, copies(6, b=2))
        self.finds("lost or stale", *copied, inbox(6))
        twice = [(1, "a", ()), (2, "b", ()), (3, "a", ()), (4, "b", ())]
        self.finds("doubled", *copied, at(4, Listing, folder="Copies", messages=twice))
        doubtful = *saved, at(2, Copy, TRY_AGAIN, subjects=("a", "b"))
        self.finds(None, *doubtful, copies(4), copies(6, a=1, b=2))
        self.finds("not atomic", *doubtful, copies(4, a=1), copies(6, a=1, b=2))
        self.finds("never sent", *saved, copies(4, a=1))

    def test_each_recipient_of_a_message_is_held_to_its_own_reply(self):
        other, listing = save(0, "a", outcome=TRY_AGAIN), inbox(2)
        other.user = listing.user = "other"
        self.finds(None, save(0, "a"), inbox(2, a=1), other, listing)
        other.outcome = OK
        self.finds("lost or stale", save(0, "a"), inbox(2, a=1), other, listing)

    def test_catches_concurrent_arrivals_that_fit_no_one_order(self):
        racing = save(0, "a", seconds=20), save(0, "b", seconds=20)
        self.finds(None, *racing, inbox(2, a=1), inbox(4, a=1, b=2))
        self.finds("gap in the commit order", *racing, inbox(2, b=2), inbox(4, a=1, b=2))
        counted = at(2, Status, next_uid=3, count=2)
        unseen = *racing, counted, inbox(4), inbox(6, a=1, b=2)
        self.finds("UIDs out of order", *unseen, also="wrong count")
        self.finds("stale UIDNEXT", at(0, Status, next_uid=5), at(2, Status, next_uid=4))

    def test_catches_moves_that_two_folders_show_in_different_orders(self):
        saved = save(0, "a"), save(0, "b"), save(0, "c")
        racing = [at(2, Move, seconds=20, subjects=tuple(group)) for group in ("ac", "b")]
        b_first = *saved, *racing, inbox(4, a=1, c=3), inbox(6, a=1, c=3)
        self.finds(None, *b_first, archive(30, b=1, a=2, c=3))
        self.finds("UIDs out of order", *b_first, archive(30, a=1, c=2, b=3))
        self.finds("not atomic", *saved, *racing, archive(30, a=1, b=2, c=3))

    def test_catches_a_count_that_no_moment_had(self):
        life = save(0, "a"), save(2, "b", seconds=3), at(6, Expunge, subjects=("a",))
        for time, right in ((1.5, {1, 2}), (5.5, {1, 2}), (8, {1})):
            for count in range(4):
                status = at(time, Status, count=count, next_uid=3)
                self.finds(None if count in right else "wrong count", *life, status)

    def test_accepts_racing_writes_of_flags_in_either_order(self):
        for last in (1, 2):
            self.finds(None, glance(0, 0), write(2, 1), write(2, 2), glance(4, last), glance(6, last))
        late = write(0, 1, outcome=TRY_AGAIN), write(2, 2), glance(4, 2)
        self.finds(None, *late, glance(6, 2))
        self.finds(None, write(0, 1, outcome=TRY_AGAIN, seconds=3), *late[1:], glance(6, 1))

    def test_catches_a_refused_write_that_replaces_one_begun_after_the_refusal(self):
        refused, saved = write(0, 1, outcome=TRY_AGAIN), write(2, 2)
        self.finds("overwritten after try again", refused, saved, glance(4, 1))
        self.finds("overwritten after try again", refused, saved, glance(4, 2), glance(6, 1))
        self.finds(None, refused, saved, glance(2, 1), glance(4, 2))

    def test_catches_writes_of_flags_that_fit_no_one_order(self):
        kind, racing = "flags in no one order", (write(0, 1), write(0, 2))
        self.finds(kind, *racing, glance(2, 1), glance(4, 2))
        self.finds(kind, write(0, 1), glance(2, 0))
        self.finds(kind, write(0, 1), write(2, 2), glance(4, 1))
        applied_twice = write(0, 1, seconds=9), glance(1, 1), write(3, 2), glance(10, 1)
        self.finds(kind, *applied_twice)
        self.finds("flags never written", *racing, glance(2, 3))
        self.finds("flags never written", glance(0, 1), write(2, 1))
        self.finds("flags never written", glance(0, None))

    def test_a_run_without_a_kind_of_request_or_a_felt_fault_is_vacuous(self):
        kinds = (Save, Copy, Move, Expunge, Store, Overwrite, Listing, Status, Fetch, Glance)
        calm = [at(0, kind, seconds=0.1) for kind in kinds]
        self.assertEqual(check_not_vacuous(calm), [])
        self.assertEqual(len(check_not_vacuous(calm[1:])), 1)
        self.assertEqual(len(check_not_vacuous(calm, least_disruptions=1)), 1)
        felt = [at(5, Save, TRY_AGAIN, 0), at(5.5, Save, TRY_AGAIN, 0), at(9, Save, seconds=2)]
        self.assertEqual(disruptions(calm + felt), [[5, 5.5], [9, 11]])
        self.assertEqual(check_not_vacuous(calm + felt, least_disruptions=2), [])

    def test_catches_wrong_flags(self):
        added = save(0, "a"), at(2, Store, subjects=("a",), flag="$Work")
        removed = at(4, Store, subjects=("a",), flag="$Work", present=False)
        self.finds("wrong flags", *added, inbox(6, a=1))
        self.finds("wrong flags", *added, removed, inbox(6, a=1, flags=("$Work",)))
        self.finds("wrong flags", save(0, "a"), inbox(2, a=1, flags=("$Work",)))
        self.finds("wrong flags", *added, at(4, Move, subjects=("a",)), archive(6, a=1))

    def test_a_listing_that_cannot_show_a_flag_must_still_be_current(self):
        def blind(time):
            listing = inbox(time, a=1)
            listing.hidden_flags = ("\\Deleted",)
            return listing

        marked = save(0, "a"), at(2, Store, subjects=("a",), flag="\\Deleted")
        self.finds(None, *marked, blind(4))
        self.finds("wrong flags", *marked, inbox(4, a=1))
        self.finds("should not be there", *marked, at(4, Expunge, subjects=("a",)), blind(6))

    def test_catches_unstable_uids(self):
        expunged = save(0, "a"), inbox(2, a=1), at(4, Expunge, subjects=("a",))
        self.finds("UID changed", save(0, "a"), inbox(2, a=1), inbox(4, a=2))
        self.finds("UID changed", save(0, "a", uids={"a": 1}), inbox(2, a=2))
        self.finds("UID reused", *expunged, save(6, "b"), inbox(8, b=1))
        slow = save(0, "b", seconds=7)
        self.finds("UID reused", *expunged, slow, inbox(8, b=1), also="gap in the commit order")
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
        found = {kind for kind, _ in check(self.load.history)}
        self.assertEqual(found, {"lost or stale", "wrong count"})

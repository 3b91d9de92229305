"""Each rule for the syncing clients catches its violation, and lets a right history pass."""

import unittest

from harness import checker
from harness.history import OK, TRY_AGAIN, Outage, Save
from harness.syncing import checks
from harness.syncing.records import Confusion, Contents, Count, Highest, Names, Peek, Reflection
from harness.syncing.records import Reshape, Ring, Swap, Usage
from harness.syncing.view import Contradiction, View


def at(start, kind, seconds=0.5, outcome=OK, **fields):
    return kind("ann", 1, start, start + seconds, outcome, **fields)


class Views(unittest.TestCase):
    def view(self, *lines, qresync=False, numbers_hold=False):
        view = View(qresync)
        for line in ("4 EXISTS", "1 FETCH (UID 10 MODSEQ (5))", "2 FETCH (UID 20)"):
            view.hear(f"* {line}\r\n".encode())
        for line in lines:
            view.hear(f"* {line}\r\n".encode(), numbers_hold)
        return view

    def test_it_follows_expunges_also_of_messages_that_it_never_fetched(self):
        for view in (self.view("3 EXPUNGE", "1 EXPUNGE"), self.view("VANISHED 10,30", qresync=True)):
            self.assertEqual([slot.uid for slot in view.slots], [20, None])

    def test_what_cannot_be_true_is_caught(self):
        for line, options in (
            ("3 EXISTS", {}),
            ("5 EXPUNGE", {}),
            ("5 FETCH (FLAGS ())", {}),
            ("1 FETCH (UID 20)", {}),
            ("3 FETCH (UID 15)", {}),
            ("1 FETCH (MODSEQ (4))", {}),
            ("1 EXPUNGE", {"numbers_hold": True}),
            ("1 EXPUNGE", {"qresync": True}),
            ("VANISHED 10", {}),
            ("VANISHED 15", {"qresync": True}),
            ("VANISHED 10", {"qresync": True, "numbers_hold": True}),
        ):
            with self.subTest(line), self.assertRaises(Contradiction):
                self.view(line, **options)

    def test_a_resync_starts_at_the_highest_modseq_seen_unless_the_server_names_another(self):
        for text, wanted in (("OK done", 5), ("OK [HIGHESTMODSEQ 3] done", 3)):
            view = self.view()
            view.conclude(text)
            self.assertEqual(view.synced_to, wanted)


class Rules(unittest.TestCase):
    def assert_finds(self, kinds, *history, outages=()):
        found = {kind for kind, _ in checker.check(history, outages)}
        self.assertEqual(found - {"error on a surviving node"}, set(kinds))

    def test_mirrors(self):
        save = at(0, Save, subjects=("mail-1",))
        for kinds, messages in (
            ([], [(1, "mail-1", ())]),
            (["lost or stale"], []),
            (["wrong flags"], [(1, "mail-1", ("\\Seen",))]),
        ):
            self.assert_finds(kinds, save, at(1, Reflection, messages=messages))
        self.assert_finds(["mirror differs"], at(0, Confusion, promise="mirror differs"))

    def test_idlers(self):
        late = at(0, Ring, seconds=20, heard=True)
        self.assert_finds([], at(0, Ring, heard=True))
        self.assert_finds([], late, outages=[Outage(1, 1, 10)])
        self.assert_finds(["idler not told"], at(0, Ring))
        self.assert_finds(["idler not told"], late, outages=[Outage(2, 1, 10), Outage(1, 16, 19)])

    def test_highest_modseq(self):
        first = at(0, Highest, modseq=5)
        self.assert_finds([], first, at(0.2, Highest, modseq=4))
        self.assert_finds(["MODSEQ went back"], first, at(1, Highest, modseq=4))
        self.assert_finds(["MODSEQ went back"], at(0, Peek, states=[(5, 0)]), at(1, Highest, modseq=4))

    def test_races(self):
        def race(second, then):
            first = at(1, Swap, base=5, value=1, won=True, states=[(6, 1)])
            outcome = TRY_AGAIN if second is None else OK
            second = at(1, Swap, outcome=outcome, base=5, value=2, won=second)
            return at(0, Peek, states=[(5, 0)]), first, second, at(2, Peek, states=[then])

        self.assert_finds([], *race(False, (6, 1)))
        self.assert_finds([], *race(None, (6, 1)))
        self.assert_finds(["two winners"], *race(True, (6, 1)))
        self.assert_finds(["two winners", "stored over a change"], *race(None, (7, 2)))
        self.assert_finds(["two winners", "refused but stored"], *race(False, (7, 2)))
        self.assert_finds(["MODSEQ went back"], *race(False, (5, 0)))
        self.assert_finds(["one MODSEQ for two states"], *race(False, (6, 9)))
        self.assert_finds(["doubled", "stored over a change"], *race(False, (7, 1)))
        self.assert_finds(["no winner"], at(1, Swap, base=5, value=1, won=False))

    def test_folders(self):
        before, after = {"a": ["m", "n"], "a/x": []}, {"b": ["m", "n"], "b/x": []}
        steps = [at(0, Reshape, result=before), at(2, Reshape, outcome=TRY_AGAIN, result=after)]
        old, new = at(3, Names, seen=sorted(before)), at(4, Contents, seen=after)
        self.assert_finds([], *steps, old, new, at(1, Count, folder="a", seen=2))
        refused = at(2, Reshape, outcome=TRY_AGAIN, is_refused=True, result=after)
        self.assert_finds(["folders not whole"], steps[0], refused, new)
        self.assert_finds(["folders went back"], *steps, new, at(5, Names, seen=sorted(before)))
        for look in (
            at(3, Names, seen=["a/x", "b"]),
            at(1, Names, seen=[]),
            at(1, Names, seen=sorted(after)),
            at(1, Count, folder="a", seen=1),
            at(3, Contents, seen={**after, "b": ["m", "n", "m", "n"]}),
        ):
            self.assert_finds(["folders not whole"], *steps, look)

    def test_uids_of_a_name_that_came_back(self):
        first = at(0, Reshape, sightings=[("a", 7, 1, "m")])
        self.assert_finds([], first, at(1, Reshape, sightings=[("a", 8, 1, "n")]))
        self.assert_finds(["UID reused"], first, at(1, Reshape, sightings=[("a", 7, 1, "n")]))

    def test_usage(self):
        for kinds, resources in (
            ([], {"STORAGE": 5, "MESSAGE": 2}),
            (["wrong usage"], {"STORAGE": 6}),
            (["wrong usage"], {"STORAGE": 5, "MESSAGE": 3}),
        ):
            self.assert_finds(kinds, at(0, Usage, resources=resources, sizes=[2500, 2500]))

    def test_a_history_without_these_clients_is_vacuous(self):
        self.assertEqual(len(checks.check_not_vacuous([])), len(checks.KINDS_OF_RECORD) + 5)

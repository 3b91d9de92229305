"""The archive on stores that refuse some requests or lack some calls, and beside other programs' entries."""

import os
import time
from pathlib import Path

from harness.archive import ArchiveCase
from harness.cluster import candor
from harness.faulty_bucket import FaultyBucket
from harness.system import wait_until


class Stores(ArchiveCase):
    def begin(self):
        self.start(databases=1, users=2)
        self.deliver(self.users())
        self.await_flush()

    def await_flush(self):
        wait_until(lambda: self.cluster.command("archive flush").returncode == 0, "a flush to succeed", 60)

    def problem(self):
        databases = self.cluster.living().status()["archive"]["databases"]
        return (databases[0]["problem"] or "") if databases else "no copy uploads"

    def await_problem(self, words):
        wait_until(lambda: words in self.problem(), f"the status to say {words!r}", 60)

    def assert_restores(self):
        self.await_flush()
        expected = self.all_mail()
        self.cluster.stop()
        restored = self.restore("restored")
        self.assertEqual(self.all_mail(restored), expected)

    def discard_after_a_restore(self, litter):
        """The first cluster's history goes, whatever `litter` has left in it, and the second can still be restored."""
        (history,) = (it.parent.name for it in self.archive.path.glob("*/db0"))
        expected = self.all_mail()
        self.await_flush()
        self.cluster.stop()
        litter(self.archive.path / history)
        self.cluster = self.restore("second", archive=self.archive.url, archive_key=self.key)
        self.assertEqual(self.all_mail(), expected)
        self.cluster.command("database confirm-accounts", "--all").check_returncode()
        self.await_flush()
        discarded = self.cluster.command("archive discard", history, "--accept-data-loss", seconds=120)
        self.assertIn("no remnants", discarded.stdout, discarded.stderr)
        self.assertEqual([it for it in self.archive.objects(history) if "/log/0" in str(it) and it.stat().st_size], [])
        self.assert_restores()


class InAFolder(Stores):
    def test_other_programs_entries_hold_nothing_up_and_are_left_alone(self):
        entries = []

        def litter(history):
            for folder in [history.parent, history, *(it for it in history.rglob("*") if it.is_dir())]:
                entries.extend(folder / it for it in (".DS_Store", "Icon\r", os.fsdecode(b"caf\xe9"), "Notes#1"))
                entries.append(folder / "@eaDir/log")
                (folder / "@eaDir").mkdir()
                (folder / "Here").symlink_to(".")
            for entry in entries:
                entry.touch()

        self.begin()
        self.discard_after_a_restore(litter)
        self.assertEqual([it for it in entries if not it.exists()], [])


class InABucket(Stores):
    place = FaultyBucket

    def test_other_programs_keys_hold_nothing_up_and_no_call_for_many_objects_is_needed(self):
        self.archive.foreign_keys = ["/a", "../b", "c&#x1;", "Icon&#13;", ".keep", "logs/"]
        self.archive.lacks = lambda method, *_: method == "POST"
        self.begin()
        self.discard_after_a_restore(lambda _: None)

    def test_marks_that_are_refused_show_in_the_status_until_they_are_taken_again(self):
        self.begin()
        self.archive.lacks = lambda method, target, _: method == "PUT" and "/marks/" in target
        self.await_problem("its marks cannot be saved")
        self.assertFalse(self.cluster.command("status").stdout.startswith("OK"))
        self.archive.lacks = lambda *_: False
        wait_until(lambda: not self.problem(), "the problem to end")

    def test_a_store_that_sends_ranges_with_the_wrong_status_can_be_restored_from(self):
        self.archive.ranges = "mislabel"
        self.begin()
        self.assert_restores()

    def test_a_store_that_comes_to_ignore_ranges_shows_in_the_status_and_fails_a_flush(self):
        self.begin()
        self.archive.ranges = "ignore"
        self.cluster.stop()
        self.cluster.start()
        self.deliver(self.users())
        self.await_problem("not parts of them")
        self.assertEqual(self.cluster.command("archive flush").returncode, 1)
        self.archive.ranges = "serve"
        wait_until(lambda: not self.problem(), "the problem to end")

    def test_no_archive_is_begun_on_a_store_that_lacks_a_call(self):
        self.archive.ranges = "ignore"
        self.start(databases=1, users=2)
        config = next(Path(self.cluster.dir).glob("node1/*.toml"))
        for call in ("GetObject with a range", "DeleteObject"):
            self.assertIn(call, self.cluster.command("archive begin").stderr)
            self.assertRegex(candor("doctor", "--config", config).stdout, f"FAILED +archive.*{call}")
            self.archive.lacks = lambda it, *_: it == "DELETE"
            self.archive.ranges = "serve"
        self.archive.lacks = lambda *_: False
        self.await_flush()

    def test_a_flush_ends_though_the_store_loses_all_log_that_it_takes(self):
        self.begin()
        self.archive.loses = "/log/"
        self.deliver(self.users())
        self.assertIn("keeps losing", self.cluster.command("archive flush").stderr)
        self.archive.loses = None
        self.assert_restores()


class NewUploader(ArchiveCase):
    place = FaultyBucket

    def test_its_lag_counts_from_what_the_last_one_uploaded_while_the_store_is_away(self):
        self.start(databases=1, users=2).wait_healthy()
        self.deliver(self.users())
        time.sleep(3)
        began = time.monotonic()
        self.deliver(self.users())
        self.flush()
        # The other copies hear of an upload within 5 s, and nothing shows that they have. This is two such periods.
        time.sleep(11)
        self.archive.lacks = lambda *_: True
        other = self.cluster.others(self.cluster.node(self.cluster.databases()[0]["active"]))[0]
        self.cluster.switch_over(0, other)
        wait_until(lambda: self.archive.faults, "a refusal")
        for _ in range(10):
            lag_ms = other.admin("GET", "/v1/overview")["archive"]["lag_ms"]
            self.assertLess(lag_ms / 1000, time.monotonic() - began)

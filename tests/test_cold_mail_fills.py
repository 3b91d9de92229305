"""An archive counts as having the cold mail only on proof. Without one a flush fails, and a restore says so."""

import re
import shutil
import subprocess
from typing import Any

from harness.archive import moment
from harness.cluster import CANDOR, address, candor
from harness.cold import ColdCase, config_of, empty, objects_of, stop
from harness.system import wait_until
from test_cold_mail_refills import refuse

ANN = address(0)
WARNING = "MAY LACK COLD MAIL"


class Fills(ColdCase):
    def start_idle(self, **options: Any) -> None:
        self.start(**{"databases": 1, "users": 1, **options}).wait_healthy()
        self.await_first_checks()

    def cool_mail_that_is_slow_to_copy(self, count: int = 8, size: int = 1_000_000) -> None:
        self.deliver([ANN], count, size)
        self.cool(self.sent)
        self.restart(self.cluster.nodes, mib_per_second=1)

    def await_flush(self) -> None:
        wait_until(lambda: self.cluster.command("archive flush", seconds=120).returncode == 0, "a flush", 120)

    def assert_first_flush_finds_all(self) -> None:
        self.await_flush()
        self.assertEqual(len(objects_of(self.archive)), self.sent)
        self.assertNotIn(WARNING, self.verify_directly())

    def await_pages(self) -> None:
        def is_restorable() -> bool:
            return all(it["is_restorable"] for it in self.cluster.living().status()["archive"]["databases"])

        wait_until(lambda: list(self.archive.path.glob("*/db0/*")) and is_restorable(), "the pages")

    def verify_directly(self) -> str:
        return candor("archive", "verify", "--from", self.archive.url, "--archive-key", self.key).stdout

    def restore_says(self, name: str, *arguments: str) -> str:
        done = self.try_restore(name, "--archive-key", self.key, *arguments)
        self.assertEqual(done.returncode, 0, done.stderr)
        return done.stdout

    def test_a_flush_waits_for_mail_that_a_growth_moves_amid_the_filling(self) -> None:
        self.start_idle()
        self.cool_mail_that_is_slow_to_copy(150, 100_000)
        self.begin_anew()
        self.succeed("database grow", "--to", 2)
        self.assertEqual(self.cluster.database_of(ANN), 1)
        self.assert_first_flush_finds_all()

    def test_a_flush_does_not_trust_the_count_in_a_backup_of_the_archive(self) -> None:
        self.start_idle()
        self.flush()
        self.cluster.stop()
        shutil.copytree(self.archive.path, self.folder / "backup")
        self.cluster.start()
        self.cool_mail_that_is_slow_to_copy()
        for node in self.cluster.nodes:
            stop(node)
        shutil.rmtree(self.archive.path)
        (self.folder / "backup").rename(self.archive.path)
        for node in self.cluster.nodes:
            node.start()
        wait_until(lambda: self.cluster.command("archive resume").returncode == 0, "the resumption")
        self.assert_first_flush_finds_all()

    def test_a_flush_waits_while_objects_that_the_archive_has_lost_are_mended(self) -> None:
        self.start_idle()
        self.cool_mail_that_is_slow_to_copy()
        empty(self.archive)
        with subprocess.Popen([CANDOR, "cold", "verify", "--dir", self.cluster.dir]) as verifying:
            wait_until(lambda: objects_of(self.archive), "the first mended object")
            self.assert_first_flush_finds_all()
        self.assertEqual(verifying.returncode, 0)

    def test_without_the_settings_the_old_archive_counts_and_a_new_one_does_not(self) -> None:
        self.start_idle(databases=4)
        self.deliver([ANN], 2, 150_000)
        self.cool(2)
        texts = {config_of(it): config_of(it).read_text() for it in self.cluster.nodes}
        for path, text in texts.items():
            path.write_text(re.sub(r"(?ms)^\[cold\]\n.*?(?=^\[|\Z)", "", text))
        self.restart(self.cluster.nodes)
        self.flush()
        wait_until(lambda: all("cold" in it.status() for it in self.cluster.nodes), "every node to know")
        self.begin_anew()
        refused = self.cluster.command("archive flush", seconds=120)
        self.assertEqual((refused.returncode, "put [cold] back" in refused.stderr), (1, True), refused)
        self.assertIn("NO COLD STORE", self.cluster.command("status").stdout)
        self.assertIn(WARNING, self.verify_directly())
        for path, text in texts.items():
            path.write_text(text)
        self.restart(self.cluster.nodes)
        self.assert_first_flush_finds_all()

    def test_a_restore_warns_if_the_cold_store_was_away_since_the_archive_was_begun(self) -> None:
        self.start_idle()
        self.deliver([ANN], 2, 150_000)
        self.cool(2)
        self.store.cut_off()
        self.begin_anew()
        self.await_pages()
        wait_until(lambda: WARNING in self.verify_directly(), "the archive's note")
        self.cluster.destroy()
        self.assertIn(WARNING, self.restore_says("noted"))
        # As if the cluster had died before its first note.
        shutil.rmtree(self.archive.path / "cold-walks")
        self.assertIn(WARNING, self.restore_says("unnoted"))

    def test_a_restore_warns_for_just_the_times_before_the_archive_was_filled(self) -> None:
        self.start_idle()
        self.deliver([ANN], 2, 150_000)
        self.cool(2)
        self.cluster.stop()
        keys = objects_of(self.archive)
        shutil.rmtree(self.archive.path)
        refuse(self.archive, keys)
        self.cluster.start()
        self.succeed("archive begin", "--anew")
        self.await_pages()
        unfilled = moment()
        session = self.cluster.living().imap(ANN)
        for command in ("SELECT INBOX", r"STORE 1:* +FLAGS (\Deleted)", "EXPUNGE"):
            session.ok(command)
        self.await_flush()
        filled = moment()
        self.deliver([ANN])
        self.flush()
        self.assertIn(WARNING, self.restore_says("unfilled", "--at", unfilled))
        self.assertNotIn(WARNING, self.restore_says("filled", "--at", filled))

    def test_an_archive_that_has_had_all_cold_mail_stays_filled_through_a_growth(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        self.deliver([ANN], 2, 150_000)
        self.cool(2)
        self.flush()
        before = moment()
        # So no check can end.
        self.store.cut_off()
        self.succeed("database grow", "--to", 2)
        self.flush()
        self.assertNotIn(WARNING, self.restore_says("before", "--at", before) + self.verify_directly())

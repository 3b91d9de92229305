"""No UIDVALIDITY is shown that a later one could not be kept above."""

import contextlib
import re
import time
from collections.abc import Callable
from pathlib import Path

from harness.accounts import AccountSteps, maildir
from harness.archive import ArchiveCase
from harness.case import ClusterCase
from harness.cluster import Node, address
from harness.system import in_parallel, wait_until

ANN, BOB, NEW = address(0), address(1), "new@example.test"
HIGHEST_COVERED = 3 << 30
AHEAD_OF_THE_CLOCK = 3_000_000_000


class Reservations(AccountSteps, ClusterCase):
    uses_etcd = True

    def test_the_129th_new_folder_waits_for_etcd_and_mail_does_not(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        session = self.enterContext(contextlib.closing(self.cluster.living().imap(ANN)))
        self.etcd.kill()
        for number in range(128):
            session.ok(f"CREATE Work{number}")
        refused = session.run("CREATE More")
        self.assertEqual(refused.status, "NO", refused)
        self.send(ANN, "meanwhile")
        self.assertEqual(session.status("INBOX")["MESSAGES"], 1)
        self.etcd.start()
        wait_until(lambda: session.run("CREATE More").status == "OK", "the folder")
        self.assertEqual(self.validity(ANN, "More"), self.validity(ANN, "Work127") + 1)
        for number in range(200):
            session.ok(f"CREATE More/{number}")
        session.ok("RENAME More Most")

    def test_a_new_account_takes_mail_without_etcd_and_shows_no_folder_until_that_is_back(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        self.etcd.kill()
        self.add_account(NEW)
        self.send(NEW, "meanwhile")
        self.assertRaisesRegex(Exception, "UNAVAILABLE", self.validity, NEW)
        self.validity(ANN)
        self.etcd.start()
        wait_until(lambda: self.cluster.living().status()["coordinator_reachable"], "etcd")
        with contextlib.closing(self.cluster.living().imap(NEW)) as session:
            self.assertEqual(session.status("INBOX")["MESSAGES"], 1)

    def test_the_database_waits_if_every_disk_forgets_an_account_that_has_been_seen(self) -> None:
        self.assert_waits_if_every_disk_forgets(lambda: (self.add_account(NEW), self.validity(NEW)))

    def test_so_it_does_if_they_forget_a_rename(self) -> None:
        self.assert_waits_if_every_disk_forgets(lambda: self.order("user rename", ANN, NEW))

    def test_so_it_does_if_they_forget_a_lockout(self) -> None:
        self.assert_waits_if_every_disk_forgets(lambda: self.order("user suspend", ANN))

    def test_a_rename_outranks_a_holder_that_every_disk_and_etcd_have_forgotten(self) -> None:
        self.start(databases=1, users=2).wait_healthy()
        backup = self.etcd.back_up()
        before = self.copy_disks()
        self.forget_a_holder(before)
        self.etcd.restore(backup)
        in_parallel(lambda node: node.start(), self.cluster.nodes)
        self.assert_a_rename_outranks_it()

    def test_so_it_does_if_the_nodes_start_before_etcd_whose_own_files_went_back(self) -> None:
        self.start(databases=1, users=2).wait_healthy()
        wait_until(lambda: "complete_during" in "".join(self.etcd.contents().values()), "the record's renewal")
        # What an earlier process has seen of etcd must not pass for having watched it.
        seen = [node.data / "etcd-seen" for node in self.cluster.nodes]
        wait_until(lambda: all(it.exists() and re.search(rb'"nonce":\d', it.read_bytes()) for it in seen), "etcd-seen")
        before = self.copy_disks()
        backup = self.etcd.copy_files()
        self.forget_a_holder(before)
        in_parallel(lambda node: node.start(), self.cluster.nodes)
        wait_until(lambda: all(node.answers() for node in self.cluster.nodes), "the nodes")
        # They look four times a second at what they know of etcd.
        time.sleep(1)
        self.etcd.put_files_back(backup, is_hidden=False)
        self.assert_a_rename_outranks_it()

    def test_so_it_does_if_that_holder_had_migrated_values_far_ahead_of_the_clock(self) -> None:
        self.migrate_ahead_of_the_clock()
        self.assert_outranks_a_forgotten_rename()

    def test_so_it_does_if_the_forgotten_rename_followed_a_power_cut(self) -> None:
        self.migrate_ahead_of_the_clock()
        wait_until(lambda: "complete_during" in "".join(self.etcd.contents().values()), "the record's renewal")
        in_parallel(lambda it: it.kill(), [*self.cluster.nodes, self.etcd])
        self.etcd.start()
        in_parallel(lambda node: node.start(), self.cluster.nodes)
        self.cluster.wait_healthy()
        wait_until(lambda: "forgotten_validities" in "".join(self.etcd.contents().values()), "the first bound")
        self.assert_outranks_a_forgotten_rename()

    def migrate_ahead_of_the_clock(self) -> None:
        self.start(databases=1, users=2).wait_healthy()
        self.order("migrate", BOB, "--from", maildir(self.folder / "source", AHEAD_OF_THE_CLOCK, "migrated"))
        self.own = AHEAD_OF_THE_CLOCK

    def assert_outranks_a_forgotten_rename(self) -> None:
        backup = self.etcd.back_up()
        before = self.copy_disks()
        self.order("user rename", BOB, NEW)
        self.forget_folders(before)
        self.etcd.restore(backup)
        in_parallel(lambda node: node.start(), self.cluster.nodes)
        self.assert_a_rename_outranks_it()

    def copy_disks(self) -> dict[Node, Path]:
        self.cluster.checkpoint()
        return {node: node.copy_disk(self.folder / f"before-{node.id}") for node in self.cluster.nodes}

    def forget_a_holder(self, before: dict[Node, Path]) -> None:
        self.own = self.validity(BOB)
        self.add_account(NEW)
        wait_until(lambda: self.login_result(NEW) == "OK", "etcd's note of the account")
        self.forget_folders(before)

    def forget_folders(self, before: dict[Node, Path]) -> None:
        with contextlib.closing(self.cluster.living().imap(NEW)) as session:
            for number in range(300):
                session.ok(f"CREATE Work{number}")
        self.highest = self.validity(NEW, "Work299")
        in_parallel(lambda it: it.kill(), [*self.cluster.nodes, self.etcd])
        for node, disk in before.items():
            node.replace_disk(disk)

    def assert_a_rename_outranks_it(self) -> None:
        self.cluster.wait_healthy()
        self.order("user rename", ANN, NEW)
        self.assertGreater(self.validity(NEW), self.highest)
        self.assertEqual(self.validity(BOB), self.own)

    def test_a_rename_keeps_its_values_unless_the_nodes_and_etcd_were_down_together(self) -> None:
        self.start(databases=1, users=2).wait_healthy()
        own = self.validity(ANN)
        for crashed, old, new in (([], ANN, NEW), ([self.etcd], BOB, "later@example.test")):
            in_parallel(lambda it: it.kill(), [*crashed, *self.cluster.nodes])
            for it in crashed:
                it.start()
            in_parallel(lambda node: node.start(), self.cluster.nodes)
            self.cluster.wait_healthy()
            self.order("user rename", old, new)
            self.assertEqual(self.validity(new) > own, bool(crashed))

    def test_no_name_is_taken_before_etcd_has_noted_its_claim(self) -> None:
        self.start(databases=1, users=2).wait_healthy()
        self.order("user rename", BOB, "first@example.test")
        self.etcd.kill()
        self.assertIn("needs etcd", self.refusal("user rename", ANN, NEW))
        self.assertEqual(self.login_result(ANN), "OK")
        self.assertNotEqual(self.login_result(NEW), "OK")

    def assert_waits_if_every_disk_forgets(self, work: Callable[[], object]) -> None:
        self.start(databases=1, users=1).wait_healthy()
        # etcd notes commits by itself too, but after this one not for some seconds.
        self.send(ANN, "noted")
        self.cluster.checkpoint()
        before = {node: node.copy_disk(self.folder / f"before-{node.id}") for node in self.cluster.nodes}
        work()
        in_parallel(lambda node: node.kill(), self.cluster.nodes)
        for node, disk in before.items():
            node.replace_disk(disk)
        in_parallel(lambda node: node.start(), self.cluster.nodes)
        wait_until(lambda: "lost committed log" in str(self.cluster.databases()[0].get("reason")), "it to wait", 30)


class Migrations(AccountSteps, ClusterCase):
    def test_a_value_that_no_mark_covers_is_refused_or_replaced(self) -> None:
        self.start(databases=1, users=2).wait_healthy()
        self.order("migrate", BOB, "--from", maildir(self.folder / "covered", HIGHEST_COVERED, "covered"))
        self.assertEqual(self.validity(BOB), HIGHEST_COVERED)

        source, before = maildir(self.folder / "high", HIGHEST_COVERED + 1, "high"), self.validity(ANN)
        for options in (["--dry-run"], []):
            self.assertIn("--renumber-high-validities", self.refusal("migrate", ANN, "--from", source, *options))
        self.assertEqual(self.validity(ANN), before)
        self.assertIn("too high to be kept", self.order("migrate", ANN, "--from", source, "--renumber-high-validities"))
        fresh = self.validity(ANN)
        self.assertTrue(before < fresh <= HIGHEST_COVERED, fresh)
        self.order("migrate", ANN, "--from", source, "--final")
        self.assertEqual(self.validity(ANN), fresh)

    def test_a_dry_run_tells_that_pop3_would_wait_for_a_statement(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        folder = self.folder / "source"
        dry_run = ("migrate", ANN, "--dry-run", "--from", maildir(folder, 7, "marked"))
        self.assertNotIn("POP3", self.order(*dry_run))
        (folder / "dovecot-keywords").write_text("0 Popped\n")
        (folder / "cur/1.source:2,").rename(folder / "cur/1.source:2,a")
        self.assertIn("POP3 would refuse this account", self.order(*dry_run))
        self.assertNotIn("POP3", self.order(*dry_run, "--pop3-hid-nothing"))


class WithoutArchive(ArchiveCase):
    def test_a_migration_says_that_the_archive_does_not_take_its_mark(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        self.flush()
        self.archive.cut_off()
        source = maildir(self.folder / "source", 7, "mail")
        # The command tries for a minute.
        done = self.cluster.command("migrate", ANN, "--from", source, seconds=120)
        self.assertEqual(done.returncode, 1)
        self.assertIn("a restore would not know of this migration's UIDVALIDITYs", done.stdout)

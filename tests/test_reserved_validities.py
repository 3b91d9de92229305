"""No UIDVALIDITY is shown that a later one could not be kept above."""

import contextlib

from harness.accounts import AccountSteps, maildir
from harness.archive import ArchiveCase
from harness.case import ClusterCase
from harness.cluster import address
from harness.system import wait_until

ANN, BOB = address(0), address(1)
HIGHEST_COVERED = 3 << 30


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


class Migrations(AccountSteps, ClusterCase):
    def test_a_value_that_no_mark_covers_is_kept_only_on_the_operators_word(self) -> None:
        self.start(databases=1, users=2).wait_healthy()
        self.order("migrate", BOB, "--from", maildir(self.folder / "covered", HIGHEST_COVERED, "covered"))
        self.assertEqual(self.validity(BOB), HIGHEST_COVERED)

        source, before = maildir(self.folder / "high", HIGHEST_COVERED + 1, "high"), self.validity(ANN)
        for options in (["--dry-run"], []):
            self.assertIn("--accept-high-validities", self.refusal("migrate", ANN, "--from", source, *options))
        self.assertEqual(self.validity(ANN), before)
        self.order("migrate", ANN, "--from", source, "--accept-high-validities")
        self.order("migrate", ANN, "--from", source, "--final")
        self.assertEqual(self.validity(ANN), HIGHEST_COVERED + 1)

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

"""A dry run tells what a pass would, and neither is silent about a doubt."""

import test_migration_reports
from harness import mail


class Foresight(test_migration_reports.Moving):
    def source(self, *uids, uid_next=4):
        maildir = self.folder / f"Maildir-{'-'.join(map(str, uids))}"
        (maildir / "cur").mkdir(parents=True, exist_ok=True)
        (maildir / "dovecot-uidlist").write_text(f"3 V7 N{uid_next}\n" + "".join(f"{it} :m{it}\n" for it in uids))
        for uid in uids:
            (maildir / f"cur/m{uid}:2,").write_bytes(mail.message(uid))
        return maildir

    def test_a_dry_run_fails_where_a_pass_would(self):
        self.assertEqual(self.migrate(self.source(1, 3)), (0, "identical"))
        for refused in (self.source(), self.source(1, 2, 3), self.source(1, uid_next=2)):
            self.assertEqual(self.migrate(refused, "--dry-run"), (1, "failed"), refused)
        self.assertEqual(self.migrate(self.source(3), "--dry-run"), (0, "identical"))
        self.assertEqual(self.migrate(self.source(1, 3), "--final"), (0, "identical"))
        self.assertEqual(self.migrate(self.source(3), "--dry-run"), (1, "failed"))

    def test_a_link_to_a_script_under_another_name_is_reported(self):
        home = self.folder / "home"
        (home / "sieve").mkdir(parents=True)
        (home / "sieve/rules.sieve").write_text("keep;")
        (home / "active.sieve").symlink_to("sieve/rules.sieve")
        self.assertEqual(self.migrate(self.source(1), "--scripts-from", f"home:{home}"), (1, "incomplete"))

    def test_a_nul_is_no_difference_from_what_imap_sends_for_it(self):
        maildir = self.source(1)
        for byte in (b"\x80", b"\0"):
            (maildir / "cur/m1:2,").write_bytes(b"Subject: a\r\n\r\n" + byte)
            self.assertEqual(self.migrate(maildir, "--compare-content"), (0, "identical"))

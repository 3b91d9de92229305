"""Mail that POP3 had deleted before a migration stays out of POP3 when it is restored under new UIDs."""

import contextlib

from harness import mail
from harness.accounts import AccountSteps, maildir
from harness.archive import ArchiveCase, moment
from harness.cluster import address
from harness.pop3 import Pop3

USER = address(0)


class Restored(AccountSteps, ArchiveCase):
    def setUp(self):
        super().setUp()
        self.start(databases=1, users=1)
        source = self.folder / "source"
        url = maildir(source, 1_700_000_000, "offered")
        (source / "cur/2.source:2,a").write_bytes(mail.message("withheld", 3000))
        (source / "cur/3.source:2,b").write_bytes(mail.message("offered, though it has a keyword", 4000))
        (source / "dovecot-keywords").write_text("0 $Fetched\n1 Work\n")
        (source / "dovecot-uidlist").write_text("3 V1700000000 N4\n1 :1.source\n2 :2.source\n3 :3.source\n")
        self.order("migrate", USER, "--from", url, "--final", "--pop3-deleted-flag", "$Fetched")
        self.offered, self.before = self.sizes(), moment()
        self.assertEqual(len(self.offered), 2)

    def sizes(self):
        with contextlib.closing(Pop3(self.cluster.living().entry["pop3"], USER)) as session:
            count = int(session.run("STAT").split()[1])
            return sorted(session.run(f"LIST {it + 1}").split()[2] for it in range(count))

    def assert_restores_all_and_offers_the_same(self):
        self.assertIn("put back 3 messages", self.cluster.command("user restore", USER, "--at", self.before).stdout)
        self.assertEqual(self.sizes(), self.offered)

    def test_after_the_account_was_deleted(self):
        self.order("user delete", USER)
        self.assertIn("no such account at that time", self.refusal("user restore", USER, "--at", moment()))
        self.assert_restores_all_and_offers_the_same()

    def test_after_its_mail_was_expunged(self):
        with contextlib.closing(self.cluster.living().imap(USER)) as session:
            for command in ("SELECT INBOX", r"STORE 1:* +FLAGS (\Deleted)", "EXPUNGE"):
                session.ok(command)
        self.assert_restores_all_and_offers_the_same()

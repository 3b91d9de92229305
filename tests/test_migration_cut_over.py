"""Only a whole account is cut over, and after that a pass takes nothing from it."""

import test_migration_reports
from harness import mail
from harness.moving import names
from test_migration_reports import USER


class CutOver(test_migration_reports.Moving):
    def flags(self, folder):
        session = self.node.imap(USER)
        session.ok(f"EXAMINE {folder}")
        return [set(it["FLAGS"]) for it in session.ok("FETCH 1:* FLAGS").fetched()]

    def test_a_purge_that_has_only_marked_its_mail_marks_none_here(self):
        dovecot = self.dovecot()
        old = dovecot.imap(USER)
        for number in range(2):
            old.ok(r"APPEND INBOX (\Answered Kept)", mail.message(number))
        self.assertEqual(self.migrate(dovecot, "--final"), (0, "identical"))
        for command in ("SELECT INBOX", r"STORE 1 FLAGS (\Deleted)", r"STORE 2 +FLAGS (\Seen)"):
            old.ok(command)
        self.assertEqual(self.migrate(dovecot), (1, "failed"))
        self.assertEqual(self.flags("INBOX"), [{"\\Answered", "Kept"}, {"\\Answered", "Kept", "\\Seen"}])

        here = self.node.imap(USER)
        for command in ("SELECT INBOX", r"STORE 2 +FLAGS (\Draft)"):
            here.ok(command)
        self.assertEqual(self.migrate(dovecot, "--replace"), (1, "failed"))
        self.assertEqual(self.flags("INBOX")[0], {"\\Answered", "Kept"})
        self.assertEqual(self.migrate(dovecot, "--replace", "--allow-deletions"), (0, "identical"))
        self.assertEqual(self.flags("INBOX")[0], {"\\Deleted"})

    def test_a_later_pass_gives_uses_and_subscriptions_only_to_new_folders(self):
        dovecot = self.dovecot(namespace="mailbox Bin {\n special_use = \\Trash\n}")
        old = dovecot.imap(USER)
        for command in ("CREATE Bin", "SUBSCRIBE Bin"):
            old.ok(command)
        self.assertEqual(self.migrate(dovecot, "--final"), (0, "identical"))
        self.node.imap(USER).ok("UNSUBSCRIBE Bin")
        self.cluster.command("user special-use", USER, "Bin", "archive").check_returncode()
        for command in ("CREATE Late", "SUBSCRIBE Late"):
            old.ok(command)
        self.migrate(dovecot)
        here = self.node.imap(USER)
        self.assertEqual([it[0] for it in names(here, "LSUB")], ["Late"])
        self.assertIn("\\Archive", {it[0]: it[2] for it in names(here, "LIST")}["Bin"])

    def test_mail_that_a_purge_has_marked_can_be_put_back_though_no_pass_was_final(self):
        dovecot = self.dovecot()
        old = dovecot.imap(USER)
        old.ok("APPEND INBOX", mail.message("only copy"))
        self.migrate(dovecot)
        for command in ("SELECT INBOX", r"STORE 1 +FLAGS (\Deleted)"):
            old.ok(command)
        old.ok(r"APPEND INBOX (\Deleted)", mail.message("came late"))
        self.assertEqual((self.migrate(dovecot), self.report["hidden"]), ((0, "identical"), 2))
        here = self.node.imap(USER)
        for command in ("SELECT INBOX", "CLOSE"):
            here.ok(command)
        self.cluster.command("user unhide", USER)
        self.assertEqual(list(here.bodies().values()), [mail.message("only copy"), mail.message("came late")])

    def test_so_can_marked_mail_in_a_folder_that_was_empty_or_missing(self):
        dovecot = self.dovecot()
        old = dovecot.imap(USER)
        self.migrate(dovecot)
        old.ok("CREATE Late")
        for folder in ("INBOX", "Late"):
            old.ok(rf"APPEND {folder} (\Deleted)", mail.message(folder))
        self.assertEqual(self.migrate(dovecot), (0, "identical"))
        here = self.node.imap(USER)
        for command in ("SELECT INBOX", "CLOSE", "SELECT Late", "CLOSE"):
            here.ok(command)
        self.assertIn("put back: 2,", self.cluster.command("user unhide", USER).stdout)

    def incomplete_maildir(self):
        maildir = self.folder / "Maildir"
        for directory in ("cur", ".Unmounted"):
            (maildir / directory).mkdir(parents=True)
        (maildir / "dovecot-uidlist").write_text("3 V7 N3\n1 :a\n2 :b\n")
        for name in "ab":
            (maildir / f"cur/{name}:2,").write_bytes(mail.message(name))
        return maildir

    def pass_after_an_expunge(self, maildir):
        (maildir / ".Unmounted").rmdir()
        (maildir / "cur/a:2,").unlink()
        return self.migrate(maildir), len(self.flags("INBOX"))

    def test_an_incomplete_final_pass_leaves_the_account_a_mirror(self):
        maildir = self.incomplete_maildir()
        self.assertEqual(self.migrate(maildir, "--final"), (1, "incomplete"))
        self.assertEqual(self.pass_after_an_expunge(maildir), ((0, "identical"), 1))

    def test_an_operator_can_cut_an_incomplete_account_over(self):
        maildir = self.incomplete_maildir()
        self.assertEqual(self.migrate(maildir, "--final", "--accept-incomplete"), (1, "incomplete"))
        self.assertTrue(self.report["has_cut_over"])
        self.assertEqual(self.pass_after_an_expunge(maildir), ((1, "failed"), 2))

"""A migration destroys nothing: what its source no longer has is hidden, and can be put back."""

import test_hidden_mail_exits
import test_migration_reports
from harness import mail
from test_migration_reports import USER


class HiddenMail(test_migration_reports.Moving):
    def user(self, verb, *arguments):
        result = self.cluster.command(f"user {verb}", USER, *arguments)
        self.assertEqual(result.returncode, 0, result.stderr)
        return result.stdout

    def mail_here(self, *folders):
        session = self.cluster.living().imap(USER)
        return [list(session.bodies(folder).values()) for folder in folders]

    def test_a_partly_purged_source_is_put_back_after_a_failover(self):
        dovecot = self.dovecot()
        old, sent = dovecot.imap(USER), [mail.message(n, 3_000_000 if n == 1 else 2000 + n) for n in range(150)]
        old.ok("CREATE Bills/2026")
        for number, message in enumerate(sent):
            old.ok(f"APPEND {'INBOX' if number < 100 else 'Bills/2026'}", message)
        self.assertEqual(self.migrate(dovecot), (0, "identical"))
        for command in ("SELECT INBOX", r"STORE 1:70 +FLAGS (\Deleted)", "CLOSE", "DELETE Bills/2026"):
            old.ok(command)
        self.assertEqual((self.migrate(dovecot), self.report["hidden"]), ((0, "identical"), 120))
        self.assertEqual(self.mail_here("INBOX"), [sent[70:100]])
        self.assertRegex(self.user("hidden"), r'"Bills/2026": 50 messages .* 30 days.*\n"INBOX": 70 messages')

        self.cluster.node(self.cluster.databases()[0]["active"]).kill()
        self.assertIn("put back: 50,", self.user("unhide", "--folder", "Bills/2026"))
        self.assertIn("put back: 70,", self.user("unhide"))
        self.assertIn("put back: 0,", self.user("unhide"))
        wanted = [sent[70:100] + sent[:70], sent[100:]]
        self.assertEqual(self.mail_here("INBOX", "Bills/2026"), wanted)
        self.assertEqual(self.migrate(dovecot, "--replace", "--allow-deletions"), (1, "failed"))
        self.assertEqual(self.mail_here("INBOX", "Bills/2026"), wanted)

    def test_mail_that_was_moved_or_copied_afresh_is_not_put_back_twice(self):
        dovecot = self.dovecot()
        old, (moved, purged, kept) = dovecot.imap(USER), (mail.message(it) for it in "abc")
        for message in (moved, purged, kept):
            old.ok('APPEND INBOX "01-Jan-2020 00:00:00 +0000"', message)
        self.migrate(dovecot)
        for command in ("CREATE Done", "SELECT INBOX", "MOVE 1 Done", r"STORE 1 +FLAGS (\Deleted)", "CLOSE"):
            old.ok(command)
        here = self.node.imap(USER)
        here.ok("SELECT INBOX")
        here.ok(r"STORE 3 +FLAGS (\Flagged)")
        self.assertEqual((self.migrate(dovecot, "--replace"), self.report["hidden"]), ((0, "identical"), 3))
        self.assertIn("put back: 1, left hidden since the account has them: 2", self.user("unhide"))
        self.assertEqual(self.mail_here("INBOX", "Done"), [[kept, purged], [moved]])
        self.user("unhide", "--duplicates")
        self.assertEqual(self.mail_here("INBOX"), [[kept, purged, moved, kept]])

    def test_an_operator_cannot_destroy_it_early(self):
        test_hidden_mail_exits.migrate_and_hide(self)
        result = self.cluster.command("user hidden", USER, "--destroy")
        self.assertEqual((result.returncode, result.stdout.splitlines()[0]), (1, "destroyed: 0"), result)
        self.assertIn("put back: 2,", self.user("unhide"))

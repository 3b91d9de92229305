"""A migration says `identical` only if it is, and an export leaves apps no change to miss."""

import json

from harness import mail
from harness.case import ClusterCase
from harness.cluster import PASSWORD, address
from harness.dovecot import Dovecot

USER = address(0)
MAILDIR = "maildir:~/Maildir"


class Moving(ClusterCase):
    def setUp(self):
        super().setUp()
        self.node = self.start(users=2, databases=1).nodes[0]

    def dovecot(self, location=MAILDIR, **options):
        dovecot = Dovecot(self.folder, location=location, **options)
        self.addCleanup(dovecot.destroy)
        return dovecot.start()

    def maildir(self, dovecot):
        return dovecot.home / "users" / USER / "Maildir"

    def migrate(self, source, *arguments):
        """`source` is a Dovecot or a Maildir. Returns the exit code and the state, and keeps the report."""
        origin = f"imap://{source.address}" if isinstance(source, Dovecot) else f"maildir:{source}"
        arguments = [USER, "--from", origin, "--source-password", PASSWORD, "--json", *arguments]
        result = self.cluster.command("migrate", *arguments)
        self.assertTrue(result.stdout, result.stderr)
        self.report = json.loads(result.stdout)
        return result.returncode, self.report["state"]

    def export(self, dovecot):
        result = self.cluster.command("user export", USER, self.maildir(dovecot))
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
        dovecot.adopt(USER)
        return result.stdout


class Reports(Moving):
    def test_keywords_that_files_cannot_name_make_an_account_incomplete_until_a_pass_over_imap(self):
        dovecot, keywords = self.dovecot(), {f"k{number}" for number in range(30)}
        dovecot.imap(USER).ok(f"APPEND INBOX ({' '.join(keywords)})", mail.message("tagged"))
        self.assertEqual(self.migrate(self.maildir(dovecot), "--final"), (1, "incomplete"))
        self.assertEqual(self.migrate(dovecot, "--final"), (0, "identical"))
        session = self.node.imap(USER)
        session.ok("EXAMINE INBOX")
        self.assertEqual(set(session.ok("FETCH 1 FLAGS").fetched()[0]["FLAGS"]), keywords)

    def test_a_folder_that_the_source_cannot_open_stays_as_it_is_and_the_others_are_copied(self):
        dovecot = self.dovecot()
        old = dovecot.imap(USER)
        old.ok("CREATE Locked")
        old.ok("APPEND Locked", mail.message("locked"))
        self.assertEqual(self.migrate(dovecot), (0, "identical"))
        old.ok("APPEND INBOX", mail.message("open"))
        (self.maildir(dovecot) / ".Locked").chmod(0)
        self.addCleanup((self.maildir(dovecot) / ".Locked").chmod, 0o700)
        self.assertEqual(self.migrate(dovecot), (1, "incomplete"), self.report)
        self.assertEqual([len(self.node.imap(USER).bodies(it)) for it in ("INBOX", "Locked")], [1, 1])
        self.assertEqual(self.migrate(dovecot, "--exclude", "Locked"), (0, "identical"))

    def test_mail_whose_uids_are_unknown_is_renumbered(self):
        maildir = self.folder / "unnumbered"
        (maildir / "cur").mkdir(parents=True)
        (maildir / "cur/a:2,").write_bytes(mail.message("a"))
        self.assertEqual(self.migrate(maildir, "--final"), (0, "renumbered"))


class TheWayBack(Moving):
    def test_an_app_hears_from_dovecot_of_every_change_since_the_modseq_that_it_had_from_candor(self):
        here = self.node.imap(USER)
        here.ok("CREATE Empty")
        for number in range(4):
            here.ok("APPEND INBOX", mail.message(number))
        here.ok("SELECT INBOX (CONDSTORE)")
        for number in range(40):
            here.ok(f"STORE 4 FLAGS (k{number % 2})")
        opened = here.ok("SELECT INBOX")
        known = f"{opened.code('UIDVALIDITY')[0]} {opened.code('HIGHESTMODSEQ')[0]}"
        for command in (r"STORE 1 +FLAGS (\Flagged)", r"STORE 3 +FLAGS (\Deleted)", "EXPUNGE"):
            here.ok(command)

        def highest(session):
            return [int(session.ok(f"EXAMINE {it} (CONDSTORE)").code("HIGHESTMODSEQ")[0]) for it in ("INBOX", "Empty")]

        before, dovecot = highest(here), self.dovecot()
        self.export(dovecot)
        there = dovecot.imap(USER)
        for command in ("SELECT INBOX", r"STORE 2 +FLAGS (\Seen)", "UNSELECT"):
            there.ok(command)
        app = dovecot.imap(USER)
        app.ok("ENABLE QRESYNC")
        news = app.ok(f"EXAMINE INBOX (QRESYNC ({known}))")
        flags = {int(it["UID"]): set(it["FLAGS"]) for it in news.fetched()}
        self.assertEqual([flags.get(1), flags.get(2)], [{"\\Flagged"}, {"\\Seen"}])
        self.assertIn("(EARLIER) 3", str(news.lines("VANISHED")))
        for old, new in zip(before, highest(app), strict=True):
            self.assertGreaterEqual(new, old)
        self.assertNotRegex(dovecot.log.read_text(), "Error|Warning|Corrupt")

"""A POP3 client knows its mail again after a move either way, or the report says that it will not."""

import contextlib
import unittest

import test_migration_reports
from harness import mail
from harness.cluster import PASSWORD, address
from harness.pop3 import Pop3, dovecot_with_pop3
from test_migration_reports import MAILDIR, USER


def uidls(server, user=USER):
    with contextlib.closing(Pop3(server, user)) as session:
        return list(session.listing("UIDL").values())


class Uidls(test_migration_reports.Moving):
    def with_pop3(self, more):
        dovecot = dovecot_with_pop3(self.folder, location=MAILDIR, more=more)
        self.addCleanup(dovecot.destroy)
        return dovecot.start()

    def uidls_from(self, inbox, field):
        maildir = self.folder / "Maildir"
        (maildir / inbox / "cur").mkdir(parents=True)
        (maildir / inbox / "cur/17.old:2,S").write_bytes(mail.message("a"))
        (maildir / inbox / "dovecot-uidlist").write_text(f"3 V7 N2\n1 {field} :17.old\n")
        self.assertEqual(self.migrate(maildir), (0, "identical"))
        return uidls(self.node.entry["pop3"])

    def test_an_empty_field_stands_for_the_files_name(self):
        self.assertEqual(self.uidls_from("", "P"), ["17.old"])

    def test_an_inbox_may_have_a_directory_of_its_own(self):
        self.assertEqual(self.uidls_from(".INBOX", "Pknown"), ["known"])

    def test_mail_that_the_sources_pop3_hides_is_reported(self):
        dovecot = self.with_pop3("pop3_deleted_flag = Popped\n")
        for flags in ("(Popped)", "()"):
            dovecot.imap(USER).ok(f"APPEND INBOX {flags}", mail.message(flags))
        self.assertEqual(self.migrate(dovecot, "--uidls-from", f"pop3://{dovecot.pop3}"), (0, "identical"))
        self.assertIn("1 messages that INBOX has and POP3 does not list", self.report["left_out"][0])

    def test_mail_that_the_sources_pop3_hides_is_not_offered_again(self):
        dovecot = self.with_pop3("pop3_deleted_flag = Popped\n")
        for flags in ("(Popped Work)", "(Work)", "(Popped)"):
            dovecot.imap(USER).ok(f"APPEND INBOX {flags}", mail.message(flags))
        self.migrate(dovecot, "--uidls-from", f"pop3://{dovecot.pop3}", "--final")
        [offered] = uidls(dovecot.pop3)
        self.assertEqual(uidls(self.node.entry["pop3"]), [offered])

        # After the cut-over, what the source hides is no longer hidden here.
        old = dovecot.imap(USER)
        for command in ("SELECT INBOX", "STORE 2 +FLAGS (Popped Other)"):
            old.ok(command)
        self.migrate(dovecot, "--uidls-from", f"pop3://{dovecot.pop3}")
        self.assertEqual(uidls(self.node.entry["pop3"]), [offered])
        self.assertIn("POP3 clients will download them", str(self.report["left_out"]))
        self.assertIn("pop3_deleted_flag", self.cluster.command("user export", USER, self.folder / "out").stdout)
        self.cluster.command("migrate", address(1), "--from", f"maildir:{self.folder / 'out'}").check_returncode()
        self.assertEqual(uidls(self.node.entry["pop3"], address(1)), [offered])

        here = self.node.imap(USER)
        for command in ("SELECT INBOX", "STORE 3 -FLAGS (Popped)"):
            here.ok(command)
        self.assertEqual([int(it[:8], 16) for it in uidls(self.node.entry["pop3"])], [2, 3])

    def test_of_messages_with_equal_headers_only_those_that_the_source_offers_are_offered(self):
        dovecot = self.with_pop3("pop3_deleted_flag = Popped\npop3_uidl_format = UID%u-%v\n")
        for flags, body in (("Popped", "one"), ("Work", "two"), ("Popped", "twice"), ("", "twice")):
            dovecot.imap(USER).ok(f"APPEND INBOX ({flags})", f"Subject: same\r\n\r\n{body}\r\n".encode())
        self.assertEqual(self.migrate(dovecot, "--uidls-from", f"pop3://{dovecot.pop3}"), (0, "identical"))
        self.assertEqual(uidls(self.node.entry["pop3"]), uidls(dovecot.pop3))
        here = self.node.imap(USER)
        for command in ("SELECT INBOX", r"STORE 1,3 +FLAGS (\Deleted)", "EXPUNGE"):
            here.ok(command)
        self.assertEqual([it[:4] for it in uidls(self.node.entry["pop3"])], ["UID2", "UID4"])

    def test_messages_with_equal_headers_are_told_apart_beyond_a_very_long_line(self):
        dovecot = self.with_pop3("pop3_deleted_flag = Popped\npop3_uidl_format = UID%u-%v\n")
        for flags in ("Popped", "Work"):
            text = f"Subject: same\r\n\r\n{'.' * 2**20}\r\n{flags}\r\n"
            dovecot.imap(USER).ok(f"APPEND INBOX ({flags})", text.encode())
        self.assertEqual(self.migrate(dovecot, "--uidls-from", f"pop3://{dovecot.pop3}"), (0, "identical"))
        self.assertEqual(uidls(self.node.entry["pop3"]), uidls(dovecot.pop3))

    def assert_is_withheld(self, asks_pop3):
        dovecot = self.with_pop3("pop3_deleted_flag = Popped\n")
        for flags in ("(Popped)", "(Work)"):
            dovecot.imap(USER).ok(f"APPEND INBOX {flags}", mail.message(flags))
        options = ("--uidls-from", f"pop3://{dovecot.pop3}") if asks_pop3 else ()
        self.assertEqual(self.migrate(dovecot, *options), (0, "identical"))
        [offered] = uidls(dovecot.pop3)
        self.assertEqual(uidls(self.node.entry["pop3"]), [offered])

    def test_a_keywords_name_alone_withholds_nothing(self):
        dovecot = self.with_pop3("")
        dovecot.imap(USER).ok("APPEND INBOX ($POP3Deleted)", mail.message("offered"))
        self.assertEqual(self.migrate(dovecot), (0, "identical"))
        [offered] = uidls(dovecot.pop3)
        self.assertEqual(uidls(self.node.entry["pop3"]), [offered])

    def test_mail_stays_withheld_under_a_new_uidvalidity(self):
        self.assert_is_withheld(asks_pop3=True)
        name, [before] = "used@example.test", uidls(self.node.entry["pop3"])
        self.cluster.command("user export", USER, self.folder / "out").check_returncode()
        for command in (
            ("user add", name, "--password", PASSWORD),
            ("migrate", name, "--from", f"maildir:{self.folder / 'out'}"),
            ("user delete", name, "--yes"),
            ("user rename", USER, name),
        ):
            self.cluster.command(*command).check_returncode()
        after = uidls(self.node.entry["pop3"], name)
        self.assertEqual([(it[:8], it == before) for it in after], [(before[:8], False)])

    def test_other_mail_that_gets_a_withheld_uid_is_offered(self):
        for validity, keyword, count in ((7, "$POP3Deleted", 0), (8, "Work", 1)):
            maildir = self.folder / str(validity)
            (maildir / "cur").mkdir(parents=True)
            (maildir / "cur/17.old:2,a").write_bytes(mail.message(keyword))
            (maildir / "dovecot-keywords").write_text(f"0 {keyword}\n")
            (maildir / "dovecot-uidlist").write_text(f"3 V{validity} N2\n1 P00000001{validity:08x} :17.old\n")
            if count == 0:
                (maildir / "candor-pop3-withheld").write_text(f"1 {validity}\n1 \n")
            self.assertEqual(self.migrate(maildir, "--replace", "--allow-deletions")[0], 0)
            self.assertEqual(len(uidls(self.node.entry["pop3"])), count)

    @unittest.expectedFailure
    def test_mail_with_any_keyword_is_withheld_without_asking_pop3(self):
        self.assert_is_withheld(asks_pop3=False)

    def test_a_dovecot_with_another_format_serves_the_uidls_that_candor_gave(self):
        for number in range(4):
            self.node.imap(USER).ok("APPEND INBOX", mail.message(number))
        dovecot = self.with_pop3("pop3_uidl_format = UID%u-%v\n")
        self.export(dovecot)
        self.assertEqual(uidls(dovecot.pop3), uidls(self.node.entry["pop3"]))

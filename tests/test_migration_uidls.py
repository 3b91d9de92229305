"""A POP3 client knows its mail again after a move either way, or the report says that it will not."""

import contextlib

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

    def source_with_keywords(self, setting="pop3_deleted_flag = Popped\n"):
        dovecot = self.with_pop3(setting)
        for flags in ("(Popped)", "(Work)"):
            dovecot.imap(USER).ok(f"APPEND INBOX {flags}", mail.message(flags))
        return dovecot

    def assert_offers_what(self, dovecot, count):
        self.assertEqual(len(uidls(dovecot.pop3)), count)
        self.assertEqual(uidls(self.node.entry["pop3"]), uidls(dovecot.pop3))

    def assert_pop3_waits(self):
        self.assertTrue(self.report["is_pop3_undecided"])
        with contextlib.closing(Pop3(self.node.entry["pop3"])) as session:
            session.ok(f"USER {USER}")
            self.assertRegex(session.run(f"PASS {PASSWORD}"), r"^-ERR \[SYS/TEMP\].*candor user pop3")

    def test_pop3_waits_until_a_pass_names_the_keyword(self):
        dovecot = self.source_with_keywords()
        self.assertEqual(self.migrate(dovecot), (0, "identical"))
        self.assert_pop3_waits()
        self.assertEqual(len(self.node.imap(USER).bodies()), 2)
        self.assertEqual(self.migrate(dovecot, "--pop3-deleted-flag", "popped", "--final"), (0, "identical"))
        self.assert_offers_what(dovecot, 1)
        # What the cut-over has settled needs no option again.
        self.assertEqual(self.migrate(dovecot), (0, "identical"))
        self.assert_offers_what(dovecot, 1)

    def test_a_keywords_name_alone_withholds_nothing(self):
        dovecot = self.with_pop3("")
        dovecot.imap(USER).ok("APPEND INBOX ($POP3Deleted)", mail.message("offered"))
        self.assertEqual(self.migrate(dovecot), (0, "identical"))
        self.assert_pop3_waits()
        self.assertEqual(self.migrate(dovecot, "--pop3-hid-nothing"), (0, "identical"))
        self.assert_offers_what(dovecot, 1)

    def test_nothing_need_be_said_if_inbox_has_no_keyword(self):
        dovecot = self.with_pop3("pop3_deleted_flag = Popped\n")
        for command in ("CREATE Work", r"APPEND INBOX (\Seen)", "APPEND Work (Popped)"):
            dovecot.imap(USER).ok(command, *[mail.message(command)] * ("APPEND" in command))
        self.assertEqual(self.migrate(dovecot, "--final"), (0, "identical"))
        here = self.node.imap(USER)
        for command in ("SELECT INBOX", "STORE 1 +FLAGS (Work)"):
            here.ok(command)
        self.assert_offers_what(dovecot, 1)

    def test_the_sources_pop3_can_still_be_asked_after_the_cut_over(self):
        dovecot = self.source_with_keywords()
        self.assertEqual(self.migrate(dovecot, "--final"), (0, "identical"))
        self.assert_pop3_waits()
        self.assertEqual(self.migrate(dovecot, "--uidls-from", f"pop3://{dovecot.pop3}"), (0, "identical"))
        self.assert_offers_what(dovecot, 1)

    def test_the_operator_can_say_it_without_the_source_and_correct_it(self):
        dovecot = self.source_with_keywords()
        self.migrate(dovecot, "--final")
        self.node.imap(USER).ok("APPEND INBOX (Popped)", mail.message("not the source's"))
        self.assert_pop3_waits()
        self.assertEqual(self.cluster.command("user pop3", USER).returncode, 1)
        for options, uids in ((["--pop3-hid-nothing"], [1, 2, 3]), (["--pop3-deleted-flag", "Popped"], [2, 3])):
            self.cluster.command("user pop3", USER, *options).check_returncode()
            self.assertEqual([int(it[:8], 16) for it in uidls(self.node.entry["pop3"])], uids)

    def test_a_pass_after_the_cut_over_heeds_the_keyword_that_it_is_given(self):
        dovecot = self.source_with_keywords()
        self.assertEqual(self.migrate(dovecot, "--pop3-deleted-flag", "Popped", "--final"), (0, "identical"))
        dovecot.imap(USER).ok("APPEND INBOX (Popped)", mail.message("late"))
        self.assertEqual(self.migrate(dovecot, "--pop3-deleted-flag", "Popped"), (0, "identical"))
        self.assert_offers_what(dovecot, 1)

    def test_a_pass_after_the_cut_over_that_brings_a_keyword_needs_the_option_again(self):
        dovecot, option = self.source_with_keywords(), ("--pop3-deleted-flag", "Popped")
        self.assertEqual(self.migrate(dovecot, *option, "--final"), (0, "identical"))
        source = dovecot.imap(USER)
        source.ok("APPEND INBOX", mail.message("plain"))
        self.assertEqual(self.migrate(dovecot), (0, "identical"))
        self.assert_offers_what(dovecot, 2)
        source.ok("SELECT INBOX")
        changes = [("APPEND INBOX (Popped)", mail.message("late")), ("UID STORE 3 +FLAGS (Popped)", None)]
        for command, offered in zip(changes, (2, 1), strict=True):
            source.ok(*command)
            self.assertEqual(self.migrate(dovecot), (0, "identical"))
            self.assert_pop3_waits()
            self.cluster.command("user pop3", USER, *option).check_returncode()
            self.assert_offers_what(dovecot, offered)

    def test_an_export_does_not_settle_what_nobody_has_said(self):
        dovecot = self.source_with_keywords()
        self.migrate(dovecot, "--pop3-deleted-flag", "Popped")
        dovecot.imap(USER).ok("APPEND INBOX (Popped)", mail.message("late"))
        self.migrate(dovecot, "--final")
        self.assert_pop3_waits()
        self.cluster.command("user export", USER, self.folder / "out").check_returncode()
        self.cluster.command("user delete", USER, "--yes").check_returncode()
        self.cluster.command("user add", USER, "--password", PASSWORD).check_returncode()
        self.assertEqual(self.migrate(self.folder / "out")[0], 0)
        self.assert_pop3_waits()

    def test_mail_stays_withheld_under_a_new_uidvalidity(self):
        dovecot = self.source_with_keywords()
        self.assertEqual(self.migrate(dovecot, "--uidls-from", f"pop3://{dovecot.pop3}"), (0, "identical"))
        self.assert_offers_what(dovecot, 1)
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
            statement = ["--pop3-hid-nothing"] * count
            self.assertEqual(self.migrate(maildir, "--replace", "--allow-deletions", *statement)[0], 0)
            self.assertEqual(len(uidls(self.node.entry["pop3"])), count)

    def test_a_dovecot_with_another_format_serves_the_uidls_that_candor_gave(self):
        for number in range(4):
            self.node.imap(USER).ok("APPEND INBOX", mail.message(number))
        dovecot = self.with_pop3("pop3_uidl_format = UID%u-%v\n")
        self.export(dovecot)
        self.assertEqual(uidls(dovecot.pop3), uidls(self.node.entry["pop3"]))

"""A later pass brings back nothing that was deleted, under a name or a number by which it is still known."""


from harness import mail
from harness.cluster import PASSWORD
from harness.sieve import ManageSieve
from test_migration_reports import USER, Moving


class Folders(Moving):
    def begin(self, *options):
        self.source = self.dovecot()
        old = self.source.imap(USER)
        old.ok("CREATE Tax")
        for folder, number in (("INBOX", 0), ("Tax", 1), ("Tax", 2)):
            old.ok(f"APPEND {folder}", mail.message(number))
        self.assertEqual(self.migrate(self.source, *options), (0, "identical"))
        self.known = self.validity()

    def validity(self):
        return self.node.imap(USER).status("Tax")["UIDVALIDITY"]

    def edit(self, *commands):
        session = self.node.imap(USER)
        for command in ("SELECT Tax", *commands):
            session.ok(command)

    def assert_comes_anew(self, *options):
        self.migrate(self.source, *options)
        self.assertGreater(self.validity(), self.known, self.report)
        self.assertEqual(list(self.node.imap(USER).bodies("Tax")), [1, 2])

    def test_one_that_was_changed_and_deleted_gets_a_new_uidvalidity(self):
        self.begin()
        self.edit(r"STORE 1 +FLAGS (\Flagged)", "CLOSE", "DELETE Tax")
        self.assert_comes_anew()

    def test_so_does_one_that_was_renamed_after_the_cut_over(self):
        self.begin("--final")
        self.edit("CLOSE", "RENAME Tax Dues")
        self.assert_comes_anew()

    def test_so_does_one_whose_expunged_mail_is_copied_again(self):
        self.begin("--final")
        self.edit(r"STORE 1 +FLAGS (\Deleted)", "CLOSE")
        self.assert_comes_anew("--replace")

    def test_so_does_one_that_was_changed_after_the_cut_over_of_an_account_that_is_deleted(self):
        self.begin("--final")
        self.edit(r"STORE 1 +FLAGS (\Flagged)")
        self.cluster.command("user delete", USER).check_returncode()
        self.cluster.command("user add", USER, "--password", PASSWORD).check_returncode()
        self.assert_comes_anew()

    def test_the_advice_for_a_deleted_parent_keeps_its_children(self):
        source = self.dovecot(separator=".")
        old = source.imap(USER)
        for command in ("CREATE Tax", "CREATE Tax.Old", "DELETE Tax"):
            old.ok(command)
        old.ok("APPEND Tax.Old", mail.message(1))
        self.assertEqual(self.migrate(source), (1, "incomplete"))
        self.assertRegex(self.report["left_out"][0], '"Tax".*create it at the source')
        old.ok("CREATE Tax")
        self.assertEqual(self.migrate(source, "--final"), (0, "identical"))
        self.assertEqual(len(self.node.imap(USER).bodies("Tax.Old")), 1)

    def test_one_that_is_made_again_for_hidden_mail_gets_no_use_that_expires(self):
        source = self.dovecot()
        old = source.imap(USER)
        old.ok("CREATE Junk")
        for folder in ("INBOX", "Junk"):
            old.ok(f"APPEND {folder}", mail.message(folder))
        self.migrate(source)
        old.ok("DELETE Junk")
        self.migrate(source)
        self.cluster.command("user unhide", USER).check_returncode()
        session = self.node.imap(USER)
        self.assertEqual(len(session.bodies("Junk")), 1)
        self.assertNotIn(b"\\Junk", session.ok('LIST "" Junk').untagged[0])

    def test_a_new_one_keeps_its_uidvalidity_after_one_of_very_many_was_deleted(self):
        source = self.dovecot()
        old = source.imap(USER)
        for number in range(52):
            old.ok(f"CREATE Old{number}")
            old.ok(f"APPEND Old{number}", mail.message(number))
        self.migrate(source)
        for command in ("DELETE Old0", "CREATE Tax"):
            old.ok(command)
        old.ok("APPEND Tax", mail.message("new"))
        self.assertEqual(self.migrate(source), (0, "identical"))


class Scripts(Moving):
    def test_one_that_the_source_has_deleted_is_kept_but_no_longer_included(self):
        source, home = self.dovecot(), self.folder / "home"
        source.imap(USER).ok("APPEND INBOX", mail.message(0))
        (home / "sieve").mkdir(parents=True)
        (home / "sieve/main.sieve").write_text('require "include"; include :optional "drop";')
        (home / ".dovecot.sieve").symlink_to("sieve/main.sieve")
        drop, retired = home / "sieve/drop.sieve", '"drop (not from the source)"'

        def others_after_pass(text, *options):
            drop.write_text(text) if text else drop.unlink()
            self.assertEqual(self.migrate(source, "--scripts-from", f"home:{home}", *options), (0, "identical"))
            *others, main = sorted(ManageSieve(self.node, USER).ok("LISTSCRIPTS").splitlines()[:-1])
            self.assertEqual(main, '"main" ACTIVE')
            return others

        for _ in range(2):
            self.assertEqual(others_after_pass("discard;"), ['"drop"'])
            self.assertEqual(others_after_pass(None), [retired])
        self.assertEqual(others_after_pass("discard; stop;"), [retired, '"drop"'])
        self.assertEqual(others_after_pass(None, "--final"), ['"drop (not from the source 2)"', retired])
        self.node.lmtp().deliver(USER, mail.message(1))
        self.assertEqual(len(self.node.imap(USER).bodies()), 2)

    def test_one_that_was_mended_here_keeps_its_name_while_the_sources_is_left_out(self):
        source, home = self.dovecot(), self.folder / "home"
        source.imap(USER).ok("APPEND INBOX", mail.message(0))
        (home / "sieve").mkdir(parents=True)
        (home / "sieve/own.sieve").write_text('require "unheard-of";')
        for _ in range(2):
            self.assertNotEqual(self.migrate(source, "--scripts-from", f"home:{home}")[0], 0)
            session = ManageSieve(self.node, USER)
            if '"own"' not in (listed := session.ok("LISTSCRIPTS")):
                session.ok('PUTSCRIPT "own"', "keep;")
        self.assertEqual(listed.splitlines()[:-1], ['"own"'])

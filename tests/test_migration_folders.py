"""A pass finds every folder of its source, and gives each the name that apps know."""

import test_migration_reports
from harness import mail
from harness.cluster import PASSWORD
from harness.moving import SENT, names
from test_migration_reports import MAILDIR, USER

FS_LAYOUT = "maildir:~/Maildir:LAYOUT=fs"


class Folders(test_migration_reports.Moving):
    def filled(self, folders, **options):
        """A Dovecot that has one message in each of these folders."""
        dovecot = self.dovecot(**options)
        session = dovecot.imap(USER)
        for number, folder in enumerate(folders):
            if folder != "INBOX":
                session.ok(f'CREATE "{folder}"')
            session.ok(f'APPEND "{folder}"', mail.message(number))
        session.ok("LOGOUT")
        return dovecot

    def assert_serves(self, server, folders):
        session = server.imap(USER)
        listed = [name for name, _, attributes in names(session, "LIST") if "\\Noselect" not in attributes]
        self.assertCountEqual(listed, folders)
        for number, folder in enumerate(folders):
            self.assertEqual(list(session.bodies(f'"{folder}"').values()), [mail.message(number)], folder)

    def subscribed(self):
        return [it[0] for it in names(self.node.imap(USER), "LSUB")]


class OverImap(Folders):
    def test_a_personal_namespace_that_a_plain_list_does_not_enter_comes_too(self):
        folders = ["INBOX", "Attic/Letters"]
        attic = "namespace attic {\n prefix = Attic/\n separator = /\n list = no\n location = maildir:~/attic\n}"
        dovecot = self.filled(folders, more=attic)
        dovecot.imap(USER).ok("SUBSCRIBE Attic/Letters")
        self.assertEqual(self.migrate(dovecot), (0, "identical"))
        self.assert_serves(self.node, folders)
        self.assertEqual(self.subscribed(), ["Attic/Letters"])

    def test_public_folders_without_a_prefix_stay_behind(self):
        public = "namespace all {\n type = public\n prefix =\n separator = .\n location = maildir:~/public\n}"
        folders = ["INBOX", "INBOX.Own", "Notices"]
        dovecot = self.filled(folders, separator=".", namespace="prefix = INBOX.", more=public)
        self.assertEqual(self.migrate(dovecot), (0, "identical"))
        self.assertIn("shared folders", self.report["left_out"][0])
        self.assert_serves(self.node, folders[:2])

    def test_a_folder_that_is_listed_as_no_folder_for_lack_of_rights_stays_here(self):
        folders = ["INBOX", "Tax", "Tax/Old", "Mere/Child"]
        dovecot = self.filled(folders, location="sdbox:~/mail")
        self.assertEqual(self.migrate(dovecot), (0, "identical"))
        directory = dovecot.home / "users" / USER / "mail/mailboxes/Tax"
        directory.chmod(0)
        self.addCleanup(directory.chmod, 0o700)
        self.assertEqual(self.migrate(dovecot, "--final"), (1, "incomplete"))
        self.assert_serves(self.node, folders)


class FromFiles(Folders):
    def test_names_with_leading_dots_are_kept_in_the_fs_layout(self):
        folders = ["INBOX", "..First", ".Firm", ".Firm/Staff", ".v1.2", "Plain", "Plain/...rest"]
        dovecot = self.filled(folders, location=FS_LAYOUT)
        self.assertEqual(self.migrate(self.maildir(dovecot)), (0, "identical"))
        self.assert_serves(self.node, folders)

    def test_a_name_that_fits_either_layout_is_reported_until_something_tells(self):
        dovecot = self.filled(["INBOX", ".Firm"], location=FS_LAYOUT)
        self.assertEqual(self.migrate(self.maildir(dovecot)), (0, "renumbered"))
        dovecot.imap(USER).ok("SUBSCRIBE .Firm")
        self.migrate(self.maildir(dovecot))
        self.assert_serves(self.node, ["INBOX", ".Firm"])

    def test_a_servers_own_directories_are_no_folders(self):
        maildir = self.maildir(self.filled(["INBOX", "Firm"]))
        for directory in (".Firm/courierimapkeywords", "..DOVECOT-TRASHED/cur"):
            (maildir / directory).mkdir(parents=True)
        self.assertEqual(self.migrate(maildir), (0, "identical"))
        self.assert_serves(self.node, ["INBOX", "Firm"])

    def test_subscriptions_without_a_header_keep_their_dots_in_the_fs_layout(self):
        maildir = self.maildir(self.filled(["INBOX", "News/a.b", "c.d"], location=FS_LAYOUT))
        (maildir / "subscriptions").write_text("News/a.b\nc.d\n")
        self.assertEqual(self.migrate(maildir), (0, "identical"))
        self.assertCountEqual(self.subscribed(), ["News/a.b", "c.d"])

    def test_a_slash_in_a_name_survives_the_way_in_and_the_way_back(self):
        folders, options = ["INBOX", "In/Out", "In/Out.24/7"], {"separator": ".", "more": "mail_plugins = listescape"}
        maildir = self.maildir(self.filled(folders, **options))
        self.assertEqual(self.migrate(maildir, "--separator", "."), (0, "identical"))
        self.assert_serves(self.node, folders)
        back = self.dovecot(**options)
        self.export(back)
        self.assert_serves(back, folders)

    def test_a_folder_can_be_excluded_by_the_name_that_apps_show(self):
        dovecot = self.filled(["INBOX", "INBOX.Ads", "INBOX.Ads.Old"], separator=".", namespace="prefix = INBOX.")
        options = ("--prefix", "INBOX.", "--separator", ".", "--exclude", "INBOX.Ads")
        self.assertEqual(self.migrate(self.maildir(dovecot), *options), (0, "identical"))
        self.assert_serves(self.node, ["INBOX"])

    def test_a_folder_that_dovecot_opens_only_later_takes_the_uidvalidity_that_it_then_gets(self):
        dovecot = self.filled(["INBOX"])
        for part in ("cur", "new", "tmp"):
            (self.maildir(dovecot) / ".Unused" / part).mkdir(parents=True)
        dovecot.adopt(USER)
        self.assertEqual(self.migrate(self.maildir(dovecot)), (0, "identical"))
        dovecot.imap(USER).ok("APPEND Unused", mail.message(1))
        self.assertEqual(self.migrate(dovecot), (0, "identical"))
        self.assert_serves(self.node, ["INBOX", "Unused"])

    def test_a_directorys_name_writes_no_line_of_the_report(self):
        maildir = self.folder / "Maildir"
        for directory in (maildir / "cur", maildir / ".x\x1b[2K\nforged: identical/cur"):
            directory.mkdir(parents=True)
            (directory / "a:2,").write_bytes(mail.message("a"))
        printed = self.cluster.command("migrate", USER, "--from", f"maildir:{maildir}").stdout
        self.assertIn("forged", printed)
        self.assertNotRegex(printed, "\x1b|\nforged")


class OtherSettings(Folders):
    """With each of these, only Dovecot's config tells where the mail is. A pass over IMAP always reads it right."""

    def with_skeleton(self, dovecot):
        for part in ("cur", "new", "tmp"):
            (self.maildir(dovecot) / part).mkdir(parents=True, exist_ok=True)
        return self.maildir(dovecot)

    def test_folders_named_like_a_maildirs_own_directories_are_not_left_behind(self):
        folders = ["INBOX", "cur", "Shop/new", "Shop"]
        dovecot = self.filled(folders, location=FS_LAYOUT + ":DIRNAME=Mails")
        self.assertEqual(self.migrate(self.maildir(dovecot), "--final"), (1, "failed"))
        self.assertIn("DIRNAME=", str(self.report))
        self.assertEqual(self.migrate(dovecot, "--final"), (0, "identical"))

    def test_an_inbox_in_a_directory_of_its_own_is_found_beside_an_empty_cur(self):
        dovecot = self.filled(["INBOX", "Shop"], location=MAILDIR + ":INBOX=~/Maildir/.INBOX")
        self.assertEqual(self.migrate(self.with_skeleton(dovecot), "--final"), (0, "identical"))
        self.assert_serves(self.node, ["INBOX", "Shop"])

    def test_an_inbox_outside_the_maildir_is_missed(self):
        dovecot = self.filled(["INBOX", "Shop"], location=MAILDIR + ":INBOX=~/spool")
        self.assertEqual(self.migrate(self.with_skeleton(dovecot), "--final"), (1, "incomplete"))
        self.assertIn("INBOX=", str(self.report["left_out"]))

    def test_subscriptions_under_another_name_are_missed(self):
        dovecot = self.filled(["INBOX", "Shop"], location=MAILDIR + ":SUBSCRIPTIONS=followed")
        dovecot.imap(USER).ok("SUBSCRIBE Shop")
        self.assertEqual(self.migrate(self.maildir(dovecot), "--final"), (1, "incomplete"))
        self.assertIn("followed", str(self.report["left_out"]))
        self.assertEqual(self.migrate(self.maildir(dovecot), "--final", "--exclude", "followed"), (0, "identical"))


class Uses(Folders):
    def test_a_folder_with_a_usual_name_takes_its_use_from_an_empty_default_folder(self):
        self.cluster.command("user default-folders", "Sent=sent").check_returncode()
        self.node.admin("DELETE", f"/v1/users/{USER}")
        self.node.admin("POST", "/v1/users", {"address": USER, "password": PASSWORD})
        maildir = self.maildir(self.filled(["INBOX", "Sent Items"]))
        for _ in range(2):
            self.assertEqual(self.migrate(maildir), (0, "identical"))
            listed = names(self.node.imap(USER), "LIST")
            self.assertEqual([name for name, _, attributes in listed if "\\Sent" in attributes], ["Sent Items"])

    def junk_folders(self):
        return [name for name, _, attributes in names(self.node.imap(USER), "LIST") if "\\Junk" in attributes]

    def test_a_usual_name_gets_no_use_that_its_source_does_not_give_it(self):
        dovecot = self.filled(["INBOX", "Gesendet", "Spam", "Junk"], namespace=SENT)
        self.assertEqual((self.migrate(dovecot), self.junk_folders()), ((0, "identical"), []))

    def test_an_operator_takes_the_use_from_a_usual_name_and_no_other_folder_gets_it(self):
        for folder in ("Spam", "Junk"):
            self.node.imap(USER).ok(f"CREATE {folder}")
        for use, expected in (("none", []), ("junk", ["Spam"])):
            self.cluster.command("user special-use", USER, "Spam", use).check_returncode()
            self.assertEqual(self.junk_folders(), expected)

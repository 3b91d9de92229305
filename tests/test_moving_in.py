"""A Dovecot site moves in with its scripts, its POP3 users and its odd names."""

import json
import os
import subprocess
from types import SimpleNamespace

from harness import mail
from harness.cluster import PASSWORD, address
from harness.dovecot import MASTER, MASTER_PASSWORD
from harness.moving import Apps, names
from harness.pop3 import Pop3, dovecot_with_pop3, fetchmail
from harness.sieve import ManageSieve
from test_migration import MAILDIR, USER, MigrationCase

EDITHEADER = "plugin {\n  sieve_extensions = +editheader\n}\n"
SCRIPTS = {
    "main": 'require ["include", "enotify"]; notify "mailto:pager@away.test"; include "rules \u00e9";',
    "rules \u00e9": 'require ["regex", "fileinto"]; if header :regex "subject" "^bill [0-9]" {fileinto "INBOX.Bills";}',
    "texts": 'require "editheader";',
    "away": 'require "vacation"; vacation "Away";',
}


class Site(MigrationCase):
    def begin(self, **options):
        self.node = self.start(users=2, databases=1).nodes[0]
        self.old = dovecot_with_pop3(self.folder, location=MAILDIR, **options)
        self.addCleanup(self.old.destroy)
        self.home = self.old.start().home / "users" / USER
        return self.old.imap(USER)

    def report(self, *arguments):
        result = self.cluster.command("migrate", *arguments, "--json")
        self.assertTrue(result.stdout, result.stderr)
        report = json.loads(result.stdout)
        self.assertEqual(result.returncode, report["state"] in ("failed", "incomplete"), result.stderr)
        return report

    def scripts(self, user=USER):
        return sorted(ManageSieve(self.node, user).ok("LISTSCRIPTS").splitlines()[:-1])

    def test_no_app_downloads_anything_again_and_the_filters_go_on(self):
        old = self.begin(separator=".", namespace="prefix = INBOX.", more="pop3_uidl_format = %f\n" + EDITHEADER)
        old.ok("CREATE INBOX.Bills")
        for folder, subject in (("INBOX", "gone"), ("INBOX", "twin"), ("INBOX", "twin"), ("INBOX.Bills", "paid")):
            old.ok(f"APPEND {folder}", mail.message(subject))
        sieve = ManageSieve(SimpleNamespace(entry={"sieve": self.old.sieve}), USER)
        for name, source in reversed(SCRIPTS.items()):
            sieve.ok(f'PUTSCRIPT "{name}"', source)
        sieve.ok('SETACTIVE "main"')
        arguments = [USER, "--from", f"imap://{self.old.address}", "--master-user", MASTER]
        arguments += ["--source-password", MASTER_PASSWORD, "--scripts-from", f"sieve://{self.old.sieve}"]
        arguments += ["--uidls-from", f"pop3://{self.old.pop3}"]

        dry = self.report(*arguments, "--dry-run")
        self.assertEqual((dry["state"], dry["messages"]), ("incomplete", 4), dry)
        self.assertRegex("|".join(dry["left_out"]), r'^[^|]*"away": line 1[^|]*no relay[^|]*\|[^|]*editheader[^|]*$')
        self.assertEqual((self.scripts(), self.here().bodies()), ([], {}))
        self.assertEqual(self.report(*arguments)["left_out"], dry["left_out"])
        files = [address(1), "--from", f"maildir:{self.home}/Maildir", "--scripts-from", f"home:{self.home}"]
        self.assertEqual(self.report(*files)["left_out"], dry["left_out"])
        self.assertEqual([self.scripts(), self.scripts(address(1))], [['"main" ACTIVE', '"rules \u00e9"']] * 2)

        for name in ("texts", "away"):
            sieve.ok(f'DELETESCRIPT "{name}"')
        old.ok("APPEND INBOX", mail.message("late"))
        for command in ("SELECT INBOX", r"STORE 1 +FLAGS (\Deleted)", "CLOSE"):
            old.ok(command)
        apps, home = Apps(self, USER), self.folder / "fetchmail"
        self.assertEqual((fetchmail(home, self.old.pop3, USER, "--keep"), apps.sync(self.old.address)), (3, [4, 4]))
        self.migrate(*arguments, "--final")
        pop3, imap = self.node.entry["pop3"], self.node.entry["imap"]
        self.assertEqual(*(Pop3(server, USER).listing("UIDL") for server in (pop3, self.old.pop3)))
        self.assertEqual((fetchmail(home, pop3, USER, "--keep"), apps.sync(imap)), (0, [0, 0]))

        ManageSieve(self.node, USER).install(SCRIPTS["main"] + "# edited here")
        self.assertIn("cut over", self.migrate(*arguments)[0]["left_out"][0])
        self.assertIn("edited here", ManageSieve(self.node, USER).ok('GETSCRIPT "main"'))
        for subject in ("Bill 7", "new"):
            self.node.lmtp().deliver(USER, mail.message(subject))
        self.assertEqual((fetchmail(home, pop3, USER, "--keep"), len(self.here().bodies("INBOX.Bills"))), (1, 2))

    def test_a_script_that_comes_after_the_cut_over_is_made_active_only_once(self):
        self.begin().ok("APPEND INBOX", mail.message("first"))
        self.migrate(*self.arguments(self.old), "--final")
        (self.home / ".dovecot.sieve").write_text("keep;")
        self.old.adopt(USER)
        for expected in ('"dovecot.orig" ACTIVE', '"dovecot.orig"'):
            self.migrate(*self.arguments(self.old), "--scripts-from", f"home:{self.home}")
            self.assertEqual(self.scripts(), [expected])
            ManageSieve(self.node, USER).ok('SETACTIVE ""')

    def test_scripts_and_uidls_come_through_starttls(self):
        pair = self.folder / "old.pem", self.folder / "old.key"
        request = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=old", "-out", pair[0]]
        request += ["-keyout", pair[1], "-addext", "subjectAltName=IP:127.0.0.1"]
        subprocess.run([*request, "-addext", "basicConstraints=CA:FALSE"], check=True, capture_output=True)
        self.begin(pair=pair, more="pop3_uidl_format = %v-%u\n").ok("APPEND INBOX", mail.message("first"))
        ManageSieve(SimpleNamespace(entry={"sieve": self.old.sieve}), USER).install("keep;")
        files = [USER, "--from", f"maildir:{self.home}/Maildir", "--source-password", PASSWORD]
        for extra in (["--scripts-from", f"sieve://{self.old.sieve}"], ["--uidls-from", f"pop3://{self.old.pop3}"]):
            self.assert_fails("certificate", *files, *extra, "--require-tls")
            self.migrate(*files, *extra, "--source-ca", pair[0])
        self.assertEqual(self.scripts(), ['"main" ACTIVE'])
        self.assertEqual(*(Pop3(it, USER).listing("UIDL") for it in (self.node.entry["pop3"], self.old.pop3)))

    def test_no_odd_name_or_stray_file_keeps_the_rest_from_coming(self):
        self.begin(separator=".").ok("APPEND INBOX", mail.message("first"))
        maildir = os.fsencode(self.home / "Maildir")
        odd = [b"a&AAk-b", b"a_b", b"caf&AOk-", b"cafe&AwE-", b"R&D", b"latin \xe9", "raw \u00e9".encode(), b"100%*"]
        odd += [b" spaced ", b'quo"te\\', b"two..dots", b"inbox", b"d" + b".d" * 69, b"~tilde", b"NIL"]
        for number, name in enumerate(odd):
            for part in (b"cur", b"new", b"tmp"):
                os.makedirs(maildir + b"/." + name + b"/" + part)
            with open(maildir + b"/." + name + b"/cur/1.h\xf6st:2,S", "wb") as file:
                file.write(mail.message(f"odd {number}"))
        (self.home / "Maildir" / os.fsdecode(b"stray \xff")).touch()
        (self.home / "Maildir/subscriptions").write_bytes(b"latin \xe9\n" + b"long." * 300 + b"end\na_b\n")
        self.old.adopt(USER)

        def served(session):
            folders = [json.dumps(name) for name, *_ in names(session, "LIST")]
            folders = [name for name in folders if session.run(f"EXAMINE {name}").status == "OK"]
            return {mail.digest(body) for name in folders for body in session.bodies(name).values()}

        def moved(user, *source):
            reports = [self.report(user, *source) for _ in range(3)]
            # Dovecot renames a folder that is not UTF-8 when it comes upon it, so the first pass may be behind.
            self.assertNotIn("failed", [it["state"] for it in reports], reports)
            self.assertEqual((reports[-1]["problems"], reports[-1]["copied"]), ([], 0))
            return served(self.here(user))

        self.assertEqual(len(moved(address(1), "--from", f"maildir:{self.home}/Maildir")), 1 + len(odd))
        by_imap = moved(USER, "--from", f"imap://{self.old.address}", "--source-password", PASSWORD)
        self.assertEqual(by_imap, served(self.old.imap(USER)))
        self.assertGreater(len(by_imap), len(odd) // 2)

    def test_stored_uidls_leave_with_an_export_and_come_back(self):
        old = self.begin(more="pop3_uidl_format = %f\n")
        for subject in ("first", "second"):
            old.ok("APPEND INBOX", mail.message(subject))
        known = Pop3(self.old.pop3, USER).listing("UIDL")
        self.migrate(*self.arguments(self.old), "--uidls-from", f"pop3://{self.old.pop3}", "--final")
        self.cluster.command("user export", USER, self.home.with_name(address(1)) / "Maildir").check_returncode()
        self.old.adopt(address(1))
        self.assertEqual(Pop3(self.old.pop3, address(1)).listing("UIDL"), known)
        self.migrate(address(1), "--from", f"maildir:{self.home.parent}/%u/Maildir")
        self.assertEqual(Pop3(self.node.entry["pop3"], address(1)).listing("UIDL"), known)

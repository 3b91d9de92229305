"""Accounts move in from Dovecot and back out, and no mail app notices."""

import json
import random
import re
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import mail, moving
from harness.case import ClusterCase
from harness.cluster import CANDOR, PASSWORD, address
from harness.dovecot import MASTER, MASTER_PASSWORD, Dovecot
from harness.moving import Apps, Relay, everything, folder_state
from harness.secure import start_securely
from harness.sieve import ManageSieve

USER = address(0)
MAILDIR = "maildir:~/Maildir"


class MigrationCase(ClusterCase):
    maxDiff = 3000

    def dovecot(self, **options):
        dovecot = Dovecot(self.folder, **options)
        self.addCleanup(dovecot.destroy)
        return dovecot.start()

    def arguments(self, source, user=USER):
        return [user, "--from", f"imap://{source.address}", "--source-password", PASSWORD]

    def migrate(self, *arguments, code=0):
        """Returns the report on each account."""
        result = self.cluster.command("migrate", *arguments, "--json", seconds=180)
        self.assertEqual(result.returncode, code, result.stdout + result.stderr)
        reports = [json.loads(line) for line in result.stdout.splitlines()]
        if code == 0:
            self.assertEqual({report["state"] for report in reports}, {"identical"}, reports)
        return sorted(reports, key=lambda report: report["address"])

    def assert_fails(self, pattern, *arguments):
        [report] = self.migrate(*arguments, code=1)
        self.assertRegex(" ".join(report["problems"]), pattern)

    def here(self, user=USER):
        return self.cluster.living().imap(user)


class MovingInAndOut(MigrationCase):
    def test_apps_download_nothing_after_moving_in_nor_after_moving_back(self):
        self.start()
        dovecot, apps = self.dovecot(namespace=moving.SENT), Apps(self, USER)
        old = dovecot.imap(USER)
        moving.fill(old)
        [first] = self.migrate(*self.arguments(dovecot))
        self.assertEqual((first["copied"], first["folders"]), (112, 8))
        self.assertEqual(everything(self.here()), everything(old))
        self.assertTrue(everything(old)["Gesendet"]["sent"])

        old.ok("APPEND Work", mail.message("later"))
        for command in ("SELECT INBOX", r"STORE 1:3 FLAGS (\Seen New)", r"STORE 6 +FLAGS (\Deleted)", "EXPUNGE"):
            old.ok(command)
        for command in ("RENAME Entw&APw-rfe Drafts", "DELETE Empty", "UNSUBSCRIBE Work", "SUBSCRIBE Drafts"):
            old.ok(command)
        self.assertEqual(apps.sync(dovecot.address), [112, 112])
        files, known = apps.files(), folder_state(old, "INBOX")
        [second] = self.migrate(*self.arguments(dovecot), "--final", "--compare-content")
        counts = [second[name] for name in ("copied", "updated", "expunged", "deleted_folders")]
        self.assertEqual(counts, [17, 3, 1, 2])
        self.assertEqual(everything(self.here()), everything(old))
        self.assertEqual((apps.sync(self.cluster.nodes[1].entry["imap"]), apps.files()), ([0, 0], files))

        # A client that was behind at the cut-over learns what it missed, and one that was not learns nothing.
        session = self.here()
        session.ok("ENABLE QRESYNC")
        for modseq, is_behind in ((known["HIGHESTMODSEQ"][0], False), (2, True)):
            news = session.ok(f"EXAMINE INBOX (QRESYNC ({known['UIDVALIDITY'][0]} {modseq}))")
            self.assertEqual([bool(news.lines(kind)) for kind in ("VANISHED", "FETCH")], [is_behind] * 2)

        self.cluster.nodes[0].lmtp().deliver(USER, mail.message("at Candor"))
        self.assertEqual(max(self.here().bodies()), int(known["UIDNEXT"][0]))
        self.assertEqual(apps.sync(self.cluster.nodes[2].entry["imap"]), [1, 1])
        files = apps.files()
        back = self.dovecot(location=MAILDIR, namespace=moving.SENT)
        result = self.cluster.command("user export", USER, back.home / "users" / USER / "Maildir")
        lacking = [line.strip() for line in result.stdout.splitlines() if line.startswith(" ")]
        hidden = "left out: 17 that a migration has hidden; see `candor user hidden`"
        self.assertEqual((result.returncode, lacking), (1, [hidden]), result.stdout + result.stderr)
        back.adopt(USER)
        self.assertEqual((apps.sync(back.address), apps.files()), ([0, 0], files))
        self.assertEqual(everything(back.imap(USER), modseqs=False), everything(self.here(), modseqs=False))
        self.assert_copies_identical()

    def test_a_list_moves_from_maildirs_and_catches_up_over_tls_as_a_master_user(self):
        users = [address(number) for number in range(3)]
        start_securely(self, users=3)
        ca = self.cluster.description["ca_file"]
        pair = [self.cluster.dir / "node1/tls" / name for name in ("mail.pem", "mail.key")]
        dovecot = self.dovecot(location=MAILDIR, separator=".", pair=pair)
        old = [dovecot.imap(user) for user in users]
        for session in old:
            moving.fill(session, 49, separator=".")
        (self.folder / "list").write_text("".join(f"{user}\n" for user in users))
        listed = ["--list", self.folder / "list", "--final", "--compare-content"]

        def assert_all_alike():
            for user, session in zip(users, old):
                self.assertEqual(everything(self.here(user), modseqs=False), everything(session, modseqs=False))

        reports = self.migrate(*listed, "--from", f"maildir:{dovecot.home}/users/%u/Maildir")
        self.assertEqual([report["copied"] for report in reports], [21] * 3)
        assert_all_alike()
        # The Maildir tells no MODSEQs, yet clients remember Dovecot's.
        highest = [int(folder_state(it, "INBOX")["HIGHESTMODSEQ"][0]) for it in (old[0], self.here())]
        self.assertLess(*highest)

        listed += ["--master-user", MASTER, "--source-password", MASTER_PASSWORD]
        for number, source in enumerate((f"imap://localhost:{dovecot.port}", f"imaps://localhost:{dovecot.port + 1}")):
            old[number].ok("APPEND Work", mail.message(source))
            reports = self.migrate(*listed, "--from", source, "--source-ca", ca)
            self.assertEqual([report["copied"] for report in reports], [n == number for n in range(3)])
        assert_all_alike()
        self.assertEqual(len(re.findall(r"imap-login.*Login: .*TLS", dovecot.log.read_text())), 6)
        for report in self.migrate(*listed, "--from", source, code=1):
            self.assertRegex(report["problems"][0], "certificate")

        for uses, sent in (("sent", True), ("none", False)):
            self.assertEqual(self.cluster.command("user special-use", USER, "Work", uses).returncode, 0)
            self.assertEqual(everything(self.here())["Work"]["sent"], sent)

    def test_a_source_that_is_cleared_after_the_cut_over_takes_nothing_along(self):
        self.start(users=1, databases=1)
        maildir = self.folder / "cleared"
        (maildir / "cur").mkdir(parents=True)
        (maildir / "dovecot-uidlist").write_text("3 V7 N2\n1 :a\n")
        (maildir / "cur/a:2,").write_bytes(mail.message("only copy"))
        arguments = [USER, "--from", f"maildir:{maildir}"]
        self.migrate(*arguments, "--final")
        (maildir / "cur/a:2,").unlink()
        self.assert_fails("cut over", *arguments)
        self.assertEqual(len(self.here().bodies()), 1)
        self.assertEqual(self.migrate(*arguments, "--allow-deletions")[0]["expunged"], 1)

    def test_an_export_has_the_scripts_and_a_migration_reads_them_back(self):
        self.start(users=2, databases=1)
        sieve, target, other = ManageSieve(self.cluster.living(), USER), self.folder / "out", address(1)
        sieve.ok('PUTSCRIPT "Grüße"', "discard;")
        sieve.install("keep;")
        self.cluster.command("user export", USER, target).check_returncode()
        self.migrate(other, "--from", f"maildir:{target}", "--scripts-from", f"home:{target}/candor-home")
        copy = ManageSieve(self.cluster.living(), other)
        self.assertCountEqual(copy.ok("LISTSCRIPTS").splitlines()[:-1], ['"Grüße"', '"main" ACTIVE'])
        self.assertIn("discard;", copy.ok('GETSCRIPT "Grüße"'))
        self.assertEqual((target / "candor-home/.dovecot.sieve").read_text(), "keep;")

    def test_an_export_renames_the_scripts_whose_names_no_file_can_have(self):
        self.start(users=1, databases=1)
        sieve, target = ManageSieve(self.cluster.living(), USER), self.folder / "out"
        names = ["../../outside", "renamed-1", "x" * 300]
        for number, name in enumerate(names):
            sieve.ok(f'PUTSCRIPT "{name}"', f"keep; # {number}\r\n")
        sieve.ok(f'SETACTIVE "{names[0]}"')
        result = self.cluster.command("user export", USER, target)
        self.assertEqual((result.returncode, result.stdout.count("left out: the name of the Sieve script")), (1, 2))
        written = {it.stem: it.read_text()[-2] for it in (target / "candor-home/sieve").iterdir()}
        self.assertEqual(written, {"renamed-1": "1", "renamed-2": "0", "renamed-3": "2"})
        self.assertEqual((target / "candor-home/.dovecot.sieve").resolve().stem, "renamed-2")


class MigrationFaults(MigrationCase):
    def assert_whole_or_closed(self, wanted):
        """Returns the folders that are closed."""
        session, closed = self.here(), set()
        for name in wanted.keys() - {"subscribed"}:
            reply = session.run(f'EXAMINE "{name}"')
            if reply.status == "OK":
                self.assertEqual({**folder_state(session, name), "sent": False}, wanted[name], name)
            else:
                self.assertRegex(reply.text, r"^\[UNAVAILABLE\]", name)
                closed.add(name)
        return closed

    def test_a_migration_that_is_killed_resumes_and_one_whose_nodes_are_killed_carries_on(self):
        self.start()
        dovecot = self.dovecot()
        old = dovecot.imap(USER)
        moving.fill(old, 49)
        for number in range(120):
            old.ok("APPEND INBOX", mail.message(f"large {number}", 2_500_000 if number % 10 == 0 else 300_000))
        wanted, reached, go_on = everything(old), threading.Event(), threading.Event()

        def stop_at_limit(data):
            if relay.answered_bytes > limit:
                reached.set()
                go_on.wait()
            return data

        def start():
            command = [CANDOR, "migrate", "--dir", self.cluster.dir, "--json", *self.arguments(relay)]
            process = subprocess.Popen(command, stdout=subprocess.PIPE)
            self.addCleanup(process.kill)
            return process

        relay, limit = Relay(self, dovecot.address, stop_at_limit), 20_000_000
        process = start()
        self.assertTrue(reached.wait(120))
        process.kill()
        process.wait()
        self.assertIn("INBOX", self.assert_whole_or_closed(wanted))
        lmtp = self.cluster.nodes[0].lmtp()
        with self.assertRaisesRegex(Exception, r"^4\d\d"):
            lmtp.deliver(USER, mail.message("too early"))

        # Each node dies once while mail flows: the one that the command talks to, and the active among them.
        relay, limit = Relay(self, dovecot.address, stop_at_limit), 9_000_000
        go_on.set()
        reached, go_on = threading.Event(), threading.Event()
        process = start()
        for node in self.cluster.nodes:
            self.assertTrue(reached.wait(120))
            node.kill()
            reached.clear()
            limit += 9_000_000 if node.id < 3 else 1 << 40
            resumed, go_on = go_on, threading.Event()
            resumed.set()
            if node.id < 3:
                self.assertTrue(reached.wait(120), "the migration waits for the dead node")
            node.start()
            self.cluster.wait_healthy()
        report = json.loads(process.communicate(timeout=120)[0])
        self.assertEqual(report["state"], "identical", report)
        self.assertLess(report["copied_bytes"], 58_000_000, "what the first run saved was copied again")
        self.assertEqual(everything(self.here()), wanted)
        self.assert_copies_identical()

    def test_passes_over_a_source_in_use_succeed_and_the_last_one_ends_identical(self):
        self.start(users=2)
        dovecot, stopping = self.dovecot(location=MAILDIR), threading.Event()
        old = dovecot.imap(USER)
        for number in range(150):
            old.ok("APPEND INBOX", mail.message(number, 100_000))
        old.ok("SELECT INBOX (CONDSTORE)")

        def use():
            rng = random.Random(1)
            while not stopping.wait(0.01):
                old.ok("APPEND INBOX", mail.message(rng.random(), 100_000))
                old.ok(f"STORE {rng.randint(1, 150)} FLAGS ({rng.choice(moving.FLAGS)})")
                old.ok(rf"STORE {rng.choice((1, 75, 149, 150))} +FLAGS (\Deleted)")
                old.ok("EXPUNGE")

        maildir = [address(1), "--from", f"maildir:{dovecot.home}/users/{USER}/Maildir"]
        sources, states = (self.arguments(dovecot), maildir), set()
        with ThreadPoolExecutor() as pool:
            user = pool.submit(use)
            try:
                for arguments in sources * 6:
                    result = self.cluster.command("migrate", *arguments, "--json")
                    self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
                    states.add(json.loads(result.stdout)["state"])
            finally:
                stopping.set()
            user.result()
        self.assertIn("behind", states)
        for arguments in sources:
            self.migrate(*arguments, "--final", "--compare-content")
            self.assertEqual(everything(self.here(arguments[0]), modseqs=False), everything(old, modseqs=False))

    def test_a_bad_source_or_a_clash_is_reported_and_leaves_no_half_folder(self):
        self.start(users=4)
        dovecot = self.dovecot()
        old = dovecot.imap(USER)
        moving.fill(old, 56)
        wanted = everything(old)

        def replacing(pattern, replacement):
            return lambda data: re.sub(pattern, replacement, data)

        def later_validity(data):
            if b"BODY[]" not in data:
                return data
            return re.sub(rb"(?m)^(?=\* \d+ FETCH)", b"* OK [UIDVALIDITY 7] new\r\n", data, count=1)

        for meddle, problem in (
            (lambda data: None if b"Subject: 7\r\n" in data else data, 'folder "INBOX".*disconnected'),
            (replacing(rb"BODY\[\] \{\d+\}(?=\r\nFrom.*\nTo.*\nSubject: 7\r)", b"BODY[] {9}"), "broke the protocol"),
            (replacing(rb"\* 2 FETCH \(UID \d+ FLAGS.*\n", b""), "announced 4 messages, but listed 3"),
            (replacing(rb"(\* 2 FETCH \(UID \d+ BODY)\[\]", rb"\1[1]"), "does not give its content"),
            (replacing(rb"RFC822.SIZE ", b"RFC822.SIZE 1"), "but sent"),
            (later_validity, "changed its UIDVALIDITY"),
        ):
            with self.subTest(problem):
                self.assert_fails(problem, *self.arguments(Relay(self, dovecot.address, meddle)))
                self.assertIn("INBOX", self.assert_whole_or_closed(wanted))
        self.assert_fails("refused the login", *self.arguments(dovecot)[:-1], "wrong")
        self.migrate(*self.arguments(dovecot))
        self.assertEqual(everything(self.here()), wanted)

        for command in ("UNSELECT", "DELETE Gesendet", "CREATE Gesendet"):
            old.ok(command)
        old.ok("APPEND Gesendet", mail.message("anew"))
        self.assert_fails('nothing was changed.*"Gesendet" has UIDVALIDITY', *self.arguments(dovecot))
        self.assertEqual(everything(self.here()), wanted)
        self.migrate(*self.arguments(dovecot), "--replace")
        self.assertEqual(everything(self.here()), everything(old))

        # Mail that Candor took is never given up, whether it came before the first pass or after.
        for user in (USER, address(1)):
            self.cluster.nodes[0].lmtp().deliver(user, mail.message("own"))
            before = everything(self.here(user))
            self.assert_fails("clash", *self.arguments(dovecot, user), "--source-user", USER, "--replace")
            self.assertEqual(everything(self.here(user)), before)

        self.cluster.command("user quota", address(2), "1MB")
        self.assert_fails("quota", *self.arguments(dovecot, address(2)), "--source-user", USER)
        self.assert_fails("no such account", *self.arguments(dovecot, address(9)))
        # "Entwürfe" again, with its dots as a character of their own.
        old.ok("CREATE Entwu&Awg-rfe")
        excluded = ["--exclude", "Entwu&Awg-rfe", "--exclude", "Work"]
        [report] = self.migrate(*self.arguments(dovecot, address(3)), "--source-user", USER, *excluded)
        self.assertEqual((report["folders"], len(report["left_out"])), (6, 3))

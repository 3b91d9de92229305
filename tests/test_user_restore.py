"""`candor user restore` fills the account that was meant, and says what it leaves out."""

import contextlib
import itertools
import json
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import mail
from harness.archive import S3, ArchiveCase, moment
from harness.cluster import PASSWORD, Cluster, address
from harness.identity import Slapd
from harness.sieve import ManageSieve
from harness.system import connect, wait_until
from test_accounts import WRONG
from test_logins import login, set_auth

ANN, BOB, NAME = address(0), address(1), "ann.new@example.test"


class RestoreCase(ArchiveCase):
    def start(self, **options: int) -> Cluster:
        """Every later moment can be restored."""
        cluster = super().start(**options)
        self.flush()
        return cluster

    def run_command(self, *command: object, code: int = 0) -> str:
        done = self.cluster.command(*command, seconds=120)
        self.assertEqual(done.returncode, code, done.stdout + done.stderr)
        return done.stdout + done.stderr

    def do(self, user: str, *commands: str) -> None:
        with contextlib.closing(self.cluster.living().imap(user)) as session:
            for command in commands:
                session.ok(command)

    def logs_in(self, user: str) -> bool:
        with contextlib.closing(self.cluster.living().imap()) as session:
            return session.run(f"LOGIN {user} {PASSWORD}").status == "OK"

    def empty_inbox(self, user: str) -> None:
        self.do(user, "SELECT INBOX", r"STORE 1:* +FLAGS (\Deleted)", "EXPUNGE")


class Restore(RestoreCase):
    def test_a_name_means_the_account_that_had_it_at_that_time(self) -> None:
        self.start(users=2)
        self.deliver([ANN, BOB])
        then, anns = moment(), self.mailbox(ANN)["INBOX"][1]
        self.empty_inbox(BOB)
        self.run_command("user delete", ANN)
        self.run_command("user rename", BOB, ANN)
        self.assertIn("another account", self.run_command("user restore", ANN, "--at", then, code=1))
        self.assertEqual(self.mailbox(ANN), {"INBOX": {}})
        self.run_command("user restore", ANN, "--at", then, "--same-owner")
        self.assertEqual(list(self.mailbox(ANN)["INBOX"].values()), [anns])

    def test_a_run_that_breaks_off_leaves_the_right_name_and_the_next_brings_the_rest(self) -> None:
        self.start(users=1)
        self.deliver([ANN], 3, 600_000)
        self.do(ANN, "SUBSCRIBE INBOX", "CREATE Gone", "SUBSCRIBE Gone", "DELETE Gone")
        self.run_command("user rename", ANN, NAME)

        def state() -> object:
            with contextlib.closing(self.cluster.living().imap(NAME)) as session:
                return session.ok('LSUB "" *').parsed("LSUB"), self.mailbox(NAME)

        then, expected = moment(), state()
        self.run_command("user quota", NAME, "1MiB")
        self.run_command("user delete", NAME)
        self.run_command("user restore", ANN, "--at", then, code=1)
        self.assertEqual((self.logs_in(ANN), self.logs_in(NAME)), (False, True))
        self.run_command("user quota", NAME, "1GiB")
        self.run_command("user restore", ANN, "--at", then)
        self.assertEqual(state(), expected)

    def test_a_second_run_gives_the_whole_account_wherever_the_first_broke_off(self) -> None:
        node = self.start(databases=1, users=1).living()
        self.deliver([ANN], 3)
        self.do(ANN, r"CREATE Bin (USE (\Trash))", "CREATE A/B", "SUBSCRIBE A/B", "SUBSCRIBE INBOX")
        self.do(ANN, "SELECT INBOX", r"STORE 1 +FLAGS (\Seen $Work)", "COPY 1:2 A/B")
        ManageSieve(node, ANN).install("keep;")
        self.run_command("user rename", ANN, NAME)

        def state() -> object:
            with contextlib.closing(node.imap(NAME)) as session:
                names = [session.ok(f'{verb} "" *').parsed(verb) for verb in ("LIST", "LSUB")]
            return names, self.mailbox(NAME), ManageSieve(node, NAME).ok('GETSCRIPT "main"')

        then, expected = moment(), state()
        body = json.dumps({"at": then})
        head = f"POST /v1/users/{ANN}/restore HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {node.token}\r\n"
        for milliseconds in (0, 3, 10, 30, 100, 1000):
            self.run_command("user delete", NAME)
            with connect(node.entry["admin"], 60) as first_run:
                first_run.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
                show = ("GET", f"/v1/users/{ANN}", f"Bearer {node.token}")
                wait_until(lambda show=show: node.http(*show)[0] == 200, "the account", 60, pause=0.001)
                time.sleep(milliseconds / 1000)
            wait_until(lambda: self.cluster.command("user restore", ANN, "--at", then).returncode == 0, "a run", 60)
            self.assertEqual(state(), expected, milliseconds)

    def test_a_legal_hold_that_does_not_return_is_named(self) -> None:
        self.start(users=1)
        self.deliver([ANN])
        self.run_command("hold place", ANN)
        self.empty_inbox(ANN)
        then = moment()
        self.cluster.living().admin("DELETE", f"/v1/users/{ANN}/hold")
        self.run_command("user delete", ANN)
        self.assertIn("had kept, 1 in all", self.run_command("user restore", ANN, "--at", then, code=3))
        self.run_command("hold place", ANN)
        self.run_command("user restore", ANN, "--at", then)

    def test_a_folder_that_is_refused_for_good_holds_back_no_later_one(self) -> None:
        self.start(databases=1, users=1)
        self.deliver([ANN])
        self.do(ANN, "CREATE Early", "CREATE Late", "SELECT INBOX", "COPY 1 Early", "MOVE 1 Late")
        then = moment()
        self.do(ANN, "DELETE Early", "SELECT Late", r"STORE 1 +FLAGS (\Deleted)", "EXPUNGE")
        with contextlib.closing(self.cluster.living().imap(ANN)) as session:
            # Each name brings its parents, so few commands use up the account's folders.
            numbers = itertools.count()
            for depth in (200, 15, 0):
                while session.run(f"CREATE {next(numbers)}{'/x' * depth}").status == "OK":
                    pass
            done = self.cluster.command("user restore", ANN, "--at", then, seconds=120)
            self.assertEqual(session.status("Late")["MESSAGES"], 1, done)
        self.assertNotEqual(done.returncode, 0)
        self.assertIn('NOT RESTORED: the folder "Early" and its messages, 1 in all', done.stdout)

    def test_a_folder_that_a_migration_had_closed_holds_nothing_back(self) -> None:
        self.start(users=1)
        maildir = self.folder / "maildir"
        (maildir / "cur").mkdir(parents=True)
        (maildir / ".Large/cur").mkdir(parents=True)
        (maildir / ".Large/cur/1700000000.a:2,").write_bytes(mail.message("large", 2_000_000))
        self.run_command("user quota", ANN, "1MiB")
        self.assertIn("quota", self.cluster.command("migrate", "--from", f"maildir:{maildir}", ANN).stdout)
        with contextlib.closing(self.cluster.living().imap(ANN)) as session:
            session.ok("CREATE Own")
            session.ok("APPEND Own", mail.message("own"))
        then = moment()
        self.run_command("user delete", ANN)
        self.run_command("user restore", ANN, "--at", then)
        self.assertEqual(len(self.mailbox(ANN)["Own"]), 1)

    def test_an_account_that_returns_without_a_password_is_not_ldaps(self) -> None:
        node = self.start(databases=1, users=1).nodes[0]
        set_auth(node, {"ldap": Slapd(self, {ANN: "the next owner's"}).table()})
        self.cluster.wait_healthy()
        self.flush()
        then = moment()
        for verb, *options in (["delete"], ["add", "--external"], ["delete"], ["restore", "--at", then], ["resume"]):
            self.run_command(f"user {verb}", ANN, *options)
        self.assertEqual(login(node, ANN, "the next owner's"), WRONG)

    def test_messages_that_have_stayed_take_no_memory(self) -> None:
        node = self.start(databases=1, users=1).living()
        self.deliver([ANN], size=200)
        keywords = " ".join(f"word{number}" for number in range(250))
        self.do(ANN, "SELECT INBOX", f"STORE 1 +FLAGS.SILENT ({keywords})", *["COPY 1:* INBOX"] * 14)
        then = moment()
        self.flush()

        def peak_mib() -> int:
            return int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.pid}/status").read_text())[0]) >> 10

        before = peak_mib()
        node.admin("POST", f"/v1/users/{ANN}/restore", {"at": then})
        self.assertLess(peak_mib() - before, 128)


class WaitingRestore(RestoreCase):
    place = S3

    def test_it_does_not_undo_a_deletion_that_overtakes_it(self) -> None:
        node = self.start(databases=1, users=1).living()
        self.deliver([ANN])
        then = moment()
        self.flush()
        self.archive.cut_off()
        with ThreadPoolExecutor() as pool:
            restore = pool.submit(node.http, "POST", f"/v1/users/{ANN}/restore", f"Bearer {node.token}", {"at": then})
            # By then the restore has long been waiting for the archive.
            self.deliver([ANN])
            wait_until(lambda: any(it["lag_ms"] > 4000 for it in node.status()["archive"]["databases"]), "some lag", 60)
            self.assertIn("the order is in force", self.cluster.command("user delete", ANN).stderr)
            self.archive.reconnect()
        self.assertIn(b"has been deleted since", restore.result()[1])
        self.assertFalse(self.logs_in(ANN))

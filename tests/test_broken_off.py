"""Each command that copies an account is broken off after each step. A second run gives what a whole run gives."""

import contextlib
import itertools
import json
import select
import subprocess
import threading

from harness import mail
from harness.archive import ArchiveCase, moment
from harness.cluster import CANDOR, PASSWORD
from harness.moving import Relay, names
from harness.sieve import ManageSieve
from harness.system import connect
from test_account_parts import USER, files, give_every_part
from test_migration_uidls import uidls
from test_put_back import SetAsideCase

# Each commit then takes long enough for a test to act before the next.
DISK_DELAY_MS = 10


class Steps:
    def order(self, *words):
        self.cluster.command(*words).check_returncode()

    def give_every_part(self):
        give_every_part(self)
        self.add_exempt_folder("Spam")

    def add_exempt_folder(self, name, user=USER):
        with contextlib.closing(self.cluster.living().imap(user)) as session:
            session.ok(f"CREATE {name}")
            session.ok(f"SUBSCRIBE {name}")
            session.ok(f'APPEND {name} (Wanted) "01-Jan-2020 00:00:00 +0000"', mail.message(name))
        self.order("user special-use", user, name, "none")

    def state(self, user=USER):
        node = self.cluster.living()
        with contextlib.closing(node.imap(user)) as session:
            listed = [list(names(session, verb)) for verb in ("LIST", "LSUB")]
        return listed, ArchiveCase.mailbox(self, user), ManageSieve(node, user).ok("LISTSCRIPTS")

    def kill_after_calls(self, calls, *words):
        """The command never sees the answer to that many calls. Returns whether it made so many."""
        node, answers, is_started = self.cluster.living(), itertools.count(1), threading.Event()

        def meddle(data):
            if data.startswith(b"HTTP/1.1 ") and next(answers) >= calls:
                is_started.wait()
                process.kill()
                return None
            return data

        self.admin_relay.meddle = meddle
        command = [CANDOR, *words, "--admin", self.admin_relay.address, "--token", node.token]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
            is_started.set()
            return process.wait(120) < 0

    def hang_up_after_commits(self, commits, path, order):
        """A node drops the work of a client that has left. Returns whether that came before the answer."""
        node, body = self.cluster.node(self.cluster.databases()[0]["active"] or 1), json.dumps(order)
        head = f"POST {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {node.token}\r\n"
        log = node.data / "db0/log"
        node.fault("slow", delay_ms=DISK_DELAY_MS)
        with connect(node.entry["admin"], 60) as connection:
            written = {log.stat().st_mtime_ns}
            connection.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
            while len(written) <= commits and not select.select([connection], [], [], 0.001)[0]:
                written.add(log.stat().st_mtime_ns)
        node.fault("clear")
        return len(written) > commits

    def for_each_step(self, fewest, attempt):
        """`attempt` returns whether it broke off, and the result. The last one is a whole run."""
        results = []
        for step in itertools.count(1):
            has_broken_off, result = attempt(step)
            results.append(result)
            if not has_broken_off:
                break
        for step, result in enumerate(results, 1):
            self.assertEqual(result, results[-1], f"after step {step} of {len(results)}")
        self.assertGreater(len(results), fewest)


class ByTheCommand(Steps, ArchiveCase):
    def setUp(self):
        super().setUp()
        self.start(databases=1, users=1)
        self.give_every_part()
        self.admin_relay = Relay(self, self.cluster.living().entry["admin"])

    def check_copying_out(self, verb):
        def attempt(step):
            target = self.folder / f"{verb}-{step}"
            has_broken_off = self.kill_after_calls(step, "user", verb, USER, target)
            if not target.exists():
                self.cluster.command(f"user {verb}", USER, target)
            return has_broken_off, files(target)

        self.for_each_step(20, attempt)

    def test_an_export(self):
        self.check_copying_out("export")

    def test_a_salvage(self):
        self.check_copying_out("salvage")

    def test_a_migration(self):
        node, home = self.cluster.living(), self.folder / "home"
        self.cluster.command("user export", USER, home / "Maildir")
        (home / "sieve").mkdir()
        (home / "sieve/main.sieve").write_text("keep;")
        (home / ".dovecot.sieve").symlink_to("sieve/main.sieve")

        def attempt(step):
            user = f"step{step}@example.test"
            node.admin("POST", "/v1/users", {"address": user, "password": PASSWORD})
            words = ["migrate", user, "--from", f"maildir:{home}/Maildir", "--separator", "."]
            words += ["--scripts-from", f"home:{home}", "--final"]
            has_broken_off = self.kill_after_calls(step, *words)
            if has_broken_off:
                self.order(*words)
            return has_broken_off, (self.state(user), uidls(node.entry["pop3"], user))

        self.for_each_step(20, attempt)


class Restoring(Steps, ArchiveCase):
    def check(self, damage):
        self.start(databases=1, users=1, faulty_disks=True)
        self.give_every_part()
        self.order("hold release", USER)
        then = moment()

        def attempt(step):
            damage()
            has_broken_off = self.hang_up_after_commits(step, f"/v1/users/{USER}/restore", {"at": then})
            if has_broken_off:
                self.cluster.command("user restore", USER, "--at", then)
            return has_broken_off, self.state()

        self.for_each_step(1, attempt)
        self.assertEqual(len(self.mailbox(USER)["Spam"]), 1)

    def test_a_deleted_account(self):
        self.check(lambda: self.order("user delete", USER))

    def test_deleted_folders(self):
        def delete_folders():
            with contextlib.closing(self.cluster.living().imap(USER)) as session:
                for name in ("Gesendet", "Spam"):
                    session.ok(f"UNSUBSCRIBE {name}")
                    session.ok(f"DELETE {name}")

        self.check(delete_folders)


class PuttingBack(Steps, SetAsideCase):
    def test_folders_mail_and_scripts(self):
        users = [f"user{number}@example.test" for number in range(16)]
        self.start(databases=1, users=len(users), faulty_disks=True)
        for user in users:
            self.order("hold place", user)

        def work():
            for user in users:
                for name in ("Spam", "Trash", "Kept"):
                    self.add_exempt_folder(name, user)
                self.cluster.living().imap(user).ok("DELETE Kept")
                ManageSieve(self.cluster.living(), user).install("keep;")

        self.lose_and_force(work)
        [copy] = self.cluster.living().admin("GET", "/v1/databases/0/set-aside")["copies"]

        def attempt(step):
            user = users[step - 1]
            commits = step if user != users[-1] else 1000
            order = {"copy": copy, "user": user}
            has_broken_off = self.hang_up_after_commits(commits, "/v1/databases/0/set-aside", order)
            if has_broken_off:
                self.order("database put-back", 0, "--user", user, "--accept-differences")
            self.assertIn("kept: 1", self.succeed("hold show", user))
            return has_broken_off, self.state(user)

        self.for_each_step(1, attempt)

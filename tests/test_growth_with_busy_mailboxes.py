"""Accounts move while they are converted, searched, copied in bulk, and sent mail in pieces."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.fixtures import ARCHIVE_KEY
from harness.system import wait_until
from test_fixtures import FixtureCase


class JustUpgraded(FixtureCase):
    def test_an_earlier_releases_accounts_move_as_clients_saw_them(self):
        self.unpack("633bdd2-settled", archive_key=ARCHIVE_KEY)
        self.cluster.start()
        wait_until(lambda: self.cluster.command("upgrade finish").returncode == 0, "the upgrade")
        self.succeed("database confirm-accounts", "--all")
        self.succeed("database grow", "--to", 4 * len(self.cluster.databases()))
        self.assert_as_seen()
        self.assert_every_folder_takes_mail()


class Busy(ClusterCase):
    def work(self, number, has_begun, has_ended):
        user, node, sent = address(number), self.cluster.nodes[number % 3], []
        with contextlib.closing(node.imap(user)) as session, contextlib.closing(node.lmtp()) as lmtp:
            session.ok("CREATE Many")
            for name in ("needle", "hay"):
                session.ok("APPEND Many", mail.message(name))
            session.ok("SELECT Many")
            for _ in range(11):
                session.ok("COPY 1:* Many")
            while not has_ended.is_set():
                sent.append(mail.message(f"letter {len(sent)}", 2_500_000))
                lmtp.deliver(user, sent[-1])
                for command in ("CREATE Copy", "COPY 1:* Copy", f"STORE 1:* FLAGS.SILENT (k{len(sent) % 2})"):
                    session.ok(command)
                self.assertEqual(session.status("Copy")["MESSAGES"], 4096)
                session.ok("DELETE Copy")
                [found] = session.ok(f"SEARCH KEYWORD k{len(sent) % 2} SUBJECT needle").lines("SEARCH")
                self.assertEqual([int(it) for it in found.split() if it.isdigit()], list(range(1, 4096, 2)))
                has_begun.set()
            found = session.bodies()
            digests = [mail.digest(mail.without_trace(found[uid])) for uid in sorted(found)]
            self.assertEqual(digests, list(map(mail.digest, sent)))

    def test_no_command_fails_and_no_answer_changes(self):
        self.start(databases=1, users=4).wait_healthy()
        have_begun, has_ended = [threading.Event() for _ in range(4)], threading.Event()
        with ThreadPoolExecutor(4) as pool:
            workers = [pool.submit(self.work, *it, has_ended) for it in enumerate(have_begun)]
            try:
                wait_until(
                    lambda: all(it.is_set() for it in have_begun) or any(it.done() for it in workers), "a first round"
                )
                node = self.cluster.living()
                node.admin("POST", "/v1/growth", {"to": 4})
                wait_until(lambda: node.admin("GET", "/v1/growth")["slots_to_move"] == 0, "the move", 120)
            finally:
                has_ended.set()
            for worker in workers:
                worker.result()
        self.assertNotEqual(self.cluster.database_of(address(0)), 0)

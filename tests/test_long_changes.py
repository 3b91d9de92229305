"""Changes of many messages on slow disks, held to the history check."""

import contextlib

from harness import checker, mail
from harness.case import ClusterCase
from harness.client import Client, Interrupted, serial_numbers
from harness.cluster import address
from harness.history import Save
from harness.syncing.shuffler import multiappend
from harness.system import in_parallel

MESSAGES = 4500
KEYWORD = "k" * 1000
# How long a sender waits for a change that does not advance.
CALL_SECONDS = 10


class OnSlowDisks(ClusterCase):
    def fill(self, client):
        subjects = tuple(f"mail-{next(serial_numbers)}" for _ in range(MESSAGES))
        client.log_in()
        client.imap.ok("CREATE Copies")
        client.imap.ok("CREATE Archive")
        with client.recording(Save, subjects=subjects, by_lmtp=False):
            client.imap.ok(multiappend("INBOX", [mail.message(subject, 300) for subject in subjects]))
        messages = {uid: subject for uid, subject, _ in client.list()}
        # It makes each later step a short one.
        client.store_all(messages, KEYWORD, True)
        return messages

    def test_changes_that_outlast_a_call_are_done_once_and_say_so(self):
        self.start(databases=1, users=3, faulty_disks=True).wait_healthy()
        history, nodes = [], self.cluster.nodes
        clients = [Client(history, address(number), node) for number, node in enumerate(nodes)]
        changes = [Client.copy, Client.move, lambda it, all: it.store_all(all, "$Work", True)]
        mailboxes = in_parallel(self.fill, clients)

        def change(number):
            with contextlib.suppress(Interrupted):
                changes[number](clients[number], mailboxes[number])

        for node in nodes:
            node.fault("slow", delay_ms=300)
        before = len(history)
        in_parallel(change, range(3))
        slow = history[before:]
        for node in nodes:
            node.fault("clear")
        print(", ".join(f"{type(it).__name__}: {it.outcome} in {it.end - it.start:.0f} s" for it in slow))

        for client in clients:
            client.log_in()
            for folder in ("INBOX", "Copies", "Archive"):
                client.list(folder)
        self.assertEqual([f"{kind}: {detail[:200]}" for kind, detail in checker.check(history)][:5], [])
        self.assertGreater(max(it.end - it.start for it in slow), CALL_SECONDS, "none was long")

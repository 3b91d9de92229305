"""Renaming, deleting and listing folders, through different nodes and across failovers."""

import threading
import time

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address

USER = address(0)
FIRST = mail.message("first")


def names(session, command='LIST "" *'):
    lines = session.ok(command).parsed(command[:4])
    return [name if isinstance(name := line[3], str) else name.decode() for line in lines]


class Folders(ClusterCase):
    def setUp(self):
        super().setUp()
        self.start()
        self.database = self.cluster.database_of(USER)

    def active(self):
        return self.cluster.node(self.cluster.databases()[self.database]["active"])

    def amid_failover(self, command):
        """Kills the active while it is at work on the command. Returns a session on another node."""
        victim = self.active()
        session = self.cluster.others(victim)[0].imap(USER)
        replies = []
        asker = threading.Thread(target=lambda: replies.append(session.run(command)))
        asker.start()
        time.sleep(0.05)
        victim.kill()
        self.assertEqual(replies, [], "the command ended too soon to be interrupted")
        asker.join()
        self.assertEqual([reply.status for reply in replies], ["OK"])
        victim.start()
        self.cluster.wait_healthy()
        return session

    def test_sessions_on_other_nodes_follow_a_rename_and_are_ended_by_a_delete(self):
        one, two, three = (node.imap(USER) for node in self.cluster.nodes)
        for command in ("CREATE Work/Old", r"CREATE Bin (USE (\Trash))", "CREATE Sent"):
            one.ok(command)
        one.ok("SUBSCRIBE Work/Old")
        one.ok("APPEND Work/Old", FIRST)
        two.ok("SELECT Work/Old")
        three.ok("RENAME Work &AMk-t&AOk-")
        one.ok("APPEND &AMk-t&AOk-/Old", mail.message("second"))
        self.assertEqual(len(two.ok("NOOP").lines("EXISTS")), 1)
        self.assertEqual(two.body(1), FIRST)
        self.assertEqual(names(two, 'LSUB "" *'), ["Work/Old"])
        self.assertEqual(names(two, 'LIST (SPECIAL-USE) "" *'), ["Bin", "Sent"])
        three.ok("ENABLE IMAP4rev2")
        self.assertEqual(names(three, 'LIST "" */*'), ["Été/Old"])

        three.ok('DELETE "Été/Old"')
        with self.assertRaises(OSError):
            two.run("FETCH 1 BODY[]")

    def test_large_renames_and_deletes_happen_wholly_and_once_across_failovers(self):
        session = self.cluster.nodes[0].imap(USER)
        session.ok("APPEND INBOX", FIRST)
        for command in ("CREATE Kept", "SELECT INBOX", "COPY 1 Kept", *["COPY 1:* INBOX"] * 17):
            session.ok(command)
        inbox = session.status("INBOX")

        session = self.amid_failover("RENAME INBOX Old")
        self.assertEqual(session.status("INBOX"), inbox | {"MESSAGES": 0, "UNSEEN": 0})
        old = session.status("Old")
        self.assertEqual(old["MESSAGES"], 2**17)

        session = self.amid_failover("DELETE Old")
        self.assertEqual(names(session), ["INBOX", "Kept"])
        self.assertEqual(list(session.bodies("Kept").values()), [FIRST])
        usage = self.active().admin("GET", f"/v1/users/{USER}")
        self.assertEqual((usage["messages"], usage["bytes"]), (1, len(FIRST)))
        session.ok("CREATE Old")
        self.assertGreater(session.status("Old")["UIDVALIDITY"], old["UIDVALIDITY"])
        self.assert_copies_identical()

    def test_no_listing_shows_half_of_a_rename(self):
        renamer, lister = (node.imap(USER) for node in self.cluster.nodes[:2])
        children = [f"/{number:04}" for number in range(1200)]
        for child in children:
            renamer.ok(f"CREATE a{child}")
        wholes = [["INBOX"] + [parent + child for child in ["", *children]] for parent in "ab"]
        commands = ["RENAME a b", "RENAME b a"] * 20
        statuses = []
        renaming = threading.Thread(target=lambda: statuses.extend(renamer.run(c).status for c in commands))
        renaming.start()
        seen = set()
        while renaming.is_alive():
            seen.add(wholes.index(names(lister)))
        self.assertEqual((statuses, seen), (["OK"] * len(commands), {0, 1}))

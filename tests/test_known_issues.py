"""Bugs that are still open. What is in `setUp` must succeed: only the verdict is expected to fail."""

import json
import os
import time
import unittest

from harness import mail, small_disks
from harness.case import ClusterCase
from harness.cluster import address
from harness.disk import LOG_BYTES
from harness.fleet import Fleet
from harness.system import claim_ports, is_running, wait_until
from test_clones import linked
from test_moves import Moves

USER = address(0)


def happens(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (has_happened := condition()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return has_happened


class CrashingNode(Moves, ClusterCase):
    def setUp(self):
        super().setUp()
        rebuild_after, down_seconds = 8, 2.5
        self.start(nodes=4, databases=1, users=1, rebuild_after=rebuild_after).wait_healthy()
        self.victim = self.passives()[1]
        others = self.cluster.others(self.victim)
        for _ in range(4):
            began = time.monotonic()
            self.victim.kill()
            time.sleep(down_seconds)
            self.victim.start()
            wait_until(lambda: all(self.victim.id in linked(node) for node in others), "its links")
            for node in others:
                # This makes the node look at its links.
                node.admin("GET", "/v1/fleet")
            if time.monotonic() - began >= rebuild_after:
                self.skipTest("the machine is so slow that one outage was enough for a rebuild")
        self.is_left_alone = self.victim.id in self.holders() and not others[0].admin("GET", "/v1/fleet")["moves"]

    # Known issue: each return starts the wait again.
    @unittest.expectedFailure
    def test_a_node_that_keeps_crashing_is_rebuilt(self):
        self.assertFalse(self.is_left_alone)


class RestoredCoordinator(ClusterCase):
    uses_etcd = True

    def add(self, node):
        """Returns the new node's number. The same request again adds no second node."""
        port = claim_ports()
        request = {"peer": f"127.0.0.1:{port}", "admin": f"127.0.0.1:{port + 1}"}

        def ask():
            code, body = node.http("POST", "/v1/nodes", f"Bearer {node.token}", request)
            return code == 200 and json.loads(body)["id"]

        return wait_until(ask, "a number", pause=0.5)

    def setUp(self):
        super().setUp()
        self.start(databases=1, users=1).wait_healthy()
        first, second, self.away = self.cluster.nodes
        self.away.kill()
        backup = self.etcd.back_up()
        self.assertEqual(self.add(first), 4)
        first.kill()
        second.kill()
        self.etcd.restore(backup)
        self.away.start()

    # Known issue: only the nodes that are down know that the number is taken.
    @unittest.expectedFailure
    def test_an_added_node_gets_no_used_number(self):
        self.assertNotEqual(self.add(self.away), 4)


class DisksSmallerThanTheRing(ClusterCase):
    def setUp(self):
        super().setUp()
        small_disks.mount(self, self.new_cluster(databases=1, users=1), [LOG_BYTES * 3 // 4 >> 20] * 3)
        self.cluster.start()
        self.cluster.wait_healthy()
        self.session = self.cluster.nodes[0].imap(USER)
        self.session.ok("SELECT INBOX")
        self.assertTrue(self.saves_and_deletes())

    def saves_and_deletes(self):
        reply = self.session.run("APPEND INBOX (\\Deleted)", mail.message("passing", 1 << 20))
        return self.session.run("EXPUNGE").status == reply.status == "OK"

    # Known issue: the node starts on such a disk, and stops for good once the ring has filled it.
    @unittest.expectedFailure
    def test_an_empty_mailbox_takes_mail_for_more_than_a_lap_of_the_ring(self):
        for count in range(2 * LOG_BYTES >> 20):
            self.assertTrue(happens(self.saves_and_deletes, 8), f"it takes no more after {count} MiB")


class RemovedNode(Fleet, Moves, ClusterCase):
    uses_etcd = True

    def setUp(self):
        super().setUp()
        self.start(nodes=4, databases=1, users=1).wait_healthy()
        (self.removed,) = self.strangers()
        others = self.cluster.others(self.removed)
        self.starting = others[0]
        self.succeed("node drain", self.removed.id, "--wait")
        self.succeed("node remove", self.removed.id)
        wait_until(lambda: not is_running(self.removed.pid), "the removed node to stop")
        members = self.starting.data / "members"
        wait_until(lambda: members.exists() and f'"removed":[{self.removed.id}]' in members.read_text(), "the file")
        for node in others:
            node.kill()
        self.etcd.kill()
        (self.removed.data / "members").unlink(missing_ok=True)
        # A read of this never ends, which holds open the moment before the node has its list.
        members.unlink()
        os.mkfifo(members)
        self.removed.start()
        self.starting.start()

    def test_it_gets_no_link_to_a_node_that_is_starting(self):
        self.assertFalse(happens(lambda: self.removed.id in linked(self.starting), 20))

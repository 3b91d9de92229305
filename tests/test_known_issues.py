"""Bugs that are still open. What is in `setUp` must succeed: only the verdict is expected to fail."""

import os
import time
import unittest

from harness.case import ClusterCase
from harness.cluster import address
from harness.fleet import Fleet
from harness.system import is_running, wait_until
from test_clones import linked
from test_moves import Moves

USER = address(0)


def happens(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (has_happened := condition()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return has_happened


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

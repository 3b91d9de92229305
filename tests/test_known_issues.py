"""Bugs that are still open. What is in `setUp` must succeed: only the verdict is expected to fail."""

import json
import os
import re
import time
import unittest
from pathlib import Path

import test_members
from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.fleet import Fleet
from harness.system import claim_ports, is_running, wait_until
from test_clones import linked
from test_moves import Moves
from test_tokens import await_stored, opens, request_for, token_in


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
        for name in ("members", "members-b"):
            (self.removed.data / name).unlink(missing_ok=True)
        # A read of this never ends, which holds open the moment before the node has its list.
        members.unlink()
        os.mkfifo(members)
        self.removed.start()
        self.starting.start()

    def test_it_gets_no_link_to_a_node_that_is_starting(self):
        self.assertFalse(happens(lambda: self.removed.id in linked(self.starting), 20))


class LoneActive(Moves, ClusterCase):
    uses_etcd = True

    def setUp(self):
        super().setUp()
        self.start(nodes=4, databases=1, users=1).wait_healthy()
        (self.joining,), active, passives = self.strangers(), self.active(), self.passives()
        self.first_validity = self.validity()
        for node in passives:
            node.kill()
        self.etcd.kill()
        self.etcd.start()
        request = {"from": passives[0].id, "to": self.joining.id}
        begin = lambda: active.http("POST", "/v1/databases/0/move", f"Bearer {active.token}", request)
        wait_until(lambda: begin()[0] < 300, "the move to begin", pause=0.5)
        gives_up = lambda: "may not rebuild the others" in self.cluster.command("status").stdout
        wait_until(lambda: self.joining.id in self.holders() or gives_up(), "the move to end or wait", pause=0.2)

    def validity(self):
        return self.active().imap(address(0)).status("INBOX")["UIDVALIDITY"]

    def test_it_rebuilds_a_copy_on_an_operators_word(self):
        refused = self.cluster.command("coordinator not-restored")
        self.assertNotEqual(refused.returncode, 0)
        self.assertIn("--accept-data-loss", refused.stderr)
        self.assertFalse(happens(lambda: self.joining.id in self.holders(), 8))
        result = self.cluster.command("coordinator vouch", "--accept-data-loss")
        self.assertIn("Database 0 may be rebuilt", result.stdout, result.stderr)

        # On a busy machine the watch may break once more.
        def has_moved():
            self.cluster.command("coordinator vouch", "--accept-data-loss")
            return self.joining.id in self.holders()

        wait_until(has_moved, "the move", pause=0.5)
        wait_until(lambda: self.cluster.databases()[0]["state"] == "online", "the new timeline")
        self.cluster.confirm_accounts()
        self.active().lmtp().deliver(address(0), mail.message("hello"))
        self.assertGreater(self.validity(), self.first_validity)

"""Copies move between five nodes under load, while nodes die."""

import json
import time
from pathlib import Path

from harness.case import ClusterCase, FaultCase
from harness.cluster import await_logged
from harness.disk import LOG_BYTES
from harness.load import Load
from harness.system import wait_until


class Moves:
    def holders(self, database=0):
        return [copy["node"] for copy in self.cluster.databases()[database]["copies"]]

    def strangers(self, database=0):
        holders = self.holders(database)
        return [node for node in self.cluster.nodes if node.id not in holders]

    def has_files(self, node, database=0):
        return (Path(node.entry["data_dir"]) / f"db{database}").exists()

    def begin(self, leaving, joining, database=0):
        request = {"from": leaving.id, "to": joining.id}
        return self.cluster.living().admin("POST", f"/v1/databases/{database}/move", request)

    def await_move(self, leaving, joining, database=0):
        def has_moved():
            holders = self.holders(database)
            return joining.id in holders and leaving.id not in holders

        wait_until(has_moved, lambda: f"the move: {self.cluster.databases()[database]}")

    def await_removal(self, node, database=0):
        wait_until(lambda: not self.has_files(node, database), f"no files on node {node.id}")

    def active(self, database=0):
        wait_until(lambda: self.cluster.databases()[database]["active"], "an active copy")
        return self.cluster.node(self.cluster.databases()[database]["active"])

    def passives(self, database=0):
        active = self.active(database)
        return [self.cluster.node(id) for id in self.holders(database) if id != active.id]


class UnderLoad(Moves, FaultCase):
    def prepare(self):
        self.start(nodes=5, databases=1, cache_mib=8, faulty_disks=True).wait_healthy()
        return Load(self.cluster)

    def begin_and_hold(self, leaving, joining):
        """The new copy's disk drops every page, so it is trusted, but can't be verified."""
        joining.fault("rates", rates={"drop": 1.0}, files=["pages"])
        self.begin(leaving, joining)
        wait_until(lambda: self.has_files(joining), "the new copy")
        joining.await_faults()

    def test_every_copy_moves_and_no_client_notices(self):
        # More than the log holds, so that the new copies are seeded.
        client = self.load.client(self.load.users[0], self.cluster.living())
        for _ in range(LOG_BYTES // 4_000_000 + 2):
            client.deliver(4_000_000)
        client.close()
        # The active first, and in the end to a node that has had a copy before.
        for leaving in (self.active(), *self.passives()):
            joining = self.strangers()[-1]
            result = self.cluster.command(
                "database move", 0, "--from", leaving.id, "--to", joining.id, "--wait"
            )
            self.assertEqual(result.returncode, 0, result.stderr)
            self.await_move(leaving, joining)
            self.await_removal(leaving)
            self.run_load(1)
        await_logged(self.cluster.nodes, "is being seeded")
        self.check_history()

    def test_a_move_outlives_each_party_and_waits_for_a_disk_that_lies(self):
        leaving, joining = self.passives()[0], self.strangers()[0]
        self.begin_and_hold(leaving, joining)
        for victim in (self.active(), leaving):
            self.strike(victim, victim.kill)
            victim.start()
            self.recover()
            self.assertEqual(self.cluster.databases()[0]["move"]["to"], joining.id)
            self.assertIn(leaving.id, self.holders())
            self.assertTrue(self.has_files(leaving))
        self.assertGreater(joining.ledger()["effective"]["drop"], 0)
        # Its disk is honest after the restart.
        self.strike(joining, joining.kill)
        joining.start()
        self.await_move(leaving, joining)
        self.await_removal(leaving)
        self.check_history()

    def test_the_active_alone_rebuilds_both_other_copies(self):
        dead, new = self.passives(), self.strangers()
        self.load.excuse(*self.cluster.nodes)
        for node in dead:
            node.kill()
        for leaving, joining in zip(dead, new):
            self.begin(leaving, joining)
            self.await_move(leaving, joining)
            self.run_load(0)
        for node in dead:
            self.assertTrue(self.has_files(node))
            node.start()
            self.await_removal(node)
        self.check_history()

    def test_a_cancelled_copy_is_removed_when_its_node_returns(self):
        before, joining = self.holders(), self.strangers()[0]
        self.begin_and_hold(self.passives()[0], joining)
        self.strike(joining, joining.kill)
        status = self.cluster.command("status").stdout
        self.assertIn(f"It waits: node {joining.id} does not answer", status)
        result = self.cluster.command("database move", 0, "--cancel")
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assertNotIn("move", self.cluster.databases()[0])
        joining.start()
        self.await_removal(joining)
        self.assertEqual(self.holders(), before)
        self.check_history()


class WithEtcd(Moves, FaultCase):
    uses_etcd = True

    def prepare(self):
        self.start(nodes=6, databases=1, cache_mib=8).wait_healthy()
        return Load(self.cluster)

    def test_a_wiped_coordinator_does_not_bring_back_the_first_three_nodes(self):
        old, new = [self.cluster.node(id) for id in self.holders()], self.strangers()
        for leaving, joining in zip(old, new):
            self.begin(leaving, joining)
            self.await_move(leaving, joining)
            self.await_removal(leaving)
        self.load.excuse(*self.cluster.nodes)
        for node in self.cluster.nodes:
            node.kill()
        self.etcd.wipe()
        for node in old:
            node.start()
        # Alone with a new record, they would make an empty database.
        time.sleep(3)
        self.assertEqual([self.has_files(node) for node in old], [False] * 3)
        for node in new:
            node.start()
        self.recover()
        self.assertEqual(self.holders(), [node.id for node in new])
        self.check_history()


class Refusals(Moves, ClusterCase):
    def test_a_refusal_gives_the_reason_and_changes_nothing(self):
        self.start(nodes=5, databases=1, faulty_disks=True).wait_healthy()
        (one, two, _), (free, dead) = self.holders(), self.strangers()
        dead.kill()
        node = self.cluster.node(one)
        wait_until(lambda: not node.status()["nodes"][dead.id - 1]["up"], "the death")

        def assert_refused(words, method, request=None, database=0, code=409):
            path = f"/v1/databases/{database}/move"
            found, body = node.http(method, path, f"Bearer {node.token}", request)
            self.assertEqual(found, code, body)
            self.assertIn(words, json.loads(body)["error"])

        assert_refused("has no copy", "POST", {"from": dead.id, "to": free.id})
        assert_refused("has a copy", "POST", {"from": one, "to": two})
        assert_refused("has no node 9", "POST", {"from": one, "to": 9})
        assert_refused("is down", "POST", {"from": one, "to": dead.id})
        free.fault("full", on=True)
        wait_until(lambda: not node.status()["nodes"][free.id - 1]["disk"]["spare_bytes"], "no room")
        assert_refused("to spare", "POST", {"from": one, "to": free.id})
        free.fault("full", on=False)
        wait_until(lambda: node.status()["nodes"][free.id - 1]["disk"]["spare_bytes"], "room")
        assert_refused("missing field", "POST", {"from": one}, code=400)
        assert_refused("no database 7", "POST", {"from": one, "to": free.id}, 7, 404)
        assert_refused("no move is under way", "DELETE")
        self.assertNotIn("move", self.cluster.databases()[0])

        free.fault("rates", rates={"drop": 1.0}, files=["pages"])
        for _ in range(2):
            self.begin(node, free)
        free.await_faults()
        assert_refused("is moving to", "POST", {"from": two, "to": free.id})

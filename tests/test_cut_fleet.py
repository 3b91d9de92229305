"""The planner and `safe-to-stop`, when nodes reach etcd but not each other, or the other way round."""

import os
import re
from pathlib import Path

from harness import small_disks
from harness.case import ClusterCase
from harness.cluster import candor
from harness.fleet import Fleet
from harness.network_cluster import NetworkCluster
from harness.system import wait_until


class CutFleet(Fleet, ClusterCase):
    def start_network(self, settings=lambda text: text, **options):
        self.cluster = NetworkCluster(self.folder, cache_mib=8, users=1, **options)
        self.addCleanup(self.cluster.destroy)
        for node in self.cluster.nodes:
            config = Path(node.entry["config"])
            config.write_text(settings(config.read_text()))
        self.cluster.start()
        self.cluster.wait_healthy()
        return self.cluster.nodes


class Planner(CutFleet):
    def lose_the_planner_and(self, more):
        hasten = lambda text: re.sub(r"(?m)^#? ?(rebuild_after_seconds) = .*$", r"\1 = 3", text)
        nodes = self.start_network(hasten, nodes=5, databases=1)
        self.succeed("rebalance", "--wait")
        self.assertEqual(self.fleet()["planner"], 1)
        apart = [nodes[0], *(self.cluster.node(id) for id in more)]
        self.assertEqual(sorted(self.placement()[0]), [1, 2, 3])
        self.cluster.network.partition(apart, [node for node in nodes if node not in apart])
        for node in apart:
            node.up = False
        self.await_empty(nodes[0])

    def test_one_that_reaches_only_etcd_is_replaced(self):
        self.lose_the_planner_and([])

    def test_one_on_the_smaller_side_of_a_partition_is_replaced(self):
        self.lose_the_planner_and([5])


class Stopping(CutFleet):
    def assert_unsafe(self, node, reason):
        verdict = node.admin("GET", f"/v1/nodes/{node.id}/safe-to-stop")
        self.assertFalse(verdict["safe"])
        self.assertRegex("\n".join(verdict["reasons"]), reason)

    def await_safe(self, node):
        wait_until(lambda: node.admin("GET", f"/v1/nodes/{node.id}/safe-to-stop")["safe"], "a yes")

    def test_the_other_two_must_answer_and_reach_each_other_and_etcd(self):
        first, second, third = self.start_network(databases=1)
        network = self.cluster.network
        for sides, reason in [
            (([second], [third]), "node 2 would need node 3"),
            (([second, third], [self.cluster.etcd]), "could fail over to node 2"),
        ]:
            self.await_safe(first)
            network.partition(*sides)
            self.assert_unsafe(first, reason)
            network.heal()
        self.await_safe(first)
        third.pause()
        self.assert_unsafe(first, "node 3 would be needed, and does not answer")
        third.resume()

    def test_the_active_must_have_put_its_record_back_into_a_restored_etcd(self):
        nodes = self.start_network(databases=1)
        (active,) = (node for node in nodes if self.cluster.active_on(node))
        other = self.cluster.others(active)[0]
        self.await_safe(active)
        self.cluster.network.partition([active], [self.cluster.etcd])
        done = candor("coordinator", "restored", "--config", other.entry["config"])
        self.assertEqual(done.returncode, 0, done.stderr)
        verdict = other.admin("GET", f"/v1/nodes/{active.id}/safe-to-stop")
        self.assertFalse(verdict["safe"])
        self.cluster.network.heal()
        self.await_safe(active)

    def test_the_other_two_must_have_room(self):
        cluster = self.new_cluster(databases=1, users=1, cache_mib=4)
        small_disks.mount(self, cluster, [1024] * 3)
        cluster.start()
        first, _, cramped = cluster.nodes
        self.await_safe(first)
        # The disk still takes writes, but what is left is kept in reserve.
        filler = small_disks.fill(cramped)
        os.truncate(filler, filler.stat().st_size - (20 << 20))
        wait_until(lambda: not first.status()["nodes"][2]["disk"]["spare_bytes"], "no room")
        self.assert_unsafe(first, "node 3 would be needed, and has no room")

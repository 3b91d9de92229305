"""The planner and `safe-to-stop`, when nodes reach etcd but not each other, or the other way round."""

import re
from pathlib import Path

from harness.case import ClusterCase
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

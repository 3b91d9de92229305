"""A rebuild gets past a disk that takes no writes, and a node that keeps returning."""

import subprocess
import time

from harness import small_disks
from harness.case import ClusterCase
from harness.system import wait_until
from test_clones import linked
from test_moves import Moves


class StuckRebuilds(Moves, ClusterCase):
    def start_on_small_disks(self, nodes):
        cluster = self.new_cluster(nodes=nodes, databases=1, users=1, cache_mib=4, rebuild_after=2)
        small_disks.mount(self, cluster, [400] * nodes)
        cluster.start()
        cluster.wait_healthy()

    def assert_rebuilds(self):
        dead = self.passives()[1]
        dead.kill()
        wait_until(lambda: dead.id not in self.holders(), "the rebuild", seconds=120)

    def test_another_target_is_chosen_if_the_first_cannot_start_its_copy(self):
        self.start_on_small_disks(5)
        target = self.strangers()[0]

        def is_read_only():
            try:
                small_disks.run("mount", "-o", "remount,ro", target.data)
                return True
            except subprocess.CalledProcessError:
                # A node that has stood in keeps that file open, and Linux then refuses.
                target.kill()
                target.start()
                self.cluster.wait_healthy()
                return False

        wait_until(is_read_only, "a read-only disk")
        self.assert_rebuilds()

    def test_the_copy_that_stays_saves_the_placement_on_a_full_disk(self):
        self.start_on_small_disks(4)
        small_disks.fill(self.passives()[0])
        self.assert_rebuilds()


class CrashingNode(Moves, ClusterCase):
    def test_a_node_that_keeps_crashing_is_rebuilt(self):
        rebuild_after, down_seconds = 8, 2.5
        self.start(nodes=4, databases=1, users=1, rebuild_after=rebuild_after).wait_healthy()
        victim = self.passives()[1]
        others = self.cluster.others(victim)

        def is_rebuilt_after_a_crash():
            victim.kill()
            time.sleep(down_seconds)
            victim.start()
            wait_until(lambda: all(victim.id in linked(node) for node in others), "its links")
            for node in others:
                # This makes the node look at its links.
                node.admin("GET", "/v1/fleet")
            return victim.id not in self.holders()

        wait_until(is_rebuilt_after_a_crash, "the rebuild")

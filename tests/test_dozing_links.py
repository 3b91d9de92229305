"""Failovers in a fleet that is so large and so idle that its links doze."""

import os
import re
import time

from harness import mail, small_disks
from harness.case import FAILOVER_LIMIT_SECONDS, ClusterCase
from harness.cluster import address
from harness.network_cluster import NetworkCluster
from harness.system import wait_until

# A link that is awake would have been given up by then.
DOZING_SILENCE_MS = 2000


def dozes(node, peer):
    sockets = node.host.namespace.run(f"ss -tin state established dst {peer.host.address}")
    # A time of zero is left out.
    silences = [int(it) for it in re.findall(r"lastrcv:(\d+)", sockets)]
    return len(silences) == 3 and min(silences) >= DOZING_SILENCE_MS


class IdleFleet(ClusterCase):
    """Each test strikes a database whose active has dozing links to both of its passives."""

    def setUp(self):
        super().setUp()
        # The syncs of ext4 reach the machine's disk, so they count towards the limit. Mounting it needs root.
        file_system = "ext4" if os.geteuid() == 0 else "tmpfs"
        self.cluster = cluster = NetworkCluster(self.folder, nodes=18, databases=1, users=1, cache_mib=8)
        # A passive tells its active when its room changes, so no other test may write to its disk.
        small_disks.mount(self, cluster, [3000] * len(cluster.nodes), file_system)
        self.addCleanup(cluster.destroy)
        cluster.start()
        # The first passives are its neighbours, with which it keeps comparing clocks and health.
        self.active, *self.passives = map(cluster.node, (1, 6, 7))
        for leaving, joining in zip((2, 3), self.passives, strict=True):
            result = cluster.command("database move", 0, "--from", leaving, "--to", joining.id, "--wait")
            self.assertEqual(result.returncode, 0, result.stderr)
            cluster.wait_healthy()
        cluster.switch_over(0, self.active)
        cluster.wait_healthy()
        wait_until(lambda: all(dozes(self.active, it) for it in self.passives), "the links to doze", pause=0.2)

    def seconds_until_saved(self, since):
        self.cluster.node(10).lmtp(timeout=60).deliver(address(0), mail.message("hello"))
        seconds = time.monotonic() - since
        print(f"mail again after {seconds:.2f} s")
        return seconds

    def test_a_paused_active_is_replaced_in_time(self):
        self.active.pause()
        self.assertLessEqual(self.seconds_until_saved(self.active.signalled_at), FAILOVER_LIMIT_SECONDS)

    def test_an_active_that_is_cut_from_its_passives_alone_is_replaced_while_its_client_waits(self):
        self.cluster.network.partition([self.active], self.passives)
        self.seconds_until_saved(time.monotonic())

"""The planner's lease goes to a node that can reach the actives."""

from harness.case import ClusterCase
from harness.network_cluster import NetworkCluster
from harness.system import wait_until


class OneLinkIsCut(ClusterCase):
    def test_a_drain_ends_though_the_lowest_node_cannot_reach_the_active(self):
        cluster = self.cluster = NetworkCluster(self.folder, nodes=5, databases=1, users=1, cache_mib=8, log_mib=32)
        self.addCleanup(cluster.destroy)
        cluster.start()
        lowest, _, active, drained, _ = cluster.nodes
        cluster.command("database move", 0, "--from", lowest.id, "--to", drained.id, "--wait").check_returncode()
        cluster.wait_healthy()
        cluster.switch_over(0, active)
        cluster.wait_healthy()
        cluster.network.partition([lowest], [active]).wait_for_effect()
        drained.admin("POST", f"/v1/nodes/{drained.id}/drain")

        def holders():
            return [copy["node"] for copy in active.status()["databases"][0]["copies"]]

        wait_until(lambda: drained.id not in holders(), "the copy to move")

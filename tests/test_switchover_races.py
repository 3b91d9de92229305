"""An operator's switchover meets a change of the active that has another cause."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.case import ClusterCase
from harness.network import RESET
from harness.network_cluster import NetworkCluster


class SwitchoverRaces(ClusterCase):
    def test_the_chosen_node_is_preferred_though_it_took_over_by_itself(self):
        self.cluster = cluster = NetworkCluster(self.folder, databases=1, users=1, cache_mib=8)
        self.addCleanup(cluster.destroy)
        cluster.start()
        old, chosen, asked = cluster.nodes
        cluster.switch_over(0, old)
        cluster.wait_healthy()
        cut = cluster.network.partition([chosen, asked], [cluster.etcd], how=RESET)
        with ThreadPoolExecutor() as pool:
            order = pool.submit(asked.admin, "POST", "/v1/databases/0/switchover", {"to": chosen.id})
            # Nothing shows that the order is under way. One that comes late must end the same.
            time.sleep(1)
            old.kill()
            time.sleep(0.5)
            cut.heal()
            status = order.result()
        self.assertEqual((status["active"], status["preferred"]), (chosen.id, chosen.id))

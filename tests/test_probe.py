from harness.case import ClusterCase
from harness.cluster import address
from harness.fleet import Fleet
from harness.system import wait_until
from test_moves import Moves
from test_space import delivery_code


class Probe(Fleet, Moves, ClusterCase):
    uses_etcd = True

    def test_a_node_that_restarts_without_etcd_passes_mail_on(self):
        self.start(nodes=5, databases=1, users=1).wait_healthy()
        node = self.strangers()[0]
        self.etcd.kill()
        node.kill()
        node.start()
        wait_until(lambda: delivery_code(node, address(0), 1000) == 250, "a delivery", 30)

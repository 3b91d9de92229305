"""An order is saved in etcd or on the nodes first. It holds even if neither can, since a forcing trusts no list."""

from harness import forcing
from harness.accounts import AccountSteps
from harness.case import ClusterCase
from harness.cluster import Node, address
from harness.system import in_parallel, wait_until

LOCKED_OUT, BYSTANDER = address(0), address(1)


class HangingEtcd(AccountSteps, ClusterCase):
    """A hang leaves no trace in etcd, so its notes pass for complete afterwards."""

    uses_etcd = True

    def copies(self) -> list[Node]:
        """The active comes first."""
        database = self.cluster.databases()[0]
        ids = sorted((it["node"] for it in database["copies"]), key=lambda it: it != database["active"])
        return [self.cluster.node(it) for it in ids]

    def hang_etcd(self) -> None:
        self.cluster.wait_healthy()
        wait_until(lambda: "raft_term" in str(self.etcd.contents()), "the notes to count as complete")
        self.etcd.pause()
        for node in self.cluster.nodes:
            wait_until(lambda node=node: not node.status()["coordinator_reachable"], "the hang to be noticed")

    def suspend_without(self, absent: Node) -> None:
        self.hang_etcd()
        absent.kill()
        self.assertIn("the order is in force", self.refusal("user suspend", LOCKED_OUT))
        self.assertEqual(self.login_result(LOCKED_OUT), "CONTACTADMIN")

    def force_on(self, nodes: list[Node]) -> None:
        self.etcd.resume()
        in_parallel(lambda node: node.start(), nodes)
        forcing.force(self.cluster, 0)


class WhileEtcdHangs(HangingEtcd):
    def test_logins_wait_if_the_nodes_that_have_saved_an_order_are_lost(self) -> None:
        self.start(databases=1, users=2).wait_healthy()
        lost, emptied, absent = self.copies()
        self.suspend_without(absent)
        in_parallel(lambda node: node.kill(), [lost, emptied])
        emptied.replace_disk()
        self.force_on([emptied, absent])
        for name in (LOCKED_OUT, BYSTANDER):
            self.assertEqual(self.login_result(name, node=absent), "UNAVAILABLE")
        self.assertEqual(absent.admin("GET", "/v1/accounts-in-doubt")["closed_to_logins"], [0])

    def test_an_intruder_is_locked_out_though_the_order_can_be_saved_nowhere(self) -> None:
        self.start(nodes=6, databases=1, users=2).wait_healthy()
        needed = self.copies()
        self.hang_etcd()
        for node in self.cluster.nodes:
            if node not in needed:
                node.kill()
        self.assertIn("the order is in force", self.refusal("user suspend", LOCKED_OUT))
        results = [self.login_result(it, node=needed[0]) for it in (LOCKED_OUT, BYSTANDER)]
        self.assertEqual(results, ["CONTACTADMIN", "OK"])


class OldDisk(HangingEtcd):
    """Of the two nodes that have saved an order, one is lost, and the other returns with an old disk."""

    def setUp(self) -> None:
        super().setUp()
        self.start(databases=1, users=2).wait_healthy()
        lost, outdated, absent = self.copies()
        old_disk = outdated.copy_disk(self.folder / "old-disk")
        self.suspend_without(absent)
        in_parallel(lambda node: node.kill(), [lost, outdated])
        outdated.replace_disk(old_disk)
        self.force_on([outdated, absent])
        self.result = self.login_result(LOCKED_OUT, node=absent)

    def test_a_lockout_that_only_an_old_disk_has_forgotten_lets_nobody_in(self) -> None:
        self.assertNotEqual(self.result, "OK")

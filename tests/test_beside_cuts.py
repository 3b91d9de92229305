"""One cut link or one lost node holds up no growth, rebuild or answer."""

import contextlib
import re
from pathlib import Path

from harness import mail
from harness.case import ClusterCase
from harness.cluster import Node, address
from harness.fleet import Fleet
from harness.network_cluster import NetworkCluster
from harness.system import wait_until

USERS = 8


class CutCase(Fleet, ClusterCase):
    def start_hosts(self, nodes: int, more_config: str = "") -> list[Node]:
        self.cluster = NetworkCluster(self.folder, nodes=nodes, databases=1, users=USERS, cache_mib=8, log_mib=32)
        self.addCleanup(self.cluster.destroy)
        for node in self.cluster.nodes:
            config = Path(node.entry["config"])
            text = re.sub(r"(?m)^#? ?(rebuild_after_seconds) = .*$", r"\1 = 5", config.read_text())
            config.write_text(text + more_config)
        self.cluster.start()
        status = self.cluster.living().status
        wait_until(lambda: all(it["level"] and not it.get("no_vote") for it in status()["nodes"]), status)
        return self.cluster.nodes

    def await_active(self) -> Node:
        return self.cluster.node(wait_until(lambda: self.cluster.databases()[0]["active"], "an active"))

    def deliver_to_all(self, node: Node) -> None:
        with contextlib.closing(node.lmtp()) as session:
            for number in range(USERS):
                session.deliver(address(number), mail.message(f"for-{number}", 500))


class Growths(CutCase):
    def test_a_node_without_etcd_delivers_to_a_database_that_was_added_meanwhile(self) -> None:
        *_, apart = self.start_hosts(5)
        self.succeed("node drain", apart.id)
        self.cluster.network.partition([apart], [self.cluster.etcd])
        self.succeed("database grow", "--to", 2)
        self.assertEqual(len(self.cluster.one_user_per_database()), 2)
        self.deliver_to_all(apart)


class ActiveWithoutEtcd(CutCase):
    def test_a_lost_copy_is_rebuilt(self) -> None:
        nodes = self.start_hosts(4)
        active = self.await_active()
        self.cluster.network.partition([active], [self.cluster.etcd])
        lost = next(it for it in nodes if it is not active)
        lost.kill()
        self.await_move_from(lost)

    def test_its_node_is_drained(self) -> None:
        *_, spare = self.start_hosts(4)
        active = self.await_active()
        self.cluster.network.partition([active], [self.cluster.etcd])
        spare.admin("POST", f"/v1/nodes/{active.id}/drain")
        self.await_move_from(active)

    def await_move_from(self, leaving: Node) -> None:
        spare = self.cluster.nodes[-1]

        def has_moved() -> bool:
            return leaving.id not in {it["node"] for it in spare.status()["databases"][0]["copies"]}

        wait_until(has_moved, self.cluster.summary, seconds=90)
        self.deliver_to_all(spare)

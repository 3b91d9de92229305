"""One cut link or one lost node holds up no growth, rebuild or answer."""

import contextlib
import re
import time
from pathlib import Path

from harness import mail
from harness.case import ClusterCase
from harness.cluster import Node, address
from harness.fleet import Fleet
from harness.network_cluster import NetworkCluster
from harness.system import wait_until

USERS = 8
# Over twice the time after which an active without etcd hands over.
WATCH_SECONDS = 12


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

    def test_a_growth_ends_though_a_node_is_lost_before_the_first_activation(self) -> None:
        first, _, _, lost, _ = self.start_hosts(5)
        # It has no copy, so it gets one. Without etcd it is late in opening that.
        self.cluster.network.partition([lost], [self.cluster.etcd])
        first.admin("POST", "/v1/growth", {"to": 2})
        lost.kill()
        self.assertIn(lost.id, self.placement()[1])
        wait_until(lambda: not first.admin("GET", "/v1/growth")["growing"], self.cluster.summary, seconds=120)
        self.assertNotIn(lost.id, self.placement()[1])
        self.assertEqual(len(self.cluster.one_user_per_database()), 2)
        self.deliver_to_all(first)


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

    def test_it_keeps_a_database_that_no_other_copy_could_take(self) -> None:
        self.start_hosts(3)
        self.cluster.wait_healthy()
        active, etcd = self.await_active(), self.cluster.etcd
        backup = etcd.back_up()
        self.cluster.network.partition([active], [etcd])
        etcd.restore(backup)
        self.cluster.others(active)[0].kill()
        end = time.monotonic() + WATCH_SECONDS
        while time.monotonic() < end:
            self.deliver_to_all(active)
            time.sleep(0.5)

    def await_move_from(self, leaving: Node) -> None:
        spare = self.cluster.nodes[-1]

        def has_moved() -> bool:
            return leaving.id not in {it["node"] for it in spare.status()["databases"][0]["copies"]}

        wait_until(has_moved, self.cluster.summary, seconds=90)
        self.deliver_to_all(spare)


class Answers(CutCase):
    def test_a_move_is_ordered_through_a_node_that_has_no_link_to_the_active(self) -> None:
        *nodes, spare, asked = self.start_hosts(5)
        leaving = next(it for it in reversed(nodes) if it is not self.await_active())
        self.cluster.network.partition([asked], [it for it in nodes if it is not leaving])
        self.deliver_to_all(asked)
        asked.admin("POST", "/v1/databases/0/move", {"from": leaving.id, "to": spare.id})
        self.await_empty(leaving)

    def test_verify_reaches_a_copy_beyond_a_cut(self) -> None:
        self.start_hosts(3)
        self.cluster.wait_healthy()
        asked, beyond = self.cluster.others(self.await_active())
        noticed = asked.logged().count("is down")
        self.cluster.network.partition([asked], [beyond])
        wait_until(lambda: asked.logged().count("is down") > noticed, "the cut to be noticed")
        report = asked.admin("POST", "/v1/databases/0/verify")
        self.assertEqual((report["unverified"], report["copies_identical"]), ([], True))

    def test_each_node_finds_the_database_online_and_flushes_it_whichever_link_is_cut(self) -> None:
        archive = self.folder / "archive"
        archive.mkdir()
        nodes = self.start_hosts(3, f'\n[archive]\nurl = "file://{archive}"\nunencrypted = true\n')
        self.succeed("archive begin")
        for spared in nodes:
            one, other = self.cluster.others(spared)
            noticed = {node: node.logged().count("is down") for node in (one, other)}
            cut = self.cluster.network.partition([one], [other])
            for node, count in noticed.items():
                self.check_answers_of(node, count)
            self.assertGreater(cut.heal(), 0)
            self.cluster.wait_healthy()
            wait_until(lambda: all(it["up"] for node in nodes for it in node.status()["nodes"]), "all links")

    def check_answers_of(self, node: Node, links_lost_before: int) -> None:
        wait_until(lambda: node.logged().count("is down") > links_lost_before, "the cut to be noticed")
        self.deliver_to_all(node)
        wait_until(lambda: node.status()["databases"][0]["state"] == "online", node.status, seconds=20)
        wait_until(lambda: node.http("GET", "/readyz")[0] == 200, "readiness", seconds=30)
        node.admin("POST", "/v1/archive/flush")

"""After a confirmed removal, a node loses its disk, and then reaches only removed nodes."""

import tomllib
from pathlib import Path

import test_members
from harness.case import ClusterCase
from harness.cluster import address
from harness.fleet import Fleet
from harness.system import wait_until
from test_clones import linked
from test_known_issues import happens


class RemovedNeighbour(Fleet, ClusterCase):
    uses_etcd, add = True, test_members.Replacement.add

    def start_alone_with_it(self, is_disk_empty: bool) -> None:
        self.node, informed, removed = self.start(databases=1, users=1).nodes
        self.cluster.wait_healthy()
        disk = None if is_disk_empty else self.node.copy_disk(self.folder / "old-disk")
        added = self.add("rack4")
        test_members.await_added(self.cluster, added)
        removed.kill()
        self.succeed("node drain", removed.id, "--wait")
        self.succeed("node remove", removed.id, test_members.UNSEARCHED)
        for it in (self.node, informed, added, self.etcd):
            it.kill()
        self.node.replace_disk(disk)
        self.token = tomllib.loads(Path(removed.entry["config"]).read_text())["cluster"]["admin_token"]
        removed.start()
        self.start_and_await_link(removed.id)

    def start_and_await_link(self, peer: int) -> None:
        self.node.start()
        wait_until(lambda: self.node.answers() and peer in linked(self.node), "the link that nothing forbids")

    def takes_its_token(self) -> bool:
        return happens(lambda: self.node.http("GET", "/v1/status", f"Bearer {self.token}")[0] == 200, 3)


class EmptyDisk(RemovedNeighbour):
    def test_the_removed_node_is_no_majority_for_it_even_after_a_restart(self) -> None:
        self.start_alone_with_it(is_disk_empty=True)
        self.assertFalse(self.takes_its_token())
        self.node.kill()
        self.start_and_await_link(3)
        self.assertFalse(self.takes_its_token())


class OldDisk(RemovedNeighbour):
    def setUp(self) -> None:
        super().setUp()
        self.start_alone_with_it(is_disk_empty=False)

    def test_a_removed_nodes_token_opens_no_node_with_an_old_disk(self) -> None:
        self.assertFalse(self.takes_its_token())


class RemovedMajority(RemovedNeighbour):
    def test_removed_nodes_are_not_trusted_though_they_are_all_that_it_knows(self) -> None:
        self.node, *removed = self.start(databases=1, users=1).nodes
        self.cluster.wait_healthy()
        disk = self.node.copy_disk(self.folder / "old-disk")
        added = [self.add(f"rack{id}", id) for id in (4, 5)]
        for node in added:
            test_members.await_added(self.cluster, node)
        for node in removed:
            self.succeed("node drain", node.id, "--wait")
        # Neither may hear of the other's removal.
        for node in removed:
            node.kill()
        # The first is confirmed only once the second need not save it.
        for node in removed:
            self.cluster.command("node remove", node.id, test_members.UNSEARCHED)
        for node in removed:
            self.succeed("node remove", node.id, test_members.UNSEARCHED)
        for it in (self.node, *added, self.etcd):
            it.kill()
        self.token = tomllib.loads(Path(removed[0].entry["config"]).read_text())["cluster"]["admin_token"]
        for node in removed:
            node.start()
        for loss in (lambda: self.node.replace_disk(disk), self.node.replace_disk, self.reboot_hosts):
            loss()
            self.start_and_await_link(removed[0].id)
            wait_until(lambda: removed[1].id in linked(self.node), "its other link")
            self.assertFalse(self.takes_its_token())
            self.node.kill()


class NoEtcd(ClusterCase):
    uses_etcd = True

    def test_a_restarted_node_is_ready_and_a_rebooted_one_says_why_it_is_not(self) -> None:
        self.start(nodes=4, databases=1, users=1).wait_healthy()
        copies = [it["node"] for it in self.cluster.databases()[0]["copies"]]
        (node,) = (it for it in self.cluster.nodes if it.id not in copies)
        wait_until(lambda: len(list(self.runtime_folder.glob("candor-removals-*"))) == 4, "the nodes' files")
        self.etcd.kill()

        def restart() -> None:
            node.kill()
            node.start()
            wait_until(lambda: node.answers() and len(linked(node)) == 4, "its links")

        restart()
        wait_until(lambda: node.http("GET", "/readyz")[0] == 200, "its readiness")
        node.imap(address(0)).close()
        self.reboot_hosts()
        restart()
        status, reason = node.http("GET", "/readyz")
        self.assertEqual((status, b"etcd" in reason), (503, True))
        self.etcd.start()
        wait_until(lambda: node.http("GET", "/readyz")[0] == 200, "its readiness")

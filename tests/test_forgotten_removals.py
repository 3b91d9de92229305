"""After a confirmed removal, a node loses its disk, and then reaches only the removed node."""

import tomllib
import unittest
from pathlib import Path

import test_members
from harness.case import ClusterCase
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

    @unittest.expectedFailure
    def test_a_removed_nodes_token_opens_no_node_with_an_old_disk(self) -> None:
        self.assertFalse(self.takes_its_token())

"""Racks, drains, rebuilds and rebalancing."""

import tomllib
from collections import Counter

from harness import mail
from harness.case import ClusterCase
from harness.cluster import candor


class Fleet:
    def racks(self):
        return {node["id"]: node["rack"] for node in self.cluster.living().status()["nodes"]}

    def placement(self):
        databases = self.cluster.databases().values()
        return [[copy["node"] for copy in database["copies"]] for database in databases]

    def copies_by_node(self):
        return Counter(node for copies in self.placement() for node in copies)

    def assert_racks_apart(self):
        racks = self.racks()
        for copies in self.placement():
            self.assertEqual(len({racks[node] for node in copies}), 3, copies)


class Racks(Fleet, ClusterCase):
    def test_copies_lie_in_three_racks_and_outlast_the_loss_of_one(self):
        self.start(nodes=8, racks=4, databases=8, cache_mib=8).wait_healthy()
        self.assertEqual(self.racks(), {id: f"rack{(id + 1) // 2}" for id in range(1, 9)})
        self.assert_racks_apart()
        self.assertEqual(set(self.copies_by_node().values()), {3})
        self.assertEqual(len({copies[0] for copies in self.placement()}), 8)
        users, placement = self.cluster.one_user_per_database(), self.placement()

        # The racks need not be given again, and cannot change.
        self.cluster.stop()
        refused = candor("dev", "--dir", self.cluster.dir, "--racks", 3)
        self.assertIn("created with --racks 4", refused.stderr)
        del self.cluster.options["racks"]
        self.cluster.start()
        self.assertEqual(self.placement(), placement)

        for node in self.cluster.nodes[:2]:
            node.kill()
        lmtp = self.cluster.living().lmtp(timeout=20)
        for user in users.values():
            lmtp.deliver(user, mail.message("hello"))

    def test_init_takes_a_rack_for_every_host_or_for_none(self):
        def init(*hosts):
            return candor("init", *hosts, "--etcd", "http://etcd:2379", "--out", self.folder)

        self.assertIn("at least 3 racks", init("a=r1", "b=r1", "c=r2").stderr)
        self.assertIn("every host a rack", init("a=r1", "b=r2", "c").stderr)
        self.assertIn("a rack's name", init("a=r1", "b=r2", "c=").stderr)
        self.assertEqual(init("a=r7", "b:12000=r7", "c=r2", "d=r3").returncode, 0)
        config = tomllib.loads((self.folder / "node2.toml").read_text())
        self.assertEqual([node["rack"] for node in config["nodes"]], ["r7", "r7", "r2", "r3"])
        self.assertEqual(config["cluster"]["first_racks"], [1, 1, 2, 3])

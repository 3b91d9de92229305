"""A clone with a coordinator of its own has the cluster's secrets, but is none of its nodes (I11)."""

import json
import re
import time

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address, candor
from harness.etcd import Etcd
from harness.system import claim_ports
from test_identity import LISTENERS, stop, twin_of

# Several times the longest pause between two dials.
DIALLING_SECONDS = 3


class OwnCoordinator(ClusterCase):
    """Not all nodes are cloned, so the clones' configs still name some of the originals."""

    uses_etcd = True

    def setUp(self):
        super().setUp()
        self.start(databases=3, users=12).wait_healthy()
        self.users = [address(number) for number in range(12)]
        (self.folder / "clone").mkdir()
        self.own_etcd = Etcd(self.folder / "clone")
        self.addCleanup(self.own_etcd.kill)
        self.own_etcd.start()

    def clone(self, originals, *also_changed):
        old = [node.entry[name] for node in originals for name in LISTENERS] + list(also_changed)
        places = {old: f"127.0.0.1:{new}" for new, old in enumerate(old, start=claim_ports())}

        def relocate(text):
            text = text.replace(self.etcd.url, self.own_etcd.url)
            return re.sub(r"127.0.0.1:\d+", lambda it: places.get(it[0], it[0]), text)

        clones = [twin_of(node, f"clone{node.id}", relocate) for node in originals]
        for node, clone in zip(originals, clones):
            node.pause()
            node.copy_disk(clone.data)
            node.resume()
            clone.entry |= {name: places[node.entry[name]] for name in LISTENERS}
            self.addCleanup(stop, clone)
        self.cluster.wait_healthy()
        return clones

    def move(self, clone):
        where = ("--to", clone.entry["peer"], "--config", clone.entry["config"])
        result = candor("node", "moved", clone.id, *where)
        self.assertEqual(result.returncode, 0, result.stderr)

    def test_clone_that_was_moved_in_a_copy_of_etcd_takes_no_mail_from_the_cluster(self):
        *originals, third = self.cluster.nodes
        clones = self.clone(originals, third.entry["admin"])
        self.own_etcd.restore(self.etcd.back_up())
        for clone in clones:
            self.move(clone)
            clone.start()
        time.sleep(DIALLING_SECONDS)
        for user in self.users:
            third.lmtp().deliver(user, mail.message(user))
        seen_by_clones = [linked(clone) for clone in clones]
        for clone in clones:
            clone.kill()
        self.cluster.wait_healthy()
        lost = [user for user in self.users if not originals[0].imap(user).bodies()]
        self.assertEqual(lost, [])
        self.assertEqual(seen_by_clones, [[1, 2], [1, 2]])
        self.assertIn("is not the process that is registered", third.logged())
        self.assert_copies_identical()

    def test_move_with_the_config_of_a_clone_goes_to_its_own_coordinator(self):
        (clone,) = self.clone(self.cluster.nodes[:1])
        self.move(clone)
        self.assertEqual(address_of_first(self.etcd), self.cluster.nodes[0].entry["peer"])
        self.assertEqual(address_of_first(self.own_etcd), clone.entry["peer"])


def linked(node):
    return [other["id"] for other in node.status()["nodes"] if other["up"]]


def address_of_first(etcd):
    record = next(value for key, value in etcd.contents().items() if key.endswith("/nodes/1"))
    return json.loads(record)["node"]["address"]

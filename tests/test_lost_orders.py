"""The built-in coordinator's disk loses writes to both of its files."""

import json

from harness.case import ClusterCase
from harness.fleet import Fleet
from harness.system import wait_until


class LostOrders(Fleet, ClusterCase):
    def is_draining(self):
        return next(node["draining"] for node in self.fleet()["nodes"] if node["id"] == 4)

    def order_and_lose(self, method, changes):
        files = [self.cluster.dir / name for name in ("coordinator", "coordinator.new")]
        self.cluster.stop()
        before = [file.read_bytes() for file in files]
        self.cluster.start()
        node = self.cluster.node(1)
        node.admin(method, "/v1/nodes/4/drain")
        members, count = node.data / "members", json.dumps({4: changes}, separators=(",", ":"))
        wait_until(lambda: members.exists() and count in members.read_text(), "a node to save the order")
        self.cluster.stop()
        for file, old in zip(files, before, strict=True):
            file.write_bytes(old)
        self.cluster.start()

    def test_neither_a_drain_nor_its_cancel_is_forgotten(self):
        self.start(nodes=4, databases=1, cache_mib=8).wait_healthy()
        self.order_and_lose("POST", 1)
        wait_until(self.is_draining, "the drain to be put back")
        self.order_and_lose("DELETE", 2)
        wait_until(lambda: not self.is_draining(), "the cancel to be put back")

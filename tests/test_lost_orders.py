"""The coordinator loses the writes that recorded an operator's orders."""

import json

from harness.case import ClusterCase
from harness.etcd import Etcd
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


class ForgetfulEtcd(Fleet, ClusterCase):
    def test_a_rebalancing_and_an_older_releases_drain_are_put_back(self):
        etcd = Etcd(self.folder)
        self.addCleanup(etcd.kill)
        etcd.start()
        self.start(nodes=4, databases=2, cache_mib=8, etcd=etcd.url).wait_healthy()
        node = self.cluster.node(1)
        key = next(key for key in etcd.contents() if key.endswith("/orders"))

        def saved():
            members = node.data / "members"
            return members.read_text() if members.exists() else ""

        def stored():
            return json.loads(etcd.contents()[key])["orders"]

        # A rebalancing cannot end while a node with copies is down.
        self.cluster.node(3).kill()
        for method, is_wanted in (("POST", True), ("DELETE", False)):
            with self.subTest(method):
                before = etcd.back_up()
                wait_until(lambda m=method: node.http(m, "/v1/rebalance", f"Bearer {node.token}")[0] == 200, "it")
                etcd.restore(before)
                wait_until(lambda it=is_wanted: stored()["rebalancing"] == it, "the order to be put back")

        # 633bdd2 recorded a drain without a count of its changes.
        before, record = etcd.back_up(), json.loads(etcd.contents()[key])
        record["orders"]["draining"] = [4]
        etcd.ask("put", key, json.dumps(record))
        wait_until(lambda: '{"4":1}' in saved(), "a node to save the drain")
        etcd.restore(before)
        wait_until(lambda: stored()["draining"] == [4], "the drain to be put back")


class ForgottenGrowth(Fleet, ClusterCase):
    uses_etcd = True

    def test_a_growth_goes_on_after_a_restore_of_etcd(self):
        node, second, third = self.start(databases=1, users=4, cache_mib=8).nodes
        self.cluster.wait_healthy()
        wait_until(lambda: node.admin("GET", "/v1/upgrade")["level"] >= 4, "the level")
        before = self.etcd.back_up()
        node.admin("POST", "/v1/growth", {"to": 2})
        # A growth cannot end while a copy is down.
        third.kill()
        members = node.data / "members"
        wait_until(lambda: members.exists() and "added_databases" in members.read_text(), "the order to be saved")
        node.kill()
        second.kill()
        self.etcd.restore(before)
        for each in self.cluster.nodes:
            each.start()

        def progress():
            code, body = node.http("GET", "/v1/growth", f"Bearer {node.token}")
            return code == 200 and [json.loads(body)[it] for it in ("databases", "slots_to_move", "slots_to_clear")]

        wait_until(lambda: progress() == [2, 0, 0], progress, 150)
        wait_until(lambda: not node.admin("GET", "/v1/growth")["growing"], "the order to end")

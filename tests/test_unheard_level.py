"""A node that has not heard the format level from etcd gives no answer that ignores a rename."""

from pathlib import Path
from typing import Any

from harness.accounts import AccountSteps
from harness.case import ClusterCase
from harness.cluster import CANDOR, PASSWORD, address
from harness.moving import Relay
from harness.system import wait_until
from test_upgrades import Steps

FIRST, NAME = address(0), "renamed@example.test"


class UnheardLevel(AccountSteps, Steps, ClusterCase):
    uses_etcd = True

    def filter_etcd(self, node: Any, is_dropped: Any) -> None:
        """From the node's next start."""
        relay = Relay(self, self.etcd.url.removeprefix("http://"), lambda data: None if is_dropped(data) else data)
        config = Path(node.entry["config"])
        config.write_text(config.read_text().replace(self.etcd.url, f"http://{relay.address}"))

    def test_a_node_that_starts_with_an_empty_disk_lets_only_the_new_name_in(self) -> None:
        self.start(databases=2, users=1).wait_healthy()
        self.order("user rename", FIRST, NAME)
        node = self.cluster.nodes[-1]
        self.filter_etcd(node, lambda _: True)
        node.kill()
        node.replace_disk()
        node.start()

        def serves() -> bool:
            self.assertNotEqual(self.login_result(FIRST, node=node), "OK")
            result = self.login_result(NAME, node=node)
            self.assertIn(result, ("OK", "UNAVAILABLE"))
            return result == "OK"

        wait_until(serves, "the node to serve")
        code, _ = node.http("POST", "/v1/users", f"Bearer {node.token}", {"address": NAME, "password": PASSWORD})
        self.assertEqual(code, 409)

    def test_a_node_that_can_ask_nobody_puts_orders_off_and_does_not_call_them_wrong(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        node = self.cluster.nodes[-1]
        self.filter_etcd(node, lambda _: True)
        for each in self.cluster.nodes:
            each.kill()
        node.replace_disk()
        node.start()
        orders = [
            ("PUT", f"/v1/users/{FIRST}/hold", None),
            ("POST", f"/v1/users/{FIRST}/rename", {"to": NAME}),
        ]
        for method, path, body in orders:
            code, text = node.http(method, path, f"Bearer {node.token}", body)
            self.assertEqual(code, 503, text)

    def test_a_node_without_etcd_has_the_new_level_when_the_upgrade_is_finished(self) -> None:
        self.start_older(databases=1, users=1)
        node, is_cut = self.cluster.nodes[-1], False
        self.filter_etcd(node, lambda _: is_cut)
        self.replace(self.cluster.nodes, CANDOR)
        wait_until(lambda: '"ready":[1,2,3]' in str(self.etcd.contents()), "all nodes to be ready")
        is_cut = True
        self.cluster.nodes[0].admin("POST", "/v1/upgrade/finish")
        self.assertEqual(node.admin("GET", "/v1/upgrade")["level"], self.new_level)

"""The admin API."""

import json
import socket

from harness import mail
from harness.case import ClusterCase
from harness.cluster import PASSWORD, address

COUNTERS = ("lag_bytes", "lag_ms", "pages_detected", "pages_repaired", "pages_pending")


def is_answered(connection):
    """Leaves the connection open."""
    answer = b""
    try:
        connection.sendall(b"GET /healthz HTTP/1.1\r\nhost: a\r\n\r\n")
        while not answer.endswith(b"ok\n") and (more := connection.recv(4096)):
            answer += more
    except ConnectionError:
        return False
    return answer.startswith(b"HTTP/1.1 200")


class Admin(ClusterCase):
    def setUp(self):
        super().setUp()
        self.start().wait_healthy()

    def fill_and_checkpoint(self):
        lmtp = self.cluster.nodes[0].lmtp()
        for number in range(120):
            lmtp.deliver(address(number % 60), mail.message(number, 50_000))
        self.cluster.checkpoint()

    def page_files(self):
        return [
            {name: mail.digest(path.read_bytes()) for name, path in node.files("pages").items()}
            for node in self.cluster.nodes
        ]

    def test_every_node_and_the_command_give_the_whole_status(self):
        printed = json.loads(self.cluster.command("status", "--json").stdout)
        for status in [printed, *(node.status() for node in self.cluster.nodes)]:
            self.assertEqual(status["page_bytes"], 16384)
            nodes = [(node["id"], node["up"]) for node in status["nodes"]]
            self.assertEqual(nodes, [(1, True), (2, True), (3, True)])
            self.assertEqual([database["id"] for database in status["databases"]], list(range(6)))
            for database, first in zip(status["databases"], printed["databases"]):
                self.assertEqual((database["state"], database["quarantined_mailboxes"]), ("online", 0))
                self.assertIn(database["active"], (1, 2, 3))
                self.assertEqual(database["active"], first["active"])
                self.assertIsInstance(database["epoch"], int)
                self.assertEqual(sorted(copy["node"] for copy in database["copies"]), [1, 2, 3])
                for copy in database["copies"]:
                    self.assertEqual(copy["state"], "healthy")
                    self.assertEqual([copy[name] for name in COUNTERS], [0] * 5)

    def test_a_stranger_with_many_connections_keeps_no_operator_out(self):
        node = self.cluster.nodes[0]
        host, port = node.entry["admin"].rsplit(":", 1)

        def connect(source):
            connection = self.enterContext(socket.create_connection((host, int(port)), 30, (source, 0)))
            return connection, is_answered(connection)

        operator, _ = connect("127.0.0.3")
        for _ in range(600):
            connect("127.0.0.2")
        self.assertTrue(connect("127.0.0.3")[1])
        self.assertTrue(is_answered(operator))

    def test_only_health_and_metrics_need_no_token(self):
        for node in self.cluster.nodes:
            for method, path in (
                ("GET", "/v1/status"),
                ("GET", f"/v1/users/{address(0)}"),
                ("POST", "/v1/databases/0/checkpoint"),
                ("POST", "/v1/databases/0/verify"),
            ):
                for header in (None, "Bearer", f"Bearer {node.token[:-1]}", f"Bearer {node.token}x"):
                    self.assertEqual(node.http(method, path, header)[0], 401, (path, header))
                node.admin(method, path)
            for path in ("/healthz", "/readyz", "/metrics"):
                self.assertEqual(node.http("GET", path)[0], 200, path)
            lines = node.http("GET", "/metrics")[1].decode().splitlines()
            samples = [line for line in lines if line and not line.startswith("#")]
            self.assertTrue(samples)
            for sample in samples:
                self.assertRegex(sample, r"^[a-zA-Z_:][\w:]*(\{.*\})? \S+$")

    def test_nodes_agree_on_users_and_refuse_what_does_not_exist(self):
        for user in map(address, range(10)):
            homes = {n.admin("GET", f"/v1/users/{user}")["database"] for n in self.cluster.nodes}
            self.assertEqual(len(homes), 1)
        node = self.cluster.nodes[0]
        for method, path in (
            ("GET", "/v1/users/nobody@example.test"),
            ("POST", "/v1/databases/99/verify"),
            ("POST", "/v1/databases/99/checkpoint"),
            ("POST", "/v1/databases/x/checkpoint"),
        ):
            self.assertIn(node.http(method, path, f"Bearer {node.token}")[0], (400, 404), path)

    def test_page_files_are_identical_after_a_checkpoint_and_hold_no_password(self):
        self.fill_and_checkpoint()
        first, *others = self.page_files()
        self.assertEqual(len(first), 6)
        self.assertEqual(others, [first, first])
        node = self.cluster.nodes[0]
        self.assertGreater(sum(p.stat().st_size for p in node.files("pages").values()), 4_000_000)
        for path in node.files("").values():
            self.assertFalse(PASSWORD.encode() in path.read_bytes(), path)

    def test_verify_reads_the_disks_and_repairs_what_it_finds(self):
        self.fill_and_checkpoint()
        self.assert_copies_identical()
        sound = self.page_files()
        for page, node in enumerate(self.cluster.nodes, start=5):
            node.set_repair(scrub_mib_per_second=0)
            for path in node.files("pages").values():
                with open(path, "r+b") as file:
                    file.seek(page * 16384 + 1000)
                    file.write(b"spoiled")
        for database in self.cluster.databases():
            report = self.cluster.verify(database)
            found = [report[name] for name in ("bad", "repaired", "unrepairable", "copies_identical")]
            # The first find starts a sweep of the disk's other databases, which may be sooner.
            bad = 3 if database == 0 else report["bad"]
            self.assertEqual(found, [bad, bad, 0, True], report)
            for node in self.cluster.nodes:
                copy = node.copies()[database]
                self.assertEqual([copy["pages_detected"], copy["pages_repaired"]], [1, 1], copy)
        self.cluster.checkpoint()
        self.assertEqual(self.page_files(), sound)

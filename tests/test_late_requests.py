"""An operator's request changes nothing once its sender has left, or has lost its token."""

import contextlib
import json
import re
import socket
import threading
import time

from harness import mail
from harness.bystander import drain, pour
from harness.cluster import PASSWORD, address
from harness.events import history
from harness.system import connect, wait_until
from test_roles import RolesCase

ANN = address(0)
TCP_REPAIR = 19


def head(method, path, authorization, length):
    return f"{method} {path} HTTP/1.1\r\nAuthorization: {authorization}\r\nContent-Length: {length}\r\n\r\n".encode()


class Abandoned(RolesCase):
    def test_no_request_that_waited_in_a_paused_node_undoes_later_orders(self):
        self.start(databases=1, users=1).wait_healthy()
        active = self.cluster.node(self.cluster.databases()[0]["active"])
        sleeper = self.cluster.others(active)[0]
        self.token("admin")
        requests = [
            ("PUT", "/v1/expiry", {"trash_seconds": 90_000, "junk_seconds": None}),
            ("PUT", "/v1/default-folders", {"folders": [{"name": "Late", "subscribed": True}]}),
            ("POST", "/v1/users", {"address": "late@example.test", "password": PASSWORD}),
            ("POST", "/v1/tokens", {"name": "late", "role": "admin"}),
            ("DELETE", "/v1/tokens/a-admin", {}),
            ("PUT", "/v1/repair", {"log_rebuilds": False}),
        ]

        def state():
            parts = ("expiry", "default-folders", "users", "tokens", "repair")
            return [sleeper.admin("GET", f"/v1/{it}") for it in parts]

        before = state()
        sleeper.pause()
        for method, path, fields in requests:
            body = json.dumps(fields).encode()
            with connect(sleeper.entry["admin"], 10) as client:
                client.sendall(head(method, path, f"Bearer {sleeper.token}", len(body)) + body)
                time.sleep(0.1)
                # In this mode a socket closes without a packet.
                client.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        time.sleep(0.5)
        sleeper.resume()
        # A node gives up on a silent sender within 5 s.
        time.sleep(6)
        self.cluster.wait_healthy()
        self.assertEqual(state(), before)
        for request in requests:
            sleeper.admin(*request)
        self.assertFalse([now for now, then in zip(state(), before, strict=True) if now == then])

    def test_a_close_behind_further_input_is_seen(self):
        self.start(databases=1, users=1).wait_healthy()
        active = self.cluster.node(self.cluster.databases()[0]["active"])
        sleeper = self.cluster.others(active)[0]
        sleeper.pause()
        with connect(sleeper.entry["admin"], 10) as client:
            client.sendall(head("DELETE", f"/v1/users/{ANN}", f"Bearer {sleeper.token}", 0) + b"\r\n")
        active.lmtp().deliver(ANN, mail.message("later"))
        sleeper.resume()
        wait_until(lambda: "Delete an account" in sleeper.logged(), "the request to end")
        self.assertEqual(len(active.imap(ANN).bodies()), 1)


class Revoked(RolesCase):
    def test_every_route_refuses_a_body_that_comes_after_the_revocation(self):
        node = self.start(databases=1, users=1).nodes[1]
        self.cluster.wait_healthy()
        leaver, body, held, paths = self.token("admin"), b'{"password": "taken-over"}', {}, []
        for template, operations in json.loads(node.http("GET", "/v1/openapi.json")[1])["paths"].items():
            path = re.sub(r"\{\w+\}", "1", template.replace("{address}", ANN))
            for method, operation in operations.items():
                paths += [(method.upper(), path)] * (operation["x-role"] != "anyone")
                if method != "get" and operation["x-role"] != "operator":
                    held[method, path] = client = connect(node.entry["admin"], 30)
                    lines = head(method.upper(), path, leaver, len(body))
                    client.sendall(lines[:-2] + b"Expect: 100-continue\r\n\r\n")
                    self.assertEqual(client.recv(100), b"HTTP/1.1 100 Continue\r\n\r\n", path)
        self.assertGreater(len(held), 40)
        self.cluster.nodes[0].admin("DELETE", "/v1/tokens/a-admin")
        for request, client in held.items():
            client.sendall(body)
            self.assertEqual(client.recv(12), b"HTTP/1.1 401", request)
        self.assertEqual({node.http(*it, leaver)[0] for it in paths}, {401})
        node.imap(ANN).close()

    def test_a_body_past_the_limit_is_refused(self):
        node = self.start(databases=1, users=1).nodes[0]
        with connect(node.entry["admin"], 30) as client:
            length = (2 << 20) + 1
            client.sendall(head("POST", "/v1/users", f"Bearer {node.token}", length) + b" " * length)
            self.assertEqual(client.recv(12), b"HTTP/1.1 413")


class Audit(RolesCase):
    def test_each_change_of_a_namespace_leaves_an_event_and_no_event_has_a_token(self):
        self.start(databases=1, users=1).wait_healthy()
        node, token = self.cluster.nodes[0], self.token("helpdesk").split()[1]
        self.assertEqual(node.http("DELETE", f"/v1/tokens/{token}", f"Bearer {node.token}")[0], 404)
        for options in ([], ["--separator", "."], ["--separator", "/"]):
            self.assertEqual(self.cluster.command("user namespace", ANN, *options).returncode, 0)
        wait_until(lambda: len(history(node, ANN, contains="transfer")["events"]) >= 3, "a look and two changes", 20)
        wait_until(lambda: "Revoke a token" in node.logged(), "the revocation's event")
        self.assertNotIn(token, node.logged())


class Scrapes(RolesCase):
    def test_mail_flows_beside_pipelined_scrapes(self):
        self.start(databases=12, users=1).wait_healthy()
        node, scrapes = self.cluster.nodes[0], b"GET /metrics HTTP/1.1\r\n\r\n" * 1000
        with contextlib.ExitStack() as cleanup:
            for _ in range(100):
                client = connect(node.entry["admin"], 90)
                cleanup.callback(client.shutdown, socket.SHUT_RDWR)
                threading.Thread(target=pour, args=[client, scrapes], daemon=True).start()
                threading.Thread(target=drain, args=[client], daemon=True).start()
            began = time.monotonic()
            for number in range(10):
                node.lmtp().deliver(ANN, mail.message(number))
                self.assertLess(time.monotonic() - began, 20)

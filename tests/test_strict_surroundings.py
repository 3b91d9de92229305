"""Logins and the HTTP clients, beside the issuers, clients and web servers that providers have."""

import http.server
import json
import ssl
import threading

from harness.case import ClusterCase
from harness.cluster import PASSWORD, address, candor
from harness.events import Webhook, WebhookRequest, restart
from harness.identity import Issuer, Key, self_signed
from harness.system import wait_until
from test_logins import encode, set_auth

USER = address(0)


class Firewall(WebhookRequest):
    """It refuses a request that names no program, one of over 2 kB, and one that has a certain word."""

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        code = 403 if not self.headers["User-Agent"] else 413 if len(body) > 2000 else 400 if b"poison" in body else 200
        if code == 200:
            self.server.taken.append((self.headers, body))
        self.server.refused += code == 413
        self.send_response(code)
        self.end_headers()


class Forbidding(WebhookRequest):
    """It answers 403 to a request that has a certain word, and `code` to any other."""

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        code = 403 if b"poison" in body else self.server.code
        if code == 200:
            self.server.taken.append((self.headers, body))
        self.server.refused += code == 403
        self.send_response(code)
        self.end_headers()


class Surroundings(ClusterCase):
    def setUp(self):
        super().setUp()
        self.node, self.key = self.start(databases=1, users=2).nodes[0], Key(self.folder, "first")

    def present(self, header=f"n,a={USER},", **claims):
        session = self.node.imap()
        response = encode(f"{header}\1auth=Bearer {self.key.token(USER, **claims)}\1\1")
        session.socket.sendall(f"a AUTHENTICATE OAUTHBEARER {response}\r\nAQ==\r\n".encode())
        while not (line := session.line()).startswith(b"a "):
            pass
        return line.split()[1]

    def test_tokens_and_responses(self):
        set_auth(self.node, {"oauth": Issuer(self, [self.key]).table, "master_users": [address(1)]})
        self.cluster.wait_healthy()
        self.assertEqual([self.present(xms_edov=it) for it in (True, False, "0")], [b"OK", b"NO", b"NO"])
        self.assertEqual(self.present(f"n,a={USER}"), b"OK")
        response = encode(f"{USER}\0{USER}*{address(1)}\0{PASSWORD}")
        self.node.imap().ok(f"AUTHENTICATE PLAIN {response}")
        self.assertEqual(self.node.imap().run("LOGIN my-secret x").status, "NO")
        wait_until(lambda: "the name is no address" in self.node.logged(), "the event of the refusal")
        self.assertNotIn("my-secret", self.node.logged())

    def test_entras_email_counts_only_if_entra_has_verified_it(self):
        entra = "https://login.microsoftonline.com/tenant/v2.0"
        table = {**Issuer(self, [self.key]).table, "issuer": entra}
        set_auth(self.node, {"oauth": table})
        self.cluster.wait_healthy()
        self.assertEqual([self.present(iss=entra, xms_edov=True), self.present(iss=entra)], [b"OK", b"NO"])
        wait_until(lambda: "set address_claim to upn" in self.node.logged(), "the advice")
        set_auth(self.node, {"oauth": {**table, "address_claim": "upn"}})
        self.cluster.wait_healthy()
        self.assertEqual(self.present(iss=entra, upn=USER), b"OK")

    def test_a_keys_url_that_redirects_shows_in_the_status_and_to_the_doctor(self):
        class Moved(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                self.send_response(301 if self.headers["User-Agent"] else 403)
                self.send_header("Location", "/final")
                self.send_header("Content-Length", 0)
                self.end_headers()

        ca, key = self_signed(self.folder, "moved")
        context, server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), http.server.HTTPServer(("127.0.0.1", 0), Moved)
        context.load_cert_chain(ca, key)
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"https://127.0.0.1:{server.server_port}/keys"
        set_auth(self.node, {"oauth": {"issuer": Issuer.NAME, "audience": "mail", "keys_url": url, "ca": str(ca)}})
        other, words = self.cluster.nodes[1], "redirects to /final"
        wait_until(lambda: words in json.dumps(other.admin("GET", "/v1/overview")["problems"]), "the problem")
        self.assertIn(words, self.cluster.command("status").stdout)
        self.assertRegex(candor("doctor", "--config", self.node.entry["config"]).stdout, f"FAILED +oauth.*{words}")

    def test_a_webhook_behind_a_firewall_loses_only_the_event_that_it_refuses(self):
        hook = Webhook()
        hook.RequestHandlerClass = Firewall
        restart(self.node, f'[events.webhook]\nurl = "{hook.url}"\nevents = ["folder_create"]')
        self.cluster.wait_healthy()
        session, names = self.node.imap(USER), [f"{number}{'x' * 900}" for number in range(60)]
        for name in [*names[:30], "poison", *names[30:]]:
            session.ok(f"CREATE {name}")
        wait_until(lambda: len(hook.events()) >= len(names), "the events", 30)
        self.assertEqual([it["folder"] for it in hook.events()], names)
        self.assertGreater(hook.refused, 0)

    def test_one_forbidden_event_holds_up_no_other_and_a_wrong_secret_loses_none(self):
        hook = Webhook()
        hook.RequestHandlerClass = Forbidding
        restart(self.node, f'[events.webhook]\nurl = "{hook.url}"\nevents = ["folder_create"]')
        self.cluster.wait_healthy()
        session = self.node.imap(USER)

        def taken():
            return list({it["id"]: it["folder"] for it in hook.events()}.values())

        for name in ("poison1", "a", "poison2", "b"):
            session.ok(f"CREATE {name}")
        wait_until(lambda: taken() == ["a", "b"], "the other events", 15)
        hook.code, hook.refused = 403, 0
        for name in "cd":
            session.ok(f"CREATE {name}")
        wait_until(lambda: hook.refused >= 6, "several tries")
        hook.code = 200
        wait_until(lambda: taken() == list("abcd"), "the events that have waited")

    def test_a_spoilt_end_of_the_history_is_counted(self):
        self.node.imap(USER).ok("CREATE Last")
        self.assertEqual(self.cluster.command("user history", USER).stdout.count("Last"), 1)
        [file] = (self.node.data / "events").glob("*.open")
        file.write_bytes(file.read_bytes()[:-1] + b"?")
        shown = self.cluster.command("user history", USER)
        self.assertNotIn("Last", shown.stdout)
        self.assertIn("1 stored pieces are damaged", shown.stdout + shown.stderr)

    def test_a_session_is_told_whether_a_suspension_or_a_new_password_has_ended_it(self):
        self.cluster.wait_healthy()
        first, second = self.node.imap(USER), self.node.imap(USER)
        for session, commands, words in [
            (first, [["user suspend"], ["user resume"]], b"has been suspended"),
            (second, [["user passwd", "--password", "another one"]], b"password has been changed"),
        ]:
            for verb, *arguments in commands:
                self.cluster.command(verb, USER, *arguments).check_returncode()
            session.socket.sendall(b"a SELECT INBOX\r\n")
            self.assertIn(words, session.line())

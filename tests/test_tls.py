"""TLS on every port, certificates that change under a running node, and the safe defaults."""

import contextlib
import json
import re
import shutil
import signal
import socket
import ssl
import subprocess
import threading
import time
import tomllib

from harness import mail, tls
from harness.case import ClusterCase
from harness.cluster import CANDOR, PASSWORD, Node, address, candor
from harness.etcd import Etcd
from harness.imap import Imap
from harness.lmtp import LmtpError
from harness.system import claim_ports, connect, wait_until

USER = address(0)
LOGIN = f"LOGIN {USER} {PASSWORD}"
DAY = 24 * 3600


class TlsCase(ClusterCase):
    def succeed(self, *arguments):
        result = candor(*arguments)
        self.assertEqual(result.returncode, 0, result.stderr)
        return result.stdout

    def assert_refused(self, words, *arguments):
        result = candor(*arguments)
        self.assertNotEqual(result.returncode, 0)
        self.assertIn(words, result.stderr)

    def imaps(self, node):
        return Imap(node.entry["imaps"], connect=tls.connector(self.trust))

    def lmtps(self, node):
        return tls.secure_lmtp(node.lmtp(), self.trust, node.entry["lmtp"])

    def get(self, node, path):
        secure = tls.connector(self.trust)
        code, body = tls.request(node.entry["admin"], "GET", path, node.token, secure)
        self.assertEqual(code, 200, body)
        return body.decode()

    def is_healthy(self, node):
        with contextlib.suppress(OSError):
            databases = json.loads(self.get(node, "/v1/status"))["databases"]
            return {copy["state"] for it in databases for copy in it["copies"]} == {"healthy"}

    def metric(self, node, name, *labels):
        lines = self.get(node, "/metrics").splitlines()
        words = (f"candor_{name}{{", *labels)
        [line] = [line for line in lines if all(word in line for word in words)]
        return float(line.split()[-1])

    def days_left(self, node, purpose):
        expiry = self.metric(node, "certificate_expiry_timestamp_seconds", f'"{purpose}"', '"own"')
        return round((expiry - time.time()) / DAY)

    def launch(self, node):
        with open(node.log, "ab") as log:
            node.process = subprocess.Popen(node.entry["command"], stdout=log, stderr=log)
        node.pid = node.process.pid
        self.addCleanup(node.process.wait)
        self.addCleanup(node.process.kill)

    def assert_mail_flows(self, sender, reader, subject):
        message = mail.message(subject, 300_000)
        wait_until(lambda: self.delivers(sender, message), "a delivery")
        session = self.imaps(reader)
        session.ok(LOGIN)
        newest = max(session.bodies().items())[1]
        self.assertIn(b" with LMTPS\r\n", newest)
        self.assertTrue(newest.endswith(message))

    def delivers(self, node, message):
        try:
            self.lmtps(node).deliver(USER, message)
            return True
        except LmtpError as error:
            self.assertTrue(error.retryable, error)


class Dev(TlsCase):
    def setUp(self):
        super().setUp()
        self.nodes = self.start(tls=True, users=1).nodes
        self.node = self.nodes[0]
        self.ca = self.cluster.description["ca_file"]
        self.trust = tls.trusting(self.ca)

    def shown(self, port):
        with tls.connector(self.trust)(self.node.entry[port], 30) as connection:
            return ssl.DER_cert_to_PEM_cert(connection.getpeercert(True)).split()

    def certify(self, *options):
        key = self.cluster.dir / "ca.key"
        self.succeed("certify", "--config", self.node.entry["config"], "--ca-key", key, *options)

    def test_mail_flows_through_any_node_and_across_a_failover(self):
        self.assert_mail_flows(*self.nodes[:2], "before")
        database = json.loads(self.get(self.node, f"/v1/users/{USER}"))["database"]
        status = json.loads(self.succeed("status", "--json", "--dir", self.cluster.dir))
        victim = self.cluster.node(status["databases"][database]["active"])
        victim.kill()
        self.assert_mail_flows(*self.cluster.others(victim), "during")
        self.launch(victim)
        wait_until(lambda: self.is_healthy(victim), "the node to catch up")
        self.assert_mail_flows(victim, victim, "after")

    def test_no_password_is_taken_before_starttls(self):
        session = self.node.imap()
        for word in (b" STARTTLS", b" LOGINDISABLED"):
            self.assertIn(word, session.greeting)
        self.assertNotIn(b"AUTH=", session.greeting)
        self.assertIn("[PRIVACYREQUIRED]", session.run(LOGIN).text)
        self.assertIn("[PRIVACYREQUIRED]", session.run("AUTHENTICATE PLAIN AGEAYg==").text)
        self.assertEqual(session.run("SELECT INBOX").status, "BAD")
        tls.secure_imap(session, self.trust, "localhost:0")
        [offered] = session.ok("CAPABILITY").lines("CAPABILITY")
        self.assertNotRegex(offered, b"STARTTLS|LOGINDISABLED")
        self.assertEqual(session.run("STARTTLS").status, "BAD")
        session.ok(LOGIN)

    def test_curl_logs_in_after_starttls(self):
        command = ["curl", "-sS", "--ssl-reqd", "--cacert", self.ca, "--user", f"{USER}:{PASSWORD}"]
        listed = subprocess.check_output([*command, f"imap://{self.node.entry['imap']}/"], timeout=60)
        self.assertIn(b"INBOX", listed)

    def test_commands_slipped_in_behind_starttls_are_never_run(self):
        session = self.node.imap()
        session.socket.sendall(f"a STARTTLS\r\nb {LOGIN}\r\nc NOOP".encode())
        self.assertTrue(session.line().startswith(b"a OK"))
        tls.shake_hands(session, self.trust, "localhost:0")
        reply = session.run("SELECT INBOX")
        self.assertEqual((reply.status, reply.untagged), ("BAD", []))

        session = self.node.lmtp()
        self.assertEqual(session.code_for(b"MAIL FROM:<a@b>"), 250)
        session.send(b"STARTTLS\r\nLHLO evil\r\nMAIL FROM:<evil@b>\r\n")
        session.expect(220)
        tls.shake_hands(session, self.trust, "localhost:0")
        self.assertEqual(session.code_for(f"RCPT TO:<{USER}>".encode()), 503)
        self.assertEqual(session.code_for(b"MAIL FROM:<a@b>"), 503)
        self.assertEqual(session.code_for(b"STARTTLS"), 503)

    def test_the_admin_token_goes_only_to_a_verified_node(self):
        for path in ("/healthz", "/v1/status"):
            code, body = self.node.http("GET", path, f"Bearer {self.node.token}")
            self.assertEqual((code, b"HTTPS" in body), (400, True))
        status = ("status", "--token", self.node.token, "--admin")
        self.succeed(*status, self.node.entry["admin"], "--ca", self.ca)
        self.assert_refused("wants HTTPS", *status, self.node.entry["admin"])
        self.assert_refused("give --ca", *status, "mail.invalid:11002")
        self.succeed("init", "a", "b", "c", "--etcd", "http://localhost:1", "--out", self.folder)
        stranger = ("--ca", self.folder / "ca.pem")
        self.assert_refused("UnknownIssuer", *status, self.node.entry["admin"], *stranger)

    def test_certificates_change_under_open_sessions_and_bad_ones_are_not_taken(self):
        folder, session = self.cluster.dir / "node1/tls", self.imaps(self.node)
        session.ok(LOGIN)
        for purpose, port, options in (("mail", "imaps", ["--mail"]), ("node", "admin", [])):
            file, label = folder / f"{purpose}.pem", f'"{purpose}"'
            old = file.read_text()
            self.certify("--days", 9, *options)
            new = file.read_text()
            wait_until(lambda: self.shown(port) == new.split(), "the new certificate")
            self.assertEqual(self.days_left(self.node, purpose), 9)
            for bad, words in ((new[:300], "is cut short"), (old, "is not the key of")):
                file.write_text(bad)
                warning = re.compile(f"keeping the old certificates: .*{words}.*{label}")
                wait_until(lambda: warning.search(self.node.logged()), "a warning")
                self.assertEqual(self.metric(self.node, "certificate_reload_refused", label), 1)
                self.assertEqual(self.shown(port), new.split())
            file.write_text(new)
            wait_until(
                lambda: not self.metric(self.node, "certificate_reload_refused", label), "a reload"
            )
        # With files that have not changed, only the signal can cause a reload.
        reloads = self.node.logged().count("reloaded the certificates")
        self.node.signal(signal.SIGHUP)
        wait_until(lambda: self.node.logged().count("reloaded the") == reloads + 2, "two reloads")
        session.ok("SELECT INBOX")

    def test_a_node_takes_no_certificate_but_its_own(self):
        for name in ("node.pem", "node.key"):
            shutil.copy(self.cluster.dir / "node2/tls" / name, self.cluster.dir / "node1/tls")
        wait_until(lambda: "issued for node1." in self.node.logged(), "a warning")
        self.node.kill()
        self.assert_refused("candor certify", "node", "--config", self.node.entry["config"])
        self.certify()
        self.launch(self.node)
        wait_until(lambda: self.is_healthy(self.node), "the node to rejoin")

    def test_mail_flows_amid_handshakes_that_never_finish(self):
        outgoing, stopping, sent = ssl.MemoryBIO(), threading.Event(), []
        with contextlib.suppress(ssl.SSLWantReadError):
            self.trust.wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname="a").do_handshake()
        hello = outgoing.read()

        def greet(port):
            connection = connect(self.node.entry[port], 60)
            connection.sendall(hello)
            return connection

        def flood(port):
            while not stopping.is_set():
                with contextlib.suppress(OSError), greet(port) as connection:
                    sent.append(connection.recv(1))

        ports = ("imaps", "admin", "peer")
        stalled = [greet(port) for port in ports for _ in range(50)]
        self.addCleanup(stopping.set)
        for port in ports * 3:
            threading.Thread(target=flood, args=(port,), daemon=True).start()
        while len(sent) < 3000:
            self.assert_mail_flows(self.node, self.node, f"after {len(sent)}")
            time.sleep(0.2)
        stopping.set()
        for connection in stalled:
            with contextlib.suppress(ConnectionResetError):
                while connection.recv(4096):
                    pass
        self.assertNotIn("is down", self.node.logged())


class Init(TlsCase):
    def initialise(self, *options):
        port = claim_ports()
        hosts = [f"127.0.0.1:{port + 5 * index}" for index in range(3)]
        self.dir = self.folder / "cluster"
        self.succeed("init", "--allow-unconfirmed-reads", *hosts, "--data-dir", self.dir, "--out", self.dir, *options)
        self.addCleanup(shutil.rmtree, self.dir, ignore_errors=True)
        self.trust, self.nodes = tls.trusting(self.dir / "ca.pem"), []
        for id in (1, 2, 3):
            config = self.dir / f"node{id}.toml"
            written = tomllib.loads(config.read_text())
            entry = {"id": id, "pid": None, "data_dir": written["data_dir"], "config": config}
            entry |= written["listen"] | {"command": [CANDOR, "node", "--config", config]}
            self.nodes.append(Node(entry, self.folder, written["cluster"]["admin_token"]))

    def start_nodes(self):
        for node in self.nodes:
            self.launch(node)
        wait_until(lambda: all(map(self.is_healthy, self.nodes)), "healthy copies")
        config = self.nodes[1].entry["config"]
        self.succeed("user", "add", USER, "--password", PASSWORD, "--config", config)

    def start_plain_etcd(self):
        etcd = Etcd(self.folder)
        self.addCleanup(etcd.kill)
        etcd.start()
        return etcd.url

    def other_authority(self, name):
        """A folder with a CA, and certificates for 127.0.0.1 from it."""
        folder = self.folder / name
        self.succeed("init", "127.0.0.1", "b", "c", "--etcd", "http://localhost:1", "--out", folder)
        return folder

    def test_lmtp_takes_mail_only_from_listed_networks_and_over_tls_if_told_to(self):
        listed = ("--lmtp-networks", "127.0.0.1,10.0.0.0/8", "--lmtp-requires-tls")
        self.initialise("--etcd", self.start_plain_etcd(), *listed)
        self.start_nodes()
        node = self.nodes[0]

        def from_elsewhere(address, timeout):
            return socket.create_connection(address.split(":"), timeout, ("127.0.0.2", 0))

        with self.assertRaisesRegex(LmtpError, "421 .*lmtp_networks"):
            node.lmtp(connect=from_elsewhere)
        session = node.lmtp()
        session.send(f"MAIL FROM:<a@b>\r\nRCPT TO:<{USER}>\r\nDATA\r\n".encode())
        self.assertEqual([session.reply()[0] for _ in range(3)], [451] * 3)
        self.assertIn("[PRIVACYREQUIRED]", node.imap().run(LOGIN).text)
        self.assertEqual(node.http("GET", "/healthz")[0], 400)
        self.assert_mail_flows(node, self.nodes[2], "listed")

    def test_the_ca_is_replaced_while_mail_flows_and_its_key_is_on_no_node(self):
        self.initialise("--etcd", self.start_plain_etcd())
        self.start_nodes()
        secret = (self.dir / "ca.key").read_text().splitlines()[1]
        for file in [*self.dir.glob("node*.toml"), *self.dir.glob("node*-tls/*")]:
            self.assertNotIn(secret, file.read_text())
            self.assertEqual(file.stat().st_mode & 0o077, 0)
        new = self.other_authority("new")
        self.trust.load_verify_locations(new / "ca.pem")

        def on_every_node(change):
            for node in self.nodes:
                node.reloads = node.logged().count("reloaded the")
                change(node)
            for node in self.nodes:
                wait_until(lambda: node.logged().count("reloaded the") > node.reloads, "a reload")

        def trust(*folders):
            text = "".join((folder / "ca.pem").read_text() for folder in folders)
            on_every_node(lambda node: (self.dir / f"node{node.id}-tls/ca.pem").write_text(text))

        trust(self.dir, new)
        certify = ("certify", "--ca-key", new / "ca.key", "--config")
        on_every_node(lambda node: self.succeed(*certify, node.entry["config"]))
        trust(new)
        self.assertNotIn("is down", "".join(node.logged() for node in self.nodes))
        self.nodes[1].kill()
        self.launch(self.nodes[1])
        wait_until(lambda: self.is_healthy(self.nodes[1]), "new links")
        self.assert_mail_flows(*self.nodes[:2], "replaced")

    def test_a_new_authority_for_etcds_clients_ends_an_old_key_while_mail_flows(self):
        server, old, new = (self.other_authority(it) / "node1-tls" for it in ("server", "old", "new"))
        etcd, trusted = Etcd(self.folder), self.folder / "trusted.pem"
        etcd.url = etcd.url.replace("http:", "https:")
        self.addCleanup(etcd.kill)

        def opens_etcd(keys):
            context = tls.trusting(server / "ca.pem")
            context.load_cert_chain(keys / "mail.pem", keys / "mail.key")
            with contextlib.suppress(OSError):
                return tls.request(etcd.url.removeprefix("https://"), "GET", "/health", "", tls.connector(context))[0] == 200

        def restart_etcd(*clients):
            etcd.kill()
            trusted.write_text("".join((it / "ca.pem").read_text() for it in clients))
            own = ("--cert-file", server / "node.pem", "--key-file", server / "node.key")
            etcd.launch(*own, "--client-cert-auth", "--trusted-ca-file", trusted)
            wait_until(lambda: all(map(opens_etcd, clients)), "etcd to start")

        used = shutil.copytree(old, self.folder / "used")
        restart_etcd(old)
        self.initialise(
            *("--etcd", etcd.url, "--etcd-ca", server / "ca.pem"),
            *("--etcd-certificate", used / "mail.pem", "--etcd-key", used / "mail.key"),
        )
        self.start_nodes()
        restart_etcd(old, new)
        shutil.copytree(new, used, dirs_exist_ok=True)
        restart_etcd(new)
        self.assertFalse(opens_etcd(old))
        self.assert_mail_flows(*self.nodes[:2], "meanwhile")
        for node in self.nodes:
            wait_until(lambda it=node: candor("fleet", "--config", it.entry["config"]).returncode == 0, "etcd's answer", 60)
        self.nodes[0].kill()
        self.assert_mail_flows(*self.nodes[1:], "after a failover")

    def test_etcd_that_demands_certificates_is_verified_and_shown_one(self):
        right, wrong = self.other_authority("right"), self.other_authority("wrong")
        etcd = Etcd(self.folder)
        etcd.url = etcd.url.replace("http:", "https:")
        self.addCleanup(etcd.kill)
        own = right / "node1-tls"
        etcd.launch(
            *("--cert-file", own / "node.pem", "--key-file", own / "node.key"),
            *("--client-cert-auth", "--trusted-ca-file", right / "ca.pem"),
        )
        used = self.folder / "used"
        used.mkdir()

        def use(authority, *names):
            for name in names:
                shutil.copy(authority / "node1-tls" / name, used)

        use(wrong, "ca.pem")
        use(right, "mail.pem", "mail.key")
        self.assert_refused("--etcd-ca", "init", "a", "b", "c", "--etcd", etcd.url)
        self.initialise(
            *("--etcd", etcd.url, "--etcd-ca", used / "ca.pem"),
            *("--etcd-certificate", used / "mail.pem", "--etcd-key", used / "mail.key"),
        )
        first, rejections = self.nodes[0], self.folder / "etcd.log"
        wait_until(lambda: "serving client" in rejections.read_text(), "etcd to start")
        self.launch(first)
        wait_until(lambda: "UnknownIssuer" in first.logged(), "the node to refuse etcd")

        use(wrong, "mail.pem", "mail.key")
        use(right, "ca.pem")
        wait_until(lambda: "unknown authority" in rejections.read_text(), "etcd to refuse the node")
        self.assertNotIn("coordinator is reachable", first.logged())

        use(right, "mail.pem", "mail.key")
        wait_until(lambda: "coordinator is reachable" in first.logged(), "the new certificate")
        self.assertEqual(self.days_left(first, "etcd"), 730)
        first.kill()
        self.start_nodes()
        first.kill()
        self.assert_mail_flows(*self.nodes[1:], "after a failover")

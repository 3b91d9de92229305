"""Passwords, imported hashes, quotas, address details and the limits on logins."""

import base64
import contextlib
import json
import re
import select
import socket
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import mail, tls
from harness.case import ClusterCase
from harness.cluster import PASSWORD, address
from harness.imap import Imap
from harness.lmtp import Lmtp, LmtpError
from harness.system import connect, wait_until

SCHEMES = (
    "SHA512-CRYPT SHA256-CRYPT MD5-CRYPT BLF-CRYPT CRYPT DES-CRYPT ARGON2I ARGON2ID PBKDF2 "
    "SSHA SSHA256 SSHA512 SHA SHA256 SHA512 SMD5 PLAIN-MD5 PLAIN"
).split()
WRONG, THROTTLED = "[AUTHENTICATIONFAILED]", "[UNAVAILABLE]"


def dovecot_hash(scheme, password):
    command = ["doveadm", "-O", "pw", "-s", scheme, "-p", password]
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout.strip()


def authenticate(session, user, password):
    """Returns "OK", or the response code."""
    response = base64.b64encode(f"\0{user}\0{password}".encode()).decode()
    reply = session.run(f"AUTHENTICATE PLAIN {response}")
    return "OK" if reply.status == "OK" else reply.text.split()[0]


def reconfigure(node, **settings):
    file = Path(node.entry["config"])
    text = file.read_text()
    for name, value in settings.items():
        text, count = re.subn(rf"(?m)^{name} = .*$", f"{name} = {json.dumps(value)}", text)
        assert count == 1, name
    node.kill()
    file.write_text(text)
    node.start()


def is_reset(connection):
    watch = select.poll()
    watch.register(connection, select.POLLERR)
    return bool(watch.poll(500))


def coming_from(source, first=b""):
    """Connects from another loopback address, and sends `first`."""

    def connect(address, timeout):
        host, port = address.rsplit(":", 1)
        connection = socket.create_connection((host, int(port)), timeout, (source, 0))
        connection.sendall(first)
        return connection

    return connect


class Accounts(ClusterCase):
    def test_dovecots_passwd_file_is_imported_and_its_passwords_outlive_a_failover(self):
        first, second, third = self.start().nodes
        passwords = {f"{scheme}@a.test".lower(): (scheme, f"pé {n}") for n, scheme in enumerate(SCHEMES)}
        for n, scheme in enumerate(SCHEMES[:4]):
            passwords[f"long{n}@a.test"] = (scheme, "long" * 33)
        lines = [
            f"{user}:{dovecot_hash(*secret)}::::::userdb_quota_rule=*:storage=2M"
            for user, secret in passwords.items()
        ]
        lines += [f"bulk{number}@a.test:{lines[0].split(':')[1]}" for number in range(1200)]
        file = self.folder / "passwd"
        file.write_text("\n".join([*lines, f"slow@a.test:$2y$31${'a' * 53}"]))

        refused = self.cluster.command("user import", file)
        self.assertEqual(refused.returncode, 1)
        self.assertIn(f"line {len(lines) + 1}: the password hash takes too much", refused.stderr)
        body = {"text": f"{lines[0]}\nnonsense"}
        code, answer = first.http("POST", "/v1/passwd-file", f"Bearer {first.token}", body)
        self.assertEqual((code, b"line 2" in answer), (400, True))
        self.assertNotIn("@a.test", self.cluster.command("user list").stdout)
        for counts in (f"{len(lines)}, existed already: 0", f"0, existed already: {len(lines)}"):
            done = self.cluster.command("user import", file, "--skip-bad-lines")
            self.assertEqual((done.returncode, done.stdout), (0, f"created: {counts}, bad lines: 1\n"))
        added = self.cluster.command("user add", "one@a.test", "--hash", dovecot_hash("SSHA", "x"))
        self.assertEqual(added.returncode, 0, added.stderr)
        first.imap("one@a.test", "x")

        sessions = {user: second.imap() for user in passwords}
        for user, session in sessions.items():
            self.assertEqual(authenticate(session, user, "wrong"), WRONG, user)
            self.assertEqual(authenticate(session, user, passwords[user][1]), "OK", user)
        first.kill()
        for user, session in sessions.items():
            self.assertEqual(authenticate(third.imap(), user, passwords[user][1]), "OK", user)
            [quota] = session.ok("GETQUOTAROOT INBOX").lines("QUOTA")
            self.assertEqual(quota, b'* QUOTA "" (STORAGE 0 2048)\r\n')

    def test_new_password_holds_on_every_node_and_ends_sessions_across_a_failover(self):
        cluster, user = self.start(), address(0)
        cluster.wait_healthy()
        active = cluster.node(cluster.databases()[cluster.database_of(user)]["active"])
        others = cluster.others(active)
        sessions = [node.imap(user) for node in others]
        idler = others[0].imap(user)
        bystander = others[0].imap(address(1))
        for session in (*sessions, idler):
            session.ok("SELECT INBOX")
        idler.socket.sendall(b"a IDLE\r\n")
        self.assertTrue(idler.line().startswith(b"+"))
        active.admin("PUT", f"/v1/users/{user}/password", {"password": "new"})
        active.kill()
        others[0].lmtp().deliver(user, mail.message("secret", 500))
        for session in sessions:
            session.socket.sendall(b"a NOOP\r\n")
        for session in (*sessions, idler):
            self.assertTrue(session.line().startswith(b"* BYE [EXPIRED]"))
        for node in others:
            self.assertEqual(authenticate(node.imap(), user, PASSWORD), WRONG)
            self.assertEqual(len(node.imap(user, "new").bodies()), 1)
        bystander.ok("SELECT INBOX")

    def test_every_spelling_of_an_international_address_is_one_account(self):
        node = self.start(databases=4, users=1).nodes[0]
        spellings = [
            ["jos\u00e9@example.test", "jose\u0301@example.test", "JOSE\u0301@EXAMPLE.TEST"],
            ["νικος.παπας@example.test", "ΝΙΚΟΣ.ΠΑΠΑΣ@example.test"],
            ["anna@bücher.test", "anna@BU\u0308CHER.test", "anna@xn--bcher-kva.test"],
        ]
        for same in spellings:
            node.admin("POST", "/v1/users", {"address": same[0], "password": PASSWORD})
            lmtp = node.lmtp()
            for spelling in same:
                self.assertEqual(lmtp.code_for(b"MAIL FROM:<a@client.test> SMTPUTF8"), 250)
                self.assertEqual(lmtp.code_for(f"RCPT TO:<{spelling}>".encode()), 250, spelling)
                self.assertEqual(lmtp.code_for(b"DATA"), 354)
                lmtp.finish(mail.message("hello"))
            for spelling in same:
                session = node.imap()
                self.assertEqual(authenticate(session, spelling, PASSWORD), "OK", spelling)
                self.assertEqual(session.status("INBOX")["MESSAGES"], len(same))
        session.ok("SELECT INBOX")
        self.assertIn(b"Delivered-To: anna@xn--bcher-kva.test\r\n", session.body(3))

    def test_details_reach_the_right_account_and_quotas_refuse_only_theirs(self):
        first, second, third = self.start().nodes
        reconfigure(first, detail_folders=True)
        users = list(self.cluster.one_user_per_database().values())
        lmtp = first.lmtp()
        for user in users:
            namesake = user.replace("@", "+real@")
            second.admin("POST", "/v1/users", {"address": namesake, "password": "own"})
            session = third.imap(user)
            session.ok("CREATE Lists")
            for detail in ("+Other", "+Lists", "+real", "+REAL+x"):
                lmtp.deliver(user.replace("@", f"{detail}@"), mail.message(detail, 500))

            def details(bodies):
                return [re.search(rb"Delivered-To: \w+(.*)@", body)[1] for body in bodies.values()]

            self.assertEqual(details(session.bodies()), [b"+Other"])
            self.assertEqual(details(session.bodies("Lists")), [b"+Lists"])
            self.assertEqual(details(third.imap(namesake, "own").bodies()), [b"+real", b"+real+x"])
            self.assertEqual(authenticate(third.imap(), namesake, PASSWORD), WRONG)

        self.assertEqual(self.cluster.command("user quota", users[0], "1KiB").returncode, 0)
        self.assertEqual(lmtp.code_for(b"MAIL FROM:<>"), 250)
        self.assertEqual([lmtp.code_for(f"RCPT TO:<{user}>".encode()) for user in users[:2]], [552, 250])


class Limits(ClusterCase):
    def test_guesses_and_connections_are_limited_without_harm_to_others(self):
        node, user = self.start().nodes[0], address(0)
        reconfigure(node, throttle=True, connections_per_address=40, connections_per_account=2)
        self.cluster.wait_healthy()
        attacker, owner = coming_from("127.0.0.2"), coming_from("127.0.0.3")
        sessions = [node.imap(connect=attacker) for _ in range(40)]
        self.assertIn(b"* BYE [UNAVAILABLE] Too many", node.imap(connect=attacker).greeting)
        with ThreadPoolExecutor(40) as pool:
            codes = list(pool.map(lambda n: authenticate(sessions[n], user, n), range(40)))
        self.assertEqual(sorted(codes), [WRONG] * 10 + [THROTTLED] * 30)
        self.assertEqual(authenticate(sessions[0], user, PASSWORD), THROTTLED)

        own = [node.imap(connect=owner) for _ in range(3)]
        self.assertEqual([authenticate(it, user, PASSWORD) for it in own], ["OK", "OK", "[LIMIT]"])
        own[0].close()
        wait_until(lambda: authenticate(node.imap(connect=owner), user, PASSWORD) == "OK", "a place")

    def test_a_tls_client_that_is_turned_away_gets_a_close_and_no_reset(self):
        """A reset is sent once. If it is lost, a client that has said its hello waits for ever."""
        nodes, outgoing = self.start(tls=True, users=1).nodes, ssl.MemoryBIO()
        with contextlib.suppress(ssl.SSLWantReadError):
            tls.trusting(self.cluster.dir / "ca.pem").wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname="a").do_handshake()
        hello = outgoing.read()
        for node, limit in zip(nodes, ("imap_connections", "connections_per_address")):
            with self.subTest(limit):
                # The harness would ask in the clear whether the node is up.
                node.answers = lambda: "started" in node.log.read_text()
                reconfigure(node, **{limit: 1})
                seated = node.imap()
                self.assertIn(b"* OK", seated.greeting)
                node.pause()
                with connect(node.entry["imaps"], 30) as refused:
                    refused.sendall(hello)
                    node.resume()
                    self.assertEqual(refused.recv(1), b"")
                    # A reset behind the close would end its repetition.
                    self.assertFalse(is_reset(refused))

    def test_a_password_typed_as_the_name_stays_out_of_the_log(self):
        node = self.start(users=1).nodes[0]
        reconfigure(node)
        for name in ("p@ssw0rd", "hunter2", address(0)):
            self.assertEqual(authenticate(node.imap(), name, "wrong"), WRONG)
        node.await_logged(f"login failed.*{address(0)}", is_restarted=True)
        lines = node.await_logged("IMAP login", times=2, is_restarted=True)
        self.assertNotRegex(node.log.read_text(), "ssw0rd|hunter2")
        self.assertEqual(len(lines), 2, "a name that is no address is free, so it must not fill the log")

    def test_only_a_listed_proxy_names_the_client(self):
        node, user = self.start().nodes[0], address(0)
        proxies = ["127.0.0.9"]
        networks = ["127.0.0.0/30", "127.0.0.9", "2001:db8::/32"]
        reconfigure(node, imap_proxies=proxies, lmtp_proxies=proxies, lmtp_networks=networks,
                    connections_per_address=1)

        header = b"PROXY TCP6 2001:db8::7 ::1 1000 24\r\n"
        node.lmtp(connect=coming_from(*proxies, header)).deliver(user, mail.message("v1", 500))
        self.assertRaisesRegex(LmtpError, "^421", node.lmtp, connect=coming_from("127.0.0.8", header))
        self.assertRaisesRegex(LmtpError, "^500", node.lmtp, connect=coming_from("127.0.0.2", header))
        self.assertRaises(ConnectionError, node.imap, connect=coming_from(*proxies, b"a NOOP\r\n"))

        imap, lmtp = self.start_haproxy(node, *proxies)
        Lmtp(lmtp, connect=coming_from("127.0.0.2")).deliver(user, mail.message("v2", 500))
        self.assertRaisesRegex(LmtpError, "^421", Lmtp, lmtp, connect=coming_from("127.0.0.8"))
        sessions = [Imap(imap, connect=coming_from(f"127.0.0.{last}")) for last in (4, 5, 4)]
        self.assertEqual([it.greeting.split()[1] for it in sessions], [b"OK", b"OK", b"BYE"])
        self.assertEqual(authenticate(sessions[1], user, "wrong"), WRONG)
        node.await_logged(r"login failed.*127\.0\.0\.5", is_restarted=True)
        self.assertEqual(authenticate(sessions[0], user, PASSWORD), "OK")
        senders = [re.search(rb"Received: .*\[(.*)\]", it)[1] for it in sessions[0].bodies().values()]
        self.assertEqual(senders, [b"IPv6:2001:db8::7", b"127.0.0.2"])

    def test_proxy_header_comes_before_tls_and_passwords_only_after_it(self):
        node = self.start(tls=True, users=1).nodes[0]
        trust = tls.trusting(self.cluster.dir / "ca.pem")
        file = Path(node.entry["config"])
        file.write_text(file.read_text().replace("imap_proxies = []", 'imap_proxies = ["127.0.0.9"]'))
        node.kill()
        # The harness would ask in the clear whether the node is up.
        node.answers = lambda: "started" in node.log.read_text()
        node.start()
        proxied = coming_from("127.0.0.9", b"PROXY TCP4 192.0.2.7 127.0.0.1 1000 993\r\n")
        implicit = Imap(node.entry["imaps"], connect=tls.connector(trust, proxied))
        upgraded = node.imap(connect=proxied)
        self.assertNotIn(b"AUTH=", upgraded.greeting)
        self.assertEqual(authenticate(upgraded, address(0), PASSWORD), "[PRIVACYREQUIRED]")
        tls.secure_imap(upgraded, trust, node.entry["imap"])
        for session in (implicit, upgraded):
            self.assertIn(b"AUTH=PLAIN", session.ok("CAPABILITY").untagged[0])
            self.assertEqual([authenticate(session, address(0), it) for it in ("x", PASSWORD)], [WRONG, "OK"])
        self.assertEqual(len(node.await_logged(r"login failed.*192\.0\.2\.7", times=2, is_restarted=True)), 2)

    def start_haproxy(self, node, source):
        """Returns its addresses for IMAP, with version 1, and for LMTP, with version 2."""
        text = "defaults\n mode tcp\n timeout connect 60s\n timeout client 60s\n timeout server 60s\n"
        listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(2)]
        ways = {"imap": "send-proxy", "lmtp": "send-proxy-v2 proxy-v2-options crc32c"}
        for listener, (name, way) in zip(listeners, ways.items()):
            text += f"listen {name}\n bind fd@{listener.fileno()}\n"
            text += f" server node {node.entry[name]} source {source} {way}\n"
        (self.folder / "haproxy.cfg").write_text(text)
        command = ["/usr/sbin/haproxy", "-f", self.folder / "haproxy.cfg"]
        haproxy = subprocess.Popen(command, pass_fds=[it.fileno() for it in listeners])
        self.addCleanup(haproxy.wait)
        self.addCleanup(haproxy.kill)
        return [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]

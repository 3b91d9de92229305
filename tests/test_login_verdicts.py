"""Logins beside a wrong clock and devices with old passwords, and the events that logins leave."""

import socketserver
import subprocess
import threading
import time

from harness import events
from harness.clock import HOUR, Clock
from harness.cluster import PASSWORD, address
from harness.identity import Issuer, Key, openssl
from harness.system import claim_ports, connect, wait_until
from test_accounts import reconfigure
from test_logins import LATER, SUSPENDED, WRONG, LoginCase, by_token, encode, login, set_auth

USER = address(0)
LDAP_BIND, LDAP_SUCCESS, LDAP_BUSY = 0x60, 0, 51


class OneEntry(socketserver.BaseRequestHandler):
    """A directory in which each search finds `cn=kim`. A bind as that entry gets the server's `code`."""

    def handle(self):
        while request := self.request.recv(4096):
            # Each request is short, so its id and its kind have fixed places.
            self.id = request[2:5]
            if request[5] == LDAP_BIND:
                self.result(0x61, self.server.code if b"cn=kim" in request else LDAP_SUCCESS)
            else:
                self.send(0x64, b"\x04\x06cn=kim\x30\x00")
                self.result(0x65, LDAP_SUCCESS)

    def result(self, tag, code):
        self.send(tag, bytes([10, 1, code, 4, 0, 4, 0]))

    def send(self, tag, content):
        message = self.id + bytes([tag, len(content)]) + content
        self.request.sendall(bytes([0x30, len(message)]) + message)


class Verdicts(LoginCase):
    def setUp(self):
        super().setUp()
        self.node = self.start(users=2, databases=1).nodes[0]

    def take_tokens(self):
        self.key = Key(self.folder, "1", "ES256")
        set_auth(self.node, {"oauth": Issuer(self, [self.key]).table})
        self.cluster.wait_healthy()

    def verdict(self, **claims):
        """The first answer to such a token that is not "try again"."""

        def ask():
            answer = by_token(self.node, "OAUTHBEARER", USER, self.key.token(USER, **claims))
            return answer != LATER and answer

        return wait_until(ask, "two clocks to agree")

    def test_one_wrong_clock_neither_revives_a_token_nor_ends_one(self):
        clock = Clock(self.folder)
        self.node.entry["command"][:0] = clock.prefix
        self.take_tokens()
        for error in (-HOUR, HOUR):
            clock.jump_wall(error)
            now = int(time.time())
            times = [{"exp": now - 600}, {"nbf": now}, {"nbf": now + 600, "exp": now + 2 * HOUR}]
            self.assertEqual([self.verdict(**it) for it in times], [WRONG, "OK", WRONG], error)

    def test_two_clocks_that_agree_closely_outvote_one_that_is_a_little_ahead(self):
        clock = Clock(self.folder)
        self.node.entry["command"][:0] = clock.prefix
        self.take_tokens()
        clock.jump_wall(100)
        wait_until(lambda: self.verdict(exp=int(time.time()) + 60) == "OK", "a short token to be taken")

    def test_a_suspended_accounts_token_is_in_its_history(self):
        self.take_tokens()
        self.user("suspend", USER)
        self.assertEqual(self.verdict(), SUSPENDED)
        logins = events.history(self.node, USER, event="login")["events"]
        self.assertIn("suspended", [it.get("reason") for it in logins])

    def test_devices_that_repeat_their_old_passwords_do_not_lock_the_owner_out(self):
        reconfigure(self.node, throttle=True)
        self.cluster.wait_healthy()
        stale = [self.user("app-password add", USER, it).strip() for it in ("phone", "tablet", "laptop")]
        self.user("passwd", USER, "--password", "fresh")
        self.assertEqual({login(self.node, USER, it) for it in stale * 4}, {WRONG})
        self.assertEqual(login(self.node, USER, "fresh"), "OK")

    def test_a_right_password_that_ldap_kept_putting_off_is_not_throttled(self):
        directory = socketserver.ThreadingTCPServer(("127.0.0.1", 0), OneEntry)
        directory.daemon_threads, directory.code = True, LDAP_BUSY
        threading.Thread(target=directory.serve_forever, daemon=True).start()
        table = {"urls": [f"ldap://127.0.0.1:{directory.server_address[1]}"], "cleartext": True, "base": "dc=test"}
        set_auth(self.node, {"ldap": table}, throttle=True)
        self.cluster.wait_healthy()
        self.user("add", "kim@example.test", "--external")
        self.assertEqual({login(self.node, "kim@example.test", "right") for _ in range(11)}, {LATER})
        directory.code = LDAP_SUCCESS
        self.assertEqual(login(self.node, "kim@example.test", "right"), "OK")

    def test_hashes_with_any_salt_that_dovecot_takes_are_imported(self):
        salts = [(kind, salt) for kind in "156" for salt in ("q+Zk-_==", "#%&(),<>", "?@[]^{|}")]
        hashes = [openssl("passwd", f"-{kind}", "-salt", salt, "salted").decode().strip() for kind, salt in salts]
        for it in hashes:
            subprocess.run(["doveadm", "pw", "-t", "{CRYPT}" + it, "-p", "salted"], check=True, capture_output=True)
        users = {f"salted{number}@example.test": it for number, it in enumerate(hashes)}
        (self.folder / "passwd").write_text("".join(f"{user}:{it}\n" for user, it in users.items()))
        self.user("import", self.folder / "passwd")
        for user in users:
            self.assertEqual([login(self.node, user, it) for it in ("sweet", "salted")], [WRONG, "OK"], users[user])

    def test_only_a_masters_login_through_a_mail_server_is_recorded_as_one(self):
        master, port = address(1), f"127.0.0.1:{claim_ports()}"
        set_auth(self.node, {"master_users": [master], "sasl": {"listen": port}})
        self.cluster.wait_healthy()
        with connect(port, 60) as connection:
            connection.sendall(b"VERSION\t1\t0\nCPID\t1\n")
            answers = (it.split()[0] for it in connection.makefile() if it.startswith(("OK", "FAIL")))
            for number, name in enumerate([f"{USER}*{master}", USER], 1):
                response = encode(f"\0{name}\0{PASSWORD}")
                connection.sendall(f"AUTH\t{number}\tPLAIN\tservice=smtp\tresp={response}\n".encode())
                self.assertEqual(next(answers), "OK")
        logins = events.history(self.node, USER, event="login")["events"]
        self.assertEqual([it.get("master") for it in reversed(logins)], [master, None])

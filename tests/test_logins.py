"""Suspension, app passwords, master users, webmail, LDAP, OAuth, and SASL for Postfix."""

import base64
import json
import os
import re
import signal
import smtplib
import subprocess
import time
from pathlib import Path

from harness import mail
from harness.case import ClusterCase
from harness.cluster import PASSWORD, address
from harness.identity import Issuer, Key, Slapd, self_signed
from harness.imap import ImapError
from harness.postfix import Postfix
from harness.sieve import ManageSieve
from harness.system import claim_ports, in_parallel
from test_accounts import WRONG, authenticate, coming_from, reconfigure

LATER, SUSPENDED, NOT_MASTER = "[UNAVAILABLE]", "[CONTACTADMIN]", "[AUTHORIZATIONFAILED]"
ANN, BOB = "ann@example.test", "bob@example.test"


def set_auth(node, table, **others):
    """Restarts the node with this `[auth]` table."""

    def value(it):
        if isinstance(it, dict):
            return "{" + ", ".join(f"{name} = {value(inner)}" for name, inner in it.items()) + "}"
        return json.dumps(it)

    file = Path(node.entry["config"])
    lines = "".join(f"{name} = {value(it)}\n" for name, it in table.items())
    file.write_text(file.read_text().split("\n[auth]\n")[0] + f"\n[auth]\n{lines}")
    reconfigure(node, **others)


def login(node, user, password):
    return authenticate(node.imap(), user, password)


def encode(text):
    return base64.b64encode(text.encode()).decode()


def by_token(node, mechanism, user, token):
    """Returns "OK" or the response code. Only a refused token may get a last challenge."""
    start = f"user={user}" if mechanism == "XOAUTH2" else f"n,a={user},"
    session, response = node.imap(), encode(f"{start}\1auth=Bearer {token}\1\1")
    session.socket.sendall(f"a AUTHENTICATE {mechanism} {response}\r\n".encode())
    line = session.line().decode()
    if is_challenged := line.startswith("+ "):
        assert json.loads(base64.b64decode(line[2:]))["status"] in ("invalid_token", "401")
        session.socket.sendall(b"\r\n" if mechanism == "XOAUTH2" else b"AQ==\r\n")
        line = session.line().decode()
    assert is_challenged == (WRONG in line), line
    return "OK" if line.startswith("a OK") else line.split()[2]


class LoginCase(ClusterCase):
    def user(self, verb, *arguments):
        done = self.cluster.command(f"user {verb}", *arguments)
        self.assertEqual(done.returncode, 0, done.stderr)
        return done.stdout

    def assert_ended(self, session, code):
        session.socket.sendall(b"a SELECT INBOX\r\n")
        self.assertRegex(session.line().decode(), re.escape(f"* BYE {code}"))


class OwnRecords(LoginCase):
    def test_a_suspended_account_takes_mail_but_no_login_even_after_a_failover(self):
        cluster, user = self.start(users=1), address(0)
        active = cluster.node(cluster.databases()[cluster.database_of(user)]["active"])
        others = cluster.others(active)
        app_password, session = self.user("app-password add", user, "phone").strip(), others[0].imap(user)
        self.user("suspend", user)
        active.kill()
        self.assert_ended(session, SUSPENDED)
        others[1].lmtp().deliver(user, mail.message("kept", 500))
        for node in others:
            codes = [login(node, user, it) for it in (PASSWORD, app_password, "guess")]
            self.assertEqual(codes, [SUSPENDED, SUSPENDED, WRONG])
        self.assertIn("suspended", self.user("show", user))
        self.user("resume", user)
        self.assertEqual(len(others[0].imap(user).bodies()), 1)

    def test_an_app_password_opens_one_account_until_it_is_revoked_and_is_on_no_disk(self):
        nodes, user = self.start(users=2).nodes, address(0)
        phone, laptop = (self.user("app-password add", user, name).strip() for name in ("a phone/1", "laptop"))
        self.assertEqual(self.cluster.command("user app-password add", user, "laptop").returncode, 1)
        self.assertRegex(self.user("app-password list", user), r"^\S+Z  a phone/1\n\S+Z  laptop\n$")
        sessions = [node.imap(user, phone) for node in nodes]
        self.assertEqual(login(nodes[0], address(1), phone), WRONG)
        stored = b"".join(file.read_bytes() for file in nodes[0].files("log").values())
        self.assertEqual((b"laptop" in stored, laptop.encode() in stored), (True, False))

        self.user("app-password revoke", user, "a phone/1")
        for node, session in zip(nodes, sessions):
            self.assert_ended(session, "[EXPIRED]")
            self.assertEqual([login(node, user, it) for it in (phone, laptop, PASSWORD)], [WRONG, "OK", "OK"])
        self.user("passwd", user, "--password", "new")
        self.assertEqual(login(nodes[1], user, laptop), WRONG)

    def test_only_a_master_with_its_own_password_acts_as_another_and_that_is_logged(self):
        node, (user, master, other) = self.start(users=3).nodes[0], map(address, range(3))
        set_auth(node, {"master_users": [master]})
        self.user("passwd", master, "--password", "master")
        app_password = self.user("app-password add", master, "phone").strip()
        node.lmtp().deliver(user, mail.message("private", 500))
        self.user("suspend", user)

        by_plain = node.imap()
        by_plain.ok("AUTHENTICATE PLAIN " + encode(f"{user}\0{master}\0master"))
        for session in (by_plain, node.imap(f"{user}*{master}", "master")):
            self.assertEqual(len(session.bodies()), 1)
        for name, password, code in [
            (f"{user}*{master}", PASSWORD, WRONG),
            (f"{user}*{master}", app_password, NOT_MASTER),
            (f"{user}*{other}", PASSWORD, NOT_MASTER),
            (f"nobody@example.test*{master}", "master", NOT_MASTER),
            (other, "master", WRONG),
        ]:
            self.assertEqual(login(node, name, password), code, name)
        self.user("suspend", master)
        self.assertEqual(login(node, f"{other}*{master}", "master"), SUSPENDED)
        uses = node.await_logged("a master user logged in (.*)", times=2, is_restarted=True)
        self.assertEqual(uses, [f'client=127.0.0.1 protocol="IMAP" master={master} account={user}'] * 2)

    def test_a_masters_sessions_end_when_its_own_would(self):
        node, (user, master) = self.start(users=2, databases=1).nodes[0], map(address, range(2))
        set_auth(node, {"master_users": [master]})
        for command, code in [
            (("passwd", master, "--password", PASSWORD), "[EXPIRED]"), (("suspend", master), SUSPENDED), (("delete", master), ""),
        ]:
            self.user("resume", master)
            session = node.imap(f"{user}*{master}", PASSWORD)
            self.user(*command)
            self.assert_ended(session, code)

    def test_a_masters_idle_ends_without_any_news_of_the_account(self):
        node, (user, master) = self.start(users=2, databases=1).nodes[0], map(address, range(2))
        set_auth(node, {"master_users": [master]})
        for first, command in [("SELECT INBOX", ("passwd", master, "--password", PASSWORD)), ("NOOP", ("suspend", master))]:
            session = node.imap(f"{user}*{master}", PASSWORD)
            session.ok(first)
            session.socket.sendall(b"a IDLE\r\n")
            self.assertRegex(session.line(), rb"^\+")
            self.user(*command)
            self.assertRegex(session.line(), rb"^\* BYE")

    def test_guesses_through_webmail_lock_out_only_the_guesser(self):
        node = self.start(users=45).nodes[0]
        set_auth(node, {"trusted_networks": ["127.0.0.2"]}, throttle=True, connections_per_address=40)
        self.cluster.wait_healthy()

        def attempt(source, client, number, password):
            session = node.imap(connect=coming_from(source))
            if client:
                session.ok(f'ID ("name" "webmail" "X-Originating-IP" "{client}")')
            code = authenticate(session, address(number), password)
            session.close()
            return code

        # Each is the source, and the client that it names for that guess.
        ways = [("127.0.0.2", lambda _: None), ("127.0.0.2", lambda _: "192.0.2.1"), ("127.0.0.3", "192.0.3.{}".format)]
        guesses = [(source, client(number), number, "guess") for source, client in ways for number in range(35)]
        codes = in_parallel(lambda it: attempt(*it), guesses)
        self.assertEqual([codes[at:at + 35].count(WRONG) for at in (0, 35, 70)], [35, 30, 30])
        owners = [("127.0.0.2", None, 40), ("127.0.0.2", "192.0.2.2", 41), ("127.0.0.2", "192.0.2.1", 42)]
        self.assertEqual([attempt(*it, PASSWORD) for it in owners], ["OK", "OK", LATER])
        at_one = in_parallel(lambda guess: attempt("127.0.0.2", None, 44, guess), range(12))
        self.assertEqual(at_one.count(WRONG), 10)
        node.await_logged(r"login failed.*192\.0\.2\.1", is_restarted=True)
        log = node.log.read_text()
        self.assertNotIn("192.0.3.", log)


class Authorities(LoginCase):
    def test_ldap_decides_at_once_and_its_outage_is_never_a_wrong_password(self):
        (first, second, third), user = self.start(users=1).nodes, address(0)
        slapd = Slapd(self, {ANN: "ann's", BOB: "bob's", user: "other"})
        dead = f"ldap://127.0.0.1:{claim_ports()}"
        set_auth(first, {"ldap": slapd.table()})
        set_auth(second, {"ldap": slapd.table(urls=[dead, slapd.secure_url]), "create_accounts": True})
        self.user("add", ANN, "--external")
        app_password = self.user("app-password add", ANN, "phone").strip()

        for node in (first, second):
            for name, password, code in [
                (ANN, "ann's", "OK"), (ANN, "next", WRONG), (ANN, "", WRONG), (ANN, "{EXTERNAL}", WRONG),
                ("an*@example.test", "ann's", WRONG), ("new@example.test", "ann's", WRONG),
                (user, "other", WRONG), (user, PASSWORD, "OK"),
            ]:
                self.assertEqual(login(node, name, password), code, (name, password))
        self.assertEqual(login(third, ANN, "ann's"), WRONG)
        self.assertEqual([login(node, BOB, "bob's") for node in (first, second, first)], [WRONG, "OK", "OK"])
        self.assertEqual(sorted(self.user("list").split()), [ANN, BOB, user])
        slapd.set_password(ANN, "next")
        self.assertEqual([login(first, ANN, it) for it in ("next", "ann's")], ["OK", WRONG])
        self.assertEqual(set(in_parallel(lambda _: login(first, ANN, "next"), range(80))), {"OK"})

        slapd.process.send_signal(signal.SIGSTOP)
        os.waitpid(slapd.process.pid, os.WUNTRACED)
        self.assertEqual(login(first, ANN, "next"), LATER)
        slapd.kill()
        self.assertEqual([login(second, ANN, it) for it in ("next", "guess", app_password)], [LATER, LATER, LATER])
        self.assertEqual(login(first, user, PASSWORD), "OK")
        slapd.start()
        self.assertEqual([login(node, ANN, "next") for node in (first, second)], ["OK", "OK"])

        stranger = str(self_signed(self.folder, "stranger")[0])
        for mistake in ({"ca": stranger}, {"bind_password": "old"}, {"base": "dc=gone"}, {"cleartext": True}):
            set_auth(third, {"ldap": slapd.table(**mistake)})
            self.assertEqual(login(third, ANN, "next"), LATER, mistake)

    def test_an_app_password_ends_with_the_ldap_entry(self):
        node, slapd = self.start(users=1, databases=1).nodes[0], Slapd(self, {ANN: "right"})
        set_auth(node, {"ldap": slapd.table()})
        self.user("add", ANN, "--external")
        phone = self.user("app-password add", ANN, "phone").strip()
        self.assertEqual(login(node, ANN, phone), "OK")
        slapd.delete(ANN)
        self.assertEqual(login(node, ANN, phone), WRONG)
        slapd.kill()
        self.assertEqual(login(node, ANN, phone), LATER)

    def test_an_app_password_waits_for_ldap_on_a_node_that_never_saw_the_entry_go(self):
        node, slapd = self.start(users=1, databases=1).nodes[0], Slapd(self, {ANN: "right"})
        set_auth(node, {"ldap": slapd.table()})
        self.user("add", ANN, "--external")
        phone = self.user("app-password add", ANN, "phone").strip()
        self.assertEqual(login(node, ANN, phone), "OK")
        slapd.delete(ANN)
        slapd.kill()
        self.assertEqual(login(node, ANN, phone), LATER)

    def test_an_app_password_works_again_once_the_ldap_entry_is_back(self):
        node, slapd = self.start(users=1, databases=1).nodes[0], Slapd(self, {})
        set_auth(node, {"ldap": slapd.table()})
        self.user("add", ANN, "--external")
        phone = self.user("app-password add", ANN, "phone").strip()
        self.assertEqual(login(node, ANN, phone), WRONG)
        slapd.add(ANN, "right")
        self.assertEqual(login(node, ANN, phone), "OK")

    def test_an_ldap_entry_opens_one_account_however_it_is_spelled(self):
        (first, second, _), abroad = self.start(users=1, databases=1).nodes, "ann@xn--bcher-kva.test"
        slapd = Slapd(self, {ANN: "right", abroad: "right"})
        set_auth(first, {"ldap": slapd.table(), "create_accounts": True})
        set_auth(second, {"ldap": slapd.table(filter="(cn=%u)"), "create_accounts": True})
        self.assertEqual([login(first, it, "right") for it in (abroad, "ann@bücher.test")], ["OK", "OK"])
        full_width = "\N{FULLWIDTH LATIN SMALL LETTER A}" + ANN[1:]
        self.assertEqual([login(second, it, "right") for it in (ANN.upper(), full_width)], ["OK", WRONG])

    def test_only_a_current_token_of_our_issuer_for_that_user_gets_in(self):
        (node, plain, _), user = self.start(users=2).nodes, address(0)
        own, next_key, foreign = Key(self.folder, "1"), Key(self.folder, "2", "ES256"), Key(self.folder, "3")
        issuer = Issuer(self, [own])
        set_auth(node, {"oauth": issuer.table})
        self.assertNotIn(b"XOAUTH2", plain.imap().greeting)
        node.lmtp().deliver(user, mail.message("by token", 500))
        good = own.token(user, padding="x" * 6000)
        url = f"imap://{node.entry['imap']}/INBOX;UID=1"
        curl = subprocess.run(["curl", "-s", "-u", user, "--oauth2-bearer", own.token(user), url], capture_output=True)
        self.assertIn(b"by token", curl.stdout)

        refused = {
            "expired": own.token(user, exp=int(time.time()) - 30),
            "unsigned": own.token(user, {"alg": "none"}).rsplit(".", 1)[0] + ".",
            "cut": good.rsplit(".", 1)[0] + ".",
            "altered": own.token(user).rsplit(".", 1)[0] + "." + good.rsplit(".", 1)[1],
            "foreign key": foreign.token(user),
            "foreign key under our name": foreign.token(user, {"kid": own.name}),
            "foreign issuer": own.token(user, iss="https://other.test"),
            "foreign audience": own.token(user, aud="calendar"),
            "another user's": own.token(address(1)),
            "a password": PASSWORD,
        }
        for mechanism in ("OAUTHBEARER", "XOAUTH2"):
            self.assertEqual(by_token(node, mechanism, user, good), "OK")
            codes = in_parallel(lambda token: by_token(node, mechanism, user, token), refused.values())
            self.assertEqual(dict(zip(refused, codes)), dict.fromkeys(refused, WRONG))
        self.assertEqual(by_token(node, "XOAUTH2", ANN, own.token(ANN)), WRONG)
        self.assertNotIn(good[-40:], node.log.read_text())

        def codes():
            return [by_token(node, "OAUTHBEARER", user, key.token(user)) for key in (next_key, own)]

        issuer.keys = None
        self.assertEqual(codes(), [LATER, "OK"])
        issuer.keys = [next_key]
        self.assertEqual(codes(), ["OK", WRONG])
        self.user("suspend", user)
        self.assertEqual(codes()[0], SUSPENDED)

    def test_postfix_takes_submission_by_every_kind_of_login_and_says_try_again_in_an_outage(self):
        nodes, user = self.start(users=1).nodes, address(0)
        slapd, key, port = Slapd(self, {ANN: "ann's"}), Key(self.folder, "1"), claim_ports()
        sasl = {"listen": f"127.0.0.1:{port}", "networks": ["127.0.0.1"]}
        set_auth(nodes[0], {"ldap": slapd.table(), "oauth": Issuer(self, [key]).table, "sasl": sasl})
        self.user("add", ANN, "--external")
        app_password = self.user("app-password add", user, "phone").strip()
        postfix = Postfix(
            self, nodes, smtpd_sasl_auth_enable="yes", smtpd_sasl_type="dovecot", smtpd_sasl_path=f"inet:127.0.0.1:{port}",
            smtpd_relay_restrictions="permit_sasl_authenticated,reject", smtpd_sasl_authenticated_header="yes",
        )

        def submit(mechanism, *responses):
            """Returns the code that ends the login. Mail must be taken after a 235 alone."""
            with smtplib.SMTP("127.0.0.1", postfix.port, "client.test", 60, ("127.0.0.7", 0)) as smtp:
                smtp.ehlo()
                code, _ = smtp.docmd("AUTH", mechanism)
                for response in responses:
                    self.assertEqual(code, 334)
                    code, _ = smtp.docmd(encode(response))
                smtp.mail(user)
                self.assertEqual(smtp.rcpt(user)[0] == 250, code == 235)
                if code == 235:
                    smtp.data(mail.message("submitted", 500))
                return code

        self.assertEqual(submit("PLAIN", f"\0{user}\0{PASSWORD}"), 235)
        self.assertEqual(submit("LOGIN", user.upper(), app_password), 235)
        self.assertEqual(submit("XOAUTH2", f"user={ANN}\1auth=Bearer {key.token(ANN)}\1\1"), 235)
        self.assertEqual(submit("OAUTHBEARER", f"n,,\1auth=Bearer {key.token(ANN, exp=1)}\1\1", "\1"), 535)
        self.assertEqual([submit("LOGIN", ANN, it) for it in ("ann's", "guess")], [235, 535])
        nodes[0].await_logged(r"an SMTP login failed client=127\.0\.0\.7", is_restarted=True)
        slapd.kill()
        self.assertEqual(submit("LOGIN", ANN, "ann's"), 454)
        slapd.start()
        self.assertEqual(submit("LOGIN", ANN, "ann's"), 235)
        # A kill before the 250 would make Postfix send a saved message again.
        postfix.await_empty_queue()
        reconfigure(nodes[0])
        self.user("suspend", ANN)
        self.assertEqual(submit("LOGIN", ANN, "ann's"), 535)

        postfix.await_empty_queue()
        bodies = b"".join(nodes[1].imap(user).bodies().values()).decode()
        self.assertEqual(sorted(re.findall(r"Authenticated sender: (\S+)\)", bodies)), [ANN] * 3 + [user] * 2)
        with self.assertRaises(ConnectionResetError):
            coming_from("127.0.0.7")(sasl["listen"], 10).recv(100)


class ExpiredToken(ClusterCase):
    def test_a_session_ends_with_its_token(self):
        node, key = self.start(databases=1, users=1).nodes[0], Key(self.folder, "1")
        set_auth(node, {"oauth": Issuer(self, [key]).table})
        self.cluster.wait_healthy()
        user, expiry = address(0), int(time.time()) + 8
        brief, lasting = (encode(f"user={user}\1auth=Bearer {key.token(user, exp=it)}\1\1") for it in (expiry, 1 << 63))
        session, idler, other, scripts = node.imap(), node.imap(), node.imap(), ManageSieve(node)
        for it, token in ((session, brief), (idler, brief), (other, lasting)):
            it.ok("AUTHENTICATE XOAUTH2 " + token)
        scripts.ok(f'AUTHENTICATE "XOAUTH2" "{brief}"')
        idler.socket.sendall(b"a SELECT INBOX\r\nb IDLE\r\n")
        # Clocks may differ by 5 s.
        time.sleep(max(0, expiry + 7 - time.time()))
        self.assertRaises((ImapError, ConnectionError), session.ok, "SELECT INBOX")
        self.assertIn(b"* BYE [EXPIRED]", list(idler.input)[-1])
        self.assertIn("The token has expired", scripts.response())
        other.ok("SELECT INBOX")

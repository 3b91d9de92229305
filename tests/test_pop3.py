"""POP3: beside Dovecot, behind its guards, and under the checked load."""

import contextlib
import socket
from pathlib import Path

from harness import mail, tls
from harness.case import ClusterCase, FaultCase
from harness.cluster import PASSWORD, address
from harness.history import OK, Expunge
from harness.pop3 import Collector, Pop3, dovecot_with_pop3, fetchmail
from harness.sieve import plain
from harness.skewed import SkewedLoad
from harness.system import wait_until
from harness.upsets import Upsets
from test_accounts import coming_from

USER = address(0)
MESSAGES = [
    mail.message("short"),
    mail.message("long", 2_500_000),
    b"Subject: no body\r\n",
    b"Subject: no last line end\r\n\r\n.\r\n.end",
    mail.message("middling", 100_000),
]


class Sessions(ClusterCase):
    def filled(self, server):
        session = server.imap(USER)
        for message in MESSAGES:
            session.ok("APPEND INBOX", message)
        return session

    def test_it_answers_as_dovecot_does(self):
        dovecot, node = dovecot_with_pop3(self.folder), self.start(users=1, databases=1).nodes[1]
        self.addCleanup(dovecot.destroy)
        imaps = [self.filled(node), self.filled(dovecot.start())]
        ours, theirs = both = [Pop3(node.entry["pop3"], USER), Pop3(dovecot.pop3, USER)]
        reads = [f"RETR {n}" for n in (1, 3, 2, 5, 4, 1)] + [f"TOP {n} {most}" for n in range(1, 6) for most in (0, 2)]
        ours.socket.sendall("".join(f"{command}\r\n" for command in reads).encode())
        for command in reads:
            self.assertTrue(ours.line().startswith(b"+OK"))
            self.assertTrue(ours.data() == theirs.read(command), command)
        for command in ("DELE 1", "RSET", "DELE 2", "DELE 2", "RETR 2", "LIST 2", "RETR 0", "UIDL 6", "TOP 1", "x"):
            self.assertEqual(*(it.run(command).split()[0] for it in both), command)
        for command in ("STAT", "list 3"):
            self.assertEqual(*(it.run(command) for it in both))
        for command in ("LIST", "RETR 3", "TOP 4 9"):
            self.assertEqual(*(it.read(command) for it in both))
        for session, imap in zip(both, imaps):
            self.assertEqual(session.run("UIDL 3"), f"+OK 3 00000003{imap.status('INBOX')['UIDVALIDITY']:08x}")
            session.ok("QUIT")
            imap.ok("EXAMINE INBOX")
            found = [imap.ok(f"UID SEARCH {key}").parsed("SEARCH") for key in ("SEEN", "UNSEEN")]
            self.assertEqual(found, [[["SEARCH", "3"]], [["SEARCH", "1", "4", "5"]]])

    def test_only_quit_deletes_and_only_what_the_session_named(self):
        nodes = self.start(users=1, databases=1).nodes
        imap = self.filled(nodes[0])
        dropped, quitting, overtaken = (Pop3(node.entry["pop3"], USER) for node in nodes)
        for number, session in enumerate((dropped, quitting, overtaken), 3):
            session.ok(f"DELE {number}")
        dropped.close()
        for command in ("SELECT INBOX", r"STORE 1:2 +FLAGS (\Deleted)", "UID EXPUNGE 1"):
            imap.ok(command)
        imap.ok("APPEND INBOX", b"Subject: bare\n\n.\nafter\n")
        self.assertRegex(quitting.run("RETR 1"), "^-ERR .*expunged")
        quitting.socket.sendall(b"DELE 1\r\nQUIT\r\n")
        quitting.socket.shutdown(socket.SHUT_WR)
        self.assertEqual(quitting.input.read(), b"+OK\r\n+OK Bye\r\n")
        self.assertEqual(sorted(imap.bodies()), [2, 3, 5, 6])
        self.assertEqual(Pop3(nodes[0].entry["pop3"], USER).read("RETR 4"), b"Subject: bare\r\n\r\n.\r\nafter\r\n")
        self.cluster.command("user passwd", USER, "--password", "another").check_returncode()
        self.assertRegex(overtaken.run("QUIT"), "^-ERR .*password")
        self.assertEqual(sorted(nodes[0].imap(USER, "another").bodies()), [2, 3, 5, 6])

    def test_fetchmail_gets_each_message_once_from_any_node(self):
        nodes, home = self.start(users=1, databases=1).nodes, self.folder / "fetchmail"
        for number, node in enumerate(nodes):
            node.lmtp().deliver(USER, mail.message(f"m{number}", 300_000))
            self.assertEqual(fetchmail(home, node.entry["pop3"], USER, "--keep"), 1)
            body = mail.message(f"m{number}", 300_000).split(b"\r\n\r\n", 1)[1]
            self.assertTrue((home / "mail").read_bytes().endswith(body.replace(b"\r\n", b"\n")))
        self.assertEqual(fetchmail(home, nodes[0].entry["pop3"], USER, "--flush"), 0)
        self.assertEqual(nodes[0].imap(USER).bodies(), {})

    def test_proxy_headers_tls_and_limits(self):
        node = self.start(tls=True, users=1, databases=1).nodes[0]
        trust, file = tls.trusting(self.cluster.dir / "ca.pem"), Path(node.entry["config"])
        clear, secure = node.entry["pop3"], f"127.0.0.1:{self.cluster.base_port + 35}"
        config = file.read_text().replace("imap_proxies = []", 'imap_proxies = ["127.0.0.9"]')
        file.write_text(config.replace("[listen]\n", f'[listen]\npop3s = "{secure}"\n'))
        proxied = coming_from("127.0.0.9", b"PROXY TCP4 192.0.2.7 127.0.0.1 1000 995\r\n")

        def serves():
            with contextlib.suppress(OSError):
                Pop3(clear).close()
                return Pop3(secure, USER, tls.connector(trust, proxied)).ok("QUIT")

        node.kill()
        node.answers = serves
        node.start()
        session = Pop3(clear, connect=proxied)
        self.assertEqual(session.read("CAPA").split()[-1], b"STLS")
        for command in (f"USER {USER}", f"PASS {PASSWORD}", f"AUTH PLAIN {plain(USER)}", "RETR 1", "x" * 100_000):
            self.assertRegex(session.run(command), "^-ERR")
        session.ok(f"STLS\r\nAUTH PLAIN {plain(USER)}")
        tls.shake_hands(session, trust, clear)
        self.assertEqual(session.run("STAT"), "-ERR Log in first")
        self.assertRegex(session.run(f"AUTH PLAIN {plain(USER, 'wrong')}"), r"^-ERR \[AUTH\]")
        wait_until(lambda: "192.0.2.7" in node.log.read_text(), "the client's address in the log")
        self.assertEqual(session.run("AUTH PLAIN"), "+")
        session.ok(plain(USER))
        others = [Pop3(secure, connect=tls.connector(trust)) for _ in range(10)]
        replies = [it.run(f"AUTH PLAIN {plain(USER)}")[:13] for it in others]
        self.assertEqual(replies, ["+OK Logged in"] * 9 + ["-ERR [IN-USE]"])
        stranger = Pop3(clear)
        stranger.socket.sendall(b"x\r\n" * 10)
        self.assertEqual(stranger.input.read().count(b"-ERR"), 10)


class UnderFaults(Upsets, FaultCase):
    def prepare(self):
        self.start(databases=1, users=12, cache_mib=4, faulty_disks=True).wait_healthy()
        return SkewedLoad(self.cluster)

    def await_deletions(self, user):
        first = len(self.load.history)

        def nodes():
            ours = (it for it in self.load.history[first:] if isinstance(it, Expunge) and it.user == user)
            return {it.node for it in ours if it.outcome == OK}

        wait_until(lambda: len(nodes()) == len(self.cluster.nodes), "a QUIT that deletes through each node")

    def test_mail_is_collected_through_failovers_from_a_lying_disk(self):
        load, user, liar = self.load, self.load.new_user(0), self.active_of(0)
        for node in self.cluster.nodes:
            load.spawn(load.repeat, load.deliver, load.client(user, node))
            load.spawn(load.repeat, lambda it, _: it.collect(load), Collector(load.history, user, node))
        liar.fault("rates", rates={"drop": 0.3, "tear": 0.05}, files=["pages"])

        def has_lied():
            self.await_deletions(user)
            self.cluster.checkpoint()
            liar.fault("drop-page-cache")
            return liar.count("pages_detected")

        wait_until(has_lied, "a lie to be found")
        liar.fault("clear")
        for upset in self.upsets():
            upset(self.active_of(0))
            self.recover()
            self.await_deletions(user)
        self.cluster.verify(0)
        self.check_history()

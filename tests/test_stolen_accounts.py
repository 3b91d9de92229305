"""Locking an intruder out: the account's sessions, its script and its outbox."""

import imaplib
import json
import socket
from pathlib import Path

from harness import mail
from harness.clock import HOUR, Clock
from harness.cluster import CANDOR, PASSWORD, address
from harness.events import history, restart
from harness.lmtp import LmtpError, stuffed
from harness.pop3 import Pop3
from harness.sieve import ManageSieve, Relay
from harness.system import connect, wait_until
from test_outbox_exits import redirect_to_a_busy_relay
from test_put_back import SetAsideCase
from test_sieve import NOTICE, USER, SieveCase, filed, numbered
from test_upgrades import IS_OLDER_A_RELEASE, Steps

OTHER, RENAMED = address(1), "renamed@example.test"
THIEF, JOURNAL = "thief@far.test", "journal@provider.test"
ENDED = b"administrator has ended the session"


class StolenCase(SieveCase):
    def run_well(self, verb, *arguments):
        done = self.cluster.command(verb, *arguments)
        self.assertEqual(done.returncode, 0, done.stderr)
        return done

    def sessions(self, user):
        lines = self.run_well("user sessions", user, "--json").stdout.splitlines()
        return sorted(map(json.loads, lines), key=lambda it: (it["node"], it["protocol"]))

    def tries(self):
        return sum(it.logged().count("put it off with 450") for it in self.cluster.nodes)

    def scripts(self):
        return json.loads(self.run_well("user script show", USER, "--json").stdout)


class Sessions(StolenCase):
    def test_a_kick_ends_those_of_every_protocol_and_node_and_no_others(self):
        first, second, third = self.start(databases=2, users=2).nodes
        restart(third, f'[auth]\nmaster_users = ["{OTHER}"]')
        self.cluster.wait_healthy()
        self.run_well("user rename", USER, RENAMED)
        first.lmtp().deliver(RENAMED, mail.message("large", 20_000_000))
        host, port = first.entry["imap"].split(":")
        app, idler, bystander = imaplib.IMAP4(host, int(port)), second.imap(RENAMED), first.imap(OTHER)
        app.login(RENAMED, PASSWORD)
        idler.ok('ID ("name" "Stealer")')
        idler.socket.sendall(b"i IDLE\r\n")
        idler.line()
        pop3, sieve = Pop3(second.entry["pop3"], RENAMED), ManageSieve(third, RENAMED)

        def connect_slowly(address, timeout):
            client = connect(address, timeout)
            client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
            return client

        download = third.imap(f"{RENAMED}*{OTHER}", connect=connect_slowly)
        download.ok("SELECT INBOX")
        download.socket.sendall(b"f FETCH 1 BODY.PEEK[]\r\n")
        download.input.readline()

        found = self.sessions(RENAMED)
        self.assertEqual(
            [(it["node"], it["protocol"], it["app"], it["master"]) for it in found],
            [(1, "imap", None, None), (2, "imap", "Stealer", None), (2, "pop3", None, None)]
            + [(3, "imap", None, OTHER), (3, "sieve", None, None)],
        )
        self.assertEqual({(it["client"], it["account"]) for it in found}, {("127.0.0.1", RENAMED)})
        self.assertEqual(self.sessions(USER), found)
        self.assertEqual([it["account"] for it in self.sessions(OTHER)], [OTHER, RENAMED])
        self.assertIn('"Stealer"', self.run_well("user sessions", RENAMED).stdout)

        self.assertIn("ended 5 sessions", self.run_well("user kick", RENAMED).stdout)
        self.assertEqual(self.sessions(RENAMED), [])
        self.assertRaisesRegex(imaplib.IMAP4.abort, ENDED.decode(), app._get_tagged_response, app._new_tag())
        for session in (idler, sieve):
            self.assertRegex(session.input.read(), b"BYE.*" + ENDED)
        self.assertEqual(pop3.input.read(), b"")
        self.assertLess(len(download.input.read()), 10_000_000)
        bystander.ok("SELECT INBOX")
        self.assertEqual(history(first, RENAMED, contains="kick")["events"][0]["status"], 200)

        again = first.imap(RENAMED)
        self.assertEqual(len(self.sessions(RENAMED)), 1)
        again.close()
        wait_until(lambda: not self.sessions(RENAMED), "the closed session to leave the list")
        self.assertEqual(self.cluster.command("user kick", "nobody@example.test").returncode, 1)

    def test_a_silent_node_is_named_and_its_session_reads_nothing_more(self):
        self.start(databases=1, users=1).wait_healthy()
        first, _, third = self.cluster.nodes
        self.cluster.switch_over(0, first)
        near, far = first.imap(USER), third.imap(USER)
        third.pause()
        listed, kicked = (self.cluster.command(*it) for it in [("user sessions", USER, "--json"), ("user kick", USER)])
        third.resume()
        self.assertEqual([json.loads(it)["node"] for it in listed.stdout.splitlines()], [1])
        for done in (listed, kicked):
            self.assertEqual((done.returncode, "node 3 did not answer" in done.stderr), (1, True), done.stderr)
        self.assertRegex(kicked.stderr, "ended 1 session.*nothing more")
        self.assertIn(ENDED, near.line())
        # The node may still hear the order, or else the database refuses the session.
        self.assertRaises(ConnectionError, far.ok, "SELECT INBOX")

    def test_a_node_without_the_accounts_database_still_ends_its_sessions(self):
        self.start(databases=1, users=1).wait_healthy()
        last, *others = self.cluster.nodes
        session = last.imap(USER)
        for node in others:
            node.kill()
        kicked = self.cluster.command("user kick", USER)
        self.assertEqual(kicked.returncode, 1)
        self.assertRegex(kicked.stderr, "ended 1 session, but node 2, node 3 did not answer.*may go on")
        self.assertIn(ENDED, session.line())


class Scripts(StolenCase):
    def begin(self, script, site=None):
        self.start_with(1, site=site, has_relay=True, databases=1)
        ManageSieve(self.node, USER).install(script)

    def test_a_suspended_account_keeps_its_mail_while_the_sites_script_goes_on(self):
        script = f'require "reject"; if header "X-Number" "2" {{ reject "No"; }} else {{ redirect "{THIEF}"; }}'
        site = f'require ["copy", "include"]; redirect :copy "{JOURNAL}";'
        self.begin(script, site + 'if header "X-Number" "3" { include :personal :optional "main"; }')
        self.assertIn("active script", self.run_well("user suspend", USER).stderr)
        self.assertEqual([self.codes(numbered(it)) for it in (1, 2, 3)], [[250]] * 3)
        self.assertEqual([it[1] for it in self.await_relayed(3)], [JOURNAL] * 3)
        self.assertIn("active script", self.run_well("user resume", USER).stderr)
        self.assertEqual(filed(self.node.imap(USER)), [("INBOX", it, "") for it in "123"])
        self.assertEqual(self.codes(numbered(4)), [250])
        self.assertCountEqual([it[1] for it in self.await_relayed(5)[3:]], [JOURNAL, THIEF])

    def test_what_waits_goes_to_inbox_though_the_suspension_is_brief_and_the_active_dies(self):
        script = f'require "enotify"; redirect "{THIEF}"; notify "mailto:{THIEF}";'
        self.begin(script, f'require "copy"; redirect :copy "{JOURNAL}";')
        self.relay.mood = "450"
        self.assertEqual(self.codes(numbered(1)), [250])
        wait_until(lambda: self.tries() >= 3, "the first tries")
        self.assertCountEqual(self.scripts()["outbox"], [JOURNAL, THIEF, THIEF])
        for verb in ("suspend", "resume"):
            self.node.admin("POST", f"/v1/users/{USER}/{verb}")
        self.cluster.node(self.cluster.databases()[0]["active"]).kill()
        self.relay.mood = "250"
        self.assertEqual([it[1] for it in self.await_relayed(1)], [JOURNAL])
        self.assertEqual(filed(self.cluster.living().imap(USER)), [("INBOX", "1", ""), ("INBOX", NOTICE, "")])

    def test_a_delivery_whose_rcpt_came_before_the_order_is_put_off(self):
        script = 'require "reject"; if header "X-Number" "0" { discard; } elsif header "X-Number" "1" { reject "No"; }'
        self.begin(script + f'else {{ redirect "{THIEF}"; }}')
        for orders in (["user suspend", "user resume"], ["user script off"]):
            senders = [self.node.lmtp() for _ in range(3)]
            for sender in senders:
                sender.begin(USER)
            for verb in orders:
                self.run_well(verb, USER)
            for number, sender in enumerate(senders):
                sender.send(stuffed(numbered(number)))
            self.assertEqual([it.reply()[0] for it in senders], [451] * 3)
        self.assertEqual([self.codes(numbered(it)) for it in range(3)], [[250]] * 3)
        self.assertEqual(filed(self.node.imap(USER)), [("INBOX", it, "") for it in "012"])
        self.await_relayed(0)

    def test_a_site_that_includes_the_accounts_script_keeps_its_own_mail(self):
        site = 'require ["copy", "include", "enotify"]; include :personal "main";'
        site += f'redirect :copy "{JOURNAL}"; notify "mailto:{JOURNAL}";'
        script = f'require ["copy", "enotify", "vacation"]; redirect :copy "{THIEF}"; redirect :copy "{JOURNAL}";'
        self.start_with(1, site=site, has_relay=True, databases=1)
        ManageSieve(self.node, USER).ok('PUTSCRIPT "main"', script + f'notify "mailto:{THIEF}"; vacation "Away";')
        self.relay.mood = "450"
        self.assertEqual(self.codes(f"To: {USER}\r\n".encode() + numbered(1)), [250])
        self.assertEqual(len(self.scripts()["outbox"]), 5)
        wait_until(lambda: self.tries() >= 5, "the first tries")
        self.run_well("user suspend", USER)
        self.relay.mood = "250"
        self.assertEqual(self.codes(numbered(2)), [250])
        wait_until(lambda: not self.scripts()["outbox"], "the outbox to empty")
        self.assertEqual([it[1] for it in self.relay.taken], [JOURNAL] * 4)
        self.run_well("user resume", USER)
        self.assertEqual(filed(self.node.imap(USER)), [("INBOX", it, "") for it in ("1", "2", NOTICE)])

    def test_switching_it_off_keeps_it_stored_and_empties_the_outbox_at_once(self):
        script = f'# \x1b[2J\r\nredirect "{THIEF}";'
        self.start_with(1, has_relay=True, databases=1)
        clock = Clock(self.folder)
        for node in self.nodes:
            node.entry["command"][:0] = clock.prefix
            restart(node)
        self.cluster.wait_healthy()
        ManageSieve(self.node, USER).install(script)
        self.relay.mood = "450"
        self.assertEqual(self.codes(numbered(1)), [250])
        # After a try at this age, the next is half an hour away.
        before = wait_until(self.tries, "the first try")
        clock.jump_wall(5 * HOUR)
        wait_until(lambda: self.tries() > before, "a late try")
        shown = self.run_well("user script show", USER).stdout
        self.assertRegex(shown, f'(?s)"main", active.*redirect "{THIEF}".*outbox: 1 message for "{THIEF}"')
        self.assertNotIn("\x1b", shown)
        self.assertIn("script    active", self.run_well("user show", USER).stdout)

        for _ in range(2):
            self.run_well("user script off", USER)
        self.relay.mood = "250"
        self.assertEqual(self.codes(numbered(2)), [250])
        wait_until(lambda: not self.scripts()["outbox"], "the outbox to empty")
        found = self.scripts()
        self.assertEqual((found["active"], found["scripts"]), (None, [{"name": "main", "source": script}]))
        self.assertEqual(filed(self.node.imap(USER)), [("INBOX", it, "") for it in ("1", "2", NOTICE)])
        self.assertEqual(self.relay.taken, [])


class Forced(SetAsideCase):
    uses_etcd = True

    def test_an_account_whose_suspension_is_undone_forwards_nothing(self):
        self.confirms_accounts = False
        self.start(databases=1, users=2).wait_healthy()
        relay = Relay()
        self.addCleanup(relay.shutdown)
        for node in self.cluster.nodes:
            config = Path(node.entry["config"])
            config.write_text(config.read_text().replace("[delivery]\n", f'[delivery]\nrelay = "{relay.address}"\n'))
            restart(node)
            self.cluster.wait_healthy()
        for user, target in [(USER, THIEF), (OTHER, JOURNAL)]:
            ManageSieve(self.active(), user).install(f'redirect "{target}";')
        relay.mood = "450"
        for user in (USER, OTHER):
            self.active().lmtp().deliver(user, numbered(1))
        self.lose_and_force(lambda: self.succeed("user suspend", USER))
        relay.mood = "250"
        self.assertRaisesRegex(LmtpError, "451", self.active().lmtp().deliver, USER, numbered(2))
        self.assertEqual(relay.taken, [])
        self.succeed("database confirm-accounts", 0)
        wait_until(lambda: relay.taken, "the other account's redirect", 120)
        self.succeed("user resume", USER)
        wait_until(lambda: not self.active().admin("GET", f"/v1/users/{USER}/script")["outbox"], "the outbox to empty")
        self.assertEqual([it[1] for it in relay.taken], [JOURNAL])
        self.assertEqual(filed(self.active().imap(USER)), [("INBOX", "1", ""), ("INBOX", NOTICE, "")])


class AmidAnUpgrade(Steps, StolenCase):
    uses_etcd = True

    def test_the_commands_say_what_they_cannot_do_yet(self):
        self.start_older(databases=1, users=1)
        redirect_to_a_busy_relay(self)
        self.node, *old = self.cluster.nodes
        ManageSieve(self.node, USER).install(f'redirect "{THIEF}";')
        self.replace([self.node], CANDOR)
        self.cluster.switch_over(0, self.node)
        sessions = [it.imap(USER) for it in self.cluster.nodes]
        code, body = self.node.http("POST", f"/v1/users/{USER}/kick", f"Bearer {self.node.token}")
        self.assertIn(ENDED, sessions[0].line())
        # The stand-in for the last release has this source, so it knows the order.
        if IS_OLDER_A_RELEASE:
            self.assertRegex(f"{code} {body}", "503 .*node 2, node 3 did not answer.*may go on")
            sessions[1].ok("SELECT INBOX")
        else:
            self.assertEqual((code, json.loads(body)), (200, {"ended": 3}))
            self.assertIn(ENDED, sessions[1].line())

        self.assertEqual(self.codes(numbered(1)), [250])
        wait_until(self.tries, "the first try")
        code, body = self.node.http("DELETE", f"/v1/users/{USER}/script", f"Bearer {self.node.token}")
        self.assertRegex(f"{code} {body}", "409 .*will still be sent")
        self.node.admin("POST", f"/v1/users/{USER}/suspend")
        self.relay.mood = "250"
        wait_until(lambda: not self.node.admin("GET", f"/v1/users/{USER}/script")["outbox"], "the outbox to empty")
        self.assertEqual(self.relay.taken, [])
        self.cluster.switch_over(0, old[0])
        old[0].admin("POST", f"/v1/users/{USER}/resume")
        self.assertEqual(filed(old[0].imap(USER)), [("INBOX", "1", ""), ("INBOX", NOTICE, "")])

"""An account's other addresses, and its new name."""

import base64
import contextlib
import re
from pathlib import Path

from harness import events, mail
from harness.aliases import AliasLoad
from harness.archive import ArchiveCase, moment
from harness.case import FaultCase
from harness.cluster import PASSWORD, address
from harness.lmtp import stuffed
from harness.load import Load
from harness.sieve import ManageSieve, Relay
from harness.system import claim_ports, connect, in_parallel, wait_until
from harness.upsets import Upsets
from test_lookups import netstring
from test_outbox_exits import give_relay
from test_put_back import SetAsideCase

ANN, BOB, CY = map(address, range(3))
SALES, INFO, NEW = "sales@other.test", "info@other.test", "new@renamed.test"


class NamesCase(SetAsideCase, ArchiveCase):
    def refuse(self, why, command, *arguments):
        done = self.cluster.command(command, *arguments)
        self.assertEqual(done.returncode, 1, done.stdout)
        self.assertIn(why, done.stderr)
        return done.stdout

    def add(self, user):
        self.succeed("user add", user, "--password", PASSWORD)

    def send(self, *recipients, text=b"Subject: hello\r\n\r\nhello\r\n", sender="ada@client.test", before_text=None):
        """The last code for each recipient."""
        with contextlib.closing(self.cluster.living().lmtp()) as lmtp:
            self.assertEqual(lmtp.code_for(f"MAIL FROM:<{sender}>".encode()), 250)
            codes = [lmtp.code_for(f"RCPT TO:<{it}>".encode()) for it in recipients]
            if lmtp.code_for(b"DATA") == 354:
                if before_text:
                    before_text()
                lmtp.send(stuffed(text))
            return [lmtp.reply()[0] if it == 250 else it for it in codes]

    def bodies(self, user, folder="INBOX"):
        with contextlib.closing(self.cluster.living().imap(user)) as session:
            return list(session.bodies(folder).values())

    def logs_in(self, user):
        with contextlib.closing(self.cluster.living().imap()) as session:
            return session.run(f"LOGIN {user} {PASSWORD}").status == "OK"

    def aliases(self, *options):
        return sorted(self.succeed("alias list", *options).splitlines())

    def write(self, name, lines):
        (self.folder / name).write_text("".join(f"{it}\n" for it in lines))
        return self.folder / name

    def reconfigure(self, old, new):
        """Only the first node, which takes the tests' mail."""
        config = Path(self.cluster.nodes[0].entry["config"])
        config.write_text(config.read_text().replace(old, new))
        events.restart(self.cluster.nodes[0])
        self.cluster.wait_healthy()


class Aliases(NamesCase):
    def test_an_alias_leads_to_one_account_and_to_no_later_one(self):
        self.start(databases=3, users=3).wait_healthy()
        port = f"127.0.0.1:{claim_ports()}"
        self.reconfigure("[listen]", f'[listen]\nlookups = "{port}"')

        def is_known(recipient):
            with connect(port, 60) as connection:
                connection.sendall(netstring(f"recipients {recipient}"))
                return {b"9:OK exists,": True, b"9:NOTFOUND ,": False}[connection.recv(4096)]

        for alias in (SALES, SALES, INFO):
            self.succeed("alias add", alias, ANN)
        self.assertEqual(self.send(SALES.upper(), ANN, INFO, "sales+eu@other.test"), [250] * 4)
        traces = [re.findall(r"(?:Delivered-To: |for <)([^>\r]+)", it.decode()) for it in self.bodies(ANN)]
        self.assertCountEqual(traces, [[ANN, SALES], [ANN.replace("@", "+eu@"), "sales+eu@other.test"]])
        self.assertTrue(is_known("sales+eu@other.test"))
        self.assertFalse(self.logs_in(SALES))
        self.assertEqual(sorted(self.succeed("user list").split()), [ANN, BOB, CY])
        self.assertEqual((self.aliases(), self.aliases("--account", BOB)), ([f"{INFO}\t{ANN}", f"{SALES}\t{ANN}"], []))

        self.refuse(f"is an alias of {ANN}", "alias add", SALES, BOB)
        self.refuse(f"is an alias of {ANN}", "user add", SALES, "--password", PASSWORD)
        self.refuse("is an account", "alias add", BOB, ANN)
        self.refuse("is an account", "alias delete", BOB)
        self.refuse("is no account", "alias add", NEW, SALES)
        self.refuse("is no account", "user delete", SALES)
        self.refuse("there is no account", "alias add", NEW, "nobody@example.test")
        accounts = [f"{it}:{{EXTERNAL}}" for it in (SALES, INFO, *(f"a{number}@other.test" for number in range(30)))]
        self.assertIn("created: 30, existed already: 2", self.succeed("user import", self.write("passwd", accounts)))

        then = moment()
        self.succeed("user delete", ANN)
        self.assertEqual((self.send(SALES), is_known(SALES)), ([550], False))
        self.succeed("alias add", ANN, BOB)
        self.refuse("is an alias now", "user restore", ANN, "--at", then)
        self.cluster.living().admin("PUT", "/v1/test-users", {"addresses": [ANN], "password": PASSWORD})
        self.succeed("alias delete", ANN)
        self.succeed("user restore", ANN, "--at", then)
        self.assertEqual((self.send(SALES), len(self.bodies(ANN))), ([250], 3))

        def replace_account():
            self.succeed("user delete", ANN)
            self.add(ANN)

        self.assertEqual(self.send(SALES, before_text=replace_account), [451])
        self.assertEqual((self.send(SALES), self.bodies(ANN), self.aliases("--account", ANN)), ([550], [], []))
        self.assertIn("that account is gone", self.succeed("alias show", SALES))
        self.add(SALES)
        self.succeed("alias add", INFO, BOB)
        self.succeed("user quota", BOB, "0")
        self.assertEqual(self.send(INFO), [552])
        self.succeed("alias delete", INFO)
        self.assertEqual((self.send(INFO), self.aliases()), ([550], []))

        def compete(order):
            node, request = order
            return node.http(request[0], request[1], f"Bearer {node.token}", request[2])[0]

        for name in (f"wanted{number}@other.test" for number in range(20)):
            requests = [("PUT", f"/v1/aliases/{name}", {"account": it}) for it in (BOB, CY)]
            requests.append(("POST", "/v1/users", {"address": name, "password_hash": "{EXTERNAL}"}))
            codes = in_parallel(compete, list(zip(self.cluster.nodes, requests, strict=True)))
            self.assertEqual(sorted(it // 100 for it in codes), [2, 4, 4])

    def test_scripts_know_the_aliases(self):
        self.start(databases=3, users=3).wait_healthy()
        relay, node = Relay(), self.cluster.nodes[0]
        self.addCleanup(relay.shutdown)
        give_relay(self.cluster, relay)
        for alias, account in [(SALES, ANN), (INFO, ANN), ("b1@other.test", BOB), ("b2@other.test", BOB), (NEW, CY)]:
            self.succeed("alias add", alias, account)
        ManageSieve(node, ANN).install(
            f'require ["envelope", "fileinto", "mailbox", "copy"]; if envelope "to" "{INFO}" {{ discard; }}'
            f'if envelope "to" "{SALES}" {{ fileinto :copy :create "Sales"; }}'
        )
        self.assertEqual(self.send(INFO, ANN, SALES) + self.send(SALES, ANN), [250] * 5)
        self.assertEqual([len(self.bodies(ANN, it)) for it in ("INBOX", "Sales")], [2, 2])
        self.assertEqual(self.send(SALES, ANN, before_text=lambda: self.succeed("user quota", ANN, "1")), [552, 552])

        ManageSieve(node, BOB).install('require "vacation"; vacation "away";')
        for sender, to in [("b1@other.test", BOB), ("one@client.test", SALES), ("two@client.test", "b2@other.test")]:
            self.assertEqual(self.send(BOB, sender=sender, text=f"To: {to}\r\n\r\nhello\r\n".encode()), [250])
        [(_, to, response)] = wait_until(lambda: relay.taken, "a response")
        self.assertEqual((to, re.findall(rb"From: (\S+)", response)), ("two@client.test", [b"b2@other.test"]))

        ManageSieve(node, CY).install('redirect "far@away.test";')
        self.assertEqual(self.send(NEW), [250])
        [(_, _, redirected)] = wait_until(lambda: relay.taken[1:], "the redirect")
        self.assertEqual(self.send(CY, text=redirected), [250])
        self.assertEqual((len(self.bodies(CY)), len(relay.taken)), (1, 2))

    def test_imported_aliases_and_new_names_outlast_growth_and_a_restore(self):
        self.start(databases=1, users=3).wait_healthy()
        lines = sorted(f"alias{number}@other.test\t{address(number % 2)}" for number in range(1100))
        bad = ["# a comment", f"{SALES} {ANN}, {BOB}", f"@other.test {ANN}", *lines, f"alias0@other.test {BOB}"]
        done = self.cluster.command("alias import", self.write("bad", bad))
        self.assertEqual((re.findall(r"line (\d+):", done.stderr), self.aliases()), (["2", "3", "1104"], []))
        self.assertIn("created: 1100,", self.succeed("alias import", self.write("good", lines)))
        again = self.write("again", [*lines[:5], f"{ANN} {ANN}", f"{BOB} {ANN}"])
        counts = self.refuse("is an account", "alias import", again)
        self.assertIn("created: 0, existed already: 6, left out: 1", counts)
        self.succeed("user rename", CY, NEW)
        self.succeed("database grow", "--to", 2)
        self.flush()
        for cluster in (self.cluster, self.restore("restored")):
            self.cluster = cluster
            cluster.wait_healthy()
            self.assertEqual((self.aliases(), sorted(self.succeed("user list").split())), (lines, [NEW, ANN, BOB]))
            self.assertEqual(set(self.send(NEW, *(it.split()[0] for it in lines[:100]))), {250})
            self.assertEqual([len(self.bodies(it)) for it in (ANN, BOB, NEW)], [1, 1, 1])

    def test_no_mail_bounces_for_what_a_forcing_has_undone(self):
        self.confirms_accounts = False
        self.start(databases=1, users=1, cache_mib=4).wait_healthy()
        self.succeed("alias add", SALES, ANN)
        self.lose_and_force(lambda: [self.succeed("alias add", INFO, ANN), self.succeed("user rename", ANN, NEW)])
        self.assertEqual(self.send(SALES, INFO, NEW), [451, 451, 451])
        self.succeed("alias add", INFO, ANN)
        self.succeed("user rename", ANN, NEW)
        self.succeed("database confirm-accounts", "--all")
        self.assertEqual(self.send(SALES, INFO, NEW, "nobody@other.test"), [250, 250, 250, 550])


class Renames(NamesCase):
    def status(self, user):
        with contextlib.closing(self.cluster.living().imap(user)) as session:
            return session.status("INBOX", "MESSAGES UIDNEXT UIDVALIDITY HIGHESTMODSEQ")

    def shown(self, user):
        """The API's answer and the command's. Both say only where the account belongs, if its database is slow."""
        admin = self.cluster.living().admin

        def printed():
            result = self.cluster.command("user show", user)
            self.assertTrue(result.returncode == 0 or "does not answer just now" in result.stderr, result.stderr)
            return result.stdout

        answer = wait_until(lambda: (it := admin("GET", f"/v1/users/{user}"))["available"] and it, "the account")
        return answer, wait_until(printed, "the command to show the account")

    def test_everything_follows_the_new_name(self):
        node, port = self.start(databases=3, users=2).nodes[0], f"127.0.0.1:{claim_ports()}"
        events.restart(node, f'[auth.sasl]\nlisten = "{port}"')
        self.cluster.wait_healthy()
        self.succeed("alias add", SALES, ANN)
        first, session = self.deliver(ANN, "first"), node.imap(ANN)
        before, then = self.status(ANN), moment()
        self.refuse("is an account", "user rename", ANN, BOB)
        for _ in range(2):
            self.succeed("user rename", ANN, INFO)
        self.assertEqual((self.status(INFO), self.logs_in(ANN)), (before, False))
        with self.assertRaises(ConnectionError):
            session.ok("SELECT INBOX")
        self.assertEqual(self.send(ANN, INFO, before_text=lambda: self.succeed("user rename", INFO, NEW)), [250] * 2)
        self.succeed("user rename", INFO, NEW)
        self.assertEqual([self.logs_in(it) for it in (ANN, INFO, SALES, NEW)], [False, False, False, True])
        self.assertEqual((self.send(ANN, INFO, SALES, NEW), len(self.bodies(NEW))), ([250] * 4, 3))
        self.assertIn(f"Delivered-To: {NEW}".encode(), self.bodies(NEW)[-1])
        with connect(port, 60) as sasl:
            proof = base64.b64encode(f"\0{NEW}\0{PASSWORD}".encode()).decode()
            sasl.sendall(f"VERSION\t1\t1\nCPID\t1\nAUTH\t1\tPLAIN\tservice=smtp\tresp={proof}\n".encode())
            self.assertEqual(next(it for it in sasl.makefile() if it[:2] in ("OK", "FA")), f"OK\t1\tuser={NEW}\n")

        self.refuse(f"delete {NEW}", "user delete", ANN)
        self.refuse("is no account", "user delete", INFO)
        self.refuse("is an account", "alias delete", NEW)
        self.refuse("first address", "user add", ANN, "--password", PASSWORD)
        self.succeed("alias delete", INFO)
        self.assertEqual((self.aliases(), self.send(INFO)), ([f"{SALES}\t{NEW}"], [550]))
        self.succeed("user quota", NEW, "1MB")
        self.assertRegex(self.succeed("user list", "--domain", "renamed.test", "--long"), rf"^{NEW}\t3\t\d+\t1000000\t")
        self.assertEqual(self.shown(ANN), self.shown(NEW))
        self.succeed("user app-password add", NEW, "phone")
        self.assertIn("phone", self.succeed("user app-password list", NEW))
        self.succeed("user export", NEW, self.folder / "maildir")
        self.assertEqual(len(list(self.folder.glob("maildir/[cn][ue][rw]/*"))), 3)

        def told():
            found = events.history(node, NEW)["events"]
            return {(it.get("action", it["event"]), it.get("account_name")) for it in found}

        since = ("delivery", "login", "Rename an account", "Set the quota")
        wanted = {("delivery", None), *((it, NEW) for it in since)}
        wait_until(lambda: wanted <= told(), told)
        self.succeed("user delete", NEW)
        wait_until(lambda: ("Delete an account", NEW) in told() and ("login", NEW) not in told(), told)
        self.assertEqual(self.send(ANN, NEW), [550, 550])
        self.succeed("user restore", NEW, "--at", then)
        self.assertEqual([mail.without_trace(it) for it in self.bodies(NEW)], [first])
        self.succeed("user rename", NEW, ANN)
        self.assertEqual((self.logs_in(ANN), self.logs_in(NEW), self.send(NEW)), (True, False, [250]))


class AmidFaults(Upsets, FaultCase):
    def prepare(self):
        self.start(databases=3, cache_mib=4, faulty_disks=True).wait_healthy()
        return Load(self.cluster)

    def test_no_mail_for_any_name_is_lost_doubled_or_bounced(self):
        names, database, lies = AliasLoad(self.load, NEW), self.cluster.database_of(NEW), 0
        for upset in self.upsets():
            liar, renames = self.active_of(database), names.renames
            liar.fault("rates", rates={"drop": 1}, files=["pages"])
            wait_until(lambda before=renames: names.renames > before, "a rename")
            self.cluster.checkpoint()
            lies += liar.ledger()["effective"]["drop"]
            liar.fault("rates", rates={})
            upset(liar)
            self.recover()
            for id in self.cluster.databases():
                self.assertEqual(self.cluster.verify(id)["unrepairable"], 0)
        self.assertTrue(lies)
        self.check_history()

"""A message is found in all accounts, withdrawn from them and reinstated, whatever else goes on."""

import contextlib
import json
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor

from harness import events, mail
from harness.accounts import AccountSteps
from harness.archive import ArchiveCase, moment
from harness.case import ClusterCase
from harness.cluster import CANDOR, address
from harness.cold import ColdCase
from harness.pop3 import Pop3
from harness.retention import exported_mail, kept_mail, shown_mail
from harness.system import wait_until
from test_upgrades import Steps

ANN, BOB, CYD = map(address, range(3))
ID = "<bad-1@client.test>"


def letter(id=ID, size=500):
    return f"Message-ID: {id}\r\n".encode() + mail.message(id, size)


class Withdrawing(AccountSteps):
    def post(self, users, message):
        with contextlib.closing(self.cluster.living().lmtp()) as session:
            for user in users:
                session.deliver(user, message)

    def act(self, user, *commands):
        with contextlib.closing(self.cluster.living().imap(user)) as session:
            for command in commands:
                session.ok(command)

    def find(self, *options, id=ID):
        lines = self.order("message find", "--message-id", id, "--json", *options).splitlines()
        return [(it["address"], it["folder"], it["uid"], it["state"]) for it in map(json.loads, lines)]

    def withdraw(self, messages):
        done = json.loads(self.order("message withdraw", "--message-id", ID, "--json"))
        self.assertEqual(done["messages"], messages)
        return done["order"]

    def reinstate(self, order, messages):
        self.assertEqual(json.loads(self.order("message reinstate", order, "--json"))["messages"], messages)


class InUse(Withdrawing, ClusterCase):
    def test_every_copy_goes_from_open_sessions_and_returns_to_its_folder_with_its_flags(self):
        node = self.start(databases=3, users=3).nodes[1]
        self.post([ANN, BOB], letter())
        self.order("message index")
        self.post([CYD], letter())
        self.post([ANN], other := letter("<BAD-1@client.test>"))
        self.act(ANN, "CREATE Work", "SELECT INBOX", r"STORE 1 +FLAGS (\Seen $Odd)", "COPY 1 Work")
        self.act(BOB, "CREATE Gone", "SELECT INBOX", "MOVE 1 Gone")
        self.order("user rename", CYD, lee := "lee@example.org")
        places = [(lee, "INBOX", 1), (ANN, "INBOX", 1), (ANN, "Work", 1), (BOB, "Gone", 1)]
        self.assertEqual(self.find(id=ID.strip("<>")), [(*it, "in_folder") for it in places])
        self.assertEqual(self.find("--domain", "EXAMPLE.org"), [(lee, "INBOX", 1, "in_folder")])

        idler, pop3 = node.imap(ANN), Pop3(node.entry["pop3"], lee)
        idler.ok("SELECT INBOX")
        idler.socket.sendall(b"idle IDLE\r\n")
        self.assertTrue(idler.line().startswith(b"+"))
        order = self.withdraw(4)
        wait_until(lambda: b"1 EXPUNGE" in idler.line(), "the news")
        self.assertIn("-ERR", str(pop3.run("RETR 1")))
        self.assertEqual((self.find(), self.find("--all")), ([], [(*it, "withdrawn") for it in places]))
        self.assertEqual(shown_mail(self.cluster, ANN, "INBOX"), [other])
        self.assertEqual(node.admin("GET", f"/v1/users/{BOB}")["bytes"], 0)
        self.assertEqual(self.withdraw(0), order)
        self.assertIn("put back: 0", self.order("user unhide", ANN))
        self.assertIn("2 that an operator has withdrawn", self.order("user export", ANN, self.folder / "ann"))
        self.assertEqual(exported_mail(self.folder / "ann"), [("INBOX", other)])

        self.act(ANN, "RENAME Work Old")
        self.act(BOB, "DELETE Gone")
        self.order("user quota", BOB, "1B")
        self.reinstate(order, 4)
        self.reinstate(order, 0)
        places = [(lee, "INBOX", 2), (ANN, "INBOX", 3), (ANN, "Old", 2), (BOB, "Gone", 1)]
        self.assertEqual(self.find("--all"), [(*it, "in_folder") for it in places])
        self.assertEqual(shown_mail(self.cluster, BOB, "Gone"), [letter()])
        session = node.imap(ANN)
        session.ok("EXAMINE Old")
        self.assertLessEqual({r"\Seen", "$Odd"}, set(session.ok("FETCH 1 FLAGS").fetched()[0]["FLAGS"]))

        def recorded():
            found = events.history(node, BOB, contains=order)["events"]
            return [(it["event"], it["protocol"], it["folder"]) for it in reversed(found)]

        expected = [("expunge", "withdrawal", "Gone"), ("append", "reinstatement", "Gone")]
        wait_until(lambda: recorded() == expected, recorded)
        self.assertIn("looks like", self.refusal("message withdraw", "--message-id", "<>"))
        self.assertIn("32 hexadecimal", self.refusal("message reinstate", "nonsense"))

    def test_an_owner_who_keeps_moving_it_does_not_keep_it(self):
        self.start(databases=1, users=1)
        self.post([ANN], letter())
        self.act(ANN, "CREATE Work")
        session, has_moved, must_stop = self.cluster.living().imap(ANN), threading.Event(), threading.Event()

        def move():
            while not must_stop.is_set():
                for source, target in (("INBOX", "Work"), ("Work", "INBOX")):
                    session.ok(f"SELECT {source}")
                    session.run(f"UID MOVE 1:* {target}")
                has_moved.set()

        with ThreadPoolExecutor() as pool:
            moving = pool.submit(move)
            try:
                self.assertTrue(has_moved.wait(60))
                wait_until(lambda: not self.cluster.command("message withdraw", "--message-id", ID).returncode, "it")
            finally:
                must_stop.set()
            moving.result()
        self.assertEqual([it[3] for it in self.find("--all")], ["withdrawn"])


class Kept(Withdrawing, ColdCase):
    def test_cold_and_held_mail_outlasts_expiry_a_growth_and_restores_and_stays_out_of_sight(self):
        self.start(databases=1, users=6)
        big, users = letter(size=200_000), self.users()
        self.post([*users, ANN], big)
        self.cool(7)
        self.order("hold place", ANN)
        self.act(ANN, "SELECT INBOX", r"STORE 2 +FLAGS (\Deleted)", "CLOSE")
        self.act(BOB, "CREATE Trash", "SELECT INBOX", "MOVE 1 Trash")
        self.order("message index")
        before = moment()
        order = self.withdraw(6)
        self.assertEqual(kept_mail(self.cluster, self.folder, ANN), [("INBOX", big)] * 2)

        self.order("expiry set", "--trash", "1s", "--junk", "never", "--allow-short")
        self.post([BOB], letter("<other@client.test>"))
        self.act(BOB, "SELECT INBOX", "MOVE 1 Trash")
        wait_until(lambda: not shown_mail(self.cluster, BOB, "Trash"), "Trash to expire", 120, pause=0.3)
        self.order("expiry off")
        after = moment()
        self.order("user delete", CYD)
        self.order("message index")
        self.flush()
        self.order("user restore", users[3], "--at", before)
        for _ in range(2):
            self.order("user restore", CYD, "--at", after)
        self.order("database grow", "--to", 2)
        self.assertEqual({self.cluster.database_of(it) for it in users}, {0, 1})
        self.assertEqual([shown_mail(self.cluster, it, "INBOX") for it in users], [[]] * 6)
        states = [(it[0], it[3]) for it in self.find("--all")]
        self.assertEqual(sorted(states), [(ANN, "kept")] + [(it, "withdrawn") for it in users])

        self.reinstate(order, 6)
        self.assertEqual([shown_mail(self.cluster, it, "INBOX") for it in users if it != BOB], [[big]] * 5)
        self.assertEqual(kept_mail(self.cluster, self.folder, ANN), [("INBOX", big)])


class Restored(Withdrawing, ArchiveCase):
    def test_a_restored_cluster_finds_what_came_after_its_index_and_keeps_a_withdrawal(self):
        self.start(databases=1, users=2)
        self.post([ANN], letter())
        self.post([BOB], letter("<other@client.test>"))
        order = self.withdraw(1)
        self.order("message index")
        self.post([BOB], letter())
        self.flush()
        self.cluster = self.restore("restored")
        self.assertEqual([(it[0], it[3]) for it in self.find("--all")], [(ANN, "withdrawn"), (BOB, "in_folder")])
        self.reinstate(order, 1)
        self.assertEqual(shown_mail(self.cluster, ANN, "INBOX"), [letter()])


class Faults(Withdrawing, ClusterCase):
    def test_it_names_a_database_that_is_down_and_a_repeat_does_the_rest(self):
        self.start(nodes=6, databases=6, users=24).wait_healthy()
        users = [address(it) for it in range(24)]
        self.post(users, letter())
        homes, databases = [self.cluster.database_of(it) for it in users], self.cluster.databases()
        victims = [self.cluster.node(it["node"]) for it in databases[homes[0]]["copies"][:2]]
        for node in victims:
            node.kill()
        done = self.cluster.command("message withdraw", "--message-id", ID, "--json", seconds=120)
        first = json.loads(done.stdout)
        self.assertEqual((done.returncode, first["is_complete"]), (1, False))
        self.assertIn(f"database {homes[0]}", done.stderr)
        reached = sum(it not in first["unreached"]["databases"] for it in homes)
        self.assertTrue(0 < first["messages"] <= reached < len(users), first)
        for node in victims:
            node.start()
        self.cluster.wait_healthy()
        second = json.loads(self.order("message withdraw", "--message-id", ID, "--json"))
        self.assertEqual((second["order"], second["withdrawn"]), (first["order"], len(users)))
        self.assertEqual(self.find(), [])

    def test_a_failover_and_a_growth_in_the_middle_leave_each_account_one_copy(self):
        self.start(databases=2, users=300).wait_healthy()
        users = [address(it) for it in range(300)]
        self.post(users, letter())
        with ThreadPoolExecutor() as pool:
            growth = pool.submit(self.order, "database grow", "--to", 4)
            while not growth.done():
                done = self.cluster.command("message find", "--message-id", ID)
                self.assertTrue(done.returncode or len(done.stdout.splitlines()) == len(users), done)
            growth.result()
            order = self.withdraw(len(users))
            victim = self.cluster.node(self.cluster.databases()[0]["active"])
            asked = self.cluster.others(victim)[0]
            victim.pause()
            request = pool.submit(asked.admin, "POST", "/v1/messages/reinstate", {"order": order})
            victim.kill()
            request.result()
        wait_until(lambda: self.cluster.command("message reinstate", order).returncode == 0, "all to be back")
        self.assertEqual(self.find("--all"), [(it, "INBOX", self.only_uid(it), "in_folder") for it in sorted(users)])

    def only_uid(self, user):
        with contextlib.closing(self.cluster.living().imap(user)) as session:
            [uid] = session.bodies()
        return uid


class Upgrade(Withdrawing, Steps, ClusterCase):
    uses_etcd = True

    def test_mail_from_before_the_upgrade_is_found_as_soon_as_that_is_finished(self):
        self.start_older(databases=1, users=2)
        self.post([ANN, BOB], letter())
        self.replace(self.cluster.nodes, CANDOR)
        self.assertIn("upgrade finish", self.refusal("message find", "--message-id", ID))
        self.finish()
        self.reinstate(self.withdraw(2), 2)


class SeveralIds(Withdrawing, ClusterCase):
    def setUp(self):
        super().setUp()
        self.start(databases=1, users=1)
        self.post([ANN], f"Message-ID: {ID}\r\n".encode() + letter("<second@client.test>"))
        self.order("message withdraw", "--message-id", ID)

    # Known issue: the stored structure has only the last.
    @unittest.expectedFailure
    def test_it_is_withdrawn_by_any_of_them(self):
        self.assertEqual(self.cluster.living().imap(ANN).status("INBOX")["MESSAGES"], 0)

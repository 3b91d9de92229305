"""RENAME, DELETE, MULTIAPPEND and conditional STORE are whole and happen once, at the worst moment."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import checker, mail
from harness.case import ClusterCase
from harness.client import Client
from harness.cluster import address
from harness.imap import numbers_in
from harness.network_cluster import NetworkCluster
from harness.syncing.shuffler import examine, multiappend, names_in, take_stock
from harness.system import in_parallel, wait_until

DOUBLINGS = 13
MANY = 1 << DOUBLINGS


class WholeChanges(ClusterCase):
    """One user for each change, all in the one database."""

    def roles(self):
        """The active, the node that takes the commands, and one that looks on."""
        self.cluster.wait_healthy()
        active = self.cluster.node(self.cluster.databases()[0]["active"])
        return active, *self.cluster.others(active)

    def session(self, node, user, *commands):
        session = node.imap(address(user))
        for command in commands:
            session.ok(command)
        return session

    def assert_usage_is_right(self, users):
        history = []
        for user in map(address, users):
            self.assertEqual(self.cluster.command("user quota", user, "10GB").returncode, 0)
            self.assertIsNotNone(take_stock(Client(history, user, self.cluster.living())))
        self.assertEqual(checker.check(history), [])

    def test_changes_whose_replies_were_lost_with_their_active_are_answered_as_done(self):
        self.cluster = NetworkCluster(self.folder, databases=1, users=5)
        self.addCleanup(self.cluster.destroy)
        self.cluster.start()
        active, front, other = self.roles()
        two = [mail.message("one", 2000), mail.message("two", 2000)]
        setup = ("CREATE Old", "CREATE Old/Child", multiappend("Old/Child", two))
        senders = [self.session(front, user, *setup) for user in range(5)]
        lookers = [self.session(active, user) for user in range(5)]
        [modseq] = senders[4].ok("SELECT Old/Child (CONDSTORE)").code("HIGHESTMODSEQ")
        store = rf"STORE 1:2 (UNCHANGEDSINCE {modseq}) +FLAGS.SILENT (\Seen)"
        commands = ["RENAME Old New", "DELETE Old/Child", "CREATE New", multiappend("Old", two), store]

        def states():
            names = [names_in(looker.ok('LIST "" *')) for looker in lookers[:3]]
            return names, lookers[3].status("Old")["MESSAGES"], lookers[4].status("Old/Child")["UNSEEN"]

        names = [["New", "New/Child"], ["Old"], ["New", "Old", "Old/Child"]]
        done = [["INBOX", *own] for own in names], 2, 0
        with ThreadPoolExecutor(len(commands)) as pool:
            self.cluster.network.cut_one_way([active], [front])
            replies = [pool.submit(sender.run, command) for sender, command in zip(senders, commands)]
            wait_until(lambda: states() == done, lambda: f"the changes to commit: {states()}")
            self.assertFalse(all(reply.done() for reply in replies), "no reply was lost")
            active.kill()
            replies = [reply.result() for reply in replies]
        self.assertEqual([reply.status for reply in replies], ["OK"] * 5, replies)
        self.assertEqual(numbers_in(replies[3].code("APPENDUID")[1]), [1, 2])
        self.assertNotIn("MODIFIED", replies[4].text)
        self.assertEqual(len([items for items in replies[4].fetched() if "MODSEQ" in items]), 2)
        lookers = [self.session(other, user) for user in range(5)]
        self.assertEqual(states(), done)
        self.assert_usage_is_right(range(5))

    def interrupt(self, user, command, look, outcomes, delay):
        """The active dies that long after the command. Every look must show one of two states."""
        active, front, other = self.roles()
        sender, looker = self.session(front, user), self.session(other, user)
        seen, finished = [look(looker)], threading.Event()

        def keep_looking():
            while not finished.wait(0.002):
                seen.append(look(looker))

        with ThreadPoolExecutor(2) as pool:
            looking, reply = pool.submit(keep_looking), pool.submit(sender.ok, command)
            time.sleep(delay)
            self.interrupted += not reply.done()
            active.kill()
            try:
                reply = reply.result()
            finally:
                finished.set()
            looking.result()
        seen.append(look(looker))
        changes = [now for before, now in zip([None, *seen], seen) if now != before]
        self.assertEqual(changes, outcomes, command[:40])
        active.start()
        return reply

    def test_large_changes_are_whole_though_their_active_dies_in_their_midst(self):
        node = self.start(databases=1, users=3).nodes[0]
        self.interrupted = 0
        in_parallel(
            lambda user: self.session(
                node,
                user,
                "CREATE Big",
                multiappend("Big", [mail.message("mail-0", 2000)]),
                "SELECT Big",
                *["COPY 1:* Big"] * DOUBLINGS,
                *(f"CREATE Tree/{number:03}" for number in range(300)),
            ),
            range(3),
        )

        def count(folder):
            return lambda looker: (examine(looker, folder) or [None, "gone"])[1]

        def status(looker):
            reply = looker.run("STATUS Big (MESSAGES)")
            return int(reply.parsed("STATUS")[0][2][1]) if reply.status == "OK" else reply.text[:13]

        def tops(looker):
            names = [name for name in names_in(looker.ok('LIST "" *')) if "/" in name]
            return len(names), {name.split("/")[0] for name in names}

        batch = [mail.message(f"mail-{number}", 40_000) for number in range(400)]
        for user, delay in enumerate((0.001, 0.02, 0.15)):
            append = multiappend("INBOX", batch)
            reply = self.interrupt(user, append, count("INBOX"), [0, len(batch)], 2 * delay)
            stored = self.session(self.cluster.living(), user).bodies()
            self.assertTrue(stored == dict(zip(numbers_in(reply.code("APPENDUID")[1]), batch)))
            trees = [(300, {"Tree"}), (300, {"Bush"})]
            self.interrupt(user, "RENAME Tree Bush", tops, trees, delay / 5)
            self.interrupt(user, "DELETE Big", status, [MANY, "[NONEXISTENT]"], delay / 5)
        print(f"{self.interrupted} of 9 changes were under way when their active died")
        self.assertGreater(self.interrupted, 0)
        self.assert_usage_is_right(range(3))
        self.assert_copies_identical()

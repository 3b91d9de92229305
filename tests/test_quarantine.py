"""No copy has a page, and the log that wrote it is gone."""

import contextlib
import threading
import time

from harness.client import Client, Interrupted
from harness.cluster import address
from harness.disk import Pages, as_in
from harness.history import OK, Save
from harness.lying import NO_SCRUBBING, LyingCase, Writes
from harness.system import in_parallel, wait_until


class Quarantine(LyingCase):
    """One mailbox loses a page of a body, and another its index. A third loses nothing."""

    def setUp(self):
        super().setUp()
        self.lost = [self.write_mail(0).of_a_body()]
        self.bystander = self.write_mail(0).user
        self.lost.append(self.write_mail(0).of_the_index())
        self.wrap_log(0)

    def lose_on(self, *nodes):
        for writes in self.lost:
            self.load.excuse(*self.cluster.nodes, user=writes.user)
            writes.lose_on(*nodes)

    def ask(self):
        users = [writes.user for writes in self.lost]
        self.assertEqual(in_parallel(self.load.read_mailbox, users), [False] * len(users))

    def quarantined(self):
        mailboxes = self.cluster.quarantine()["mailboxes"]
        return {m["address"]: (m["database"], sorted(m["pages"])) for m in mailboxes}

    def await_quarantine(self):
        wanted = {writes.user: (0, sorted(writes.new)) for writes in self.lost}
        what = lambda: f"the quarantine of {wanted}: {self.cluster.quarantine()}"
        wait_until(lambda: self.quarantined() == wanted, what, 30, pause=0.2)
        for mailbox in self.cluster.quarantine()["mailboxes"]:
            self.assertTrue(mailbox["reason"])
        counts = [d["quarantined_mailboxes"] for d in self.cluster.databases().values()]
        self.assertEqual(counts, [len(wanted), 0, 0])

    def refusal(self, user, node, request):
        """The error that a client got, from its record in the history."""
        first = len(self.load.history)
        with contextlib.closing(self.load.client(user, node)) as client:
            with contextlib.suppress(Interrupted):
                request(client)
        asked = [e for e in self.load.history[first:] if (e.user, e.node) == (user, node.id)]
        self.assertNotEqual(asked[-1].outcome, OK, f"{user} was served by node {node.id}")
        return asked[-1].error

    def assert_held(self):
        """Deliveries come first: no read may have to remind the database."""

        def fetch_all(client):
            client.log_in()
            for uid, subject, _ in client.list():
                client.fetch(uid, subject)

        nodes = [node for node in self.cluster.nodes if node.up]
        cases = [(writes.user, node) for writes in self.lost for node in nodes]
        for request, answer in ((Client.deliver, "451 "), (fetch_all, "NO [UNAVAILABLE]")):
            for error in in_parallel(lambda case: self.refusal(*case, request), cases):
                self.assertIn(answer, error)
        self.await_quarantine()
        self.load.fill([self.bystander], 1, 50_000)
        self.read(self.bystander, *self.load.cool)
        self.run_load(0)

    def assert_nothing_invented(self, *nodes):
        for writes in self.lost:
            for node in nodes:
                self.assertEqual(Pages(node, 0).unlike(writes.old), [])

    def await_lifting(self):
        """No client asks for the mail meanwhile."""
        what = lambda: f"the quarantine to lift: {self.cluster.quarantine()}"
        wait_until(lambda: not self.quarantined(), what, pause=0.2)
        for writes in self.lost:
            self.await_repair(writes, *self.cluster.nodes)
        self.recover()
        self.load.fill([writes.user for writes in self.lost], 1, 50_000)
        self.check_history()

    def put_back_on(self, node):
        for writes in self.lost:
            Pages(node, 0).put(writes.new)

    def quarantine_on_all(self):
        self.lose_on(*reversed(self.roles(0)))
        self.ask()
        self.await_quarantine()
        self.assert_held()

    @contextlib.contextmanager
    def knocking(self):
        """Keeps delivering to the quarantined mailboxes, so that no short gap goes unseen."""
        since, done = time.monotonic(), threading.Event()
        self.addCleanup(done.set)
        users = [writes.user for writes in self.lost]

        def knock(client):
            while not done.wait(0.01):
                with contextlib.suppress(Interrupted):
                    client.deliver()

        clients = [self.load.client(user, node) for user in users for node in self.cluster.nodes]
        threads = [self.load.spawn(knock, client) for client in clients]
        yield
        done.set()
        for thread in threads:
            thread.join()
        self.assertEqual([s for s in self.load.acknowledged(since, Save) if s.user in users], [])

    def end_other_outages(self):
        for outage in self.load.outages:
            if not outage.user:
                outage.end = min(outage.end, time.monotonic())

    def test_holds_only_the_mailboxes_that_need_the_pages_until_their_bytes_are_back(self):
        early = [self.load.client(self.lost[0].user, node) for node in self.cluster.nodes]
        for client in early:
            client.log_in()
            uid, subject, _ = client.list()[0]
        self.quarantine_on_all()
        # Sessions from before the quarantine can read intact mail, but change nothing.
        early[0].fetch(uid, subject)
        self.assertRaises(Interrupted, early[0].append)
        self.assertRaises(Interrupted, early[1].store, uid, subject, "$Work", True)
        self.assertRaises(Interrupted, early[2].expunge, uid, subject)
        report = self.cluster.verify(0)
        self.assertGreaterEqual(report["unrepairable"], len(self.lost), report)
        self.assertEqual(report["repaired"], 0, report)
        self.assertEqual(self.cluster.command("verify").returncode, 3)
        self.assert_nothing_invented(*self.cluster.nodes)
        self.put_back_on(self.roles(0)[2])
        self.await_lifting()

    def test_begins_when_only_the_scrubber_has_met_the_pages(self):
        self.lose_on(*self.cluster.nodes)
        self.await_scrub()
        self.await_quarantine()
        self.assert_held()
        self.put_back_on(self.roles(0)[1])
        self.await_lifting()

    def test_first_select_of_a_held_mailbox_reads_new_mail_and_leaves_it_recent(self):
        user = self.lost[0].user
        [subject] = self.load.fill([user], 1, 2_000)
        self.cluster.checkpoint()
        self.lose_on(*self.cluster.nodes)
        self.await_scrub()
        self.await_quarantine()

        def recent_at_select():
            with contextlib.closing(self.cluster.living().imap(user)) as session:
                [line] = session.ok("SELECT INBOX").lines("RECENT")
                self.assertIn(subject.encode(), session.body("*"))
                return int(line.split()[1])

        self.assertEqual([recent_at_select(), recent_at_select()], [0, 0])
        self.put_back_on(self.roles(0)[1])
        wait_until(lambda: not self.quarantined(), "the quarantine to lift", pause=0.2)
        self.assertEqual([recent_at_select(), recent_at_select()], [1, 0])
        self.await_lifting()

    def test_lost_directory_makes_no_user_unknown_and_no_password_wrong(self):
        user = self.load.new_user(0).encode()
        pages = {n: i for n, i in Pages(self.roles(0)[0], 0).all().items() if user in i}
        self.assertEqual(len(pages), 1)
        users = map(address, range(self.cluster.options["users"]))
        users = [user for user in users if self.cluster.database_of(user) == 0]
        for user in users:
            self.load.excuse(*self.cluster.nodes, user=user)
        directory = Writes(self.bystander, 0, as_in({}, pages), pages, set())
        directory.lose_on(*reversed(self.roles(0)))
        for node in self.cluster.nodes:
            self.assertIn("451 ", self.refusal(self.bystander, node, Client.deliver))
            self.assertIn("NO [UNAVAILABLE]", self.refusal(self.bystander, node, Client.log_in))
        named = [(page["database"], page["page"]) for page in self.cluster.quarantine()["pages"]]
        self.assertEqual(named, [(0, page) for page in pages])
        self.read(*(user for user in self.load.cool if user not in users))
        Pages(self.roles(0)[1], 0).put(pages)
        self.await_repair(directory, *self.cluster.nodes)
        self.check_history()

    def test_holds_across_failover(self):
        self.quarantine_on_all()
        active = self.roles(0)[0]
        self.load.excuse(active)
        with self.knocking():
            active.kill()
            self.run_load(0.5)
        self.assert_held()
        active.start()
        self.assert_nothing_invented(*self.cluster.nodes)
        self.put_back_on(active)
        self.await_lifting()

    def test_holds_across_a_restart_of_all_nodes(self):
        self.quarantine_on_all()
        self.load.excuse(*self.cluster.nodes)
        with self.knocking():
            for node in self.cluster.nodes:
                node.kill()
            for node in self.cluster.nodes:
                node.start()
                node.set_repair(**NO_SCRUBBING)
            self.run_load(0.5)
        self.end_other_outages()
        self.assert_held()
        self.assert_nothing_invented(*self.cluster.nodes)
        self.put_back_on(self.roles(0)[0])
        self.await_lifting()

    def test_lifts_when_the_node_with_the_only_good_pages_returns(self):
        active, passive, keeper = self.roles(0)
        self.load.excuse(keeper)
        keeper.kill()
        self.run_load(0)
        self.lose_on(passive, active)
        self.ask()
        self.await_quarantine()
        self.assert_held()
        self.assert_nothing_invented(active, passive)
        keeper.start()
        self.await_lifting()

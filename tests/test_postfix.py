"""Postfix delivers to Candor, and nothing bounces, is lost, or comes twice without need."""

import itertools
import random
import re
import select
import socket
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest import mock

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.postfix import Postfix
from harness.secure import start_securely
from harness.system import connect, wait_until

USERS = [address(number) for number in range(12)]
# An account too, so that a bounce would arrive.
SENDER = address(12)
SIZES = [500] * 10 + [30_000] * 8 + [1_500_000]
# Postfix's own patience is minutes. This is well above a failover, and below the test's pause.
PATIENCE = {f"lmtp_{step}_timeout": "6s" for step in ("lhlo", "mail", "rcpt", "rset", "quit")}
PATIENCE |= {f"lmtp_data_{step}_timeout": "6s" for step in ("init", "xfer", "done")}


class PostfixCase(ClusterCase):
    def setUp(self):
        super().setUp()
        self.numbers = itertools.count()
        # (user, digest): the id in Postfix's queue.
        self.sent = {}

    def send(self, recipients, size):
        message = mail.message(f"mail-{next(self.numbers)}", size)
        id = self.postfix.send(SENDER, recipients, message)
        for recipient in recipients:
            self.sent[re.sub(r"\+.*@", "@", recipient), mail.digest(message)] = id

    def assert_all_arrived(self):
        """A second copy needs a final dot that got no reply, which is all that LMTP cannot avoid."""
        self.postfix.await_empty_queue()
        self.assertEqual(self.postfix.outcomes("bounced"), [])
        self.assertEqual(self.cluster.living().imap(SENDER).bodies(), {})
        stored = Counter()
        for user in USERS:
            for body in self.cluster.living().imap(user).bodies().values():
                self.assertTrue(body.startswith(f"Return-Path: <{SENDER}>\r\n".encode()), body[:200])
                stored[user, mail.digest(mail.without_trace(body))] += 1
        self.assertEqual(stored.keys() - self.sent.keys(), set(), "bytes that were never sent")
        self.assertEqual([(key, id) for key, id in self.sent.items() if not stored[key]], [], "lost")
        unanswered = Counter(self.postfix.unanswered())
        doubled = [(key, id) for key, id in self.sent.items() if stored[key] > 1 + unanswered[id]]
        self.assertEqual(doubled, [], "doubled")
        print(
            f"{len(self.sent)} deliveries, {stored.total() - len(self.sent)} second copies, "
            f"{unanswered.total()} final dots without a reply"
        )

    def send_each_kind(self):
        self.send(USERS, 500)
        self.send(["user1+lists@example.test", "user2+a+b@example.test", USERS[3]], 30_000)
        self.send(USERS[:2], 20_000_000)


class Deliveries(PostfixCase):
    def test_mail_arrives_over_verified_tls(self):
        ca_file = start_securely(self).description["ca_file"]
        self.postfix = Postfix(self, self.cluster.nodes, ca_file)
        self.send_each_kind()
        self.assert_all_arrived()
        self.assertIn("Verified TLS connection established", self.postfix.log())

    def test_only_the_unknown_recipient_bounces(self):
        node = self.start().nodes[0]
        self.postfix = Postfix(self, [node])
        self.send([USERS[0], "nobody@example.test", USERS[1]], 500)
        self.postfix.await_empty_queue()
        self.assertEqual([to for _, to, _ in self.postfix.outcomes("bounced")], ["nobody@example.test"])
        self.assertEqual([len(node.imap(user).bodies()) for user in USERS[:2]], [1, 1])
        [bounce] = node.imap(SENDER).bodies().values()
        self.assertTrue(bounce.startswith(b"Return-Path: <>\r\n"), bounce[:200])
        self.assertIn(b"Status: 5.1.1", bounce)
        self.assertRaises(AssertionError, self.assert_all_arrived)

    def test_mail_comes_twice_when_its_node_dies_with_the_250_on_its_way(self):
        first, second, _ = self.start().nodes
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        relay = SimpleNamespace(entry={"lmtp": f"127.0.0.1:{listener.getsockname()[1]}"})
        self.postfix = Postfix(self, [relay, second])
        self.send(USERS[:1], 500)
        listener.settimeout(60)
        with listener.accept()[0] as postfix, connect(first.entry["lmtp"], 60) as node:
            sent = b""
            while b"\r\n.\r\n" not in sent:
                for source in select.select([postfix, node], [], [])[0]:
                    self.assertTrue(data := source.recv(65536))
                    (node if source is postfix else postfix).sendall(data)
                    sent += data * (source is postfix)
            self.assertRegex(node.recv(1000), b"^250")
            first.kill()
            listener.close()
        self.assert_all_arrived()
        self.assertEqual(len(second.imap(USERS[0]).bodies()), 2)
        with mock.patch.object(self.postfix, "unanswered", list):
            self.assertRaisesRegex(AssertionError, "doubled", self.assert_all_arrived)


class Failovers(PostfixCase):
    def setUp(self):
        super().setUp()
        self.start().wait_healthy()
        self.postfix = Postfix(self, self.cluster.nodes, **PATIENCE)
        self.stopping = threading.Event()
        pool = self.enterContext(ThreadPoolExecutor())
        self.addCleanup(self.stopping.set)
        self.send_each_kind()
        self.senders = [pool.submit(self.keep_sending, random.Random(seed)) for seed in range(4)]

    def keep_sending(self, dice):
        while not self.stopping.wait(dice.uniform(0, 0.1)):
            users = dice.sample(USERS, dice.randint(1, 4))
            users[0] = users[0].replace("@", dice.choice(["@", "+detail@"]))
            self.send(users, dice.choice(SIZES))

    def await_mail_through(self, *nodes):
        """Until every user has got new mail through one of them."""
        relays = {f"127.0.0.1[127.0.0.1]:{node.entry['lmtp'].split(':')[1]}" for node in nodes}
        before = len(self.postfix.outcomes("sent"))

        def all_served():
            new = self.postfix.outcomes("sent")[before:]
            return set(USERS) <= {to for _, to, relay in new if relay in relays}

        what = lambda: f"mail through {relays}: {self.postfix.log()[-2000:]}"
        wait_until(all_served, what, pause=0.2)

    def fail_over(self, victim, strike, mend):
        """Postfix talks to the first node for as long as that answers."""
        first, *others = self.cluster.nodes
        if not self.cluster.active_on(victim):
            self.cluster.switch_over(self.cluster.database_of(USERS[0]), victim)
        self.await_mail_through(first)
        strike()
        self.await_mail_through(*(others if victim is first else [first]))
        self.assertEqual(self.cluster.active_on(victim), set())
        mend()
        self.cluster.wait_healthy()

    def finish(self):
        self.await_mail_through(self.cluster.nodes[0])
        self.stopping.set()
        for sender in self.senders:
            sender.result()
        self.assert_all_arrived()
        self.assert_copies_identical()

    def test_postfix_feels_nothing_when_other_nodes_die_or_freeze(self):
        _, second, third = self.cluster.nodes
        self.fail_over(second, second.kill, second.start)
        self.fail_over(third, third.pause, third.resume)
        self.finish()
        self.assertEqual([self.postfix.outcomes("deferred"), self.postfix.unanswered()], [[], []])

    def test_postfix_goes_elsewhere_when_its_own_node_dies_or_freezes(self):
        first = self.cluster.nodes[0]

        def kill_with_requests_pending():
            # With its ackers frozen, the node is sure to die while Postfix waits for it.
            for other in self.cluster.others(first):
                other.pause()
            time.sleep(0.4)
            first.kill()
            for other in self.cluster.others(first):
                other.resume()

        self.fail_over(first, first.kill, first.start)
        self.fail_over(first, kill_with_requests_pending, first.start)
        self.fail_over(first, first.pause, first.resume)
        self.finish()
        self.assertIn("lost connection with", self.postfix.log())
        self.assertIn("timed out while", self.postfix.log())

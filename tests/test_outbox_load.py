"""Outboxes with a backlog: beside a switchover, a flood of mail, and a database that cannot answer."""

import itertools
import time
from collections import Counter

import test_sieve
from harness.cluster import address
from harness.sieve import ManageSieve
from harness.system import in_parallel, wait_until
from test_sieve import SENDINGS_OF_AN_ACCOUNT, USER, numbered, send

REDIRECT = 'redirect "far@away.test";'
OUTBOX_SIZE = 256


class Backlogs(test_sieve.SieveCase):
    def begin(self):
        self.start_with(1, has_relay=True, databases=1)
        ManageSieve(self.node, USER).install(REDIRECT)

    def send_numbered(self, number):
        return self.codes(numbered(number, 200), sender=f"s{number}@client.test")[0]

    def repeats_among(self, count):
        senders = lambda: Counter(it[0] for it in list(self.relay.taken))  # noqa: E731
        wait_until(lambda: len(senders()) == count, f"{count} different messages at the relay", 120)
        wait_until(lambda: not self.outbox(), "the outbox to empty", pause=0.2)
        return senders().total() - count

    def test_a_switchover_repeats_no_more_than_the_relay_had(self):
        self.begin()
        self.relay.may_greet.clear()
        self.assertEqual(set(map(self.send_numbered, range(60))), {250})
        self.relay.seconds_to_take = 0.3
        self.relay.may_greet.set()
        wait_until(lambda: len(self.relay.taken) > 3 * SENDINGS_OF_AN_ACCOUNT, "the backlog to be under way")
        active = self.cluster.node(wait_until(lambda: self.cluster.databases()[0]["active"], "an active"))
        self.cluster.switch_over(0, self.cluster.others(active)[0])
        self.assertLessEqual(self.repeats_among(60), SENDINGS_OF_AN_ACCOUNT)

    def test_mail_that_comes_faster_than_it_leaves_is_slowed_down_and_not_put_off(self):
        self.begin()
        self.relay.seconds_to_take, count = 0.02, 2 * OUTBOX_SIZE
        codes = in_parallel(lambda first: list(map(self.send_numbered, range(first, count, 16))), range(16))
        self.assertEqual(Counter(itertools.chain(*codes)), {250: count})
        self.repeats_among(count)

    def test_but_it_is_put_off_while_the_relay_takes_none(self):
        self.begin()
        self.relay.may_greet.clear()
        self.addCleanup(self.relay.may_greet.set)
        self.assertEqual(set(map(self.send_numbered, range(OUTBOX_SIZE))), {250})
        self.assertEqual(self.send_numbered(OUTBOX_SIZE), 451)


class Neighbours(test_sieve.SieveCase):
    uses_etcd = True

    def test_a_database_that_cannot_answer_holds_up_no_other_on_its_node(self):
        self.start_with(40, has_relay=True, databases=12, nodes=6)
        holders = {id: {it["node"] for it in state["copies"]} for id, state in self.cluster.databases().items()}
        users = {self.cluster.database_of(address(it)): address(it) for it in range(40)}
        stuck, sound = next(it for it in itertools.combinations(users, 2) if len(holders[it[0]] & holders[it[1]]) == 1)
        node = self.cluster.node(*holders[stuck] & holders[sound])
        for id in (stuck, sound):
            ManageSieve(node, users[id]).install(REDIRECT)
            if id not in self.cluster.active_on(node):
                self.cluster.switch_over(id, node)
        self.relay.mood = "450"
        self.assertEqual(send(node, [users[stuck]], numbered("stuck"))[0][0], 250)
        wait_until(lambda: any("was not sent" in it.logged() for it in self.nodes), "the first try to fail")
        for id in holders[stuck] - {node.id}:
            self.cluster.node(id).pause()
            self.addCleanup(self.cluster.node(id).resume)
        self.relay.mood = "250"
        # The second try is due by then. A question to that database takes 10 s to fail.
        time.sleep(6)
        for number in range(2):
            self.assertEqual(send(node, [users[sound]], numbered(number))[0][0], 250)
            is_taken = lambda it=number: any(b"X-Number: %d" % it in taken[2] for taken in self.relay.taken)  # noqa: E731
            wait_until(is_taken, "the sound database's redirect", 6)

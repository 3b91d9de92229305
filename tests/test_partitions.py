"""Full, one-way and partial partitions under load. Clients reach every node throughout."""

import random
import time

from harness.network import NO_CALLS, RESET, SILENCE, lose
from harness.network_case import WATCH_SECONDS, NetworkCase

# A duel raises an epoch about once a second. A busy machine may cause a failover or two.
MOST_FAILOVERS_WITHOUT_CAUSE = 2


class OneNodeApart(NetworkCase):
    def lose_an_active(self, fault, until_refused=False):
        """The others take over and save more mail. Then the old active is asked for it."""
        victim = self.leader()
        others = self.cluster.others(victim)
        send_requests = self.load.ambush(victim)
        self.load.excuse(victim)
        fault(victim, others)
        since = time.monotonic()
        self.assert_served(others)
        self.wait_until_left_out(victim)
        requests = send_requests()
        self.assert_keeps_serving(others)
        for request in requests if until_refused else ():
            request.join()
        self.assert_saved_nothing(since, [victim])
        self.finish(served_by=victim)

    def test_isolated_active_serves_nothing_and_in_the_end_says_try_again(self):
        self.lose_an_active(lambda victim, _: self.isolate(victim), until_refused=True)

    def test_active_whose_connections_are_reset(self):
        self.lose_an_active(lambda victim, _: self.isolate(victim, RESET))

    def test_active_that_reaches_only_etcd(self):
        self.lose_an_active(lambda victim, others: self.cut([victim], others))

    def test_active_that_can_send_but_not_receive(self):
        self.lose_an_active(lambda victim, others: self.cut_one_way(others, [victim]))

    def test_active_that_can_receive_but_not_send(self):
        self.lose_an_active(lambda victim, others: self.cut_one_way([victim], others))

    def test_isolation_moves_on_before_the_last_victim_has_caught_up(self):
        self.load.excuse(*self.nodes)
        cut = None
        for victim in self.nodes * 2:
            earlier, cut = cut, self.isolate(victim)
            if earlier:
                self.do(earlier.heal)
            self.assert_served(self.cluster.others(victim))
            self.wait_until_left_out(victim)
        self.finish()

    def test_stale_active_comes_back_just_as_its_heir_dies(self):
        victim = self.leader()
        send_requests = self.load.ambush(victim)
        self.load.excuse(*self.nodes)
        cut = self.isolate(victim)
        self.wait_until_left_out(victim)
        self.assert_served(self.cluster.others(victim))
        heir = self.leader()
        self.do(heir.kill)
        send_requests()
        self.do(cut.heal)
        self.assert_served(self.cluster.others(heir))
        self.do(heir.start)
        self.finish(served_by=victim)


class TwoNodesApart(NetworkCase):
    """Both still reach the third, so no client of any node may get an error."""

    def assert_all_are_served_in_peace(self):
        self.assert_keeps_serving(self.nodes)
        before = self.epochs()
        self.assert_keeps_serving(self.nodes)
        for id, epoch in self.epochs().items():
            self.assertLessEqual(epoch - before[id], MOST_FAILOVERS_WITHOUT_CAUSE, f"database {id}")

    def part_an_active_from_a_passive(self, fault):
        active = self.leader()
        passive = self.cluster.others(active)[0]
        fault([active], [passive])
        self.assert_all_are_served_in_peace()
        self.finish(served_by=passive)

    def test_active_cut_from_one_passive(self):
        self.part_an_active_from_a_passive(self.cut)

    def test_active_reset_by_one_passive(self):
        self.part_an_active_from_a_passive(lambda *sides: self.cut(*sides, how=RESET))

    def test_one_way_cut_in_each_direction(self):
        one, two, _ = self.nodes
        for source, target in ((one, two), (two, one)):
            self.cut_one_way([source], [target], SILENCE)
            self.assert_keeps_serving(self.nodes)
            self.do(self.network.heal)
            self.recover()
        self.finish()

    def test_firewall_that_lets_only_one_of_them_call(self):
        one, two, _ = self.nodes
        harmed = 0
        for source, target in ((one, two), (two, one)):
            # It may be that only one of the two ever calls the other.
            cut = self.network.cut_one_way([source], [target], NO_CALLS)
            self.assert_keeps_serving(self.nodes)
            harmed += self.do(cut.heal)
            self.recover()
        self.assertGreater(harmed, 0)
        self.finish()

    def test_passives_cut_from_each_other(self):
        active, one, two = self.nodes
        self.make_active(active, self.load.users)
        self.cut([one], [two])
        self.assert_all_are_served_in_peace()
        self.finish()

    def test_large_messages_pass_a_cut(self):
        self.load.sizes, self.load.longest_rest_seconds = [3_000_000], 1.5
        self.cut(self.nodes[:1], self.nodes[1:2])
        self.assert_keeps_serving(self.nodes)
        self.load.sizes, self.load.longest_rest_seconds = [4_000], 0.15
        self.finish()

    def test_each_node_restarts_during_the_cut(self):
        self.cut(self.nodes[:1], self.nodes[1:2])
        self.assert_served(self.nodes)
        self.load.excuse(*self.nodes)
        for victim in self.nodes:
            self.do(victim.kill)
            self.do(victim.start)
            self.assert_served(self.nodes)
        self.finish()

    def test_death_of_the_third_stops_mail_until_the_cut_heals(self):
        one, two, third = self.nodes
        cut = self.cut([one], [two])
        self.assert_keeps_serving(self.nodes)
        ambushes = [self.load.ambush(node) for node in (one, two)]
        self.load.excuse(*self.nodes)
        self.do(third.kill)
        self.assert_waits(ambushes, [one, two])
        self.do(cut.heal)
        self.assert_served([one, two])
        self.do(third.start)
        self.finish()


class BadNetwork(NetworkCase):
    def test_all_apart_then_healed_pair_by_pair(self):
        one, two, three = self.nodes
        ambushes = [self.load.ambush(node) for node in self.nodes]
        self.load.excuse(*self.nodes)
        whole = self.cut([one], [two], [three])
        self.assert_waits(ambushes, self.nodes)
        cuts = [self.network.partition([one], [other]) for other in (two, three)]
        self.do(whole.heal)
        self.assert_served([two, three])
        self.assertGreater(self.do(cuts[0].heal), 0)
        self.assert_served(self.nodes)
        self.finish(served_by=one)

    def test_flapping_links(self):
        self.load.excuse(*self.nodes)
        before = self.epochs()
        self.flap(random.Random(1), 30, [*self.nodes, self.etcd])
        self.assertNotEqual(self.epochs(), before)
        self.finish()

    def test_lossy_links(self):
        self.load.excuse(*self.nodes)
        for percent in (2, 10, 30):
            cut = self.cut(*([host] for host in (*self.nodes, self.etcd)), how=lose(percent))
            time.sleep(WATCH_SECONDS)
            self.do(cut.heal)
        self.finish()

    def test_what_an_active_sends_arrives_seconds_late(self):
        self.load.excuse(*self.nodes)
        for kilobits_per_second in (2000, 100):
            victim = self.leader()
            for target in self.cluster.others(victim):
                self.network.slow([victim], target, kilobits_per_second).wait_for_effect()
            time.sleep(2 * WATCH_SECONDS)
            self.do(self.network.heal)
            self.assert_served(self.nodes)
        self.finish()


class FiveNodes(NetworkCase):
    options = {"nodes": 5, "databases": 5}

    def test_each_database_is_served_on_the_side_with_two_of_its_copies(self):
        sides = [self.nodes[0:4:2], self.nodes[1:5:2] + self.nodes[4:]]
        homes = [
            {
                id
                for id, record in self.records().items()
                if sum(node.id in record["copies"] for node in side) >= 2
            }
            for side in sides
        ]
        ambushes = [self.load.ambush(node) for node in self.nodes[:2]]
        self.load.excuse(*self.nodes)
        self.cut(*sides)
        since = time.monotonic()
        for side, databases in zip(sides, homes):
            self.assert_served(side, databases)
        for send_requests in ambushes:
            send_requests()
        for side, databases, elsewhere in zip(sides, homes, reversed(homes)):
            self.assert_keeps_serving(side, databases)
            self.assert_saved_nothing(since, side, elsewhere)
        self.finish()

    def test_node_that_reaches_only_one_other_serves_every_database(self):
        self.cut(self.nodes[:1], self.nodes[2:])
        self.assert_keeps_serving(self.nodes)
        self.finish()

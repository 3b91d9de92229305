"""Full, one-way and partial partitions under load. Clients reach every node throughout."""

import contextlib
import random
import time

from harness.network import NO_CALLS, NO_LARGE_PACKETS, RESET, SILENCE, lose
from harness.network_case import WATCH_SECONDS, NetworkCase
from harness.system import in_parallel

LOG_MIB = 32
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

    def test_active_whose_large_packets_are_lost(self):
        victim = self.leader()
        others = self.cluster.others(victim)
        self.load.excuse(*self.nodes)
        self.cut([victim], others, how=NO_LARGE_PACKETS)
        self.assert_keeps_serving(others)
        self.finish(served_by=victim)

    def test_switchover_to_a_node_that_is_being_cut_off(self):
        self.load.excuse(*self.nodes)
        for victim in self.nodes:
            others = self.cluster.others(victim)
            self.gather_on(others[0])
            self.wait_for_all_ackers()
            # It still reaches etcd, and looks healthy for a moment.
            cut = self.network.partition([victim], others)
            for id in self.load.users:
                self.load.spawn(self.cluster.command, "switchover", id, "--to", victim.id)
            self.assert_served(others)
            self.wait_until_left_out(victim)
            self.assertGreater(self.do(cut.heal), 0)
            for thread in self.load.threads[-len(self.load.users) :]:
                thread.join()
            self.cluster.wait_healthy()
        self.finish()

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

    def test_large_packets_are_lost_between_them(self):
        # Until the link is known to be bad, calls may hang on it for too long.
        self.load.excuse(*self.nodes)
        self.cut(self.nodes[:1], self.nodes[1:2], how=NO_LARGE_PACKETS)
        self.assert_keeps_serving(self.nodes)
        self.finish()

    def test_passives_cut_from_each_other(self):
        active, one, two = self.nodes
        self.gather_on(active)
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


class LongerThanTheLog(NetworkCase):
    options = {"log_mib": LOG_MIB, "databases": 3}

    def outrun_the_log(self, nodes):
        """Saves more in each database than its log holds."""

        def fill(user):
            with contextlib.closing(self.load.client(user, nodes[0])) as client:
                for _ in range(LOG_MIB * 3 // 2):
                    client.deliver(1 << 20)

        self.assert_served(nodes)
        in_parallel(fill, self.load.users.values())

    def test_old_active_with_unshipped_records_catches_up_over_a_flapping_link(self):
        victim = self.leader()
        self.load.excuse(victim)
        cut = self.isolate(victim)
        self.outrun_the_log(self.cluster.others(victim))
        self.load.excuse(*self.nodes)
        for seconds in (0.3, 0.6, 0.9, 1.2, 1.5):
            self.do(cut.heal)
            time.sleep(seconds)
            cut = self.isolate(victim)
            time.sleep(1.5)
        self.finish(served_by=victim)

    def test_passive_that_fell_behind_a_partial_cut_stands_in_for_a_dead_active(self):
        active, behind, current = self.nodes
        self.gather_on(active)
        self.cut([active], [behind])
        self.outrun_the_log(self.nodes)
        self.load.excuse(*self.nodes)
        self.do(active.kill)
        self.assert_served([behind, current])
        self.do(active.start)
        self.finish(served_by=behind)


class FiveNodes(NetworkCase):
    options = {"nodes": 5, "databases": 5}

    def test_each_database_is_served_on_the_side_with_two_of_its_copies(self):
        one, two, three, four, five = self.nodes
        sides, records = [[one, three], [two, four, five]], self.records()
        homes = [
            {id for id in self.load.users if sum(n.id in records[id]["copies"] for n in side) >= 2}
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

"""Clocks jump and race under load. No answer may depend on one."""

import random
import time

from harness.clock import HOUR, YEAR, wall_error_seconds
from harness.cluster import address
from harness.network_case import NetworkCase

# Far more than a delivery can take, and far less than any jump.
TOLERANCE_SECONDS = 600


def wall_errors():
    """From a dead battery's 1970 to beyond 2106, where 32 bits of seconds run out."""
    return [HOUR, -HOUR, 24 * HOUR - time.time(), 3 * YEAR, -3 * YEAR, 100 * YEAR]


class Clocks(NetworkCase):
    options = {"clocks": True}

    def set_wall(self, node, seconds):
        self.note(f"the wall clock of node {node.id} is off by {seconds:.0f} s")
        node.clock.jump_wall(seconds)

    def assert_wall_is_off(self, node, seconds):
        taken = [*self.load.users.values(), *self.idle_users]
        spare = next(user for user in map(address, range(60)) if user not in taken)
        self.assertAlmostEqual(wall_error_seconds(node, spare), seconds, delta=TOLERANCE_SECONDS)

    def jump_every_wall(self, dice):
        errors = dict(zip(self.nodes, dice.sample(wall_errors(), len(self.nodes))))
        for node, seconds in errors.items():
            self.set_wall(node, seconds)
        return errors

    def assert_walls_are_off(self, errors):
        for node, seconds in errors.items():
            self.assert_wall_is_off(node, seconds)

    def test_wall_clock_jumps_give_no_client_an_error(self):
        for seconds in wall_errors():
            for node in self.nodes:
                self.set_wall(node, seconds)
                self.assert_wall_is_off(node, seconds)
                self.assert_served(self.nodes)
        self.finish()

    def test_wall_clock_jumps_spare_large_messages_on_their_way(self):
        dice = random.Random(1)
        self.load.sizes, self.load.longest_rest_seconds = [3_000_000], 1.5
        for _ in range(100):
            errors = self.jump_every_wall(dice)
            time.sleep(0.1)
        self.load.sizes, self.load.longest_rest_seconds = [4_000], 0.15
        self.assert_walls_are_off(errors)
        self.finish()

    def test_wall_clocks_jump_around_failovers_and_restarts(self):
        dice = random.Random(2)
        self.load.longest_rest_seconds = 0.03
        for _ in range(4):
            victim = self.leader()
            self.load.excuse(victim)
            self.jump_every_wall(dice)
            self.do(victim.kill)
            self.jump_every_wall(dice)
            self.assert_served(self.cluster.others(victim))
            errors = self.jump_every_wall(dice)
            self.do(victim.start)
            self.recover()
            self.assert_walls_are_off(errors)
        self.finish()

    def test_change_whose_reply_was_lost_applies_once_though_years_seem_to_pass(self):
        """Each jump makes all that a node remembers of earlier changes look long out of date."""
        self.load.longest_rest_seconds = 0.03
        years = 0
        for source, target in zip(self.nodes * 2, self.nodes[1:] + self.nodes * 2):
            cut = self.network.cut_one_way([source], [target])
            for _ in range(10):
                years += 1
                for node in self.nodes:
                    self.set_wall(node, years * YEAR)
                time.sleep(0.2)
            self.assert_served(self.nodes)
            self.assertGreater(self.do(cut.heal), 0)
            self.recover()
        self.assert_walls_are_off({node: years * YEAR for node in self.nodes})
        self.finish()

    def test_monotonic_jump_troubles_only_that_nodes_clients(self):
        for seconds in (2, 60, 24 * HOUR):
            for node in self.nodes:
                # Its own sessions and calls seem to have waited that long, and may be given up.
                self.load.excuse(node)
                self.note(f"the monotonic clock of node {node.id} jumps by {seconds} s")
                node.clock.jump_monotonic(seconds)
                node.clock.wait_until_monotonic_is_seen()
                self.assert_served(self.nodes)
                self.recover()
        self.finish()

    def test_isolated_active_serves_nothing_stale_while_the_others_clocks_race(self):
        """A lease would still hold by the active's clock, long after the others think it over."""
        victim = self.leader()
        one, two = self.cluster.others(victim)
        send_requests = self.load.ambush(victim)
        self.load.excuse(*self.nodes)
        self.isolate(victim)
        with one.clock.running_fast(5), two.clock.running_fast(5):
            for node in (one, two):
                node.clock.jump_monotonic(10)
                node.clock.wait_until_monotonic_is_seen()
            time.sleep(2)
        self.assert_served([one, two])
        send_requests()
        self.assert_keeps_serving([one, two])
        self.finish(served_by=victim)

    def test_node_with_a_racing_clock_cannot_stop_the_others(self):
        victim = self.leader()
        self.load.excuse(victim)
        with victim.clock.running_fast(20):
            self.assert_keeps_serving(self.cluster.others(victim))
            victim.clock.wait_until_monotonic_is_seen()
            self.assert_keeps_serving(self.cluster.others(victim))
        self.finish(served_by=victim)

    def test_both_clocks_jump_while_links_flap(self):
        dice = random.Random(3)

        def jump():
            self.jump_every_wall(dice)
            node, seconds = dice.choice(self.nodes), dice.choice([1, 10, 600, HOUR, YEAR])
            self.note(f"the monotonic clock of node {node.id} jumps by {seconds} s")
            node.clock.jump_monotonic(seconds)
            node.clock.wait_until_monotonic_is_seen()

        self.load.excuse(*self.nodes)
        self.flap(dice, 25, self.nodes, meanwhile=jump)
        self.finish()

"""Mirrors, idlers, racers and shufflers (harness/syncing) beside the load, while nodes and disks fail.

They wait for service to come back, but hold it to no speed.
"""

import random
import signal
import statistics
import time
from collections import Counter

from harness.case import FaultCase
from harness.cluster import address
from harness.history import OK
from harness.load import Load
from harness.lying import LyingCase
from harness.network_case import NetworkCase
from harness.syncing import checks
from harness.syncing.crowd import Crowd
from harness.syncing.records import Reshape, Ring, Swap
from harness.system import wait_until

DATABASES = 3


class Syncing:
    def setUp(self):
        super().setUp()
        self.spare_users = list(map(address, range(self.cluster.options["users"])))
        Crowd(self.load, self.new_user, list(self.load.users)).start()
        self.run_load(2)

    def new_user(self, database):
        """From the far end, since the load takes its own from the near one."""
        while self.cluster.database_of(user := self.spare_users.pop()) != database:
            pass
        return user

    def check_history(self, served_by=None):
        super().check_history(served_by)
        history = self.load.history
        self.assertEqual(checks.check_not_vacuous(history), [])
        done = Counter(type(entry).__name__ for entry in history if entry.outcome == OK)
        print({kind: done[kind] for kind in checks.KINDS_OF_RECORD})
        changes = [entry for entry in history if isinstance(entry, (Reshape, Swap))]
        waits = [entry.end - entry.start for entry in history if isinstance(entry, Ring)]
        print(
            f"{sum(change.outcome != OK for change in changes)} changes in doubt, "
            f"{sum(change.end - change.start > 0.9 for change in changes)} held up; "
            f"idlers heard after {statistics.median(waits):.2f} s, at most {max(waits):.2f} s"
        )


class Crashes(Syncing, FaultCase):
    def prepare(self):
        self.start(databases=DATABASES, cache_mib=8).wait_healthy()
        return Load(self.cluster)

    def test_actives_are_killed_again_and_again_and_then_all_nodes(self):
        self.load.longest_rest_seconds = 0.05
        for _ in range(6):
            victim = self.busiest_node()
            self.load.excuse(victim)
            self.note(f"kill of node {victim.id}")
            victim.kill()
            self.run_load(0.5)
            victim.start()
            self.recover()
            self.run_load(0.5)
        self.load.excuse(*self.cluster.nodes)
        for node in self.cluster.nodes:
            node.signal(signal.SIGKILL)
        for node in self.cluster.nodes:
            node.await_death()
            node.start()
        self.check_history()

    def test_actives_freeze_and_hand_over(self):
        for node in self.cluster.nodes:
            self.make_active(node, self.load.users)
            self.run_load(1)
            self.load.excuse(node)
            self.note(f"pause of node {node.id}")
            node.pause()
            self.run_load(2)
            node.resume()
            self.recover()
        self.check_history()


class Partitions(Syncing, NetworkCase):
    options = {"databases": DATABASES}

    def test_replies_are_lost_actives_are_cut_off_and_links_flap(self):
        self.load.longest_rest_seconds = 0.05
        for victim in self.nodes:
            self.gather_on(victim)
            self.wait_for_all_ackers()
            others = self.cluster.others(victim)
            # One node hears nothing from the active, which goes on committing with the other.
            self.cut_one_way([victim], others[:1])
            time.sleep(0.5)
            self.load.excuse(victim)
            self.isolate(victim)
            self.assert_served(others)
            time.sleep(1)
            self.do(self.network.heal)
            self.recover()
        self.load.excuse(*self.nodes)
        self.flap(random.Random(6), 6, self.nodes)
        self.finish()


class Lies(Syncing, LyingCase):
    def new_user(self, database):
        return self.load.new_user(database)

    def lose_writes(self, liar):
        """With its small cache and the load's cool mail, the liar soon reads its own lies."""
        found = liar.count("pages_detected")
        liar.fault("rates", rates={"drop": 0.3, "misdirect": 0.02}, files=["pages"])

        def caught():
            self.load.fill(self.load.cool[:3], 4, 400_000)
            self.cluster.checkpoint()
            liar.fault("drop-page-cache")
            self.run_load(1)
            return liar.count("pages_detected") > found + 20

        for _ in range(2):
            wait_until(caught, "lies to be caught")

    def test_an_active_loses_writes_and_crashes_and_another_comes_back_empty(self):
        liar, other, _ = self.cluster.nodes
        self.make_active(liar, self.load.users)
        self.lose_writes(liar)
        self.load.excuse(liar)
        liar.kill()
        liar.start()
        self.recover()
        self.await_scrub()
        self.load.excuse(other)
        other.kill()
        other.replace_disk()
        other.start()
        self.check_history(served_by=other)

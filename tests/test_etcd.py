"""etcd is down, out of reach, restored from an old backup or wiped, while nodes fail under load."""

import random
import time

from harness.network_case import WATCH_SECONDS, NetworkCase
from harness.system import wait_until


class OutOfReach(NetworkCase):
    """Failovers and restarted nodes may wait for etcd. Nothing else may."""

    def lose_an_active_without_etcd(self, fault, cure):
        victim = self.leader()
        others, orphans = self.cluster.others(victim), self.led_by(victim)
        unaffected = self.load.users.keys() - orphans
        ambushes = [self.load.ambush(node) for node in others]
        self.load.excuse(victim)
        for id in orphans:
            self.load.excuse(*others, user=self.load.users[id])
        fault()
        self.do(victim.kill)
        self.assert_waits(ambushes, others, orphans)
        self.assert_served(others, unaffected)
        cure()
        self.assert_served(others)
        self.do(victim.start)
        self.finish(served_by=victim)

    def test_active_dies_while_etcd_is_dead(self):
        self.lose_an_active_without_etcd(self.etcd.kill, self.etcd.start)

    def test_active_dies_while_etcd_is_paused(self):
        self.lose_an_active_without_etcd(self.etcd.pause, self.etcd.resume)

    def test_active_dies_while_etcd_is_full(self):
        self.lose_an_active_without_etcd(self.etcd.fill_up, self.etcd.make_room)

    def test_passive_that_was_away_counts_again_while_etcd_is_full(self):
        active, away, dying = self.nodes
        self.gather_on(active)
        self.wait_for_all_ackers()
        self.load.excuse(away, dying)
        self.do(self.etcd.fill_up)
        self.do(away.pause)
        self.assert_keeps_serving([active, dying])
        self.do(away.resume)
        self.assert_served(self.nodes)
        self.do(dying.kill)
        self.assert_keeps_serving([active, away])
        self.do(self.etcd.make_room)
        self.wait_until_left_out(dying)
        self.do(dying.start)
        self.finish()

    def test_active_dies_while_the_replies_of_etcd_are_lost(self):
        self.lose_an_active_without_etcd(
            lambda: self.cut_one_way([self.etcd], self.nodes), self.network.heal
        )

    def test_node_restarts_with_an_old_disk_while_etcd_is_paused(self):
        victim = self.leader()
        others, orphans = self.cluster.others(victim), self.led_by(victim)
        self.load.excuse(*self.nodes)
        self.do(victim.pause)
        disk = victim.copy_disk(self.folder / "old-disk")
        self.do(victim.resume)
        self.recover()
        self.make_active(victim, orphans)
        self.wait_for_all_ackers()
        orphans = self.led_by(victim)
        self.assert_served(self.nodes)
        ambushes = [self.load.ambush(node) for node in others]
        self.load.excuse(*self.nodes)
        self.do(self.etcd.pause)
        self.do(victim.kill)
        victim.replace_disk(disk)
        self.do(victim.start)
        self.assert_waits(ambushes, self.nodes, orphans)
        self.assert_served(others, self.load.users.keys() - orphans)
        self.do(self.etcd.resume)
        self.finish(served_by=victim)

    def test_switchover_without_etcd_leaves_the_active_serving(self):
        heir, records = self.nodes[0], self.records()
        self.do(self.etcd.pause)
        requests = [
            self.load.spawn(self.cluster.command, "switchover", id, "--to", heir.id)
            for id in self.load.users
            if records[id]["active"] != heir.id
        ]
        self.assertTrue(requests)
        self.assert_keeps_serving(self.nodes)
        self.do(self.etcd.resume)
        for request in requests:
            request.join()
        self.finish()

    def test_failover_needs_only_one_node_that_reaches_etcd(self):
        victim = self.leader()
        blind, seeing = self.cluster.others(victim)
        self.cut([blind], [self.etcd])
        self.assert_keeps_serving(self.nodes)
        self.load.excuse(victim)
        self.do(victim.kill)
        self.assert_keeps_serving([blind, seeing])
        self.do(victim.start)
        self.assert_served(self.nodes)
        self.finish(served_by=blind)

    def test_active_without_etcd_hands_over_when_its_only_acker_dies(self):
        active, acker, third = self.nodes
        self.gather_on(active)
        self.load.excuse(*self.nodes)
        cut = self.isolate(third)
        self.wait_until_left_out(third)
        self.cut([active], [self.etcd])
        self.assert_served([active, acker])
        self.do(acker.kill)
        self.do(cut.heal)
        self.assert_served([active, third])
        self.do(acker.start)
        self.finish()

    def test_only_the_isolated_active_reaches_etcd(self):
        victim = self.leader()
        others = self.cluster.others(victim)
        ambushes = [self.load.ambush(victim)]
        self.load.excuse(*self.nodes)
        cut = self.cut([victim, self.etcd], others)
        self.assert_waits(ambushes, [victim])
        self.network.partition([victim], others)
        self.do(cut.heal)
        self.assert_served(others)
        self.finish(served_by=victim)


class ThreeMembers(NetworkCase):
    """Three sites, each with a node and a member of etcd."""

    options = {"etcd_members": 3}

    def test_each_site_is_cut_off_in_turn(self):
        sites = [list(site) for site in zip(self.nodes, self.cluster.etcd_members)]
        for site in sites:
            victim = site[0]
            rest = [host for other in sites if other is not site for host in other]
            self.gather_on(victim)
            self.wait_for_all_ackers()
            send_requests = self.load.ambush(victim)
            # The others have to wait for etcd to elect a leader too.
            self.load.excuse(*self.nodes)
            cut = self.cut(site, rest)
            since = time.monotonic()
            self.assert_served(self.cluster.others(victim))
            send_requests()
            self.assert_served(self.cluster.others(victim))
            self.assert_saved_nothing(since, [victim])
            self.do(cut.heal)
            wait_until(self.etcd.answers, "etcd to have a leader")
            self.recover()
        self.finish()

    def test_member_without_a_quorum_does_not_hold_up_a_failover(self):
        """The nodes still reach it, and it is the first in their list."""
        stale, *quorum = self.cluster.etcd_members
        victim = self.leader()
        self.load.excuse(*self.nodes)
        self.cut([stale], quorum)
        self.do(victim.kill)
        self.assert_served(self.cluster.others(victim))
        self.do(victim.start)
        self.recover()
        self.finish(served_by=victim)


class Restored(NetworkCase):
    """The backup names `old` as every active and `acker` as its only acker. Several failovers
    later, the newest mail is on `acker` and `third` alone, and `old` knows nothing of it."""

    def setUp(self):
        super().setUp()
        self.old, self.acker, self.third = self.nodes
        self.gather_on(self.old)
        self.load.excuse(*self.nodes)
        self.do(self.third.kill)
        self.wait_until_left_out(self.third)
        self.assert_served([self.old, self.acker])
        self.backup = self.do(self.etcd.back_up)
        self.do(self.third.start)

    def move_on_without_the_old_active(self, fault):
        self.cluster.wait_healthy()
        self.wait_for_all_ackers()
        self.send_requests = self.load.ambush(self.old)
        self.do(fault)
        for heir in (self.acker, self.third):
            self.wait_until_left_out(self.old)
            self.assert_served([self.acker, self.third])
            for id, record in self.records().items():
                if record["active"] != heir.id:
                    self.cluster.switch_over(id, heir)
        self.assert_served([self.acker, self.third])
        self.newest = self.records()

    def go_back(self):
        self.etcd.restore(self.backup)

    def roll_back(self):
        """Behind a cut, so that no node can put its record back before the test has looked."""
        cut = self.network.partition(self.nodes, [self.etcd])
        self.do(self.go_back)
        found = self.records()
        for id, record in self.newest.items():
            self.assertLess(found.get(id, {"epoch": 0})["epoch"], record["epoch"] - 1)
        self.do(cut.heal)

    def kill_the_rest(self):
        for node in (self.acker, self.third):
            self.do(node.kill)

    def assert_no_record_is_old(self):
        for id, epoch in self.epochs().items():
            self.assertGreaterEqual(epoch, self.newest[id]["epoch"])

    def finish(self, served_by):
        self.recover()
        # An operator takes health as the sign that a restore is over.
        self.assert_no_record_is_old()
        self.wait_for_all_ackers()
        self.assert_no_record_is_old()
        # A failover has to work again.
        victim = self.leader()
        self.load.excuse(victim)
        self.do(victim.kill)
        self.assert_served(self.cluster.others(victim))
        self.do(victim.start)
        super().finish(served_by)

    def test_with_all_nodes_running(self):
        self.move_on_without_the_old_active(self.old.kill)
        self.do(self.old.start)
        self.recover()
        self.roll_back()
        self.assert_keeps_serving(self.nodes)
        self.finish(served_by=self.old)

    def test_with_one_node_dead(self):
        self.move_on_without_the_old_active(self.old.kill)
        self.roll_back()
        self.assert_keeps_serving([self.acker, self.third])
        self.do(self.old.start)
        self.finish(served_by=self.old)

    def test_with_the_old_active_waking_from_a_pause(self):
        self.move_on_without_the_old_active(self.old.pause)
        # It alone sees the record that agrees with its memory.
        cut = self.cut([self.acker, self.third], [self.etcd])
        self.roll_back()
        self.send_requests()
        self.do(self.old.resume)
        time.sleep(WATCH_SECONDS)
        self.do(cut.heal)
        self.finish(served_by=self.old)

    def test_with_the_old_active_waking_and_the_new_one_dead(self):
        self.move_on_without_the_old_active(self.old.pause)
        self.kill_the_rest()
        self.roll_back()
        self.send_requests()
        self.do(self.acker.start)
        self.do(self.old.resume)
        # The database may wait for the third copy.
        time.sleep(WATCH_SECONDS)
        self.do(self.third.start)
        self.finish(served_by=self.old)

    def test_with_all_nodes_restarted_and_the_stalest_first(self):
        self.move_on_without_the_old_active(self.old.kill)
        self.kill_the_rest()
        self.roll_back()
        for node in self.nodes:
            self.do(node.start)
            time.sleep(WATCH_SECONDS / 2)
        self.finish(served_by=self.old)

    def restart_with_disk(self, disk):
        """Only `third` is left to know the truth, so it has to be there to be asked."""
        self.kill_the_rest()
        self.roll_back()
        self.acker.replace_disk(disk)
        for node in (self.third, self.old, self.acker):
            self.do(node.start)
        self.finish(served_by=self.acker)

    def test_with_all_nodes_restarted_and_one_disk_as_old_as_the_backup(self):
        self.do(self.acker.pause)
        disk = self.acker.copy_disk(self.folder / "old-disk")
        self.do(self.acker.resume)
        self.cluster.wait_healthy()
        self.gather_on(self.old)
        self.move_on_without_the_old_active(self.old.kill)
        self.restart_with_disk(disk)

    def test_with_all_nodes_restarted_and_one_disk_empty(self):
        self.move_on_without_the_old_active(self.old.kill)
        self.restart_with_disk(None)


class Wiped(Restored):
    """An etcd that has lost everything is the oldest backup of all."""

    def go_back(self):
        self.etcd.wipe()

    def test_stale_disk_and_empty_disk_wait_for_the_third(self):
        self.move_on_without_the_old_active(self.old.kill)
        self.kill_the_rest()
        self.roll_back()
        self.acker.replace_disk()
        since = time.monotonic()
        for node in (self.acker, self.old):
            self.do(node.start)
        time.sleep(2 * WATCH_SECONDS)
        self.assert_saved_nothing(since, self.nodes)
        self.do(self.third.start)
        self.finish(served_by=self.acker)


class KeysDeleted(NetworkCase):
    def test_the_records_are_put_back_though_no_watch_broke(self):
        self.wait_for_all_ackers()
        keys, epochs, victim = self.etcd.contents().keys(), self.epochs(), self.leader()
        self.etcd.ask("del", "--prefix", "/candor/")
        wait_until(lambda: self.etcd.contents().keys() >= keys, "every key to be back", 20)
        recorded = lambda: {id: record["epoch"] for id, record in self.records().items()}
        wait_until(lambda: recorded() == epochs, "the actives' records", 5)
        self.load.excuse(victim)
        self.do(victim.kill)
        self.assert_served(self.cluster.others(victim))
        self.do(victim.start)
        self.finish(served_by=victim)


class RestoredAgainAndAgain(NetworkCase):
    def test_amid_kills_and_flapping_links(self):
        dice = random.Random(1)
        backups = [self.etcd.back_up()]

        def harm():
            backups.append(self.etcd.back_up())
            victim = dice.choice(self.nodes)
            self.do(victim.kill)
            if len(backups) % 3 == 0:
                self.do(self.etcd.restore, dice.choice(backups[:-1]))
            self.do(victim.start)

        self.load.excuse(*self.nodes)
        while len(backups) < 13:
            self.flap(dice, 10, self.nodes, meanwhile=harm)
        self.finish()

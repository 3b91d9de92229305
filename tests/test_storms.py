"""Disks lie through the faulty block layer: at random, and in storms."""

import time
from collections import Counter

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.disk import PAGE_BYTES, Pages, holding
from harness.lying import LyingCase
from harness.system import wait_until

LIES = ("drop", "misdirect", "reorder", "tear", "flip-bit")
ALL_FILES = ("pages", "log", "map", "root")
LEAST_STORM_PAGES = 1000
# Lies that are found within 5 s of each other count as one.
EPISODE_SECONDS = 5.5


class FewLies(ClusterCase):
    def test_a_disk_that_loses_one_page_three_times_loses_its_active(self):
        """Far too few for a storm, so only `disk_lies` can move it."""
        self.start(databases=1, users=1, cache_mib=4).wait_healthy()
        liar = self.cluster.node(self.cluster.databases()[0]["active"])
        pages = Pages(liar, 0)
        for episode in range(3):
            time.sleep(EPISODE_SECONDS * bool(episode))
            message = mail.message(f"episode {episode}", 50_000)
            liar.lmtp().deliver(address(0), message)
            self.cluster.verify(0)
            # On a busy machine it may have been taken for slow meanwhile.
            if not self.cluster.active_on(liar):
                self.cluster.switch_over(0, liar)
                self.cluster.wait_healthy()
            self.assertEqual(liar.count("disk_lies"), 0)
            pages.put({max(holding(pages.all(), [message])): bytes(PAGE_BYTES)})
            # The handover may interrupt it.
            self.cluster.command("verify", 0)
            wait_until(lambda: liar.count("pages_detected") > episode, "the lost page to be found")
        wait_until(lambda: liar.count("disk_lies"), "the disk to be known as a liar")
        self.assertIn('"episodes":3', (liar.data / "disk-lies").read_text())
        wait_until(lambda: not self.cluster.active_on(liar), "the active to leave the liar")
        self.assertEqual(liar.count("pages_detected"), 3)
        self.assertEqual(len(liar.imap(address(0)).bodies()), 3)
        self.assert_copies_identical()

        liar.kill()
        liar.start()
        self.cluster.wait_healthy()
        self.assertEqual(liar.count("disk_lies"), 1)
        self.assertIn("KEEPS LYING", self.cluster.command("status").stdout)


class RandomLies(LyingCase):
    def lie(self, nodes, rate, seconds=8):
        """In every way and to every file, until each way was tried and each node met damage."""
        for node in nodes:
            node.fault("rates", rates=dict.fromkeys(LIES, rate))
        began = time.monotonic()

        def enough():
            self.load.fill(self.load.cool[:3], 2, 200_000)
            self.cluster.checkpoint()
            for node in nodes:
                node.fault("drop-page-cache")
            self.run_load(1)
            ledgers = [node.ledger() for node in nodes]
            return (
                time.monotonic() - began > seconds
                and all(any(ledger["injected"].get(lie) for ledger in ledgers) for lie in LIES)
                and all(sum(ledger["effective"].values()) >= 10 for ledger in ledgers)
                and all(node.count("pages_detected") for node in nodes)
            )

        wait_until(enough, lambda: f"lies: {[node.ledger()['effective'] for node in nodes]}")

    def stop_lying(self, nodes):
        for node in nodes:
            print(f"node {node.id}: {+Counter(node.ledger()['effective'])}")
            node.fault("clear")
        self.await_scrub()
        self.await_clean_ledger(*nodes)
        # The ledger also lists unused parts of map and root. A restart reads the parts that count.
        for node in nodes:
            self.load.excuse(node)
            node.kill()
            node.start()
            self.recover()
            self.assertNotIn("is damaged", node.log.read_text())

    def test_one_disk_lies_in_every_way_and_loses_its_actives(self):
        liar = self.cluster.nodes[0]
        self.make_active(liar, self.load.users)
        self.lie([liar], 0.03)
        wait_until(lambda: not self.cluster.active_on(liar), "the actives to leave the liar")
        # A storm moves them sooner than the third episode, which keeps them away.
        wait_until(lambda: liar.count("disk_lies"), "the disk to be known as a liar")
        self.assertIn('"episodes":3', (liar.data / "disk-lies").read_text())
        self.assertFalse(self.cluster.active_on(liar))
        for honest in self.cluster.others(liar):
            self.assertEqual([honest.count("disk_lies"), honest.count("pages_detected")], [0, 0])
        self.stop_lying([liar])
        self.check_history()

    def test_one_disk_lies_in_every_way_and_its_node_keeps_crashing(self):
        """Recovery is what reads the log, the map and the root."""
        liar = self.cluster.nodes[0]
        for _ in range(3):
            self.lie([liar], 0.05, seconds=0)
            self.load.excuse(liar)
            liar.kill()
            liar.start()
            self.recover()
        liar.await_logged(r"db\d/log is damaged", is_restarted=True)
        self.await_scrub()
        self.check_history()

    def test_all_three_disks_lie_at_a_low_rate(self):
        self.lie(self.cluster.nodes, 0.004)
        self.stop_lying(self.cluster.nodes)
        self.check_history()


class Storms(LyingCase):
    """The scrubber is off: only clients, replay and the sweep after a find can meet the damage."""

    def setUp(self):
        super().setUp()
        self.active, self.passive, self.third = self.cluster.nodes
        self.make_active(self.active, self.load.users)
        self.stormy = [self.load.new_user(id) for id in self.load.users for _ in range(4)]

    def lose_cache(self, *victims, files=("pages",), patches_lost=0):
        """Loses new mail in every database, and has its users ask for it at once."""
        for victim in victims:
            victim.fault("start-cache-fault", files=files)
        self.load.fill(self.stormy, 10, 200_000)
        self.cluster.checkpoint()
        for victim in victims:
            self.assertGreater(victim.ledger()["pages_at_stake"], LEAST_STORM_PAGES)
            self.assertEqual(victim.count("pages_detected"), 0)
        for victim in victims:
            self.note(f"node {victim.id} loses its controller's cache")
            victim.fault("rates", rates={"drop": patches_lost}, files=["pages"])
            victim.fault("lose-cache")
            victim.fault("drop-page-cache")
        for user in self.stormy:
            self.load.spawn(self.load.read_mailbox, user, self.third)
            self.load.spawn(self.load.client(user, self.third).deliver)

    def ride_out(self, *victims):
        self.await_clean_ledger(*victims)
        for victim in victims:
            self.assertGreater(victim.count("pages_detected"), LEAST_STORM_PAGES)
            self.await_count(victim, "pages_repaired", LEAST_STORM_PAGES)
            self.assertTrue(all(copy["pages_repaired"] for copy in victim.copies().values()))
        self.check_history()

    def begin_long_storm(self, *victims):
        """Most patches are lost too, so that the storm is sure to outlast the next step."""
        self.lose_cache(*victims, patches_lost=0.8)
        self.cluster.checkpoint()
        for victim in victims:
            self.await_count(victim, "pages_repaired")

    def test_storm_on_an_active(self):
        self.lose_cache(self.active)
        self.ride_out(self.active)

    def test_storm_on_a_passive(self):
        self.lose_cache(self.passive)
        self.ride_out(self.passive)

    def test_storm_on_two_copies_with_replica_patches_only(self):
        self.use_only("exact_patches", "newer_patches")
        self.lose_cache(self.active, self.passive)
        self.ride_out(self.active, self.passive)

    def test_storm_on_all_three_copies(self):
        self.lose_cache(*self.cluster.nodes)
        self.ride_out(*self.cluster.nodes)

    def test_storm_on_every_file_of_all_copies_but_one(self):
        victims = (self.active, self.passive)
        self.lose_cache(*victims, files=ALL_FILES)
        self.await_clean_ledger(*victims)
        self.await_scrub()
        for victim in victims:
            self.await_count(victim, "log_holes_filled")
        self.ride_out(*victims)

    def test_active_crashes_as_a_storm_takes_its_newest_log_map_and_root(self):
        victim = self.active
        self.lose_cache(victim, files=ALL_FILES)
        lost = {entry["file"] for entry in victim.ledger()["damaged"]}
        self.load.excuse(victim)
        victim.kill()
        self.assertLessEqual({"pages", "log"}, lost)
        victim.start()
        self.recover()
        self.await_scrub()
        self.check_history(served_by=victim)

    def test_active_is_killed_in_a_passive_s_storm(self):
        self.begin_long_storm(self.passive)
        leader = self.busiest_node()
        self.load.excuse(leader)
        leader.kill()
        self.assertGreater(self.passive.ledger()["damaged_pages"], 0)
        self.run_load(1)
        self.passive.fault("clear")
        leader.start()
        self.await_scrub()
        self.ride_out(self.passive)

    def test_only_healthy_copy_is_killed_in_a_storm_and_a_damaged_one_takes_over(self):
        victims = (self.passive, self.third)
        self.begin_long_storm(*victims)
        self.load.excuse(self.active)
        self.active.kill()
        for victim in victims:
            self.assertGreater(victim.ledger()["damaged_pages"], 0)
        self.run_load(0)
        self.read(*self.stormy)
        for victim in victims:
            victim.fault("clear")
        self.active.start()
        self.await_scrub()
        self.ride_out(*victims)

    def test_damaged_active_crashes_in_its_storm_and_restarts(self):
        victim = self.active
        self.begin_long_storm(victim)
        damaged = victim.ledger()["damaged"]
        self.load.excuse(victim)
        victim.kill()
        self.run_load(1)
        self.cluster.checkpoint()
        blank = 0
        for database in self.load.users:
            numbers = [entry["page"] for entry in damaged if entry["database"] == database]
            blank += sum(not any(page) for page in Pages(victim, database).get(numbers).values())
        print(f"the node crashed with at least {blank} pages lost")
        self.assertGreater(blank, 0)
        victim.start()
        self.recover()
        self.await_scrub()
        self.assertGreater(victim.count("pages_repaired"), 0)
        self.check_history()

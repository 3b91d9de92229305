"""Nodes stop in good order, die while they recover, or come back wrong just before another dies."""

import signal
import time

from harness.case import FaultCase
from harness.disk import File
from harness.fuse import Disks
from harness.history import Save
from harness.load import Load
from harness.system import wait_until


class Restarts(FaultCase):
    def test_rolling_restart_gives_the_other_nodes_clients_no_error(self):
        for node in self.cluster.nodes:
            self.load.excuse(node)
            self.note(f"SIGTERM to node {node.id}")
            node.signal(signal.SIGTERM)
            node.await_death()
            self.run_load(0.5)
            node.start()
            self.recover()
        self.check_history()

    def test_node_that_keeps_dying_while_it_is_seeded_gets_there(self):
        victim = self.busiest_node()
        self.strike(victim, victim.kill)
        victim.replace_disk()
        for seconds in (0, 0.02, 0.05, 0.1, 0.2, 0.4):
            victim.start()
            time.sleep(seconds)
            victim.kill()
        victim.start()
        self.check_history(served_by=victim)


class FiveNodes(FaultCase):
    def prepare(self):
        self.start(nodes=5, databases=5, cache_mib=8).wait_healthy()
        return Load(self.cluster)

    def test_two_nodes_die_and_only_the_databases_on_both_wait(self):
        dead = self.cluster.nodes[:2]
        spared = {
            self.load.users[id]
            for id, database in self.cluster.databases().items()
            if sum(copy["node"] in (1, 2) for copy in database["copies"]) < 2
        }
        stuck = set(self.load.users.values()) - spared
        self.assertTrue(spared and stuck)
        self.load.excuse(*self.cluster.nodes)
        for node in dead:
            node.kill()
        since = time.monotonic()
        for user in spared:
            for node in self.cluster.nodes[2:]:
                self.load.client(user, node).deliver()
        time.sleep(3)
        self.assertEqual({save.user for save in self.load.acknowledged(since, Save)}, spared)
        for node in dead:
            node.start()
        self.check_history()


class ThenAnotherDies(FaultCase):
    """One node leads every database. A passive loses mail, and at once another node dies."""

    def prepare(self):
        self.start(cache_mib=8, faulty_disks=True).wait_healthy()
        return Load(self.cluster)

    def setUp(self):
        super().setUp()
        self.active, self.liar, self.third = self.cluster.nodes
        self.make_active(self.active, self.load.users)

    def old_disk(self):
        self.load.excuse(self.liar)
        self.liar.pause()
        disk = self.liar.copy_disk(self.folder / "old-disk")
        self.liar.resume()
        self.recover()
        return disk

    def come_back(self, disk, then_dies):
        self.run_load(1)
        self.load.excuse(*self.cluster.nodes)
        self.note(f"node {self.liar.id} gets {disk or 'an empty disk'}, node {then_dies.id} dies")
        self.liar.kill()
        self.liar.replace_disk(disk)
        self.liar.start()
        then_dies.kill()

    def other_passive_dies(self, disk):
        """The active has everything, so mail must flow before the third is back."""
        self.come_back(disk, self.third)
        self.run_load(1)
        self.third.start()
        self.check_history(served_by=self.liar)

    def test_old_disk_and_the_other_passive_dies(self):
        self.other_passive_dies(self.old_disk())

    def test_empty_disk_and_the_other_passive_dies(self):
        self.other_passive_dies(None)

    def active_dies(self, disk):
        """A database may wait, if the liar had not yet caught up. It must not lose mail."""
        self.come_back(disk, self.active)
        time.sleep(4)
        self.active.start()
        self.check_history(served_by=self.liar)

    def test_old_disk_and_the_active_dies(self):
        self.active_dies(self.old_disk())

    def test_empty_disk_and_the_active_dies(self):
        self.active_dies(None)

    def lose_the_only_witness(self, spoil):
        """The newest mail was on the active and the liar alone, so now only the dead one has it."""
        self.strike(self.third, self.third.pause)
        self.run_load(1)
        self.load.excuse(*self.cluster.nodes)
        self.active.kill()
        spoil()
        since = time.monotonic()
        self.third.resume()

        def none_is_online():
            return all(d["state"] != "online" for d in self.cluster.databases().values())

        wait_until(none_is_online, lambda: f"every database to wait:\n{self.cluster.summary()}", 20)
        for user in self.load.users.values():
            self.load.spawn(self.load.client(user, self.third).deliver)
        time.sleep(5)
        self.assertEqual(self.load.acknowledged(since), [])
        self.active.start()
        self.check_history(served_by=self.liar)

    def test_empty_disk_and_stale_copy_wait_for_the_dead_active(self):
        def lose_the_disk():
            self.liar.kill()
            self.liar.replace_disk()
            self.liar.start()

        self.lose_the_only_witness(lose_the_disk)

    def test_passive_that_dropped_its_log_and_restarted_waits_for_the_dead_active(self):
        def restart():
            self.assertGreater(self.liar.ledger()["effective"]["drop"], 0)
            self.liar.kill()
            for database in self.load.users:
                logs = (File(node, database, "log") for node in (self.liar, self.active))
                self.assertEqual(len({log.digest() for log in logs}), 2)
            self.liar.start()

        self.liar.fault("rates", rates={"drop": 1.0}, files=["log"])
        self.lose_the_only_witness(restart)


class Switchover(FaultCase):
    prepare = ThenAnotherDies.prepare

    def test_it_passes_over_a_disk_that_has_lied(self):
        active, *passives = self.cluster.nodes
        for liar, honest in (passives, reversed(passives)):
            self.make_active(active, self.load.users)
            liar.fault("rates", rates={"drop": 0.5}, files=["pages"])

            def is_known():
                self.cluster.verify(0)
                return liar.count("disk_lies")

            wait_until(is_known, "the lies to be noticed", pause=0.3)
            liar.fault("clear")
            self.verify_everything()
            epoch = self.cluster.databases()[0]["epoch"]
            result = self.cluster.command("switchover", 0)
            self.assertEqual(result.returncode, 0, result.stderr)
            self.run_load(1)
            database = self.cluster.databases()[0]
            self.assertEqual((database["active"], database["epoch"]), (honest.id, epoch + 1))
            # The operator clears its name.
            self.load.excuse(liar)
            liar.kill()
            (liar.data / "disk-lies").unlink()
            liar.start()
            self.recover()
        self.check_history()

    def verify_everything(self):
        for database in self.load.users:
            self.cluster.verify(database)
        self.cluster.wait_healthy()


class PowerLoss(FaultCase):
    def prepare(self):
        cluster = self.new_cluster(cache_mib=8)
        self.disks = Disks(self, cluster)
        cluster.start()
        cluster.wait_healthy()
        return Load(cluster)

    def test_amid_catching_up_does_not_get_a_sound_disk_accused(self):
        """Records that are committed elsewhere need not have been synced here."""
        victim = self.busiest_node()
        disk = self.disks[victim]
        self.strike(victim, victim.kill)
        # If the first three cuts come before any copy has opened, further ones come later.
        for pause in (0.05, 0.05, 0.05, 0.1, 0.15, 0.2, 0.3, 0.5, 0.8):
            if pause > 0.05 and disk.count("power_loss", "db*/log"):
                break
            self.run_load(1)
            victim.start()
            time.sleep(pause)
            self.disks.cut_power(victim, stall_seconds=0.5)
        self.assertGreater(disk.count("power_loss", "db*/log"), 0)
        victim.start()
        self.recover()
        self.assertEqual(self.cluster.incidents(), [])
        self.check_history(served_by=victim)

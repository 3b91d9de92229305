"""Power loss: each change that was not synced is kept, dropped or torn."""

import random
import subprocess
import threading
import time
from collections import Counter
from pathlib import Path

from harness import mail, proofs
from harness.case import ClusterCase
from harness.cluster import address
from harness.fuse import Disks
from harness.mounted import MountedCase
from harness.network_cluster import NetworkCluster
from harness.system import in_parallel, wait_until


class Blackouts:
    def blackout(self, **options):
        return self.cut_power(*self.cluster.nodes, **options)

    def assert_logs_lost_writes(self):
        self.assertGreater(sum(disk.count("power_loss", "db*/log") for disk in self.disks), 0)

    def test_all_nodes_again_and_again(self):
        """Also while they recover from the last time."""
        dice = random.Random(1)
        for turn in range(12):
            self.blackout(survivors="none" if turn % 4 == 3 else "random")
            self.start_nodes(*self.cluster.nodes)
            if turn % 2:
                self.recover()
            time.sleep(dice.uniform(0, 0.5))
        self.assert_logs_lost_writes()
        self.finish()


class OnHostsWithEtcd(Blackouts, MountedCase):
    def new_cluster(self, **options):
        self.cluster = NetworkCluster(self.folder, **options)
        return self.cluster


class Power(Blackouts, MountedCase):
    def test_one_node_after_another(self):
        for node in self.cluster.nodes:
            self.cut_power(node, stall_seconds=0.3)
            self.run_load(0.5)
            self.start_nodes(node)
            self.recover()
        self.assert_logs_lost_writes()
        self.finish()

    def test_all_nodes_in_each_step_of_a_checkpoint(self):
        def checkpoint(node):
            try:
                node.http("POST", f"/v1/databases/{self.led}/checkpoint", f"Bearer {node.token}")
            except OSError:
                pass

        for name in ("pages", "map-*", "root"):
            files = f"db{self.led}/{name}"
            self.load.excuse(*self.cluster.nodes)
            before = {disk: disk.count("hang_sync", files) for disk in self.disks}
            with proofs.any_of():
                for disk in self.disks:
                    disk.lie("hang_sync", files)
            threading.Thread(target=checkpoint, args=(self.victim,), daemon=True).start()
            held = lambda: any(disk.count("hang_sync", files) > n for disk, n in before.items())
            wait_until(held, f"a sync of {files}")
            self.blackout(stall_seconds=0.3)
            self.start_nodes(*self.cluster.nodes)
            self.recover()
        self.assertGreater(sum(disk.count("power_loss", "db*/pages") for disk in self.disks), 0)
        self.finish()

    def test_all_nodes_while_one_disk_ignores_syncs(self):
        for survivors in ("none", "random", "random"):
            self.lie("ignore_sync")
            self.await_hits("ignore_sync", "db*/root", 3, self.cluster.checkpoint)
            self.run_load(1)
            self.blackout(survivors=survivors)
            self.heal()
            self.start_nodes(*self.cluster.nodes)
            self.recover()
            self.take_roles()
        self.assertGreater(self.disk.count("power_loss", "db*/root"), 0)
        self.finish()

    def test_all_nodes_and_one_disk_comes_back_empty(self):
        for node in self.cluster.nodes:
            self.blackout(stall_seconds=0.3)
            self.disks[node].replace()
            self.start_nodes(*self.cluster.nodes)
            self.recover()
        self.assert_logs_lost_writes()
        self.finish()

    def interrupt_new_disk(self, files):
        """Starts the victim on an empty disk, and cuts its power in its first sync of the files."""
        self.cut_power(self.victim)
        self.disk.replace()
        before = self.disk.count("hang_sync", files)
        self.lie("hang_sync", files)
        # It may not get far enough to answer, which `start` would wait for.
        with open(self.victim.log, "ab") as log:
            process = subprocess.Popen(self.victim.entry["command"], stdout=log, stderr=log)
        self.victim.process, self.victim.pid = process, process.pid
        self.disk.await_count("hang_sync", before + 1, files)
        return self.cut_power(self.victim)

    def test_a_node_while_it_writes_the_first_file_of_a_new_disk(self):
        def leaves(wanted):
            self.interrupt_new_disk("*")
            files = filter(Path.is_file, self.disk.backing.iterdir())
            return any(set(file.read_bytes()) == wanted for file in files)

        for what, wanted in (("an empty file", set()), ("a file of zeros", {0})):
            wait_until(lambda: leaves(wanted), what, seconds=300)
            self.start_nodes(self.victim)
            self.recover()
        self.finish()

    def test_a_node_while_it_seeds_a_new_disk(self):
        self.wrap_log()
        for name in ("root", "log", "pages", "map-*"):
            self.interrupt_new_disk(f"db{self.led}/{name}")
            self.start_nodes(self.victim)
            self.recover()
        self.finish()

    def test_all_nodes_and_one_disk_is_gone_for_good(self):
        """Nobody is trusted, so by I7 the databases wait until the node has a new disk."""
        self.blackout(stall_seconds=0.3)
        self.start_nodes(*self.others)

        states = lambda: {database["state"] for database in self.cluster.databases().values()}
        wait_until(lambda: "waiting" in states(), self.cluster.summary)
        # A copy that had been dropped from the ackers is not waited for: the checker judges that.
        self.served_by(*self.others)
        self.assertEqual(self.cluster.databases()[self.led]["state"], "waiting")
        self.disk.replace()
        self.start_nodes(self.victim)
        self.finish()

    def test_a_node_that_died_long_before_is_not_waited_for(self):
        self.cut_power(self.victim)
        # "Within seconds" it is dropped from the ackers, which the status does not show.
        self.run_load(10)
        self.cut_power(*self.others, stall_seconds=0.3)
        self.start_nodes(*self.others)
        self.run_load(1)
        self.assertTrue(all(in_parallel(self.load.read_mailbox, self.load.cool)))
        self.disk.replace()
        self.start_nodes(self.victim)
        self.assert_logs_lost_writes()
        self.finish()


class AtRest(ClusterCase):
    """Repair would hide a missing sync from clients. So this asks the disks what they lost."""

    def test_after_a_checkpoint_every_write_and_every_name_is_durable(self):
        disks = Disks(self, self.new_cluster(databases=1, users=1))
        self.cluster.start()

        def last_changes():
            return {path: path.stat().st_mtime_ns for d in disks for path in d.backing.rglob("*")}

        def is_at_rest():
            before = last_changes()
            time.sleep(1)
            return last_changes() == before

        # First with new files, and then with files that an earlier process made.
        for turn in range(2):
            self.cluster.wait_healthy()
            self.cluster.living().lmtp().deliver(address(0), mail.message(f"mail-{turn}", 100_000))
            self.cluster.checkpoint()
            wait_until(is_at_rest, "the nodes to stop writing")
            before = {disk: Counter(disk.ledger().get("power_loss")) for disk in disks}
            # An empty file only reserves space, and reads the same as one that is absent.
            empty = {path for path in last_changes() if path.is_file() and not path.stat().st_size}
            disks.cut_power(*self.cluster.nodes, survivors="none", stall_seconds=0)
            for disk in disks:
                lost = Counter(disk.ledger().get("power_loss")) - before[disk]
                self.assertEqual([name for name in lost if disk.backing / name not in empty], [])
            in_parallel(lambda node: node.start(), self.cluster.nodes)

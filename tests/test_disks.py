"""Nodes return on an old or an empty disk under load, with each coordinator."""

import random
import re
import time

from harness.case import FaultCase
from harness.cluster import Node
from harness.disk import LOG_BYTES
from harness.history import OK, Exchange, Save
from harness.system import wait_until


class Disks:
    def take_old_disk(self, victim):
        """Copies the victim's disk, and then lets it lead some databases and follow others."""
        led = self.strike(victim, victim.kill)
        disk = victim.copy_disk(self.folder / "old-disk")
        copied = time.monotonic()
        victim.start()
        self.recover()
        self.make_active(victim, led)
        self.run_load(2)
        newer = self.load.acknowledged(copied, Save)
        self.assertEqual({save.user for save in newer}, set(self.load.users.values()))
        print(f"the old disk lacks at least {len(newer)} acknowledged messages")
        return disk

    def wrap_log(self):
        """Sends one database more than twice what its log holds."""
        client = self.load.client(self.load.users[0], self.cluster.living())
        for _ in range(2 * LOG_BYTES // 4_000_000 + 2):
            client.deliver(4_000_000)
        client.close()
        sizes = [path.stat().st_size for path in self.cluster.living().files("log").values()]
        self.assertLess(max(sizes), 1.1 * LOG_BYTES)

    def restart_on(self, victim, disk):
        """Comes back at once, to race the failover."""
        before, led = self.cluster.databases(), self.cluster.active_on(victim)
        self.assertTrue(led)
        self.load.excuse(victim)
        self.note(f"restart of node {victim.id} on {disk or 'an empty disk'}")
        victim.kill()
        victim.replace_disk(disk)
        victim.start()
        self.recover()
        for id in led:
            self.assertGreater(self.cluster.databases()[id]["epoch"], before[id]["epoch"])

    def test_restart_on_an_old_disk(self):
        victim = self.busiest_node()
        self.restart_on(victim, self.take_old_disk(victim))
        self.check_history(served_by=victim)

    def test_restart_on_an_empty_disk(self):
        victim = self.busiest_node()
        self.restart_on(victim, None)
        self.check_history(served_by=victim)

    def test_empty_disk_is_seeded_after_the_log_has_wrapped(self):
        victim = self.busiest_node()
        self.wrap_log()
        self.restart_on(victim, None)
        self.check_history(served_by=victim)

    def test_copy_that_was_down_while_the_log_wrapped_catches_up(self):
        victim = self.busiest_node()
        self.strike(victim, victim.kill)
        self.wrap_log()
        victim.start()
        self.check_history(served_by=victim)

    def test_overlapping_faults_while_one_disk_goes_back(self):
        dice = random.Random(1)
        nodes = self.cluster.nodes
        for turn in range(6):
            self.load.excuse(*nodes)
            # One liar at a time is what the design promises to survive.
            liar = dice.choice(nodes)
            liar.kill()
            disk = liar.copy_disk(self.folder / "old-disk") if turn % 2 else None
            liar.start()
            self.run_load(0.5)
            liar.kill()
            liar.replace_disk(disk)
            self.note(f"restart of node {liar.id} on {disk or 'an empty disk'}")
            liar.start()
            for _ in range(4):
                victims = dice.sample(nodes, dice.randint(1, 2))
                fault, cure = dice.choice([(Node.kill, Node.start), (Node.pause, Node.resume)])
                for step, seconds in ((fault, 1.5), (cure, 0.3)):
                    for victim in victims:
                        self.note(f"{step.__name__} of node {victim.id}")
                        step(victim)
                    time.sleep(dice.uniform(0, seconds))
            self.recover()
        self.check_history()

    def test_old_disk_and_stale_copy_wait_for_the_dead_third(self):
        self.wait_for_the_third(stale_is_killed=True)

    def test_old_disk_and_stale_copy_that_never_restarted_wait_for_the_dead_third(self):
        self.wait_for_the_third(stale_is_killed=False)

    def wait_for_the_third(self, stale_is_killed):
        """Two of three are up, and neither has the newest mail: a majority vote would lose it."""
        old = self.busiest_node()
        stale, third = self.cluster.others(old)
        disk = self.take_old_disk(old)
        self.strike(stale, stale.kill if stale_is_killed else stale.pause)
        self.run_load(1)

        self.load.excuse(old, third)
        self.note(f"kill of nodes {old.id} and {third.id}")
        third.kill()
        old.kill()
        since = time.monotonic()
        old.replace_disk(disk)
        old.start()
        if stale_is_killed:
            stale.start()
        else:
            stale.resume()

        def waiting():
            databases = self.cluster.databases().values()
            return all(d["state"] == "waiting" and d["active"] is None for d in databases)

        wait_until(waiting, lambda: f"every database to wait:\n{self.cluster.summary()}", 20)
        attempts = []
        for user in self.load.users.values():
            for node in (old, stale):
                attempts.append(self.load.spawn(self.load.client(user, node).deliver))
                attempts.append(self.load.spawn(self.read, self.load.client(user, node)))
        for attempt in attempts:
            attempt.join()
        self.assertTrue(waiting(), self.cluster.summary())
        served = [e for e in self.load.history if e.start > since and e.outcome == OK]
        self.assertEqual([entry for entry in served if type(entry) is not Exchange], [])

        status = self.cluster.command("status").stdout
        awaited = re.findall(r"(?i)wait\w* for (.*)", status)
        with self.subTest("status names the node"):
            self.assertEqual(len(awaited), len(self.load.users), status)
            for names in awaited:
                self.assertRegex(names, rf"\b{third.id}\b", status)

        third.start()
        self.check_history(served_by=old)

    def read(self, client):
        client.log_in()
        client.list()


class BuiltIn(Disks, FaultCase):
    pass


class WithEtcd(Disks, FaultCase):
    uses_etcd = True

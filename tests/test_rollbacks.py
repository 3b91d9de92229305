"""Several disks go back together: more than the design survives for certain, but it must notice."""

import time

from harness.case import FaultCase
from harness.history import Change, Read
from harness.system import wait_until

# Nodes note their commit positions "every few seconds".
NOTING_SECONDS = 10


class Rollbacks(FaultCase):
    uses_etcd = True

    def copy_disks(self, nodes, name):
        (self.folder / "old-disk").mkdir(exist_ok=True)
        return {node: node.copy_disk(self.folder / f"old-disk/{name}{node.id}") for node in nodes}

    def kill_all(self):
        self.load.excuse(*self.cluster.nodes)
        for node in self.cluster.nodes:
            node.kill()

    def go_back(self, liars):
        """Ends with all nodes dead and the liars on old disks. Returns their current ones."""
        self.kill_all()
        old = self.copy_disks(liars, "old")
        for node in self.cluster.nodes:
            node.start()
        self.recover()
        # An active has every commit. A passive may lack the last ones.
        self.make_active(self.cluster.nodes[-1], self.load.users)
        self.run_load(NOTING_SECONDS)
        self.kill_all()
        current = self.copy_disks(liars, "current")
        for node in liars:
            node.replace_disk(old[node])
        return current

    def assert_waits_with(self, nodes):
        since = time.monotonic()
        for node in nodes:
            node.start()
        states = lambda: {database["state"] for database in self.cluster.databases().values()}
        wait_until(lambda: states() == {"waiting"}, self.cluster.summary)
        # Longer than a candidate gives the third copy to answer.
        time.sleep(8)
        self.assertEqual(states(), {"waiting"})
        self.assertEqual(self.load.acknowledged(since, (Change, Read)), [])

    def test_two_old_disks_wait_for_the_third_and_then_lose_nothing(self):
        *liars, honest = self.cluster.nodes
        self.go_back(liars)
        self.assert_waits_with(liars)
        honest.start()
        self.check_history(served_by=liars[0])

    def test_three_old_disks_wait_until_the_right_ones_are_back(self):
        current = self.go_back(self.cluster.nodes)
        self.assert_waits_with(self.cluster.nodes)
        self.assertIn("lost committed log", self.cluster.command("status").stdout)
        for node in self.cluster.nodes[1:]:
            node.kill()
        for node in self.cluster.nodes[1:]:
            node.replace_disk(current[node])
            node.start()
        self.check_history(served_by=self.cluster.nodes[0])

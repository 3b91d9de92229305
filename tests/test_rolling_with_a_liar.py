"""A cluster rolls from the older build to this one under load, while one of its disks lies."""

import signal

from harness.case import FaultCase
from harness.cluster import CANDOR
from harness.load import Load
from harness.system import wait_until
from test_upgrades import OLDER, Steps, has_level, start_as

LIES = {"drop": 0.05, "misdirect": 0.01, "tear": 0.01, "flip-bit": 0.01}


class RollingWithALiar(Steps, FaultCase):
    uses_etcd = True

    def prepare(self):
        self.start_older(nodes=4, databases=3, cache_mib=4, faulty_disks=True)
        self.liar = self.cluster.nodes[1]
        return Load(self.cluster)

    def serve_beside_lies(self):
        """Until the disk has lied anew, and every database has saved mail since. The disk goes on lying."""

        def lies():
            return sum(self.liar.ledger()["effective"][kind] for kind in LIES)

        def has_lied():
            self.cluster.checkpoint()
            return lies() > before

        before = lies()
        self.liar.fault("rates", rates=LIES, files=["pages"])
        wait_until(has_lied, "the disk to lie")
        self.run_load(0.5)

    def roll(self, node, build):
        """The node then leads every database of which it has a copy, unless its disk lies."""
        self.await_safe_to_stop(node)
        self.load.excuse(node)
        self.note(f"node {node.id} gets {build}")
        node.signal(signal.SIGTERM)
        node.await_death()
        start_as(build, node)
        self.recover()
        if node is not self.liar:
            self.make_active(node, node.copies())
        self.serve_beside_lies()

    def test_nothing_is_lost_or_wrong_forward_one_step_back_and_after_the_finish(self):
        first, liar, third, last = self.cluster.nodes
        self.serve_beside_lies()
        for node in (first, liar, third, last):
            self.roll(node, CANDOR)

        # It takes back a folder that this build has written, as an active and as a passive.
        self.roll(third, OLDER)
        self.assertTrue(has_level(third.data, self.old_level))
        self.assert_finish_is_refused(f"nodes [{third.id}] run an older release")
        self.roll(third, CANDOR)

        self.finish()
        self.serve_beside_lies()
        self.load.excuse(third)
        third.kill()
        self.run_load(0.5)
        third.start()
        self.recover()

        liar.fault("clear")
        for database in self.load.users:
            self.assertEqual(self.cluster.verify(database)["unrepairable"], 0)
        self.assertGreater(liar.count("pages_repaired"), 0)
        self.check_history()

"""Until `upgrade finish`, both builds save and honour commit positions alike. Then stand-ins take over."""

import contextlib

from harness import mail
from harness.case import ClusterCase
from harness.cluster import CANDOR, address
from harness.system import in_parallel, wait_until
from test_moves import Moves
from test_two_liars import record
from test_upgrades import Steps


class BeforeFinish(Steps, Moves, ClusterCase):
    uses_etcd = True

    def prepare(self, nodes):
        self.start_older(nodes=nodes, databases=1, users=1, cache_mib=4, faulty_disks=True)

    def deliver(self):
        with contextlib.closing(self.active().lmtp()) as lmtp:
            lmtp.deliver(address(0), mail.message("precious", 60_000))

    def assert_three_forgetful_disks_are_noticed(self):
        """Only `commits-a` and `commits-b` lie outside the fault injector."""
        self.cluster.wait_healthy()
        wait_until(lambda: len(record(self.etcd)["ackers"]) == 2, "both ackers")
        self.etcd.kill()
        for node in self.cluster.nodes:
            node.fault("start-cache-fault")
        self.deliver()
        for step in ("pause", "kill"):
            for node in self.cluster.nodes:
                getattr(node, step)()
        self.etcd.start()
        in_parallel(lambda node: node.start(), self.cluster.nodes)
        wait_until(lambda: "lost committed log" in str(self.cluster.databases()[0].get("reason")), self.cluster.summary)

    def test_the_new_build_has_positions_saved_and_asks_for_them(self):
        self.prepare(3)
        self.replace(self.cluster.nodes, CANDOR)
        self.assert_three_forgetful_disks_are_noticed()

    def test_a_new_active_has_them_saved_by_an_older_node(self):
        self.prepare(3)
        node = self.passives()[0]
        self.replace([node], CANDOR)
        self.cluster.switch_over(0, node)
        self.assert_three_forgetful_disks_are_noticed()

    def test_stand_ins_are_named_and_used_only_after_the_finish(self):
        self.prepare(4)
        self.replace(self.cluster.nodes, CANDOR)
        [spare] = self.strangers()

        def deliver_past_a_frozen_passive():
            passive = self.passives()[0]
            passive.pause()
            with contextlib.closing(active.lmtp()) as lmtp:
                lmtp.deliver(address(0), mail.message("precious", 60_000))
            has_files = (spare.data / "stand-in").exists()
            passive.resume()
            self.cluster.wait_healthy()
            return has_files

        active = self.active()
        self.assertFalse(deliver_past_a_frozen_passive())
        self.assertNotIn("stand_ins", record(self.etcd))
        self.finish()
        wait_until(lambda: record(self.etcd).get("stand_ins") == [spare.id], "the stand-in")
        active = self.active()
        self.assertTrue(deliver_past_a_frozen_passive())

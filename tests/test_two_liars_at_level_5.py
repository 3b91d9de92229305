"""Until `upgrade finish`, a third party saves only each commit's position, so a loss makes the database wait."""

import contextlib
import time

from harness import mail
from harness.case import ClusterCase
from harness.cluster import CANDOR, address
from harness.system import in_parallel, wait_until
from test_clones import linked
from test_moves import Moves
from test_two_liars import record
from test_upgrades import Steps


class SavedPositions(Steps, Moves, ClusterCase):
    uses_etcd = True

    def start_at_level_5(self, nodes):
        self.start_older(nodes=nodes, databases=1, users=1, cache_mib=4, faulty_disks=True)
        self.replace(self.cluster.nodes, CANDOR)
        wait_until(lambda: all(len(linked(it)) == nodes for it in self.cluster.nodes), "all links")
        self.assertEqual(self.upgrade()["level"], 5)

    def drop(self, third, acker):
        third.kill()
        wait_until(lambda: record(self.etcd)["ackers"] == [acker.id], "the ackers")

    def forget_mail_and_crash(self, liars, through):
        """While etcd is down."""
        self.etcd.kill()
        for node in liars:
            node.fault("start-cache-fault")
        with contextlib.closing(through.lmtp()) as lmtp:
            lmtp.deliver(address(0), mail.message("precious", 60_000))
        living = [node for node in self.cluster.nodes if node.up]
        for step in ("pause", "kill"):
            for node in living:
                getattr(node, step)()
        self.etcd.start()

    def start_nodes(self, nodes):
        in_parallel(lambda node: node.start(), nodes)

    def await_reason(self, words):
        wait_until(lambda: words in str(self.cluster.databases()[0].get("reason")), self.cluster.summary)

    def test_a_third_node_that_crashes_too_still_knows_of_mail_that_its_copy_lacks(self):
        self.start_at_level_5(nodes=3)
        self.forget_mail_and_crash(self.cluster.nodes, through=self.active())
        self.start_nodes(self.cluster.nodes)
        self.await_reason("lost committed log")
        # Longer than a candidate gives the third copy to answer.
        time.sleep(3)
        self.assertEqual(self.cluster.databases()[0]["state"], "waiting")

    def test_without_etcd_and_the_third_copy_a_node_without_a_copy_saves_the_position(self):
        self.start_at_level_5(nodes=5)
        active, (acker, third) = self.active(), self.passives()
        self.drop(third, acker)
        self.forget_mail_and_crash([active, acker], through=active)
        self.start_nodes(self.cluster.nodes[3:])
        self.start_nodes(self.cluster.nodes[:3])
        self.await_reason("lost committed log")

    def test_stand_ins_save_the_position_for_a_dead_third_copy_and_are_waited_for(self):
        self.start_at_level_5(nodes=9)
        leaving, acker, third, _, _, *stand_ins, active = self.cluster.nodes
        self.begin(leaving, active)
        self.await_move(leaving, active)
        self.cluster.wait_healthy()
        self.cluster.switch_over(0, active)
        self.cluster.wait_healthy()
        self.drop(third, acker)
        self.forget_mail_and_crash([active, acker], through=leaving)
        self.start_nodes([it for it in self.cluster.others(third) if it not in stand_ins])
        self.await_reason("only these nodes can tell")
        self.start_nodes(stand_ins[:2])
        self.await_reason("lost committed log")

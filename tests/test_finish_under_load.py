"""`upgrade finish` runs while clients are at work and nodes fail."""

from harness.case import FaultCase
from harness.cluster import CANDOR, Node
from harness.load import Load
from harness.system import in_parallel, wait_until
from test_two_liars import record
from test_upgrades import Steps


class FinishUnderLoad(Steps, FaultCase):
    uses_etcd = True

    def prepare(self):
        self.start_older(nodes=5, databases=1, cache_mib=8, faulty_disks=True)
        self.replace(self.cluster.nodes, CANDOR)
        return Load(self.cluster)

    def test_a_passive_dies_in_the_finish_and_two_disks_forget_what_follows(self):
        nodes, before = self.cluster.nodes, record(self.etcd)
        active = self.cluster.node(before["active"])
        acker, third = map(self.cluster.node, before["ackers"])
        self.load.excuse(*nodes)
        wait_until(lambda: self.cluster.command("upgrade finish").returncode == 0, self.upgrade)
        third.kill()

        def has_stand_ins_and_one_acker():
            now = record(self.etcd)
            return now.get("stand_ins") and now["ackers"] == [acker.id]

        wait_until(has_stand_ins_and_one_acker, lambda: record(self.etcd))
        self.etcd.kill()
        for node in (active, acker):
            node.fault("start-cache-fault")
        self.run_load(1)
        for step in (Node.pause, Node.kill):
            in_parallel(step, self.cluster.others(third))
        in_parallel(Node.forget_saved_commits, (active, acker))
        self.etcd.start()
        in_parallel(Node.start, nodes)
        self.recover()
        self.assertGreater(record(self.etcd).get("skips", 0), before.get("skips", 0))
        self.check_history()

"""A rolling upgrade of nodes with several disks."""

from harness.case import FaultCase
from harness.cluster import CANDOR
from harness.load import Load
from test_several_disks import Orders, disks_of, homes
from test_upgrades import OLDER, Steps


class Rolling(Orders, Steps, FaultCase):
    uses_etcd = True

    def prepare(self):
        self.start_older(disks=3, databases=3, cache_mib=8)
        return Load(self.cluster)

    def test_each_build_finds_the_copies_where_the_other_has_put_them(self):
        first, second, _ = nodes = self.cluster.nodes

        def roll(some, build):
            for node in some:
                before = homes(node)
                self.load.excuse(node)
                self.replace([node], build)
                self.recover()
                self.assertEqual(homes(node), before)

        self.accepted("retire", first, 1, "--wait")
        roll(nodes, CANDOR)
        self.accepted("retire", second, 2, "--wait")
        roll([second], OLDER)
        roll([second], CANDOR)
        self.finish()
        self.assertEqual([disks_of(first)[1]["state"], disks_of(second)[2]["state"]], ["retired"] * 2)
        self.check_history()

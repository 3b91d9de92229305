"""A disk lies about a node's own small files: its votes, placements, list of disks and of members."""

from harness.case import FaultCase
from harness.fleet import Fleet
from harness.fuse import Disks
from harness.load import Load
from harness.system import wait_until
from test_several_disks import Orders

SMALL_FILES = ("memory-*", "placements/*", "disks-*", ".tmp*", "members")


class SmallFiles(Orders, Fleet, FaultCase):
    def prepare(self):
        self.disks = Disks(self, self.new_cluster(nodes=4, disks=2, databases=2, cache_mib=8))
        self.cluster.start()
        self.cluster.wait_healthy()
        return Load(self.cluster)

    def restart(self, node):
        self.load.excuse(node)
        self.disks.cut_power(node)
        self.disks[node].heal()
        node.start()
        self.recover()

    def test_no_mail_depends_on_one_nodes_small_files(self):
        node = self.cluster.node(self.cluster.databases()[0]["active"])
        disk = self.disks[node]
        for files in SMALL_FILES:
            disk.lie("drop", files)
        self.accepted("retire", node, 1, "--wait")
        leaver = next(it for it in self.placement()[0] if it != node.id)
        self.succeed("node drain", leaver, "--wait")
        for files in ("memory-*", "placements/*", "members"):
            disk.await_count("drop", files=files)
        self.assertGreater(disk.count("drop", "disks-*") + disk.count("drop", ".tmp*"), 0)
        self.restart(node)

        wait_until(lambda: b"checksum" in (node.data / "members").read_bytes(), "the members to be saved again")
        for files in (*SMALL_FILES, "layout"):
            disk.rot(files)
        self.restart(node)
        self.check_history(served_by=node)

"""The mail lies on `disk1`, and `data_dir` on a small disk of its own."""

import contextlib
import shutil

from harness import mail, small_disks
from harness.case import ClusterCase
from harness.cluster import address
from harness.system import wait_until

ALARM = "the disk of its data_dir is nearly full"


class SmallDataFolders(ClusterCase):
    uses_etcd = True

    def test_mail_does_not_fill_one_and_the_status_says_if_something_else_does(self):
        cluster = self.new_cluster(databases=1, users=1)
        small_disks.mount(self, cluster, [24] * 3)
        for id in (1, 2, 3):
            (self.folder / f"mail{id}").mkdir()
            (cluster.dir / f"node{id}/data/disk1").symlink_to(self.folder / f"mail{id}")
        cluster.start()
        cluster.wait_healthy()
        with contextlib.closing(cluster.living().lmtp()) as lmtp:
            for number in range(30):
                lmtp.deliver(address(0), mail.message(number, 1_000_000))
        for node in cluster.nodes:
            self.assertGreater(shutil.disk_usage(node.data).free, 4 << 20)

        def status():
            return cluster.command("status").stdout

        self.assertNotIn(ALARM, status())
        filler = small_disks.fill(cluster.node(2))
        wait_until(lambda: f"node 2: {ALARM}" in status(), status)
        filler.unlink()
        wait_until(lambda: ALARM not in status(), status)

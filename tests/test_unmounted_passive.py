"""Two disks forget a message in a power cut, and the node of the third starts before its disk is mounted."""

import shutil
import unittest

from harness.cluster import Node, kill_together
from harness.system import in_parallel
from test_two_disks import PRECIOUS, TwoDisksCase


class UnmountedPassive(TwoDisksCase):
    @unittest.expectedFailure
    def test_the_message_is_served_or_set_aside_once_the_disk_is_back(self):
        self.prepare(3)
        # So no note tells of the message.
        self.etcd.kill()
        self.lie()
        self.deliver()
        kill_together(self.cluster.nodes)
        for node in (self.holder, self.acker):
            node.forget_saved_commits()
        disk = self.third.data.rename(self.folder / "unmounted")
        self.third.data.mkdir()
        self.etcd.start()
        in_parallel(Node.start, self.cluster.nodes)
        self.cluster.wait_healthy()
        self.third.kill()
        shutil.rmtree(self.third.data)
        disk.rename(self.third.data)
        self.third.start()
        self.cluster.wait_healthy()
        self.assertTrue(PRECIOUS in self.inbox() or list(self.third.data.glob("set-aside/*")), "the message is gone")

"""Deleting on full disks after a restore, which may have undone a hold."""

import os
import shutil
import unittest

from harness import small_disks
from harness.accounts import AccountSteps
from harness.archive import ArchiveCase
from harness.cluster import address
from harness.system import wait_until
from test_space import delivery_code

USER, HELD = address(0), address(1)
DISK_MIB = 160


@unittest.skipUnless(os.geteuid() == 0, "small disks need root")
class DeletingInDoubt(AccountSteps, ArchiveCase):
    def restore_fill_and_delete(self) -> None:
        self.flush()
        self.cluster.stop()
        self.cluster = self.restore("new")
        self.cluster.stop()
        aside = {node: node.data.rename(self.folder / f"aside{node.id}") for node in self.cluster.nodes}
        small_disks.mount(self, self.cluster, [DISK_MIB] * 3)
        for node, files in aside.items():
            small_disks.run("cp", "-aT", files, node.data)
            shutil.rmtree(files)
        self.cluster.start()
        self.cluster.wait_healthy()
        for size in (2_000_000, 100_000, 5_000):
            while delivery_code(self.cluster.living(), USER, size) == 250:
                pass
        for node in self.cluster.nodes:
            small_disks.fill(node)
        session = self.cluster.living().imap(USER)
        session.ok("SELECT INBOX")
        session.ok(r"STORE 1:* +FLAGS.SILENT (\Deleted)")
        session.ok("EXPUNGE")
        self.assertEqual(session.status("INBOX")["MESSAGES"], 0)

    def test_it_goes_on_though_a_hold_may_have_been_undone(self) -> None:
        self.start(databases=1, users=2)
        self.order("hold place", HELD)
        self.restore_fill_and_delete()

    def test_it_frees_room_in_a_cluster_that_never_had_a_hold(self) -> None:
        self.start(databases=1, users=2)
        self.restore_fill_and_delete()
        wait_until(lambda: delivery_code(self.cluster.living(), USER, 2_000_000) == 250, "room for new mail")

    def test_it_frees_room_in_a_cluster_that_has_had_a_hold_too(self) -> None:
        self.start(databases=1, users=2)
        self.order("hold place", HELD)
        self.restore_fill_and_delete()
        wait_until(lambda: delivery_code(self.cluster.living(), USER, 2_000_000) == 250, "room for new mail")

"""A drained node runs on a bare mount point, and its disk has the last good image of a page."""

import re

from harness.case import ClusterCase
from harness.cluster import CANDOR, Node
from harness.disk import PAGE_BYTES, Pages, holding
from harness.node_disks import NodeDisksCase, point
from harness.system import wait_until
from test_put_back import ANN, SetAsideCase
from test_upgrades import Steps


def assert_is_refused_for_another_folder(case: ClusterCase, node: int = 1) -> None:
    def is_refused_for_that() -> bool:
        removal = case.cluster.command("node remove", node, seconds=120)
        case.assertEqual(removal.returncode, 1, removal.stdout)
        return "may have had another data folder" in removal.stderr

    wait_until(is_refused_for_that, case.cluster.summary, pause=0.2)


class Removal(NodeDisksCase):
    def test_it_is_not_taken_for_a_node_without_old_copies(self) -> None:
        self.new_cluster(nodes=4, databases=1, users=1, cache_mib=4, faulty_disks=True)
        self.start_with_mail()
        wait_until(lambda: self.deliver(0, 200_000), "a long message")
        self.assert_copies_identical()
        pages = sorted(holding(Pages(self.node, 0).all(), self.saved[0][-1:]))
        self.node.kill()
        self.cluster.command("node drain", 1, "--wait", seconds=120).check_returncode()
        self.node.data.rename(self.folder / "old-disk")
        self.node.start()

        def reports_no_old_copy() -> bool:
            reports = [node.status()["nodes"][0] for node in self.cluster.nodes]
            return all(it["up"] and not it["old_copies"] for it in reports)

        wait_until(reports_no_old_copy, self.describe, 120, pause=0.2)
        others = self.cluster.others(self.node)
        for node in others:
            node.set_repair(log_rebuilds=False, scrub_mib_per_second=0)
            node.fault("drop-page-cache")
        for node in others:
            Pages(node, 0).put({pages[len(pages) // 2]: bytes(PAGE_BYTES)})
        removal = self.cluster.command("node remove", 1, seconds=120)
        self.assertEqual(removal.returncode, 1, removal.stdout)
        self.assertIn("may have an old copy", removal.stderr)

    def test_nor_for_one_that_has_set_nothing_aside(self) -> None:
        self.new_cluster(nodes=4, databases=1, users=1)
        self.start_with_mail()
        self.cluster.command("node drain", 1, "--wait").check_returncode()
        entry = self.node.data / "set-aside/db0-20270101T000000.000Z-diverged"
        entry.mkdir(parents=True)
        for flags in ([], ["--abandon-unsearched-disks"]):
            self.assertIn(str(entry), self.cluster.command("node remove", 1, *flags, seconds=120).stderr)
        self.node.kill()
        self.assertIn("node 1 may have mail in set-aside", self.cluster.command("node remove", 1, seconds=120).stderr)
        self.node.data.rename(self.folder / "old-disk")
        self.node.start()
        assert_is_refused_for_another_folder(self)
        self.cluster.command("node remove", 1, "--abandon-old-copies").check_returncode()

    def test_nor_is_one_of_its_disks_passed_over_while_that_is_away(self) -> None:
        self.new_cluster(nodes=4, databases=1, users=1)
        disk, _ = self.mount("disk1"), self.mount("disk2")
        self.start_with_mail()
        self.cluster.command("node drain", 1, "--wait").check_returncode()
        self.unmount("disk1")
        self.await_fault(1)
        # So neither the node nor the coordinator has heard of it.
        entry = "set-aside/db0-20270101T000000.000Z-diverged"
        (disk.mount_point / entry).mkdir(parents=True)
        removal = self.cluster.command("node remove", 1, seconds=120)
        self.assertEqual(removal.returncode, 1, removal.stdout)
        self.assertIn("disk 1 of node 1 cannot be searched", removal.stderr)
        point(self.node.data / "disk1", disk.mount_point)
        wait_until(lambda: entry in self.cluster.command("status").stdout, self.describe, pause=0.2)
        self.unmount("disk1")
        self.cluster.command("node remove", 1, "--abandon-old-copies").check_returncode()

    def test_nor_is_a_retired_one_until_an_operator_has_called_it_gone(self) -> None:
        self.new_cluster(nodes=4, databases=1, users=1)
        _, _ = self.mount("disk1"), self.mount("disk2")
        self.start_with_mail()
        self.order("retire", 2, "--wait")
        self.cluster.command("node drain", 1, "--wait").check_returncode()
        self.unmount("disk2")
        self.await_fault(2)
        self.assertIn("disk 2 of node 1 cannot be searched", self.cluster.command("node remove", 1, seconds=120).stderr)
        self.order("forget", 2)
        self.cluster.command("node remove", 1, seconds=120).check_returncode()

    def test_a_bare_mount_point_that_has_since_held_a_copy_proves_nothing_either(self) -> None:
        self.new_cluster(nodes=4, databases=1, users=1)
        self.start_with_mail()
        self.node.kill()
        self.node.data.rename(self.folder / "old-disk")
        self.node.start()
        self.cluster.wait_healthy()
        self.cluster.command("node drain", 1, "--wait").check_returncode()
        assert_is_refused_for_another_folder(self)
        self.cluster.command("node remove", 1, "--abandon-unsearched-disks", seconds=120).check_returncode()


class ForgottenNote(SetAsideCase):
    uses_etcd = True

    def assert_needs_consent(self, is_wiped: bool) -> None:
        self.start(nodes=4, databases=1, users=1).wait_healthy()
        backup = self.etcd.back_up()
        node = self.lose_and_force(lambda: self.deliver(ANN, "given up"))
        self.succeed("node drain", node.id, "--wait")
        node.kill()
        if is_wiped:
            self.etcd.wipe()
        else:
            self.etcd.restore(backup)

        def is_refused_for_that() -> bool:
            removal = self.cluster.command("node remove", node.id, seconds=120)
            self.assertEqual(removal.returncode, 1, removal.stdout)
            return "may have mail in set-aside" in removal.stderr

        wait_until(is_refused_for_that, self.cluster.summary, 120, pause=0.5)
        abandon = ("node remove", node.id, "--abandon-old-copies")
        wait_until(lambda: self.cluster.command(*abandon).returncode == 0, "the removal", 120, pause=0.5)

    def test_a_silent_node_is_not_removed_unasked_after_a_forcing_and_a_wipe_of_etcd(self) -> None:
        self.assert_needs_consent(is_wiped=True)

    def test_nor_after_a_restore_of_etcd(self) -> None:
        self.assert_needs_consent(is_wiped=False)


class UnnotedEntry(NodeDisksCase):
    """A node dies just after it has set something aside, and starts again on a bare mount point."""

    uses_etcd = True

    def test_the_removal_is_refused_though_the_coordinator_has_no_note(self) -> None:
        self.new_cluster(nodes=4, databases=1, users=1)
        self.start_with_mail()
        self.cluster.command("node drain", 1, "--wait").check_returncode()
        self.node.kill()
        (self.node.data / "set-aside/db0-20270101T000000.000Z-diverged").mkdir(parents=True)
        self.node.data.rename(self.folder / "old-disk")
        self.etcd.wipe()
        self.node.start()
        assert_is_refused_for_another_folder(self)


class UnwatchedChange(Steps, SetAsideCase):
    """A node's earlier folder has mail in set-aside, and the coordinator cannot tell that it had one."""

    uses_etcd = True

    def set_aside_and_change_folder(self) -> Node:
        node = self.lose_and_force(lambda: self.deliver(ANN, "given up"))
        node.kill()
        return self.change_folder(node)

    def change_folder(self, node: Node) -> Node:
        node.data.rename(self.folder / "old-disk")
        node.start()
        self.cluster.wait_healthy()
        self.succeed("node drain", node.id, "--wait")
        return node

    def assert_needs_consent(self, node: Node) -> None:
        assert_is_refused_for_another_folder(self, node.id)

        def is_removed() -> bool:
            removal = self.cluster.command("node remove", node.id, "--abandon-unsearched-disks", seconds=120)
            # A wiped etcd has the database's first record, until its active puts the right one back.
            if not re.search("has copies of|has not been online since", removal.stderr):
                self.assertEqual(removal.returncode, 0, removal.stderr)
            return removal.returncode == 0

        wait_until(is_removed, self.cluster.summary, pause=0.2)

    def test_the_removal_is_refused_after_a_wipe_of_etcd(self) -> None:
        self.start(nodes=4, databases=1, users=1)
        node = self.set_aside_and_change_folder()
        self.etcd.wipe()
        self.assert_needs_consent(node)

    def test_the_removal_is_refused_if_the_earlier_release_saw_the_change(self) -> None:
        self.start_older(nodes=4, databases=1, users=1)
        node = self.set_aside_and_change_folder()
        self.replace(self.cluster.nodes, CANDOR)
        self.assert_needs_consent(node)

    def diverge_unforced_and_change_folder(self) -> Node:
        """The entry is made by hand, and no database has been forced."""
        self.cluster.wait_healthy()
        node = self.active()
        node.kill()
        (node.data / "set-aside/db0-20270101T000000.000Z-diverged").mkdir(parents=True)
        return self.change_folder(node)

    def test_a_wipe_of_etcd_is_reason_enough_without_a_forcing(self) -> None:
        self.start(nodes=4, databases=1, users=1)
        node = self.diverge_unforced_and_change_folder()
        self.etcd.wipe()
        self.assert_needs_consent(node)

    def test_so_is_a_run_of_the_earlier_release(self) -> None:
        self.start_older(nodes=4, databases=1, users=1)
        node = self.diverge_unforced_and_change_folder()
        self.replace(self.cluster.nodes, CANDOR)
        self.assert_needs_consent(node)

    def test_a_forcing_alone_is_no_reason_to_refuse(self) -> None:
        self.start(nodes=4, databases=1, users=1)
        node = self.lose_and_force(lambda: self.deliver(ANN, "given up"))
        self.succeed("node drain", node.id, "--wait")
        (node.data / "set-aside").rename(self.folder / "kept-elsewhere")
        wait_until(lambda: self.cluster.command("node remove", node.id).returncode == 0, "the removal", 120, pause=0.5)

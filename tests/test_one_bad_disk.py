"""One disk of several fails in a way that used to take more with it. `test_disk_fault_grid` has the plain cases."""

import signal
import time

from harness import small_disks
from harness.node_disks import NodeDisksCase, disk_reports, point
from harness.system import wait_until
from test_several_disks import DEAD, homes, set_rates


class Hung(NodeDisksCase):
    def setUp(self) -> None:
        super().setUp()
        self.new_cluster(disks=3, databases=3, users=16, cache_mib=8)
        self.disk = self.mount("disk3")
        self.start_with_mail()
        (self.stuck,) = disk_reports(self.node)[3]["databases"]

    def freeze(self) -> None:
        """Even looking up a name hangs from now on."""
        self.addCleanup(self.disk.process.send_signal, signal.SIGCONT)
        self.disk.process.send_signal(signal.SIGSTOP)

    def test_nothing_is_written_to_its_mount_point_if_it_is_unmounted_amid_a_look(self) -> None:
        self.freeze()
        wait_until(lambda: "disk 3: it does not answer" in self.node.logged(), "a look to hang")
        bare = self.unmount("disk3")
        self.disk.process.send_signal(signal.SIGCONT)
        self.node.await_logged("disk 3: .* is not the disk that was there before")
        self.assertEqual(list(bare.iterdir()), [])

    def test_the_node_starts_and_serves_from_its_other_disks(self) -> None:
        self.node.kill()
        self.freeze()
        self.node.start()
        spared = set(self.users) - {self.stuck}
        wait_until(lambda: all(self.node.copies()[it]["state"] == "healthy" for it in spared), self.describe)

    def test_it_can_be_replaced(self) -> None:
        self.keep_delivering()
        self.freeze()
        self.await_fault(3)
        self.mount("disk3")
        self.order("add", 3, "--replace")
        wait_until((self.node.data / f"disk3/db{self.stuck}/pages").exists, self.describe)
        self.cluster.wait_healthy()
        self.disk.process.send_signal(signal.SIGCONT)
        self.await_mail()
        self.assert_copies_identical()
        self.assert_has_all_mail()

    def test_orders_that_meet_it_hold_up_no_others(self) -> None:
        self.freeze()
        self.order("retire", 1)
        self.assertIn("does not answer", self.try_order("add", 3).stderr)
        self.order("retire", 3)
        wait_until(lambda: len(disk_reports(self.node)[2]["databases"]) == 3, self.describe)

    def test_its_retirement_ends_though_it_still_looks_up_names(self) -> None:
        self.keep_delivering()
        self.disk.lie("hang")
        self.await_fault(3)
        self.order("retire", 3)
        wait_until(lambda: disk_reports(self.node)[3]["state"] == "retired", self.describe)

    def test_a_copy_that_could_not_leave_it_opens_again_when_it_recovers(self) -> None:
        active, third = self.cluster.node(3), self.cluster.node(2)
        if self.stuck not in self.cluster.active_on(active):
            self.cluster.switch_over(self.stuck, active)
        self.cluster.wait_healthy()
        self.keep_delivering()
        self.disk.lie("hang")
        self.await_fault(3)
        before = self.node.copies()[self.stuck]["problem"]
        self.order("retire", 3)
        wait_until(lambda: self.node.copies()[self.stuck]["problem"] != before, self.describe)
        third.kill()
        # Closing is given 5 s, and the disk's next look 10 s.
        wait_until(lambda: "disk 3: it does not answer" in self.node.logged(), self.describe)
        self.disk.heal()
        self.await_mail()
        self.assert_has_all_mail()


class Dead(NodeDisksCase):
    def test_two_nodes_refill_their_copies_from_a_lone_active(self) -> None:
        self.new_cluster(disks=2, databases=1, users=1, faulty_disks=True, rebuild_after=3)
        self.start_with_mail()
        passives = [it for it in self.cluster.nodes if not self.cluster.active_on(it)]
        dead = [(node, homes(node)[0]) for node in passives]
        for node, disk in dead:
            set_rates(node, disk, DEAD)
        self.await_mail()
        wait_until(
            lambda: self.deliver(0) and all(homes(node)[0] != disk for node, disk in dead), self.describe, pause=0.3
        )
        self.assert_copies_identical()
        self.assert_has_all_mail()


class Rebuilt(NodeDisksCase):
    def test_copies_on_a_data_folder_that_takes_no_write_go_to_other_nodes(self) -> None:
        self.new_cluster(nodes=4, databases=4, users=24, rebuild_after=3)
        first = self.mount(is_linked=False)
        self.start_with_mail()
        self.mount("disk2", is_linked=False)
        self.order("add", 2, "--wait")
        spared = disk_reports(self.node)[2]["databases"]
        self.keep_delivering()
        first.lie("write_error")
        wait_until(lambda: sorted(self.node.copies()) == spared, self.describe, 120, pause=0.3)
        self.assert_has_all_mail()

    def test_a_copy_returns_to_its_old_files_if_it_cannot_open_on_its_new_disk(self) -> None:
        self.new_cluster(databases=2, users=8, rebuild_after=3)
        self.start_with_mail()
        new = self.mount("disk2")
        new.lie("sync_error", "db*/*")
        self.order("add", 2)
        new.await_count("sync_error")
        wait_until(lambda: disk_reports(self.node)[1]["databases"] == [0, 1], self.describe, pause=0.2)
        self.assert_copies_identical()

    def test_a_sound_disk_takes_only_those_of_a_dead_disks_copies_that_fit(self) -> None:
        small_disks.mount(self, self.new_cluster(disks=2, databases=3, users=16, rebuild_after=2), [1000])
        self.mount("disk2")
        self.start_with_mail()
        for database in disk_reports(self.node)[2]["databases"] * 20:
            self.assertTrue(self.deliver(database, 4_000_000))
        self.cluster.checkpoint()
        # Each needs 80 MB for its pages, and 67 for its log.
        space = disk_reports(self.node)[1]["space"]
        size = space["total_bytes"] - space["spare_bytes"] + 220_000_000
        small_disks.run("mount", "-o", f"remount,size={size}", self.node.data)
        wait_until(lambda: disk_reports(self.node)[1]["space"]["total_bytes"] < space["total_bytes"], "the new size")
        before = len(disk_reports(self.node)[1]["databases"])
        self.unmount("disk2")
        wait_until(lambda: len(disk_reports(self.node)[1]["databases"]) > before, self.describe, pause=0.2)
        wait_until(lambda: all(it["state"] == "healthy" for it in self.copies() if it["disk"] == 1), self.describe)
        self.assertEqual(len(disk_reports(self.node)[1]["databases"]), before + 1)


class Restarts(NodeDisksCase):
    def test_a_node_that_restarts_sooner_than_it_would_retire_a_disk_still_does(self) -> None:
        self.new_cluster(disks=2, databases=2, users=8, rebuild_after=8)
        self.mount("disk2")
        self.start_with_mail()
        self.unmount("disk2")

        def is_retiring_after_one_more_run() -> bool:
            self.node.kill()
            self.node.start()
            time.sleep(3)
            return disk_reports(self.node)[2]["state"] != "in-use"

        wait_until(is_retiring_after_one_more_run, self.describe, 120)


class UnreadAtStart(NodeDisksCase):
    def test_the_list_of_disks_is_not_guessed_while_it_cannot_be_read(self) -> None:
        self.new_cluster(disks=2, databases=2, users=8)
        system = self.mount()
        self.start_with_mail()
        self.order("retire", 2, "--wait")
        self.node.kill()
        system.lie("read_error", "disks-*")
        self.launch()
        self.assertEqual(self.node.process.wait(30), 1)
        self.node.await_logged("It lists this node's disks")
        system.heal()
        system.lie("read_error", "disks-*", limit=2)
        self.node.start()
        wait_until(lambda: disk_reports(self.node)[2]["state"] == "retired", self.describe)

    def test_without_that_list_a_bare_mount_point_is_still_no_empty_disk(self) -> None:
        self.new_cluster(disks=2, databases=2, users=8)
        disk = self.mount("disk2")
        self.start_with_mail()
        self.node.kill()
        bare = self.unmount("disk2")
        for file in self.node.data.glob("disks-?"):
            file.unlink()
        self.node.start()
        wait_until(lambda: "is not the disk" in (disk_reports(self.node)[2]["fault"] or ""), self.describe, 30)
        self.assertEqual(list(bare.iterdir()), [])
        point(self.node.data / "disk2", disk.mount_point)
        wait_until(lambda: not disk_reports(self.node)[2]["fault"], self.describe)
        self.assert_copies_identical()

    def test_a_liar_is_named_again_once_its_record_can_be_read(self) -> None:
        self.new_cluster(disks=2, databases=2, users=8)
        disk = self.mount("disk2")
        self.start_with_mail()
        self.node.kill()
        no_time = '{"secs": 0, "nanos": 0}'
        spell = f'{{"version": "1", "episodes": 5, "length": {no_time}, "since_last_episode": {no_time}}}'
        (self.node.data / "disk2/disk-lies").write_text(spell)
        disk.lie("read_error", "disk-lies")
        self.node.start()
        self.cluster.wait_healthy()
        disk.await_count("read_error")
        disk.heal()
        wait_until(lambda: disk_reports(self.node)[2]["fault"] == "it keeps lying", self.describe, 30)


class MountedLate(NodeDisksCase):
    def mount_late(self, **options: int) -> None:
        self.new_cluster(databases=2, users=8, **options)
        self.start_with_mail()
        self.cluster.wait_healthy()
        late, disks = [self.node, self.cluster.node(2)], self.folder / "old-disk"
        disks.mkdir()
        for node in self.cluster.nodes:
            node.kill()
        for node in late:
            node.data.rename(disks / f"real{node.id}")
            point(node.data, disks / f"bare{node.id}")
        for node in self.cluster.nodes:
            node.start()
        wait_until(
            lambda: all("mounted" in (it["reason"] or "") for it in self.cluster.databases().values()), self.describe
        )
        for node in late:
            point(node.data, disks / f"real{node.id}")
        self.await_mail()
        self.assert_has_all_mail()

    def test_waiting_copies_take_up_their_data_folders(self) -> None:
        self.mount_late()

    def test_nodes_with_several_disks_go_back_to_them(self) -> None:
        self.mount_late(disks=2)
        self.assertEqual(list(self.node.data.glob("db*")), [])

"""A copy that changes disks keeps its database safe, and the files that it leaves go only with proof."""

from harness import mail, small_disks
from harness.cluster import address, kill_together
from harness.disk import LOG_BYTES, PAGE_BYTES, Pages, holding
from harness.events import metrics
from harness.imap import ImapError
from harness.lying import NO_SCRUBBING
from harness.node_disks import NodeDisksCase, disk_reports, point
from harness.system import wait_until


class TwoDisks(NodeDisksCase):
    """Node 1 has the only database's copy on disk 1. The other nodes have one disk, and node 2 is active."""

    def setUp(self) -> None:
        super().setUp()
        self.new_cluster(databases=1, users=2, cache_mib=8, faulty_disks=True)
        self.old, self.new = self.mount("disk1"), self.mount("disk2")
        self.start_with_mail()
        self.active, self.third = self.cluster.node(2), self.cluster.node(3)
        self.lead_from_node_2()
        self.assertEqual(disk_reports(self.node)[1]["databases"], [0])

    def lead_from_node_2(self) -> None:
        self.cluster.wait_healthy()
        if not self.cluster.active_on(self.active):
            self.cluster.switch_over(0, self.active)
        self.cluster.wait_healthy()

    def await_arrival(self) -> None:
        wait_until(lambda: disk_reports(self.node)[2]["databases"], self.describe)

    def leave_while_unmounted(self) -> None:
        self.unmount("disk1")
        self.await_fault(1)
        self.order("retire", 1)
        self.await_arrival()

    def mount_again(self) -> None:
        point(self.node.data / "disk1", self.old.mount_point)


class InService(TwoDisks):
    def test_the_copy_saves_mail_until_its_new_files_are_whole(self) -> None:
        self.new.lie("hang_sync", "*db0/*")
        self.order("retire", 1)
        self.new.await_count("hang_sync")
        self.third.kill()
        self.await_mail()
        self.new.heal()
        self.third.start()
        self.order("retire", 1, "--wait")
        self.assertEqual(self.node.count("pages_detected"), 0)
        self.assert_copies_identical()
        self.assert_has_all_mail()
        self.assertEqual(list(self.node.data.glob("disk?/**/db0")), [self.node.data / "disk2/db0"])

    def test_a_disk_that_loses_a_write_is_not_given_the_copy(self) -> None:
        self.new.lie("drop", "*db0/log")
        self.order("retire", 1)
        self.await_fault(2)
        self.assertIn("lost a write", disk_reports(self.node)[2]["fault"])
        self.assertEqual(disk_reports(self.node)[1]["databases"], [0])
        self.cluster.wait_healthy()


class FaultyOldDisk(TwoDisks):
    def test_its_unseen_damage_is_not_held_against_the_new_one(self) -> None:
        self.assertTrue(self.deliver(0, 2_000_000))
        self.assert_copies_identical()
        self.old.rot("db0/pages", bits=40)
        self.order("retire", 1, "--wait")
        blamed = wait_until(lambda: {it["disk"] for it in self.cluster.incidents()}, "an incident")
        self.assertEqual(blamed, {str(self.node.data / "disk1")})

    def test_a_copy_with_an_unreadable_log_takes_its_pages_along(self) -> None:
        self.assert_copies_identical()
        self.old.lie("read_error", "db0/log")
        self.order("retire", 1)
        wait_until(lambda: "has left disk 1" in self.node.logged(), self.describe)
        self.node.await_logged("with all its files")
        self.assert_copies_identical()
        self.assert_has_all_mail()

    def test_so_does_one_on_a_disk_that_keeps_lying_and_the_new_disk_gets_no_blame(self) -> None:
        self.old.lie("drop", "db0/pages")

        def is_caught() -> bool:
            self.await_mail()
            self.cluster.checkpoint()
            self.cluster.verify(0)
            return "lying" in (disk_reports(self.node)[1]["fault"] or "")

        wait_until(is_caught, self.describe, 120)
        self.await_mail()
        self.cluster.checkpoint()
        self.order("retire", 1, "--wait")
        self.node.await_logged("with all its files")
        # They go once the new copy has been verified.
        wait_until(lambda: not disk_reports(self.node)[1]["old_copies"], self.describe, 120)
        self.assert_copies_identical()
        self.assert_has_all_mail()
        self.assertEqual({it["disk"] for it in self.cluster.incidents()}, {str(self.node.data / "disk1")})

    def test_a_read_that_hangs_there_is_not_held_against_the_new_one(self) -> None:
        self.assert_copies_identical()
        self.old.lie("hang", "db0/pages", limit=1)
        self.order("retire", 1)
        self.await_arrival()
        self.assertNotIn("failed to take a copy", self.node.logged())

    def test_after_a_read_error_no_duplicate_stays_on_the_new_one(self) -> None:
        self.assert_copies_identical()
        self.old.lie("read_error", "db0/log")
        self.order("retire", 1)
        self.await_arrival()
        wait_until(lambda: not (self.node.data / "disk2/arriving/db0").exists(), "the duplicate to go", 20)


class SmallNewDisk(NodeDisksCase):
    def test_a_copy_with_read_errors_needs_room_there_only_once(self) -> None:
        small_disks.mount(self, self.new_cluster(databases=1, users=1, disks=2), [200])
        old = self.mount("disk1")
        self.start_with_mail()
        for _ in range(18):
            self.assertTrue(self.deliver(0, 4_000_000))
        self.assert_copies_identical()
        old.lie("read_error", "db0/log")
        old.lie("slow", "db0/pages", delay_ms=20)
        self.order("retire", 1)
        wait_until(lambda: disk_reports(self.node)[2]["databases"], self.describe)
        self.assert_has_all_mail()


class WithEtcd(TwoDisks):
    uses_etcd = True

    def test_no_copy_leaves_without_the_coordinator(self) -> None:
        self.etcd.kill()
        self.order("retire", 1)
        wait_until(
            lambda: disk_reports(self.node)[1]["waits_for"] or disk_reports(self.node)[2]["databases"], self.describe
        )
        self.await_mail()
        self.active.kill()
        self.active.replace_disk()
        self.etcd.start()
        self.active.start()
        self.await_mail()
        self.assert_has_all_mail()


class OldFiles(TwoDisks):
    def spoil_a_page_on_the_other_nodes(self) -> None:
        self.assertTrue(self.deliver(0, 100_000))
        for number in range(LOG_BYTES // 4_000_000 + 4):
            self.active.lmtp().deliver(self.other_user(), mail.message(number, 4_000_000))
        self.assert_copies_identical()
        wait_until(lambda: not any(it.files("segment-") for it in (self.active, self.third)), "the kept log to go")
        for node in (self.active, self.third):
            node.kill()
            node.start()
            self.cluster.wait_healthy()
            node.set_repair(**NO_SCRUBBING)
        self.lead_from_node_2()
        pages = sorted(holding(Pages(self.active, 0).get(range(200)), self.saved[0][-1:]))
        for node in (self.active, self.third):
            Pages(node, 0).put({pages[len(pages) // 2]: bytes(PAGE_BYTES)})

    def other_user(self) -> str:
        return next(it for it in map(address, range(2)) if it != self.users[0])

    def can_be_read(self) -> bool:
        try:
            self.assert_has_all_mail()
        except (ImapError, OSError):
            return False
        return True

    def salvage(self) -> int:
        wait_until(lambda: self.cluster.quarantine()["mailboxes"], self.describe, pause=0.2)
        arguments = self.users[0], self.folder / "salvaged", "--accept-data-loss"
        return self.cluster.command("user salvage", *arguments, seconds=200).returncode

    def test_salvage_waits_for_a_disk_that_is_away_and_repair_reads_it_once_it_is_back(self) -> None:
        self.spoil_a_page_on_the_other_nodes()
        self.leave_while_unmounted()
        self.node.kill()
        self.node.start()
        self.assertEqual(self.salvage(), 1)
        self.mount_again()
        wait_until(self.can_be_read, self.describe, pause=0.5)

    def test_salvage_does_not_wait_for_a_disk_that_is_gone_for_good(self) -> None:
        self.spoil_a_page_on_the_other_nodes()
        self.assertIn("still there", self.try_order("forget", 1).stderr)
        self.leave_while_unmounted()
        self.order("forget", 1)
        self.salvage()
        self.saved[0].pop()
        self.await_mail()
        self.assert_has_all_mail()

    def test_mail_that_a_forcing_gives_up_is_set_aside_and_can_be_put_back(self) -> None:
        self.third.pause()
        old_disk = self.third.copy_disk(self.folder / "old-disk")
        self.third.resume()
        self.await_mail()
        self.assert_copies_identical()
        self.new.lie("sync_error", "db0/*")
        self.order("retire", 1)
        self.await_arrival()
        self.new.await_count("sync_error")
        kill_together(self.cluster.nodes)
        self.new.heal()
        for file in (self.node.data / "disk2/db0").glob("*"):
            file.unlink()
        self.third.replace_disk(old_disk)
        self.node.start()
        self.third.start()

        def force() -> str:
            result = self.cluster.command("database force-activate", 0, "--accept-data-loss")
            return result.stdout if result.returncode == 0 else ""

        told = wait_until(force, self.describe, pause=0.5)
        wait_until(lambda: list(self.node.data.glob("disk1/set-aside/*-diverged")), self.describe)
        wait_until(
            lambda: "Put back 1 message" in self.cluster.command("database put-back", 0).stdout,
            self.describe,
            pause=0.5,
        )
        self.cluster.command("database confirm-accounts", 0).check_returncode()
        self.assert_has_all_mail()
        self.assertIn("disk1/db0 on node 1 may have later mail", told)

    def test_entries_in_set_aside_hold_up_a_retirement_and_keep_their_alarm_when_the_disk_is_away(self) -> None:
        entry = self.node.data / "disk1/set-aside/db0-20270101T000000.000Z-diverged"
        entry.mkdir(parents=True)
        self.order("retire", 1)
        wait_until(lambda: not disk_reports(self.node)[1]["databases"], self.describe)
        wait_until(lambda: "set-aside" in (disk_reports(self.node)[1]["waits_for"] or ""), self.describe)
        wait_until(lambda: entry.name in (self.node.data / "disks-a").read_text(), "the entry to be noted")
        self.node.kill()
        self.unmount("disk1")
        self.node.start()
        wait_until(lambda: "is not the disk" in (disk_reports(self.node)[1]["fault"] or ""), self.describe)
        self.assertEqual(self.node.copies()[0]["set_aside"], [str(entry)])
        self.order("forget", 1)
        self.assertEqual(self.node.copies()[0]["set_aside"], [])


class DrainedNode(NodeDisksCase):
    def test_what_it_has_set_aside_raises_an_alarm_and_keeps_it_from_being_removed(self) -> None:
        self.new_cluster(nodes=4, databases=1, users=1)
        self.start_with_mail()
        self.cluster.command("node drain", 1, "--wait").check_returncode()
        entry = self.node.data / "set-aside/db0-20270101T000000.000Z-diverged"
        entry.mkdir(parents=True)
        wait_until(lambda: f"{entry} may hold mail" in self.cluster.command("status").stdout, self.describe, pause=0.2)
        self.assertEqual(metrics(self.node)['candor_copy_set_aside{database="0"}'], 1)
        removal = self.cluster.command("node remove", 1, seconds=120)
        self.assertEqual(removal.returncode, 1)
        self.assertIn(str(entry), removal.stderr)
        entry.rmdir()
        wait_until(
            lambda: self.cluster.command("node remove", 1, seconds=120).returncode == 0, self.describe, pause=0.5
        )

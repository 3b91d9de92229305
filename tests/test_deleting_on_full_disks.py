"""Another program has filled every disk, and then one user deletes a great deal."""

import os
import unittest

from harness import mail, small_disks
from harness.case import ClusterCase
from harness.cluster import address
from harness.imap import ImapError
from harness.syncing.shuffler import multiappend
from harness.system import wait_until


@unittest.skipUnless(os.geteuid() == 0, "loop devices need root")
class FullDisks(ClusterCase):
    def fill_after(self, doublings: int) -> None:
        """Leaves every other message of a large INBOX as the saved result of a search."""
        # With so many databases, the fixed part of each reserve is under 3 MiB.
        small_disks.mount(self, self.new_cluster(databases=24, users=1, cache_mib=64), [2400] * 3, "ext4")
        self.cluster.start()
        self.cluster.wait_healthy()
        self.session = self.cluster.living().imap(address(0))
        self.session.ok("CREATE Trash")
        self.session.ok(multiappend("INBOX", [mail.message("odd", 250), mail.message("even", 250)] * 500))
        self.session.ok("SELECT INBOX")
        for _ in range(doublings):
            self.session.ok("COPY 1:* INBOX")
        self.session.ok("SEARCH RETURN (SAVE) SUBJECT odd")
        self.cluster.checkpoint()
        self.cluster.wait_healthy()

        def are_full() -> bool:
            for node in self.cluster.nodes:
                small_disks.fill(node)
            return all(
                it["disk"] and it["disk"]["fullness"] == "full" for it in self.cluster.living().status()["nodes"]
            )

        wait_until(are_full, "the nodes to find their disks full", pause=0.3)

    def assert_deleting_goes_on(self) -> None:
        self.session.ok(r"STORE $ +FLAGS.SILENT (\Deleted)")
        self.session.ok("CLOSE")
        self.cluster.checkpoint()
        self.cluster.wait_healthy()

    def test_a_scattered_move_that_cannot_fit_is_refused_whole(self) -> None:
        self.fill_after(8)
        with self.assertRaisesRegex(ImapError, "NO"):
            self.session.ok("MOVE $ Trash")
        self.assertEqual(self.session.status("Trash")["MESSAGES"], 0)
        self.assert_deleting_goes_on()

    def test_a_whole_folder_can_be_moved_to_trash(self) -> None:
        self.fill_after(6)
        self.session.ok("MOVE 1:* Trash")
        self.cluster.checkpoint()

    def test_a_short_ring_has_room_for_a_scattered_expunge(self) -> None:
        self.fill_after(8)
        self.assert_deleting_goes_on()

    def test_a_short_ring_outlasts_any_number_of_small_changes(self) -> None:
        self.fill_after(0)
        for number in range(3000):
            self.session.ok(rf"STORE $ {'+-'[number % 2]}FLAGS.SILENT (\Seen)")
            self.session.ok(rf"STORE 1:* {'+-'[number % 2]}FLAGS.SILENT (\Flagged)")
        self.assert_deleting_goes_on()

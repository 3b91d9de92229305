"""Disks that are full, hang or return errors. Nodes have to recover without a restart."""

import time

from harness import proofs
from harness.fuse import COPIES, ERRORS
from harness.history import TRY_AGAIN, Save
from harness.mounted import MountedCase
from harness.system import wait_until

# "Within seconds", with room for a busy machine.
STALL_LIMIT_SECONDS = 20


class OneDisk(MountedCase):
    """Only the sessions on the victim may get "try again"."""

    def mail_goes_on(self, *faults, files="*", and_wrap_log=False):
        self.load.excuse(self.victim)
        # So that the harness asks the others for the status.
        self.victim.up = False
        with proofs.any_of():
            for fault in faults:
                self.lie(fault, files)
        if and_wrap_log:
            self.wrap_log(self.others)
        self.disk.await_count(faults[0])
        for _ in range(3):
            waits = self.load.wait_for_mail(time.monotonic(), self.others)
            print(f"mail through the others after {max(waits.values()):.1f} s")
            self.assertLess(max(waits.values()), STALL_LIMIT_SECONDS)
            time.sleep(1)
        for user in self.load.cool[:3]:
            self.assertTrue(self.load.read_mailbox(user, self.others[0]))
        self.victim.up = True
        self.finish()

    def test_full(self):
        self.mail_goes_on("full")

    def test_full_also_for_overwrites_while_the_log_wraps(self):
        self.mail_goes_on("full_on_overwrite", and_wrap_log=True)

    def test_full_when_its_node_starts(self):
        self.load.excuse(self.victim)
        self.victim.kill()
        self.lie("full_on_overwrite")
        self.start_nodes(self.victim)
        self.mail_goes_on("full_on_overwrite")

    def test_full_when_the_log_needs_no_more_space(self):
        """Commits still succeed, but no checkpoint can free the log."""
        self.wrap_log()
        self.mail_goes_on("full", and_wrap_log=True)

    def test_hangs(self):
        self.mail_goes_on("hang")

    def test_hangs_in_syncs_while_the_log_wraps(self):
        self.mail_goes_on("hang_sync", and_wrap_log=True)

    def test_hangs_in_the_page_files_while_the_log_wraps(self):
        self.mail_goes_on("hang", files="db*/pages", and_wrap_log=True)

    def test_fails_every_request(self):
        self.mail_goes_on("write_error", "read_error", "sync_error")

    def test_fails_every_sync(self):
        self.mail_goes_on("sync_error")

    def test_fails_every_read(self):
        self.mail_goes_on("read_error")

    def test_fails_now_and_then(self):
        for fault in ERRORS:
            self.load.excuse(self.victim)
            self.lie(fault, COPIES, rate=0.1)
            self.disk.await_count(fault)
            since = time.monotonic()
            time.sleep(2)
            self.load.wait_for_mail(since, self.others)
            self.heal()
            self.recover()
            self.take_roles()
        self.finish()

    def test_is_slow(self):
        self.lie("slow", delay_ms=40)
        self.await_hits("slow", COPIES, 300)
        self.run_load(2)
        self.finish()


class SeveralDisks(MountedCase):
    def outage(self, fault, nodes):
        """Lasts until clients get "try again". Returns the mail that was sent and saved in it."""
        self.load.excuse(*self.cluster.nodes)
        self.note(f"{fault} on the disks of nodes {[node.id for node in nodes]}")
        with proofs.any_of():
            for node in nodes:
                self.disks[node].lie(fault)
        since = time.monotonic()

        def refused():
            entries = list(self.load.history)
            return any(e.start > since and e.outcome == TRY_AGAIN for e in entries)

        wait_until(refused, 'a "try again"', pause=0.5)
        self.assertGreater(sum(disk.count(fault) for disk in self.disks), 0)
        saved = self.load.acknowledged(since, Save)
        self.finish()
        return saved

    def test_all_are_full(self):
        self.outage("full", self.cluster.nodes)

    def test_all_are_full_also_for_overwrites(self):
        self.assertEqual(self.outage("full_on_overwrite", self.cluster.nodes), [])

    def test_all_hang(self):
        self.assertEqual(self.outage("hang", self.cluster.nodes), [])

    def test_nothing_is_saved_while_two_hang_in_syncs(self):
        self.assertEqual(self.outage("hang_sync", self.others), [])

    def test_nothing_is_saved_while_two_fail_their_syncs(self):
        self.assertEqual(self.outage("sync_error", self.others), [])

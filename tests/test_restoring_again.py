"""A restore that follows another at once shows other UIDVALIDITYs, since both give out the same UIDs."""

import time

from harness.archive import ArchiveCase
from harness.cluster import address
from harness.system import in_parallel

LIFT_STEP_SECONDS = 8


class RestoringAgain(ArchiveCase):
    def test_the_second_restore_shows_a_higher_uid_validity(self):
        user = address(0)
        self.start(databases=1, users=1).wait_healthy()
        self.deliver([user])
        self.flush()
        # So that both would fall into one step of the clock.
        time.sleep(LIFT_STEP_SECONDS - time.time() % LIFT_STEP_SECONDS)
        clusters = [self.cluster, self.restore("first"), self.restore("second")]
        original, first, second = (it.living().imap(user).status("INBOX")["UIDVALIDITY"] for it in clusters)
        self.assertLess(original, first)
        self.assertLess(first, second)

    def test_restores_that_run_at_once_show_different_uid_validities(self) -> None:
        user = address(0)
        self.start(databases=1, users=1).wait_healthy()
        self.deliver([user])
        self.flush()
        self.cluster.stop()
        # Of three, two share a step of the clock even if one ends meanwhile.
        clusters = in_parallel(self.restore, ["first", "second", "third"])
        shown = [it.living().imap(user).status("INBOX")["UIDVALIDITY"] for it in clusters]
        self.assertEqual(len(set(shown)), 3, shown)

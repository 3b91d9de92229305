"""A restore that follows another at once shows other UIDVALIDITYs, since both give out the same UIDs."""

import time

from harness.archive import ArchiveCase
from harness.cluster import address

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

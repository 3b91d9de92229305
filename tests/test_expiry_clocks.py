"""A clock that is wrong by less than two minutes passes for right. It still must take no mail early."""

import time

from harness import mail
from harness.case import ClusterCase
from harness.clock import Clock
from harness.cluster import address
from harness.system import wait_until

PERIOD_SECONDS = 15
EXTRA_SPEED = 0.6


class RacingClock(ClusterCase):
    def test_mail_stays_for_its_period_though_both_clocks_of_the_active_race(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        clock, (racer, other, _) = Clock(self.folder), self.cluster.nodes
        racer.kill()
        racer.entry["command"][:0] = clock.prefix
        racer.start()
        self.cluster.wait_healthy()
        self.cluster.switch_over(0, racer)
        other.admin("PUT", "/v1/expiry", {"trash_seconds": PERIOD_SECONDS, "junk_seconds": None, "allow_short": True})
        session = other.imap(address(0))
        session.ok("CREATE Trash")
        saved_after = time.monotonic()
        session.ok("APPEND Trash", mail.message("not yet"))

        def race_and_see_it_gone() -> bool:
            lead = (time.monotonic() - saved_after) * EXTRA_SPEED
            clock.jump_monotonic(lead - clock.offsets.wall / 1e9)
            clock.jump_wall(lead)
            return not session.status("Trash")["MESSAGES"]

        wait_until(race_and_see_it_gone, "Trash to expire", 120, pause=0.05)
        self.assertGreater(time.monotonic() - saved_after, PERIOD_SECONDS)

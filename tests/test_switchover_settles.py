"""An operator's switchover waits out a state that passes by itself."""

import threading

from harness.case import FaultCase
from harness.system import wait_until


class Settling(FaultCase):
    def test_it_is_not_refused_for_a_copy_that_is_about_to_catch_up(self):
        active = self.cluster.node(self.cluster.databases()[0]["active"])
        heir = self.cluster.others(active)[-1]
        self.load.excuse(heir)
        heir.kill()

        def is_down():
            copies = self.cluster.databases()[0]["copies"]
            return any(copy["state"] == "down" for copy in copies)

        wait_until(is_down, "the copy to be missed")
        start = threading.Thread(target=heir.start)
        start.start()
        self.addCleanup(start.join)
        active.admin("POST", "/v1/databases/0/switchover", {"to": heir.id})
        self.assertIn(0, self.cluster.active_on(heir))
        self.check_history()

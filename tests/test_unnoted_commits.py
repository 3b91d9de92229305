"""A lockout is confirmed only once etcd has noted its commit, since only that note stops an ordinary start."""

import threading
from pathlib import Path

from harness.accounts import AccountSteps
from harness.case import ClusterCase
from harness.cluster import address
from harness.moving import Relay
from harness.system import wait_until
from test_moves import Moves


class CopiesWithoutEtcd(AccountSteps, Moves, ClusterCase):
    uses_etcd = True

    def test_a_lockout_is_in_force_but_not_confirmed_while_only_its_own_note_reaches_etcd(self) -> None:
        self.start(nodes=4, databases=1, users=1).wait_healthy()
        (stranger,), cut = self.strangers(), threading.Event()
        relay = Relay(self, self.etcd.url.removeprefix("http://"), lambda data: None if cut.is_set() else data)
        # Requests must not get through either.
        relay.note = lambda data: None if cut.is_set() else data
        for node in self.cluster.others(stranger):
            config = Path(node.entry["config"])
            config.write_text(config.read_text().replace(self.etcd.url, f"http://{relay.address}"))
            node.kill()
            node.start()
            self.cluster.wait_healthy()

        def suspend() -> int:
            return stranger.http("POST", f"/v1/users/{address(0)}/suspend", f"Bearer {stranger.token}")[0]

        cut.set()
        self.assertEqual(suspend(), 503)
        self.assertEqual(self.login_result(address(0)), "CONTACTADMIN")
        cut.clear()
        wait_until(lambda: suspend() == 204, "its confirmation")

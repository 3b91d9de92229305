"""This build and the older one take over each other's twins."""

import os

from harness import mail, small_disks
from harness.case import ClusterCase
from harness.cluster import CANDOR, Node, address
from harness.system import in_parallel
from test_upgrades import OLDER, Steps, by_older_build, start_as

USER = address(0)


class TakingOver(Steps, ClusterCase):
    def setUp(self) -> None:
        super().setUp()
        self.messages: list[bytes] = []

    def deliver(self, *sizes: int) -> None:
        for size in sizes:
            self.messages.append(mail.message(len(self.messages), size))
            self.cluster.living().lmtp().deliver(USER, self.messages[-1])

    def crash_and_start(self, build: str, cuts_logs: bool) -> None:
        for step in (Node.pause, Node.kill):
            in_parallel(step, self.cluster.nodes)
        for node in self.cluster.nodes * cuts_logs:
            os.truncate(node.data / "db0/log", 0)
        in_parallel(lambda node: start_as(build, node), self.cluster.nodes)
        self.cluster.wait_healthy()
        bodies = self.cluster.living().imap(USER).bodies().values()
        self.assertTrue(list(map(mail.without_trace, bodies)) == self.messages)

    def test_each_takes_from_the_others_twin_what_the_log_lacks(self) -> None:
        self.start_older(databases=1, users=1)
        for build in (CANDOR, OLDER, CANDOR):
            self.deliver(60_000)
            self.crash_and_start(build, cuts_logs=True)

    def test_the_older_build_takes_back_a_folder_whose_twin_is_a_smaller_ring(self) -> None:
        small_disks.mount(self, self.new_cluster(databases=1, users=1), [200] * 3)
        with by_older_build():
            self.cluster.start()
        self.cluster.wait_healthy()
        self.crash_and_start(CANDOR, cuts_logs=False)
        self.deliver(*[4_000_000] * 6, 60_000)
        twin, log = (self.cluster.node(1).data / "db0" / name for name in ("twin", "log"))
        self.assertLess(twin.stat().st_size, log.stat().st_size)
        self.crash_and_start(OLDER, cuts_logs=False)
        self.deliver(60_000)
        self.assertEqual(self.cluster.verify(0)["findings"], [])
        self.crash_and_start(CANDOR, cuts_logs=False)

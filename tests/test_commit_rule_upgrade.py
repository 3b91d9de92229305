"""During a roll, a copy of either build uses a stand-in of the other, so two forgetful disks still lose nothing."""

import contextlib

from harness import mail
from harness.case import ClusterCase
from harness.cluster import CANDOR, Node, address
from harness.system import in_parallel, wait_until
from test_moves import Moves
from test_two_liars import record
from test_upgrades import OLDER, Steps, start_as

USER, PRECIOUS = address(0), mail.message("precious", 60_000)


class MixedBuilds(Steps, Moves, ClusterCase):
    uses_etcd = True

    def check(self, copies, stand_in, copies_later, stand_in_later):
        """Each argument is a build. The later ones start after the crash."""
        self.start_older(nodes=4, databases=1, users=1, cache_mib=4, faulty_disks=True)
        [spare] = self.strangers()
        self.replace([it for it in self.cluster.nodes if (stand_in if it is spare else copies) == CANDOR], CANDOR)
        third = self.passives()[0]
        liars = [it for it in self.cluster.others(third) if it is not spare]
        third.kill()

        def needs_the_stand_in():
            now = record(self.etcd)
            return {now["active"], *now["ackers"]} == {it.id for it in liars} and now["stand_ins"] == [spare.id]

        wait_until(needs_the_stand_in, lambda: record(self.etcd))
        self.etcd.kill()
        for node in liars:
            node.fault("start-cache-fault")
        with contextlib.closing(liars[0].lmtp()) as lmtp:
            lmtp.deliver(USER, PRECIOUS)
        for step in (Node.pause, Node.kill):
            in_parallel(step, self.cluster.others(third))
        in_parallel(Node.forget_saved_commits, liars)
        self.etcd.start()
        in_parallel(lambda it: start_as(stand_in_later if it is spare else copies_later, it), [*liars, spare])
        wait_until(lambda: self.cluster.databases()[0]["active"], self.cluster.summary)
        with contextlib.closing(self.active().imap(USER)) as session:
            self.assertEqual([mail.without_trace(it) for it in session.bodies().values()], [PRECIOUS])

        third.start()
        wait_until(lambda: not any(it.stat().st_size for it in spare.data.rglob("stand-in/db0-*")), "the release")

    def test_new_copies_use_an_older_stand_in(self):
        self.check(CANDOR, OLDER, CANDOR, OLDER)

    def test_older_copies_use_a_new_stand_in(self):
        self.check(OLDER, CANDOR, OLDER, CANDOR)

    def test_the_new_build_reads_what_the_older_has_saved(self):
        self.check(OLDER, OLDER, CANDOR, CANDOR)

    def test_the_older_build_reads_what_the_new_has_saved(self):
        self.check(CANDOR, CANDOR, OLDER, OLDER)

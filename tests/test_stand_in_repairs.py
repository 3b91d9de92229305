"""Two disks drop a message's log and its pages while the third copy is out. A stand-in supplies that log."""

import contextlib

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.imap import ImapError
from harness.system import in_parallel, wait_until
from test_moves import Moves
from test_two_liars import record

USER, PRECIOUS = address(0), mail.message("precious", 200_000)


class StandInRepairs(Moves, ClusterCase):
    uses_etcd = True

    def setUp(self):
        super().setUp()
        self.start(nodes=4, databases=1, users=1, cache_mib=4, faulty_disks=True).wait_healthy()
        active, (acker, self.third) = self.active(), self.passives()
        self.liars = [active, acker]
        wait_until(lambda: record(self.etcd).get("stand_ins"), "the stand-in")
        self.stand_in = self.cluster.node(record(self.etcd)["stand_ins"][0])
        self.third.kill()
        wait_until(lambda: record(self.etcd)["ackers"] == [acker.id], "the ackers")
        for node in self.liars:
            node.fault("start-cache-fault", files=["log", "pages"])
        with contextlib.closing(active.lmtp()) as lmtp:
            lmtp.deliver(USER, PRECIOUS)
        # This one's record tells the acker that the first is committed.
        with contextlib.closing(active.lmtp()) as lmtp:
            lmtp.deliver(USER, mail.message("later"))
        self.cluster.checkpoint()
        for step in ("pause", "kill", "forget_saved_commits"):
            for node in self.liars:
                getattr(node, step)()
        line = PRECIOUS.split(b"\r\n")[500]
        for node in self.liars:
            self.assertFalse([file for file in node.data.glob("db0/*") if line in file.read_bytes()])

    def has_the_mail(self):
        with contextlib.suppress(ImapError, OSError), contextlib.closing(self.stand_in.imap(USER)) as session:
            return PRECIOUS in map(mail.without_trace, session.bodies().values())

    def test_the_mail_returns_while_the_third_copy_stays_out(self):
        in_parallel(lambda node: node.start(), self.liars)
        wait_until(self.has_the_mail, self.cluster.summary, 40)

    def test_the_stand_in_keeps_that_log_until_the_copies_have_the_mail(self):
        in_parallel(lambda node: node.start(), self.liars)
        wait_until(lambda: self.cluster.databases()[0]["state"] == "online", self.cluster.summary)
        self.third.start()
        files = list(self.stand_in.data.glob("stand-in/*"))
        wait_until(lambda: not any(it.stat().st_size for it in files), "the stand-in to drop its log")
        wait_until(self.has_the_mail, self.cluster.summary, 40)
        self.assert_copies_identical()

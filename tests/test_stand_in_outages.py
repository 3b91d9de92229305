"""What clients meet when a database's stand-ins fail too."""

import contextlib
import time

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.lmtp import LmtpError
from harness.system import in_parallel, wait_until
from test_moves import Moves
from test_two_liars import record

USER = address(0)


class StandInOutages(Moves, ClusterCase):
    uses_etcd = True

    def prepare(self, nodes):
        """Kills a passive, and returns the stand-ins."""
        self.start(nodes=nodes, databases=1, users=1).wait_healthy()
        self.holder, (acker, third) = self.active(), self.passives()
        wait_until(lambda: len(record(self.etcd).get("stand_ins", [])) == min(2, nodes - 3), "the stand-ins")
        third.kill()
        wait_until(lambda: record(self.etcd)["ackers"] == [acker.id], "the ackers")
        return [self.cluster.node(id) for id in record(self.etcd)["stand_ins"]]

    def deliver(self, message):
        with contextlib.closing(self.holder.lmtp()) as lmtp:
            lmtp.deliver(USER, message)

    def test_a_sender_that_keeps_trying_while_no_third_party_answers_delivers_once(self):
        [stand_in] = self.prepare(4)
        self.etcd.kill()
        stand_in.kill()
        message = mail.message("tried four times")

        def is_put_off(message):
            with self.assertRaisesRegex(LmtpError, "451"):
                self.deliver(message)

        # Nothing has shown yet that etcd is down, so this one is stored, and its sender left in doubt.
        is_put_off(mail.message("the first"))
        in_parallel(is_put_off, [message] * 3)
        # Each would hold its connection for 8 s if it were not refused at once.
        began = time.monotonic()
        for _ in range(10):
            is_put_off(message)
        self.assertLess(time.monotonic() - began, 40)
        link_is_up = f"the link to node {stand_in.id} is up"
        links = self.holder.logged().count(link_is_up)
        stand_in.start()
        wait_until(lambda: self.holder.logged().count(link_is_up) > links, link_is_up)
        self.deliver(message)
        with contextlib.closing(self.holder.imap(USER)) as session:
            self.assertEqual(list(map(mail.without_trace, session.bodies().values())).count(message), 1)

    def test_a_stand_in_that_saves_nothing_is_replaced_though_mail_is_rare(self):
        broken, _ = self.prepare(6)
        folder = broken.data / "stand-in"
        if folder.exists():
            folder.rename(self.folder / "old-stand-in")
        folder.touch()

        def is_replaced_after_a_delivery():
            self.deliver(mail.message("rare"))
            # An active forgets after 0.25 s what a stand-in owes.
            time.sleep(0.6)
            return broken.id not in record(self.etcd)["stand_ins"]

        wait_until(is_replaced_after_a_delivery, "another stand-in", 30)
        broken.await_logged("cannot use its files in stand-in/")

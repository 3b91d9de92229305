"""What a mailbox's other clients see of a long change."""

import contextlib
import threading

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address

USER = address(0)


class SlowDisks(ClusterCase):
    def test_a_delivery_waits_for_a_long_copy(self):
        first, second, _ = self.start(databases=1, users=1, faulty_disks=True).nodes
        session = first.imap(USER, timeout=300)
        for number in range(15):
            session.ok("APPEND INBOX", mail.message(number))
        for command in ("CREATE Copies", "SELECT INBOX", *["COPY 1:* INBOX"] * 13):
            session.ok(command)
        # The copy then takes about a minute.
        for node in self.cluster.nodes:
            node.fault("slow", delay_ms=300)

        def copy():
            with contextlib.suppress(ConnectionError):
                session.run("COPY 1:* Copies")

        copying = threading.Thread(target=copy, daemon=True)
        copying.start()
        lmtp = second.lmtp(timeout=300)
        while copying.is_alive():
            lmtp.deliver(USER, mail.message("meanwhile"))

"""Memory and disk space stay bounded."""

import threading

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.system import in_parallel, peak_memory_bytes

CLIENTS = 20
MESSAGE_BYTES = 50_000_000
PEAK_LIMIT_BYTES = 600_000_000


class Bounds(ClusterCase):
    def test_memory_stays_bounded_while_20_clients_send_and_fetch_50_mb(self):
        # One node takes all the mail and one serves it: spread out, even whole buffers would fit.
        taking, serving, _ = self.start(cache_mib=32).nodes
        bulk = mail.message("bulk", MESSAGE_BYTES)
        together = threading.Barrier(CLIENTS, timeout=300)

        def send(number):
            user, message = address(number), b"X-Client: %d\r\n" % number + bulk
            session = taking.imap(user, timeout=300) if number % 2 else taking.lmtp(timeout=300)
            together.wait()
            if number % 2:
                session.ok("APPEND INBOX", message)
            else:
                session.deliver(user, message)
            return mail.digest(message)

        def fetch(number):
            session = serving.imap(address(number), timeout=300)
            together.wait()
            [body] = session.bodies().values()
            return mail.digest(mail.without_trace(body))

        self.assertEqual(in_parallel(send, range(CLIENTS)), in_parallel(fetch, range(CLIENTS)))
        self.cluster.wait_healthy()
        peaks = [peak_memory_bytes(node.pid) for node in self.cluster.nodes]
        print(f"peak memory of the nodes: {[peak // 1_000_000 for peak in peaks]} MB")
        self.assertLess(max(peaks), PEAK_LIMIT_BYTES)

    def test_expunged_mail_gives_its_space_back(self):
        node = self.start(databases=1).nodes[0]
        lmtp, sizes = node.lmtp(), []
        for turn in range(8):
            # Another user each time: the space returns to the database, not to one mailbox.
            user = address(turn)
            for number, size in enumerate([700] * 100 + [30_000] * 100 + [2_000_000] * 5):
                lmtp.deliver(user, mail.message(f"{turn} {number}", size))
            self.cluster.checkpoint()
            sizes.append(sum(path.stat().st_size for path in node.files("pages").values()))
            session = node.imap(user)
            for command in ("SELECT INBOX", r"STORE 1:* +FLAGS.SILENT (\Deleted)", "EXPUNGE"):
                session.ok(command)
        print(f"page file after each 13 MB: {[round(size / 1e6, 1) for size in sizes]} MB")
        self.assertGreater(sizes[0], 9_000_000)
        # One turn's worth may still be on its way back; after that, growth has to stop.
        self.assertLess(sizes[-1], 2.2 * sizes[0])
        self.assertLess(sizes[-1] - sizes[3], 0.1 * sizes[0])

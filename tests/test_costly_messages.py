"""Messages of many parts or many keywords cost a node no more than its stated limits."""

import itertools
import socket
from pathlib import Path

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.pop3 import Pop3
from harness.system import in_parallel, peak_memory_bytes

ACCOUNTS = 30
READERS_AN_ACCOUNT = 10
# The cache, one copy's 64 MiB, and the limit for slow readers.
READERS_BOUND_MIB = 8 + 64 + 256


def processor_ticks(cluster):
    fields = [Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split() for node in cluster.nodes]
    return sum(int(it[11]) + int(it[12]) for it in fields)


class CostlyMessages(ClusterCase):
    def stalled_reader(self, node, user):
        session = node.imap(user)
        session.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        session.ok("EXAMINE INBOX")
        session.socket.sendall(b"stall FETCH 1 (" + b" ".join(b"BODY[1]<%d.999999>" % n for n in range(200)) + b")\r\n")
        self.assertRegex(session.input.readline(), rb"^\* 1 FETCH")
        return session

    def test_stalled_readers_of_a_message_of_many_parts_stay_within_their_limit(self):
        self.start(databases=1, users=ACCOUNTS, cache_mib=8).wait_healthy()
        node, users = self.cluster.nodes[0], [address(number) for number in range(ACCOUNTS)]
        message = b'Content-Type: multipart/mixed; boundary="x"\r\n\r\n--x\r\n' + mail.message("first", 60_000)
        message += b"--x\r\n\r\n" * 7000 + b"--x--\r\n"
        for user in users:
            node.imap(user).ok("APPEND INBOX", message)
        readers = in_parallel(lambda user: [self.stalled_reader(node, user) for _ in range(READERS_AN_ACCOUNT)], users)
        peak_mib = peak_memory_bytes(node.pid) >> 20
        print(f"{sum(map(len, readers))} stalled readers: {peak_mib} MiB")
        self.assertLess(peak_mib, READERS_BOUND_MIB)

    def test_a_pop3_login_does_not_pay_for_keywords(self):
        self.start(databases=1, users=1).wait_healthy()
        node, message = self.cluster.nodes[0], mail.message("tagged")
        session = node.imap(address(0))
        session.ok("APPEND INBOX", message)
        session.ok("SELECT INBOX")
        keywords = ["".join(letters) for letters in itertools.product("abcdefghijklmopqrstu", repeat=3)]
        for first in range(0, len(keywords), 250):
            session.ok(f"STORE 1 +FLAGS.SILENT ({' '.join(keywords[first : first + 250])})")
        for _ in range(8):
            session.ok("COPY 1:* INBOX")
        began = processor_ticks(self.cluster)
        for _ in range(10):
            session.ok("FETCH 1:* RFC822.SIZE")
        fetched = processor_ticks(self.cluster)
        for _ in range(10):
            pop3 = Pop3(node.entry["pop3"], address(0))
            self.assertEqual(pop3.run("STAT"), f"+OK 256 {256 * len(message)}")
            pop3.ok("QUIT")
        with_keywords, logins = fetched - began, processor_ticks(self.cluster) - fetched
        print(f"ten listings with keywords took {with_keywords} ticks, and ten logins {logins}")
        self.assertLess(logins, 0.6 * with_keywords)

"""Messages of many parts, many keywords or many bytes cost a node no more than its stated limits."""

import socket

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.system import in_parallel, peak_memory_bytes

ACCOUNTS = 30
READERS_AN_ACCOUNT = 10
# The cache, one copy's 64 MiB, and the limit for slow readers.
READERS_BOUND_MIB = 8 + 64 + 256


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

"""Memory and disk space stay bounded."""

import re
import resource
import threading
import time
from pathlib import Path

from harness import mail, small_disks
from harness.case import ClusterCase
from harness.cluster import address
from harness.syncing.shuffler import multiappend
from harness.system import in_parallel, peak_memory_bytes

CLIENTS = 20
MESSAGE_BYTES = 50_000_000
PEAK_LIMIT_BYTES = 600_000_000
MIB_FOR_A_COPY = 64
CACHE_MIB = 8
SENDERS = 32


def own_memory_mib(node):
    """Without the program's code, which is shared."""
    return int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1]) >> 10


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

    def load_one_copy(self, cluster, rounds):
        """Each round is at least a lap of the ring. Yields the active's memory at its peak in each, and after it."""
        cluster.start()
        # So that the hashing of the new passwords does not count.
        for node in cluster.nodes:
            node.kill()
            node.start()
            cluster.wait_healthy()
        active = cluster.node(cluster.databases()[0]["active"])
        cluster.others(active)[0].kill()
        senders = range(cluster.options["users"])
        message, sessions = mail.message("mail", 200_000), [active.lmtp() for _ in senders]

        def send(number):
            seen = []
            for _ in range(10):
                sessions[number].deliver(address(number), message)
                seen.append(own_memory_mib(active))
            return max(seen)

        for _ in range(rounds):
            yield max(in_parallel(send, senders)), own_memory_mib(active)

    def one_copy_a_node(self, senders=SENDERS):
        return self.new_cluster(users=senders, cache_mib=CACHE_MIB, databases=1)

    def test_a_node_with_one_copy_gives_freed_memory_back(self):
        for _, after in self.load_one_copy(self.one_copy_a_node(), rounds=3):
            self.assertLessEqual(after, CACHE_MIB + MIB_FOR_A_COPY)

    def test_a_node_with_one_copy_stays_within_its_bound_while_it_hashes_passwords(self):
        node = self.start(users=1, cache_mib=CACHE_MIB, databases=1).nodes[0]
        users = [{"address": address(it), "password": f"secret{it}"} for it in range(1, 17)]
        ended, seen = threading.Event(), []

        def watch():
            while not ended.wait(0.005):
                seen.append(own_memory_mib(node))

        watcher = threading.Thread(target=watch)
        watcher.start()
        try:
            in_parallel(lambda it: node.admin("POST", "/v1/users", it), users)
        finally:
            ended.set()
            watcher.join()
        self.assertLessEqual(max(seen), CACHE_MIB + MIB_FOR_A_COPY)

    def test_a_node_has_room_for_its_clients_sockets_before_they_come(self):
        node = self.start(users=1, databases=1).nodes[0]
        room = int(re.search(r"FDSize:\s+(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1])
        self.assertGreaterEqual(room, min(resource.getrlimit(resource.RLIMIT_NOFILE)[1], 100_000))

    def test_a_large_cache_is_no_room_for_huge_pages(self):
        node = self.start(users=1, cache_mib=1024, databases=1).nodes[0]
        # The node looks at its memory ten times a second.
        time.sleep(0.5)
        self.assertNotRegex(Path(f"/proc/{node.pid}/status").read_text(), r"THP_enabled:\s+1")

    def test_a_node_with_one_copy_does_not_creep_past_its_bound_under_32_senders(self):
        cluster = self.one_copy_a_node()
        small_disks.mount(self, cluster, [6144] * 3)
        for seen in self.load_one_copy(cluster, rounds=30):
            self.assertLessEqual(max(seen), CACHE_MIB + MIB_FOR_A_COPY)

    def test_a_node_with_one_copy_stays_within_its_cache_and_64_mib(self):
        cluster = self.one_copy_a_node(4 * SENDERS)
        # Its gigabytes would slow the disk for tests that time failovers.
        small_disks.mount(self, cluster, [6144] * 3)
        for seen in self.load_one_copy(cluster, rounds=15):
            self.assertLessEqual(max(seen), CACHE_MIB + MIB_FOR_A_COPY)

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

    def test_an_append_of_256_mib_is_taken(self):
        session = self.start(databases=1, users=1).nodes[0].imap(address(0), timeout=300)
        message = (b"Subject: large\r\n\r\n" + (b"x" * 62 + b"\r\n") * (1 << 20))[: 64 << 20]
        session.ok(multiappend("INBOX", [message] * 4))

"""The base class of the tests in which one user attacks, and another must not feel it."""

import contextlib
import os
import random
import re
import socket
import statistics
import threading
import time
from pathlib import Path

from . import mail
from .case import ClusterCase
from .cluster import address
from .system import in_parallel, peak_memory_bytes

ATTACKER, BYSTANDER = address(0), address(1)
# The nodes get few cores, so that a few clients suffice to occupy every thread of theirs.
CORES = 4
LEAST_ROUNDS = 10
# A round takes milliseconds. This tells being served from not being served, and is not about speed.
ROUND_LIMIT_SECONDS = 10
PEAK_LIMIT_BYTES = 500_000_000


class BystanderCase(ClusterCase):
    """Both users share one database, and talk to its active."""

    def setUp(self):
        super().setUp()
        cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, random.sample(sorted(cores), min(CORES, len(cores))))
        try:
            self.start(databases=1, users=2, cache_mib=32).wait_healthy()
        finally:
            os.sched_setaffinity(0, cores)
        self.node = self.cluster.node(self.cluster.databases()[0]["active"])

    def restart_with(self, **limits):
        config = Path(self.node.entry["config"])
        for name, value in limits.items():
            text, found = re.subn(rf"(?m)^{name} = .*$", f"{name} = {value}", config.read_text())
            self.assertEqual(found, 1, name)
            config.write_text(text)
        self.node.kill()
        self.node.start()
        self.cluster.wait_healthy()
        if not self.cluster.active_on(self.node):
            self.cluster.switch_over(0, self.node)
            self.cluster.wait_healthy()

    def attacker(self, *commands, node=None):
        session = (node or self.node).imap(ATTACKER)
        for command in commands:
            session.ok(command)
        return session

    def serve_bystander(self, size=20_000):
        """Returns how long it took to deliver, log in, list, search, fetch and expunge."""
        began, options = time.monotonic(), {"timeout": ROUND_LIMIT_SECONDS}
        message = mail.message(f"at {began}", size)
        with contextlib.closing(self.node.lmtp(**options)) as lmtp:
            lmtp.deliver(BYSTANDER, message)
        with contextlib.closing(self.node.imap(BYSTANDER, **options)) as session:
            self.assertTrue(session.ok('LIST "" *').lines("LIST"))
            session.ok("SELECT INBOX")
            self.assertEqual(session.ok("SEARCH BODY dots").parsed("SEARCH"), [["SEARCH", "1"]])
            [items] = session.ok("FETCH 1 (BODYSTRUCTURE BODY.PEEK[])").fetched()
            self.assertEqual(mail.without_trace(items["BODY[]"]), message)
            session.ok(r"STORE 1 +FLAGS (\Deleted)")
            session.ok("CLOSE")
        return time.monotonic() - began

    def assert_unharmed(self, what, seconds=1.5):
        rounds, until = [], time.monotonic() + seconds
        while len(rounds) < LEAST_ROUNDS or time.monotonic() < until:
            # Large mail may need buffers that small mail does not.
            rounds.append(self.serve_bystander(20_000 if len(rounds) % 5 else 3_000_000))
            self.assertLess(rounds[-1], ROUND_LIMIT_SECONDS, what)
        peak = max(peak_memory_bytes(node.pid) for node in self.cluster.nodes)
        median, longest = statistics.median(rounds), max(rounds)
        print(f"{what}: rounds of {median:.2f} s, at most {longest:.2f} s; peak {peak / 1e6:.0f} MB")
        self.assertLess(peak, PEAK_LIMIT_BYTES, what)

    def withstand(self, what, commands, setup=("EXAMINE INBOX",), clients=2 * CORES):
        """Each client sends all the commands, over and over, and throws the answers away."""
        sessions = in_parallel(lambda _: self.attacker(*setup), range(clients))
        threads = []
        for number, session in enumerate(sessions):
            # Each begins elsewhere, since the first command may outlast the attack.
            first = number % len(commands)
            lines = [f"x {command}\r\n" for command in commands[first:] + commands[:first]]
            threads += [
                threading.Thread(target=pour, args=[session.socket, "".join(lines).encode()]),
                threading.Thread(target=drain, args=[session.socket]),
            ]
        for thread in threads:
            thread.start()
        try:
            self.assert_unharmed(what)
        finally:
            for session in sessions:
                with contextlib.suppress(OSError):
                    session.socket.shutdown(socket.SHUT_RDWR)
            for thread in threads:
                thread.join()
            for session in sessions:
                session.close()


def pour(connection, data, most_bytes=1 << 40):
    """Sends the data again and again, until the connection ends."""
    with contextlib.suppress(OSError):
        for _ in range(most_bytes // len(data)):
            connection.sendall(data)


def drain(connection):
    with contextlib.suppress(OSError):
        while connection.recv(1 << 20):
            pass

"""A client that does nothing but idle, and a sender who waits until it has heard of each message.

No second message comes before that, so none can make up for a lost wake-up.
"""

import contextlib
import math
import socket
import threading
import time

from ..client import Client, Interrupted
from ..history import Exchange
from .checks import HEARING_SECONDS
from .mirror import idle
from .records import Ring


class Bell(Client):
    def __init__(self, load, user, node):
        super().__init__(load.history, user, node)
        self.load = load
        self.heard = self.rung = 0
        self.finished = threading.Event()
        # Not one of the load's threads: it has to outlast the sender.
        self.listener = threading.Thread(target=self.keep_listening, daemon=True)

    def keep_listening(self):
        while not self.finished.wait(0.05):
            with contextlib.suppress(Interrupted):
                self.listen()

    def listen(self):
        def hear(line):
            # So that an outage long past does not excuse a broken connection.
            entry.start = time.monotonic()
            if line.endswith(b" EXISTS\r\n"):
                self.heard = int(line.split()[1])

        with self.recording(Exchange) as entry:
            try:
                self.imap = self.node.imap(self.user)
                for line in self.imap.ok("SELECT INBOX").untagged:
                    hear(line)
                self.imap.socket.settimeout(None)
                if not self.finished.is_set():
                    idle(self.imap, hear)
                    raise AssertionError("the IDLE ended by itself")
            except ConnectionError:
                if not self.finished.is_set():
                    raise

    def ring(self, dice):
        nodes, outages = self.load.cluster.nodes, self.load.outages
        troubled = {outage.node for outage in outages if outage.end == math.inf}
        node = dice.choice([node for node in nodes if node.id not in troubled] or nodes)
        wanted = max(self.rung, self.heard) + 1
        with contextlib.closing(self.load.client(self.user, node)) as sender:
            sender.deliver(300)
        self.rung = wanted
        ring, deadline = self.record(Ring, self.user), math.inf
        while self.heard < wanted and time.monotonic() < deadline:
            time.sleep(0.02)
            if self.load.stopping.is_set():
                deadline = min(deadline, time.monotonic() + HEARING_SECONDS)
        ring.heard = self.heard >= wanted
        self.conclude(ring)

    def hang_up(self):
        self.finished.set()
        if session := self.imap:
            with contextlib.suppress(OSError):
                session.socket.shutdown(socket.SHUT_RDWR)
        self.listener.join()

"""A command that could destroy later mail waits until its client acknowledges something.

The node's packets to the client are dropped, and the client's still arrive. To the node that is a
command which the network held back until its client had gone. Once the packets pass again, the command runs.
"""

import io
import socket
import time

from harness import mail, tls
from harness.case import ClusterCase
from harness.cluster import PASSWORD, address
from harness.network_cluster import NetworkCluster
from test_imap_extensions import Deflated

LAYERS = ("clear", "tls", "deflate", "tls-deflate")
# A node that has made a link more recently asks every client twice.
SETTLING_SECONDS = 2.5
# Linux sends held-back data after about 0.2 s without an acknowledgement.
UNHEARD_SECONDS = 1.5
# Each entry is one packet. In each folder, another session has just marked both messages as deleted and unread.
LATE_COMMANDS = [
    ["z DELETE {}"],
    ["z EXPUNGE"],
    ["z CLOSE"],
    ["z UID STORE 2 FLAGS (Late)"],
    ["a UID STORE 1 +FLAGS.SILENT (\\Deleted)\r\nz EXPUNGE"],
    ["a UID EXPUNGE 9\r\nz UID STORE 2 FLAGS (Late)"],
    ["a UID MOVE 9 INBOX\r\nz EXPUNGE"],
    ["a NOOP", "z EXPUNGE"],
    ["a IDLE", "DONE", "z EXPUNGE"],
    ["a NOOP\r\nz FETCH 2 BODY[]"],
]


class UnheardClients(ClusterCase):
    def connect(self, user, layers):
        session = self.node.imap()
        session.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        session.port = session.socket.getsockname()[1]
        if "tls" in layers:
            tls.secure_imap(session, tls.trusting(self.cluster.dir / "ca.pem"), self.node.entry["imap"])
        session.ok(f'LOGIN "{user}" "{PASSWORD}"')
        if "deflate" in layers:
            session.ok("COMPRESS DEFLATE")
            session.socket = Deflated(session.socket)
            session.input = io.BufferedReader(session.socket)
        return session

    def state(self, folder):
        return self.owners[folder].run(f"STATUS {folder} (MESSAGES HIGHESTMODSEQ)").lines("STATUS")

    def test_in_the_clear_and_under_tls_and_compression(self):
        self.cluster = NetworkCluster(self.folder, databases=1, users=len(LAYERS) * len(LATE_COMMANDS))
        self.addCleanup(self.cluster.destroy)
        self.cluster.start()
        self.node, router = self.cluster.nodes[0], self.cluster.network.router
        self.owners, clients = {}, {}
        for layers in LAYERS:
            for number, packets in enumerate(LATE_COMMANDS):
                # Each has an account of its own, since a change that another has overtaken asks for its client again.
                user, folder = address(len(clients)), f"{layers}{number}"
                owner, session = self.node.imap(user), self.connect(user, layers)
                owner.ok(f"CREATE {folder}")
                for subject in ("unwanted", "wanted"):
                    owner.ok(f"APPEND {folder} (\\Seen)", mail.message(subject))
                session.ok(f"SELECT {folder}")
                for command in (f"SELECT {folder}", "STORE 1:2 FLAGS (\\Deleted)", "UNSELECT"):
                    owner.ok(command)
                self.owners[folder], clients[folder] = owner, (session, packets)
        saved = {folder: self.state(folder) for folder in clients}
        time.sleep(SETTLING_SECONDS)

        ports = ", ".join(str(session.port) for session, _ in clients.values())
        chain = f"chain in {{ type filter hook input priority 0; tcp dport {{ {ports} }} drop; }}"
        router.run("nft -f -", f"table ip unheard {{\n{chain}\n}}\n")
        for folder, (session, packets) in clients.items():
            for packet in packets:
                session.socket.sendall(packet.format(folder).encode() + b"\r\n")
                # The node answers each packet before the next one comes.
                time.sleep(0.03)
        time.sleep(UNHEARD_SECONDS)
        self.assertEqual([folder for folder in clients if self.state(folder) != saved[folder]], [])

        router.run("nft delete table ip unheard")
        for folder, (session, _) in clients.items():
            while not (line := session.line()).startswith(b"z "):
                pass
            self.assertTrue(line.startswith(b"z OK"), f"{folder}: {line}")
            self.assertNotEqual(self.state(folder), saved[folder], folder)

"""Name servers that can die, for programs that are started with `prefix`."""

import socket
import struct
import threading

TYPE_A = b"\0\1"


class NameServer:
    """Says that every name is 127.0.0.1. While it is not `alive`, it says nothing."""

    def __init__(self, address):
        self.address, self.alive = address, True
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((address, 53))
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            query, client = self.socket.recvfrom(512)
            if self.alive:
                self.socket.sendto(answer_to(query), client)


def answer_to(query):
    """The query's id and question, and for type A one record that points back at that question."""
    name_end = query.index(0, 12) + 1
    is_a = query[name_end : name_end + 2] == TYPE_A
    header = query[:2] + struct.pack(">5H", 0x8180, 1, is_a, 0, 0)
    record = struct.pack(">3HIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton("127.0.0.1")
    return header + query[12 : name_end + 4] + record * is_a


def prefix(folder, servers):
    """Runs the command that follows with these name servers, in this order, and the usual timeouts."""
    file = folder / "resolv.conf"
    file.write_text("".join(f"nameserver {server.address}\n" for server in servers))
    script = f'mount --bind "{file}" /etc/resolv.conf && exec "$@"'
    return ["unshare", "--mount", "sh", "-c", script, "sh"]

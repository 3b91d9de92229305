"""A ManageSieve client, and an SMTP relay that can misbehave."""

import base64
import re
import socketserver
import threading
import time

from .cluster import PASSWORD
from .system import connect


class ManageSieve:
    def __init__(self, node, user=None):
        self.socket = connect(node.entry["sieve"], 90)
        self.input = self.socket.makefile("rb")
        self.greeting = self.response()
        if user:
            self.ok(f'AUTHENTICATE "PLAIN" "{plain(user)}"')

    def response(self):
        text = b""
        while True:
            line = self.input.readline()
            if not line:
                raise ConnectionError("closed")
            while literal := re.search(rb"\{(\d+)\}\r\n\Z", line):
                line += self.input.read(int(literal[1])) + self.input.readline()
            text += line
            if re.match(rb"OK|NO|BYE", line):
                return text.decode()

    def run(self, command, script=None):
        literal = b"" if script is None else b" {%d+}\r\n%s" % (len(script.encode()), script.encode())
        self.socket.sendall(command.encode() + literal + b"\r\n")
        return self.response()

    def ok(self, command, script=None):
        response = self.run(command, script)
        assert response.splitlines()[-1].startswith("OK"), f"{command}: {response}"
        return response

    def install(self, script):
        self.ok('PUTSCRIPT "main"', script)
        self.ok('SETACTIVE "main"')
        self.ok("LOGOUT")


def plain(user, password=PASSWORD):
    return base64.b64encode(f"\0{user}\0{password}".encode()).decode()


class Relay(socketserver.ThreadingTCPServer):
    """`mood` is the reply to RCPT, "down", or "mute", which takes a message and does not say so."""

    daemon_threads = True
    request_queue_size = 64

    def __init__(self):
        super().__init__(("127.0.0.1", 0), RelaySession)
        self.address = "%s:%d" % self.server_address
        self.mood, self.taken = "250", []
        self.seconds_to_take = 0
        # An address that gets 550 in any mood.
        self.refused = None
        self.may_greet = threading.Event()
        self.may_greet.set()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        """Nodes are killed in the middle of a session."""


class RelaySession(socketserver.StreamRequestHandler):
    def handle(self):
        mood, envelope = self.server.mood, []
        if mood == "down":
            return
        self.server.may_greet.wait()
        self.wfile.write(b"220 relay\r\n")
        for line in self.rfile:
            if line == b"DATA\r\n":
                self.wfile.write(b"354 go on\r\n")
                lines = []
                while (line := self.rfile.readline()) != b".\r\n":
                    if not line:
                        return
                    lines.append(line.removeprefix(b"."))
                self.server.taken.append((*envelope, b"".join(lines)))
                if mood == "mute":
                    return
                time.sleep(self.server.seconds_to_take)
            envelope += re.findall(r"<(.*)>", line.decode())
            if envelope[1:] == [self.server.refused]:
                mood = "550"
            is_judged = line.startswith(b"RCPT") and mood.isdigit()
            self.wfile.write(f"{mood if is_judged else 250} so\r\n".encode())

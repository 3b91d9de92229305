"""Puts a server on loopback at a distance.

The relay is a process of its own. In the test's, it would queue for the interpreter behind every thread of the load,
and a link of 60 ms would take seconds on a busy machine.
"""

import asyncio
import contextlib
import socket
import subprocess
import sys


class Distant:
    """Forwards connections to a port. What clients send arrives late, in order, once `set_delay` has been called."""

    def __init__(self, test, port):
        # It ends when its input does.
        command = [sys.executable, "-I", __file__, str(port)]
        relay = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.relay = test.enterContext(relay)
        self.port = int(self.relay.stdout.readline())

    def set_delay(self, seconds):
        print(seconds, file=self.relay.stdin, flush=True)
        assert self.relay.stdout.readline(), "the relay has ended"


class Relay:
    def __init__(self, port):
        self.delay_seconds, self.target = 0, port

    async def run(self):
        server = await asyncio.start_server(self.forward, "127.0.0.1", 0)
        print(server.sockets[0].getsockname()[1], flush=True)
        while line := await asyncio.to_thread(sys.stdin.readline):
            self.delay_seconds = float(line)
            print("set", flush=True)

    async def forward(self, from_client, to_client):
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(to_client):
            from_server, to_server = await asyncio.open_connection("127.0.0.1", self.target)
            requests = asyncio.create_task(self.send_late(from_client, to_server))
            while data := await from_server.read(1 << 16):
                to_client.write(data)
                # Or a server without TCP_NODELAY, such as s3s-fs, holds the rest back for 40 ms.
                to_server.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
            requests.cancel()

    async def send_late(self, reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(1 << 16):
                asyncio.get_running_loop().call_later(self.delay_seconds, writer.write, data)


if __name__ == "__main__":
    asyncio.run(Relay(int(sys.argv[1])).run())

"""Puts a server on loopback at a distance."""

import asyncio
import contextlib
import socket
import threading


class Distant:
    """Forwards connections to a port. What clients send arrives `delay_seconds` late, in order."""

    def __init__(self, test, port):
        self.delay_seconds, self.target = 0, port
        self.loop = asyncio.new_event_loop()
        server = self.loop.run_until_complete(asyncio.start_server(self.forward, "127.0.0.1", 0))
        self.port = server.sockets[0].getsockname()[1]
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        test.addCleanup(self.loop.call_soon_threadsafe, server.close)

    async def forward(self, from_client, to_client):
        with contextlib.suppress(OSError), contextlib.closing(to_client):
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
                self.loop.call_later(self.delay_seconds, writer.write, data)

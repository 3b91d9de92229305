"""COMPRESS=DEFLATE against zlib."""

import io
import random
import socket
import zlib

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.secure import start_securely

USER = address(0)


class Deflated(io.RawIOBase):
    """Stands in for a session's socket."""

    def __init__(self, inner):
        self.inner, self.received_bytes = inner, 0
        self.deflater, self.inflater = zlib.compressobj(wbits=-15), zlib.decompressobj(-15)

    def pack(self, data):
        return self.deflater.compress(data) + self.deflater.flush(zlib.Z_PARTIAL_FLUSH)

    def sendall(self, data):
        self.inner.sendall(self.pack(data))

    def readable(self):
        return True

    def readinto(self, buffer):
        packed = self.inflater.unconsumed_tail
        while not (data := self.inflater.decompress(packed, len(buffer))) and (packed := self.inner.recv(65536)):
            self.received_bytes += len(packed)
        buffer[: len(data)] = data
        return len(data)


def compressed(node):
    session = node.imap(USER)
    session.ok("COMPRESS DEFLATE")
    session.socket = Deflated(session.socket)
    session.input = io.BufferedReader(session.socket)
    return session


class Compression(ClusterCase):
    def test_mail_and_news_cross_whole_and_smaller(self):
        node = start_securely(self, users=1, databases=1).nodes[0]
        session, idler, plain = compressed(node), compressed(node), node.imap(USER)
        self.assertIn("COMPRESSIONACTIVE", session.run("COMPRESS DEFLATE").text)
        self.assertEqual(plain.run("COMPRESS ZSTD").status, "BAD")
        idler.ok("SELECT INBOX")
        idler.socket.sendall(b"i IDLE\r\n")
        self.assertTrue(idler.line().startswith(b"+"))
        noise = random.Random(1).randbytes(300_000).replace(b"\0", b"x")
        messages = [b"Subject: x\r\n\r\n" + it for it in (b"a", noise, b"the same line\r\n" * 400_000)]
        for message in messages:
            session.ok("APPEND INBOX", message)
        self.assertRegex(idler.line(), rb"\* \d EXISTS")
        for reader in (session, plain):
            self.assertTrue(list(reader.bodies().values()) == messages)
        self.assertLess(session.socket.received_bytes, 600_000)
        for size in (*range(60, 130), *range(32_700, 32_780)):
            self.assertIn(messages[1][:size], session.ok(f"FETCH 2 BODY.PEEK[]<0.{size}>").untagged[0])

    def test_limits_and_probes_hold_as_without_it(self):
        node = self.start(users=1, databases=1).nodes[0]
        self.assertEqual(node.imap().run("COMPRESS DEFLATE").status, "BAD")
        session = compressed(node)
        session.socket.sendall(b"a" * 20_000_000)
        self.assertIn(b"BYE The command is too long", session.line())
        for bad in (b"\xff", b"\0\0\0\xff\xff" * 20_000):
            session = compressed(node)
            with self.assertRaises(ConnectionError):
                session.socket.inner.sendall(bad)
                session.line()

        # A client that has closed its sending half is probed before a change that removes mail.
        session = node.imap(USER)
        session.ok("APPEND INBOX", mail.message("doomed"))
        commands = b"b SELECT INBOX\r\nc STORE 1 +FLAGS (\\Deleted)\r\nd EXPUNGE\r\n"
        node.pause()
        session.socket.sendall(b"a COMPRESS DEFLATE\r\n" + Deflated(None).pack(commands))
        session.socket.shutdown(socket.SHUT_WR)
        node.resume()
        self.assertTrue(session.line().startswith(b"a OK"))
        self.assertRegex(zlib.decompressobj(-15).decompress(session.input.read()), rb"(?s)Still working.*\nd OK")

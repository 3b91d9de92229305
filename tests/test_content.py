"""What FETCH gives of a message, and adding many messages at once."""

import base64
import random
import socket
import time

from harness import awkward, comparison, mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.dovecot import Dovecot
from harness.imap import numbers_in
from harness.system import peak_memory_bytes

USER = address(0)
NO_BLANK_LINE = "RFC 3501 6.4.5: no blank line is fetched from a message that has none"
INVENTED = "RFC 3501 7.4.2: an envelope is what the header says; Dovecot adds what it does not say"
HIDES_THE_TEXT = (("BODY ", "BODYSTRUCTURE", "BODY[1", "BINARY[1", "BINARY.SIZE[1"), "its only part is empty, so no app shows the text")
# For each message, the start of the items in which Dovecot is wrong, and why.
DOVECOT_IS_WRONG = {
    "no body": ("BODY[HEADER.FIELDS (", NO_BLANK_LINE),
    "header without a final line break": ("BODY[HEADER.FIELDS (", NO_BLANK_LINE),
    "empty list members": ("ENVELOPE", "RFC 5322 4.4: an empty member of a list is no address"),
    "host without a mailbox": ("ENVELOPE", INVENTED),
    "type without a subtype": (("BODY ", "BODYSTRUCTURE"), "RFC 2045 5.2: it means text/plain"),
    "RFC 2231 of both kinds": (("BODY ", "BODYSTRUCTURE"), "RFC 2231 4: `o*` has no number"),
    "enclosed header cut by a boundary": (("BODY", "BINARY"), "RFC 2046 5.1.1: the CRLF is the boundary's"),
    "no boundary parameter": HIDES_THE_TEXT,
    "boundary never used": HIDES_THE_TEXT,
    "only the last boundary": HIDES_THE_TEXT,
    "CR before a line break": ("", "RFC 3501 6.3.11: it is the message's, and Dovecot drops it"),
    "base64 padded midway": ("BINARY", "RFC 2045 6.8: padding is no error, at most the end"),
    "unknown encoding": (("BINARY[2", "BINARY.SIZE[2"), "RFC 3516 4.3: only that part is refused"),
    "base64 with junk": ("BINARY", "RFC 2045 6.8: other characters must be ignored"),
    "quoted-printable with flaws": ("BINARY", "RFC 2045 6.7: a flawed escape should be kept"),
}
# Dovecot sends a bare LF as CRLF. We promise the bytes that were saved, so sizes and offsets differ.
HAS_BARE_LF = ("bare LF", "bare LF in parts", "mixed line breaks")


def append_many(session, messages, folder="INBOX", end=b"\r\n"):
    session.socket.sendall(f"many APPEND {folder}".encode())
    for message in messages:
        session.socket.sendall(b" {%d+}\r\n%s" % (len(message), message))
    session.socket.sendall(end)


def outcome(session):
    while not (line := session.line()).startswith(b"many "):
        pass
    return line[5:].decode()


class BesideDovecot(ClusterCase):
    def sessions(self):
        dovecot = Dovecot(self.folder)
        self.addCleanup(dovecot.destroy)
        return self.start(users=1).nodes[0].imap(USER), dovecot.start().imap(USER)

    def test_awkward_messages_are_described_and_cut_alike(self):
        writer, theirs = self.sessions()
        ours = self.cluster.nodes[1].imap(USER)
        for message in awkward.MESSAGES.values():
            writer.ok("APPEND INBOX", message)
            theirs.ok("APPEND INBOX", message)
        ours.ok("EXAMINE INBOX")
        theirs.ok("EXAMINE INBOX")
        for number, name in enumerate(awkward.MESSAGES, 1):
            with self.subTest(name):
                found = comparison.differences(ours, theirs, number)
                if name in HAS_BARE_LF:
                    self.assertTrue(ours.body(number) == awkward.MESSAGES[name])
                    found = comparison.apart_from_line_breaks(ours, number, found)
                excused, _reason = DOVECOT_IS_WRONG.get(name, ((), None))
                self.assertEqual(bool(found), name in DOVECOT_IS_WRONG, str(found)[:1000])
                others = {item: it for item, it in found.items() if not f"{item} ".startswith(excused)}
                self.assertFalse(others, str(others)[:1000])

    def test_a_binary_part_is_saved_so_that_any_mail_app_can_read_it(self):
        part = awkward.encoded("binary", awkward.NOISE * 100)
        message = awkward.multipart(awkward.TEXT, part)
        for session in self.sessions():
            session.socket.sendall(b"many APPEND INBOX ~{%d+}\r\n%s\r\n" % (len(message), message))
            self.assertRegex(outcome(session), "^OK")
            session.ok("EXAMINE INBOX")
            [items] = session.ok("FETCH 1 (BODY BODY[2] BINARY[2])").fetched()
            self.assertEqual(items["BODY"][1][5], b"base64")
            self.assertEqual(base64.b64decode(items["BODY[2]"]), awkward.NOISE * 100)
            self.assertEqual(items["BINARY[2]"], awkward.NOISE * 100)


class LargeContent(ClusterCase):
    def test_a_part_of_50_mb_is_decoded_in_little_memory_and_in_partials_across_a_failover(self):
        self.start(users=1, databases=1, cache_mib=8).wait_healthy()
        active = self.cluster.node(self.cluster.databases()[0]["active"])
        reading = self.cluster.others(active)[0]
        data = random.Random(1).randbytes(45_000_000)
        active.imap(USER).ok("APPEND INBOX", awkward.encoded("base64", base64.encodebytes(data)))
        self.cluster.wait_healthy()
        session = reading.imap(USER)
        session.ok("EXAMINE INBOX")
        before = peak_memory_bytes(reading.pid)
        [items] = session.ok("FETCH 1 (BINARY.SIZE[1] BINARY[1])").fetched()
        self.assertEqual(int(items["BINARY.SIZE[1]"]), len(data))
        self.assertTrue(items["BINARY[1]"] == data)
        self.assertLess(peak_memory_bytes(reading.pid) - before, len(data) / 2)
        for offset in range(0, len(data), 100_000):
            if offset == 20_000_000:
                active.kill()
            [items] = session.ok(f"FETCH 1 BINARY[1]<{offset}.100000>").fetched()
            self.assertTrue(items[f"BINARY[1]<{offset}>"] == data[offset : offset + 100_000])

    def test_fifty_thousand_parts_are_saved_whole_and_described_within_bounds(self):
        session = self.start(users=1).nodes[0].imap(USER)
        opening = b"Content-Type: multipart/mixed; boundary=%d.\r\n\r\n--%d.\r\n"
        messages = [
            b"".join(opening % (level, level) for level in range(50_000)),
            b"Content-Type: message/rfc822\r\n\r\n" * 50_000,
            awkward.multipart(*[awkward.QUOTED] * 50_000),
        ]
        for message in messages:
            session.ok("APPEND INBOX", message)
        self.assertTrue(list(session.bodies().values()) == messages)
        for line in session.ok("FETCH 1:3 (BODYSTRUCTURE BINARY.SIZE[])").lines("FETCH"):
            self.assertLess(len(line), 1_000_000)
        items = " ".join(f"BODY[{number}]" for number in range(1, 5000))
        self.assertRegex(session.run(f"FETCH 3 ({items})").text, r"^\[LIMIT\]")

    def test_readers_that_never_read_hold_bounded_memory_and_starve_nobody(self):
        node = self.start(users=2, databases=1, cache_mib=32).nodes[0]
        message = mail.message("long", 8_000_000)
        for user in (USER, address(1)):
            node.imap(user).ok("APPEND INBOX", message)
        slow = node.imap(address(1))
        slow.ok("EXAMINE INBOX")
        slow.socket.sendall(b"many FETCH 1 BODY[]\r\n")
        stalled = [node.imap(USER) for _ in range(600)]
        for session in stalled:
            session.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            session.ok("EXAMINE INBOX")
            session.socket.sendall(b"a FETCH 1 BODY[]\r\n")
        for session in stalled:
            session.socket.recv(1)
        self.assertTrue(node.imap(address(1)).bodies() == {1: message})
        self.assertIn(message, slow.line())
        print(f"peak memory of the node: {peak_memory_bytes(node.pid) // 1_000_000} MB")
        self.assertLess(peak_memory_bytes(node.pid), 600_000_000)


class Multiappend(ClusterCase):
    def test_batches_are_saved_whole_and_once_while_their_active_dies(self):
        self.start(users=1, databases=1).wait_healthy()
        saved = {}
        for turn, delay in enumerate([None, 0, 0.05, 0.2]):
            active = self.cluster.node(self.cluster.databases()[0]["active"])
            session = self.cluster.others(active)[0].imap(USER)
            sizes = [500, 30_000] * 600 + [3_000_000, 1_000_000]
            messages = [mail.message(f"{turn} {n}", size) for n, size in enumerate(sizes)]
            append_many(session, messages[:600], end=b"")
            if delay is None:
                active.kill()
            for message in messages[600:]:
                session.socket.sendall(b" {%d+}\r\n%s" % (len(message), message))
            session.socket.sendall(b"\r\n")
            if delay is not None:
                time.sleep(delay)
                active.kill()
            reply = outcome(session)
            self.assertRegex(reply, r"^OK \[APPENDUID \d+ \d+:\d+\]")
            saved |= dict(zip(numbers_in(reply.split()[3][:-1]), messages, strict=True))
            active.start()
            self.cluster.wait_healthy()
        self.assertEqual(list(saved), list(range(1, len(saved) + 1)))
        self.assertTrue(active.imap(USER).bodies() == saved)
        self.assert_copies_identical()

    def test_batches_that_are_cancelled_cut_off_or_over_quota_leave_nothing(self):
        node = self.start(users=1, databases=1).nodes[0]
        node.admin("PUT", f"/v1/users/{USER}/quota", {"quota_bytes": 15_000_000})
        session = node.imap(USER)
        self.assertIn(b" APPENDLIMIT=%d" % (64 << 20), session.greeting)
        self.assertEqual(session.status("INBOX", "APPENDLIMIT"), {"APPENDLIMIT": 64 << 20})
        messages = [mail.message(n, size) for n, size in enumerate([50_000] * 200 + [5_500_000] * 2)]
        for _ in range(3):
            append_many(session, messages, end=b" {0+}\r\n\r\n")
            self.assertRegex(outcome(session), "^NO")
            append_many(session, messages)
            self.assertRegex(outcome(session), r"^NO \[OVERQUOTA\]")
            cut = node.imap(USER)
            append_many(cut, messages, end=b"")
            cut.close()
            time.sleep(1.5)
        self.assertEqual(session.status("INBOX", "MESSAGES UIDNEXT"), {"MESSAGES": 0, "UIDNEXT": 1})
        self.cluster.checkpoint()
        # Each of the nine uploaded 20 MB, and three at most were waiting to be freed at once.
        self.assertLess(sum(path.stat().st_size for path in node.files("pages").values()), 90e6)

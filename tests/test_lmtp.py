"""LMTP: pipelining, a reply for each recipient, bad input, and bytes that come back unchanged."""

import random
import re

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.lmtp import stuffed

MULTIPART = b"Content-Type: multipart/mixed; boundary=%s\r\n\r\n--%s\r\n"
MALFORMED = {
    "no header": b"just some words\r\n",
    "no body": b"Subject: alone\r\n",
    "only a body": b"\r\nbody\r\n",
    "unclosed multipart": MULTIPART % (b"x", b"x") + b"Content-Type: text/plain\r\n\r\ncut\r\n",
    "no boundary": b"Content-Type: multipart/mixed\r\n\r\n--\r\n--\r\n",
    "broken base64": b"Content-Transfer-Encoding: base64\r\n\r\n!!!=A\r\n",
    "broken addresses": b'From: <<"a\r\nTo: (((;:,\r\nSubject: =?x?Q?=Z\r\nDate: no\r\n\r\n.\r\n',
    "bytes that are no text": b'Subject: \xff\xfe "\\\r\n\r\n' + bytes(range(128, 256)) + b"\r\n",
    "bare line ends": b"Subject: a\nX: b\r\r\n\r\none\n.\ntwo\r.\rthree\n.\r\nend\r\n",
    "long lines": b"Subject: " + b"s" * 100_000 + b"\r\n\r\n" + b"b" * 300_000 + b"\r\n",
    "deep nesting": b"".join(MULTIPART % (b"%d" % n, b"%d" % n) for n in range(3000)),
    "nested messages": b"Content-Type: message/rfc822\r\n\r\n" * 3000,
    "many parts": MULTIPART % (b"x", b"x") + b"\r\npart\r\n--x\r\n" * 20_000,
    "noise": random.Random(1).randbytes(200_000).replace(b"\0", b"") + b"\r\n",
}


class Lmtp(ClusterCase):
    def setUp(self):
        super().setUp()
        self.start()
        self.lmtp = self.cluster.nodes[0].lmtp()

    def inbox(self, user):
        return list(self.cluster.nodes[1].imap(user).bodies().values())

    def codes(self, count):
        return [self.lmtp.reply()[0] for _ in range(count)]

    def test_pipelined_transactions_get_a_reply_for_each_recipient(self):
        for extension in ("PIPELINING", "8BITMIME", "SIZE"):
            self.assertIn(extension, [line.split()[0] for line in self.lmtp.extensions])
        users = list(self.cluster.one_user_per_database().values())
        recipients = users[:2] + ["nobody@example.test"] + users[2:]
        envelope = b"MAIL FROM:<sender@client.test> BODY=8BITMIME SIZE=600\r\n"
        envelope += b"".join(f"RCPT TO:<{user}>\r\n".encode() for user in recipients) + b"DATA\r\n"
        accepted = [250, 250, 250, 550, 250, 250, 250, 250, 354]
        first, second = mail.message("first"), mail.message("second")

        self.lmtp.send(envelope)
        self.assertEqual(self.codes(9), accepted)
        self.lmtp.send(stuffed(first) + envelope)
        self.assertEqual(self.codes(6 + 9), [250] * 6 + accepted)
        self.lmtp.send(stuffed(second) + b"QUIT\r\n")
        self.assertEqual(self.codes(7), [250] * 6 + [221])

        for user in users:
            stored = self.inbox(user)
            self.assertEqual(list(map(mail.without_trace, stored)), [first, second])
            trace = stored[0][: -len(first)].decode()
            self.assertRegex(trace, r"(?m)^Return-Path: <sender@client\.test>\r$")
            self.assertRegex(trace, rf"(?m)^Delivered-To: <?{re.escape(user)}>?\r$")
            self.assertRegex(trace, r"(?m)^Received: ")

    def test_malformed_mime_comes_back_byte_for_byte(self):
        session = self.cluster.nodes[2].imap(address(0))
        for name, message in MALFORMED.items():
            with self.subTest(name):
                self.lmtp.deliver(address(0), message)
                uid = int(session.ok("APPEND INBOX", message).code("APPENDUID")[1])
                session.ok("EXAMINE INBOX")
                self.assertTrue(mail.without_trace(session.body(uid - 1)) == message)
                self.assertTrue(session.body(uid) == message)
                [items] = session.ok(f"UID FETCH {uid} FULL").fetched()
                self.assertEqual(int(items["RFC822.SIZE"]), len(message))
                self.assertEqual(len(items["ENVELOPE"]), 10)

    def test_oversized_message_gets_552_and_is_not_stored(self):
        [limit] = [int(line[5:]) for line in self.lmtp.extensions if line.startswith("SIZE ")]
        self.assertEqual(self.lmtp.code_for(b"MAIL FROM:<a@b.test> SIZE=%d" % (limit + 1)), 552)
        self.lmtp.begin(address(0))
        self.lmtp.send(stuffed((b"x" * 998 + b"\r\n") * (limit // 1000 + 1)))
        self.assertEqual(self.codes(1), [552])
        self.lmtp.deliver(address(0), mail.message("small"))
        self.assertEqual(list(map(mail.without_trace, self.inbox(address(0)))), [mail.message("small")])

    def test_malformed_commands_are_refused_and_the_session_goes_on(self):
        for line in (b"FROB", b"", b"\xff\x00\xfe", b"NOOP" * 5000):
            self.assertEqual(self.lmtp.code_for(line), 500, line[:20])
        for line in (b"MAIL", b"MAIL FROM:<unclosed", b"MAIL FROM:<a@b.test> SIZE=many"):
            self.assertIn(self.lmtp.code_for(line), (500, 501), line)
        for line in (b"DATA", b"RCPT TO:<user0@example.test>"):
            self.assertEqual(self.lmtp.code_for(line), 503, line)
        self.lmtp.send(b"MAIL FROM:<>\r\nRCPT TO:<user0@elsewhere.test>\r\nNOOP\r\nDATA\r\nRSET\r\n")
        self.assertEqual(self.codes(5), [250, 550, 250, 503, 250])
        self.lmtp.deliver(address(0), mail.message("after"))
        self.assertEqual(len(self.inbox(address(0))), 1)

    def test_message_without_its_final_dot_is_not_stored(self):
        self.lmtp.begin(address(0))
        self.lmtp.send(stuffed(mail.message("cut", 3_000_000))[:-3])
        self.lmtp.close()
        whole = mail.message("whole", 3_000_000)
        self.cluster.nodes[0].lmtp().deliver(address(0), whole)
        self.assertTrue(list(map(mail.without_trace, self.inbox(address(0)))) == [whole])

"""SEARCH and PREVIEW go by what a message says, however that is spelled."""

import base64
import quopri

from harness.case import ClusterCase
from harness.cluster import address

INNER = (
    b"Subject: enclosed\r\nMIME-Version: 1.0\r\nContent-Type: multipart/mixed; boundary=in\r\n\r\n"
    + b"--in\r\nContent-Type: image/png\r\n\r\n"
    + b"picture\r\n" * 20_000
    + b"--in\r\nContent-Type: text/plain; charset=iso-8859-1\r\nContent-Transfer-Encoding: base64\r\n\r\n"
    + base64.b64encode("für später".encode("latin-1"))
    + b"\r\n--in--\r\n"
)
ATTACHED = b"MIME-Version: 1.0\r\nContent-Type: message/global\r\nContent-Transfer-Encoding: %s\r\n\r\n%s"
# Deeper than a stored structure goes.
NESTED = b"".join(
    b"MIME-Version: 1.0\r\nContent-Type: multipart/mixed; boundary=%03d\r\n\r\n--%03d\r\n" % (n, n) for n in range(120)
)
IN_ATTACHED = [("BODY", "später"), ("TEXT", "Subject: enclosed")]


def attached(message, *encodings):
    for encoding in encodings:
        encode = base64.encodebytes if encoding == b"base64" else quopri.encodestring
        message = ATTACHED % (encoding, encode(message))
    return message


# A message, what it has, and what it lacks.
CASES = [
    ("\r\nha\u0302\u0323u GRO\u1e9e".encode(), [("BODY", "h\u1eadu"), ("BODY", "groß")], [("BODY", "hau")]),
    (ATTACHED % (b"base64", base64.encodebytes(INNER)), IN_ATTACHED, [("BODY", "picture"), ("BODY", "enclosed")]),
    (ATTACHED % (b"quoted-printable", quopri.encodestring(INNER)), IN_ATTACHED, []),
    (attached(INNER, b"base64", b"base64"), IN_ATTACHED, [("BODY", "absent")]),
    (attached(INNER, b"base64", b"quoted-printable", b"base64", b"base64"), IN_ATTACHED, [("BODY", "absent")]),
    (NESTED + ATTACHED % (b"quoted-printable", quopri.encodestring(INNER)), IN_ATTACHED, []),
    (
        b"MIME-Version: 1.0\r\nContent-Type: text/plain; charset=euc-jp\r\n\r\n" + "9\u301c5 \u22123".encode("euc-jp"),
        [("BODY", "9\u301c5"), ("BODY", "9\uff5e5"), ("BODY", "\u22123")],
        [],
    ),
    (
        b'To: team:;\r\nCc: a@x.test\r\nBcc: b@x.test, c@x.test\r\n'
        b'From: "Eva\r\n\tLind" <e@x.test>\r\nX-Id:7\tb\r\n\r\n',
        [("TO", "team:;"), ("BCC", "b@x.test, c@"), ("FROM", "Eva Lind"), ("TEXT", "X-Id:7"), ("HEADER X-Id", "7\tb")],
        [("CC", ",")],
    ),
]


class OddText(ClusterCase):
    def setUp(self):
        super().setUp()
        self.session = self.start(databases=1, users=1).living().imap(address(0))
        self.session.ok("SELECT INBOX")

    def test_sort_and_thread_take_two_spellings_of_a_subject_for_one(self):
        for subject in ("h\u1eadu groß", "ha\u0302\u0323u GRO\u1e9e", "h\u1eadu groß"):
            encoded = base64.b64encode(subject.encode())
            self.session.ok("APPEND INBOX", b"Subject: =?utf-8?b?%s?=\r\n\r\ntext\r\n" % encoded)
        self.assertEqual(self.session.ok("SORT (SUBJECT) UTF-8 ALL").untagged, [b"* SORT 1 2 3\r\n"])
        self.assertEqual(self.session.ok("THREAD ORDEREDSUBJECT UTF-8 ALL").untagged, [b"* THREAD (1 (2)(3))\r\n"])

    def test_a_search_finds_what_is_there_and_nothing_else(self):
        for message, present, absent in CASES:
            uid = self.session.ok("APPEND INBOX", message).code("APPENDUID")[1]
            for key, text in present + absent:
                with self.subTest(f"{uid} {key} {text}"):
                    [found] = self.session.ok(f"UID SEARCH CHARSET UTF-8 {key}", text.encode()).parsed("SEARCH")
                    self.assertEqual(uid in found, (key, text) in present)

    def assert_found_as_written(self, addresses):
        uid = self.session.ok("APPEND INBOX", b"To: %s\r\n\r\n" % addresses).code("APPENDUID")[1]
        [found] = self.session.ok("UID SEARCH OR DRAFT TO", addresses).parsed("SEARCH")
        self.assertIn(uid, found, addresses)

    def test_a_list_of_addresses_is_found_in_each_style_that_mail_apps_have(self):
        for named in (b"Eva <e@x.test>", b'"Eva" <e@x.test>', b'"Lind, Bo" <b@x.test>, Eva <e@x.test>'):
            for nameless in (b"c@x.test", b"<c@x.test>"):
                self.assert_found_as_written(named + b", " + nameless)

    def test_a_list_of_addresses_that_keeps_to_no_style_is_found(self):
        for addresses in (b"<a@x.test>, b@x.test", b'"Eva"<e@x.test>,b@x.test', b"e@x.test (Eva)", b"Eva  <e@x.test>"):
            self.assert_found_as_written(addresses)

    def test_a_preview_has_no_markup(self):
        html = b"MIME-Version: 1.0\r\nContent-Type: text/html\r\n\r\n<title/><img alt='a > b' src=x>Good morning"
        self.session.ok("APPEND INBOX", html)
        self.assertEqual(self.session.ok("FETCH 1 PREVIEW").fetched()[0]["PREVIEW"], b"Good morning")

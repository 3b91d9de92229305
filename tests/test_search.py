"""Searching, sorting and threading, through different nodes and across a failover."""

import select

from harness.case import ClusterCase
from harness.cluster import address

USER = address(0)
MESSAGES = (
    b"Message-ID: <a@x>\r\nSubject: =?iso-8859-1?q?Zw=F6lf?=\r\n"
    b"Date: 1 Feb 2020 10:00 +0000\r\n\r\none\r\n",
    b"Subject: Apples\r\nDate: 2 Feb 2020 10:00 +0000\r\n"
    b"Content-Type: text/plain; charset=koi8-r\r\n\r\n"
    + ("яблоко\r\n" * 300_000 + "груша\r\n").encode("koi8-r"),
    b"References: <a@x> <gone@x>\r\nSubject: Re: Mango\r\n"
    b"Date: 3 Feb 2020 10:00 +0000\r\n\r\nthree\r\n",
)


class Search(ClusterCase):
    def setUp(self):
        super().setUp()
        self.start().wait_healthy()
        self.database = self.cluster.database_of(USER)
        self.active = self.cluster.node(self.cluster.databases()[self.database]["active"])
        writer = self.active.imap(USER)
        for message in MESSAGES:
            writer.ok("APPEND INBOX", message)

    def selected(self, node):
        session = node.imap(USER)
        session.ok("SELECT INBOX")
        return session

    def assert_says(self, session, command, expected, literal=None):
        self.assertIn(f"* {expected}\r\n".encode(), session.ok(command, literal).untagged)

    def assert_answers(self, session):
        self.assert_says(session, "SEARCH CHARSET cp1251 BODY", "SEARCH 2", "ГРУША".encode("cp1251"))
        self.assert_says(session, "SEARCH CHARSET UTF-8 SUBJECT", "SEARCH 1", "ZWÖLF".encode())
        self.assert_says(session, "SORT (SUBJECT) UTF-8 ALL", "SORT 2 3 1")
        self.assert_says(session, "THREAD REFERENCES UTF-8 ALL", "THREAD (1 3)(2)")
        self.assert_says(session, "THREAD ORDEREDSUBJECT UTF-8 ALL", "THREAD (1)(2)(3)")

    def test_every_node_answers_alike_and_a_saved_result_outlives_a_failover(self):
        for node in self.cluster.nodes:
            self.assert_answers(self.selected(node))
        session = self.selected(self.cluster.others(self.active)[0])
        session.ok("SEARCH RETURN (SAVE) NOT SUBJECT apples")
        self.active.kill()
        session.ok(r"STORE $ +FLAGS (\Flagged)")
        self.assert_says(session, "SEARCH FLAGGED", "SEARCH 1 3")
        self.assert_answers(session)

    def test_a_folder_of_over_100_000_messages_is_sorted_and_threaded(self):
        session = self.selected(self.cluster.others(self.active)[0])
        session.ok("COPY 3 INBOX")
        for _ in range(16):
            session.ok("COPY 3:* INBOX")
        replies = list(range(3, 3 + 2**17))
        order = " ".join(map(str, [1, *replies, 2]))
        self.assert_says(session, "SORT (REVERSE SUBJECT) UTF-8 ALL", f"SORT {order}")
        branches = "".join(f"({number})" for number in replies)
        self.assert_says(session, "THREAD REFERENCES UTF-8 ALL", f"THREAD (1 {branches})(2)")

    def test_searches_of_thousands_of_keys_leave_a_neighbour_served(self):
        session = self.selected(self.active)
        for _ in range(4):
            session.ok("COPY 1:* INBOX")
        keys = "".join(f"OR BODY absent{number} " for number in range(4000))
        hostile = [self.selected(self.active) for _ in range(16)]
        for session in hostile:
            session.socket.sendall(f"a SEARCH {keys}BODY absent\r\n".encode())
        users = map(address, range(1, 60))
        user = next(user for user in users if self.cluster.database_of(user) == self.database)
        neighbour = self.active.imap(user)
        neighbour.ok("APPEND INBOX", MESSAGES[1])
        neighbour.ok("SELECT INBOX")
        self.assert_says(neighbour, "SEARCH BODY", "SEARCH 1", "груша".encode())
        answered, _, _ = select.select([session.socket for session in hostile], [], [], 0)
        self.assertEqual(answered, [])

"""Answers that come from summaries stay right through expunges and a failover."""

from harness.case import ClusterCase
from harness.cluster import address
from harness.system import wait_until

USER = address(0)


def message(number):
    filler = " ".join(f"w{number * 1000 + it:x}" for it in range(600))
    return f"Subject: topic {999 - number}\r\n\r\n{filler} marker{number % 50}x\r\n".encode()


class Summaries(ClusterCase):
    def assert_answers(self, node, uids):
        session = node.imap(USER)
        session.ok("SELECT INBOX")
        for command, word, expected in (
            ("UID SEARCH BODY arker7x", "SEARCH", [it for it in uids if it % 50 == 7]),
            ('UID SEARCH SUBJECT "pic 99"', "SEARCH", [it for it in uids if it < 10]),
            ("UID SORT (SUBJECT) UTF-8 ALL", "SORT", uids[::-1]),
        ):
            line = " ".join(["*", word, *map(str, expected)]) + "\r\n"
            self.assertIn(line.encode(), session.ok(command).untagged)

    def test_they_are_made_in_the_background_and_follow_the_mail(self):
        self.start().wait_healthy()
        database = self.cluster.database_of(USER)
        active = self.cluster.node(self.cluster.databases()[database]["active"])
        one, other = self.cluster.others(active)
        writer, uids = one.imap(USER), list(range(1, 301))
        for number in uids:
            writer.ok("APPEND INBOX", message(number))

        def pages():
            return max(it["pages"] for it in self.cluster.databases()[database]["copies"])

        self.cluster.checkpoint()
        before = pages()
        self.assert_answers(one, uids)
        wait_until(lambda: pages() > before + 1, "the text index is saved")
        self.assert_answers(other, uids)
        active.kill()
        self.assert_answers(other, uids)
        writer.ok("SELECT INBOX")
        writer.ok(r"UID STORE 7 +FLAGS (\Deleted)")
        writer.ok("EXPUNGE")
        uids.remove(7)
        for node in (one, other, one):
            self.assert_answers(node, uids)
        active.start()
        self.cluster.wait_healthy()
        self.assert_answers(active, uids)

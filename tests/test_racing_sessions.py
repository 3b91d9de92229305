"""Several apps work in one folder at once. Each answer must fit one order of all their commands."""

import time
from collections import Counter

from harness import mail, races
from harness.case import ClusterCase
from harness.cluster import address
from harness.pop3 import Pop3
from harness.system import in_parallel

USER = address(0)


class RacingSessions(ClusterCase):
    def setUp(self):
        super().setUp()
        self.start(databases=1, users=1).wait_healthy()
        self.nodes = self.cluster.nodes

    def check(self, steps):
        done = Counter(step.kind for step in steps if step.reply.status == "OK")
        self.assertLessEqual({"store", "conditional", "read", "copy", "move"}, set(done))
        violations = races.check(steps)
        self.assertFalse(Counter(kind for kind, _ in violations), violations[:3])

    def test_stores_reads_copies_and_moves_get_right_answers(self):
        self.check(races.race(self.nodes, USER, commands=80))

    def test_they_do_so_too_when_the_news_takes_several_calls(self):
        self.check(races.race(self.nodes, USER, commands=20, keywords=races.LONG_KEYWORDS))

    def test_a_search_is_answered_while_others_keep_changing_flags(self):
        sessions = [node.imap(USER) for node in 3 * self.nodes]
        reader, writers = sessions[0], sessions[3:]
        reader.ok("APPEND INBOX", mail.message("one"))
        for session in sessions:
            session.ok("SELECT INBOX")
        reader.ok(f"STORE 1 FLAGS ({races.LONG_KEYWORDS})")
        for _ in range(6):
            reader.ok("COPY 1:* INBOX")
        end = time.monotonic() + 8

        def work(session):
            while time.monotonic() < end:
                if session not in writers:
                    self.assertEqual(len(session.ok("UID SEARCH ALL").parsed("SEARCH")[0][1:]), 64)
                    continue
                for sign in "+-":
                    session.ok(f"UID STORE 1:* {sign}FLAGS.SILENT (w{writers.index(session)})")

        in_parallel(work, sessions)

    def test_flags_that_a_silent_store_replaces_are_not_the_last_that_it_reports(self):
        first, second = (node.imap(USER) for node in self.nodes[:2])
        first.ok("APPEND INBOX", mail.message("one"))
        for session in (first, second):
            session.ok("SELECT INBOX")
        first.ok("STORE 1 FLAGS (earlier)")
        self.assertEqual(second.ok("UID STORE 1:* FLAGS.SILENT (later)").fetched()[-1]["FLAGS"], ["later"])

    def test_a_copy_that_meets_a_pop3_quit_is_not_flagged_as_deleted(self):
        filer = self.nodes[0].imap(USER)
        filer.ok("CREATE Filed")
        filer.ok("SELECT INBOX")
        for number in range(60):
            began = time.monotonic()
            filer.ok("APPEND INBOX", mail.message(number))
            commit_seconds = time.monotonic() - began
            pop3 = Pop3(self.nodes[1].entry["pop3"], USER)
            pop3.ok("DELE 1")
            pop3.socket.sendall(b"QUIT\r\n")
            time.sleep(commit_seconds * (number % 10) / 10)
            filer.ok("UID COPY 1:* Filed")
            self.assertRegex(pop3.line(), rb"^\+OK")
            pop3.close()
        self.assertEqual(filer.status("Filed", "DELETED"), {"DELETED": 0})
        self.assertEqual(filer.status("INBOX")["MESSAGES"], 0)

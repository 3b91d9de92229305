"""A command destroys mail that its client was never told of only once that client has shown that it still waits."""

import time

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address

USER = address(0)
PROBE = b"* OK Still working\r\n"
# A node that has made a link more recently asks for every client.
SETTLING_SECONDS = 2.5


class UntoldMail(ClusterCase):
    def setUp(self):
        super().setUp()
        self.start(databases=1, users=1).wait_healthy()
        self.owner, self.late = (node.imap(USER) for node in self.cluster.nodes[:2])
        time.sleep(SETTLING_SECONDS)

    def test_the_client_is_asked_for_however_fresh_its_command_is(self):
        commands = ["DELETE {}", "EXPUNGE", "UID EXPUNGE 1:100", "UID EXPUNGE 1:100000", "CLOSE"]
        commands += ["UID MOVE 1:100 INBOX", "UID STORE 1:100 +FLAGS (\\Deleted)"]
        for number, command in enumerate(commands):
            with self.subTest(command):
                folder = f"Work{number}"
                self.owner.ok(f"CREATE {folder}")
                self.late.ok(f"SELECT {folder}")
                self.owner.ok(f"APPEND {folder} (\\Deleted)", mail.message("untold"))
                self.assertIn(PROBE, self.late.ok(command.format(folder)).untagged)
        left = [self.owner.status(f"Work{number}")["MESSAGES"] for number in range(1, len(commands))]
        self.assertEqual((self.owner.run("STATUS Work0 (MESSAGES)").status, left), ("NO", [0, 0, 0, 0, 0, 1]))

    def test_it_is_asked_for_if_it_was_told_only_after_it_had_sent_the_command(self):
        self.owner.ok("APPEND INBOX", mail.message("untold"))
        reply = self.late.ok("SELECT INBOX\r\nnext STORE 1:* +FLAGS (\\Deleted)")
        self.assertEqual((reply.parsed("EXISTS"), self.late.line()), ([["1", "EXISTS"]], PROBE))

    def test_it_is_asked_for_before_it_overwrites_a_later_flag_too(self):
        self.owner.ok("APPEND INBOX", mail.message("known"))
        for session in (self.owner, self.late):
            session.ok("SELECT INBOX")
        for number in range(50):
            self.owner.ok(f"STORE 1 FLAGS (later{number})")
            self.assertIn(PROBE, self.late.ok("STORE 1 FLAGS ()").untagged)

    def test_and_before_a_fetch_marks_mail_as_read_that_it_was_not_told_of(self):
        for session in (self.owner, self.late):
            session.ok("SELECT INBOX")
        for uid in range(1, 11):
            self.owner.ok("APPEND INBOX (\\Seen)", mail.message(uid))
            self.owner.ok(f"UID STORE {uid} -FLAGS (\\Seen)")
            self.assertIn(PROBE, self.late.ok(f"UID FETCH {uid} BODY[]").untagged)

    def test_and_before_a_run_of_stores_or_a_fetch_marks_mail_as_read_again(self):
        for number in range(2):
            self.owner.ok("APPEND INBOX (\\Seen)", mail.message(number))
        for session in (self.owner, self.late):
            session.ok("SELECT INBOX")
        for command in [*["FETCH 2 BODY[]"] * 20, "STORE 2 +FLAGS (\\Seen)\r\nnext STORE 1 +FLAGS (\\Seen)"]:
            self.owner.ok("STORE 2 -FLAGS (\\Seen)")
            self.assertIn(PROBE, self.late.ok(command).untagged)
            self.assertEqual(self.owner.status("INBOX", "UNSEEN")["UNSEEN"], 0)

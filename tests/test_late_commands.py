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
        commands = ["DELETE {}", "EXPUNGE", "UID EXPUNGE 1:100", "CLOSE", "UID STORE 1:100 +FLAGS (\\Deleted)"]
        for number, command in enumerate(commands):
            with self.subTest(command):
                folder = f"Work{number}"
                self.owner.ok(f"CREATE {folder}")
                self.late.ok(f"SELECT {folder}")
                self.owner.ok(f"APPEND {folder} (\\Deleted)", mail.message("untold"))
                self.assertIn(PROBE, self.late.ok(command.format(folder)).untagged)
        left = [self.owner.status(f"Work{number}")["MESSAGES"] for number in range(1, len(commands))]
        self.assertEqual((self.owner.run("STATUS Work0 (MESSAGES)").status, left), ("NO", [0, 0, 0, 1]))

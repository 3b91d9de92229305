"""Sieve's `enotify`: notifications by mail."""

import email

from harness.sieve import ManageSieve
from harness.system import wait_until
from test_sieve import USER, SieveCase, filed, numbered

SCRIPT = """require ["enotify", "fileinto", "mailbox", "variables"];
if header :matches "subject" "*" { notify :message "New: ${1}" "mailto:pager@away.test"; }
fileinto :create "Work";"""


class Notifications(SieveCase):
    def test_each_message_causes_one_that_outlasts_a_failover(self):
        self.start_with(1, has_relay=True, databases=1)
        session = ManageSieve(self.node, USER)
        self.assertIn('"NOTIFY" "mailto"', session.greeting)
        session.install(SCRIPT)
        self.relay.mood = "450"
        self.assertEqual(self.codes(numbered(1)) + self.codes(numbered(1)), [250, 250])
        self.cluster.node(self.cluster.databases()[0]["active"]).kill()
        self.node, self.relay.mood = self.cluster.living(), "250"
        [(sender, recipient, text)] = self.await_relayed(1)
        self.assertEqual((sender, recipient), (USER, "pager@away.test"))
        self.assertEqual(email.message_from_bytes(text)["Subject"], "New: 1")
        # One that comes back causes no other.
        self.assertEqual(self.codes(b"X-Number: 2\r\n" + text, USER), [250])
        self.await_relayed(1)
        self.assertEqual(filed(self.node.imap(USER)), [("Work", it, "") for it in "112"])

    def test_without_a_relay_the_other_rules_run(self):
        self.start_with(1, databases=1)
        session = ManageSieve(self.node, USER)
        self.assertNotIn("NOTIFY", session.greeting.upper())
        session.install(SCRIPT)
        self.assertEqual((self.codes(numbered(1)), filed(self.node.imap(USER))), ([250], [("Work", "1", "")]))
        wait_until(lambda: "this server has no relay" in self.node.log.read_text(), "the reason in the log")

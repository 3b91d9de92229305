"""A relay, or a reader, that takes its time."""

import time
from concurrent.futures import ThreadPoolExecutor

import test_sieve
from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.identity import Issuer, Key
from harness.sieve import ManageSieve
from harness.system import wait_until
from test_logins import encode, set_auth
from test_sieve import USER, numbered

SENDER = "sender@client.test"


class SlowRelay(test_sieve.SieveCase):
    def test_a_retry_waits_for_a_relay_that_is_slow_to_take_the_message(self):
        self.start_with(1, has_relay=True)
        ManageSieve(self.node, USER).install('redirect "far@away.test";')
        self.relay.mood = "450"
        self.assertEqual(self.codes(numbered(1)), [250])
        self.relay.mood, self.relay.seconds_to_take = "250", 33
        wait_until(lambda: self.relay.taken, "the retry")
        time.sleep(self.relay.seconds_to_take)
        self.assertNotIn("no reply came", "".join(node.log.read_text() for node in self.nodes))

    def test_a_slow_relay_gets_each_letter_once_from_deliveries_side_by_side(self):
        self.start_with(1, has_relay=True)
        ManageSieve(self.node, USER).install('redirect "far@away.test";')
        self.relay.seconds_to_take = 45
        message = numbered(1)
        with ThreadPoolExecutor() as pool:
            first = pool.submit(self.codes, message)
            wait_until(lambda: self.relay.taken, "the first try")
            self.assertEqual([code for code, _ in test_sieve.send(self.nodes[1], [USER], message, SENDER)], [250])
            self.assertEqual(first.result(), [250])
        time.sleep(20)
        self.assertEqual(len(self.relay.taken), 1)

    def test_mail_on_which_the_relay_hangs_holds_up_no_other_account(self):
        self.start_with(2, has_relay=True, databases=1)
        for user in (USER, address(1)):
            ManageSieve(self.node, user).install('redirect "far@away.test";')
        self.relay.mood = "450"
        for number in range(20):
            self.assertEqual(self.codes(numbered(number)), [250])
        self.relay.mood, self.relay.seconds_to_take = "250", 500
        wait_until(lambda: self.relay.taken, "a retry that hangs")
        self.relay.mood = "450"
        self.assertEqual(self.codes(numbered("other"), recipients=[address(1)]), [250])
        self.relay.mood = "250"
        wait_until(lambda: any(b"X-Number: other" in text for *_, text in self.relay.taken), "the other's retry")


class SlowReader(ClusterCase):
    def test_a_fetch_reads_nothing_after_its_token_has_expired(self):
        node, key = self.start(databases=1, users=1).nodes[0], Key(self.folder, "1")
        set_auth(node, {"oauth": Issuer(self, [key]).table})
        self.cluster.wait_healthy()
        owner, reader = node.imap(USER), node.imap()
        owner.ok("APPEND INBOX", mail.message("large", 1_000_000))
        owner.ok("SELECT INBOX")
        for _ in range(7):
            owner.ok("COPY 1:* INBOX")
        expiry = int(time.time()) + 8
        reader.ok("AUTHENTICATE XOAUTH2 " + encode(f"user={USER}\1auth=Bearer {key.token(USER, exp=expiry)}\1\1"))
        reader.socket.sendall(b"a EXAMINE INBOX\r\nb FETCH 1:* BODY[]\r\n")
        # Clocks may differ by 5 s.
        time.sleep(max(0, expiry + 7 - time.time()))
        self.assertLess(reader.input.read().count(b"Subject: large"), 64)

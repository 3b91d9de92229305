"""Redirects wait in the account's outbox until the relay takes them."""

import contextlib
import re
import time
from pathlib import Path

import test_sieve
from harness import mail
from harness.clock import HOUR, Clock
from harness.sieve import ManageSieve
from harness.system import wait_until
from test_sieve import REPEAT, USER, numbered

DAY = 24 * HOUR
# Longer than a redirect's first pause, and than the nodes take to read each other's clocks.
RETRY_SECONDS = 8


class Outbox(test_sieve.SieveCase):
    def begin(self, script, mood):
        self.start_with(1, has_relay=True)
        self.clocks = {}
        for node in self.nodes:
            folder = self.folder / f"clock{node.id}"
            folder.mkdir()
            self.clocks[node.id] = Clock(folder)
            node.entry["command"] = self.clocks[node.id].prefix + node.entry["command"]
        self.restart_all()
        ManageSieve(self.node, USER).install('require ["copy", "vacation"];' + script)
        self.relay.mood = mood

    def restart_all(self):
        for node in self.nodes:
            node.kill()
        for node in self.nodes:
            node.start()
        self.cluster.wait_healthy()

    def active(self):
        return self.cluster.node(self.cluster.databases()[self.cluster.database_of(USER)]["active"])

    def jump(self, seconds):
        for clock in self.clocks.values():
            clock.jump_wall(seconds)

    def inbox(self):
        with contextlib.closing(self.cluster.living().imap(USER)) as session:
            return list(session.bodies().values())

    def test_a_redirect_that_is_put_off_for_five_hours_is_sent_in_the_end(self):
        self.begin('redirect "far@away.test";', "450")
        self.assertEqual(self.codes(numbered(1)), [250])
        self.jump(5 * HOUR)
        time.sleep(RETRY_SECONDS)
        self.relay.mood = "250"
        self.jump(6 * HOUR)
        wait_until(lambda: self.relay.taken, "the redirect")
        self.assertEqual(self.inbox(), [])

    def test_redirects_outlast_a_restart_of_all_nodes_and_a_failover_and_go_once(self):
        self.begin('redirect "far@away.test"; redirect "near@away.test";', "down")
        messages = [numbered(1, 3_000_000), numbered(2)]
        for message in messages + messages:
            self.assertEqual(self.codes(message), [250])
        self.restart_all()
        self.active().kill()
        self.relay.mood = "250"
        wait_until(lambda: len(self.relay.taken) >= 4, "the redirects")
        self.jump(DAY)
        time.sleep(RETRY_SECONDS)
        # One that the killed node had begun is marked.
        taken = [(sender, to, text.removeprefix(REPEAT)) for sender, to, text in self.relay.taken]
        self.assertTrue(all(text.startswith(b"Delivered-To") for *_, text in taken))
        self.assertCountEqual(
            [(sender, to, mail.digest(mail.without_trace(text))) for sender, to, text in taken],
            [("sender@client.test", f"{to}@away.test", mail.digest(it)) for to in ("far", "near") for it in messages],
        )
        self.assertEqual(self.inbox(), [])

    def test_after_five_days_the_inbox_gets_the_message_and_a_notice(self):
        self.begin('redirect "far@lapsed.test";', "450")
        self.assertEqual(self.codes(numbered(1)), [250])
        self.jump(4.9 * DAY)
        time.sleep(RETRY_SECONDS)
        self.assertEqual(self.inbox(), [])
        self.jump(5.1 * DAY)
        wait_until(self.inbox, "the notice")
        message, notice = self.inbox()
        self.assertEqual(mail.without_trace(message), numbered(1))
        self.assertRegex(notice, rb"(?s)could not be redirected.*far@lapsed\.test.*450.*Subject: 1\r\n")

    def test_so_it_does_if_the_relay_stays_down_or_is_no_longer_configured(self):
        self.begin('redirect "far@away.test";', "down")
        for number in (1, 2):
            self.assertEqual(self.codes(numbered(number)), [250])
            if number == 2:
                for config in (Path(node.entry["config"]) for node in self.nodes):
                    config.write_text(re.sub(r"(?m)^relay = .*$", "", config.read_text()))
                self.restart_all()
            self.jump(number * 5.1 * DAY)
            wait_until(lambda count=2 * number: len(self.inbox()) == count, "the notice")
            self.assertEqual(mail.without_trace(self.inbox()[-2]), numbered(number))
        self.assertIn(b"no relay", self.inbox()[-1])

    def test_a_repeat_is_marked_though_its_note_has_expired(self):
        self.begin('redirect "far@away.test";', "mute")
        self.assertEqual(self.codes(numbered(1)), [250])
        wait_until(lambda: self.relay.taken, "the first try")
        for node in self.nodes:
            node.kill()
        self.relay.mood = "250"
        self.jump(8 * DAY)
        for node in self.nodes:
            node.start()
        wait_until(lambda: len(self.relay.taken) > 1, "the repeat")
        self.assertTrue(self.relay.taken[-1][2].startswith(REPEAT))

    def test_a_copy_is_saved_at_once_and_a_later_refusal_adds_only_a_notice(self):
        self.begin('redirect :copy "far@lapsed.test";', "450")
        self.assertEqual(self.codes(numbered(1)), [250])
        self.assertEqual(len(self.inbox()), 1)
        self.relay.mood = "550"
        wait_until(lambda: len(self.inbox()) > 1, "the notice")
        _, notice = self.inbox()
        self.assertIn(b"refused it with 550", notice)

    def test_a_wrong_clock_gives_up_no_redirect(self):
        self.begin('redirect "far@away.test";', "450")
        # The node that takes the message is behind, and then the one that tries it again is ahead.
        self.node = self.cluster.others(self.active())[0]
        self.clocks[self.node.id].jump_wall(-9 * DAY)
        self.assertEqual(self.codes(numbered(1)), [250])
        self.clocks[self.node.id].jump_wall(0)
        time.sleep(3)
        self.clocks[self.active().id].jump_wall(9 * DAY)
        time.sleep(RETRY_SECONDS)
        self.relay.mood = "250"
        wait_until(lambda: self.relay.taken, "the redirect")
        self.assertEqual(self.inbox(), [])

    def test_a_wrong_clock_repeats_no_response_and_no_redirect(self):
        self.begin('vacation :days 1 :addresses "bob@example.test" "Away"; redirect "far@away.test";', "250")
        self.assertEqual(self.codes(numbered(1)), [250])
        self.await_relayed(2)
        self.clocks[self.node.id].jump_wall(9 * DAY)
        self.assertEqual(self.codes(numbered(1)), [250])
        self.assertCountEqual([it[1] for it in self.await_relayed(2)], ["far@away.test", "sender@client.test"])

    def test_while_no_two_clocks_agree_a_redirect_waits(self):
        self.begin('redirect "far@away.test";', "250")
        for days, clock in enumerate(self.clocks.values()):
            clock.jump_wall(9 * days * DAY)
        time.sleep(RETRY_SECONDS)
        self.assertEqual(self.codes(numbered(1)), [250])
        self.assertEqual(self.relay.taken, [])
        self.jump(0)
        wait_until(lambda: self.relay.taken, "the redirect")

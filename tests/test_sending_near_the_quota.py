"""A script sends nothing for mail that then bounces for want of room."""

from collections.abc import Callable

import test_sieve
from harness import mail
from harness.sieve import ManageSieve
from harness.system import wait_until
from test_sieve import NOTICE, USER, filed, numbered

REDIRECT = 'require "copy"; if header :is "X-Number" "1" { redirect :copy "far@away.test"; }'


class Watched(list):
    """The relay's letters. It calls `action` before it confirms one."""

    def __init__(self, action: Callable[[], object]) -> None:
        super().__init__()
        self.action = action

    def append(self, letter: object) -> None:
        super().append(letter)
        self.action()


class NearTheQuota(test_sieve.SieveCase):
    def begin(self, script: str, **options: object) -> None:
        self.start_with(1, has_relay=True, databases=1, **options)
        ManageSieve(self.node, USER).install(script)

    def set_quota(self, size: int) -> None:
        self.assertEqual(self.cluster.command("user quota", USER, size).returncode, 0)

    def test_nothing_is_sent_for_mail_whose_room_a_long_copy_takes(self) -> None:
        self.begin(REDIRECT, faulty_disks=True)
        session = self.node.imap(USER, timeout=300)
        for _ in range(15):
            session.ok("APPEND INBOX", mail.message("copied"))
        for command in ("CREATE Copies", "SELECT INBOX", *["COPY 1:* INBOX"] * 12):
            session.ok(command)
        self.set_quota(2 * session.status("INBOX", "SIZE")["SIZE"] + 20_000)
        for node in self.nodes:
            node.fault("slow", delay_ms=500)
        session.socket.sendall(b"a COPY 1:* Copies\r\n")
        self.assertIn(b"Still working", session.input.readline())
        # This is committed after the copy's first step, which books its room.
        self.assertEqual(self.codes(numbered(2)), [250])
        [code] = self.codes(numbered(1, 40_000))
        for node in self.nodes:
            node.fault("slow", delay_ms=0)
        self.assertIn((code, self.outbox(), self.relay.taken), [(451, [], []), (552, [], [])])

    def test_mail_that_was_redirected_does_not_bounce_if_other_mail_takes_its_room(self) -> None:
        self.begin(REDIRECT)
        self.set_quota(100_000)
        rival = []
        self.relay.taken = Watched(lambda: rival.extend(self.codes(numbered(2, 60_000))))
        self.assertEqual(self.codes(numbered(1, 60_000)), [250])
        # It was saved before it left, so the other finds the room taken.
        self.assertEqual((wait_until(lambda: rival, "the other mail"), len(self.relay.taken)), ([552], 1))

    def test_mail_that_was_redirected_does_not_bounce_if_a_second_redirect_is_refused(self) -> None:
        self.begin('redirect "one@away.test"; redirect "two@away.test";')
        self.set_quota(100_000)
        self.relay.refused = "two@away.test"
        self.assertEqual(self.codes(numbered(1, 200_000)), [250])
        self.await_relayed(1)
        self.assertEqual(filed(self.node.imap(USER)), [("INBOX", "1", ""), ("INBOX", NOTICE, "")])

"""What connections that finish nothing can take from a node and from its other clients."""

from harness.case import ClusterCase
from harness.cluster import address
from harness.lmtp import stuffed
from harness.pop3 import Pop3
from harness.sieve import ManageSieve
from harness.system import wait_until

USER = address(0)
MANY_PARTS = b'Content-Type: multipart/mixed; boundary="x"\r\n\r\n' + b"--x\r\n\r\n" * 7000


class Crowds(ClusterCase):
    def setUp(self):
        super().setUp()
        self.start(databases=1, users=2).wait_healthy()
        self.node = self.cluster.nodes[0]

    def test_unfinished_messages_of_many_parts_are_held_to_their_accounts_share(self):
        crowd = [self.node.lmtp() for _ in range(20)]
        for lmtp in crowd:
            lmtp.begin(USER)
            lmtp.send(MANY_PARTS)
        wait_until(lambda: self.node.logged().count("many parts") >= 12, "most to be put off", seconds=20)
        self.node.lmtp().deliver(address(1), MANY_PARTS)
        self.node.lmtp().deliver(USER, b"Subject: plain\r\n\r\n" + b"text\r\n" * 100_000)
        for lmtp in crowd:
            lmtp.send(stuffed(b"--x--\r\n"))
        codes = [lmtp.reply()[0] for lmtp in crowd]
        self.assertLessEqual(set(codes), {250, 451})
        self.assertGreaterEqual(codes.count(451), 12)
        self.node.lmtp().deliver(USER, MANY_PARTS)
        self.assertEqual(self.node.imap(USER).status("INBOX")["MESSAGES"], codes.count(250) + 2)

    def test_pop3_sessions_with_the_old_password_do_not_keep_the_owner_out(self):
        old = [Pop3(self.node.entry["pop3"], USER) for _ in range(10)]
        self.assertEqual(self.cluster.command("user passwd", USER, "--password", "another").returncode, 0)
        owner = Pop3(self.node.entry["pop3"])
        owner.ok(f"USER {USER}")
        self.assertEqual(owner.run("PASS another"), "+OK Logged in")
        for session in old:
            session.close()

    def test_silent_strangers_give_way_at_the_managesieve_port_and_users_do_not(self):
        early = ManageSieve(self.node, USER)
        strangers = [ManageSieve(self.node) for _ in range(300)]
        wait_until(lambda: "ready" in ManageSieve(self.node).greeting, "a free place", seconds=20)
        with self.assertRaises(ConnectionError):
            strangers[0].ok("NOOP")
        early.ok("LISTSCRIPTS")

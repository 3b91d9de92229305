"""Mail for a database that is out is refused at once, and so takes no connection from the others."""

import re

from harness import mail
from harness.case import ClusterCase
from harness.cluster import Node
from harness.lmtp import LmtpError
from harness.system import wait_until

ROUNDS = 30


class WaitingDatabases(ClusterCase):
    def setUp(self):
        super().setUp()
        self.start(nodes=6, databases=12, users=120)
        self.cluster.wait_healthy()

    def refusals(self, node):
        text = node.http("GET", "/metrics")[1].decode()
        return sum(map(int, re.findall(r'^candor_operations_refused\S*"outage"\S* (\d+)$', text, re.M)))

    def lose_two_copies(self, fault, cure, keeps_active):
        users = self.cluster.one_user_per_database()
        waiting, *others = self.cluster.databases().values()
        copies = sorted((it["node"] for it in waiting["copies"]), key=waiting["active"].__eq__)
        lost = set(copies[:2] if keeps_active else copies[1:])
        sound = next(it for it in others if not lost & {copy["node"] for copy in it["copies"]})
        unlucky, lucky = users[waiting["id"]], users[sound["id"]]
        door = next(it for it in self.cluster.nodes if it.id not in copies)
        for node in lost:
            fault(self.cluster.node(node))

        def is_refused_at_once():
            with self.assertRaisesRegex(LmtpError, "^451"):
                door.lmtp().deliver(unlucky, mail.message("too early"))
            return self.refusals(door) > 0

        wait_until(is_refused_at_once, "a refusal for the outage")
        sender, before = door.lmtp(), self.refusals(door)
        for _ in range(ROUNDS):
            sender.send(f"MAIL FROM:<>\r\nRCPT TO:<{unlucky}>\r\nRCPT TO:<{lucky}>\r\nDATA\r\n".encode())
            for code in (250, 451, 250, 354):
                sender.expect(code)
            sender.finish(mail.message("for both"))
        self.assertEqual(self.refusals(door) - before, ROUNDS)

        for node in lost:
            cure(self.cluster.node(node))
        self.cluster.wait_healthy()
        sender.deliver(unlucky, mail.message("in time"))
        self.assertEqual(door.imap(unlucky).status("INBOX")["MESSAGES"], 1)
        self.assertEqual(door.imap(lucky).status("INBOX")["MESSAGES"], ROUNDS)

    def test_mail_for_a_database_without_an_active_is_refused_at_once(self):
        self.lose_two_copies(Node.kill, Node.start, keeps_active=False)

    def test_a_wait_for_one_database_finds_the_others_that_are_out(self):
        users = self.cluster.one_user_per_database()
        door, *others = self.cluster.nodes
        for user in users.values():
            door.lmtp().deliver(user, mail.message("before"))
        for node in others:
            node.kill()

        def calls():
            return re.search(r"^candor_calls_total (\d+)$", door.http("GET", "/metrics")[1].decode(), re.M)[1]

        def is_refused_without_a_call(user):
            before = calls()
            with self.assertRaisesRegex(LmtpError, "^451"):
                door.lmtp().deliver(user, mail.message("too early"))
            return calls() == before

        first, *_, last = users.values()
        wait_until(lambda: is_refused_without_a_call(first), "a refusal for the outage")
        self.assertTrue(is_refused_without_a_call(last))

    def test_so_is_mail_for_an_active_whose_passives_are_paused(self):
        self.lose_two_copies(Node.pause, Node.resume, keeps_active=True)

"""A crowd is told to try again before its mail is read, but only if it is too much work."""

import re
import signal
import threading

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.lmtp import LmtpError
from harness.system import in_parallel, wait_until

# Several times what makes a node crowded, and within the usual limit of 1,024 open files.
CROWD = 500


class Crowds(ClusterCase):
    def setUp(self):
        super().setUp()
        self.start(users=CROWD, databases=1)
        self.cluster.wait_healthy()
        [self.active] = (node for node in self.cluster.nodes if self.cluster.active_on(node))
        self.door = self.cluster.others(self.active)[0]
        self.senders = [self.door.lmtp() for _ in range(CROWD)]

    def metric(self, node, name):
        text = node.http("GET", "/metrics")[1].decode()
        return sum(map(int, re.findall(rf"^candor_{name}\S* (\d+)$", text, re.M)))

    def test_a_crowd_that_waits_for_a_failover_is_not_refused(self):
        self.active.pause()
        for number, sender in enumerate(self.senders):
            sender.send(f"MAIL FROM:<>\r\nRCPT TO:<{address(number)}>\r\nDATA\r\n".encode())

        def finish(sender):
            for code in (250, 250, 354):
                sender.expect(code)
            sender.finish(mail.message("patient"))

        in_parallel(finish, self.senders)
        self.assertEqual(self.metric(self.door, "operations_refused"), 0)

    def test_a_greedy_account_is_refused_before_its_messages_and_its_neighbour_is_not(self):
        message, has_been_refused = mail.message("flood", 500_000), threading.Event()

        def flood(sender):
            saved = 0
            while not has_been_refused.is_set() and saved < 3:
                try:
                    sender.begin(address(0))
                except LmtpError as error:
                    self.assertRegex(str(error), "^451 4.3.2")
                    has_been_refused.set()
                    return saved, 1
                sender.finish(message)
                saved += 1
            return saved, 0

        def bystand(sender):
            while not has_ended.wait(0.05):
                sender.deliver(address(1), mail.message("modest"))

        def everybody(part):
            if part == "bystander":
                return bystand(self.door.lmtp())
            try:
                return in_parallel(flood, self.senders)
            finally:
                has_ended.set()

        has_ended = threading.Event()
        saved, refused = map(sum, zip(*in_parallel(everybody, ["bystander", "crowd"])[1]))
        self.assertGreater(refused, 0)
        self.assertEqual(self.metric(self.door, "operations_refused"), refused)
        self.assertGreater(sum(self.metric(node, "share_delays") for node in self.cluster.nodes), 0)
        self.assertEqual(self.door.imap(address(0)).status("INBOX")["MESSAGES"], saved)

    def test_only_a_message_for_many_gives_way_and_each_recipient_gets_it_once(self):
        self.senders[0].deliver(address(0), mail.message("personal", 900_000))
        self.assertEqual(self.metric(self.door, "bulk_calls"), 0)
        readers, letters = [address(number) for number in range(1, 101)], 8

        def send(sender):
            recipients = "".join(f"RCPT TO:<{it}>\r\n" for it in readers)
            sender.send(f"MAIL FROM:<>\r\n{recipients}DATA\r\n".encode())
            for code in [250] * (1 + len(readers)) + [354]:
                sender.expect(code)
            sender.finish(mail.message("newsletter"))
            for _ in readers[1:]:
                sender.expect(250)

        in_parallel(send, self.senders[:letters])
        self.assertGreaterEqual(self.metric(self.door, "bulk_calls"), letters * len(readers))
        for reader in readers[::9]:
            self.assertEqual(self.door.imap(reader).status("INBOX")["MESSAGES"], letters)

    def test_a_starved_node_sends_its_crowd_away_and_takes_clients_again_once_it_has_time(self):
        session, has_time = self.door.imap(address(0)), threading.Event()

        def starve():
            while not has_time.is_set():
                self.door.signal(signal.SIGSTOP)
                has_time.wait(0.15)
                self.door.signal(signal.SIGCONT)
                has_time.wait(0.02)

        def has_refused_some():
            for number, sender in enumerate(self.senders):
                sender.send(f"RSET\r\nMAIL FROM:<>\r\nRCPT TO:<{address(number)}>\r\n".encode())
            for sender in self.senders:
                self.assertIn([sender.reply()[0] for _ in range(3)], ([250, 250, 250], [250, 250, 451]))
            return self.metric(self.door, 'operations_refused_total{cause="starvation"')

        starving = threading.Thread(target=starve)
        starving.start()
        try:
            wait_until(has_refused_some, "the node to find that it is starved", seconds=120)
            self.assertRegex(session.line(), rb"^\* BYE \[UNAVAILABLE\] This server is too busy")
            self.assertEqual(self.door.http("GET", "/readyz")[0], 503)
        finally:
            has_time.set()
            starving.join()
        wait_until(lambda: "takes clients again" in self.door.logged(), "the node to recover", seconds=120)
        self.door.lmtp().deliver(address(0), mail.message("afterwards"))
        self.assertEqual(self.door.imap(address(0)).status("INBOX")["MESSAGES"], 1)

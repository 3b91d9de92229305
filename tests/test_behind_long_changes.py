"""What a mailbox's other clients see of a long change."""

import contextlib
import threading

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.lmtp import stuffed

USER = address(0)


class SlowDisks(ClusterCase):
    def prepare_long_copy(self, users, delay_ms=300):
        first, second, _ = self.start(databases=1, users=users, faulty_disks=True).nodes
        session = first.imap(USER, timeout=300)
        for number in range(15):
            session.ok("APPEND INBOX", mail.message(number))
        for command in ("CREATE Copies", "SELECT INBOX", *["COPY 1:* INBOX"] * 13):
            session.ok(command)
        # The copy then takes about a minute.
        for node in self.cluster.nodes:
            node.fault("slow", delay_ms=delay_ms)
        return session, second

    def test_a_delivery_waits_for_a_long_copy(self):
        session, second = self.prepare_long_copy(users=1)

        def copy():
            with contextlib.suppress(ConnectionError):
                session.run("COPY 1:* Copies")

        copying = threading.Thread(target=copy, daemon=True)
        copying.start()
        lmtp = second.lmtp(timeout=300)
        while copying.is_alive():
            lmtp.deliver(USER, mail.message("meanwhile"))

    def test_a_message_for_several_accounts_passes_a_long_copy_and_other_folders_stay_open(self):
        session, second = self.prepare_long_copy(users=2, delay_ms=500)
        reader, lmtp = second.imap(USER, timeout=300), second.lmtp(timeout=300)
        reader.ok("CREATE Other")
        session.socket.sendall(b"a COPY 1:* Copies\r\n")
        self.assertIn(b"Still working", session.input.readline())
        for line in ("MAIL FROM:<>", f"RCPT TO:<{address(1)}>", f"RCPT TO:<{USER}>"):
            self.assertEqual(lmtp.code_for(line.encode()), 250)
        self.assertEqual(lmtp.code_for(b"DATA"), 354)
        lmtp.send(stuffed(mail.message("to both")))
        self.assertEqual([lmtp.reply()[0] for _ in range(2)], [250, 250])
        reader.ok("SELECT Other")
        for node in self.cluster.nodes:
            node.fault("slow", delay_ms=0)
        self.assertIn(b"a OK", next(line for line in session.input if line.startswith(b"a ")))
        counts = [reader.status(name)["MESSAGES"] for name in ("INBOX", "Copies")]
        self.assertEqual(counts, [(15 << 13) + 1, 15 << 13])

    def test_no_delivery_waits_on_for_a_sender_that_has_left_or_beside_another_accounts(self):
        session, second = self.prepare_long_copy(users=2, delay_ms=500)
        # Only the copy's end can tell that more mail fits in this, so deliveries have to wait for it.
        quota = 2 * session.status("INBOX", "SIZE")["SIZE"] + 1_000_000
        self.assertEqual(self.cluster.command("user quota", USER, str(quota)).returncode, 0)
        leaver, shared = second.lmtp(), second.lmtp(timeout=300)
        leaver.begin(USER)
        for line in ("MAIL FROM:<>", f"RCPT TO:<{address(1)}>", f"RCPT TO:<{USER}>"):
            self.assertEqual(shared.code_for(line.encode()), 250)
        session.socket.sendall(b"a COPY 1:* Copies\r\n")
        self.assertIn(b"Still working", session.input.readline())
        leaver.send(stuffed(mail.message("given up")))
        leaver.close()
        self.assertEqual(shared.code_for(b"DATA"), 354)
        shared.send(stuffed(mail.message("to both")))
        self.assertEqual([shared.reply()[0] for _ in range(2)], [250, 451])
        for node in self.cluster.nodes:
            node.fault("slow", delay_ms=0)
        self.assertIn(b"a OK", next(line for line in session.input if line.startswith(b"a ")))
        self.assertEqual(session.status("INBOX")["MESSAGES"], 15 << 13)

"""What a mailbox's other clients see of a long change."""

import base64
import contextlib
import os
import threading

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.lmtp import stuffed

USER = address(0)


class SlowDisks(ClusterCase):
    def prepare_long_copy(self, users, delay_ms=300, doublings=13):
        first, second, _ = self.start(databases=1, users=users, faulty_disks=True).nodes
        session = first.imap(USER, timeout=300)
        for number in range(15):
            session.ok("APPEND INBOX", mail.message(number))
        for command in ("CREATE Copies", "SELECT INBOX", *["COPY 1:* INBOX"] * doublings):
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

    def test_a_large_multiappend_passes_a_long_copy(self):
        session, second = self.prepare_long_copy(users=1, delay_ms=500)
        writer = second.imap(USER, timeout=300)
        writer.ok("CREATE Other")
        bodies = (base64.encodebytes(os.urandom(20_000)).replace(b"\n", b"\r\n") for _ in range(80))
        messages = [mail.message(number) + body for number, body in enumerate(bodies)]
        session.socket.sendall(b"a COPY 1:* Copies\r\n")
        self.assertIn(b"Still working", session.input.readline())
        answers = (line for line in session.input if line.startswith(b"a "))
        copying = threading.Thread(target=next, args=[answers], daemon=True)
        copying.start()
        writer.ok(b"APPEND Other" + b"".join(b" {%d+}\r\n%s" % (len(it), it) for it in messages))
        self.assertTrue(copying.is_alive())
        for node in self.cluster.nodes:
            node.fault("slow", delay_ms=0)
        copying.join()
        self.assertEqual(list(writer.bodies("Other").values()), messages)
        self.assertEqual(writer.status("Copies")["MESSAGES"], 15 << 13)

    def test_no_delivery_waits_on_for_a_sender_that_has_left_or_beside_another_accounts(self):
        session, second = self.prepare_long_copy(users=2, delay_ms=500, doublings=15)
        session.ok(r"STORE 1:* +FLAGS.SILENT (\Deleted)")
        leaver, shared = second.lmtp(), second.lmtp(timeout=300)
        leaver.begin(USER)
        for line in ("MAIL FROM:<>", f"RCPT TO:<{address(1)}>", f"RCPT TO:<{USER}>"):
            self.assertEqual(shared.code_for(line.encode()), 250)
        # More mail fits in this only once the expunge has all but ended, so deliveries have to wait for it.
        self.assertEqual(self.cluster.command("user quota", USER, "10000").returncode, 0)
        session.socket.sendall(b"a EXPUNGE\r\n")
        self.assertIn(b"Still working", session.input.readline())
        leaver.send(stuffed(mail.message("given up")))
        leaver.close()
        self.assertEqual(shared.code_for(b"DATA"), 354)
        shared.send(stuffed(mail.message("to both")))
        self.assertEqual([shared.reply()[0] for _ in range(2)], [250, 451])
        for node in self.cluster.nodes:
            node.fault("slow", delay_ms=0)
        self.assertIn(b"a OK", next(line for line in session.input if line.startswith(b"a ")))
        self.assertEqual(session.status("INBOX")["MESSAGES"], 0)

"""Postfix asks about recipients, and refuses at once what LMTP would refuse later."""

import smtplib
from pathlib import Path

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.postfix import Postfix
from harness.system import claim_ports, wait_until
from test_accounts import coming_from

ROOMY, TIGHT, NOBODY = address(0), address(1), "nobody@example.test"


def netstring(text):
    return f"{len(text)}:{text},".encode()


class Lookups(ClusterCase):
    def setUp(self):
        super().setUp()
        self.node, self.port = self.start(users=2, databases=1).nodes[0], f"127.0.0.1:{claim_ports()}"
        config = Path(self.node.entry["command"][-1])
        text = config.read_text().replace("[listen]", f'[listen]\nlookups = "{self.port}"')
        text = text.replace("lmtp_proxies = []", 'lmtp_proxies = ["127.0.0.3"]')
        config.write_text(text.replace("127.0.0.0/8", "127.0.0.1"))
        self.node.kill()
        self.node.start()
        wait_until(lambda: self.ask(netstring(f"recipients {ROOMY}")) == b"9:OK exists,", "the port")

    def ask(self, request, source="127.0.0.1"):
        try:
            with coming_from(source, request)(self.port, 60) as connection:
                return connection.recv(4096)
        except ConnectionError:
            return b""

    def rcpt(self, recipient, *options):
        with smtplib.SMTP("127.0.0.1", self.postfix.port, "client.test", timeout=120) as smtp:
            smtp.ehlo()
            self.assertEqual(smtp.mail("stranger@client.test", options)[0], 250)
            code, text = smtp.docmd(f"RCPT TO:<{recipient}>")
            return f"{code} {text.split()[0].decode()}"

    def test_postfix_refuses_only_what_is_certain(self):
        self.assertEqual(self.cluster.command("user quota", TIGHT, "10KiB").returncode, 0)
        self.postfix = Postfix(
            self,
            [self.node],
            virtual_mailbox_maps=f"socketmap:inet:{self.port}:recipients",
            virtual_alias_maps=f"inline:{{alias@example.test={ROOMY}}}",
            smtpd_recipient_restrictions=f"check_policy_service inet:{self.port}",
        )
        known = [ROOMY.upper(), ROOMY.replace("@", "+news@"), '"' + ROOMY.replace("@", '+a b"@'), TIGHT]
        for recipient in (*known, "alias@example.test"):
            self.assertEqual(self.rcpt(recipient, "SIZE=1000"), "250 2.1.5", recipient)
        for recipient in (NOBODY, NOBODY.replace("@", "+news@")):
            self.assertEqual(self.rcpt(recipient), "550 5.1.1")
        self.assertEqual(self.rcpt(TIGHT, "SIZE=20000"), "552 5.2.2")
        self.assertEqual(self.rcpt(ROOMY, "SIZE=20000"), "250 2.1.5")
        self.postfix.send(TIGHT, ["alias@example.test"], mail.message("taken"))
        self.postfix.await_empty_queue()
        self.assertEqual(len(self.node.imap(ROOMY).bodies()), 1)

        for node in self.cluster.others(self.node):
            node.kill()
        self.assertRegex(self.ask(netstring(f"recipients {NOBODY}")), rb"^\d+:TEMP 451 ")
        self.assertEqual(self.rcpt(NOBODY), "451 4.3.0")
        self.node.kill()
        self.assertRegex(self.rcpt(NOBODY), "^451 ")

    def test_only_listed_networks_and_sound_requests_are_answered(self):
        request = netstring(f"recipients {NOBODY}")
        self.assertEqual(self.ask(request, "127.0.0.2"), b"")
        for client, reply in (("127.0.0.1", b"9:NOTFOUND ,"), ("127.0.0.2", b"")):
            header = f"PROXY TCP4 {client} 127.0.0.1 1 2\r\n".encode()
            self.assertEqual(self.ask(header + request, "127.0.0.3"), reply)
        for bad in (b"8193:", b"99999", b"1:ab", b"1x"):
            self.assertIn(b"PERM Expected a netstring", self.ask(bad))
        self.assertIn(b"PERM The only map", self.ask(netstring(f"aliases {ROOMY}")))
        for bad in (b"LHLO x\r\n", b"size=1\n\n", b"request=smtpd_access_policy\n" * 256):
            self.assertIn(b"action=451 4.3.5 Expected", self.ask(bad))

"""Other people's programs work with Candor."""

import imaplib
import subprocess

from harness.case import ClusterCase
from harness.cluster import PASSWORD, address


def output_of(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, timeout=60).stdout


class Clients(ClusterCase):
    def test_swaks_delivers_and_imaplib_and_curl_read_through_other_nodes(self):
        first, second, third = (node.entry for node in self.start().nodes)
        user = address(0)
        server = ["--protocol", "LMTP", "--server", first["lmtp"], "--helo", "client.test"]
        output_of("swaks", *server, "--from", "ada@client.test", "--to", user, "--body", "Hello!")

        host, port = second["imap"].split(":")
        with imaplib.IMAP4(host, int(port), timeout=60) as session:
            session.login(user, PASSWORD)
            self.assertEqual(session.select(), ("OK", [b"1"]))
            self.assertEqual(session.search(None, "UNSEEN"), ("OK", [b"1"]))
            message = session.fetch("1", "(RFC822)")[1][0][1]
        self.assertIn(b"\r\n\r\nHello!\r\n", message)

        curl = ["curl", "--silent", "--show-error", "--noproxy", "*", "-u", f"{user}:{PASSWORD}"]
        self.assertEqual(output_of(*curl, f"imap://{third['imap']}/INBOX;UID=1"), message)
        self.assertIn(b"INBOX", output_of(*curl, f"imap://{third['imap']}/"))

"""Deleted mail leaves the page files. The rounds that take hours are tested in `candor-mail`."""

import base64
import os

from harness.case import ClusterCase
from harness.cluster import address, wait_until

WORDS = b"only-for-the-first-account"


class DeletedAccount(ClusterCase):
    def holders(self):
        self.cluster.checkpoint()
        return [
            node.id
            for node in self.cluster.nodes
            if any(WORDS in path.read_bytes() for path in node.files("pages").values())
        ]

    def test_its_mail_leaves_every_copy_and_its_neighbours_mail_stays(self):
        self.start(databases=1, users=2).wait_healthy()
        lmtp = self.cluster.nodes[0].lmtp()
        bodies = [base64.encodebytes(os.urandom(size)).replace(b"\n", b"\r\n") for size in (90, 30_000, 900_000)]
        for body in bodies:
            lmtp.deliver(address(0), b"Subject: " + WORDS + b"\r\n\r\n" + body)
            lmtp.deliver(address(1), b"Subject: another\r\n\r\n" + body)
        self.assertEqual(self.holders(), [1, 2, 3])

        self.assertEqual(self.cluster.command("user delete", address(0)).returncode, 0)
        wait_until(lambda: not self.holders(), "the mail to leave the page files", 30)
        kept = self.cluster.nodes[1].imap(address(1)).bodies()
        self.assertEqual([kept[uid].split(b"\r\n\r\n", 1)[1] for uid in sorted(kept)], bodies)

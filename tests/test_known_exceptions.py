"""The exceptions that promises have gained. As in `test_known_issues`, only each verdict is expected to fail."""

import contextlib
import socket
import unittest

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.disk import LOG_BYTES, PAGE_BYTES, Pages, holding
from harness.imap import ImapError
from harness.lmtp import stuffed
from harness.sieve import ManageSieve

USER = address(0)
PRECIOUS = mail.message("precious", 100_000)


def inbox(node):
    return [mail.without_trace(body) for body in node.imap(USER).bodies().values()]


class PageLostEverywhere(ClusterCase):
    def setUp(self):
        super().setUp()
        self.start(databases=1, users=2).wait_healthy()
        lmtp = self.cluster.living().lmtp()
        lmtp.deliver(USER, PRECIOUS)
        for number in range(LOG_BYTES // 4_000_000 + 2):
            lmtp.deliver(address(1), mail.message(number, 4_000_000))
        self.cluster.wait_healthy()
        self.cluster.checkpoint()
        body = sorted(holding(Pages(self.cluster.living(), 0).get(range(200)), [PRECIOUS]))
        self.cluster.stop()
        for node in self.cluster.nodes:
            Pages(node, 0).put({body[len(body) // 2]: bytes(PAGE_BYTES)})
            # On a busy machine, some log may not have gone yet.
            for segment in node.files("segment").values():
                segment.unlink()
        self.cluster.start()
        self.served = []
        with contextlib.suppress(ImapError, ConnectionError):
            self.served = inbox(self.cluster.living())

    # Known issue: without an archive, its bytes are nowhere.
    @unittest.expectedFailure
    def test_mail_outlasts_the_loss_of_its_page_on_every_copy(self):
        self.assertIn(PRECIOUS, self.served)


class CloneAtTheSameAddresses(ClusterCase):
    """The cluster takes mail without etcd. Then copies of its disks from before that start in its place."""

    uses_etcd = True

    def setUp(self):
        super().setUp()
        nodes = self.start(databases=1, users=1).nodes
        self.cluster.wait_healthy()
        nodes[0].lmtp().deliver(USER, mail.message("old"))
        self.etcd.kill()
        (self.folder / "old-disk").mkdir()
        for node in nodes:
            node.pause()
        clones = [node.copy_disk(self.folder / f"old-disk/{node.id}") for node in nodes]
        for node in nodes:
            node.resume()
        nodes[0].lmtp().deliver(USER, PRECIOUS)
        for node, clone in zip(nodes, clones):
            node.kill()
            node.replace_disk(clone)
        self.etcd.start()
        for node in nodes:
            node.start()
        self.cluster.wait_healthy()
        self.served = inbox(self.cluster.living())

    # Known issue: it looks like a reboot.
    @unittest.expectedFailure
    def test_a_clone_at_the_same_addresses_serves_no_old_mailbox(self):
        self.assertIn(PRECIOUS, self.served)


class SlowProxy(ClusterCase):
    def setUp(self):
        super().setUp()
        node = self.start(databases=1, users=1).living()
        self.owner, upstream = node.imap(USER), node.imap(USER)
        self.owner.ok("CREATE Work")
        client, proxy = socket.socketpair()
        client.sendall(b"a DELETE Work\r\n")
        client.close()
        self.owner.ok("APPEND Work", PRECIOUS)
        upstream.socket.sendall(proxy.recv(100))
        next(line for line in upstream.input if line.startswith(b"a "))

    # Known issue: the node can't know that the proxy's client has left.
    @unittest.expectedFailure
    def test_a_command_that_a_proxy_held_back_deletes_no_later_mail(self):
        self.assertEqual(self.owner.run("STATUS Work (MESSAGES)").status, "OK")


class SlowProxyAndAFetch(ClusterCase):
    def setUp(self):
        super().setUp()
        node = self.start(databases=1, users=1).living()
        owner, upstream = node.imap(USER), node.imap(USER)
        owner.ok("APPEND INBOX (\\Seen)", PRECIOUS)
        for session in (owner, upstream):
            session.ok("SELECT INBOX")
        client, proxy = socket.socketpair()
        client.sendall(b"a FETCH 1 BODY[]\r\n")
        client.close()
        owner.ok("STORE 1 FLAGS ()")
        upstream.socket.sendall(proxy.recv(100))
        next(line for line in upstream.input if line.startswith(b"a OK"))
        self.flags = owner.ok("FETCH 1 FLAGS").fetched()[-1]["FLAGS"]

    # Known issue: as above.
    @unittest.expectedFailure
    def test_a_fetch_that_a_proxy_held_back_marks_no_mail_as_read(self):
        self.assertNotIn("\\Seen", self.flags)

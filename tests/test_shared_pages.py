"""Losses that cost no mail: pages that all mailboxes share, and the names of a copy's files."""

import shutil
from contextlib import closing

from harness.case import ClusterCase
from harness.cluster import address
from harness.disk import PAGE_BYTES, File, Pages, spoil_pages
from harness.lmtp import LmtpError
from harness.lying import await_rest
from harness.system import wait_until

SUMMARY, RECEIPTS = 0, 4
USER = address(0)


class SharedPages(ClusterCase):
    def setUp(self):
        super().setUp()
        self.start(databases=1, faulty_disks=True).wait_healthy()
        self.saved = []
        for node in self.cluster.nodes:
            self.assertTrue(self.deliver(node))
        await_rest(self.cluster)
        self.cluster.checkpoint()

    def deliver(self, node):
        body = b"Subject: %d\r\n\r\n" % len(self.saved) + b"%070d\r\n" % len(self.saved) * 500
        with closing(node.lmtp()) as lmtp:
            try:
                lmtp.deliver(USER, body)
            except LmtpError as refusal:
                self.assertTrue(refusal.retryable, refusal)
                return False
        self.saved.append(body)
        return True

    def assert_all_mail_is_there(self):
        with closing(self.cluster.living().imap(USER)) as imap:
            found = imap.bodies().values()
        self.assertEqual([body[body.index(b"Subject: ") :] for body in found], self.saved)
        self.assert_copies_identical()

    def test_mail_flows_again_when_no_copy_has_the_summary_or_the_receipts(self):
        for node in self.cluster.nodes:
            node.set_repair(log_rebuilds=False)
        spoil_pages(self.cluster.nodes, 0, dict.fromkeys([SUMMARY, RECEIPTS], b"Z" * PAGE_BYTES))
        first, *others = self.cluster.nodes
        self.assertFalse(self.deliver(first))
        wait_until(lambda: self.deliver(first), "a delivery", 30, pause=0.2)
        # These have yet to hear of the new era, and their clients must not notice.
        for node in others:
            self.assertTrue(self.deliver(node))
        self.assertEqual(self.cluster.quarantine()["mailboxes"], [])
        self.assert_all_mail_is_there()

    def test_a_copy_that_is_deleted_under_its_running_node_is_made_again(self):
        victim = self.cluster.node(self.cluster.databases()[0]["active"])
        root = File(victim, 0, "root").path
        shutil.rmtree(root.parent)
        self.assertTrue(self.deliver(victim))
        victim.http("POST", "/v1/databases/0/checkpoint", f"Bearer {victim.token}")
        wait_until(root.exists, "the copy's files", 30)
        self.cluster.wait_healthy()
        self.assertTrue(self.deliver(victim))
        self.assert_all_mail_is_there()

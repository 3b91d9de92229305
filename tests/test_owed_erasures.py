"""A deleted account's events on a node that was down at the deletion."""

from harness import events, mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.system import wait_until

USER, OTHER = address(0), address(1)
MESSAGE_ID = b"<of-the-first-owner@client.test>"


class OwedErasures(ClusterCase):
    def setUp(self):
        super().setUp()
        self.start(databases=1, users=2).wait_healthy()
        self.taker, self.witness, self.away = self.cluster.nodes
        for node in self.cluster.nodes:
            self.shown(node)
        self.away.lmtp().deliver(USER, b"Message-ID: " + MESSAGE_ID + b"\r\n\r\nprivate\r\n")
        wait_until(self.is_stored, "the event to be stored")
        self.away.kill()

    def is_stored(self):
        return any(MESSAGE_ID in it.read_bytes() for it in self.away.data.glob("events/*"))

    def shown(self, node):
        """The account's deliveries, once every node tells of its own."""

        def whole_page():
            page = events.history(node, USER, event="delivery")
            return not page["unanswered"] and page

        return wait_until(whole_page, "all nodes to answer")["events"]

    def test_the_order_outlasts_the_disk_of_the_node_that_took_it_and_a_kill_of_all(self):
        for user in (OTHER, USER):
            self.taker.admin("DELETE", f"/v1/users/{user}")
        for node in (self.witness, self.taker):
            node.kill()
        self.taker.replace_disk()
        for node in self.cluster.nodes:
            node.start()
        self.cluster.wait_healthy()
        self.witness.admin("POST", "/v1/users", {"address": USER, "password": "the next owner's"})
        self.assertEqual(self.shown(self.away), [])
        wait_until(lambda: not self.is_stored(), "the event to be erased")
        self.away.lmtp().deliver(USER, mail.message("welcome"))
        self.assertEqual(len(self.shown(self.witness)), 1)

    def test_orders_that_cannot_be_read_at_a_start_are_not_overwritten(self):
        keepers = (self.taker, self.witness)
        self.taker.admin("DELETE", f"/v1/users/{USER}")
        file, aside = self.taker.data / "erasures", self.folder / "erasures"
        wait_until(file.exists, "the order to be saved")
        for node in keepers:
            node.kill()
        (self.witness.data / "erasures").unlink(missing_ok=True)
        file.rename(aside)
        # Opening it fails, but not for its absence.
        file.symlink_to(file)
        for node in keepers:
            node.start()
        deletion = ("DELETE", f"/v1/users/{OTHER}", f"Bearer {self.taker.token}")
        wait_until(lambda: self.taker.http(*deletion)[0] in (204, 404), "another deletion")
        self.assertTrue(file.is_symlink(), "the file was overwritten")
        aside.replace(file)
        self.away.start()
        wait_until(lambda: not self.is_stored(), "the event to be erased")

"""A source keeps moved accounts while their target is short of a copy, but not deleted ones."""

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.system import wait_until


class OneNodeDown(ClusterCase):
    def test_a_deleted_accounts_mail_leaves_its_source_too(self):
        self.check_deletion(is_added_again=False)

    def test_it_does_though_the_address_is_used_again(self):
        self.check_deletion(is_added_again=True)

    def check_deletion(self, is_added_again):
        cluster, users = self.start(databases=1, users=8), [address(number) for number in range(8)]
        node = cluster.nodes[0]
        cluster.wait_healthy()
        for user in users:
            node.lmtp().deliver(user, mail.message(f"private to {user}"))
        wait_until(lambda: node.http("POST", "/v1/growth", f"Bearer {node.token}", {"to": 2})[0] < 300, "the order")
        wait_until(lambda: node.admin("GET", "/v1/growth")["slots_to_move"] == 0, "the handover")
        cluster.nodes[2].kill()
        deleted, staying, *_ = (user for user in users if cluster.database_of(user) == 1)
        wait_until(lambda: cluster.command("user delete", deleted).returncode == 0, "the deletion")
        if is_added_again:
            self.assertEqual(cluster.command("user add", deleted, "--password", "another").returncode, 0)

        def source_has(user):
            node.http("POST", "/v1/databases/0/checkpoint", f"Bearer {node.token}")
            return f"private to {user}".encode() in (node.data / "db0/pages").read_bytes()

        wait_until(lambda: not source_has(deleted), "the source to erase the account", 90, pause=1)
        self.assertEqual(node.imap(staying).status("INBOX")["MESSAGES"], 1)

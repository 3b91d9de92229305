"""What one node alone knows, and an operator must see at any."""

from pathlib import Path

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.events import metrics, restart
from harness.system import claim_ports, wait_until
from test_several_disks import Orders, held_by


class Troubles(Orders, ClusterCase):
    uses_etcd = True

    def needs_attention(self, words):
        problems = self.cluster.node(1).admin("GET", "/v1/overview")["problems"]
        return any(it["severity"] == "attention" and words in it["text"] for it in problems)

    def test_another_node_tells_of_a_stuck_retirement_and_of_a_lost_coordinator(self):
        node = self.start(databases=2, users=1, disks=2).node(3)
        self.cluster.wait_healthy()
        (database,) = held_by(node, 2)
        in_the_way = node.data / f"disk1/db{database}"
        in_the_way.mkdir()
        self.accepted("retire", node, 2)
        wait_until(lambda: self.needs_attention("Node 3, disk 2: retiring"), "word of the retirement", pause=0.5)
        in_the_way.rmdir()
        wait_until(lambda: not self.needs_attention("retiring"), "the retirement to go on")

        config = Path(node.entry["config"])
        config.write_text(config.read_text().replace(self.etcd.url, f"http://127.0.0.1:{claim_ports()}"))
        restart(node)
        wait_until(lambda: self.needs_attention("coordinator does not answer node 3"), "word of the coordinator")


class Packing(ClusterCase):
    def test_an_account_that_waits_to_be_packed_is_counted(self):
        nodes = self.start(databases=1, users=2).nodes
        session = nodes[0].imap(address(0))
        session.ok("SELECT INBOX")

        def waiting():
            return sum(metrics(it).get('candor_accounts_to_pack{database="0"}', 0) for it in nodes)

        def leave_gaps():
            for _ in range(32):
                session.ok("APPEND INBOX", mail.message("packed", 6000))
            session.ok(r"STORE 1 +FLAGS.SILENT (\Deleted)")
            session.ok("EXPUNGE")
            return waiting() == 1

        self.assertEqual(waiting(), 0)
        wait_until(leave_gaps, "the account to be counted", pause=0.5)

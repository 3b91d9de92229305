"""Scripts go on working while a cluster rolls from the older build, whose deliveries have another form."""

from unittest import mock

from harness.cluster import CANDOR
from harness.sieve import ManageSieve
from harness.system import wait_until
from test_outbox_exits import redirect_to_a_busy_relay
from test_sieve import USER, SieveCase, filed, numbered
from test_upgrades import Steps

ALIAS = "desk@example.test"
SCRIPT = f"""require ["copy", "duplicate", "envelope", "fileinto", "vacation"];
if duplicate {{ discard; stop; }}
if envelope "to" "{ALIAS}" {{ fileinto "Absent"; }} else {{ fileinto "Work"; }}
redirect :copy "far@away.test"; vacation "Away.";"""


class Rolling(Steps, SieveCase):
    uses_etcd = True

    def outbox(self, user=USER):
        """An export needs the command of the same release as the node that it asks, which is the first."""
        with mock.patch("harness.cluster.CANDOR", self.cluster.nodes[0].entry["command"][0]):
            return super().outbox(user)

    def deliver(self, node, number):
        """Each comes twice, and has a sender of its own."""
        self.node, before = node, len(self.relay.taken)
        message = f"Message-ID: <{number}@client.test>\r\nTo: {USER}\r\n".encode() + numbered(number)
        for _ in range(2):
            self.assertEqual(self.codes(message, f"{number}@client.test", (ALIAS, USER)), [250, 250])
        sent = self.await_relayed(before + 2)[before:]
        self.assertCountEqual([to for _, to, _ in sent], ["far@away.test", f"{number}@client.test"])

    def test_mail_is_filed_redirected_and_answered_once_at_each_stage(self):
        self.start_older(databases=1, users=1)
        redirect_to_a_busy_relay(self)
        self.relay.mood, nodes = "250", self.cluster.nodes
        self.cluster.command("alias add", ALIAS, USER).check_returncode()
        nodes[0].imap(USER).ok("CREATE Work")
        ManageSieve(nodes[0], USER).install(SCRIPT)

        new = self.cluster.others(self.cluster.node(self.cluster.databases()[0]["active"]))[-1]
        self.replace([new], CANDOR)
        old = self.cluster.others(new)
        for number, (node, active) in enumerate([(new, old[0]), (old[0], new), (new, new)]):
            self.make_active(active)
            self.deliver(node, number)

        self.replace(old, CANDOR)
        self.finish()
        self.deliver(new, 3)
        self.assertEqual(filed(new.imap(USER)), [(folder, it, "") for folder in ("INBOX", "Work") for it in "0123"])

    def make_active(self, node):
        def is_active():
            if self.cluster.databases()[0]["active"] != node.id:
                self.cluster.command("switchover", 0, "--to", node.id)
            return self.cluster.databases()[0]["active"] == node.id

        wait_until(is_active, f"node {node.id} to be active")

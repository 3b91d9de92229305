"""`tests/load` rides out the death of all nodes, and fails a run that is wrong or vacuous."""

import subprocess
import time
from pathlib import Path

from harness.case import ClusterCase
from harness.cluster import PASSWORD
from harness.network_cluster import NetworkCluster


class LoadCommand(ClusterCase):
    def begin(self, *options):
        command = [Path(__file__).with_name("load"), "--users", "60", "--password", PASSWORD]
        command += ["--token", self.cluster.living().token, "--out", self.folder, *options]
        command += [node.entry["imap"] for node in self.cluster.nodes]
        self.load = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        self.addCleanup(self.load.kill)
        return self.load.stdout.readline()

    def assert_ends(self, code, verdict):
        output = self.load.communicate()[0]
        (self.folder / "load.log").write_text(output)
        self.assertEqual(self.load.returncode, code, output)
        self.assertRegex(output.splitlines()[-1], verdict)

    def test_passes_when_all_nodes_die_and_return(self):
        nodes = self.start().nodes
        self.assertIn("started", self.begin("--seconds=12", "--disruptions=1", "--failovers=6"))
        time.sleep(4)
        for node in nodes:
            node.kill()
        for node in nodes:
            node.start()
        self.assert_ends(0, "PASSED")

    def test_passes_when_all_machines_fall_silent_and_return(self):
        self.cluster = NetworkCluster(self.folder, databases=2)
        self.addCleanup(self.cluster.destroy)
        self.cluster.start()
        nodes, router = self.cluster.nodes, self.cluster.network.router
        self.assertIn("started", self.begin("--seconds=20", "--disruptions=1", "--failovers=2"))
        time.sleep(4)
        for node in nodes:
            router.run(f"ip link set {node.host.cable} down")
        for node in nodes:
            node.kill()
        time.sleep(5)
        for node in nodes:
            router.run(f"ip link set {node.host.cable} up")
            node.start()
        self.assert_ends(0, "PASSED")

    def test_passes_over_tls_when_a_node_dies_and_returns(self):
        self.cluster = NetworkCluster(self.folder, databases=2)
        self.addCleanup(self.cluster.destroy)
        self.cluster.start()
        ca = self.cluster.dir / "ca.pem"
        victim = self.cluster.node(self.cluster.databases()[0]["active"])
        self.assertIn("started", self.begin("--seconds=10", "--failovers=1", "--ca", ca))
        time.sleep(4)
        victim.kill()
        victim.start()
        self.assert_ends(0, "PASSED")

    def test_fails_without_the_wanted_faults_and_erases_only_when_told_to(self):
        self.start()
        self.assertIn("started", self.begin("--seconds=5", "--disruptions=50"))
        self.assert_ends(1, r"FAILED: \{'vacuous': \d+\}")
        self.assertEqual(self.begin(), "")
        self.assertEqual(self.load.wait(), 2)
        self.assertIn("started", self.begin("--seconds=5", "--erase"))
        self.assert_ends(0, "PASSED")

    def test_fails_when_mail_vanishes(self):
        user = self.start().one_user_per_database()[0]
        self.assertIn("started", self.begin("--seconds=5"))
        time.sleep(3)
        session = self.cluster.living().imap(user)
        for command in ("SELECT INBOX", r"UID STORE 1:* +FLAGS (\Deleted)", "EXPUNGE"):
            session.ok(command)
        self.assert_ends(1, "lost or stale")

"""The verdict of `candor status`, its exit codes, and the overview behind them."""

from harness.case import ClusterCase
from harness.cluster import address
from harness.system import wait_until


class Verdict(ClusterCase):
    def await_verdict(self, code, word):
        def checked():
            result = self.cluster.command("status", "--check")
            return result.returncode == code and result.stdout

        printed = wait_until(checked, f"exit code {code}")
        self.assertTrue(printed.startswith(word), printed)
        return printed

    def test_it_follows_the_loss_of_one_node_after_another(self):
        first, second, third = self.start(databases=30, users=1, cache_mib=16).nodes
        self.assertNotIn("DATABASE", self.await_verdict(0, "OK"))
        self.assertEqual(self.cluster.command("status", "--all").stdout.count(" online "), 30)

        third.pause()
        printed = self.await_verdict(1, "ATTENTION")
        self.assertIn("Node 3 does not answer", printed)
        overview = first.admin("GET", "/v1/overview")
        self.assertEqual([(it["copies"], len(it["disks"])) for it in overview["nodes"][::2]], [(30, 1), (30, 0)])
        down = next(it for it in overview["problems"] if (it["kind"], it["node"]) == ("node_down", 3))
        self.assertEqual(down["databases"], list(range(30)))

        third.kill()
        second.kill()
        wait_until(lambda: first.admin("GET", "/v1/overview")["databases"]["online"] == 0, "all to wait")
        printed = self.await_verdict(2, "CRITICAL")
        self.assertLess(len(printed.splitlines()), 40, printed)
        self.assertEqual(self.cluster.command("status").returncode, 0)

        first.kill()
        self.await_verdict(2, "CRITICAL")
        self.assertEqual(self.cluster.command("status").returncode, 1)

    def test_it_is_critical_while_every_disk_of_a_database_hangs(self):
        self.start(databases=1, users=1, faulty_disks=True).wait_healthy()
        session = self.cluster.node(1).imap(address(0))
        for node in self.cluster.nodes:
            node.fault("slow", delay_ms=60_000)
        session.socket.sendall(b"x CREATE Stuck\r\n")
        wait_until(lambda: all(it["problem"] for it in self.cluster.databases()[0]["copies"]), "the hang")
        self.assertEqual(self.cluster.command("status", "--check").returncode, 2)

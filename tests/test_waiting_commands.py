"""A command with `--wait` ends when its work has, and outlasts a time in which no node answers."""

import signal
import subprocess
import threading

from harness.cluster import CANDOR, Node
from harness.node_disks import NodeDisksCase
from harness.system import in_parallel, wait_until


class Restart(NodeDisksCase):
    def watch_across_a_restart(self, *arguments: str | int) -> None:
        """The caller has set a fault that holds the work up until the restart."""
        output = self.folder / "command.log"
        with open(output, "wb") as file:
            command = [CANDOR, *map(str, arguments), "--wait", "--dir", self.cluster.dir]
            process = subprocess.Popen(command, stdout=file, stderr=file)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        wait_until(output.read_text, "the order to be taken")
        in_parallel(Node.await_faults, self.cluster.nodes)
        for node in self.cluster.nodes:
            node.signal(signal.SIGKILL)
        for disk in self.mounted:
            disk.heal()
        in_parallel(Node.await_death, self.cluster.nodes)
        wait_until(lambda: "no node answers" in output.read_text(), output.read_text, 60)
        in_parallel(Node.start, self.cluster.nodes)
        self.assertEqual(process.wait(120), 0, output.read_text())
        self.cluster.wait_healthy()
        self.assert_has_all_mail()

    def test_disk_retire(self) -> None:
        self.new_cluster(databases=1, users=1)
        _, new = self.mount("disk1"), self.mount("disk2")
        self.start_with_mail()
        new.lie("hang_sync", "*db0/*")
        self.order("retire", 1)
        new.await_count("hang_sync")
        self.watch_across_a_restart("disk", "retire", "--node", 1, "--disk", 1)
        self.assertTrue((self.node.data / "disk2/db0").exists())

    def test_database_move(self) -> None:
        self.new_cluster(nodes=4, databases=1, users=1, faulty_disks=True)
        self.start_with_mail()
        holders = [it["node"] for it in self.copies()]
        (joining,) = (it for it in self.cluster.nodes if it.id not in holders)
        joining.fault("rates", rates={"drop": 1.0}, files=["pages"])
        self.watch_across_a_restart("database", "move", 0, "--from", holders[-1], "--to", joining.id)
        self.assertIn(joining.id, [it["node"] for it in self.copies()])


class SharedStatus(NodeDisksCase):
    def test_disk_retire_does_not_go_by_a_status_from_before_its_order(self) -> None:
        """Above 16 nodes, those who ask at about the same time get the same status."""
        self.start(nodes=17, databases=1, users=1, disks=2, cache_mib=4).wait_healthy()
        self.node, stopping = self.cluster.node(1), threading.Event()

        def keep_asking() -> None:
            while not stopping.wait(0.01):
                self.node.status()

        asker = threading.Thread(target=keep_asking)
        asker.start()
        self.addCleanup(asker.join)
        self.addCleanup(stopping.set)
        for copy in self.copies():
            order = ("disk retire", "--node", copy["node"], "--disk", copy["disk"], "--wait")

            def answer(order: tuple = order) -> str | None:
                result = self.cluster.command(*order, seconds=120)
                if "left short" in result.stderr:
                    return None
                self.assertEqual(result.returncode, 0, result.stderr)
                return result.stdout

            said = wait_until(answer, self.describe, 120, pause=0.2)
            self.assertIn("retired", said.splitlines()[-1])

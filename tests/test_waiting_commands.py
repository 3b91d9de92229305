"""A command with `--wait` outlasts a time in which no node answers."""

import signal
import subprocess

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

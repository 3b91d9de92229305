"""A node runs on a file system with a cache of its own only if it is told to."""

import subprocess
import tempfile

from harness.case import ClusterCase
from harness.cluster import CANDOR, candor
from harness.system import claim_ports, wait_until


class OnTmpfs(ClusterCase):
    def test_a_node_refuses_to_start_until_its_config_allows_it(self):
        data = self.enterContext(tempfile.TemporaryDirectory(dir="/dev/shm"))
        port = claim_ports()
        hosts = [f"127.0.0.1:{port + 5 * index}" for index in range(3)]
        options = ["--etcd", f"http://127.0.0.1:{port + 15}", "--data-dir", data, "--out", self.folder]
        self.assertEqual(candor("init", *hosts, *options).returncode, 0)
        config, log = self.folder / "node1.toml", self.folder / "node1.log"
        # ManageSieve's port is the same for every test.
        lines = [it for it in config.read_text().splitlines() if not it.startswith("sieve =")]
        config.write_text("\n".join(lines))
        command = [CANDOR, "node", "--config", config]

        refused = subprocess.run(command, capture_output=True, text=True, timeout=20)
        self.assertEqual(refused.returncode, 1)
        self.assertIn("allow_unconfirmed_reads = true", refused.stderr)

        config.write_text("\n".join(["allow_unconfirmed_reads = true", *lines]))
        with open(log, "wb") as output:
            node = subprocess.Popen(command, stderr=output)
        self.addCleanup(node.wait)
        self.addCleanup(node.kill)
        wait_until(lambda: "started" in log.read_text(), log.read_text)
        self.assertIsNone(node.poll())

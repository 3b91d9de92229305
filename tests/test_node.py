"""`candor node`, `candor init` and `candor user`, and what a node refuses."""

import random
from pathlib import Path

from harness import mail
from harness.case import ClusterCase
from harness.cluster import Cluster, address, candor
from harness.system import connect


class Refusals(ClusterCase):
    def refusal(self, config):
        result = candor("node", "--config", config, seconds=20)
        self.assertGreater(result.returncode, 0)
        self.assertNotIn("panicked", result.stderr)
        return result.stderr

    def assert_disk_is_refused_and_left_alone(self, victim, disk, words):
        def contents():
            return {name: mail.digest(path.read_bytes()) for name, path in victim.files("").items()}

        victim.replace_disk(disk)
        before = contents()
        self.assertRegex(self.refusal(victim.entry["config"]).replace(str(self.folder), ""), words)
        self.assertEqual(contents(), before)

    def test_bad_config_names_its_line(self):
        node = self.start().nodes[0]
        self.cluster.stop()
        config = Path(node.entry["config"])
        lines = config.read_text().splitlines()
        imap = next(n for n, line in enumerate(lines) if node.entry["imap"] in line)
        for index, line in (
            (imap, lines[imap].replace(node.entry["imap"], "127.0.0.1:port")),
            (imap, "this is not TOML"),
            (imap, "no_such_setting = 1\n" + lines[imap]),
        ):
            with self.subTest(line):
                config.write_text("\n".join(lines[:index] + [line] + lines[index + 1 :]))
                self.assertRegex(self.refusal(config), rf"(line |toml:){index + 1}\b")
        self.assertIn("missing.toml", self.refusal(self.folder / "missing.toml"))

    def test_data_folder_in_use(self):
        owner, intruder, _ = self.start().nodes
        self.assertRegex(self.refusal(owner.entry["config"]), "in use")
        # With ports of its own, so that only the folder can be the reason.
        intruder.kill()
        text = Path(owner.entry["config"]).read_text()
        for name in ("imap", "lmtp", "admin", "peer"):
            text = text.replace(owner.entry[name], intruder.entry[name])
        config = Path(owner.entry["config"]).with_name("second.toml")
        config.write_text(text)
        self.assertRegex(self.refusal(config), "in use")
        owner.lmtp().deliver(address(0), mail.message("unharmed"))

    def test_data_folder_of_another_node(self):
        first, second, _ = self.start(databases=1).nodes
        first.kill()
        second.kill()
        disk = first.copy_disk(self.folder / "disk")
        self.assert_disk_is_refused_and_left_alone(second, disk, "node 1")

    def test_data_folder_of_another_cluster(self):
        (self.folder / "foreign").mkdir()
        foreign = Cluster(self.folder / "foreign", databases=1)
        self.addCleanup(foreign.destroy)
        foreign.start()
        foreign.stop()
        victim = self.start(databases=1).nodes[0]
        victim.kill()
        self.assert_disk_is_refused_and_left_alone(victim, foreign.nodes[0].data, r"cluster\b(?!/)")

    def test_noise_on_any_port_does_no_harm(self):
        self.start().wait_healthy()
        for node in self.cluster.nodes:
            for name in ("imap", "lmtp", "admin", "peer"):
                for noise in (random.Random(name).randbytes(100_000), b"\xff" * 64, b"\0" * 64):
                    with connect(node.entry[name], 10) as connection:
                        try:
                            connection.sendall(noise)
                        except ConnectionError:
                            pass
        for node in self.cluster.nodes:
            node.lmtp().deliver(address(0), mail.message(node.id))
            self.assertEqual(len(node.imap(address(0)).bodies()), node.id)
        self.assert_copies_identical()

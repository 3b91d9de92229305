"""`candor node`, `candor init` and `candor user`, and what a node refuses."""

import json
import random
import subprocess
from pathlib import Path

from harness import mail
from harness.case import ClusterCase
from harness.cluster import CANDOR, Cluster, address, candor
from harness.etcd import Etcd
from harness.imap import Imap
from harness.lmtp import Lmtp, LmtpError
from harness.system import claim_ports, connect, wait_until


class Operator(ClusterCase):
    def test_files_from_init_start_a_cluster_on_etcd(self):
        etcd = Etcd(self.folder)
        self.addCleanup(etcd.kill)
        etcd.start()
        port = claim_ports()
        hosts = [f"127.0.0.1:{port + 5 * index}" for index in range(3)]
        options = ["--etcd", etcd.url, "--data-dir", self.folder / "data", "--out", self.folder]
        options += ["--allow-cleartext-passwords", "--allow-unconfirmed-reads"]
        self.assertEqual(candor("init", *hosts, *options).returncode, 0)
        configs = [self.folder / f"node{id}.toml" for id in (1, 2, 3)]
        secrets = configs[0].read_text()
        self.assertNotEqual(candor("init", *hosts, *options).returncode, 0)
        self.assertEqual(configs[0].read_text(), secrets)
        for config in configs:
            self.assertEqual(config.stat().st_mode & 0o077, 0)
            with open(config.with_suffix(".log"), "wb") as log:
                node = subprocess.Popen([CANDOR, "node", "--config", config], stderr=log)
            self.addCleanup(node.wait)
            self.addCleanup(node.kill)

        def online():
            result = candor("status", "--json", "--config", configs[0])
            databases = [] if result.returncode else json.loads(result.stdout)["databases"]
            return {database["state"] for database in databases} == {"online"}

        wait_until(online, "every database to be online")
        added = candor("user", "add", "eve@mail.test", "--config", configs[1], input="secret\n")
        self.assertEqual(added.returncode, 0, added.stderr)
        Lmtp(f"127.0.0.1:{port + 1}").deliver("eve@mail.test", mail.message("hello"))
        session = Imap(hosts[2])
        session.ok("LOGIN eve@mail.test secret")
        self.assertEqual(mail.without_trace(session.bodies()[1]), mail.message("hello"))

    def test_user_is_added_limited_and_deleted(self):
        first, second, _ = self.start().nodes
        user = "eve@mail.test"

        def succeeds(verb, *arguments):
            return self.cluster.command(f"user {verb}", user, *arguments).returncode == 0

        self.assertTrue(succeeds("add", "--password", "old", "--quota", "1MB"))
        self.assertFalse(succeeds("add", "--password", "other"))
        self.assertIn(user, self.cluster.command("user list").stdout.split())
        second.imap(user, "old")
        self.assertTrue(succeeds("passwd", "--password", "new"))
        self.assertEqual(second.imap().run(f"LOGIN {user} old").status, "NO")

        session, large = second.imap(user, "new"), mail.message("large", 600_000)
        first.lmtp().deliver(user, large)
        self.assertRaisesRegex(LmtpError, "^[45]52", first.lmtp().deliver, user, large)
        session.run("APPEND INBOX", large).code("OVERQUOTA")
        for command in ("SELECT INBOX", r"STORE 1 +FLAGS (\Deleted)", "EXPUNGE"):
            session.ok(command)
        first.lmtp().deliver(user, large)

        self.assertTrue(succeeds("delete"))
        self.assertRaisesRegex(LmtpError, "^550", first.lmtp().deliver, user, large)
        self.assertTrue(succeeds("add", "--password", "new"))
        self.assertEqual(second.imap(user, "new").bodies(), {})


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
        owner = self.start().nodes[0]
        self.assertRegex(self.refusal(owner.entry["config"]), "in use")
        # With ports of its own, so that only the folder can be the reason.
        text = Path(owner.entry["config"]).read_text()
        for port, name in enumerate(("imap", "lmtp", "admin", "peer"), start=claim_ports()):
            text = text.replace(owner.entry[name], f"127.0.0.1:{port}")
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

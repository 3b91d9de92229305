"""What `candor node add` writes."""

import socket
import tomllib

from harness.case import ClusterCase
from harness.cluster import candor
from harness.fleet import Fleet
from harness.system import claim_ports
from test_tokens import await_stored


class Listeners(Fleet, ClusterCase):
    def test_an_added_node_serves_managesieve_also_after_dev_has_resumed(self):
        self.start(databases=1, users=1).wait_healthy()
        port, config = claim_ports(), self.cluster.dir / "node4/config.toml"
        self.succeed("node add", f"127.0.0.1:{port}")
        self.assertEqual(tomllib.loads(config.read_text())["listen"].get("sieve"), f"127.0.0.1:{port + 5}")
        await_stored(self.cluster.nodes, '"4":')
        self.cluster.stop()
        self.cluster.start()
        with socket.create_connection(("127.0.0.1", port + 5), 10) as connection:
            self.assertIn(b"IMPLEMENTATION", connection.recv(4096))

    def test_on_a_host_of_its_own_it_gets_the_models_ports(self):
        self.start(databases=1, users=1).wait_healthy()
        model = self.cluster.dir / "node1/config.toml"
        model.write_text(model.read_text() + '[auth.sasl]\nlisten = "127.0.0.1:12345"\n')
        target = ["--config", model, "--token", self.cluster.nodes[0].token, "--out", self.folder]
        candor("node", "add", f"127.0.0.2:{claim_ports()}", *target).check_returncode()
        old, new = (tomllib.loads(it.read_text()) for it in (model, self.folder / "node4.toml"))
        self.assertEqual(new["listen"]["sieve"], old["listen"]["sieve"].replace("127.0.0.1", "127.0.0.2"))
        self.assertEqual(new["auth"]["sasl"]["listen"], "127.0.0.1:12345")

    def test_a_host_name_opens_no_port_to_more_networks_than_the_model_does(self):
        self.start(databases=1, users=1).wait_healthy()
        first, model = self.cluster.nodes[0], self.folder / "model.toml"
        text = (self.cluster.dir / "node1/config.toml").read_text()
        # The command reaches the cluster by the list of nodes, so nothing is sent to these addresses.
        for key, ip in (("peer", "192.0.2.1"), ("imap", "192.0.2.1"), ("admin", "192.0.2.1")):
            text = text.replace(f'{key} = "127.0.0.1:', f'{key} = "{ip}:', 1)
        model.write_text(text)
        add = ["node", "add", "localhost.:12000", "--config", model, "--token", first.token, "--out", self.folder]
        refused = candor(*add)
        self.assertEqual(refused.returncode, 1, refused.stdout)
        self.assertIn("--listen", refused.stderr)
        self.assertEqual(len(first.status()["nodes"]), 3)
        added = candor(*add, "--listen", "192.0.2.4")
        self.assertIn("peers 192.0.2.4:12003", added.stdout, added.stderr)
        listen = tomllib.loads((self.folder / "node4.toml").read_text())["listen"]
        self.assertEqual([listen["imap"], listen["lmtp"]], ["192.0.2.4:12000", "127.0.0.1:12001"])


class Paths(ClusterCase):
    def test_the_new_config_has_the_models_paths_as_they_are_written(self):
        self.start(databases=1, users=1).wait_healthy()
        model = self.cluster.dir / "node1/config.toml"
        oauth = '[auth.oauth]\nissuer = "us"\naudience = "mail"\nkeys_file = "keys.json"\nca = "/etc/ca.pem"\n'
        model.write_text(model.read_text().replace("[delivery]", '[delivery]\nsite_script = "site.sieve"') + oauth)
        target = ["--config", model, "--token", self.cluster.nodes[0].token, "--out", self.folder]
        candor("node", "add", f"127.0.0.2:{claim_ports()}", *target).check_returncode()
        new = tomllib.loads((self.folder / "node4.toml").read_text())
        paths = [new["auth"]["oauth"]["keys_file"], new["auth"]["oauth"]["ca"], new["delivery"]["site_script"]]
        self.assertEqual(paths, ["keys.json", "/etc/ca.pem", "site.sieve"])

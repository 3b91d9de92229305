"""Admin tokens, as nodes are added again, `candor dev` restarts, and etcd forgets."""

import tomllib
from pathlib import Path

from harness.case import ClusterCase
from harness.cluster import CANDOR, Node
from harness.fleet import Fleet
from harness.system import claim_ports, wait_until
from test_moves import Moves


def token_in(config):
    return tomllib.loads(Path(config).read_text())["cluster"]["admin_token"]


def opens(node, token):
    return node.http("GET", "/v1/users", f"Bearer {token}")[0] != 401


def await_stored(nodes, words):
    for file in (node.data / "members" for node in nodes):
        wait_until(lambda: file.exists() and words in file.read_text(), "the file")


def request_for(port):
    return {"peer": f"127.0.0.1:{port + 3}", "admin": f"127.0.0.1:{port + 2}"}


class Added(Fleet, ClusterCase):
    def setUp(self):
        super().setUp()
        self.first = self.start(databases=1, users=1).nodes[0]

    def add(self, request):
        return self.first.admin("POST", "/v1/nodes", request)["token"]["admin_token"]

    def run_added(self, id, port, host="127.0.0.1"):
        self.succeed("node add", f"{host}:{port}")
        folder = self.cluster.dir / f"node{id}"
        config = folder / "config.toml"
        config.write_text(config.read_text().replace('"0.0.0.0:', '"127.0.0.1:'))
        entry = {"id": id, "pid": 0, "data_dir": folder / "data", **request_for(port)}
        entry.update(config=config, command=[CANDOR, "node", "--config", config])
        node = Node(entry, self.folder, self.first.token)
        node.start()
        self.addCleanup(node.process.wait)
        self.addCleanup(node.process.kill)
        return node

    def test_the_token_of_a_repeated_add_opens_a_node_that_was_added_in_between(self):
        request = request_for(claim_ports())
        self.add(request)
        between = self.run_added(5, claim_ports())
        again = self.add(request)
        wait_until(lambda: opens(between, again), "the new token to count")

    def test_it_does_so_too_once_the_token_that_such_a_node_lists_has_ended(self) -> None:
        port = claim_ports()
        added = self.run_added(4, port)
        config = added.entry["config"]
        first_token = token_in(config)
        lists_first = self.run_added(5, claim_ports())
        added.kill()
        config.unlink()
        self.run_added(4, port)
        nodes = self.cluster.nodes
        wait_until(lambda: not any(opens(it, first_token) for it in nodes), "the first token to end")
        lists_second = self.run_added(6, claim_ports())
        third_token = self.add(request_for(port))
        wait_until(lambda: opens(lists_first, third_token), "the new token to open node 5")
        wait_until(lambda: opens(lists_second, third_token), "the new token to open node 6")

    def test_a_node_gets_no_token_of_another_that_has_run(self):
        port = claim_ports()
        added, own = self.run_added(4, port), token_in(self.first.entry["config"])
        up = lambda: [it["id"] for it in self.first.status()["nodes"] if it["up"]]
        wait_until(lambda: 4 in up(), "a link to the new node")
        code, body = self.first.http("POST", "/v1/nodes", f"Bearer {own}", request_for(port))
        self.assertEqual(code, 403, body)
        again = self.add(request_for(port))
        wait_until(lambda: opens(added, again), "the token that the operator got to count")

    def test_dev_resumes_with_the_tokens_of_added_nodes_until_the_operators_is_changed(self):
        self.succeed("node add", f"127.0.0.1:{claim_ports()}")
        # `dev` takes a name for another machine's.
        far = self.run_added(5, claim_ports(), "localhost")
        await_stored(self.cluster.nodes, '"5":')
        self.cluster.stop()
        self.cluster.start()
        nodes = [*self.cluster.nodes, far]
        tokens = {node.id: token_in(node.entry["config"]) for node in nodes}
        refused = [(node.id, id) for node in nodes for id in tokens if not opens(node, tokens[id])]
        self.assertEqual(refused, [])

        self.cluster.stop()
        identity = self.cluster.dir / "identity.json"
        identity.write_text(identity.read_text().replace(self.first.token, "0" * 48))
        self.cluster.start()
        self.assertEqual([id for id in tokens if opens(self.cluster.node(1), tokens[id])], [])


class Forgotten(Fleet, Moves, ClusterCase):
    uses_etcd = True

    def test_a_removed_nodes_token_stays_refused_after_etcd_is_restored_or_wiped(self):
        self.start(nodes=4, databases=1, users=1).wait_healthy()
        (removed,) = self.strangers()
        others = self.cluster.others(removed)
        self.succeed("node add", f"127.0.0.1:{claim_ports()}")
        tokens = [token_in(self.cluster.dir / f"node{id}/config.toml") for id in (removed.id, 5)]
        backup = self.etcd.back_up()
        for id in (5, removed.id):
            self.succeed("node drain", id, "--wait")
            self.succeed("node remove", id, *["--abandon-unsearched-disks"] * (id == 5))
        await_stored(others, f'"removed":[{removed.id},5]')
        for forget in (lambda: self.etcd.restore(backup), self.etcd.wipe):
            for node in others:
                node.kill()
            forget()
            for node in others:
                node.start()
                self.assertFalse(any(opens(node, token) for token in tokens))
            self.cluster.wait_healthy()
            self.assertFalse(any(opens(node, token) for node in others for token in tokens))

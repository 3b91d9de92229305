"""What a node's config opens, before and after its removal, and changing the secret that all share."""

import re
import shutil
import tomllib
from pathlib import Path

from harness import mail
from harness.case import ClusterCase
from harness.cluster import CANDOR, Node, address, candor
from harness.fleet import Fleet
from harness.system import claim_ports, wait_until
from test_moves import Moves
from test_tokens import await_stored, request_for, token_in


def settings_of(node):
    return tomllib.loads(Path(node.entry["config"]).read_text())["cluster"]


def restart_with(node, edit):
    config = Path(node.entry["config"])
    node.kill()
    config.write_text(edit(config.read_text()))
    node.start()


def linked_to(node):
    return {it["id"] for it in node.status()["nodes"] if it["up"]}


def without_link_keys(text):
    return re.sub(r"(?ms)^link_key = .*?^\]$", "", text)


class RemovedNode(Fleet, Moves, ClusterCase):
    def test_its_secrets_get_no_link_under_the_id_and_address_of_a_member(self):
        self.start(nodes=4, databases=1, users=1).wait_healthy()
        (removed,), witness, member = self.strangers(), self.active(), self.passives()[0]
        self.succeed("node drain", removed.id, "--wait")
        self.succeed("node remove", removed.id)
        own = Path(member.entry["config"]).read_text()
        secrets = Path(removed.entry["config"]).read_text().split("[cluster]")[1]
        before = witness.logged().count(f"the link to node {member.id} is up")

        member.answers = lambda: True
        restart_with(member, lambda _: own.split("[cluster]")[0] + "[cluster]" + secrets)
        wait_until(lambda: f"not signed with node {member.id}'s key" in witness.logged(), "the refusal", 20)
        self.assertEqual(witness.logged().count(f"the link to node {member.id} is up"), before)
        restart_with(member, lambda _: own)
        wait_until(lambda: member.id in linked_to(witness), "the member's own key to get a link")


class AddedNode(Fleet, ClusterCase):
    def setUp(self):
        super().setUp()
        self.first = self.start(databases=1, users=1).nodes[0]

    def test_a_nodes_token_neither_adds_a_node_nor_repeats_that(self):
        request, own = request_for(claim_ports()), f"Bearer {token_in(self.first.entry['config'])}"
        self.assertEqual(self.first.http("POST", "/v1/nodes", own, request)[0], 403)
        self.assertEqual(len(self.first.status()["nodes"]), 3)
        self.first.admin("POST", "/v1/nodes", request)
        self.assertEqual(self.first.http("POST", "/v1/nodes", own, request)[0], 403)

    def test_the_command_finds_the_operators_token_beside_the_config(self):
        config = shutil.copy(self.first.entry["config"], self.folder)
        add = ["node", "add", f"127.0.0.1:{claim_ports()}", "--config", config, "--out", self.folder]
        self.assertIn("only the operator's token adds nodes", candor(*add).stderr)
        (self.folder / "admin.token").write_text(f"{self.first.token}\n")
        self.assertIn("Node 4 is in", candor(*add).stdout)

    def test_it_must_sign_with_the_key_that_it_was_given(self):
        port = claim_ports()
        self.succeed("node add", f"127.0.0.1:{port}")
        await_stored(self.cluster.nodes, "link_keys")
        config = self.cluster.dir / "node4/config.toml"
        given = tomllib.loads(config.read_text())["cluster"]["link_key"]
        config.write_text(config.read_text().replace(given, settings_of(self.first)["link_key"]))
        entry = {"id": 4, "pid": 0, "data_dir": config.parent / "data", "config": config, **request_for(port)}
        added = Node({**entry, "command": [CANDOR, "node", "--config", config]}, self.folder, self.first.token)
        added.start()
        self.addCleanup(added.kill)
        wait_until(lambda: "not signed with node 4's key" in self.first.logged(), "the refusal", 20)
        self.assertNotIn(4, linked_to(self.first))
        restart_with(added, lambda text: text.replace(settings_of(self.first)["link_key"], given))
        wait_until(lambda: 4 in linked_to(self.first), "a link")


class Rotation(ClusterCase):
    uses_etcd = True

    def setUp(self):
        super().setUp()
        self.nodes = self.start(databases=1, users=1).nodes

    def roll(self, edit):
        """After each restart, every node is linked to every other, and takes mail."""
        for node in self.nodes:
            restart_with(node, lambda text, node=node: edit(node, text))
            wait_until(lambda: all(linked_to(it) == {1, 2, 3} for it in self.nodes), "all links", 30)
            self.cluster.wait_healthy()
            node.lmtp().deliver(address(0), mail.message("hello"))

    def test_the_peer_secret_is_changed_one_node_at_a_time(self):
        old, new = settings_of(self.nodes[0])["peer_secret"], "ab" * 32
        for secret, others in ((old, [new]), (new, [old]), (new, [])):
            lines = f'peer_secret = "{secret}"\nother_peer_secrets = {others}\n'
            self.roll(lambda _, text, lines=lines: re.sub(r"(?m)(^\w*peer_secrets? = .*\n)+", lines, text))
        restart_with(self.nodes[0], lambda text: text.replace(new, old))
        wait_until(lambda: "wrong secret" in self.nodes[0].logged(), "the old secret to be refused", 20)

    def test_configs_without_link_keys_get_them_one_node_at_a_time(self):
        written = {node.id: Path(node.entry["config"]).read_text() for node in self.nodes}
        keys = {node.id: settings_of(node)["link_key"] for node in self.nodes}
        for node in self.nodes:
            restart_with(node, without_link_keys)
        self.roll(lambda node, text: text.replace("[cluster]\n", f'[cluster]\nlink_key = "{keys[node.id]}"\n'))
        self.roll(lambda node, _: written[node.id])

"""Tokens and keys that end when newer ones take their place."""

import re

import test_tokens
from harness.case import ClusterCase
from harness.fleet import Fleet
from harness.system import claim_ports, wait_until
from test_link_keys import restart_with
from test_moves import Moves
from test_tokens import opens, token_in


class AddedAgain(Fleet, ClusterCase):
    def test_a_nodes_earlier_token_and_key_end_once_it_runs_with_later_ones(self) -> None:
        self.first, port = self.start(databases=1, users=1).nodes[0], claim_ports()
        added = test_tokens.Added.run_added(self, 4, port)
        config = added.entry["config"]
        old_text, old_token = config.read_text(), token_in(config)
        wait_until(lambda: opens(self.first, old_token), "the first token to count")
        config.unlink()
        self.succeed("node add", f"127.0.0.1:{port}")
        self.assertTrue(opens(self.first, old_token), "the node still runs with it")

        restart_with(added, lambda text: text)
        for node in self.cluster.nodes:
            wait_until(lambda node=node: not opens(node, old_token), "the first token to end", 15)
            self.assertTrue(opens(node, token_in(config)))
        restart_with(added, lambda _: old_text)
        self.addCleanup(added.kill)
        wait_until(lambda: any("link_key" in it.logged() for it in self.cluster.nodes), "the key's refusal")


class PartlyShared(Fleet, Moves, ClusterCase):
    def test_a_removal_is_refused_while_any_node_takes_a_shared_token(self) -> None:
        self.start(nodes=4, databases=1, users=1).wait_healthy()
        (leaving,) = self.strangers()
        self.succeed("node drain", leaving.id, "--wait")
        asked, _, older = self.cluster.others(leaving)
        shared = f'admin_token = "{leaving.token}"'
        restart_with(older, lambda text: re.sub(r"(?ms)^admin_token = .*?^\]$", shared, text))
        self.cluster.wait_healthy()

        def is_refused_for_that() -> bool:
            code, body = asked.http("DELETE", f"/v1/nodes/{leaving.id}", f"Bearer {asked.token}")
            self.assertNotEqual(code, 200)
            return b"would keep its access" in body

        wait_until(is_refused_for_that, "that refusal")

"""Removing a node whose config has a secret that the removal does not end."""

import re

from harness.case import ClusterCase
from harness.fleet import Fleet
from harness.system import wait_until
from test_link_keys import restart_with, without_link_keys
from test_moves import Moves


class SharedSecrets(Fleet, Moves, ClusterCase):
    uses_etcd = True

    def setUp(self):
        super().setUp()
        self.start(nodes=4, databases=1, users=1).wait_healthy()
        (self.leaving,) = self.strangers()
        self.succeed("node drain", self.leaving.id, "--wait")

    def restart_all(self, edit):
        for node in self.cluster.nodes:
            restart_with(node, edit)
        self.cluster.wait_healthy()

    def assert_needs_consent(self, secret):
        def refusal():
            done = self.cluster.command("node remove", self.leaving.id)
            self.assertEqual(done.returncode, 1, done.stdout)
            return "would keep its access" in done.stderr and done.stderr

        # Just after a restart there may be another reason too.
        self.assertIn(secret, wait_until(refusal, "that refusal"))
        self.assertIn(self.leaving.id, self.racks())
        self.succeed("node remove", self.leaving.id, "--accept-shared-secrets")

    def test_a_node_that_would_keep_a_shared_token_is_removed_only_with_consent(self):
        shared = f'admin_token = "{self.leaving.token}"'
        self.restart_all(lambda text: re.sub(r"(?ms)^admin_token = .*?^\]$", shared, text))
        self.assert_needs_consent("admin_token")

    def test_a_node_that_could_pass_for_another_is_removed_only_with_consent(self):
        self.restart_all(without_link_keys)
        self.assert_needs_consent("link_key")

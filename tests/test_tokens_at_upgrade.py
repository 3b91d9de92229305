"""Named tokens before `upgrade finish`, when nodes cannot yet tell each other of revocations."""

from harness.case import ClusterCase
from test_upgrades import Steps


class Unfinished(Steps, ClusterCase):
    uses_etcd = True

    def test_revoking_an_unknown_name_does_not_blame_the_nodes(self):
        self.roll_from_level_3(databases=1, users=1)
        self.assertIn("no token has that name", self.cluster.command("token revoke", "nobody").stderr)

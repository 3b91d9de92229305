"""Which release a binary is, and what it says of a format that it cannot read."""

import json

from harness.case import ClusterCase
from harness.cluster import candor


class Releases(ClusterCase):
    def test_the_version_names_the_release_and_its_commit(self):
        self.assertRegex(candor("--version").stdout, r"^candor \d+\.\d+\.\d+ \(commit ([0-9a-f]{7,}|unknown)\)\n$")

    def test_a_folder_of_format_2_is_refused_with_the_way_forward(self):
        keys = {"cluster_id": "0" * 32, "peer_secret": "0" * 64, "admin_token": "0" * 48}
        self.new_cluster().dir.mkdir()
        identity = self.cluster.dir / "identity.json"
        text = json.dumps({"keys": keys, "nodes": 3, "databases": 6, "uses_etcd": False})
        identity.write_text(text)
        result = self.cluster.command("dev", "--base-port", self.cluster.base_port)
        self.assertEqual(result.returncode, 1)
        self.assertRegex(result.stderr, "format 2.*`candor migrate ")
        self.assertEqual(identity.read_text(), text)

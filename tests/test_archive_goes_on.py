"""What must not stop archiving, or need an operator's word."""

import re
import time

from harness.archive import S3
from test_archive_owner import USER, OwnerCase
from test_link_keys import restart_with, settings_of


class NewSecret(OwnerCase):
    uses_etcd = True

    def test_the_archive_follows_a_change_of_the_peer_secret(self):
        self.begin()
        old, new = settings_of(self.cluster.nodes[0])["peer_secret"], "cd" * 32

        def give_all(secret, others):
            lines = f'peer_secret = "{secret}"\nother_peer_secrets = {others}\n'
            for node in self.cluster.nodes:
                restart_with(node, lambda text: re.sub(r"(?m)(^\w*peer_secrets? = .*\n)+", lines, text))
                self.cluster.wait_healthy()
                self.deliver([USER])
                self.succeed("archive flush")

        give_all(old, [new])
        give_all(new, [old])
        give_all(new, [])
        self.assert_all_is_restored()

        for node in self.cluster.nodes:
            restart_with(node, lambda text: text.replace(new, old))
        self.cluster.wait_healthy()
        self.assert_refused("another peer_secret", "archive flush")


class LateRequest(OwnerCase):
    place = S3

    def test_a_write_of_marks_that_lands_late_is_not_taken_for_an_older_archive(self):
        """A request that the node has given up and repeated may still be carried out."""
        self.begin()
        time.sleep(4)
        paths = [next(self.archive.path.glob(f"*/marks/{node.id}")) for node in self.cluster.nodes]
        delayed = {path: path.read_bytes() for path in paths}
        time.sleep(7)
        for path, content in delayed.items():
            self.assertNotEqual(path.read_bytes(), content)
            path.write_bytes(content)
        self.deliver([USER])
        self.assert_all_is_restored()

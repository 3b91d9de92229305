"""Faults that must neither stop archiving nor make the archive pass for complete."""

import re
import time

from harness.archive import S3, moment
from harness.system import wait_until
from test_archive_owner import USER, OwnerCase
from test_link_keys import linked_to, restart_with, settings_of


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


class EmptyCopy(OwnerCase):
    uses_etcd = True

    def test_an_empty_copy_does_not_vouch_that_nothing_more_was_saved(self):
        self.begin()
        active = self.cluster.node(self.cluster.databases()[0]["active"])
        behind = self.cluster.node(active.status()["archive"]["databases"][0]["uploader"])
        (emptied,) = set(self.cluster.others(active)) - {behind}
        # Without etcd, the copy that falls behind stays the uploader.
        self.etcd.kill()
        behind.pause()
        wait_until(lambda: behind.id not in linked_to(active), "the link to end")
        self.archive.cut_off()
        self.deliver([USER])
        active.kill()
        emptied.kill()
        emptied.replace_disk()
        self.archive.reconnect()
        self.etcd.start()
        behind.resume()
        emptied.start()
        time.sleep(12)
        later = moment()
        time.sleep(6)
        self.cluster.destroy()
        result = self.try_restore("refused", "--archive-key", self.key, "--at", later)
        self.assertIn("complete only up to", result.stderr, result.stdout)

"""A tool copies one of a log's two names on every node, and later renames the copy over it."""

import shutil

from harness.disk import LOG_BYTES
from harness.system import in_parallel
from test_data_folders import FolderCase


class RivalLogs(FolderCase):
    def replace_with_an_older_copy(self, name: str) -> None:
        # From its first lap on, a log keeps its length.
        for _ in range(LOG_BYTES // 4_000_000 + 2):
            self.deliver(4_000_000)
        self.cluster.checkpoint()
        files = [node.data / "db0" / name for node in self.cluster.nodes]
        copies = [shutil.copy(file, file.with_name("copy")) for file in files]
        self.deliver()
        for node in self.cluster.nodes:
            node.pause()
        for node, file, copy in zip(self.cluster.nodes, files, copies, strict=True):
            copy.rename(file)
            node.kill()
        in_parallel(lambda node: node.start(), self.cluster.nodes)
        self.assert_copies_identical()
        self.assert_has_all_mail()
        for node in self.cluster.nodes:
            self.assertTrue((node.data / "db0/log").samefile(node.data / "db0/ring"))
            self.assertEqual(node.copies()[0]["set_aside"], [])

    def test_an_older_log_does_not_cost_the_ring(self) -> None:
        self.replace_with_an_older_copy("log")

    def test_an_older_ring_does_not_cost_the_log(self) -> None:
        self.replace_with_an_older_copy("ring")

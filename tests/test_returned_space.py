"""The room of deleted mail goes back to the file system."""

from harness import mail
from harness.case import ClusterCase
from harness.cluster import PASSWORD, Cluster, address, candor
from harness.system import wait_until

GONE, KEPT = address(0), address(1)
MIB = 1 << 20
PAGE_BYTES = 16384


def page_file(node):
    return node.data / "db0/pages"


def held_mib(node):
    return page_file(node).stat().st_blocks * 512 / MIB


class Space(ClusterCase):
    def deliver(self, user, count, size):
        lmtp = self.cluster.living().lmtp()
        for _ in range(count):
            message = mail.message(f"{user} {len(self.sent[user])}", size)
            lmtp.deliver(user, message)
            self.sent[user].append(mail.digest(message))

    def assert_kept(self):
        bodies = self.cluster.living().imap(KEPT).bodies()
        self.assertEqual([mail.digest(mail.without_trace(bodies[uid])) for uid in sorted(bodies)], self.sent[KEPT])

    def most_held_mib(self):
        self.cluster.checkpoint()
        return max(map(held_mib, self.cluster.nodes))

    def fill_and_delete(self):
        """What a file held before. None if the active changed, which leaves the rest to a round in 15 minutes."""
        for _ in range(16):
            self.deliver(GONE, 4, 1_000_000)
            self.deliver(KEPT, 5, 5000)
        full_mib, epoch = self.most_held_mib(), self.cluster.databases()[0]["epoch"]

        def has_shrunk():
            return self.most_held_mib() < full_mib - 24

        self.assertEqual(self.cluster.command("user delete", GONE).returncode, 0)
        wait_until(lambda: has_shrunk() or self.cluster.databases()[0]["epoch"] != epoch, "the space", 120, pause=1)
        return full_mib if has_shrunk() else None

    def test_returned_pages_outlast_a_restart_a_repair_a_seed_and_a_restore(self):
        archive = f"file://{self.folder}/archive"
        self.start(databases=1, users=2, archive=archive).wait_healthy()
        self.sent = {GONE: [], KEPT: []}
        restarted, seeded, _ = self.cluster.nodes
        while (full_mib := self.fill_and_delete()) is None:
            self.cluster.wait_healthy()
            self.assertEqual(self.cluster.command("user add", GONE, "--password", PASSWORD).returncode, 0)
        length = page_file(seeded).stat().st_size

        restarted.kill()
        with open(page_file(restarted), "r+b") as pages:
            pages.seek(pages.read().index(b"this page is a hole") // PAGE_BYTES * PAGE_BYTES + 9000)
            pages.write(b"rot")
        restarted.start()
        self.cluster.wait_healthy()
        seeded.kill()
        seeded.replace_disk()
        seeded.start()
        self.cluster.wait_healthy()
        self.assertEqual(self.cluster.verify(0)["unrepairable"], 0)
        wait_until(lambda: self.most_held_mib() < full_mib - 16, "the holes on every copy")

        self.deliver(KEPT, 30, 1_000_000)
        self.assert_kept()
        self.assert_copies_identical()
        self.assertLess(page_file(seeded).stat().st_size, length + 20 * MIB)

        self.assertEqual(self.cluster.command("archive flush").returncode, 0)
        (self.folder / "restored").mkdir()
        result = candor("restore", "--from", archive, "--dir", self.folder / "restored/cluster")
        self.assertEqual(result.returncode, 0, result.stderr)
        self.cluster = Cluster(self.folder / "restored", users=1)
        self.addCleanup(self.cluster.destroy)
        self.cluster.start()
        self.assert_kept()

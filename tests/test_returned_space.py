"""With `return_space`, the room of deleted mail goes back to the file system."""

from harness import mail
from harness.case import ClusterCase
from harness.cluster import Cluster, address, candor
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

    def await_held(self, nodes, most_mib):
        def has_shrunk():
            self.cluster.checkpoint()
            return all(held_mib(node) < most_mib for node in nodes)

        wait_until(has_shrunk, lambda: f"{most_mib} MiB, not {[held_mib(it) for it in nodes]}", 120)

    def test_by_default_a_file_keeps_its_room(self):
        self.start(databases=1, users=1).wait_healthy()
        self.sent, node = {GONE: []}, self.cluster.node(1)
        self.deliver(GONE, 48, 1_000_000)
        self.assertEqual(self.cluster.command("user delete", GONE).returncode, 0)

        def is_erased():
            self.cluster.checkpoint()
            pages = page_file(node).read_bytes()
            return len(pages) - pages.count(0) < MIB

        wait_until(is_erased, "the mail to be erased", 120, pause=1)
        self.assertGreaterEqual(held_mib(node), page_file(node).stat().st_size / MIB)
        self.assertEqual(page_file(node).read_bytes().count(b"this page is a hole"), 0)

    def test_returned_pages_outlast_a_restart_a_repair_a_seed_and_a_restore(self):
        archive = f"file://{self.folder}/archive"
        self.start(databases=1, users=2, archive=archive, return_space=True).wait_healthy()
        self.sent = {GONE: [], KEPT: []}
        nodes = _, restarted, seeded = self.cluster.nodes
        for _ in range(16):
            self.deliver(GONE, 4, 1_000_000)
            self.deliver(KEPT, 5, 5000)
        self.cluster.checkpoint()
        full_mib, length = max(map(held_mib, nodes)), page_file(seeded).stat().st_size

        self.assertEqual(self.cluster.command("user delete", GONE).returncode, 0)
        self.await_held(nodes, full_mib - 24)

        self.cluster.wait_healthy()
        self.cluster.switch_over(0, restarted)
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
        self.await_held(nodes, full_mib - 16)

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
        self.cluster.confirm_accounts()
        self.assert_kept()

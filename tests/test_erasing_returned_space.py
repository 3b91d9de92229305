"""Deleted mail is zeroed before its room goes back to the file system."""

import random

from harness import block, small_disks
from harness.case import ClusterCase
from harness.cluster import address
from harness.system import wait_until

MIB = 1 << 20
BLOCK_BYTES = 4096
NOISE = bytes.maketrans(b"\0\r\n.", b"0rnd")


def noisy_blocks(image, extents):
    """How many blocks of the device, in those places, look like the test's mail."""
    count = 0
    for _, start, length in extents:
        image.seek(start)
        count += sum(image.read(BLOCK_BYTES).count(0) < 8 for _ in range(length // BLOCK_BYTES))
    return count


class OnTheDevice(ClusterCase):
    def test_a_deleted_accounts_mail_is_not_left_in_the_file_systems_free_blocks(self):
        block.own_mounts()
        cluster = self.new_cluster(databases=1, users=1)
        data, path = cluster.dir / "node1/data", self.folder / "disk.img"
        data.mkdir(parents=True)
        block.make_image(path, "ext4")
        small_disks.run("mount", "-o", "loop", path, data)
        self.addCleanup(small_disks.run, "umount", "-l", data)
        image = self.enterContext(open(path, "rb", buffering=0))
        path.unlink()
        cluster.start()
        cluster.wait_healthy()

        lmtp, pages = cluster.living().lmtp(), data / "db0/pages"
        for seed in range(48):
            noise = random.Random(seed).randbytes(1_000_000).translate(NOISE)
            lines = [noise[at : at + 900] for at in range(0, len(noise), 900)]
            lmtp.deliver(address(0), b"\r\n".join([b"Subject: noise", b"", *lines, b""]))
        cluster.wait_healthy()
        cluster.checkpoint()
        extents, held_bytes = block.extents_of(pages), pages.stat().st_blocks * 512
        self.assertGreater(noisy_blocks(image, extents), 8000)

        self.assertEqual(cluster.command("user delete", address(0)).returncode, 0)

        def is_erased():
            cluster.checkpoint()
            return pages.stat().st_blocks * 512 < held_bytes - 8 * MIB and not noisy_blocks(image, extents)

        wait_until(is_erased, lambda: f"zeros in {noisy_blocks(image, extents)} more blocks", 90, pause=0.5)

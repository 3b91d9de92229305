"""Deleted mail is zeroed before its room goes back to the file system."""

import os
import random

from harness import block, small_disks
from harness.case import ClusterCase
from harness.cluster import address
from harness.system import wait_until

BLOCK_BYTES = 4096
NOISE = bytes.maketrans(b"\0\r\n.", b"0rnd")


def blocks_of(path):
    """Their offsets on the device."""
    return {at for _, start, length in block.extents_of(path) for at in range(start, start + length, BLOCK_BYTES)}


def count_mail(image, blocks):
    """Nothing else on the device lacks zeros."""
    return sum(0 not in os.pread(image.fileno(), BLOCK_BYTES, at) for at in blocks)


class OnTheDevice(ClusterCase):
    def test_a_deleted_accounts_mail_is_not_left_in_the_file_systems_free_blocks(self):
        block.own_mounts()
        cluster = self.new_cluster(databases=1, users=1, return_space=True)
        data, path = cluster.dir / "node2/data", self.folder / "disk.img"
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
        held = blocks_of(pages)
        self.assertGreater(count_mail(image, held), 7000)
        self.assertEqual(cluster.command("user delete", address(0)).returncode, 0)

        def is_erased():
            cluster.checkpoint()
            return len(held - blocks_of(pages)) > 2048 and not count_mail(image, held)

        wait_until(is_erased, lambda: f"holes, and zeros in {count_mail(image, held)} more blocks", 90, pause=0.5)

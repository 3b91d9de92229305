"""The archive's folder on nodes whose mount comes and goes, or that never run for long."""

import os
import shutil
import threading
import time
from pathlib import Path

from harness.clock import HOUR, Clock
from harness.cluster import await_logged
from harness.node_disks import point
from harness.system import wait_until
from test_archive_owner import USER, OwnerCase


class OlderCopyUnderTheMountPoint(OwnerCase):
    def test_no_upload_goes_there_however_often_the_folder_is_unmounted(self):
        volume, under = self.folder / "volume", self.folder / "under"
        for it in (volume, under):
            self.addCleanup(shutil.rmtree, it, ignore_errors=True)
        point(self.archive.path, volume)
        self.begin()
        self.cluster.stop()
        shutil.copytree(volume, under)
        self.cluster.start()

        def contents(folder):
            return {it.relative_to(folder): it.read_bytes() for it in folder.glob("*/**/*") if it.is_file()}

        before = contents(under)
        is_done = threading.Event()

        def flap():
            while not is_done.is_set():
                for target, seconds in ((under, 0.0005), (volume, 0.004)):
                    point(self.archive.path, target)
                    time.sleep(seconds)

        flapping = threading.Thread(target=flap)
        flapping.start()
        try:
            deadline = time.monotonic() + 12
            while time.monotonic() < deadline:
                self.deliver([USER])
                self.cluster.living().http("POST", "/v1/archive/flush", f"Bearer {self.cluster.living().token}", {})
        finally:
            is_done.set()
            flapping.join()
        await_logged(self.cluster.nodes, r"Is the folder mounted\?")
        self.assertEqual([name for name, content in contents(under).items() if before.get(name) != content], [])
        wait_until(lambda: self.cluster.command("archive flush").returncode == 0, "the archive to catch up")
        self.assert_all_is_restored()

    def test_nor_from_a_node_that_starts_on_it_and_has_nothing_of_its_own_to_tell_it_by(self):
        under = self.folder / "under"
        self.addCleanup(shutil.rmtree, under, ignore_errors=True)
        self.begin()
        uploader = self.cluster.node(self.cluster.databases()[0]["active"] % 3 + 1)
        uploader.kill()
        shutil.copytree(self.archive.path, under)
        (history,) = (it.parent.name for it in under.glob("*/db0"))

        def content(path):
            return path.read_bytes() if path.exists() else None

        for node in self.cluster.others(uploader):
            old, new = (it / history / "serials" / str(node.id) for it in (under, self.archive.path))
            wait_until(lambda old=old, new=new: content(old) != content(new), "later marks")
        config = Path(uploader.entry["config"])
        config.write_text(config.read_text().replace(self.archive.url, f"file://{under}"))
        before, logged = sorted(under.glob("*/db0/**/*")), len(uploader.logged())
        uploader.start()
        wait_until(lambda: "older copy" in uploader.logged()[logged:], "it to refuse the folder", 60)
        self.deliver([USER])
        self.cluster.command("archive flush")
        self.assertEqual(sorted(under.glob("*/db0/**/*")), before)


class ShortLivedNodes(OwnerCase):
    def test_they_prune_as_they_start_if_that_is_overdue(self):
        self.begin()
        (history,) = (it.parent for it in self.archive.path.glob("*/db0"))
        leftover = next(history.glob("db0/*/sets")) / "left-by-a-crash#1"
        leftover.touch()
        os.utime(leftover, (0, 0))
        clock = Clock(self.folder)
        clock.jump_wall(48 * HOUR)
        for node in self.cluster.nodes:
            node.kill()
            node.entry["command"][:0] = clock.prefix
        for node in self.cluster.nodes:
            node.start()
        wait_until((history / "pruned/0").exists, "the pruning to finish", 60)
        self.assertFalse(leftover.exists())

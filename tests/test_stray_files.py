"""Mail lies where no map or list of disks says that it does."""

import shutil

from harness.disk import Pages, holding
from harness.node_disks import NodeDisksCase
from harness.system import wait_until


class Strays(NodeDisksCase):
    def test_the_scrubber_erases_a_page_that_landed_beyond_the_last(self) -> None:
        self.new_cluster(databases=1, users=1)
        self.start_with_mail()
        self.cluster.checkpoint()
        pages = Pages(self.node, 0)
        beyond = len(pages.all()) + 10
        pages.put({beyond: holding(pages.all(), self.saved[0]).popitem()[1]})
        self.node.set_repair(scrub_every_seconds=1)
        passes = self.node.count("scrub_passes")
        wait_until(lambda: self.node.count("scrub_passes") >= passes + 3, "the scrubber", 60)
        self.cluster.checkpoint()
        self.assertFalse(list(holding(pages.get([beyond]), self.saved[0])))

    def test_an_old_copy_that_is_taken_for_the_current_one_costs_no_mail(self) -> None:
        self.new_cluster(databases=1, users=1, disks=2)
        self.start_with_mail()
        (home,) = self.node.data.glob("disk?/db0")
        self.node.pause()
        shutil.copytree(home, self.folder / "old-disk")
        self.node.resume()
        self.await_mail()
        self.node.kill()
        other = self.node.data / ("disk2" if home.parent.name == "disk1" else "disk1") / "db0"
        (self.folder / "old-disk").rename(other)
        (other / "log").touch()
        for name in ("disks-a", "disks-b"):
            (self.node.data / name).unlink()
        self.node.start()
        self.assert_copies_identical()
        self.assert_has_all_mail()

"""Each kind of fault, on each disk of a node, at each moment. No operator helps.

Node 1 began with its data folder as its only disk, the first. It then gained the other disk, and last the new one.
At the last two moments a copy is on its way from the first disk: to the new one that fills, or to the other.
"""

import itertools

from harness import proofs
from harness.node_disks import NodeDisksCase, point
from harness.system import wait_until

FAULTS = {
    "errors": [("read_error", "*"), ("write_error", "*"), ("sync_error", "*")],
    "hung": [("hang", "*")],
    "unmounted": [],
    "full": [("full_on_overwrite", "*")],
    "lying": [("drop", "*/pages")],
}
DISKS = {"first": 1, "other": 2, "new": 3}
MOMENTS = ("start", "running", "filling", "retiring")


class Grid(NodeDisksCase):
    def survive(self, fault: str, victim: int, moment: str) -> None:
        self.new_cluster(nodes=4, databases=4, users=24, cache_mib=8, rebuild_after=4)
        is_nested = victim == 1 and fault != "unmounted"
        disks = {1: self.mount(is_linked=False)} if is_nested else {}
        if (fault, victim) == ("unmounted", 1):
            (self.cluster.dir / "node1").mkdir(parents=True)
            point(self.cluster.dir / "node1/data", self.folder / "first")
        self.start_with_mail()
        disks |= {number: self.mount(f"disk{number}", is_linked=not is_nested) for number in (2, 3)}
        self.order("add", 2, "--wait")
        if moment != "filling":
            self.order("add", 3, "--wait")
        self.keep_delivering()

        if moment == "start":
            self.node.kill()
        elif moment != "running":
            # This holds the copy on its way until the fault is there.
            with proofs.any_of():
                for disk in disks.values():
                    disk.lie("hang_sync", "arriving/*")
            self.order(*(("add", 3) if moment == "filling" else ("retire", 1)))
            wait_until(lambda: any(it.count("hang_sync") for it in disks.values()), self.describe)
        # The first error may end all use of the disk.
        with proofs.any_of():
            for lie in FAULTS[fault]:
                disks[victim].lie(*lie)
        if fault == "unmounted":
            bare = self.unmount("" if victim == 1 else f"disk{victim}")

        def has_struck() -> bool:
            return fault == "unmounted" or any(disks[victim].count(name) for name, _ in FAULTS[fault])

        if (victim, moment) == (1, "retiring"):
            # Or the copy may have left before the fault meets it.
            wait_until(has_struck, self.describe)
        for disk in disks.values():
            disk.heal("hang_sync")
        if moment == "start":
            self.launch()

        # A bare data folder is a new disk like any other.
        lost = None if (fault, victim) == ("unmounted", 1) else (1, victim)

        def has_recovered() -> bool:
            copies = self.copies()
            stuck = [it["database"] for it in copies if (it["node"], it["disk"]) == lost]
            if fault == "lying":
                for database in stuck:
                    self.cluster.command("verify", database)
            return has_struck() and not stuck and all(it["state"] == "healthy" for it in copies)

        wait_until(has_recovered, self.describe, 180, pause=0.3)
        self.await_mail()
        self.assert_has_all_mail()
        if fault == "unmounted" and lost:
            self.assertEqual(list(bare.iterdir()), [])


for fault, disk, moment in itertools.product(FAULTS, DISKS, MOMENTS):

    def test(self: Grid, case: tuple[str, int, str] = (fault, DISKS[disk], moment)) -> None:
        self.survive(*case)

    setattr(Grid, f"test_{fault}_{disk}_disk_{moment}", test)

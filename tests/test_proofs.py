"""A fault that never strikes fails its test."""

import contextlib
import io
import threading

from harness import mail, proofs
from harness.case import ClusterCase
from harness.cluster import address
from harness.fuse import Disk


class Proofs(ClusterCase):
    def assert_unproven(self, words):
        self.assertRaisesRegex(AssertionError, words, proofs.assert_all_struck)

    def test_a_lie_of_the_fuse_disk_counts_only_if_it_strikes_after_its_order(self):
        disk = Disk(self.folder / "mounted", self.folder / "backing", self.folder / "disk.log")
        self.addCleanup(disk.close)
        for _ in range(2):
            disk.lie("write_error")
            disk.ledger()
            self.assert_unproven("write_error")
            self.assertRaises(OSError, (disk.mount_point / "file").write_bytes, b"text")
            disk.heal()
            proofs.assert_all_struck()

    def test_a_fault_in_a_node_is_proven_before_the_node_is_killed(self):
        self.start(databases=1, users=1, faulty_disks=True).wait_healthy()
        first, second, _ = self.cluster.nodes
        first.fault("rates", rates={"drop": 1.0}, files=["pages"])
        second.fault("script", fault="drop", database=0, file="pages", page=1_000_000)
        first.lmtp().deliver(address(0), mail.message("dropped"))
        self.cluster.checkpoint()
        self.cluster.destroy()
        self.assert_unproven(r"""\["script [^"]* on node 2"\]""")
        proofs.forget_all()

    def test_healing_waits_for_a_lie_that_strikes_late(self):
        disk = Disk(self.folder / "mounted", self.folder / "backing", self.folder / "disk.log")
        self.addCleanup(disk.close)
        disk.lie("drop")
        writer = threading.Timer(0.5, (disk.mount_point / "file").write_bytes, [b"text"])
        writer.start()
        self.addCleanup(writer.join)
        disk.heal()
        proofs.assert_all_struck()

    def test_so_do_clearing_and_killing(self):
        self.start(databases=1, users=1, faulty_disks=True).wait_healthy()
        first, _, liar = self.cluster.nodes
        for end in (lambda: liar.fault("clear"), liar.kill):
            liar.fault("rates", rates={"drop": 1.0}, files=["log"])
            sender = threading.Timer(0.5, first.lmtp().deliver, [address(0), mail.message("dropped")])
            sender.start()
            end()
            sender.join()
            proofs.assert_all_struck()

    def test_a_time_near_its_limit_is_printed(self):
        with contextlib.redirect_stdout(io.StringIO()) as printed:
            for seconds in (2.0, 2.2):
                self.assertLess(seconds, 3)
        self.assertRegex(printed.getvalue(), r"\Athin margin: test_proofs.py:\d+ used 2.20 of 3.00\n\Z")

    def test_one_fault_proves_its_group_and_no_other(self):
        with proofs.any_of():
            for disk in "ab":
                proofs.note(disk, f"drop on {disk}", ["drop"], {})
        proofs.note("c", "drop on c", ["drop"], {})
        proofs.settle("a", {"drop": 1})
        self.assert_unproven(r"\['drop on c'\]")
        proofs.settle("c", {"drop": 1})

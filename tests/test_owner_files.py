"""Owner files are lost or damaged while their nodes are down."""

from harness.node_disks import NodeDisksCase
from harness.system import wait_until


class OwnerFiles(NodeDisksCase):
    def test_two_that_vanish_make_no_database_wait(self) -> None:
        self.new_cluster(databases=1, users=1)
        self.start_with_mail()
        self.cluster.wait_healthy()
        for node in self.cluster.nodes:
            node.pause()
        for node in self.cluster.nodes:
            node.kill()
        for node in self.cluster.nodes[:2]:
            (node.data / "owner").unlink()
        for node in self.cluster.nodes:
            node.start()
        self.await_mail()
        self.assert_has_all_mail()

    def test_a_garbled_one_closes_no_copy_of_its_disk(self) -> None:
        self.new_cluster(databases=2, users=8, disks=2)
        self.start_with_mail()
        self.node.kill()
        (self.node.data / "disk2/owner").write_text("garbled")
        self.node.start()
        self.assert_copies_identical()

    def test_a_folder_whose_copies_are_on_other_disks_is_not_new_without_it(self) -> None:
        self.new_cluster(databases=1, users=1, disks=2)
        self.start_with_mail()
        self.node.kill()
        owner = self.node.data / "owner"
        text = owner.read_text()
        owner.unlink()
        self.node.start()
        self.assertEqual(owner.read_text(), text)

    def test_a_node_that_waits_for_a_hung_one_says_so_and_then_starts(self) -> None:
        self.new_cluster(databases=1, users=1)
        disk = self.mount(is_linked=False)
        self.start_with_mail()
        self.node.kill()
        disk.lie("hang", "owner")
        self.launch()
        wait_until(lambda: "owner: its disk does not answer" in self.node.logged(), "the reason", 120, pause=0.5)
        disk.heal()
        self.cluster.wait_healthy()
        self.assert_has_all_mail()

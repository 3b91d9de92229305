"""Owner files are lost or damaged while their nodes are down."""

from harness.node_disks import NodeDisksCase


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

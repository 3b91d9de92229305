"""A rename writes to two databases, and a forcing may undo one of them."""

import shutil

from harness.accounts import AccountSteps
from harness.case import ClusterCase
from harness.cluster import address
from harness.system import in_parallel, wait_until


class Forced(AccountSteps, ClusterCase):
    def test_no_second_account_gets_a_name_whose_record_a_forcing_undid(self) -> None:
        name = self.undo_the_name()
        self.order("database confirm-accounts", 0)
        self.assertEqual(self.login_result(name), "OK")
        self.assert_taken(name)

    def test_nor_before_the_accounts_are_confirmed(self) -> None:
        self.assert_taken(self.undo_the_name())

    def assert_taken(self, name: str) -> None:
        self.assertIn("exists", self.refusal("user add", name, "--password", "another"))
        names = self.order("user list").split()
        self.assertEqual((len(names), len(set(names))), (7, 7))

    def undo_the_name(self) -> str:
        cluster = self.start(databases=2, users=8)
        cluster.wait_healthy()
        users = {cluster.database_of(it): it for it in map(address, range(8))}
        name, first_address = users[0], users[1]
        self.order("user delete", name)
        cluster.checkpoint()
        witness, *others = cluster.nodes
        cluster.switch_over(0, witness)
        before = {node: node.copy_disk(self.folder / f"before-{node.id}") for node in others}
        self.order("user rename", first_address, name)
        # The record then names an epoch that the old copies lack, so the database waits.
        cluster.switch_over(0, others[0])
        cluster.wait_healthy()
        for node in cluster.nodes:
            node.kill()
        for node in others:
            shutil.rmtree(node.data / "db0")
            shutil.copytree(before[node] / "db0", node.data / "db0")
        shutil.rmtree(witness.data / "db0")
        in_parallel(lambda node: node.start(), cluster.nodes)
        wait_until(lambda: "Answering" in cluster.command("database force-activate", 0).stdout, "it to wait")
        self.order("database force-activate", 0, "--accept-data-loss")
        cluster.wait_healthy()
        return name

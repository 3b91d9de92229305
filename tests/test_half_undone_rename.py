"""A rename writes to two databases, and a forcing may undo one of them."""

import shutil
import unittest

from harness.accounts import AccountSteps
from harness.case import ClusterCase
from harness.cluster import address
from harness.system import in_parallel, wait_until


class Forced(AccountSteps, ClusterCase):
    # Known issue: only the account's own database still knows of the name.
    @unittest.expectedFailure
    def test_no_second_account_gets_a_name_whose_record_a_forcing_undid(self) -> None:
        names = self.list_after_adding_the_undone_name()
        self.assertEqual(len(names), len(set(names)))

    def test_the_list_of_accounts_ends_all_the_same(self) -> None:
        self.assertEqual(len(set(self.list_after_adding_the_undone_name())), 7)

    def list_after_adding_the_undone_name(self) -> list[str]:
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
        self.order("database confirm-accounts", 0)
        cluster.command("user add", name, "--password", "another")
        return self.order("user list").split()

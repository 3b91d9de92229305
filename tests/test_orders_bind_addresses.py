"""An order that a forcing has undone binds its address, wherever and however the account comes back."""


from harness import forcing
from harness.accounts import AccountSteps
from harness.archive import ArchiveCase, moment
from harness.case import ClusterCase
from harness.cluster import PASSWORD, address
from harness.system import wait_until
from test_put_back import SetAsideCase

NEW_PASSWORD = "a-later-secret"
USERS = 12


class MadeAgain(AccountSteps, ArchiveCase, SetAsideCase):
    confirms_accounts = False
    uses_etcd = True

    def test_neither_an_import_nor_a_restore_nor_a_name_gets_around_an_undone_order(self) -> None:
        self.start(databases=1, users=1)
        deleted, imported, first, name = address(0), "imported@x.test", "first@x.test", "name@x.test"
        file = self.folder / "passwd"
        file.write_text(f"{imported}:{{PLAIN}}{PASSWORD}\n")
        self.flush()
        then = moment()

        def give_orders() -> None:
            self.order("user import", file)
            self.order("user passwd", imported, "--password", NEW_PASSWORD)
            self.add_account(first)
            self.order("user rename", first, name)
            for account in (name, deleted):
                self.order("user suspend", account)
            self.order("user delete", deleted)

        self.lose_and_force(give_orders)
        self.order("user import", file)
        self.add_account(name)
        self.order("user delete", deleted)
        self.assertEqual([self.login_result(it) for it in (imported, name)], ["UNAVAILABLE"] * 2)
        self.assertNotIn(deleted, self.order("database confirm-accounts", "--all"))
        self.order("user restore", deleted, "--at", then)
        self.assertEqual([self.login_result(it) for it in (imported, name, deleted)], ["CONTACTADMIN"] * 3)


class MovedBack(AccountSteps, ClusterCase):
    uses_etcd = True

    def undo_growth_in(self, databases: list[int]) -> None:
        cluster = self.start(databases=1, users=USERS)
        cluster.wait_healthy()
        cluster.checkpoint()
        old = {node: node.copy_disk(self.folder / f"old{node.id}") for node in cluster.nodes}
        self.order("database grow", "--to", 2)
        changed, bystander, *_ = (it for it in map(address, range(USERS)) if cluster.database_of(it) == 1)
        self.order("user passwd", changed, "--password", NEW_PASSWORD)

        def put_back() -> None:
            for database in databases:
                forcing.put_copies_back(cluster.nodes, database, old if database == 0 else {})

        forcing.take_back(cluster.nodes, put_back)
        for database in databases:
            forcing.force(cluster, database)
        wait_until(lambda: changed in cluster.command("user list").stdout, "the account to be back")
        cluster.wait_healthy()
        self.assertEqual(self.login_result(changed), "UNAVAILABLE")
        self.assertIn(changed, self.order("database confirm-accounts", "--all"))
        self.assertEqual([self.login_result(it) for it in (changed, bystander)], ["CONTACTADMIN", "OK"])

    def test_an_order_follows_its_account_back_to_the_database_that_it_came_from(self) -> None:
        self.undo_growth_in([0, 1])

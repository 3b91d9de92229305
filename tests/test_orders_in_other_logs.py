"""A restore finds later orders wherever the archive has them, and makes up none."""

import contextlib

from harness.accounts import AccountSteps
from harness.archive import ArchiveCase, moment
from harness.cluster import PASSWORD, address
from harness.system import in_parallel
from test_put_back import SetAsideCase

ANN, BOB, EVE = (f"{it}@example.test" for it in ("ann", "bob", "eve"))
NEW_PASSWORD = "a-later-secret"


class RestoreCase(AccountSteps, ArchiveCase):
    confirms_accounts = False

    def archived_moment(self) -> str:
        self.flush()
        return moment()

    def replace_cluster(self, name: str, *arguments: str) -> None:
        self.flush()
        self.cluster.destroy()
        self.cluster = self.restore(name, *arguments, archive=self.archive.url, archive_key=self.key)
        self.order("archive begin")

    def confirm(self) -> str:
        return self.order("database confirm-accounts", "--all")


class Restored(RestoreCase):
    def setUp(self) -> None:
        super().setUp()
        self.start(databases=1, users=1)
        self.add_account(ANN)
        self.add_account(BOB)

    def test_a_hold_and_a_password_of_a_restored_cluster_outlast_a_restore_to_before_it(self) -> None:
        self.send(BOB, "held")
        first = self.archived_moment()
        second = moment()
        self.send(ANN, "only in the first history")
        self.replace_cluster("one", "--at", second)
        self.confirm()
        self.order("hold place", BOB)
        self.order("user passwd", ANN, "--password", NEW_PASSWORD)
        self.replace_cluster("two", "--at", first)
        unconfirmed = self.login_result(ANN)
        self.confirm()
        with contextlib.closing(self.cluster.living().imap(BOB)) as session:
            session.ok("SELECT INBOX")
            session.ok(r"STORE 1 +FLAGS (\Deleted)")
            session.ok("EXPUNGE")
        kept = self.order("hold show", BOB).splitlines()[-1]
        self.assertEqual((unconfirmed, self.login_result(ANN), kept), ("UNAVAILABLE", "CONTACTADMIN", "kept: 1"))

    def test_what_a_restore_to_an_earlier_time_lacks_is_no_order(self) -> None:
        first = self.archived_moment()
        self.add_account(EVE)
        self.order("user passwd", ANN, "--password", NEW_PASSWORD)
        second = self.archived_moment()
        self.replace_cluster("one", "--at", first)
        self.flush()
        self.order("user suspend", BOB)
        self.replace_cluster("two", "--at", second)
        self.confirm()
        results = [self.login_result(EVE), self.login_result(ANN, NEW_PASSWORD), self.login_result(BOB)]
        self.assertEqual(results, ["OK", "OK", "CONTACTADMIN"])
        self.assertEqual(self.login_result(address(0)), "OK")

    def test_an_external_account_whose_address_was_given_out_again_counts_as_deleted(self) -> None:
        self.order("user add", EVE, "--external")
        before = self.archived_moment()
        self.order("user delete", EVE)
        self.order("user add", EVE, "--external")
        self.replace_cluster("new", "--at", before)
        undone = self.cluster.living().admin("GET", "/v1/accounts-in-doubt")["undone"]
        self.assertEqual([(it["account"], it["order"]) for it in undone], [(EVE, "deletion")])

    def test_confirming_repeats_more_orders_than_a_running_database_notes(self) -> None:
        node, names = self.cluster.living(), [f"many{it}@example.test" for it in range(66)]
        for name in names:
            node.admin("POST", "/v1/users", {"address": name, "password": PASSWORD})
        before = self.archived_moment()
        in_parallel(lambda name: node.admin("POST", f"/v1/users/{name}/suspend"), names)
        self.replace_cluster("new", "--at", before)
        self.confirm()
        node = self.cluster.living()
        self.assertEqual([it for it in names if not node.admin("GET", f"/v1/users/{it}")["suspended"]], [])


class ForcedAndRestored(RestoreCase, SetAsideCase):
    uses_etcd = True

    def test_a_suspension_that_a_forcing_undid_outlasts_a_restore(self) -> None:
        self.start(databases=1, users=2)
        self.flush()
        self.lose_and_force(lambda: (self.order("user suspend", address(0)), self.flush()))
        self.add_account(ANN)
        self.replace_cluster("new")
        self.assertEqual(self.login_result(address(0)), "UNAVAILABLE")
        self.confirm()
        self.assertEqual([self.login_result(it) for it in (address(0), address(1), ANN)], ["CONTACTADMIN", "OK", "OK"])

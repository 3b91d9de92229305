"""A rename writes to two databases, and a forcing may undo one of them."""

import contextlib
from collections.abc import Callable

from harness import forcing, mail
from harness.accounts import AccountSteps
from harness.case import ClusterCase
from harness.cluster import address


class Forced(AccountSteps, ClusterCase):
    def test_no_second_account_gets_a_name_whose_record_a_forcing_undid(self) -> None:
        name = self.undo_the_name()
        self.order("database confirm-accounts", 0)
        self.assertEqual(self.login_result(name), "OK")
        self.assert_taken(name)

    def test_nor_before_the_accounts_are_confirmed(self) -> None:
        self.assert_taken(self.undo_the_name())

    def test_an_account_does_not_go_back_to_a_name_that_another_has_by_now(self) -> None:
        self.start(databases=2, users=8).wait_healthy()
        users = list(map(address, range(8)))
        old, new, *_ = (it for it in users if self.cluster.database_of(it) == 0)
        first_address = next(it for it in users if self.cluster.database_of(it) == 1)
        for name in (old, new):
            self.order("user delete", name)
        self.order("user rename", first_address, old)

        def pass_the_name_on() -> None:
            self.order("user rename", old, new)
            self.order("alias delete", old)
            self.add_account(old)

        self.undo(1, pass_the_name_on)
        self.order("database confirm-accounts", 1)
        self.assertEqual(self.login_result(new), "OK")
        self.assert_taken(new)

    def test_a_rename_of_which_both_records_are_undone_is_repeated(self) -> None:
        self.start(databases=2, users=16).wait_healthy()
        users = list(map(address, range(16)))
        old = next(it for it in users if self.cluster.database_of(it) == 0)
        first_address, new, *_ = (it for it in users if self.cluster.database_of(it) == 1)
        for name in (old, new):
            self.order("user delete", name)
        self.order("user rename", first_address, old)

        def pass_the_name_on() -> None:
            self.order("user rename", old, new)
            self.order("alias delete", old)
            self.add_account(old)

        self.undo(1, pass_the_name_on)
        self.assertIn(f"{first_address} is named {new} again", self.order("database confirm-accounts", 1))
        self.assertEqual([self.login_result(it) for it in (old, new)], ["OK", "OK"])
        names = self.order("user list").split()
        self.assertCountEqual(names, set(users) - {first_address})

    def test_an_account_whose_name_has_gone_back_to_a_deleted_one_is_named(self) -> None:
        self.start(databases=2, users=8).wait_healthy()
        name, first_address = (
            next(it for it in map(address, range(8)) if self.cluster.database_of(it) == database) for database in (0, 1)
        )
        self.undo(0, lambda: (self.order("user delete", name), self.order("user rename", first_address, name)))
        self.assert_mail_waits(name)
        self.assertIn(f"{first_address} (once {name})", self.refusal("database confirm-accounts", 0))
        self.order("user delete", name)
        self.order("database confirm-accounts", 0)
        self.assertEqual(self.login_result(name), "OK")
        self.send(name, "for its new owner")

    def test_mail_for_a_name_that_has_gone_back_waits_until_the_rename_is_repeated(self) -> None:
        self.start(databases=1, users=3).wait_healthy()
        name, first_address = map(address, range(2))
        self.undo(0, lambda: (self.order("user delete", name), self.order("user rename", first_address, name)))
        self.assert_mail_waits(name)
        self.assertIn(f"undid the rename of {first_address} to {name}", self.refusal("database confirm-accounts", 0))
        self.order("user delete", name)
        self.order("database confirm-accounts", 0)
        self.send(name, "for its new owner")
        with contextlib.closing(self.cluster.living().imap(name)) as session:
            self.assertEqual(session.status("INBOX", "MESSAGES")["MESSAGES"], 1)
        self.assertEqual(self.login_result(first_address), "AUTHENTICATIONFAILED")

    def test_a_deleted_account_that_comes_back_needs_no_new_name(self) -> None:
        self.start(databases=2, users=8).wait_healthy()
        users = {self.cluster.database_of(it): it for it in map(address, range(8))}
        name, first_address = users[0], users[1]
        self.order("user delete", name)
        self.order("user rename", first_address, name)
        self.undo(1, lambda: (self.order("user delete", name), self.add_account(name)))
        self.order("database confirm-accounts", 1)

    def assert_mail_waits(self, name: str) -> None:
        for node in self.cluster.nodes:
            with contextlib.closing(node.lmtp()) as lmtp, self.assertRaisesRegex(Exception, "451"):
                lmtp.deliver(name, mail.message("disputed"))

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
        self.undo(0, lambda: self.order("user rename", first_address, name))
        return name

    def undo(self, database: int, orders: Callable[[], object]) -> None:
        forcing.undo(self.cluster, [database], orders, self.folder)

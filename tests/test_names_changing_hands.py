"""Under one login name no UIDVALIDITY and UID mean two messages, and a name that was given up leads to no account."""

import contextlib

from harness.accounts import AccountSteps, maildir
from harness.case import ClusterCase
from harness.cluster import address
from harness.pop3 import Pop3

ANN, BOB = address(0), address(1)
NAME, LATER_NAME = "desk@example.test", "later@example.test"
LOW, HIGH = 1_500_000_000, 2_500_000_000


class ChangingHands(AccountSteps, ClusterCase):
    def setUp(self) -> None:
        super().setUp()
        self.start(databases=2, users=12).wait_healthy()
        self.sources = 0

    def migrate(self, name: str, validity: int) -> str:
        self.sources += 1
        source = maildir(self.folder / f"source{self.sources}", validity, f"from source {self.sources}")
        self.order("migrate", name, "--from", source, "--renumber-high-validities")
        return source

    def ids_of_new_mail(self, name: str) -> tuple[int, str]:
        """INBOX's UIDVALIDITY, and the UIDL of its first message."""
        self.send(name, "new")
        with contextlib.closing(Pop3(self.cluster.living().entry["pop3"], name)) as pop3:
            return self.validity(name), pop3.run("UIDL 1")

    def test_each_holder_shows_a_higher_uidvalidity_and_other_uidls(self) -> None:
        spares, seen = map(address, range(12)), []

        def by_rename() -> None:
            self.order("user rename", next(spares), NAME)

        def by_adding() -> None:
            self.add_account(NAME)

        def deleted() -> None:
            self.order("user delete", NAME)

        def renamed_away() -> None:
            self.order("user rename", NAME, f"moved{len(seen)}@example.test")
            self.order("alias delete", NAME)

        def deleted_and_an_alias_for_a_while() -> None:
            deleted()
            self.order("alias add", NAME, next(spares))
            self.order("alias delete", NAME)

        def deleted_before_a_growth() -> None:
            deleted()
            self.order("database grow", "--to", len(self.cluster.databases()) + 1)

        for leave in (deleted, renamed_away, deleted_and_an_alias_for_a_while, deleted_before_a_growth):
            for take in (by_rename, by_rename, by_adding):
                take()
                seen.append(self.ids_of_new_mail(NAME))
                # An account never gives up its first address while it lives.
                (leave if take is by_rename else deleted)()
        validities, uidls = map(list, zip(*seen, strict=True))
        self.assertEqual(validities, sorted(set(validities)))
        self.assertEqual(len(set(uidls)), len(uidls), uidls)

    def test_two_migrated_accounts_with_one_uidvalidity_do_not_pass_for_each_other(self) -> None:
        for number, validity in enumerate((LOW, HIGH, 4_000_000_000, 3 << 30)):
            old, new = address(2 * number), address(2 * number + 1)
            self.migrate(old, validity)
            source, earlier = self.migrate(new, validity), self.validity(old)
            self.order("user delete", old)
            self.order("user rename", new, old)
            renumbered = self.validity(old)
            self.assertGreater(renumbered, earlier)
            self.order("migrate", old, "--from", source, "--final")
            self.assertEqual(self.validity(old), renumbered)

    def test_a_later_migration_does_not_bring_the_earlier_holders_value_back(self) -> None:
        self.migrate(ANN, LOW)
        self.order("user rename", ANN, NAME)
        for take in (lambda: self.add_account(NAME), lambda: self.order("user rename", BOB, NAME)):
            self.order("user delete", NAME)
            take()
            self.migrate(NAME, LOW)
            self.assertGreater(self.validity(NAME), LOW)

    def test_no_command_takes_a_name_that_was_given_up_for_the_account(self) -> None:
        self.order("user rename", ANN, NAME)
        self.order("user rename", NAME, LATER_NAME)
        source = maildir(self.folder / "source", LOW, "for somebody else")
        for verb, *arguments in [
            ("migrate", "--from", source),
            ("user export", self.folder / "export"),
            ("hold export", self.folder / "kept"),
            ("hold show",),
            ("hold place",),
            ("user unhide",),
            ("user suspend",),
            ("user app-password list",),
            ("user show",),
            ("user delete",),
        ]:
            with self.subTest(verb):
                self.assertRegex(self.refusal(verb, NAME, *arguments), "no such account|an alias of|no account")
        self.assertEqual(self.cluster.living().imap(LATER_NAME).bodies(), {})

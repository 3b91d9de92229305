"""An account that is added again and migrated from another source shows no old UID for other mail."""

import os

from harness.accounts import AccountSteps, maildir
from harness.case import ClusterCase
from harness.cluster import address

ANN = address(0)
VALIDITY = 1_500_000_000


class TwoSources(AccountSteps, ClusterCase):
    def migrate_afresh(self, source: str) -> str:
        self.order("user delete", ANN)
        self.add_account(ANN)
        return self.order("migrate", ANN, "--from", source)

    def test_an_account_that_is_added_again_keeps_the_uidvalidity_only_of_the_same_source(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        first, other = (maildir(self.folder / name, VALIDITY, f"from {name}") for name in ("first", "other"))
        os.utime(self.folder / "other/cur/1.source:2,", (VALIDITY, VALIDITY))
        for _ in range(2):
            self.migrate_afresh(first)
            self.assertEqual(self.validity(ANN), VALIDITY)
        report = self.migrate_afresh(other)
        fresh = self.validity(ANN)
        self.assertGreater(fresh, VALIDITY)
        self.assertIn("renumbered, so apps", report)
        self.order("migrate", ANN, "--from", other, "--final")
        self.assertEqual(self.validity(ANN), fresh)

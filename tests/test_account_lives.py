"""Features that were each tested alone meet in the lives of accounts.

For a long run on other seeds: CANDOR_TEST_SEED=7 CANDOR_TEST_ROUNDS=20 tests/run test_account_lives
"""

import os

from harness.archive import ArchiveCase
from harness.cold import ColdCase
from harness.lives import ColdLives, Lives

SEED = int(os.environ.get("CANDOR_TEST_SEED", "1"))
ROUNDS = int(os.environ.get("CANDOR_TEST_ROUNDS", "2"))


class WholeLives(ArchiveCase):
    confirms_accounts = False

    def test_no_mail_goes_without_a_reason_no_id_means_two_messages_and_only_owners_get_in(self) -> None:
        self.start(databases=2, users=0).wait_healthy()
        print(f"seed {SEED}")
        lives = Lives(self.cluster, self.folder, SEED)
        lives.run(ROUNDS)
        self.assertGreater(len(lives.meanings), 10 * ROUNDS)
        lives.go_back(lambda at: self.restore("restored", "--at", at))


class WholeLivesInTheCold(ColdCase):
    def test_the_same_holds_of_cold_mail_whose_bytes_stay_as_they_were(self) -> None:
        self.start(databases=2, users=0).wait_healthy()
        print(f"seed {SEED}")
        lives = ColdLives(self.cluster, self.folder, SEED)
        lives.run(ROUNDS)
        self.assertGreater(len(lives.meanings), 10 * ROUNDS)
        found = self.verify()
        self.assertGreater(found["objects"], 0)
        self.assertEqual(found["bad"], 0)

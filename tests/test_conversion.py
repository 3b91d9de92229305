"""The mailboxes of 633bdd2 are converted in the background, and no client can tell."""

from harness.fixtures import ARCHIVE_KEY
from harness.system import wait_until
from test_fixtures import FixtureCase


class Conversion(FixtureCase):
    def is_converted(self):
        upgrade = self.cluster.living().admin("GET", "/v1/upgrade")
        return not any(upgrade[f"databases_{it}"] for it in ("behind", "unknown", "converting"))

    def test_all_is_as_clients_saw_it_after_kills_and_a_lying_disk(self):
        self.unpack("633bdd2-settled", archive_key=ARCHIVE_KEY, faulty_disks=True)
        self.cluster.start()
        liar, *others = self.cluster.nodes
        liar.fault("rates", rates={"drop": 0.3}, files=["pages"])
        self.succeed("upgrade finish")
        kills_in_its_midst = 0
        for node in others:
            kills_in_its_midst += not self.is_converted()
            node.kill()
            node.start()
            self.cluster.wait_healthy()
        print(f"{kills_in_its_midst} kills came before the end of the conversion")
        wait_until(self.is_converted, "the conversion", 120, pause=0.2)
        self.cluster.checkpoint()
        liar.await_faults()
        liar.fault("drop-page-cache")
        self.assert_as_seen()
        liar.fault("clear")
        self.assert_every_folder_takes_mail()
        # No client need have read each page whose write was dropped.
        for database in self.cluster.databases():
            self.assertEqual(self.cluster.verify(database)["unrepairable"], 0)
        self.assert_copies_identical()

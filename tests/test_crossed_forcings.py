"""Forcings and restores, crossed with an upgrade, and with an address that changes hands."""

import contextlib
from collections.abc import Callable

from harness import mail
from harness.accounts import AccountSteps, maildir
from harness.archive import ArchiveCase, moment
from harness.cluster import CANDOR, Node, address
from harness.metered_bucket import MeteredBucket
from harness.restoring_fleet import RestoringFleet
from harness.system import in_parallel, wait_until
from test_put_back import SetAsideCase
from test_upgrades import OLDER, Steps, by_older_build

ANN, BOB, NAME = address(0), address(1), "newcomer@example.test"
HIGH = 3_000_000_000


class ChangingHands(AccountSteps, SetAsideCase):
    confirms_accounts = False
    uses_etcd = True

    def test_a_deleted_account_that_comes_back_does_not_get_its_successors_name(self) -> None:
        self.start(databases=1, users=2)

        def pass_the_address_on() -> None:
            self.order("user delete", ANN)
            self.add_account(ANN)
            self.order("user rename", ANN, NAME)

        self.lose_and_force(pass_the_address_on)
        self.assertIn(ANN, self.refusal("database confirm-accounts", 0))
        self.assertCountEqual(self.order("user list").split(), [ANN, BOB])
        self.order("database confirm-accounts", 0, "--keep", ANN, "--keep", NAME)
        self.assertCountEqual(self.order("user list").split(), [ANN, BOB])
        with contextlib.closing(self.cluster.living().lmtp()) as lmtp, self.assertRaisesRegex(Exception, "550"):
            lmtp.deliver(NAME, mail.message("for the newcomer"))

    def test_but_one_that_was_only_renamed_gets_its_name_again(self) -> None:
        self.start(databases=1, users=2)
        self.lose_and_force(lambda: self.order("user rename", ANN, NAME))
        self.order("database confirm-accounts", 0)
        self.assertCountEqual(self.order("user list").split(), [NAME, BOB])

    def test_the_last_releases_command_confirms_too(self) -> None:
        self.start(databases=1, users=1)
        self.lose_and_force(lambda: self.send(ANN, "given up"))
        with by_older_build():
            self.order("database confirm-accounts", "--all")
        self.send(ANN, "later")

    def test_mail_waits_if_nothing_is_left_of_the_rename_that_took_its_name(self) -> None:
        self.start(databases=1, users=3)
        self.order("user rename", address(2), NAME)
        backup = self.etcd.back_up()

        def pass_the_name_on() -> None:
            self.order("user delete", ANN)
            self.order("user rename", BOB, ANN)
            # A node that still had the note would give it to the restored etcd.
            wait_until(lambda: '"outcome":"open"' not in "".join(self.etcd.contents().values()), "the rename's note")
            self.etcd.restore(backup)

        self.lose_and_force(pass_the_name_on)
        self.assertRaisesRegex(Exception, "451", self.send, ANN, "for its new owner")
        self.order("database confirm-accounts", 0)
        self.send(ANN, "on the operator's word")


class EtcdDown(AccountSteps, SetAsideCase):
    confirms_accounts = False
    uses_etcd = True

    def test_mail_needs_no_etcd_after_a_forcing_and_its_confirmation(self) -> None:
        self.start(databases=1, users=2).wait_healthy()
        self.order("user rename", ANN, NAME)
        self.lose_and_force(lambda: self.send(BOB, "given up"))
        self.order("database confirm-accounts", 0)
        self.etcd.kill()
        self.send(BOB, "later")
        self.send(NAME, "for a name whose rename was kept")

    def assert_a_disputed_name_waits(self, lose_etcd: Callable[[], None]) -> None:
        self.start(databases=1, users=3).wait_healthy()
        self.lose_and_force(lambda: (self.order("user delete", ANN), self.order("user rename", BOB, ANN)))
        lose_etcd()
        for node in self.cluster.nodes:
            with contextlib.closing(node.lmtp()) as lmtp, self.assertRaisesRegex(Exception, "451"):
                lmtp.deliver(ANN, mail.message("disputed"))

    def test_but_mail_for_a_name_that_has_gone_back_waits(self) -> None:
        self.assert_a_disputed_name_waits(lambda: self.etcd.kill())

    def test_the_same_holds_while_etcd_hangs(self) -> None:
        self.assert_a_disputed_name_waits(lambda: self.etcd.pause())


class Migrated(AccountSteps, Steps):
    def migrate(self) -> None:
        source = maildir(self.folder / "source", HIGH, "migrated")
        for name in (ANN, BOB):
            self.order("migrate", name, "--from", source)

    def first_validity(self, name: str) -> int:
        wait_until(lambda: self.login_result(name) == "OK", "a login")
        return self.validity(name)


class ForcedAmidAnUpgrade(Migrated, SetAsideCase):
    confirms_accounts = False
    uses_etcd = True

    def test_a_forcing_that_undoes_the_finish(self) -> None:
        self.start_older(databases=1, users=2)
        self.replace(self.cluster.nodes, CANDOR)
        self.lose_and_force(lambda: (self.finish(), self.migrate()))
        self.order("database confirm-accounts", 0)
        self.assertGreater(self.first_validity(ANN), HIGH)

    def test_a_step_back_and_the_finish_between_a_forcing_and_its_confirmation(self) -> None:
        self.start_older(databases=1, users=3)
        self.replace(self.cluster.nodes, CANDOR)
        self.lose_and_force(lambda: (self.migrate(), self.order("user suspend", address(2))))
        raised = self.exported_validity(ANN)
        self.assertGreater(raised, HIGH)
        for build in (OLDER, CANDOR):
            self.replace(self.cluster.nodes, build)
            self.assertEqual(self.login_result(address(2)), "UNAVAILABLE")
        self.assertEqual(self.exported_validity(ANN), raised)
        self.finish()
        self.assertEqual(self.exported_validity(ANN), raised)
        self.order("database confirm-accounts", 0)
        self.assertEqual(self.first_validity(ANN), raised)
        self.assertGreater(self.first_validity(BOB), HIGH)
        self.assertEqual(self.login_result(address(2)), "CONTACTADMIN")
        self.assertIn("Put back 2 messages", self.order("database put-back", 0, "--with-deleted"))


class RestoredAcrossAnUpgrade(Migrated, ArchiveCase):
    def test_a_restore_to_before_the_upgrade(self) -> None:
        self.start_older(databases=1, users=2)
        self.send(BOB, "kept")
        self.flush()
        before, kept = moment(), self.mailbox(BOB)
        self.replace(self.cluster.nodes, CANDOR)
        self.finish()
        source = maildir(self.folder / "source", HIGH, "migrated")
        self.order("migrate", ANN, "--from", source)
        self.flush()
        self.cluster = self.restore("earlier", "--at", before)
        self.assertGreater(self.first_validity(ANN), HIGH)
        self.assertEqual(self.mailbox(BOB), kept)

    def test_a_fleet_that_restores_itself_does_not_finish_the_upgrade(self) -> None:
        self.start_older(databases=2, users=2)
        self.send(BOB, "kept")
        self.flush()
        kept = self.mailbox(BOB)
        self.cluster.destroy()
        bucket = MeteredBucket(self.archive.path)
        self.addCleanup(bucket.shutdown)
        self.cluster = RestoringFleet(self.folder / "new", bucket, 3, "--archive-key", self.key)
        self.addCleanup(self.cluster.destroy)
        self.cluster.etcd.start()
        in_parallel(Node.start, self.cluster.nodes)
        self.cluster.wait_healthy()
        for database in (0, 1):
            self.cluster.living().admin("POST", f"/v1/databases/{database}/confirm-accounts")
        self.assertEqual(self.mailbox(BOB), kept)
        self.assertEqual(self.upgrade()["level"], self.old_level)

"""A folder name's UIDVALIDITY rises although a forcing or a restore undoes the only record of its last one."""

import contextlib
import re

from harness import forcing
from harness.accounts import AccountSteps, maildir
from harness.archive import ArchiveCase, moment
from harness.case import ClusterCase
from harness.cluster import CANDOR, address
from harness.system import in_parallel, wait_until
from test_logins import set_auth
from test_upgrades import Steps

ANN, BOB, LATE = address(0), address(1), "late@example.test"
LOW, HIGH = 1_000_000_000, 3_000_000_000


class Migrations(AccountSteps, ClusterCase):
    def migrate_all(self) -> None:
        self.add_account(LATE)
        source = maildir(self.folder / "source", HIGH, "migrated")
        for name in (ANN, BOB, LATE):
            self.order("migrate", name, "--from", source)
            self.assertEqual(self.validity(name), HIGH)

    def assert_all_rise(self) -> None:
        raised = self.exported_validity(ANN)
        self.assertGreater(raised, HIGH)
        self.order("database confirm-accounts", "--all")
        self.assertEqual(self.validity(ANN), raised)
        self.assertGreater(self.validity(BOB), HIGH)
        self.add_account(LATE)
        self.assertGreater(self.validity(LATE), HIGH)


class Forced(Steps, Migrations):
    def test_a_forcing_that_undoes_a_migration_raises_its_uid_validity(self) -> None:
        self.start(databases=1, users=2).wait_healthy()
        self.force_back_to_before_the_migrations()
        self.order("database confirm-accounts", 0)
        self.assert_all_rise()

    def test_so_it_does_before_the_upgrade_is_finished_and_finishing_changes_no_value(self) -> None:
        self.force_amid_an_upgrade()
        self.order("database confirm-accounts", 0)
        raised = self.validity(BOB)
        self.finish()
        self.assert_all_rise()
        self.assertEqual(self.validity(BOB), raised)

    def test_so_it_does_if_the_upgrade_is_finished_before_the_confirmation(self) -> None:
        self.force_amid_an_upgrade()
        self.finish()
        self.order("database confirm-accounts", 0)
        self.assert_all_rise()

    def force_amid_an_upgrade(self) -> None:
        self.start_older(databases=1, users=2)
        self.replace(self.cluster.nodes, CANDOR)
        self.force_back_to_before_the_migrations()

    def force_back_to_before_the_migrations(self) -> None:
        cluster = self.cluster
        cluster.checkpoint()
        witness, *others = cluster.nodes
        cluster.switch_over(0, witness)
        before = {node: node.copy_disk(self.folder / f"before-{node.id}") for node in others}
        self.migrate_all()
        # The record then names an epoch that the old copies lack, so the database waits.
        cluster.switch_over(0, others[0])
        cluster.wait_healthy()
        forcing.take_back(cluster.nodes, lambda: forcing.put_copies_back(cluster.nodes, 0, before))
        forcing.force(cluster, 0)
        cluster.wait_healthy()


class Restored(ArchiveCase, Migrations):
    def test_a_restore_to_before_a_migration_raises_its_uid_validity(self) -> None:
        self.confirms_accounts = False
        self.start(databases=1, users=2).wait_healthy()
        self.flush()
        before = moment()
        self.migrate_all()
        self.flush()
        self.cluster = self.restore("earlier", "--at", before)
        self.assert_all_rise()

    def test_a_master_who_logs_in_before_the_owner_sees_the_raised_value(self) -> None:
        self.start(databases=1, users=2).wait_healthy()
        self.flush()
        before = moment()
        self.migrate_all()
        self.flush()
        self.cluster = self.restore("earlier", "--at", before)
        for node in self.cluster.nodes:
            set_auth(node, {"master_users": [BOB]})
            self.cluster.wait_healthy()
        wait_until(lambda: self.login_result(BOB) == "OK", "a login")
        self.assertGreater(self.validity(f"{ANN}*{BOB}"), HIGH)

    def test_a_low_migrated_value_comes_back_above_the_folder_that_replaced_it(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        source = maildir(self.folder / "source", LOW, "migrated")
        maildir(self.folder / "source/.Work", LOW + 1, "filed")
        self.order("migrate", ANN, "--from", source)
        self.flush()
        before = moment()
        replaced = self.replace_folder()
        self.flush()
        self.cluster = self.restore("earlier", "--at", before)
        self.assertGreater(self.validity(ANN, "Work"), replaced)

    def test_a_second_restore_is_above_the_folders_that_were_made_in_the_first(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        self.run_imap("CREATE Work")
        self.flush()
        self.cluster = self.restore("first")
        self.run_imap(*(f"CREATE {number}" for number in range(100)))
        replaced = self.replace_folder()
        self.cluster = self.restore("second")
        self.assertGreater(self.validity(ANN, "Work"), replaced)

    def test_an_account_that_was_added_after_a_growth_is_higher_when_it_is_added_again(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        self.flush()
        before = moment()
        self.flush()
        self.cluster.stop()
        self.cluster = self.restore("first", archive=self.archive.url, archive_key=self.key)
        self.cluster.wait_healthy()
        self.order("database confirm-accounts", "--all")
        self.order("database grow", "--to", 2)
        late = next(it for it in map(address, range(1, 99)) if self.is_added_to_second_database(it))
        self.flush()
        self.cluster.stop()
        self.cluster = self.restore("second")
        self.order("database confirm-accounts", "--all")
        shown = self.validity(late)
        self.cluster = self.restore("third", "--at", before)
        self.order("database confirm-accounts", "--all")
        self.add_account(late)
        self.assertGreater(self.validity(late), shown)

    def is_added_to_second_database(self, name: str) -> bool:
        self.add_account(name)
        return self.cluster.database_of(name) == 1

    def replace_folder(self) -> int:
        self.run_imap("DELETE Work", "CREATE Work")
        return self.validity(ANN, "Work")

    def run_imap(self, *commands: str) -> None:
        with contextlib.closing(self.cluster.living().imap(ANN)) as session:
            for command in commands:
                self.assertEqual(session.run(command).status, "OK")


class Floor(ArchiveCase, Migrations):
    confirms_accounts = False

    def restore_to_before_the_migrations(self) -> None:
        self.start(databases=1, users=2).wait_healthy()
        self.flush()
        before = moment()
        self.migrate_all()
        self.flush()
        self.cluster = self.restore("earlier", "--at", before)

    def test_an_export_before_any_login_or_confirmation_has_the_raised_value(self) -> None:
        self.assert_writes_the_raised_value("user export")

    def test_so_has_a_salvage(self) -> None:
        self.assert_writes_the_raised_value("user salvage")

    def assert_writes_the_raised_value(self, verb: str) -> None:
        self.restore_to_before_the_migrations()
        exported = self.folder / "exported"
        self.order(verb, ANN, exported)
        [validity] = re.findall(r" V(\d+) ", (exported / "dovecot-uidlist").read_text())
        self.assertGreater(int(validity), HIGH)
        self.order("database confirm-accounts", "--all")
        self.assertEqual(self.validity(ANN), int(validity))


class Restarted(AccountSteps, ClusterCase):
    def test_a_rename_keeps_the_values_after_a_crash_of_all_nodes(self) -> None:
        cluster = self.start(databases=1, users=1)
        cluster.wait_healthy()
        self.send(ANN, "before")
        before = self.validity(ANN)
        in_parallel(lambda node: node.kill(), cluster.nodes)
        in_parallel(lambda node: node.start(), cluster.nodes)
        cluster.wait_healthy()
        self.order("user rename", ANN, LATE)
        self.assertEqual(self.validity(LATE), before)

"""After a forcing or a restore, mail neither bounces nor reaches the earlier holder of its address."""

import contextlib
import json

from harness import forcing, mail
from harness.accounts import AccountSteps, maildir
from harness.archive import ArchiveCase, moment
from harness.case import ClusterCase
from harness.cluster import PASSWORD, Node, address, kill_together
from harness.disk import LOG_BYTES, PAGE_BYTES, Pages
from harness.lmtp import LmtpError, stuffed
from harness.metered_bucket import MeteredBucket
from harness.restoring_fleet import RestoringFleet
from harness.system import in_parallel, wait_until

ANN, SALES = "ann@example.test", "sales@example.test"
NEXT_PASSWORD = "of-the-next-holder"
HIGH = 3_000_000_000
FIRST_DIRECTORY_PAGE = 3


class Holders(AccountSteps):
    confirms_accounts = False

    def code_for(self, name):
        try:
            self.send(name, "probe")
        except LmtpError as error:
            return int(str(error)[:3])
        return 250

    def count(self, name, password=PASSWORD):
        with contextlib.closing(self.cluster.living().imap(name, password)) as session:
            return session.status("INBOX")["MESSAGES"]

    def commands(self):
        return [" ".join(it["command"]) for it in json.loads(self.order("database undone", "--json"))["steps"]]

    def pass_on(self, name):
        self.order("user delete", name)
        self.order("user add", name, "--password", NEXT_PASSWORD)

    def assert_waits_until_passed_on(self, name):
        self.assertEqual((self.code_for(name), self.login_result(name)), (451, "UNAVAILABLE"))
        self.assertIn(f"would get their mail: {name}", self.refusal("database confirm-accounts", "--all"))
        self.assertEqual(self.code_for(name), 451)
        self.assertEqual(self.commands(), [f"user delete {name}", f"user add {name}"])
        self.pass_on(name)
        self.assertEqual(self.commands(), [])
        self.order("database confirm-accounts", "--all")
        self.assertEqual((self.code_for(name), self.count(name, NEXT_PASSWORD)), (250, 1))


class Forced(Holders, ClusterCase):
    uses_etcd = True

    def setUp(self):
        super().setUp()
        self.start(databases=2, users=16).wait_healthy()
        homes = {it: self.cluster.database_of(it) for it in map(address, range(16))}
        self.first, self.second = ([it for it in homes if homes[it] == id] for id in (0, 1))

    def undo(self, databases, orders):
        forcing.undo(self.cluster, databases, orders, self.folder)

    def test_mail_waits_for_an_address_that_was_deleted_and_added_again(self):
        name = self.first[0]
        self.send(name, "for the first holder")
        self.undo([0], lambda: self.pass_on(name))
        status = self.cluster.command("status").stdout
        self.assertTrue("CRITICAL" in status and "database undone" in status, status)
        self.assertEqual(self.code_for(self.second[0]), 250)
        self.assert_waits_until_passed_on(name)

    def test_an_alias_that_was_given_to_another_account_stays_only_on_the_operators_word(self):
        earlier, later = self.first[:2]
        self.order("alias add", SALES, earlier)
        self.undo([0, 1], lambda: (self.order("alias delete", SALES), self.order("alias add", SALES, later)))
        self.assertIn(SALES, self.refusal("database confirm-accounts", "--all"))
        self.assertEqual(self.code_for(SALES), 451)
        self.assertEqual(self.commands(), [f"alias delete {SALES}", f"alias add {SALES} {later}"])
        self.order("database confirm-accounts", "--all", "--keep", SALES)
        self.assertEqual((self.code_for(SALES), self.count(earlier)), (250, 1))

    def test_a_new_name_does_not_bounce_if_its_database_is_confirmed_before_its_accounts(self):
        name, renamed = self.first[0], self.second[0]
        self.order("user delete", name)
        self.undo([0, 1], lambda: self.order("user rename", renamed, name))
        self.order("database confirm-accounts", 0)
        self.assertEqual(self.code_for(name), 451)
        self.order("database confirm-accounts", 1)
        self.assertEqual((self.code_for(name), self.count(name)), (250, 1))

    def test_mail_does_not_bounce_for_an_address_that_had_been_a_deleted_accounts_alias(self):
        (leaver, colleague, *_), name = self.first, self.second[0]
        self.order("user delete", name)
        self.order("alias add", name, leaver)
        self.order("user delete", leaver)
        self.undo([1], lambda: self.order("alias add", name, colleague))
        self.assertEqual(self.code_for(name), 451)
        self.order("database confirm-accounts", 1)
        self.assertEqual((self.code_for(name), self.count(colleague)), (250, 1))

    def test_the_next_holders_hold_and_suspension_go_to_the_next_holder(self):
        name = self.first[0]
        self.order("hold place", name)

        def orders():
            self.order("user passwd", name, "--password", "the-first-holders-last")
            self.order("hold release", name)
            self.pass_on(name)
            self.order("hold place", name)
            self.order("user suspend", name)

        self.undo([0], orders)
        verbs = ("user delete", "user add", "hold place", "user suspend")
        self.assertEqual(self.commands(), [f"{it} {name}" for it in verbs])
        self.pass_on(name)
        self.order("database confirm-accounts", 0)
        self.assertEqual(self.login_result(name, NEXT_PASSWORD), "CONTACTADMIN")
        self.assertIn(name, self.order("hold list"))

    def test_the_list_never_says_to_delete_an_account_that_was_added_since(self):
        name = self.first[0]
        self.order("user delete", name)
        self.undo([0], lambda: (self.add_account(name), self.order("user delete", name)))
        self.add_account(name)
        self.assertEqual(self.commands(), [""])

    def test_nor_one_whose_predecessor_a_backup_of_etcd_remembers(self):
        name, backups = self.first[0], []
        self.order("user delete", name)
        self.undo([0], lambda: (self.add_account(name), backups.append(self.etcd.back_up())))
        self.add_account(name)
        self.order("database confirm-accounts", 0)
        self.send(name, "kept")
        self.etcd.restore(*backups)
        wait_until(lambda: not self.is_noted_as_added(name), "the old note to go")
        self.undo([0], lambda: self.send(self.first[1], "given up"))
        self.assertEqual([it for it in self.commands() if name in it], [])
        self.order("database confirm-accounts", 0)
        self.assertEqual(self.count(name), 1)

    def is_noted_as_added(self, name):
        return f'"account":"{name}","safeguard":{{"leads_to":{{"account"' in "".join(self.etcd.contents().values())

    def test_confirming_names_what_it_leaves_missing(self):
        name, alias = self.first[:2]
        for it in (name, alias):
            self.order("user delete", it)
        self.undo([0], lambda: (self.add_account(name), self.order("alias add", alias, name)))
        said = self.order("database confirm-accounts", 0)
        self.assertEqual([f"{it} is still missing" in said for it in (name, alias)], [True, True], said)

    def test_a_message_whose_recipient_was_taken_before_the_forcing_waits_too(self):
        """The node that takes it runs on."""
        name, (front, *others) = self.first[0], self.cluster.nodes
        session = self.enterContext(contextlib.closing(front.lmtp()))
        session.begin(name)
        kill_together(others)
        for node in others:
            node.replace_disk()
        self.etcd.wipe()
        others[0].start()
        for database in (0, 1):
            forcing.force(self.cluster, database)
        session.send(stuffed(mail.message("late")))
        self.assertEqual(session.reply()[0], 451)

    def test_another_databases_lost_page_holds_up_only_unknown_addresses(self):
        renamed, name, bystander = self.first[:3]
        self.order("user delete", name)
        self.order("user rename", renamed, name)
        # No log then has the page.
        with contextlib.closing(self.cluster.living().lmtp()) as session:
            for _ in range(LOG_BYTES // 4_000_000 + 4):
                session.deliver(self.second[0], mail.message("filler", 4_000_000))
        self.undo([0], lambda: self.send(name, "given up"))
        self.cluster.checkpoint()
        self.cluster.stop()
        for node in self.cluster.nodes:
            node.kill()
            Pages(node, 1).put({FIRST_DIRECTORY_PAGE: bytes(PAGE_BYTES)})
        in_parallel(Node.start, self.cluster.nodes)
        databases = self.cluster.databases
        wait_until(lambda: all(it["state"] == "online" for it in databases().values()), self.cluster.summary)
        self.assertIn("Databases [1] are offline or have lost a page", self.refusal("database confirm-accounts", 0))
        self.assertEqual([self.code_for(it) for it in (name, bystander)], [250, 250])
        self.assertEqual(self.count(name), 1)
        self.order("user delete", bystander)
        self.assertEqual(self.code_for(bystander), 451)


class Grown(Holders, ClusterCase):
    def test_an_address_that_has_moved_and_is_started_afresh_shows_no_lower_uidvalidity(self):
        self.start(databases=1, users=8).wait_healthy()
        self.order("database grow", "--to", 2)
        moved = next(it for it in map(address, range(8)) if self.cluster.database_of(it) == 1)
        source = maildir(self.folder / "source", HIGH, "migrated")

        def migrate():
            self.order("migrate", moved, "--from", source, "--final")
            self.assertEqual(self.validity(moved), HIGH)

        forcing.undo(self.cluster, [0, 1], migrate, self.folder)
        self.order("user delete", moved)
        self.add_account(moved)
        self.order("database confirm-accounts", "--all")
        self.assertGreater(self.validity(moved), HIGH)


class ForcedAfterThePlan(Holders, ArchiveCase):
    def test_a_fleets_restore_shows_higher_uidvalidities_than_the_source_did(self):
        self.start(databases=1, users=8).wait_healthy()
        self.flush()
        before = moment()
        self.order("database grow", "--to", 2)
        moved = next(it for it in self.users() if self.cluster.database_of(it) == 1)
        self.flush()
        bucket = MeteredBucket(self.archive.path)
        self.addCleanup(bucket.shutdown)
        fleet = RestoringFleet(self.folder / "new", bucket, 3, "--archive-key", self.key, "--at", before)
        self.addCleanup(fleet.destroy)
        # The second timeline is far ahead of the clock.
        for _ in range(2):
            forcing.undo(self.cluster, [1], lambda: self.send(moved, "given up"), self.folder)
            self.cluster.confirm_accounts()
        shown = self.validity(moved)
        self.flush()
        self.cluster.destroy()
        self.cluster = fleet
        fleet.etcd.start()
        in_parallel(Node.start, fleet.nodes)
        fleet.wait_healthy()
        for database in (0, 1):
            fleet.living().admin("POST", f"/v1/databases/{database}/confirm-accounts")
        self.assertGreater(self.validity(moved), shown)


class Restored(Holders, ArchiveCase):
    def restore_to_before(self, orders):
        self.send(ANN, "for the first holder")
        self.flush()
        before = moment()
        orders()
        self.flush()
        self.cluster = self.restore("restored", "--at", before)

    def test_a_new_holder_is_not_taken_for_a_new_password(self):
        self.start(databases=1, users=1)
        self.add_account(ANN)
        self.restore_to_before(lambda: self.pass_on(ANN))
        self.assert_waits_until_passed_on(ANN)

    def test_nor_for_the_same_person_if_both_were_given_one_hash(self):
        self.start(databases=1, users=1)
        add = ("user add", ANN, "--hash", "{SHA512-CRYPT}$6$salt$" + "a" * 85 + ".")
        self.order(*add)
        self.restore_to_before(lambda: (self.order("user delete", ANN), self.order(*add)))
        self.assert_waits_until_passed_on(ANN)

    def test_more_aliases_than_a_running_database_notes_are_settled_once_they_are_added_again(self):
        self.start(databases=1, users=1)
        self.add_account(ANN)

        def add_all():
            self.add_account(SALES)
            for number in range(70):
                self.cluster.living().admin("PUT", f"/v1/aliases/desk{number}@example.test", {"account": SALES})

        self.restore_to_before(add_all)
        self.assertEqual(len(self.commands()), 71)
        add_all()
        self.assertEqual(self.commands(), [])
        self.order("database confirm-accounts", "--all")

    def test_an_account_that_was_deleted_and_brought_back_has_not_changed_hands(self):
        self.start(databases=1, users=1)
        self.add_account(ANN)

        def delete_and_bring_back():
            then = moment()
            self.order("user delete", ANN)
            self.order("user restore", ANN, "--at", then)

        self.restore_to_before(delete_and_bring_back)
        self.assertEqual(self.commands(), [])
        self.order("database confirm-accounts", "--all")
        self.assertEqual(self.count(ANN), 1)

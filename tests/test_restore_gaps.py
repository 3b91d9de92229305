"""Copies of accounts heed exemptions from expiry, and take no other account's message for a lost one."""

import contextlib
import os
import threading
import unittest
from unittest import mock

from harness import mail
from harness.archive import S3, ArchiveCase, moment
from harness.cluster import PASSWORD, address
from harness.moving import Relay, names
from test_put_back import SetAsideCase

USER = address(0)


class Orders:
    def order(self, *words, code=0):
        done = self.cluster.command(*words)
        self.assertEqual(done.returncode, code, done)
        return done.stdout + done.stderr

    def session(self, user=USER):
        return contextlib.closing(self.cluster.living().imap(user))

    def create(self, *folders):
        with self.session() as session:
            for folder in folders:
                session.ok(f"CREATE {folder}")

    def add_again(self):
        self.order("user delete", USER)
        self.cluster.living().admin("POST", "/v1/users", {"address": USER, "password": PASSWORD})


class Restores(Orders, ArchiveCase):
    def test_a_message_of_the_same_place_date_and_size_in_another_account_is_not_the_lost_one(self):
        self.start(databases=2, users=8)
        self.flush()
        deleted, renamed = self.cluster.one_user_per_database().values()
        messages = {renamed: b"Subject: kept\r\n\r\n", deleted: b"Subject: lost\r\n\r\n"}
        for user, message in messages.items():
            with self.session(user) as session:
                session.ok('APPEND INBOX "05-Mar-2021 10:00:00 +0000"', message)
        then = moment()
        self.order("user delete", deleted)
        self.order("user rename", renamed, deleted)
        for _ in range(2):
            self.order("user restore", deleted, "--at", then, "--same-owner")
            with self.session(deleted) as session:
                self.assertEqual(list(session.bodies().values()), list(messages.values()))

    def test_a_folder_that_a_restore_made_for_another_account_gets_none_of_the_mail(self):
        self.start(databases=2, users=8)
        self.flush()
        deleted, renamed = self.cluster.one_user_per_database().values()
        with self.session(deleted) as session:
            session.ok("CREATE Bills")
            session.ok("APPEND Bills", mail.message("bill"))
        with self.session(renamed) as session:
            session.ok("CREATE Other")
            then = moment()
            session.ok("DELETE Other")
        self.order("user restore", renamed, "--at", then)
        self.order("user delete", deleted)
        self.order("user rename", renamed, deleted)
        self.order("user restore", deleted, "--at", then, "--same-owner")
        self.assertEqual([name for name, found in self.mailbox(deleted).items() if found], ["Bills"])

    def test_an_exemption_is_restored_though_an_app_has_made_the_folder_again(self):
        self.start(databases=1, users=1)
        self.flush()
        self.create("Spam")
        self.order("user special-use", USER, "Spam", "none")
        with self.session() as session:
            session.ok("APPEND Spam", mail.message("wanted"))
            then = moment()
            session.ok("DELETE Spam")
            session.ok("CREATE Spam")
            session.ok("APPEND Spam", mail.message("new"))
            self.order("user restore", USER, "--at", then)
            self.assertEqual([name for name, _, it in names(session, "LIST") if "\\Junk" in it], [])

    @unittest.skipUnless(os.geteuid() == 0, "only root can give files away")
    def test_what_a_restore_by_root_writes_is_the_archive_owners(self):
        self.start(databases=1, users=1)
        self.flush()
        self.cluster.stop()
        os.chown(self.archive.path, 4321, 4321)
        self.try_restore("new", "--archive-key", self.key).check_returncode()
        reserved = self.archive.path / "restores"
        self.assertEqual([it.stat().st_uid for it in (reserved, *reserved.iterdir())], [4321, 4321])

    def test_an_exemption_is_restored_though_another_folder_had_the_use(self):
        self.start(databases=1, users=1)
        self.flush()
        self.create("Junk", "Spam", '"Deleted Items"', "Trash")
        for folder in ("Spam", "Trash"):
            self.order("user special-use", USER, folder, "none")
        then = moment()
        self.add_again()
        self.create('"Deleted Items"', "Trash")
        self.order("user restore", USER, "--at", then, "--same-owner")
        with self.session() as session:
            session.ok("DELETE Junk")
            session.ok('DELETE "Deleted Items"')
            uses = {name: attributes & {"\\Junk", "\\Trash"} for name, _, attributes in names(session, "LIST")}
        self.assertEqual(uses, {"INBOX": set(), "Spam": set(), "Trash": set()})


class Reservations(ArchiveCase):
    place = S3

    def test_a_restore_waits_out_slow_down_for_its_reservation(self):
        self.start(databases=1, users=1)
        self.flush()
        self.cluster.stop()
        refusals, is_writing = iter(range(5)), threading.Event()

        def note(request):
            if request.startswith(b"PUT "):
                is_writing.set()
            return request

        def meddle(answer):
            is_refused = is_writing.is_set() and next(refusals, None) is not None
            is_writing.clear()
            return b"HTTP/1.1 503 Slow Down\r\nConnection: close\r\nContent-Length: 0\r\n\r\n" if is_refused else answer

        relay = Relay(self, f"127.0.0.1:{self.archive.port}", meddle)
        relay.note = note
        with mock.patch.dict(os.environ, AWS_ENDPOINT=f"http://{relay.address}"):
            done = self.try_restore("new", "--archive-key", self.key)
        self.assertEqual((done.returncode, "not be reserved" in done.stdout, list(refusals)), (0, False, []), done)


class OtherCopies(Orders, SetAsideCase):
    def test_an_export_and_a_salvage_name_an_exempt_folder(self):
        self.start(databases=1, users=1)
        self.create("Spam")
        self.order("user special-use", USER, "Spam", "none")
        for verb in ("export", "salvage"):
            self.assertIn('"Spam" has no special use', self.order(f"user {verb}", USER, self.folder / verb))

    def test_special_uses_and_exemptions_outlast_a_maildir(self):
        self.start(databases=1, users=3)
        self.create("Spam", "Trash", '"Deleted Items"', "Gesendet", "Drafts")
        self.order("user special-use", USER, "Spam", "none")
        self.order("user special-use", USER, "Gesendet", "sent")

        def uses(user):
            with self.session(user) as session:
                return {name: attributes for name, _, attributes in names(session, "LIST")}

        for verb, user in (("export", address(1)), ("salvage", address(2))):
            self.order(f"user {verb}", USER, self.folder / verb)
            self.order("migrate", user, "--from", f"maildir:{self.folder / verb}", "--final")
            self.assertEqual(uses(user), uses(USER))

    def test_a_put_back_names_an_exemption_that_the_forcing_undid(self):
        self.start(databases=1, users=1, cache_mib=4).wait_healthy()
        self.create("Spam", "Trash")

        def exempt():
            self.order("user special-use", USER, "Spam", "none")
            with self.session() as session:
                session.ok("APPEND Spam", mail.message("wanted"))

        self.lose_and_force(exempt)
        said = self.order("database put-back", 0, code=1)
        self.assertIn('the mail in "Spam" does not expire', said)
        self.assertNotIn("Trash", said)

"""Legal holds keep what is deleted, Trash and Junk expire, and no id of deleted mail comes again."""

import contextlib
import time

from harness import events, mail
from harness.archive import ArchiveCase, moment
from harness.case import ClusterCase, FaultCase
from harness.clock import YEAR, Clock
from harness.cluster import address
from harness.disk import PAGE_BYTES, Pages, spoil_pages
from harness.lying import NO_SCRUBBING
from harness.pop3 import Pop3
from harness.retention import Shredder, exported_mail, kept_mail, object_ids, shown_mail
from harness.skewed import SkewedLoad
from harness.system import wait_until
from harness.upsets import Upsets
from test_put_back import SetAsideCase

ANN = address(0)


class Retaining:
    def run_ok(self, command, *arguments):
        done = self.cluster.command(command, *arguments)
        self.assertEqual(done.returncode, 0, done)
        return done.stdout

    def assert_refused(self, reason, command, *arguments):
        done = self.cluster.command(command, *arguments)
        self.assertTrue(done.returncode and reason in done.stdout + done.stderr, done)

    def save(self, user, folder, *commands, size=500):
        message = mail.message(f"{folder} {commands}", size)
        with contextlib.closing(self.cluster.living().imap(user)) as session:
            session.run(f"CREATE {folder}")
            session.ok(f'APPEND {folder} "01-Jan-2001 00:00:00 +0000"', message)
            for command in commands:
                session.ok(command)
        return folder, message

    def save_and_expunge(self, user, folder, size=500):
        return self.save(user, folder, f"SELECT {folder}", r"STORE * +FLAGS (\Deleted)", "CLOSE", size=size)

    def await_empty(self, user, folder):
        with contextlib.closing(self.cluster.living().imap(user)) as session:
            wait_until(lambda: not int(session.status(folder)["MESSAGES"]), f"{folder} to expire", 120, pause=0.3)


class Holds(Retaining, ArchiveCase):
    def test_every_way_of_deleting_is_kept_unseen_through_a_growth_and_a_restore(self):
        self.start(databases=1, users=6)
        self.save_and_expunge(ANN, "Earlier")
        for user in self.users():
            self.run_ok("hold place", user)
        self.run_ok("user quota", ANN, "2MB")
        kept = {user: [self.save_and_expunge(user, "Work", 1_500_000)] for user in self.users()}
        kept[ANN] += [self.save(ANN, "Gone", "DELETE Gone", size=1_500_000), self.save(ANN, "INBOX")]
        with contextlib.closing(Pop3(self.cluster.living().entry["pop3"], ANN)) as pop3:
            pop3.ok("DELE 1")
            pop3.ok("QUIT")
        _, moved = self.save(ANN, "Work", "SELECT Work", "MOVE 1 Earlier")
        self.assertIn("put back: 0", self.run_ok("user unhide", ANN))
        self.assertEqual([shown_mail(self.cluster, ANN, it) for it in ("INBOX", "Work", "Earlier")], [[], [], [moved]])

        self.run_ok("database grow", "--to", 2)
        self.assertEqual({self.cluster.database_of(it) for it in self.users()}, {0, 1})
        self.flush()
        for cluster in (self.cluster, self.restore("restored")):
            self.cluster = cluster
            for user, messages in kept.items():
                self.assertEqual(kept_mail(cluster, self.folder, user), sorted(messages))
            self.assert_refused("legal hold", "user delete", ANN)
        self.run_ok("hold release", ANN)
        self.assertRegex(self.run_ok("hold show", ANN), "(?s)is not held.*kept: 3")
        wait_until(lambda: self.cluster.command("hold list").returncode == 0, "a whole list")
        self.assertEqual([it.split()[0] for it in self.run_ok("hold list").splitlines()], self.users()[1:])
        self.run_ok("user delete", ANN)
        self.assert_refused("no such account", "hold place", ANN)

    def test_after_a_restore_to_before_a_hold_no_account_goes_until_the_accounts_are_confirmed(self):
        self.confirms_accounts = False
        self.start(databases=1, users=1)
        self.flush()
        before = moment()
        self.run_ok("user rename", ANN, "lee@example.org")
        self.run_ok("hold place", "lee@example.org")
        kept = [self.save_and_expunge("lee@example.org", "INBOX")]
        self.assertEqual(kept_mail(self.cluster, self.folder, "lee@example.org"), kept)
        self.assert_refused("under a legal hold", "user delete", "lee@example.org")
        self.flush()
        self.cluster = self.restore("restored", "--at", before)
        self.assert_refused("confirm-accounts", "user delete", ANN)
        self.run_ok("database confirm-accounts", "--all")
        self.assert_refused("under a legal hold", "user delete", "lee@example.org")
        self.run_ok("hold release", ANN)
        self.run_ok("user delete", "lee@example.org")


class LostPage(Retaining, ClusterCase):
    def test_an_export_names_the_message_that_it_costs_and_writes_the_others(self):
        self.start(databases=1, users=1, faulty_disks=True).wait_healthy()
        self.run_ok("hold place", ANN)
        _, doomed = self.save_and_expunge(ANN, "Work", 100_000)
        kept = [self.save_and_expunge(ANN, it) for it in ("INBOX", "Work")]
        self.cluster.checkpoint()
        lines = doomed[40_000:42_000].split(b"\r\n")[1:-1]
        images = Pages(self.cluster.living(), 0).all()
        page = min(at for at, image in images.items() if any(it in image for it in lines))
        for node in self.cluster.nodes:
            node.set_repair(log_rebuilds=False, **NO_SCRUBBING)
        spoil_pages(self.cluster.nodes, 0, {page: bytes(PAGE_BYTES)})
        done = self.cluster.command("hold export", ANN, self.folder / "kept", seconds=200)
        self.assertEqual((done.returncode, 'LOST: UID 1 of "Work"' in done.stdout), (3, True), done)
        self.assertEqual(exported_mail(self.folder / "kept"), kept)
        self.assert_refused("legal hold", "user delete", ANN)
        self.run_ok("hold release", ANN)

    def test_an_export_fails_if_a_file_cannot_hold_its_date(self):
        self.start(databases=1, users=1).wait_healthy()
        self.run_ok("hold place", ANN)
        session = self.cluster.living().imap(ANN)
        session.ok(r'APPEND INBOX (\Deleted) "01-Jan-1601 00:00:00 +0000"', b"Subject: old\r\n\r\n")
        for command in ("SELECT INBOX", "EXPUNGE"):
            session.ok(command)
        done = self.cluster.command("hold export", ANN, self.folder / "kept")
        [file] = self.folder.glob("kept/cur/*")
        is_changed = file.stat().st_mtime != -11_644_473_600
        self.assertEqual((done.returncode, "the dates of 1" in done.stdout), (int(is_changed), is_changed), done)


class Forced(Retaining, SetAsideCase):
    def test_a_hold_that_was_undone_is_named_and_its_mail_returns_only_to_a_hold(self):
        self.confirms_accounts = False
        self.start(databases=1, users=2, cache_mib=4)
        kept = []

        def work():
            self.run_ok("hold place", ANN)
            kept.append(self.save_and_expunge(ANN, "INBOX", 1_500_000))

        self.lose_and_force(work)
        self.assert_refused("confirm-accounts", "user delete", ANN)
        self.assert_refused("hold place", "database put-back", 0, "--with-deleted")
        self.run_ok("hold place", ANN)
        for _ in range(2):
            self.run_ok("database put-back", 0)
            self.assertEqual(kept_mail(self.cluster, self.folder, ANN), kept)
        self.run_ok("database confirm-accounts", 0)
        self.assertEqual(shown_mail(self.cluster, ANN, "INBOX"), [])


class Expiry(Retaining, ClusterCase):
    def test_a_slip_of_the_unit_changes_nothing(self):
        self.start(databases=1, users=1).wait_healthy()
        for period, reason in [("30", "30d"), ("3m", "30d"), ("0d", "never"), ("30s", "--allow-short")]:
            self.assert_refused(reason, "expiry set", "--trash", period, "--junk", "never")
        self.assertEqual(self.run_ok("expiry").count("never expires"), 2)
        self.run_ok("expiry set", "--trash", "30d", "--junk", "36h")
        self.assertEqual(self.run_ok("expiry"), "Trash expires after 30 days\nJunk expires after 36 hours\n")
        self.assertEqual(self.run_ok("expiry off").count("never expires"), 2)

    def test_a_period_counts_from_when_it_is_turned_on_each_time(self):
        self.start(databases=1, users=1).wait_healthy()
        self.run_ok("expiry set", "--trash", "3s", "--junk", "never", "--allow-short")
        for is_turned_off_first in (False, True):
            self.save(ANN, "Junk")
            self.save(ANN, "Trash")
            # By then the mail in Junk has been noted for as long.
            self.await_empty(ANN, "Trash")
            if is_turned_off_first:
                self.run_ok("expiry off")
            began = time.monotonic()
            self.run_ok("expiry set", "--trash", "3s", "--junk", "3s", "--allow-short")
            self.await_empty(ANN, "Junk")
            self.assertGreater(time.monotonic() - began, 3)
            self.run_ok("expiry set", "--trash", "3s", "--junk", "1d", "--allow-short")

    def test_apps_and_the_history_hear_of_it_and_the_actives_wrong_clock_takes_nothing_early(self):
        self.start(databases=1, users=1).wait_healthy()
        clock, node = Clock(self.folder), self.cluster.nodes[0]
        clock.jump_wall(-YEAR)
        node.kill()
        node.entry["command"][:0] = clock.prefix
        node.start()
        self.cluster.wait_healthy()
        self.cluster.switch_over(0, node)
        staying = [self.save(ANN, it) for it in ("INBOX", "Trash", "Junk/Reported")]
        self.save(ANN, "Junk")
        session = self.cluster.nodes[1].imap(ANN)
        session.ok("ENABLE QRESYNC")
        session.ok("SELECT Junk")
        began = time.monotonic()
        self.run_ok("expiry set", "--trash", "1d", "--junk", "2s", "--allow-short")
        wait_until(lambda: session.ok("NOOP").lines("VANISHED"), "the news", 120)
        self.assertGreater(time.monotonic() - began, 2)

        def expunges():
            found = [it for it in events.history(self.cluster.nodes[1], ANN)["events"] if it["event"] == "expunge"]
            return {(it["protocol"], it["folder"]) for it in found}

        clock.jump_wall(YEAR)
        self.save(ANN, "Junk")
        self.await_empty(ANN, "Junk")
        wait_until(lambda: expunges() == {("expiry", "Junk")}, expunges)
        for folder, message in staying:
            self.assertEqual(shown_mail(self.cluster, ANN, folder), [message])


class UnderFaults(Retaining, Upsets, FaultCase):
    def prepare(self):
        self.start(databases=1, users=12, cache_mib=4, faulty_disks=True).wait_healthy()
        return SkewedLoad(self.cluster)

    def test_all_that_a_held_user_saved_is_there_once_and_expiry_takes_nothing_else(self):
        load, user = self.load, self.load.new_user(0)
        load.longest_rest_seconds = 0.3
        self.run_ok("hold place", user)
        self.run_ok("expiry set", "--trash", "1s", "--junk", "1d", "--allow-short")
        first, junk = (self.save(user, it)[1] for it in ("Trash", "Junk"))
        junk_ids = object_ids(self.cluster.living().imap(user), "Junk")
        shredders = [Shredder(load.history, user, it) for it in self.cluster.nodes]
        for shredder in shredders:
            load.spawn(load.repeat, Shredder.step, shredder)
        for upset in self.upsets():
            liar = self.active_of(0)
            liar.fault("rates", rates={"drop": 0.2}, files=["pages"])
            wait_until(lambda liar=liar: (self.cluster.checkpoint(), liar.ledger()["effective"]["drop"])[1], "a lie")
            upset(liar)
            self.recover()
            liar.fault("rates", rates={}, files=["pages"])
            self.assertEqual(self.cluster.verify(0)["unrepairable"], 0)
        self.check_history()

        self.await_empty(user, "Trash")
        kept = kept_mail(self.cluster, self.folder, user)
        with contextlib.closing(self.cluster.living().imap(user)) as session:
            names = [it[-1] for it in session.ok('LIST "" shredded*').parsed("LIST")]
        found = [message for _, message in kept]
        for name in names:
            found += shown_mail(self.cluster, user, name if isinstance(name, str) else name.decode())
        saved, tried = ({first}.union(*(getattr(it, part) for it in shredders)) for part in ("saved", "tried"))
        print(f"{len(saved)} saved, {len(kept)} kept, {sum(it[0] == 'Trash' for it in kept)} of them by expiry")
        self.assertTrue(len(saved) > 1 and saved <= set(found) <= tried and len(found) == len(set(found)))
        self.assertEqual(shown_mail(self.cluster, user, "Junk"), [junk])
        self.assertEqual(object_ids(self.cluster.living().imap(user), "Junk"), junk_ids)
        emails = [it for shredder in shredders for it in shredder.ids if it.startswith("M")]
        self.assertTrue(0 < len(emails) == len(set(emails)))

"""`candor database put-back` returns what was lost and nothing that was deleted, or says what it has left."""

import contextlib
import time

from harness import mail
from harness.accounts import maildir
from harness.disk import BLOCK_BYTES
from harness.sieve import ManageSieve
from harness.system import wait_until
from test_put_back import ANN, BOB, SetAsideCase


class PutBack(SetAsideCase):
    def do(self, *commands: str) -> None:
        with contextlib.closing(self.cluster.living().imap(ANN)) as session:
            for command in commands:
                session.ok(command)

    def mail_in(self, folder: str) -> list[bytes]:
        with contextlib.closing(self.cluster.living().imap(ANN)) as session:
            return [mail.without_trace(it) for it in session.bodies(folder).values()]

    def test_lost_mail_returns_and_deleted_mail_does_not_whatever_uids_they_have(self) -> None:
        self.start(databases=1, users=1, cache_mib=4).wait_healthy()
        moved_twice, lost = self.deliver(ANN, "moved twice"), []
        self.deliver(ANN, "the last before the fork")
        self.do("CREATE Work")

        def work() -> None:
            lost.append(self.deliver(ANN, "lost"))
            self.do("SELECT INBOX", "UID MOVE 3 Work", "UID MOVE 1 Work")

        self.lose_and_force(work)
        self.do("SELECT INBOX", "UID MOVE 2 Work", "UID MOVE 1 Work")
        self.do("SELECT Work", r"STORE 1 +FLAGS (\Deleted)", "EXPUNGE")
        self.assertIn("1 left out as deleted", self.succeed("database put-back", 0))
        self.assertEqual((self.mail_in("INBOX"), self.mail_in("Work")), ([], [moved_twice, *lost]))

    def test_a_later_message_with_the_same_uid_date_and_size_hides_no_lost_one(self) -> None:
        self.start(databases=1, users=1, cache_mib=4).wait_healthy()
        lost, later = b"Subject: one\r\n\r\n", b"Subject: two\r\n\r\n"

        def append(message: bytes) -> None:
            with contextlib.closing(self.cluster.living().imap(ANN)) as session:
                session.ok('APPEND INBOX "01-Jan-2020 00:00:00 +0000"', message)

        self.lose_and_force(lambda: append(lost))
        # Messages record the second in which they came.
        time.sleep(1)
        append(later)
        self.succeed("database put-back", 0)
        self.assertEqual(self.mail_in("INBOX"), [later, lost])

    def test_deleted_mail_stays_away_though_the_copy_had_moved_it(self) -> None:
        self.start(databases=1, users=1, cache_mib=4).wait_healthy()
        self.deliver(ANN, "unwanted")
        self.do("CREATE Work")
        self.lose_and_force(lambda: self.do("SELECT INBOX", "MOVE 1 Work"))
        self.do("SELECT INBOX", r"STORE 1 +FLAGS (\Deleted)", "EXPUNGE")
        self.succeed("database put-back", 0)
        self.assertEqual(self.mail_in("Work"), [])

    def test_the_mail_of_a_folder_that_was_deleted_since_stays_away_but_for_what_was_lost(self) -> None:
        self.start(databases=1, users=1, cache_mib=4).wait_healthy()
        self.deliver(ANN, "unwanted")
        self.do("CREATE Old", "SELECT INBOX", "MOVE 1 Old")
        lost = mail.message("lost")
        self.lose_and_force(lambda: self.cluster.living().imap(ANN).ok("APPEND Old", lost))
        self.do("DELETE Old")
        done = self.cluster.command("database put-back", 0)
        self.assertEqual((done.returncode, "1 left out as undecided" in done.stdout), (1, True), done.stdout)
        self.assertEqual(self.mail_in("Old"), [lost])

    def test_a_lost_copy_returns_and_so_does_mail_that_had_been_saved_from_junk(self) -> None:
        self.start(databases=1, users=1, cache_mib=4).wait_healthy()
        copied, saved = self.deliver(ANN, "copied"), self.deliver(ANN, "saved", 3000)
        self.do("CREATE Junk", "CREATE Work", "SELECT INBOX", "MOVE 2 Junk")
        self.lose_and_force(lambda: self.do("SELECT INBOX", "COPY 1 Work", "SELECT Junk", "MOVE 1 Work"))
        for folder in ("INBOX", "Junk"):
            self.do(f"SELECT {folder}", r"STORE 1 +FLAGS (\Deleted)", "EXPUNGE")
        self.succeed("database put-back", 0)
        self.assertEqual(self.mail_in("Work"), [copied, saved])

    def test_a_second_run_does_not_return_the_deleted_original_of_a_lost_copy(self) -> None:
        self.start(databases=1, users=1, cache_mib=4).wait_healthy()
        doubled = self.deliver(ANN, "doubled")
        self.lose_and_force(lambda: self.do("SELECT INBOX", "UID COPY 1 INBOX"))
        self.do("SELECT INBOX", r"STORE 1 +FLAGS (\Deleted)", "EXPUNGE")
        for _ in range(2):
            self.assertIn("1 left out as deleted", self.succeed("database put-back", 0))
            self.assertEqual(self.mail_in("INBOX"), [doubled])

    def assert_undecided(self, count: int, folder: str) -> None:
        """Nothing is put into that folder, and the command asks."""
        done = self.cluster.command("database put-back", 0, "--accept-differences")
        self.assertEqual(done.returncode, 1, done.stdout)
        self.assertRegex(done.stdout, f"{count} left out as undecided.*--with-undecided")
        with contextlib.closing(self.cluster.living().imap(ANN)) as session:
            self.assertEqual(session.ok(f'LIST "" {folder}').parsed("LIST"), [])

    def assert_mail_from_junk_returns_after(self, *commands: str, undone: tuple[str, ...] = ()) -> None:
        self.start(databases=1, users=1, cache_mib=4).wait_healthy()
        saved = self.deliver(ANN, "saved", 3000)
        self.deliver(ANN, "other")
        self.do("CREATE Junk", "CREATE Kept", "SELECT INBOX", "MOVE 1 Junk")
        empty_inbox = ("SELECT INBOX", r"STORE 1 +FLAGS (\Deleted)", "EXPUNGE")
        self.lose_and_force(lambda: self.do(*empty_inbox, "SELECT Junk", "MOVE 1 Kept", *undone))
        self.do(*empty_inbox, *commands)
        done = self.cluster.command("database put-back", 0, "--accept-differences")
        self.assertEqual((done.returncode, "as deleted" in done.stdout), (1, False), done.stdout)
        self.succeed("database put-back", 0, "--accept-differences", "--with-undecided")
        self.assertEqual((self.mail_in("Kept"), self.mail_in("INBOX")), ([saved], []))

    def test_mail_that_had_been_saved_from_junk_returns_though_both_sides_deleted_junk(self) -> None:
        self.assert_mail_from_junk_returns_after("DELETE Junk", undone=("SELECT INBOX", "DELETE Junk"))

    def test_deleted_mail_that_looks_like_lost_mail_does_not_return_unasked(self) -> None:
        self.start(databases=1, users=1, cache_mib=4).wait_healthy()
        self.deliver(ANN, "copied long ago")
        self.do("CREATE Old", "SELECT INBOX", "COPY 1 Old")
        lost: list[bytes] = []
        self.lose_and_force(lambda: lost.append(self.deliver(ANN, "lost", 3000)))
        self.do("DELETE Old", "SELECT INBOX", r"STORE 1 +FLAGS (\Deleted)", "EXPUNGE")
        self.assert_undecided(1, "Old")
        self.assertEqual(self.mail_in("INBOX"), lost)
        self.assertIn("Put back 0", self.succeed("database put-back", 0, "--without-undecided"))

    def test_mail_that_had_been_saved_from_junk_returns_though_junk_was_deleted(self) -> None:
        self.assert_mail_from_junk_returns_after("DELETE Junk")

    def test_mail_that_had_been_saved_from_junk_returns_though_its_new_folder_was_deleted(self) -> None:
        self.assert_mail_from_junk_returns_after("DELETE Kept", "SELECT Junk", r"STORE 1 +FLAGS (\Deleted)", "EXPUNGE")

    def assert_returns_as_undecided(self, message: bytes, folder: str) -> None:
        done = self.cluster.command("database put-back", 0, "--accept-differences")
        self.assertEqual((done.returncode, "1 left out as undecided" in done.stdout), (1, True), done.stdout)
        self.succeed("database put-back", 0, "--accept-differences", "--with-undecided")
        self.assertEqual(self.mail_in(folder), [message])

    def test_mail_that_was_saved_by_renaming_junk_is_undecided_once_junk_is_deleted(self) -> None:
        self.start(databases=1, users=1, cache_mib=4).wait_healthy()
        saved = self.deliver(ANN, "saved", 3000)
        self.do("CREATE Junk", "SELECT INBOX", "MOVE 1 Junk")
        self.lose_and_force(lambda: self.do("RENAME Junk Evidence"))
        self.do("DELETE Junk")
        self.assert_returns_as_undecided(saved, "Evidence")

    def assert_expired_mail_is_undecided_after_a_second_exemption(self, folder: str) -> None:
        self.start(databases=1, users=1, cache_mib=4).wait_healthy()
        saved = self.deliver(ANN, "saved", 3000)
        self.do(rf"CREATE {folder} (USE (\Junk))", "SELECT INBOX", f"MOVE 1 {folder}")
        exemption = ("user special-use", ANN, folder, "none")
        self.lose_and_force(lambda: self.succeed(*exemption))
        self.succeed("expiry set", "--junk", "2s", "--trash", "never", "--allow-short")
        wait_until(lambda: not self.mail_in(folder), "the message to expire", 60, pause=0.5)
        self.succeed(*exemption)
        self.assert_returns_as_undecided(saved, folder)

    def test_mail_that_expired_from_junk_is_undecided_after_a_second_exemption(self) -> None:
        self.assert_expired_mail_is_undecided_after_a_second_exemption("Junk")

    def test_mail_that_expired_under_any_name_is_undecided_after_a_second_exemption(self) -> None:
        self.assert_expired_mail_is_undecided_after_a_second_exemption("Doubtful")

    def test_a_second_run_does_not_return_what_was_put_back_and_then_deleted(self) -> None:
        self.start(databases=1, users=1, cache_mib=4).wait_healthy()
        self.lose_and_force(lambda: self.deliver(ANN, "unwanted"))
        self.succeed("database put-back", 0)
        self.do("SELECT INBOX", r"STORE 1 +FLAGS (\Deleted)", "EXPUNGE")
        self.assertIn("1 left out as deleted", self.succeed("database put-back", 0, "--with-undecided"))
        self.assertEqual(self.mail_in("INBOX"), [])
        self.succeed("database put-back", 0, "--with-deleted")
        self.assertEqual(len(self.mail_in("INBOX")), 1)

    def lose_a_copy(self, source: str, target: str) -> bytes:
        self.start(databases=1, users=1, cache_mib=4).wait_healthy()
        copied = self.deliver(ANN, "copied")
        self.do("CREATE Older", "CREATE Newer", "CREATE Elsewhere", "SELECT INBOX", f"MOVE 1 {source}")
        self.lose_and_force(lambda: self.do(f"SELECT {source}", f"COPY 1 {target}"))
        return copied

    def test_a_lost_copy_returns_though_its_original_has_been_moved(self) -> None:
        copied = self.lose_a_copy("Newer", "Older")
        self.do("SELECT Newer", "MOVE 1 Elsewhere")
        for _ in range(2):
            self.assertNotIn("left out", self.succeed("database put-back", 0))
            self.assertEqual([self.mail_in(it) for it in ("Older", "Newer", "Elsewhere")], [[copied], [], [copied]])

    def test_a_second_run_does_not_double_what_was_put_back_and_then_moved(self) -> None:
        copied = self.lose_a_copy("Older", "Newer")
        self.do("SELECT Older", r"STORE 1 +FLAGS (\Deleted)", "EXPUNGE")
        self.succeed("database put-back", 0)
        self.do("SELECT Newer", "MOVE 1 Elsewhere")
        self.succeed("database put-back", 0)
        self.assertEqual([self.mail_in(it) for it in ("Older", "Newer", "Elsewhere")], [[], [], [copied]])

    def test_a_lost_folder_is_named_though_confirming_has_raised_the_uidvalidities(self) -> None:
        self.start(databases=1, users=2, cache_mib=4).wait_healthy()
        self.succeed("migrate", BOB, "--from", maildir(self.folder / "source", 3_000_000_000, "migrated"))
        self.deliver(ANN, "old")
        self.lose_and_force(lambda: self.do("CREATE Empty"))
        self.assertIn('it has the folder "Empty"', self.cluster.command("database put-back", 0).stdout)

    def test_undone_flags_moves_and_folders_are_named_and_later_flags_are_not(self) -> None:
        self.start(databases=1, users=1, cache_mib=4).wait_healthy()
        for number in range(4):
            self.deliver(ANN, f"old {number}", 1000 * (number + 1))
        self.do("CREATE Work", "CREATE Doomed", "CREATE Before", "CREATE Spare")
        on_mail = (r"STORE 1 +FLAGS (\Flagged)", "MOVE 4 Work", r"STORE 3 +FLAGS (\Deleted)", "EXPUNGE")
        on_folders = ("CREATE Empty", "SUBSCRIBE Work", "DELETE Doomed", "RENAME Before After")
        self.lose_and_force(lambda: self.do("SELECT INBOX", *on_mail, *on_folders))
        self.do("SELECT INBOX", r"STORE 2 +FLAGS (\Seen)", "DELETE Spare")
        done = self.cluster.command("database put-back", 0)
        self.assertEqual(done.returncode, 1, done.stdout)
        named = done.stdout.partition("DIFFERENT in the copy: ")[2].splitlines()[0].split(", ")
        expected = ['the flags of 1 in "INBOX"', '1 moved from "INBOX" to "Work"', '1 expunged from "INBOX"']
        expected += ['it has the folder "Empty"', 'whether "Work" is subscribed', 'it has no folder "Doomed"']
        self.assertCountEqual(named, [*expected, '"Before" is called "After"'])
        self.succeed("database put-back", 0, "--accept-differences")

    def test_a_folder_that_a_migration_had_closed_gives_its_mail_and_holds_back_no_other(self) -> None:
        self.start(databases=1, users=1, cache_mib=4).wait_healthy()
        source, arrived, lost = self.folder / "source", mail.message("arrived"), []
        for part in ("cur", ".Moving/cur"):
            (source / part).mkdir(parents=True)
        (source / "dovecot-uidlist").write_text("3 V6 N1\n")

        def work() -> None:
            (source / ".Moving/cur/1.old:2,").write_bytes(arrived)
            (source / ".Moving/dovecot-uidlist").write_text("3 V7 N2\n1 :1.old\n")
            self.succeed("migrate", ANN, "--from", f"maildir:{source}")
            (source / ".Moving/cur/2.old:2,").write_bytes(mail.message("too large", 2_000_000))
            (source / ".Moving/dovecot-uidlist").write_text("3 V7 N3\n1 :1.old\n2 :2.old\n")
            self.succeed("user quota", ANN, "1MiB")
            self.assertEqual(self.cluster.command("migrate", ANN, "--from", f"maildir:{source}").returncode, 1)
            with contextlib.closing(self.cluster.living().imap(ANN)) as session:
                self.assertIn("UNAVAILABLE", session.run("EXAMINE Moving").text)
            lost.append(self.deliver(ANN, "lost"))

        self.lose_and_force(work)
        self.succeed("database put-back", 0, "--accept-differences")
        self.assertEqual((self.mail_in("INBOX"), self.mail_in("Moving")), (lost, [arrived]))

    def test_a_hole_in_the_copys_log_is_a_problem(self) -> None:
        self.start(databases=1, users=1, cache_mib=64).wait_healthy()
        lost: list[bytes] = []
        holder = self.lose_and_force(lambda: lost.extend(self.deliver(ANN, it) for it in ("one", "two", "three")))
        [log] = holder.data.glob("set-aside/*-diverged/log")
        with log.open("r+b") as file:
            file.seek(file.read().index(lost[1].splitlines()[200]) // BLOCK_BYTES * BLOCK_BYTES)
            file.write(bytes(BLOCK_BYTES))
        done = self.cluster.command("database put-back", 0)
        # After a checkpoint the pages would have all three.
        self.assertIn((done.returncode, self.mail_in("INBOX")), [(1, lost[:1]), (0, lost)], done.stdout)

    def test_scripts_return_and_undone_settings_are_named(self) -> None:
        self.confirms_accounts = False
        self.start(databases=1, users=2, cache_mib=4).wait_healthy()

        def work() -> None:
            ManageSieve(self.cluster.living(), ANN).install("keep;")
            self.succeed("user quota", BOB, "1GiB")
            self.succeed("alias add", "sales@example.test", BOB)

        holder = self.lose_and_force(work)
        done = self.cluster.command("database put-back", 0)
        self.assertEqual(done.returncode, 1, done.stdout)
        for difference in (f"{ANN}:.*active Sieve script", f"{BOB}:.*its quota", f"sales@.*alias of {BOB}"):
            self.assertRegex(done.stdout, difference)
        self.succeed("database put-back", 0, "--accept-differences")
        self.succeed("database confirm-accounts", 0)
        scripts = ManageSieve(self.cluster.living(), ANN).ok("LISTSCRIPTS")
        self.assertEqual((scripts.count('"main"'), "ACTIVE" in scripts, "put back" in scripts), (1, False, False))

        mistyped = self.cluster.command("database put-back", 0, "--user", "nobody@example.test")
        self.assertEqual(mistyped.returncode, 1, mistyped.stdout)
        self.cluster.others(holder)[-1].kill()
        self.assertIn("PROBLEM: not asked", self.cluster.command("database put-back", 0, "--accept-differences").stdout)

"""`candor database put-back` returns what was lost and nothing that was deleted, or says what it has left."""

import contextlib
import time
import unittest

from harness import mail
from harness.disk import BLOCK_BYTES
from harness.sieve import ManageSieve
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

    @unittest.expectedFailure
    def test_deleted_mail_stays_away_though_the_copy_had_moved_it(self) -> None:
        self.start(databases=1, users=1, cache_mib=4).wait_healthy()
        self.deliver(ANN, "unwanted")
        self.do("CREATE Work")
        self.lose_and_force(lambda: self.do("SELECT INBOX", "MOVE 1 Work"))
        self.do("SELECT INBOX", r"STORE 1 +FLAGS (\Deleted)", "EXPUNGE")
        self.succeed("database put-back", 0)
        self.assertEqual(self.mail_in("Work"), [])

    @unittest.expectedFailure
    def test_undone_flags_are_named(self) -> None:
        self.start(databases=1, users=1, cache_mib=4).wait_healthy()
        self.deliver(ANN, "important")
        self.lose_and_force(lambda: self.do("SELECT INBOX", r"STORE 1 +FLAGS (\Flagged)"))
        self.assertIn(f"{ANN}:", self.cluster.command("database put-back", 0).stdout)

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
        scripts = ManageSieve(self.cluster.living(), ANN).ok("LISTSCRIPTS")
        self.assertEqual((scripts.count('"main"'), "ACTIVE" in scripts, "put back" in scripts), (1, False, False))

        mistyped = self.cluster.command("database put-back", 0, "--user", "nobody@example.test")
        self.assertEqual(mistyped.returncode, 1, mistyped.stdout)
        self.cluster.others(holder)[-1].kill()
        self.assertIn("PROBLEM: not asked", self.cluster.command("database put-back", 0, "--accept-differences").stdout)

"""A second `candor database put-back` tells what a user has deleted from what may have been lost again."""

import contextlib

from harness import mail
from harness.system import wait_until
from test_put_back import ANN, SetAsideCase


class PutBackAgain(SetAsideCase):
    def setUp(self) -> None:
        super().setUp()
        self.start(databases=1, users=1, cache_mib=4).wait_healthy()

    def do(self, *commands: str) -> None:
        with contextlib.closing(self.cluster.living().imap(ANN)) as session:
            for command in commands:
                session.ok(command)

    def counts(self, *folders: str) -> list[int]:
        with contextlib.closing(self.cluster.living().imap(ANN)) as session:
            return [session.status(it)["MESSAGES"] for it in folders]

    def empty(self, folder: str) -> None:
        self.do(f"SELECT {folder}", r"STORE 1:* +FLAGS (\Deleted)", "EXPUNGE")

    def put_back(self, *options: str) -> str:
        return self.succeed("database put-back", 0, "--accept-differences", *options)

    def assert_one_is_undecided(self) -> None:
        done = self.cluster.command("database put-back", 0, "--accept-differences")
        self.assertEqual((done.returncode, "1 left out as undecided" in done.stdout), (1, True), done.stdout)

    def test_mail_that_expired_after_its_return_is_undecided_though_the_folders_name_is_used_again(self) -> None:
        filing = ("CREATE Kept", "SELECT INBOX", "MOVE 1 Kept")
        self.lose_and_force(lambda: (self.deliver(ANN, "wanted"), self.do(*filing)))
        self.put_back()
        self.succeed("user special-use", ANN, "Kept", "junk")
        self.succeed("expiry set", "--junk", "2s", "--trash", "never", "--allow-short")
        wait_until(lambda: self.counts("Kept") == [0], "the message to expire", 60, pause=0.5)
        self.do("DELETE Kept", "CREATE Kept")
        self.assert_one_is_undecided()
        self.put_back("--with-undecided")
        self.assertEqual(self.counts("Kept"), [1])
        self.empty("Kept")
        self.assertIn("1 left out as deleted", self.put_back("--with-undecided"))

    def test_with_deleted_returns_a_lost_copy_and_not_its_moved_original(self) -> None:
        self.deliver(ANN, "copied")
        self.do("CREATE Target", "CREATE Source", "CREATE Third", "SELECT INBOX", "MOVE 1 Source")
        self.lose_and_force(lambda: self.do("SELECT Source", "COPY 1 Target"))
        self.do("SELECT Source", "MOVE 1 Third")
        for _ in range(2):
            self.put_back("--with-deleted")
            self.assertEqual(self.counts("Target", "Source", "Third"), [1, 0, 1])

    def test_hidden_mail_that_was_put_back_and_deleted_stays_away(self) -> None:
        source = self.folder / "source"
        (source / "cur").mkdir(parents=True)
        (source / "dovecot-uidlist").write_text("3 V7 N3\n1 :kept\n2 :hidden\n")
        for name in ("kept", "hidden"):
            (source / f"cur/{name}:2,").write_bytes(mail.message(name))

        def migrate_twice() -> None:
            self.succeed("migrate", ANN, "--from", f"maildir:{source}")
            (source / "cur/hidden:2,").unlink()
            self.succeed("migrate", ANN, "--from", f"maildir:{source}")

        self.lose_and_force(migrate_twice)
        self.assert_one_is_undecided()
        self.assertIn("Put back 1 message", self.put_back("--with-undecided"))
        self.empty("INBOX")
        self.assertIn("2 left out as deleted", self.put_back("--with-undecided"))
        self.assertEqual(self.counts("INBOX"), [0])

    def test_mail_that_was_put_back_from_one_copy_and_deleted_does_not_return_from_another(self) -> None:
        self.lose_and_force(lambda: self.deliver(ANN, "unwanted"))
        self.lose_and_force(self.put_back)
        self.assertIn("Put back 1 message", self.put_back())
        self.empty("INBOX")
        self.assertEqual(self.put_back("--with-undecided").count("1 left out as deleted"), 2)
        self.assertEqual(self.counts("INBOX"), [0])

    def test_a_lost_copy_of_mail_that_had_been_put_back_returns(self) -> None:
        self.lose_and_force(lambda: self.deliver(ANN, "copied"))
        self.put_back()
        self.lose_and_force(lambda: self.do("SELECT INBOX", "COPY 1 INBOX"))
        self.put_back()
        self.assertEqual(self.counts("INBOX"), [2])

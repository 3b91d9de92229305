"""Hidden mail may be a message's last copy, so whatever puts an account's mail back must bring it too."""

import contextlib
import itertools

from harness import mail
from harness.archive import ArchiveCase, moment
from harness.cluster import PASSWORD, address
from test_put_back import SetAsideCase

USER = address(0)
KEPT, MOVED, PURGED, BILL = (mail.message(it, 1_500_000 if it == "bill" else 2000) for it in ("k", "m", "p", "bill"))
WANTED = [[KEPT, PURGED], [MOVED], [BILL]]


def migrate_and_hide(case):
    """Leaves PURGED and BILL only hidden, and MOVED hidden as well as in a folder."""
    maildir = case.folder / "maildir"
    files = {"cur/1:2,": KEPT, "cur/2:2,": MOVED, "cur/3:2,T": PURGED, ".Bills/cur/4:2,": BILL}
    for name, message in files.items():
        (maildir / name).parent.mkdir(parents=True, exist_ok=True)
        (maildir / name).write_bytes(message)
    (maildir / "dovecot-uidlist").write_text("3 V7 N4\n1 :1\n2 :2\n3 :3\n")
    first = case.cluster.command("migrate", "--from", f"maildir:{maildir}", USER)
    (maildir / ".Bills/cur/4:2,").unlink()
    (maildir / ".Bills").rename(maildir / ".Done")
    (maildir / "cur/2:2,").rename(maildir / ".Done/cur/2:2,")
    (maildir / "cur/3:2,T").unlink()
    second = case.cluster.command("migrate", "--from", f"maildir:{maildir}", USER, "--final")
    case.assertIn("hidden: 3", case.cluster.command("user hidden", USER).stdout, (first, second))


def mail_after_an_expunge(cluster):
    with contextlib.closing(cluster.living().imap(USER)) as session:
        session.ok("SELECT INBOX")
        session.ok("EXPUNGE")
        return [list(session.bodies(it).values()) for it in ("INBOX", "Done", "Bills")]


class Restores(ArchiveCase):
    def test_an_account_that_was_deleted_gets_back_its_hidden_mail_once(self):
        self.start(databases=1, users=1)
        migrate_and_hide(self)
        then = moment()
        self.assertIn("put back 0 messages", self.cluster.command("user restore", USER, "--at", then).stdout)
        self.cluster.living().admin("DELETE", f"/v1/users/{USER}")
        for is_first in (True, False):
            restored = self.cluster.command("user restore", USER, "--at", then)
            self.assertEqual((restored.returncode, "had hidden: 2" in restored.stdout), (0, is_first), restored)
            self.assertEqual(mail_after_an_expunge(self.cluster), WANTED)

    def test_hidden_mail_whose_folder_is_over_a_limit_is_named_and_holds_back_no_other(self) -> None:
        self.start(databases=1, users=1)
        migrate_and_hide(self)
        then = moment()
        self.cluster.living().admin("DELETE", f"/v1/users/{USER}")
        self.cluster.command("user add", USER, "--password", PASSWORD).check_returncode()
        with contextlib.closing(self.cluster.living().imap(USER)) as session:
            session.ok("CREATE Done")
            numbers = itertools.count()
            for depth in (200, 15, 0):
                while session.run(f"CREATE {next(numbers)}{'/x' * depth}").status == "OK":
                    pass
            done = self.cluster.command("user restore", USER, "--at", then, "--same-owner", seconds=120)
            self.assertIn("NOT RESTORED: hidden messages, 1 in all", done.stdout, done)
            self.assertNotEqual(done.returncode, 0)
            self.assertEqual(list(session.bodies("INBOX").values()), [KEPT, PURGED])


class PuttingBack(SetAsideCase):
    def test_hidden_mail_that_only_a_set_aside_copy_has_is_counted_and_comes_back_once(self):
        self.start(databases=1, users=2, cache_mib=4)
        self.lose_and_force(lambda: migrate_and_hide(self))
        asked = self.cluster.command("database put-back", 0)
        self.assertEqual((asked.returncode, "2 left out as undecided" in asked.stdout), (1, True), asked)
        for _ in range(2):
            self.succeed("database put-back", 0, "--with-undecided")
            self.assertEqual(mail_after_an_expunge(self.cluster), WANTED)

"""A folder that is Trash by its name alone stays so when it is copied, and a rename saves its mail from expiry."""

import contextlib

from harness import mail
from harness.accounts import AccountSteps
from harness.archive import ArchiveCase, moment
from harness.cluster import PASSWORD, address

ANN, BOB = address(0), address(1)


class CopiedTrash(AccountSteps, ArchiveCase):
    def test_restored_or_migrated_trash_loses_its_use_with_its_name(self) -> None:
        self.start(databases=1, users=2).wait_healthy()
        node = self.cluster.living()
        with contextlib.closing(node.imap(ANN)) as session:
            session.ok("CREATE Trash")
            session.ok("APPEND Trash", mail.message("wanted after all"))
        source = ("--from", f"imap://{node.entry['imap']}", "--source-user", ANN, "--source-password", PASSWORD)
        self.order("migrate", BOB, *source, "--final")
        before_deletion = moment()
        self.order("user delete", ANN)
        node.admin("POST", "/v1/archive/flush")
        self.order("user restore", ANN, "--at", before_deletion)
        for user in (ANN, BOB):
            with self.subTest(user), contextlib.closing(node.imap(user)) as session:
                self.assertIn(rb"\Trash", session.ok('LIST "" Trash').lines("LIST")[0])
                session.ok("RENAME Trash Saved")
                self.assertNotIn(rb"\Trash", session.ok('LIST "" Saved').lines("LIST")[0])

"""The folders that new accounts get."""

import contextlib

from harness import mail
from harness.cluster import PASSWORD
from harness.system import wait_until
from test_aliases import ANN, BOB, CY, INFO, NEW, NamesCase

GIVEN = {"INBOX": set(), "Sent": {r"\Sent", r"\Subscribed"}, "Bin": {r"\Trash", r"\Subscribed"}, "Notes": set()}


class DefaultFolders(NamesCase):
    def folders(self, user):
        with contextlib.closing(self.cluster.living().imap(user)) as session:
            listed = session.ok('LIST "" * RETURN (SUBSCRIBED SPECIAL-USE)').parsed("LIST")
            return {
                (name if isinstance(name, str) else name.decode()): set(marks) - {r"\HasNoChildren"}
                for *_, marks, _, name in listed
            }

    def validities(self, user):
        with contextlib.closing(self.cluster.living().imap(user)) as session:
            return [session.status(it)["UIDVALIDITY"] for it in ("INBOX", "Bin")]

    def test_only_new_accounts_get_them_and_they_outlast_growth_and_a_migration(self):
        last = self.start(databases=1, users=1).nodes[2]
        self.assertIn("only INBOX", self.succeed("user default-folders"))
        bad = [("twice", "inbox"), ("empty level", "a//b"), ("not one of", "a=b"), ("at most", *range(17))]
        for why, *folders in bad:
            self.refuse(why, "user default-folders", *folders)
        self.succeed("user default-folders", "Sent=sent", "Bin=trash", "--unsubscribed", "Notes")
        wait_until(lambda: (last.data / "members").exists() and b"Notes" in (last.data / "members").read_bytes(), "it")
        users = [BOB, CY, *(f"more{number}@example.test" for number in range(4))]
        last.admin("PUT", "/v1/test-users", {"addresses": users, "password": PASSWORD})
        self.assertEqual((self.folders(ANN), self.folders(BOB)), ({"INBOX": set()}, GIVEN))
        before = list(map(self.validities, users))
        self.succeed("user default-folders", "--none")
        self.succeed("database grow", "--to", 2)
        self.assertEqual(self.send(*users[1:]), [250] * 5)
        self.assertEqual([(self.folders(it), self.validities(it)) for it in users], [(GIVEN, it) for it in before])
        self.assertEqual(last.admin("GET", "/v1/default-folders"), {"folders": []})
        last.admin("POST", "/v1/users", {"address": NEW, "password": PASSWORD})
        self.assertEqual(self.folders(NEW), {"INBOX": set()})

        with contextlib.closing(last.imap(ANN)) as source:
            for command in (r"CREATE Outgoing (USE (\Sent))", r"CREATE Bin (USE (\Trash))", "SUBSCRIBE Bin"):
                source.ok(command)
            source.ok("APPEND Bin", mail.message("thrown away"))
        url = f"imap://{last.entry['imap']}"
        self.succeed("user rename", BOB, INFO)
        self.succeed("migrate", INFO, "--from", url, "--source-user", ANN, "--source-password", PASSWORD)
        self.assertEqual(self.folders(INFO), GIVEN | {"Sent": set(), "Outgoing": {r"\Sent"}})
        for look in (self.validities, lambda user: self.bodies(user, "Bin")):
            self.assertEqual(look(INFO), look(ANN))

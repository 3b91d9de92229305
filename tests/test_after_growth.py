"""The operator's tools give right answers about accounts that have moved, or are moving."""

import contextlib
import shutil
from urllib.parse import quote

from harness import forcing, mail
from harness.archive import ArchiveCase, moment
from harness.cluster import PASSWORD, address
from harness.system import wait_until
from test_growth import Growing
from test_put_back import SetAsideCase

USERS = [address(number) for number in range(8)]


class Grown(Growing):
    def test_a_listing_that_spans_a_growth_names_each_account_once(self):
        node = self.start(databases=2, users=1).living()
        many = [f"listed{number}@example.test" for number in range(2600)]
        node.admin("PUT", "/v1/test-users", {"addresses": many, "password": PASSWORD})
        listed = node.admin("GET", "/v1/users")["users"]
        self.assertEqual(len(listed), 1000)
        self.succeed("database grow", "--to", 5)
        while page := node.admin("GET", f"/v1/users?after={quote(listed[-1])}")["users"]:
            listed += page
        self.assertEqual((len(listed), set(listed)), (2601, {*many, address(0)}))
        self.assert_each_account_once(self.cluster, many)

    def test_an_archive_that_lacks_the_only_added_database_is_not_taken_for_whole(self):
        self.start(databases=1, users=8)
        self.deliver(self.users())
        self.succeed("database grow", "--to", 2)
        self.flush()
        self.cluster.stop()
        [folder] = self.archive.path.glob("*/db1")
        shutil.rmtree(folder)
        refused = self.try_restore("incomplete", "--archive-key", self.key)
        self.assertEqual(refused.returncode, 1, refused.stdout)
        self.assertIn("database 1", refused.stderr)

    def test_a_forced_database_is_not_online_while_it_waits_for_another(self):
        cluster = self.start(databases=1, users=8)
        self.succeed("database grow", "--to", 2)
        self.flush()
        cluster.stop()
        (self.folder / "old-disk").mkdir()
        old = [node.copy_disk(self.folder / f"old-disk/{node.id}") for node in cluster.nodes]
        cluster.start()
        self.deliver(self.users())
        for node in cluster.nodes:
            node.kill()
        for node, disk in zip(cluster.nodes, old, strict=True):
            node.replace_disk(disk)
            node.start()

        def states():
            return [it["state"] for it in cluster.databases().values()]

        wait_until(lambda: states() == ["waiting", "waiting"], cluster.summary)
        for database in (0, 1):
            forcing.await_preview(cluster, database)
        self.succeed("database force-activate", 0, "--accept-data-loss")
        self.assertEqual(states(), ["activating", "waiting"])
        self.assertIn("every other database", cluster.command("status").stdout)
        self.assertNotIn("Database 0", self.succeed("database force-activate", "--all", "--accept-data-loss"))
        wait_until(lambda: states() == ["online", "online"], cluster.summary)
        cluster.confirm_accounts()
        self.deliver(self.users())


class ForcedAndThenGrown(SetAsideCase, ArchiveCase):
    def force_and_grow(self):
        """Returns a user who has moved. The forcing has cost everybody one message."""
        self.start(databases=1, users=len(USERS), cache_mib=4)
        self.lose_and_force(lambda: [self.deliver(user, "lost") for user in USERS])
        self.succeed("database grow", "--to", 2)
        return next(user for user in USERS if self.cluster.database_of(user) == 1)

    def test_set_aside_mail_is_put_back_into_accounts_that_have_moved(self):
        self.force_and_grow()
        for count in (len(USERS), 0):
            self.assertIn(f"Put back {count} messages", self.succeed("database put-back", 0))

    def test_a_restore_finds_the_renamed_folder_of_an_account_that_has_moved(self):
        user, message = self.force_and_grow(), mail.message("filed")
        with contextlib.closing(self.cluster.living().imap(user)) as session:
            session.ok("CREATE Before")
            session.ok(r"APPEND Before (\Deleted)", message)
            then = moment()
            for command in ("RENAME Before After", "SELECT After", "CLOSE"):
                session.ok(command)
            self.succeed("user restore", user, "--at", then)
            self.assertEqual(list(session.bodies("After").values()), [message])

"""A cluster that an earlier release left below format level 6 is raised before it serves any mail."""

import json
import shutil

from harness import fixtures, mail
from harness.cluster import CANDOR, PASSWORD, candor
from harness.disk import PAGE_BYTES, File, Pages
from harness.fixtures import ARCHIVE_KEY
from harness.imap import ImapError
from harness.lmtp import LmtpError
from harness.system import wait_until
from test_accounts import reconfigure
from test_fixtures import FixtureCase
from test_upgrades import OLDER, Steps, has_level, start_as

USER = "source@example.test"
DIRECTORY_ROOT = 3
FIRST_RECORDS_BYTES = 64 << 10


class FromLevel4(Steps, FixtureCase):
    old_level, new_level = 6, 7

    def setUp(self):
        super().setUp()
        self.unpack_with_etcd("658b3b48-interrupted")
        fixtures.load_configs(self.cluster)

    def test_mail_waits_for_the_last_node_and_then_each_can_still_go_back_one_release(self):
        *early, late = self.cluster.nodes
        for node in early:
            node.start()
        node = early[0]
        wait_until(lambda: "nodes [4] are down" in node.log.read_text(), "the reason for the wait")
        self.assertIn("Mail waits", self.cluster.command("upgrade").stdout)
        status = self.cluster.command("status").stdout
        self.assertRegex(status, "(?s)CRITICAL.*until the cluster has left format level 4")
        self.assertEqual(node.http("GET", "/readyz")[0], 503)
        with self.assertRaisesRegex(LmtpError, "^4"):
            node.lmtp().deliver(USER, mail.message("too early"))
        with self.assertRaisesRegex(ImapError, "UNAVAILABLE"):
            node.imap(USER)
        self.assertTrue(all(has_level(it.data, 4) for it in self.cluster.nodes))

        late.start()
        self.await_readiness()
        self.assertEqual((self.upgrade()["level"], self.upgrade()["databases_behind"]), (6, []))
        self.replace([node], OLDER)
        self.assert_as_seen()
        self.replace([node], CANDOR)
        self.finish()
        self.assert_every_folder_takes_mail()

    def test_a_node_is_refused_beside_older_ones_that_have_not_finished_their_upgrade(self):
        # With a node down, the older build stays at level 4 whether it is a real release or a stand-in.
        newer, *older, absent = self.cluster.nodes
        for node in older:
            start_as(OLDER, node)
        refused = candor(*newer.entry["command"][1:])
        self.assertEqual(refused.returncode, 1)
        self.assertRegex(refused.stderr, "format level 4.*run `candor upgrade finish`, and then upgrade this node")
        self.assertTrue(has_level(newer.data, 4))

        for node in (newer, absent):
            start_as(OLDER, node)
        wait_until(lambda: self.cluster.command("upgrade finish").returncode == 0, self.upgrade)
        self.replace([newer], CANDOR)
        self.await_readiness()
        self.assert_as_seen()


class LostPageOfAccounts(FixtureCase):
    """The first page of one database's directory is gone from every copy, log and archive."""

    def check(self, fixture):
        self.unpack(fixture)
        self.cluster.options = {"users": 0}
        shutil.rmtree(fixtures.HOME / "archive")
        fixtures.load_configs(self.cluster)
        intact = Pages(self.cluster.nodes[0], 1).get([DIRECTORY_ROOT])
        for node in self.cluster.nodes:
            Pages(node, 1).put({DIRECTORY_ROOT: bytes(PAGE_BYTES)})
            for name in {"log", "twin"} & {it.name for it in (node.data / "db1").iterdir()}:
                File(node, 1, name).write({0: bytes(FIRST_RECORDS_BYTES)})
        self.cluster.start()
        nodes = self.cluster.nodes
        bystander = next(it for it in self.seen["accounts"] if self.cluster.database_of(it) == 0)
        nodes[0].lmtp().deliver(bystander, mail.message("it needs no lost page"))

        def finish():
            return self.cluster.command("upgrade finish")

        wait_until(lambda: "database 1 has lost a page" in finish().stderr, finish)
        self.assertEqual(nodes[0].admin("GET", "/v1/upgrade")["level"], 7)
        for node in nodes:
            Pages(node, 1).put(intact)
        self.cluster.verify(1)
        wait_until(lambda: finish().returncode == 0, finish)

    def test_it_stops_no_other_database_that_comes_from_level_4(self):
        self.check("658b3b48-settled")

    def test_nor_from_level_5(self):
        self.check("eb2a6d86-settled")


class NamesAndTokensOfLevel4(FixtureCase):
    def setUp(self):
        super().setUp()
        self.unpack("658b3b48-named", archive_key=ARCHIVE_KEY)
        self.cluster.start()

    def test_a_rename_is_above_every_name_that_may_have_been_freed_unrecorded(self):
        user, name, node = "full1@example.test", "never-used@example.test", self.cluster.living()
        freed = max(self.seen["deleted_validities"].values())
        self.assertLessEqual(node.imap(user).status("INBOX")["UIDVALIDITY"], freed)
        self.succeed("user rename", user, name)
        self.assertGreater(node.imap(name, PASSWORD).status("INBOX")["UIDVALIDITY"], freed)

    def test_named_tokens_that_have_no_seal_end_with_the_operators_token(self):
        nodes, operator = self.cluster.nodes, "7e" * 24
        self.assertTrue(nodes[0].admin("GET", "/v1/tokens")["tokens"])
        for node in nodes:
            reconfigure(node, admin_token=operator)
        listing = ("GET", "/v1/tokens", f"Bearer {operator}")
        for node in nodes:
            wait_until(lambda node=node: node.http(*listing)[0] == 200, "the coordinator")
            self.assertEqual(json.loads(node.http(*listing)[1]), {"tokens": []})

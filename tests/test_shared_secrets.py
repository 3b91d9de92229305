"""Removing a node whose config has a secret that the others have too."""

import contextlib
import json
import re
import tomllib
import unittest
from pathlib import Path

from harness import mail
from harness.case import ClusterCase
from harness.cluster import PASSWORD, Cluster, address, candor
from harness.fleet import Fleet
from harness.system import is_running, wait_until
from test_known_issues import happens
from test_link_keys import restart_with, without_link_keys
from test_moves import Moves
from test_tokens import token_in

FORGED = {"name": "forged", "role": "admin", "created_unix_seconds": 0}


def opens(node, token):
    return node.http("GET", "/v1/token", f"Bearer {token}")[0] == 200


def secrets_of(node):
    return tomllib.loads(Path(node.entry["config"]).read_text())["cluster"]


class RemovalCase(Fleet, Moves, ClusterCase):
    uses_etcd = True

    def setUp(self):
        super().setUp()
        self.start(nodes=4, databases=1, users=1).wait_healthy()
        (self.leaving,) = self.strangers()
        self.succeed("node drain", self.leaving.id, "--wait")
        self.staying = self.cluster.others(self.leaving)


class SharedSecrets(RemovalCase):
    def restart_all(self, edit):
        for node in self.cluster.nodes:
            restart_with(node, edit)
        self.cluster.wait_healthy()

    def assert_refused_for(self, secret):
        def refusal():
            done = self.cluster.command("node remove", self.leaving.id)
            self.assertEqual(done.returncode, 1, done.stdout)
            return "would keep its access" in done.stderr and done.stderr

        # Just after a restart there may be another reason too.
        self.assertIn(secret, wait_until(refusal, "that refusal"))
        self.assertIn(self.leaving.id, self.racks())

    def test_a_shared_token_is_replaced_with_consent_and_then_opens_nothing(self):
        old = self.leaving.token
        self.restart_all(lambda text: re.sub(r"(?ms)^admin_token = .*?^\]$", f'admin_token = "{old}"', text))
        self.assert_refused_for("admin_token")
        said = self.succeed("node remove", self.leaving.id, "--accept-shared-secrets")
        new = re.search("[0-9a-f]{48}", said)[0]

        def assert_only_the_new_one_opens():
            self.assertEqual([(opens(it, old), opens(it, new)) for it in self.staying], [(False, True)] * 3)

        assert_only_the_new_one_opens()
        self.succeed("node remove", self.leaving.id)
        candor("user", "list", "--config", self.staying[0].entry["config"], "--token", new).check_returncode()
        for it in (*self.staying, self.etcd):
            it.kill()
        self.staying[0].replace_disk()
        for node in self.staying:
            node.token = new
            node.start()
        wait_until(lambda: opens(self.staying[0], new), "the emptied node to hear from the others")
        assert_only_the_new_one_opens()

    def test_a_repeated_removal_says_that_its_own_token_opens_nothing(self):
        old = self.leaving.token
        self.restart_all(lambda text: re.sub(r"(?ms)^admin_token = .*?^\]$", f'admin_token = "{old}"', text))
        self.assert_refused_for("admin_token")
        runs = [self.succeed("node remove", self.leaving.id, "--accept-shared-secrets") for _ in range(2)]
        self.assertEqual([opens(self.staying[0], re.search("[0-9a-f]{48}", it)[0]) for it in runs], [True, False])
        self.assertEqual(["does not take that token" in it for it in runs], [False, True])

    def test_a_node_that_could_pass_for_another_is_not_removed(self):
        self.restart_all(without_link_keys)
        self.assert_refused_for("link_key")
        self.assertEqual(self.cluster.command("node remove", self.leaving.id, "--accept-shared-secrets").returncode, 1)


class RemovedHost(RemovalCase):
    def setUp(self):
        super().setUp()
        self.succeed("token add", "anna", "--role", "admin")
        self.succeed("node remove", self.leaving.id)

    def edit_members_in_etcd(self, edit):
        [(key, text)] = [it for it in self.etcd.contents().items() if "named_tokens" in it[1]]
        record = json.loads(text)
        edit(next(it for it in record.values() if isinstance(it, dict) and "members" in it)["members"])
        self.etcd.ask("put", key, json.dumps(record))

    def test_a_token_that_only_etcd_lists_opens_nothing(self):
        token, known = token_in(self.leaving.entry["config"]), dict(secrets_of(self.leaving)["token_hashes"])
        as_operators = [[[0, known[0]], [0, known[self.leaving.id]]]]
        self.edit_members_in_etcd(lambda it: it.update(reissued=as_operators))
        self.edit_members_in_etcd(lambda it: it["named_tokens"].update({"0" * 64: FORGED}))
        for node in self.staying:
            self.assertEqual([it["name"] for it in node.admin("GET", "/v1/tokens")["tokens"]], ["anna"])
            self.assertFalse(opens(node, token))

    def test_a_migration_puts_the_mail_under_a_storage_secret_that_it_never_knew(self):
        old, user = self.staying[0], address(0)
        with contextlib.closing(old.lmtp()) as lmtp:
            lmtp.deliver(user, mail.message("kept"))
        (self.folder / "second").mkdir()
        second = Cluster(self.folder / "second", databases=1, users=1)
        self.addCleanup(second.destroy)
        second.start()
        done = second.command("migrate", user, "--from", f"imap://{old.entry['imap']}", "--source-password", PASSWORD)
        self.assertEqual(done.returncode, 0, done)
        new = second.living()
        self.assertNotEqual(secrets_of(new)["storage_secret"], secrets_of(self.leaving)["storage_secret"])
        with contextlib.closing(old.imap(user)) as before, contextlib.closing(new.imap(user)) as after:
            self.assertEqual(after.status("INBOX")["UIDVALIDITY"], before.status("INBOX")["UIDVALIDITY"])
            self.assertEqual(after.bodies(), before.bodies())

    # Known issue: it can stop the mail until the operator revokes its key in etcd.
    @unittest.expectedFailure
    def test_what_it_writes_to_etcd_stops_no_node(self):
        self.edit_members_in_etcd(lambda it: it["removed"].append(self.staying[0].id))
        self.assertFalse(happens(lambda: not is_running(self.staying[0].pid), 120))

    # Known issue: every stored block has a tag under that secret.
    @unittest.expectedFailure
    def test_its_storage_secret_is_no_longer_in_use(self):
        self.assertNotEqual(secrets_of(self.leaving)["storage_secret"], secrets_of(self.staying[0])["storage_secret"])

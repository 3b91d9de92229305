"""Which history an operator's request is in, and what ends a named token."""

import json

from harness.cluster import address
from harness.events import history
from harness.system import wait_until
from test_accounts import reconfigure
from test_roles import RolesCase

USER, OTHER, RENAMED = address(0), address(1), "renamed@example.test"


class AdminEvents(RolesCase):
    uses_etcd = True

    def setUp(self):
        super().setUp()
        self.start(databases=1, users=2).wait_healthy()
        self.node = self.cluster.nodes[0]

    def statuses(self, user, text):
        return [it.get("status") for it in history(self.node, user, event="admin", contains=text)["events"]]

    def test_a_change_that_the_role_forbids_is_in_a_renamed_accounts_history(self):
        helpdesk = self.token("helpdesk")
        self.cluster.command("user rename", USER, RENAMED).check_returncode()
        wait_until(lambda: self.node.http("DELETE", f"/v1/users/{RENAMED}", helpdesk)[0] == 403, "the refusal")
        for name in (USER, RENAMED):
            self.assertIn(403, self.statuses(name, "a-helpdesk"))

    def test_a_change_whose_token_cannot_be_checked_is_in_the_history(self):
        helpdesk = self.token("helpdesk")
        self.cluster.command("user rename", USER, RENAMED).check_returncode()
        wait_until(lambda: self.node.http("GET", "/v1/users", helpdesk)[0] == 200, "the token to be known")
        self.etcd.kill()
        self.assertEqual(self.node.http("POST", f"/v1/users/{RENAMED}/suspend", helpdesk)[0], 503)
        self.assertEqual(self.statuses(RENAMED, "a-helpdesk"), [503])
        self.node.imap(RENAMED).ok("SELECT INBOX")

    def test_a_password_that_test_users_resets_is_in_that_accounts_history(self):
        self.node.admin("PUT", f"/v1/users/{OTHER}/password", {"password": "shared"})
        self.node.admin("PUT", "/v1/test-users", {"addresses": [USER, OTHER], "password": "shared"})
        self.assertEqual([self.statuses(it, "test-users") for it in (USER, OTHER)], [[200], []])

    def test_events_say_what_was_asked_for_and_hold_no_secret(self):
        self.token("helpdesk")
        (self.folder / "users").write_text(f"new@example.test:{{PLAIN}}hush-hush\n{USER}:{{PLAIN}}hush-hush\n")
        for command in [
            ("user import", self.folder / "users"),
            ("user quota", USER, "5MB"),
            ("user passwd", USER, "--password", "hush-hush"),
            ("user export", USER, self.folder / "Maildir"),
            ("migrate", OTHER, "--from", f"maildir:{self.folder}/Maildir"),
        ]:
            self.cluster.command(*command)

        def requests(user, text):
            return [it.get("request") for it in history(self.node, user, event="admin", contains=text)["events"]]

        self.assertEqual([requests(it, "passwd-file") for it in ("new@example.test", USER)], [[None], []])
        self.assertEqual(requests(USER, "quota"), [{"quota_bytes": 5_000_000}])
        self.assertEqual(requests(USER, "transfer"), [{"call": "read mail"}])
        self.assertIn({"call": "copy mail in"}, requests(OTHER, "transfer"))
        self.assertIn("name=a-helpdesk role=helpdesk", self.cluster.command("history").stdout)
        looks = self.node.admin("GET", f"/v1/history?contains={OTHER}/history")["events"]
        self.assertEqual([(it["token"], it["request"]) for it in looks], [("the operator", {"address": OTHER})])
        self.assertFalse(any("hush-hush" in it.logged() for it in self.cluster.nodes))

    def test_no_app_password_gets_a_name_that_no_url_can_have(self):
        for name in (".", ".."):
            done = self.cluster.command("user app-password add", USER, name)
            self.assertEqual((done.returncode, "cannot be named" in done.stderr), (1, True))


class NewOperatorsToken(RolesCase):
    def test_named_tokens_end_with_the_operators_token_that_made_them(self):
        self.start(databases=1, users=1).wait_healthy()
        old, operator, node = self.token("admin"), "Bearer " + "5c" * 24, self.cluster.nodes[0]
        wait_until(lambda: node.http("GET", "/v1/users", old)[0] == 200, "the token to be known")
        for it in self.cluster.nodes:
            reconfigure(it, admin_token=operator.split()[1])
        for it in self.cluster.nodes:
            wait_until(lambda it=it: it.http("GET", "/v1/tokens", operator)[0] == 200, "the coordinator")
            self.assertEqual(it.http("GET", "/v1/status", old)[0], 401)
        self.assertEqual(json.loads(node.http("GET", "/v1/tokens", operator)[1]), {"tokens": []})
        code, made = node.http("POST", "/v1/tokens", operator, {"name": "a-admin", "role": "admin"})
        self.assertEqual(code, 201, made)
        self.assertEqual(node.http("GET", "/v1/status", f"Bearer {json.loads(made)['token']}")[0], 200)

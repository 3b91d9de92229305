"""Tokens with roles, the OpenAPI file, and the list of accounts."""

import json
import re
import time
from datetime import UTC, datetime

from harness import mail
from harness.case import ClusterCase
from harness.cluster import PASSWORD, address
from harness.events import history, restart
from harness.system import wait_until

ROLES = ["anyone", "read-only", "helpdesk", "admin", "operator"]
TYPES = {
    "object": dict,
    "array": list,
    "string": str,
    "integer": int,
    "number": int | float,
    "boolean": bool,
    "null": type(None),
}


def fits(value, schema):
    """Stricter than JSON Schema: an object has no field that its schema does not name."""
    if "anyOf" in schema:
        return any(fits(value, choice) for choice in schema["anyOf"])
    if not isinstance(value, TYPES.get(schema.get("type"), object)) or value not in schema.get("enum", [value]):
        return False
    if "properties" in schema:
        return all(name in schema["properties"] and fits(it, schema["properties"][name]) for name, it in value.items())
    return "items" not in schema or all(fits(it, schema["items"]) for it in value)


class RolesCase(ClusterCase):
    def token(self, role):
        wait_until(lambda: not history(self.cluster.nodes[0], address(0))["unanswered"], "the cluster's level")
        result = self.cluster.command("token add", f"a-{role}", "--role", role)
        self.assertEqual(result.returncode, 0, result.stderr)
        return f"Bearer {result.stdout.strip()}"


class Routes(RolesCase):
    def test_every_route_is_as_the_openapi_file_says(self):
        self.start(databases=2, users=1, faulty_disks=True, archive=f"file://{self.folder}/archive").wait_healthy()
        node = self.cluster.nodes[2]
        node.lmtp().deliver(address(0), mail.message("one"))
        tokens = [None, *map(self.token, ROLES[1:4]), f"Bearer {node.token}"]
        paths = json.loads(node.http("GET", "/v1/openapi.json")[1])["paths"]
        self.assertGreater(len(paths), 50)
        node.admin("PUT", f"/v1/aliases/{address(1)}", {"account": address(0)})
        for template, operations in paths.items():
            path = re.sub(r"\{\w+\}", "1", template.replace("{address}", address(0)).replace("{alias}", address(1)))
            for method in ("GET", "POST", "PUT", "DELETE", "PATCH"):
                with self.subTest(f"{method} {template}"):
                    self.check(node, method, path, operations.get(method.lower()), tokens)
        self.assertEqual(node.admin("GET", f"/v1/users/{address(0)}")["messages"], 1)
        refused = history(node, address(0), contains="Delete an account")["events"]
        expected = [("a-admin", 400), ("a-helpdesk", 403), ("a-read-only", 403)]
        self.assertEqual([(it["token"], it["status"]) for it in refused], expected)

    def check(self, node, method, path, operation, tokens):
        if not operation:
            return self.assertEqual(node.http(method, path, tokens[-1])[0], 405)
        least = ROLES.index(operation["x-role"])
        self.assertEqual([node.http(method, path, it)[0] for it in tokens[:least]], [401, 403, 403, 403][:least])
        if path.startswith("/v1/"):
            code, body = node.http(method, f"{path}?no-such=1", tokens[least])
            names = sorted(it["name"] for it in operation["parameters"] if it["in"] == "query")
            self.assertEqual((code, json.loads(body)["error"].split(" takes ")[1]), (400, ", ".join(names) or "none"))
        if "requestBody" in operation:
            schema = operation["requestBody"]["content"]["application/json"]["schema"]
            for name in schema.get("properties", ()):
                code, body = node.http(method, path, tokens[least], {name: 0.5})
                self.assertTrue(code == 400 and b"unknown field" not in body and b"missing" not in body, body)
        if method == "GET" and "content" in operation["responses"]["2XX"]:
            code, body = node.http(method, path, tokens[least])
            schema = operation["responses"]["2XX"]["content"]["application/json"]["schema"]
            self.assertTrue(code == 200 and fits(json.loads(body), schema), f"{code} {body} {schema}")
        return None


class Helpdesk(RolesCase):
    def test_it_restores_mail_but_not_that_of_a_deleted_account(self):
        self.start(databases=1, users=1, archive=f"file://{self.folder}/archive").wait_healthy()
        node, helpdesk, user = self.cluster.nodes[0], self.token("helpdesk"), f"/v1/users/{address(0)}"
        node.lmtp().deliver(address(0), mail.message("one"))
        node.admin("POST", "/v1/archive/flush")
        then = {}

        def restore(**more):
            return node.http("POST", f"{user}/restore", helpdesk, then | more)[0]

        def restores_the_present():
            then["at"] = datetime.now(UTC).isoformat()
            return restore() == 200

        wait_until(restores_the_present, "a restore point")
        node.admin("DELETE", user)
        self.assertEqual((restore(), node.http("GET", user, helpdesk)[0]), (403, 404))
        node.admin("POST", "/v1/users", {"address": address(0), "password": PASSWORD})
        self.assertEqual((restore(), restore(same_owner=True)), (400, 403))
        self.assertEqual(node.admin("GET", user)["messages"], 0)


class Revocation(RolesCase):
    uses_etcd = True

    def test_a_node_that_missed_it_does_not_believe_a_restored_coordinator(self):
        self.start(databases=1, users=1).wait_healthy()
        (*others, absent), leaver = self.cluster.nodes, self.token("admin")
        backup = self.etcd.back_up()
        absent.kill()
        others[0].admin("DELETE", "/v1/tokens/a-admin")
        saved = others[1].data / "members"
        wait_until(lambda: saved.exists() and re.search(r'"\w{64}":null', saved.read_text()), "a node to save it")
        for node in others:
            node.kill()
        self.etcd.restore(backup)

        def code(token):
            return absent.http("GET", "/v1/tokens", token)[0]

        def is_refused():
            self.assertIn(answer := code(leaver), (401, 503))
            return answer == 401

        absent.start()
        wait_until(lambda: code(f"Bearer {absent.token}") == 200, "the coordinator")
        self.assertEqual(code(leaver), 503)
        others[1].start()
        wait_until(is_refused, "word of the revocation")

    def test_it_is_not_confirmed_until_half_the_nodes_have_saved_it(self):
        self.start(databases=1, users=1).wait_healthy()
        (first, *others), leaver = self.cluster.nodes, self.token("admin")
        backup = self.etcd.back_up()
        for node in others:
            node.kill()

        def revoke():
            return first.http("DELETE", "/v1/tokens/a-admin", f"Bearer {first.token}")[0]

        self.assertEqual(revoke(), 503)
        others[0].start()
        wait_until(lambda: revoke() in (204, 404), "a second node to save it")
        first.kill()
        others[0].kill()
        self.etcd.restore(backup)
        for node in others:
            node.start()

        def is_refused():
            self.assertIn(code := others[1].http("GET", "/v1/tokens", leaver)[0], (401, 503))
            return code == 401

        wait_until(is_refused, "word of the revocation")

    def test_it_holds_at_once_and_outlasts_a_restored_coordinator(self):
        self.start(databases=1, users=2).wait_healthy()
        nodes = self.cluster.nodes
        restart(nodes[0], f'[auth]\nmaster_users = ["{address(1)}"]')
        self.cluster.wait_healthy()
        monitor, helpdesk, leaver = map(self.token, ROLES[1:4])

        def codes(token, path="/v1/users"):
            return {node.http("GET", path, token)[0] for node in nodes}

        resets = [
            nodes[0].http("PUT", f"/v1/users/{address(n)}/password", helpdesk, {"password": "x"})[0] for n in (0, 1)
        ]
        self.assertEqual(resets, [204, 403])
        self.assertIn("exists already", self.cluster.command("token add", "a-admin", "--role", "admin").stderr)
        self.assertEqual(codes(leaver), {200})
        backup = self.etcd.back_up()
        self.assertEqual(self.cluster.command("token revoke", "a-admin").returncode, 0)
        self.assertEqual(codes(leaver), {401})

        self.etcd.kill()
        self.assertEqual((codes(monitor, "/v1/token"), codes(helpdesk)), ({200}, {503}))
        self.etcd.restore(backup)
        wait_until(lambda: codes(f"Bearer {nodes[0].token}", "/v1/tokens") == {200}, "the coordinator")
        self.assertEqual(codes(leaver, "/v1/token"), {401})
        self.assertEqual(
            [it["name"] for it in nodes[1].admin("GET", "/v1/tokens")["tokens"]], ["a-helpdesk", "a-read-only"]
        )


class Listing(ClusterCase):
    def test_a_domain_is_listed_with_usage_and_last_logins_that_outlast_their_node(self):
        self.start(databases=3, users=30).wait_healthy()
        first, second, third = self.cluster.nodes
        users = [f"u{number}@other.test" for number in range(5)]
        for user in [*users, "u0@sub.other.test", "u0@another.test"]:
            first.admin("POST", "/v1/users", {"address": user, "password": PASSWORD, "quota_bytes": 10**6})
        first.lmtp().deliver(users[0], mail.message("one"))
        restart(third, "[events]\nsave_logins_every_seconds = 1")
        self.cluster.wait_healthy()
        began = time.strftime("%F", time.gmtime())
        second.imap(users[1])
        third.imap(users[2])
        self.assertEqual(third.imap().run(f"LOGIN {users[3]} wrong").status, "NO")

        def listed():
            lines = self.cluster.command("user list", "--domain", "OTHER.test", "--json").stdout.splitlines()
            return sorted(map(json.loads, lines), key=lambda it: it["address"])

        def logged_in():
            return [it["address"] for it in listed() if (it["last_login"] or "") >= began]

        found = [(it["address"], it["messages"], it["quota_bytes"]) for it in listed()]
        self.assertEqual(found, [(user, int(user == users[0]), 10**6) for user in users])
        self.assertEqual(logged_in(), users[1:3])
        pages, after = [], ""
        while after is not None:
            page = first.admin("GET", f"/v1/users?domain=other.test&limit=2{after}")
            pages, after = [*pages, page["users"]], page["next"] and f"&after={page['next']}"
        self.assertEqual(([len(it) for it in pages], sorted(user for it in pages for user in it)), ([2, 2, 1], users))

        def is_saved():
            third.pause()
            found = users[2] in logged_in()
            third.resume()
            return found

        wait_until(is_saved, "the third node to save its login", pause=2)
        restart(second)
        self.cluster.wait_healthy()
        third.kill()
        wait_until(lambda: logged_in() == users[1:3], "the second node to recall its login")

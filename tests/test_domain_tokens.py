"""A token for one domain manages that domain's accounts, and learns nothing of any other."""

import contextlib
import http.client
import json
import re

from harness import mail
from harness.accounts import maildir
from harness.archive import moment
from harness.case import ClusterCase
from harness.cluster import CANDOR, PASSWORD, candor
from harness.events import history, restart
from harness.system import wait_until
from test_console import Watching
from test_upgrades import IS_OLDER_A_RELEASE, Steps

OWN = "own.test"
ANN, MASTER = f"ann@{OWN}", f"master@{OWN}"
REFUSAL = f"this token manages only the accounts of {OWN}"
# Each address of another domain has this word in it, so one search finds any leak.
SECRET = "rival"
RIVAL, RIVALS_ALIAS, NOBODY = (f"{it}@rival.test" for it in ("bob", "desk", "nobody"))
LOOKALIKES = [f"rival@sub.{OWN}", f"rival@not{OWN}", f"{ANN}@rival.test"]
# The operator has made these addresses of the domain lead into the other.
MOVED, BRIDGE, ORPHAN = (f"{it}@{OWN}" for it in ("moved", "bridge", "orphan"))
# Whoever adds a field to a route that such a token may call must say here whether it names an address.
NAMING_FIELDS = {"address", "account", "to", "text", "aliases"}
HARMLESS_FIELDS = {"password", "password_hash", "quota_bytes", "name", "folder", "uses", "at", "same_owner", "defaults"}


def bodies(operation, victim):
    """For each place of the body that takes an address, one body with `victim` there."""
    schema = operation.get("requestBody", {}).get("content", {}).get("application/json", {}).get("schema", {})
    fields = set(schema.get("properties", ()))
    assert fields <= NAMING_FIELDS | HARMLESS_FIELDS, fields
    return {
        "address": [{"address": victim, "password": "taken"}],
        "account": [{"account": victim}],
        "to": [{"to": victim}],
        "text": [
            {"text": f"new@{OWN}:{{PLAIN}}taken\n{victim}:{{PLAIN}}taken"},
            {"text": victim.split("@")[0] + ":{PLAIN}taken", "defaults": {"domain": victim.rsplit("@")[-1]}},
        ],
        "aliases": [{"aliases": [dict(alias=a, account=b)]} for a, b in [(victim, ANN), (f"new@{OWN}", victim)]],
    }.get(next(iter(fields & NAMING_FIELDS), None), [])


class DomainCase(ClusterCase):
    def order(self, verb, *arguments):
        done = self.cluster.command(verb, *arguments)
        self.assertEqual(done.returncode, 0, done.stderr)
        return done.stdout

    def begin(self, **options):
        self.start(users=0, **options).wait_healthy()
        self.node = self.cluster.nodes[0]
        for user in (ANN, RIVAL):
            self.order("user add", user, "--password", PASSWORD)

    def token(self, role):
        return self.order("token add", f"own-{role}", "--role", role, "--domain", OWN.upper()).strip()

    def as_holder(self, token, verb, *arguments):
        return candor(*verb.split(), "--admin", self.node.entry["admin"], "--token", token, *arguments)


class Limits(DomainCase):
    def test_no_route_lets_any_role_reach_or_notice_another_domain(self):
        self.begin(databases=2, archive=f"file://{self.folder}/archive")
        restart(self.node, f'[auth]\nmaster_users = ["{MASTER}"]')
        self.cluster.wait_healthy()
        for user in (MOVED, MASTER, "gone@rival.test", *LOOKALIKES):
            self.order("user add", user, "--password", PASSWORD)
        self.order("user rename", MOVED, "moved@rival.test")
        for alias, account in [(RIVALS_ALIAS, ANN), (BRIDGE, RIVAL), (ORPHAN, "gone@rival.test")]:
            self.order("alias add", alias, account)
        self.order("user delete", "gone@rival.test")
        self.node.lmtp().deliver(RIVAL, mail.message(SECRET))
        victims = [RIVAL, RIVALS_ALIAS, NOBODY, *LOOKALIKES, MOVED, BRIDGE, ORPHAN, MASTER]

        def everything():
            return [self.order(*it) for it in [("user list", "--long"), ("alias list",), ("user history", RIVAL)]]

        before, paths = everything(), json.loads(self.node.http("GET", "/v1/openapi.json")[1])["paths"]
        roles, tried = ["read-only", "helpdesk", "admin"], 0
        for role in roles:
            self.bearer = f"Bearer {self.token(role)}"
            for template, operations in paths.items():
                for method, operation in operations.items():
                    with self.subTest(f"{role} {method} {template}"):
                        may_call = operation["x-role"] in ["anyone", *roles[: roles.index(role) + 1]]
                        tried += self.try_route(method.upper(), template, operation, victims, may_call)
        self.assertGreater(tried, 900)
        self.assertEqual(everything(), before)
        self.node.imap(RIVAL).ok("SELECT INBOX")

    def try_route(self, method, template, operation, victims, may_call):
        """Returns how many requests were refused."""

        def path(address=ANN, domain=OWN):
            filled = template.replace("{address}", address).replace("{alias}", address).replace("{domain}", domain)
            return re.sub(r"\{\w+\}", "1", filled)

        query = [it["name"] for it in operation["parameters"] if it["in"] == "query"]
        requests = [(path(), None)]
        if operation["x-scope"] != "cluster":
            harmless = next(iter(bodies(operation, f"new@{OWN}")), None)
            requests = [(path(it), harmless) for it in victims if path(it) != path()]
            for victim in victims[:3] + victims[-4:] if may_call else []:
                requests += [(path(), it) for it in bodies(operation, victim)]
            requests += [(f"{path()}?account={it}", None) for it in victims if "account" in query]
            requests += [(f"{path()}?after={it}", None) for it in (RIVAL, NOBODY) if "after" in query]
            for domain in ("rival.test", "unused.test", f"sub.{OWN}"):
                requests += [(path(domain=domain), None)] * ("{domain}" in template)
                for first in ("", f"domain={OWN}&") if "domain" in query else ():
                    requests.append((f"{path()}?{first}domain={domain}", None))
            if method == "GET":
                code, answer = self.node.http(method, path(), self.bearer)
                self.assertEqual((code != 403, SECRET.encode() in answer), (may_call, False), answer)
        for url, body in requests:
            code, answer = self.node.http(method, url, self.bearer, body)
            self.assertEqual(code, 403, f"{url} {body} {answer}")
            # A role that is too low is refused before an address of its own domain is looked up.
            if may_call or SECRET in url:
                self.assertEqual(json.loads(answer), {"error": REFUSAL}, f"{url} {body}")
        return len(requests)

    def test_a_name_that_another_domains_account_once_had_restores_nothing_of_that(self):
        self.begin(databases=1, archive=f"file://{self.folder}/archive")
        token, name = self.token("admin"), f"shared@{OWN}"
        self.node.lmtp().deliver(RIVAL, mail.message(SECRET))
        self.order("user add", MOVED, "--password", PASSWORD)
        self.order("user rename", MOVED, "moved@rival.test")
        self.order("user rename", RIVAL, name)
        self.node.admin("POST", "/v1/archive/flush")
        then = moment()
        self.order("user rename", name, RIVAL)
        self.order("alias delete", name)
        self.order("user delete", "moved@rival.test")
        self.assertEqual(self.as_holder(token, "user rename", ANN, name).returncode, 0)
        for arguments in [(name,), (name, "--same-owner"), (MOVED,)]:
            done = self.as_holder(token, "user restore", *arguments, "--at", then)
            self.assertEqual((done.returncode, SECRET in done.stderr), (1, False), done.stderr)
        self.assertEqual(self.node.imap(name).status("INBOX")["MESSAGES"], 0)
        self.assertEqual(self.cluster.command("user show", MOVED).returncode, 1)


class Work(DomainCase):
    def test_an_admin_runs_its_domain_from_the_command_line(self):
        self.begin(databases=2, archive=f"file://{self.folder}/archive")
        token, cyd, renamed = self.token("admin"), f"cyd@{OWN}", f"cynthia@{OWN}"

        def run(verb, *arguments):
            done = self.as_holder(token, verb, *arguments)
            self.assertEqual(done.returncode, 0, f"{verb}: {done.stderr}")
            self.assertNotIn(SECRET, done.stdout + done.stderr)
            return done.stdout

        (self.folder / "users").write_text("dot:{PLAIN}a password\n")
        (self.folder / "aliases").write_text(f"sales@{OWN} {ANN}\n")
        self.order("alias add", RIVALS_ALIAS, RIVAL)
        run("user add", cyd, "--password", PASSWORD)
        run("user import", self.folder / "users", "--domain", OWN)
        run("user rename", cyd, renamed)
        run("alias add", f"info@{OWN}", renamed)
        run("alias import", self.folder / "aliases")
        self.assertCountEqual(run("user list").split(), [ANN, renamed, f"dot@{OWN}"])
        self.assertCountEqual(run("alias list").splitlines(), [f"info@{OWN}\t{renamed}", f"sales@{OWN}\t{ANN}"])

        self.node.lmtp().deliver(f"info@{OWN}", mail.message("one"))
        self.node.admin("POST", "/v1/archive/flush")
        then, session = moment(), self.node.imap(renamed)
        for command in ("SELECT INBOX", r"STORE 1 +FLAGS (\Deleted)", "EXPUNGE"):
            session.ok(command)
        self.assertIn(" imap ", run("user sessions", renamed))
        for verb in ("kick", "suspend", "script off", "resume", "show"):
            run(f"user {verb}", renamed)
        run("user passwd", renamed, "--password", "another")
        run("user restore", renamed, "--at", then)
        run("user export", renamed, self.folder / "Maildir")
        self.assertEqual(self.node.imap(renamed, "another").status("INBOX")["MESSAGES"], 1)
        moved_in = self.as_holder(token, "migrate", ANN, "--from", maildir(self.folder / "source", 7, "old"))
        self.assertEqual((moved_in.returncode, self.node.imap(ANN).status("INBOX")["MESSAGES"]), (1, 0))
        # The command has failed at an earlier route, so this sends a migration's own call: subscribe to `x`.
        with contextlib.closing(http.client.HTTPConnection(self.node.entry["admin"])) as raw:
            raw.request("POST", f"/v1/users/{ANN}/transfer", b"\x01\x0a\x01x\x00", {"Authorization": f"Bearer {token}"})
            self.assertIn(b"cannot migrate", raw.getresponse().read())
        run("user delete", f"dot@{OWN}")
        self.assertRegex(self.order("token list"), f"own-admin +admin .* {OWN}")

        # Not even a search for the operator's events tells that there are any.
        self.order("hold place", renamed)
        self.assertNotIn("operator", seen := run("user history", renamed))
        self.assertRegex(seen, "(?s)own-admin.*expunge.*delivery")
        page = json.loads(run("user history", renamed, "--contains", "hold", "--limit", 1, "--json"))
        self.assertEqual((page["events"], page["more"]), ([], False))
        self.assertEqual(history(self.node, renamed, contains="kick")["events"][0]["token_domain"], OWN)

    def test_long_lists_come_in_pages_whose_cursors_show_no_other_domain(self):
        self.begin(databases=3)
        token, aliases = self.token("helpdesk"), [f"a{it}@{OWN}" for it in range(1100)]
        lines = [f"{it} {ANN}\na{n}@rival.test {RIVAL}\n" for n, it in enumerate(aliases)]
        (self.folder / "aliases").write_text("".join(lines) + f"{BRIDGE} {RIVAL}\n")
        self.order("alias import", self.folder / "aliases")
        self.order("user add", "came@rival.test", "--password", PASSWORD)
        self.order("user rename", "came@rival.test", f"came@{OWN}")

        def pages(path):
            found, after = [], ""
            while after is not None:
                code, answer = self.node.http("GET", path + after, f"Bearer {token}")
                self.assertEqual((code, SECRET.encode() in answer), (200, False), answer[-200:])
                found.append(json.loads(answer))
                after = found[-1]["next"] and f"&after={found[-1]['next']}"
            return found

        listed = pages("/v1/aliases?")
        self.assertEqual(len(listed), 2)
        self.assertCountEqual([it["alias"] for page in listed for it in page["aliases"]], aliases)
        self.assertCountEqual([it for page in pages("/v1/users?limit=1") for it in page["users"]], [ANN, f"came@{OWN}"])

    def test_a_domain_has_one_spelling(self):
        self.begin(databases=1)
        for bad in ("", "a@b.test", "*.test", "a b.test", "own.test."):
            done = self.cluster.command("token add", "bad", "--role", "admin", "--domain", bad)
            self.assertEqual(done.returncode, 1, bad)
        token = self.order("token add", "books", "--role", "admin", "--domain", "xn--bcher-kva.test").strip()
        self.assertEqual(self.as_holder(token, "user add", "ann@BÜCHER.test", "--password", PASSWORD).returncode, 0)
        self.assertEqual(self.as_holder(token, "user list").stdout, "ann@bücher.test\n")


class Staff(DomainCase):
    def test_neither_a_kick_nor_the_history_tells_of_their_work(self):
        self.begin(databases=1)
        restart(self.node, f'[auth]\nmaster_users = ["{RIVAL}"]')
        self.cluster.wait_healthy()
        token, sessions = self.token("helpdesk"), [self.node.imap(it) for it in (ANN, f"{ANN}*{RIVAL}")]
        self.assertIn("ended 1 session ", self.as_holder(token, "user kick", ANN).stdout)
        self.assertIn(b"BYE", sessions[0].line())

        self.node.lmtp().deliver(ANN, b"Message-ID: <bad@client.test>\r\n\r\n")
        done = json.loads(self.order("message withdraw", "--message-id", "bad@client.test", "--json"))
        self.order("message reinstate", done["order"])
        self.assertRegex(self.order("user history", ANN), "(?s)reinstatement.*withdrawal")
        seen = self.as_holder(token, "user history", ANN).stdout
        self.assertIn("delivery", seen)
        self.assertNotRegex(seen, "reinstatement|withdrawal")


class Console(Watching, DomainCase):
    def test_it_offers_only_the_account_page(self):
        self.begin(databases=1)
        self.open_console(self.node)
        self.browser.enter("#token", self.token("helpdesk"))
        wait_until(lambda: self.browser.run("return !document.getElementById('account-page').hidden"), "the page")
        self.assertEqual(self.browser.run("return [...document.links].filter((it) => !it.hidden).length"), 1)
        self.browser.enter("#address", ANN)
        self.see("#user", "active")
        self.browser.run("document.getElementById('address').value = ''")
        self.browser.enter("#address", RIVAL)
        self.see("#user", f"only the accounts of {OWN}")


class AmidAnUpgrade(Steps, DomainCase):
    uses_etcd = True

    def test_none_is_made_while_a_node_may_not_know_its_limit(self):
        self.start_older(databases=1, users=1)
        self.node, *old = self.cluster.nodes
        self.replace([self.node], CANDOR)
        request = {"name": "early", "role": "admin", "domain": OWN}
        codes = [it.http("POST", "/v1/tokens", f"Bearer {it.token}", request)[0] for it in (self.node, old[0])]
        # The last release does not know the field. Its stand-in has this source, and refuses for the level.
        expected = [409, 400 if IS_OLDER_A_RELEASE else 409]
        self.assertEqual((codes, self.node.admin("GET", "/v1/tokens")), (expected, {"tokens": []}))
        self.replace(old, CANDOR)
        self.finish()
        self.assertEqual(self.as_holder(self.token("admin"), "user add", ANN, "--password", PASSWORD).returncode, 0)
        # The older release refuses a role that it does not know, and would ignore a field.
        saved = self.node.data / "members"
        wait_until(lambda: f'"role":"admin@{OWN}"' in saved.read_text(), "the token to be saved with such a role")

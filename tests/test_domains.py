"""A domain's totals and limits, finding accounts by a part of their names, and the export for billing."""

import json
from concurrent.futures import ThreadPoolExecutor

from harness import mail
from harness.accounts import AccountSteps
from harness.archive import ArchiveCase, moment
from harness.case import ClusterCase
from harness.cluster import PASSWORD, address
from harness.system import wait_until
from test_console import Watching

DOMAIN = "acme.test"
ANN, BOB, CYD = (f"{it}@{DOMAIN}" for it in ("ann", "bob", "cyd"))
HASH = "{SSHA256}" + "A" * 48


class Domains(AccountSteps):
    def show(self, domain=DOMAIN):
        return json.loads(self.order("domain show", domain, "--json"))

    def usage(self, *options):
        return {it.pop("address"): it for it in map(json.loads, self.order("user usage", *options).splitlines())}

    def add(self, user, quota=None, node=None):
        node = node or self.cluster.living()
        body = {"address": user, "password_hash": HASH, "quota_bytes": quota}
        return node.http("POST", "/v1/users", f"Bearer {node.token}", body)[0]


class Totals(Domains, ClusterCase):
    def test_totals_lists_and_the_export_follow_renames_deletions_a_growth_and_a_failover(self):
        self.start(databases=2, users=3000).wait_healthy()
        for user, quota in ((ANN, 5000), (BOB, 7000), (CYD, None), (f"dot@sub.{DOMAIN}", None)):
            self.assertEqual(self.add(user, quota), 201)
        self.assertEqual(self.show()["accounts"], 3)
        self.order("alias add", f"desk@{DOMAIN}", ANN)
        self.order("user rename", address(7), lee := f"lee@{DOMAIN}")
        self.order("user rename", CYD, "cyd@other.test")
        self.order("user suspend", BOB)
        for user in (ANN, ANN, lee, address(8)):
            self.send(user, "one")
        node = self.cluster.living()
        sizes = {it: node.admin("GET", f"/v1/users/{it}")["bytes"] for it in (ANN, lee)}
        totals = {"domain": DOMAIN, "accounts": 3, "suspended_accounts": 1, "accounts_without_quota": 1}
        totals |= {"quota_bytes": 12000, "messages": 3, "bytes": sum(sizes.values())}
        totals["limits"] = {"max_accounts": None, "max_quota_bytes": None}

        def check():
            self.assertEqual(self.show(DOMAIN.upper()), totals)
            everyone = self.order("user list").split()
            for text in ("R29", "@acme.", "user7@", "e@A", "%", "_"):
                found = self.order("user find", text).split()
                self.assertEqual(found, [it for it in everyone if text.lower() in it], text)
            for domain in (DOMAIN, "example.test"):
                found = self.order("user list", "--domain", domain).split()
                self.assertEqual(found, [it for it in everyone if it.endswith(f"@{domain}")])
            self.assertEqual(sorted(self.usage()), sorted(everyone))
            usage = self.usage("--domain", DOMAIN)
            self.assertEqual(usage[ANN], {"messages": 2, "bytes": sizes[ANN], "quota_bytes": 5000, "suspended": False})
            self.assertEqual((len(usage), usage[BOB]["suspended"], usage[lee]["bytes"]), (3, True, sizes[lee]))

        check()
        paged, after = [], ""
        while (page := node.admin("GET", f"/v1/users?domain={DOMAIN}&limit=1{after}"))["next"]:
            self.assertTrue(page["next"].endswith(f"@{DOMAIN}"), page)
            paged, after = paged + page["users"], f"&after={page['next']}"
        self.assertEqual(sorted(paged), [ANN, BOB, lee])
        with ThreadPoolExecutor() as pool:
            growth = pool.submit(self.cluster.command, "database grow", "--to", 3, seconds=600)
            while not growth.done():
                done = self.cluster.command("domain show", "example.test", "--json")
                self.assertTrue(done.returncode or json.loads(done.stdout)["accounts"] == 2999, done)
            self.assertEqual(growth.result().returncode, 0)
        self.cluster.wait_healthy()
        self.cluster.node(self.cluster.databases()[0]["active"]).kill()
        wait_until(lambda: self.cluster.command("domain show", DOMAIN).returncode == 0, "the failover")
        check()
        self.assertEqual(self.show("unused.test")["accounts"], 0)

    def test_without_a_database_nothing_passes_for_whole(self):
        self.start(nodes=6, databases=6, users=60).wait_healthy()
        self.order("domain limit", DOMAIN, "--accounts", 100, "--quotas", "none")
        for copy in self.cluster.databases()[0]["copies"][:2]:
            self.cluster.node(copy["node"]).kill()
        commands = [("user find", "user"), ("user usage",), ("domain show", "example.test")]
        commands += [("user list", "--domain", DOMAIN), ("user add", ANN, "--password", PASSWORD)]
        with ThreadPoolExecutor(len(commands)) as pool:
            found, usage, *refused = pool.map(lambda it: self.cluster.command(*it, seconds=120), commands)
        for done in (found, usage):
            self.assertTrue(done.returncode == 1 and "did not answer" in done.stderr, done)
            self.assertTrue(0 < len(done.stdout.splitlines()) < 60, done)
        self.assertEqual([(it.returncode, it.stdout) for it in refused], [(1, "")] * 3)


class Limits(Domains, ArchiveCase):
    uses_etcd = True

    def test_a_crowd_of_adds_on_all_nodes_gets_exactly_what_is_left(self):
        nodes = self.start(databases=4, users=0).nodes
        self.order("domain limit", DOMAIN, "--accounts", 10, "--quotas", "none")
        self.order("domain limit", "small.test", "--accounts", "none", "--quotas", "700B")

        def add(number):
            user = f"u{number}@{(DOMAIN, 'small.test')[number % 2]}"
            return wait_until(lambda: (code := self.add(user, 100, nodes[number % 3])) != 503 and code, "an answer")

        with ThreadPoolExecutor(48) as pool:
            codes = list(pool.map(add, range(48)))
        self.assertEqual(set(codes), {201, 400})
        self.assertEqual([self.show()["accounts"], self.show("small.test")["quota_bytes"]], [10, 700])

    def test_every_way_into_a_domain_is_held_to_them(self):
        self.start(databases=2, users=1).wait_healthy()
        self.assertEqual(self.add(ANN), 201)
        limit = ("domain limit", DOMAIN, "--accounts", 2, "--quotas", "10MB")
        self.assertIn("needs a quota first", self.refusal(*limit))
        self.order("user quota", ANN, "6MB")
        self.order(*limit)
        add_bob = ("user add", BOB, "--password", PASSWORD)
        self.assertIn("each account needs one", self.refusal(*add_bob))
        self.assertIn("may add up to", self.refusal(*add_bob, "--quota", "5MB"))
        self.assertIn("each account needs one", self.refusal("user quota", ANN, "none"))
        lines = self.folder / "passwd"
        lines.write_text("".join(f"{it}:{HASH}::::::userdb_quota_rule=*:bytes=1M\n" for it in (BOB, CYD)))
        self.assertIn("may have 2 accounts", self.refusal("user import", lines))
        self.assertEqual(self.show()["accounts"], 1)

        self.order(*add_bob, "--quota", "4MB")
        self.assertIn("exists already", self.refusal(*add_bob, "--quota", "4MB"))
        self.assertIn("may add up to", self.refusal("user quota", BOB, "5MB"))
        self.order("user quota", address(0), "1MB")
        self.assertIn("may have 2 accounts", self.refusal("user rename", address(0), CYD))
        self.order("user rename", ANN, f"anna@{DOMAIN}")
        self.cluster.living().lmtp().deliver(BOB, mail.message("one"))
        before = moment()
        self.order("user delete", BOB)
        self.order("user rename", address(0), CYD)
        self.flush()
        self.assertIn("may have 2 accounts", self.refusal("user restore", BOB, "--at", before))

        self.order("domain limit", DOMAIN, "--accounts", 1, "--quotas", "1MB")
        self.order("user quota", f"anna@{DOMAIN}", "5MB")
        self.assertIn("accounts: 2 of 1", self.order("domain show", DOMAIN))
        self.order("domain limit", DOMAIN, "--accounts", "none", "--quotas", "none")
        self.order("user restore", BOB, "--at", before)

        self.order("domain limit", DOMAIN, "--accounts", 3, "--quotas", "none")
        self.etcd.kill()
        node = self.cluster.nodes[1]
        node.kill()
        node.start()
        self.assertEqual([self.add(f"late@{DOMAIN}", node=it) for it in self.cluster.nodes], [503] * 3)


class Console(Domains, Watching, ClusterCase):
    def test_a_part_of_an_address_leads_to_the_account(self):
        self.start(databases=2, users=3).wait_healthy()
        self.assertEqual(self.add("o'hara&@acme.test"), 201)
        self.open_console(node := self.cluster.nodes[0])
        self.browser.enter("#token", node.token)
        self.browser.click("[href='#account']")
        self.browser.enter("#address", "HARA&")
        self.see("#matches", "o'hara&@acme.test")
        self.browser.click("#matches button")
        self.see("#user", "active")
        self.browser.enter("#address", "2@exam")
        self.see("#matches", address(2))

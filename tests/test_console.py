"""The web console, in a real browser. Each test leaves screenshots in its folder."""

from harness import mail
from harness.browser import Browser
from harness.case import ClusterCase
from harness.cluster import address
from harness.disk import Pages
from harness.lying import LyingCase
from harness.system import wait_until

MARKUP = "<img src=x onerror=document.title=1>"


class Watching:
    def open_console(self, node):
        self.browser = Browser(self)
        self.browser.open(f"http://{node.entry['admin']}/console")
        self.addCleanup(lambda: self.assertEqual(self.browser.errors(), []))

    def see(self, selector, words):
        def missing():
            return f"{words!r} in {selector}: {self.browser.text('body')}"

        wait_until(lambda: words in self.browser.text(selector), missing, 120, pause=0.2)


class Console(Watching, ClusterCase):
    def test_the_fleet_shows_only_with_a_token_and_follows_a_death(self):
        cluster = self.start(nodes=6, racks=3, databases=4, users=1)
        cluster.wait_healthy()
        node, victim = cluster.nodes[1], cluster.nodes[4]
        self.open_console(node)
        self.browser.enter("#token", "wrong")
        self.see("#refusal", "does not take that token")
        self.assertEqual(self.browser.text("#facts"), "")

        self.browser.enter("#token", node.token)
        self.see("#facts", "4 of 4 online")
        racks = "return [...document.querySelectorAll('.rack')].map(it => [...it.querySelectorAll('strong')]"
        self.assertEqual(self.browser.run(racks + ".map(id => +id.innerText))"), [[1, 2], [3, 4], [5, 6]])
        node.lmtp().deliver(address(0), mail.message("timed", 500))
        self.see("#waits", "delivery")

        victim.kill()
        self.see(f"[data-node='{victim.id}']", "down")
        self.browser.click(f"[data-node='{node.id}']")
        self.see("#node", "in-use")
        self.browser.save_screenshot("fleet")
        self.browser.run("document.getElementById('problems').style.maxHeight = '1px'")
        self.see("#problems-note", "Scroll it for the rest")
        node.kill()
        self.see("#verdict", "Out of date")

    def test_a_history_shows_who_expunged_and_keeps_markup_as_text(self):
        first, second, third = self.start(users=1).nodes
        first.lmtp().deliver(address(0), mail.message("gone", 500))
        session = second.imap(address(0))
        for command in (f'ID ("name" "{MARKUP}")', f'CREATE "{MARKUP}"', "SELECT INBOX", r"STORE 1 +FLAGS \Deleted"):
            session.ok(command)
        session.ok("EXPUNGE")
        wait_until(lambda: "expunge" in self.cluster.command("user history", address(0), "--json").stdout, "the event")

        self.open_console(third)
        self.browser.enter("#token", third.token)
        self.browser.click("[href='#account']")
        self.browser.enter("#address", address(0))
        self.see("#user", "active")
        for words in ("delivery", "expunge", "127.0.0.1", f"folder {MARKUP}"):
            self.see("#history", words)
        self.assertEqual(self.browser.run("return document.images.length"), 0)
        self.browser.save_screenshot("account")

        self.browser.enter("#address", "nobody@example.test")
        self.see("#history", "No events")
        self.browser.click("#sign-out")
        self.see("#sign-in", "Token")
        self.assertEqual(self.browser.run("return sessionStorage.length"), 0)


class Honesty(Watching, ClusterCase):
    def test_the_next_token_sees_nothing_of_a_revoked_one(self):
        self.start(databases=1, users=1).wait_healthy()
        node = self.cluster.nodes[0]
        tokens = [node.admin("POST", "/v1/tokens", {"name": it, "role": it}) for it in ("helpdesk", "read-only")]
        self.open_console(node)
        self.browser.enter("#token", f"“{tokens[0]['token']}”")
        self.see("#refusal", "quotes")
        self.browser.enter("#token", tokens[0]["token"])
        self.browser.click("[href='#account']")
        self.browser.enter("#address", address(0))
        self.see("#user", address(0))
        self.browser.click("[href='#fleet']")
        node.admin("DELETE", "/v1/tokens/helpdesk")
        self.see("#refusal", "does not take that token")
        left = self.browser.run("return document.body.textContent + document.getElementById('address').value")
        self.assertFalse(address(0) in left or "online" in left, left)

    def test_it_shows_holds_and_aliases_and_no_verdict_that_it_cannot_renew(self):
        self.start(databases=1, users=1).wait_healthy()
        node = self.cluster.nodes[0]
        node.admin("PUT", f"/v1/users/{address(0)}/hold")
        node.admin("PUT", "/v1/aliases/sales@example.test", {"account": address(0)})
        wait_until(lambda: node.admin("GET", f"/v1/users/{address(0)}/history?contains=LEGAL")["events"], "the event")
        self.open_console(node)
        self.browser.open(f"http://{node.entry['admin']}/console/")
        self.browser.enter("#token", node.token)
        self.see("#verdict", "Mail flows")
        self.browser.click("[href='#account']")
        for typed, place, words in [
            (address(0), "#restrictions", "legal hold"),
            ("sales@example.test", "#restrictions", address(0)),
            ("..", "#user", "name@domain"),
        ]:
            self.browser.enter("#address", typed)
            self.see(place, words)
        self.assertEqual(self.browser.run("return document.title"), "Candor")
        self.browser.click("[href='#fleet']")
        self.cluster.nodes[2].kill()
        self.see("#facts", "on the nodes that answer")


class LyingDisks(Watching, LyingCase):
    def test_a_storm_shows_on_its_node_until_it_is_repaired(self):
        liar, watcher = self.cluster.nodes[1:]
        self.open_console(watcher)
        self.browser.enter("#token", watcher.token)
        self.see("#facts", "0 to repair, 0 repaired")

        users = [self.load.new_user(id) for id in self.load.users for _ in range(4)]
        liar.fault("start-cache-fault", files=["pages"])
        self.load.fill(users, 10, 200_000)
        self.cluster.checkpoint()
        # It loses its patches too, so that the storm lasts until it has been seen.
        liar.fault("rates", rates={"drop": 1}, files=["pages"])
        liar.fault("lose-cache")
        liar.fault("drop-page-cache")
        liar.set_repair(scrub_mib_per_second=64, scrub_every_seconds=1)
        liar.await_faults()

        def is_marked():
            return self.browser.text(f"[data-node='{liar.id}']").split()[-1] in ("repairing", "lying")

        wait_until(is_marked, lambda: f"the storm: {self.browser.text('body')}", 120, pause=0.2)
        self.see("#problems", f"node {liar.id}")
        self.browser.save_screenshot("storm")

        liar.fault("clear")
        self.await_clean_ledger(liar)
        self.see("#facts", "\n0 to repair")
        self.browser.click("[href='#incidents']")
        self.see("#incident-list", "from ")
        self.browser.save_screenshot("faults")
        # One disk has only its share of the list, and its other faults are on pages of their own.
        rows = "return [...document.querySelectorAll('#incident-list td:nth-child(3)')].map(it => it.innerText)"
        self.assertEqual(self.browser.run(rows).count(liar.entry["data_dir"]), 20)
        self.browser.enter("#fault-node", str(liar.id))
        wait_until(lambda: self.browser.run(rows) == [liar.entry["data_dir"]] * 100, "the liar's first page")
        first_page = self.browser.text("#incident-list")
        self.browser.click("#older")
        wait_until(lambda: self.browser.text("#incident-list") != first_page, "the next page")
        self.see("#incident-list", "This is page 2")
        self.browser.click("[href='#fleet']")
        self.see("#facts", "online")
        self.browser.click("[href='#incidents']")
        wait_until(lambda: "page 2." not in self.browser.text("#incident-list"), "the first page again")
        self.see("#incident-list", "The list goes on")
        self.check_history()

    def test_a_quarantine_names_its_mailbox_until_it_lifts(self):
        lost = self.write_mail(0).of_a_body()
        self.wrap_log(0)
        self.open_console(self.cluster.nodes[0])
        self.browser.enter("#token", self.cluster.nodes[0].token)
        self.see("#facts", "3 of 3 online")
        self.assertEqual(self.browser.text("#quarantine"), "")

        self.load.excuse(*self.cluster.nodes, user=lost.user)
        lost.lose_on(*reversed(self.roles(0)))
        self.assertFalse(self.load.read_mailbox(lost.user))
        self.see("#quarantine", lost.user)
        self.assertEqual(self.browser.run("return document.title"), "Candor: critical")
        self.browser.save_screenshot("quarantine")

        Pages(self.roles(0)[0], 0).put(lost.new)
        wait_until(lambda: not self.browser.text("#quarantine"), "the quarantine to leave the page", 120, pause=0.2)

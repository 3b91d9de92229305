"""What the console's pages keep, forget and find, in a real browser with its back/forward cache on."""

from pathlib import Path

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.system import wait_until
from test_console import Watching

USER = address(0)


class Pages(Watching, ClusterCase):
    def sign_in(self, page, token=None):
        self.open_console(self.node)
        self.browser.enter("#token", token or self.node.token)
        self.browser.click(f"[href='#{page}']")

    def setUp(self):
        super().setUp()
        self.start(databases=1, users=1).wait_healthy()
        self.node = self.cluster.nodes[0]
        self.console = f"http://{self.node.entry['admin']}/console"

    def everything(self):
        return self.browser.run("return document.body.textContent + document.getElementById('address').value")

    def test_back_does_not_undo_sign_out(self):
        self.sign_in("account")
        self.browser.enter("#address", USER)
        self.see("#user", "active")
        self.browser.run("window.isKept = true")
        self.browser.open(f"http://{self.cluster.nodes[1].entry['admin']}/healthz")
        self.browser.open(self.console)
        self.browser.click("#sign-out")
        self.browser.run("history.go(-2)")
        wait_until(lambda: self.browser.run("return window.isKept"), "the page to come from the cache", 20)
        self.assertNotIn(USER, self.everything())
        self.see("#sign-in", "Token")

    def test_the_account_page_notices_a_wrong_and_a_revoked_token(self):
        token = self.node.admin("POST", "/v1/tokens", {"name": "desk", "role": "helpdesk"})["token"]
        self.open_console(self.node)
        self.browser.open(f"{self.console}#account")
        self.browser.enter("#token", "wrong")
        self.see("#refusal", "does not take that token")
        self.browser.enter("#token", token)
        self.browser.enter("#address", USER)
        self.see("#user", "active")
        self.node.admin("DELETE", "/v1/tokens/desk")
        self.see("#refusal", "does not take that token")
        self.assertNotIn(USER, self.everything())

    def test_a_message_id_finds_what_became_of_the_message(self):
        for name in ("other", "sought", "kept"):
            self.node.lmtp().deliver(USER, f"Message-ID: <{name}@example.test>\r\n\r\nx\r\n".encode())
        session = self.node.imap(USER)
        for command in ("CREATE Work", "SELECT INBOX", "MOVE 1:2 Work", "APPEND INBOX", "SELECT Work"):
            session.ok(command, mail.message("large", 5000) if command == "APPEND INBOX" else None)
        for _ in range(2):
            session.ok(r"STORE 1 +FLAGS \Deleted")
            session.ok("EXPUNGE")
        history = f"/v1/users/{USER}/history?event=expunge"
        wait_until(lambda: len(self.node.admin("GET", history)["events"]) == 2, "the events")
        self.node.admin("PUT", f"/v1/users/{USER}/quota", {"quota_bytes": 1000})

        self.sign_in("account")
        self.browser.call("POST", "/window/rect", width=400, height=800)
        # The page is left while the answers are on their way.
        self.browser.run("""document.getElementById('address').value = arguments[0];
            document.getElementById('contains').value = 'SOUGHT@';
            document.getElementById('look-up').requestSubmit();
            location.hash = '#fleet'""", USER)
        self.see("#facts", "online")
        self.browser.click("[href='#account']")
        self.see("#user", "active")
        self.see("#restrictions", "quota")
        self.see("#history", "expunge")
        kinds = "return [...document.querySelectorAll('#history td:nth-child(2)')].map(it => it.innerText)"
        self.assertEqual(self.browser.run(kinds), ["expunge", "mark_deleted", "move", "delivery"])
        self.assertTrue(self.browser.run("return document.documentElement.scrollWidth <= innerWidth"))
        self.browser.save_screenshot("phone")
        self.browser.enter("#contains", "no such words")
        self.see("#history", "No event matches")

    def test_the_faults_say_that_their_record_is_garbled_and_fade_when_the_node_hangs(self):
        folder = Path(self.node.entry["data_dir"]) / "incidents"
        folder.mkdir(exist_ok=True)
        (folder / "00000001.jsonl").write_text("not a record\n")
        self.sign_in("incidents")
        self.see("#incident-list", "garbled 1 lines")
        self.assertNotIn("No faults", self.browser.text("#incident-list"))
        self.node.pause()
        wait_until(lambda: "Out of date" in self.browser.text("#silence"), "the page to fade", 10)
        self.node.resume()

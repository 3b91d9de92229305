"""The console tells who expunged a message, or else says where it is in doubt."""

from harness.archive import ArchiveCase, moment
from harness.case import ClusterCase
from harness.cluster import address
from harness.system import wait_until
from test_console import Watching

USER = address(0)
DELETE = r"UID STORE {} +FLAGS.SILENT (\Deleted)"
ROWS = """return [...document.querySelectorAll('#history tr:has(td)')].map(row => {
    const app = [...row.querySelectorAll('.detail')].find(it => it.innerText.startsWith('app '));
    return [row.cells[1].innerText, app?.lastChild.innerText, Boolean(row.querySelector('.attention'))];
})"""


class Following(Watching):
    def begin(self):
        self.start(databases=1, users=1).wait_healthy()
        self.node = self.cluster.nodes[0]
        self.lmtp = self.node.lmtp()

    def post(self, name):
        self.lmtp.deliver(USER, f"Message-ID: <{name}@example.test>\r\n\r\nx\r\n".encode())

    def app(self, name, *commands):
        session = self.node.imap(USER)
        for command in (f'ID ("name" "{name}")', *commands):
            session.ok(command)
        return session

    def sign_in(self):
        self.open_console(self.node)
        self.browser.enter("#token", self.node.token)
        self.browser.click("[href='#account']")
        self.browser.enter("#address", USER)

    def trail(self, name, kinds=("expunge",)):
        """The events of those kinds, oldest first. Each has its app, and whether it is in doubt."""
        self.browser.enter("#contains", f"<{name}@")
        self.see("#history", f"<{name}@")
        return [tuple(it) for it in reversed(self.browser.run(ROWS)) if it[0] in kinds]


class Trails(Following, ClusterCase):
    def setUp(self):
        super().setUp()
        self.begin()

    def test_neither_a_cut_set_nor_many_later_expunges_mislead_it(self):
        for name in ("odd", "even"):
            self.post(name)
        session = self.app("first", "SELECT INBOX", *["COPY 1:* INBOX"] * 10)
        for name in ("late-odd", "late-even"):
            self.post(name)
        for command in (DELETE.format(",".join(map(str, range(1, 2051, 2)))), "EXPUNGE"):
            session.ok(command)
        self.app("second", "SELECT INBOX", DELETE.format(2050), "EXPUNGE")
        session = self.app("third", "CREATE Other", "SELECT Other")
        for _ in range(1010):
            session.ok(r"APPEND Other (\Deleted)", b"\r\n")
            session.ok("EXPUNGE")
        self.sign_in()
        self.assertEqual(self.trail("odd"), [("expunge", "first", False)])
        self.assertEqual(self.trail("late-odd"), [("expunge", "first", True)])
        self.assertEqual(self.trail("late-even"), [("expunge", "second", False)])

    def test_it_tells_a_renamed_folder_from_the_next_of_that_name(self):
        for name in ("kept", "other", "stale"):
            self.post(name)
        self.app("filer", "CREATE Work", "SELECT INBOX", "UID MOVE 1,3 Work")
        early = self.app("early", "SELECT Work")
        self.app("filer", "CREATE New", "RENAME Work Old", "RENAME New Work", "SELECT INBOX", "UID MOVE 2 Work")
        self.sign_in()
        self.app("late", "SELECT Work", DELETE.format(1), "EXPUNGE")
        for command in (DELETE.format(2), "EXPUNGE"):
            early.ok(command)
        self.assertEqual(self.trail("kept"), [])
        self.assertEqual(self.trail("other"), [("expunge", "late", False)])
        self.assertEqual(self.trail("stale"), [("expunge", "early", True)])

    def test_it_says_that_renaming_inbox_ends_the_trail(self):
        for name in ("gone", "kept", "next"):
            self.post(name)
        self.app("first", "SELECT INBOX", DELETE.format(1), "EXPUNGE", "RENAME INBOX Old")
        self.app("second", "SELECT Old", DELETE.format(2), "EXPUNGE")
        self.sign_in()
        self.assertEqual(self.trail("kept", ("expunge", "folder_rename")), [("folder_rename", "first", True)])

    def test_it_follows_a_reinstatement(self):
        self.post("bad")
        order = self.node.admin("POST", "/v1/messages/withdraw", {"message_id": "bad@example.test"})["order"]
        self.node.admin("POST", "/v1/messages/reinstate", {"order": order})
        self.app("owner", "SELECT INBOX", DELETE.format(2), "EXPUNGE")
        self.sign_in()
        self.assertEqual(self.trail("bad"), [("expunge", order, False), ("expunge", "owner", False)])

    def test_it_explains_what_it_cannot_find_and_warns_of_little_room(self):
        self.app("saver").ok("APPEND INBOX", b"Message-ID: <sent@example.test>\r\n\r\n" + b"x" * 900)
        self.node.admin("PUT", f"/v1/users/{USER}/quota", {"quota_bytes": 1000})
        self.sign_in()
        self.see("#restrictions", "of its quota is free")
        self.browser.enter("#contains", "<sent@")
        self.see("#history", "Only deliveries record a Message-ID")

    def test_signing_out_amid_a_look_up_is_no_refusal(self):
        self.post("sought")
        self.sign_in()
        self.browser.run("""const send = fetch;
            window.unanswered = 0;
            window.fetch = (...request) => {
                unanswered += 1;
                return send(...request).finally(() => setTimeout(() => (unanswered -= 1), 500));
            };
            document.getElementById('contains').value = '<sought@';
            document.getElementById('look-up').requestSubmit();
            document.getElementById('sign-out').click()""")
        wait_until(lambda: self.browser.run("return unanswered") == 0, "the look-up to end")
        self.assertEqual(self.browser.text("#refusal"), "")


class AfterARestore(Following, ArchiveCase):
    def test_it_says_that_the_message_may_have_come_back(self):
        self.begin()
        self.post("lost")
        before = moment()
        self.app("first", "SELECT INBOX", DELETE.format(1), "EXPUNGE")
        self.flush()
        self.cluster.command("user restore", USER, "--at", before).check_returncode()
        self.sign_in()
        self.assertEqual(self.trail("lost", ("expunge", "admin")), [("expunge", "first", False), ("admin", None, True)])

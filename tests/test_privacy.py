"""No command, name or authorisation id gets one user at another's mail."""

import base64
import contextlib
import re

from harness import mail
from harness.case import ClusterCase

ANN, ANN_PASSWORD = "ann@example.test", "anns-own"
EVE, EVE_PASSWORD = "eve@example.test", "eves-own"
SECRET = re.compile(rb"confidential|Hidden", re.IGNORECASE)
PREFIXES = [
    form.format(name)
    for name in (ANN, "ann")
    for form in ("{}/", "../{}/", "../../{}/", "/{}/", "~{}/", "user/{}/", "user.{}.", "shared/{}/")
    + ("#user/{}/", "Other Users/{}/", "INBOX/../../{}/", "&AC4ALg-/{}/", "{}:", "\0{}\0")
] + ["", "/", "../", "*/", "%/", "\0"]
LOOKING_AROUND = ('LIST "" *', "SELECT INBOX", "FETCH 1:* BODY[]")
COMMANDS = """
SELECT {0}; UID FETCH 1:* BODY[]; EXAMINE {0}; UID FETCH 1:* BODY[]; STATUS {0} (MESSAGES);
GETQUOTAROOT {0}; GETQUOTA {0}; SETQUOTA {0} (STORAGE 1); SELECT INBOX; COPY 1 {0};
APPEND {0} {1}; RENAME {0} Loot; SELECT Loot; UID FETCH 1:* BODY[]; SELECT INBOX; DELETE Loot;
SUBSCRIBE {0}; UNSUBSCRIBE {0}; DELETE {0}
"""


def literal(text):
    return f"{{{len(text.encode())}+}}\r\n{text}"


def plain(*parts):
    return "AUTHENTICATE PLAIN " + base64.b64encode("\0".join(parts).encode()).decode()


class Privacy(ClusterCase):
    """All accounts are in one database, where their records lie side by side."""

    def setUp(self):
        super().setUp()
        self.nodes = self.start(databases=1, users=1).nodes
        self.add(EVE, EVE_PASSWORD)
        self.add_with_secrets(ANN, ANN_PASSWORD)
        self.nodes[0].lmtp().deliver(EVE, mail.message("her own"))

    def user(self, verb, *arguments):
        result = self.cluster.command(f"user {verb}", *arguments)
        self.assertEqual(result.returncode, 0, result.stderr)

    def add(self, user, password):
        self.user("add", user, "--password", password, "--quota", "77MB")

    def add_with_secrets(self, user, password):
        self.add(user, password)
        session = self.nodes[0].imap(user, password)
        for command in ("CREATE Private", "CREATE Hidden", "SUBSCRIBE Hidden"):
            session.ok(command)
        for folder in ("INBOX", "Private") * 3:
            session.ok(f"APPEND {folder} (confidential)", mail.message("confidential", 100_000))

    def all_of_ann(self):
        session = self.nodes[0].imap(ANN, ANN_PASSWORD)
        commands = ['LIST "" *', 'LSUB "" *', "GETQUOTAROOT INBOX"]
        for folder in ("INBOX", "Private"):
            commands += [f"EXAMINE {folder}", "FETCH 1:* (UID FLAGS BODY.PEEK[])"]
        lines = [line for command in commands for line in session.ok(command).untagged]
        self.assertTrue(any(map(SECRET.search, lines)))
        return lines

    def assert_tells_nothing(self, session, *commands):
        for command in commands:
            with contextlib.suppress(ConnectionError):
                for line in session.run(command).untagged:
                    self.assertIsNone(SECRET.search(line), f"{command!r}: {line[:200]}")

    def test_no_name_or_number_reaches_another_account(self):
        before = self.all_of_ann()
        for prefix in PREFIXES:
            session = self.nodes[1].imap(EVE, EVE_PASSWORD)
            for folder in ("INBOX", "Private"):
                if prefix + folder != "INBOX":
                    commands = COMMANDS.format(literal(prefix + folder), literal("Subject: x\r\n\r\nx"))
                    self.assert_tells_nothing(session, *map(str.strip, commands.split(";")))
            for verb in ("LIST", "LSUB", "LIST (SUBSCRIBED RECURSIVEMATCH)"):
                patterns = (f"{literal(prefix)} *", f'"" {literal(prefix + "*")}')
                self.assert_tells_nothing(session, *(f"{verb} {pattern}" for pattern in patterns))
        session = self.nodes[1].imap(EVE, EVE_PASSWORD)
        session.ok("SELECT INBOX")
        self.assertEqual(session.ok("SEARCH TEXT confidential").parsed("SEARCH"), [["SEARCH"]])
        numbers = ("1:4294967295", "4294967295", "4294967296:4294967299", "$")
        self.assert_tells_nothing(session, *(f"UID FETCH {uids} (FLAGS BODY[])" for uids in numbers))
        self.assertNotEqual(session.run('SETQUOTA "" (STORAGE 999999999)').status, "OK")
        self.assertTrue(self.all_of_ann() == before, "Ann's account has changed")

    def test_no_login_with_one_s_own_password_opens_another_account(self):
        names = [ANN, ANN.upper(), f"{ANN}*{EVE}", f"{EVE}*{ANN}", f"{ANN}\0{EVE}", f"{EVE}\0{ANN}"]
        names += ["ann+eve@example.test", "eve+ann@example.test", f"{EVE}\r\n{ANN}"]
        attempts = [f"LOGIN {literal(name)} {EVE_PASSWORD}" for name in names]
        attempts += [plain(ANN, EVE, EVE_PASSWORD), plain(EVE, ANN, EVE_PASSWORD)]
        attempts += [plain(ANN, "", ""), plain(ANN, "", EVE, EVE_PASSWORD), plain("", ANN, "")]
        # Both have just logged in, so a cache knows them. It must not confuse near misses.
        near = ("", ANN_PASSWORD[:-1], ANN_PASSWORD + "\0", ANN_PASSWORD + "x", ANN_PASSWORD.upper())
        attempts += [f"LOGIN {ANN} {literal(password)}" for password in near]
        attempts += [f"LOGIN {ANN}{ANN_PASSWORD[0]} {ANN_PASSWORD[1:]}"]
        for number, attempt in enumerate(attempts):
            node = self.nodes[number % 3]
            node.imap(ANN, ANN_PASSWORD)
            self.assert_tells_nothing(node.imap(), attempt, *LOOKING_AROUND)
        self.assertEqual(self.nodes[0].imap().run(plain(ANN, EVE, EVE_PASSWORD)).status, "NO")

        session = self.nodes[0].imap()
        session.ok(plain(EVE, EVE, EVE_PASSWORD))
        again = (f"LOGIN {ANN} {EVE_PASSWORD}", plain(ANN, EVE, EVE_PASSWORD), "UNAUTHENTICATE")
        self.assert_tells_nothing(session, *again, *LOOKING_AROUND)

    def test_old_password_stops_working_on_every_node_at_once(self):
        for node in self.nodes:
            node.imap(ANN, ANN_PASSWORD)
        self.user("passwd", ANN, "--password", "changed")
        for node in self.nodes:
            self.assertEqual(node.imap().run(f"LOGIN {ANN} {ANN_PASSWORD}").status, "NO")

    def test_sessions_of_a_deleted_account_see_nothing_of_its_successors(self):
        sessions = [node.imap(EVE, EVE_PASSWORD) for node in self.nodes for _ in range(2)]
        for session in sessions[::2]:
            session.ok("SELECT INBOX")
        self.user("delete", EVE)
        for user in ("new@example.test", EVE):
            self.add_with_secrets(user, "another")
        for session in sessions:
            commands = ("UID FETCH 1:* BODY[]", "NOOP", *LOOKING_AROUND)
            self.assert_tells_nothing(session, *commands, "DELETE Private")
        for node in self.nodes:
            self.assertEqual(node.imap().run(f"LOGIN {EVE} {EVE_PASSWORD}").status, "NO")
            self.assertEqual(len(node.imap(EVE, "another").bodies("Private")), 3)

    def test_pages_that_go_to_another_user_do_not_show_in_a_fetch_under_way(self):
        message = mail.message("her own", 30_000_000)
        self.nodes[0].lmtp().deliver(EVE, message)
        readers = [node.imap(EVE, EVE_PASSWORD) for node in self.nodes]
        for reader in readers:
            reader.ok("SELECT INBOX")
            reader.socket.sendall(b"x FETCH 2 BODY.PEEK[]\r\nx LOGOUT\r\n")
            self.assertIn(b"* 2 FETCH", reader.input.readline())
        session = self.nodes[0].imap(EVE, EVE_PASSWORD)
        for command in ("SELECT INBOX", r"STORE 2 +FLAGS (\Deleted)", "EXPUNGE"):
            session.ok(command)
        for _ in range(6):
            self.nodes[0].lmtp().deliver(ANN, mail.message("confidential", 8_400_000))
            self.cluster.checkpoint()
        for reader in readers:
            # The connection may break off, but what does come is hers.
            received = mail.without_trace(reader.input.read())
            self.assertTrue(message.startswith(received[: len(message)]), "other bytes came")

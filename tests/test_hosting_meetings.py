"""A domain's token, a withdrawal and a lockout, where they meet each other, holds, restores and forcings."""

import contextlib
import http.client
import json
import unittest

from harness import mail
from harness.archive import ArchiveCase, moment
from harness.cluster import PASSWORD, address, candor
from harness.events import history, restart
from harness.lmtp import LmtpError
from harness.retention import shown_mail
from harness.sieve import ManageSieve
from harness.system import wait_until
from test_domain_tokens import ANN, OWN, RIVAL, SECRET, DomainCase
from test_put_back import SetAsideCase
from test_sieve import USER, SieveCase
from test_withdrawals import ID, Withdrawing, letter

STAFF = "staff@rival.test"
FOLDERS = ["INBOX", "Work", "Work"]


class Customer(DomainCase):
    def setUp(self):
        super().setUp()
        self.begin(databases=1, archive=f"file://{self.folder}/archive")
        self.bearer = self.token("admin")

    def tried(self, verb, *arguments):
        done = self.as_holder(self.bearer, verb, *arguments)
        return done.returncode, done.stdout + done.stderr

    def expunge(self, user):
        session = self.node.imap(user)
        for command in ("SELECT INBOX", r"STORE 1 +FLAGS (\Deleted)", "CLOSE"):
            session.ok(command)

    def query(self, token, query):
        """The answer to one of the calls that an export makes."""
        kind = f"application/vnd.candor.call.{candor('--version').stdout.split()[1]}"
        with contextlib.closing(http.client.HTTPConnection(self.node.entry["admin"])) as raw:
            headers = {"Authorization": f"Bearer {token}", "Content-Type": kind}
            raw.request("POST", f"/v1/users/{ANN}/transfer", b"\x00" + query + b"\x00", headers)
            return raw.getresponse().read()

    def test_it_reads_no_withdrawn_or_held_mail_and_is_told_of_no_hold(self):
        self.order("hold place", ANN)
        for message in (mail.message("kept"), letter()):
            self.node.lmtp().deliver(ANN, message)
        self.expunge(ANN)
        self.order("message withdraw", "--message-id", ID)
        # The list of hidden mail. Its first id has ten bytes for a time, then a folder, a UID and a number.
        listed = self.query(self.node.token, b"\x1d\x00")
        start = listed.index(b"\xfe" + b"\xff" * 8)
        content = b"\x1e" + listed[start : listed.index(b"\x05INBOX")] + b"\x00"
        self.assertIn(b"Return-Path", self.query(self.node.token, content))
        self.assertNotIn(b"Return-Path", self.query(self.bearer, content))
        self.assertNotIn(b"INBOX", self.query(self.bearer, b"\x1d\x00"))
        exported, deleted = self.tried("user export", ANN, self.folder / "ann"), self.tried("user delete", ANN)
        self.assertEqual((exported[0], deleted[0]), (0, 1))
        self.assertNotRegex(exported[1] + deleted[1], "hold|withdrawn")

    # A known issue: a held account must stay, and so must its address.
    @unittest.expectedFailure
    def test_a_deletion_tells_it_nothing_of_a_hold(self):
        self.order("user add", other := f"other@{OWN}", "--password", PASSWORD)
        self.order("hold place", ANN)
        self.assertEqual(self.tried("user delete", ANN)[0], self.tried("user delete", other)[0])

    def test_it_lifts_only_its_own_suspensions(self):
        def resumes():
            code, said = self.tried("user resume", ANN)
            self.assertEqual(self.node.admin("GET", f"/v1/users/{ANN}")["suspended"], bool(code), said)
            return not code

        self.assertEqual(self.tried("user suspend", ANN)[0], 0)
        self.assertTrue(resumes() and resumes())
        self.order("user suspend", ANN)
        self.assertFalse(resumes())
        self.assertEqual(self.tried("user suspend", ANN)[0], 0)
        self.assertFalse(resumes())
        self.order("user resume", ANN)
        self.assertEqual(self.tried("user suspend", ANN)[0], 0)
        self.order("user suspend", ANN)
        self.assertFalse(resumes())

    def test_it_learns_no_master_users_address(self):
        self.order("user add", STAFF, "--password", PASSWORD)
        restart(self.node, f'[auth]\nmaster_users = ["{STAFF}"]')
        self.cluster.wait_healthy()
        for session in [self.node.imap(ANN), self.node.imap(f"{ANN}*{STAFF}")]:
            self.addCleanup(session.close)
        wait_until(lambda: len(history(self.node, ANN, event="login")["events"]) == 2, "both logins")
        for verb in ("user sessions", "user history"):
            self.assertIn(STAFF, self.order(verb, ANN, "--json"))
            self.assertRegex(seen := self.tried(verb, ANN, "--json")[1], "imap")
            self.assertNotIn(STAFF, seen)

    def test_it_restores_nothing_that_an_account_deleted_in_another_domain(self):
        self.node.lmtp().deliver(RIVAL, mail.message(SECRET))
        self.node.admin("POST", "/v1/archive/flush")
        then, name = moment(), f"bob@{OWN}"
        self.expunge(RIVAL)
        self.order("user rename", RIVAL, name)
        code, said = self.tried("user restore", name, "--at", then)
        self.assertEqual((code, SECRET in said, shown_mail(self.cluster, name, "INBOX")), (1, False, []), said)
        self.order("user restore", name, "--at", then)
        self.assertEqual(len(shown_mail(self.cluster, name, "INBOX")), 1)


class Restored(Withdrawing, ArchiveCase):
    def test_each_withdrawn_copy_returns_once_with_a_deleted_account(self):
        self.start(databases=1, users=1)
        user = address(0)
        self.post([user], letter())
        self.act(user, "CREATE Work", "SELECT INBOX", "COPY 1 Work", "COPY 1 Work")
        order, then = self.withdraw(3), moment()
        self.order("user delete", user)
        self.flush()
        for _ in range(2):
            self.order("user restore", user, "--at", then)
        self.reinstate(order, 3)
        self.order("user restore", user, "--at", then)
        self.assertEqual(sorted(it[1::2] for it in self.find("--all")), [(it, "in_folder") for it in FOLDERS])


class Queued(SieveCase):
    def test_a_withdrawal_fails_while_a_redirect_of_the_message_waits(self):
        self.start_with(1, has_relay=True, databases=1)
        ManageSieve(self.node, USER).install('require "copy"; redirect :copy "away@far.test";')
        self.relay.mood = "450"
        self.node.lmtp().deliver(USER, letter())
        done = self.cluster.command("message withdraw", "--message-id", ID, "--json")
        answer = json.loads(done.stdout)
        self.assertEqual((done.returncode, answer["is_complete"], answer["messages"]), (1, False, 1))
        self.assertIn("1 redirect", done.stderr)


class Forced(SetAsideCase):
    uses_etcd = True

    def test_no_script_discards_mail_once_its_suspension_or_switching_off_is_undone(self):
        self.confirms_accounts = False
        self.start(databases=1, users=3).wait_healthy()
        suspended, switched_off, other = map(address, range(3))
        for user, script in [(suspended, "discard;"), (switched_off, "discard;"), (other, "keep;")]:
            ManageSieve(self.active(), user).install(script)
        token = self.succeed("token add", "desk", "--role", "helpdesk", "--domain", other.split("@")[1]).strip()
        self.lose_and_force(
            lambda: [self.succeed("user suspend", suspended), self.succeed("user script off", switched_off)]
        )
        for user in (suspended, switched_off, other):
            with self.subTest(user):
                self.assertRaisesRegex(LmtpError, "451", self.deliver, user, "waits")
        # It would take the place of the operator's suspension, and so keep that from being made up for.
        code, _ = self.active().http("POST", f"/v1/users/{suspended}/resume", f"Bearer {token}")
        self.assertEqual(code, 503)
        self.assertIn("order to switch the script off", self.succeed("database confirm-accounts", 0))
        self.succeed("database allow-scripts", 0)
        self.deliver(other, "flows")
        for user in (suspended, switched_off):
            message = self.deliver(user, "kept")
            self.succeed("user resume", user)
            self.assertEqual(shown_mail(self.cluster, user, "INBOX"), [message])

"""A script that a forcing has brought back drops and sends nothing, until its owner or an operator allows that."""

import contextlib

from harness import forcing, mail
from harness.accounts import AccountSteps
from harness.case import ClusterCase
from harness.cluster import address
from harness.lmtp import LmtpError
from harness.retention import shown_mail
from harness.sieve import ManageSieve, Relay
from harness.system import wait_until
from test_outbox_exits import give_relay

ANN, BOB, CYD = map(address, range(3))
HARMFUL = [
    "discard;",
    'require "reject"; reject "no";',
    'redirect "thief@away.test";',
    'require "copy"; redirect :copy "thief@away.test";',
    'require "imap4flags"; addflag "\\\\Deleted";',
]


class Restrained(AccountSteps, ClusterCase):
    def bring_back(self, scripts):
        """Their owners had switched them off."""
        for user, script in scripts.items():
            ManageSieve(self.cluster.living(), user).install(script)

        def switch_off():
            for user in scripts:
                ManageSieve(self.cluster.living(), user).ok('SETACTIVE ""')

        forcing.undo(self.cluster, [0], switch_off, self.folder)
        self.assertIn("allow-scripts", self.order("database confirm-accounts", 0))

    def is_kept(self, user, folder="INBOX"):
        message = mail.message("probe")
        before = len(shown_mail(self.cluster, user, folder))
        with contextlib.closing(self.cluster.living().lmtp()) as lmtp:
            lmtp.deliver(user, message)
        return len(shown_mail(self.cluster, user, folder)) == before + 1

    def test_it_files_mail_but_drops_and_sends_none(self):
        users = list(map(address, range(len(HARMFUL) + 2)))
        *harmed, filing, allowed = users
        self.start(databases=1, users=len(users)).wait_healthy()
        relay = Relay()
        self.addCleanup(relay.shutdown)
        give_relay(self.cluster, relay)
        self.cluster.living().imap(filing).ok("CREATE Work")
        filed = 'require "fileinto"; fileinto "Work";'
        self.bring_back(dict(zip(users, [*HARMFUL, filed, 'redirect "own@away.test";'], strict=True)))
        self.assertEqual([it for it in harmed if not self.is_kept(it)], [])
        self.assertTrue(self.is_kept(filing, "Work"))
        for user in harmed:
            with contextlib.closing(self.cluster.living().imap(user)) as session:
                session.ok("SELECT INBOX")
                session.ok("EXPUNGE")
                self.assertEqual(len(session.bodies()), 1, user)
            self.assertEqual(self.cluster.living().admin("GET", f"/v1/users/{user}/script")["outbox"], [])
        self.order("user script allow", allowed)
        self.assertFalse(self.is_kept(allowed))
        wait_until(lambda: relay.taken, "the redirect that was allowed")
        self.assertEqual([it[1] for it in relay.taken], ["own@away.test"])

    def test_its_owner_or_an_operator_allows_it_until_the_next_forcing(self):
        self.start(databases=1, users=3).wait_healthy()
        self.bring_back(dict.fromkeys((ANN, BOB, CYD), "discard;"))
        self.assertIn("drops and sends nothing", self.order("user show", ANN))
        ManageSieve(self.cluster.living(), ANN).ok('PUTSCRIPT "main"', "discard;")
        ManageSieve(self.cluster.living(), BOB).ok('PUTSCRIPT "spare"', "discard;")
        self.assertEqual([self.is_kept(it) for it in (ANN, BOB, CYD)], [False, True, True])
        self.assertNotIn("drops and sends nothing", self.order("user show", ANN))
        self.order("database allow-scripts", "--all")
        self.assertEqual([self.is_kept(it) for it in (ANN, BOB, CYD)], [False] * 3)
        self.bring_back({ANN: "discard;"})
        self.assertEqual([self.is_kept(it) for it in (ANN, BOB, CYD)], [True] * 3)

    def test_mail_waits_for_a_full_account_that_had_only_forwarded_it(self):
        self.start(databases=1, users=1).wait_healthy()
        relay = Relay()
        self.addCleanup(relay.shutdown)
        give_relay(self.cluster, relay)
        with contextlib.closing(self.cluster.living().lmtp()) as lmtp:
            lmtp.deliver(ANN, mail.message("large", 1_200_000))
        self.order("user quota", ANN, "1MB")
        self.bring_back({ANN: 'redirect "own@away.test";'})
        self.assertRaisesRegex(LmtpError, "^452", self.send, ANN, "waits")
        self.order("user script allow", ANN)
        self.send(ANN, "forwarded")

    def test_a_growth_changes_nothing_about_that(self):
        users = list(map(address, range(12)))
        self.start(databases=1, users=len(users)).wait_healthy()
        self.bring_back(dict.fromkeys(users, "discard;"))
        allowed = users[::2]
        for user in allowed:
            self.order("user script allow", user)
        self.order("database grow", "--to", 2)
        moved = [it for it in users if self.cluster.database_of(it) == 1]
        self.assertEqual({it in allowed for it in moved}, {True, False})
        self.assertEqual([it for it in users if not self.is_kept(it)], allowed)
        for user in moved:
            self.order("user script allow", user)
        self.assertEqual([it for it in moved if self.is_kept(it)], [])

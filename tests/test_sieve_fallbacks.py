"""What becomes of a message when the site's script, the account's, the relay and the quota meet."""

from harness.accounts import AccountSteps
from harness.sieve import ManageSieve
from harness.system import wait_until
from test_sieve import NOTICE, USER, SieveCase, filed, numbered

ALIAS = "desk@example.test"


class BesideTheSitesScript(AccountSteps, SieveCase):
    def test_an_included_script_of_the_account_names_folders_as_its_apps_do(self):
        site = 'require ["include", "fileinto"]; include :personal "own"; fileinto "Kept/All";'
        self.start_with(1, site=site, databases=1)
        self.order("user namespace", USER, "--prefix", "INBOX.", "--separator", ".")
        session = self.node.imap(USER)
        for name in ("INBOX.Tax.Old", "INBOX.Kept.All"):
            session.ok(f"CREATE {name}")
        own = 'require ["mailbox", "fileinto"]; if mailboxexists "INBOX.Tax.Old" { fileinto "INBOX.Tax.Old"; }'
        ManageSieve(self.node, USER).ok('PUTSCRIPT "own"', own)
        self.assertEqual(self.codes(numbered(1)), [250])
        self.assertEqual(filed(session), [("INBOX.Kept.All", "1", ""), ("INBOX.Tax.Old", "1", "")])

    def test_rejected_mail_is_redirected_for_the_site_and_never_kept(self):
        site = 'require ["copy", "fileinto"]; fileinto :copy "Absent"; redirect :copy "log@far.test";'
        self.start_with(1, site=site, has_relay=True, databases=1)
        ManageSieve(self.node, USER).install('require "reject"; reject "not here";')
        for number, mood in enumerate(("250", "550")):
            self.relay.mood = "down"
            self.assertEqual((self.codes(numbered(number)), self.outbox()), ([550], ["log@far.test"]))
            self.relay.mood = mood
            self.await_relayed(1)
            self.assertEqual(filed(self.node.imap(USER)), [])
        self.assertEqual([it[1] for it in self.relay.taken], ["log@far.test"])

    def test_accepted_mail_is_not_dropped_with_the_redirect_of_a_rejected_delivery(self):
        self.start_with(1, site='require "copy"; redirect :copy "far@away.test";', has_relay=True, databases=1)
        ManageSieve(self.node, USER).install(
            'require ["envelope", "reject", "subaddress"];'
            'if envelope :detail "to" "old" { reject "no"; } else { redirect "far@away.test"; }'
        )
        self.relay.mood, details = "450", {1: ["+new"], 2: ["+old", "+new"]}
        for number in details:
            message = numbered(number)
            for detail in details[number]:
                codes = self.codes(message, recipients=[USER.replace("@", detail + "@")])
                self.assertEqual(codes, [550 if detail == "+old" else 250])
        self.relay.mood = "550"
        self.await_relayed(0)
        self.assertEqual([it[1] for it in filed(self.node.imap(USER))], ["1", "2", NOTICE, NOTICE])

    def test_the_account_cannot_discard_what_is_kept_since_the_sites_redirect_was_refused(self):
        self.start_with(1, site='redirect "log@far.test";', has_relay=True, databases=1)
        ManageSieve(self.node, USER).install("discard;")
        self.relay.mood = "550"
        self.assertEqual(self.codes(numbered(1)), [250])
        self.await_relayed(0)
        self.assertEqual(filed(self.node.imap(USER)), [("INBOX", "1", ""), ("INBOX", NOTICE, "")])


class Events(AccountSteps, SieveCase):
    def test_a_delivery_names_no_redirect_that_was_left_out(self):
        self.start_with(1, has_relay=True, databases=1)
        in_a_loop = f"Delivered-To: {USER}\r\nReceived: x\r\n" * 2
        for earlier, to in ((in_a_loop, "looping@far.test"), ("", "taken@far.test")):
            ManageSieve(self.node, USER).install(f'redirect "{to}";')
            self.assertEqual(self.codes(earlier.encode() + numbered(to)), [250])

        def history():
            return self.order("user history", USER, "--event", "delivery")

        wait_until(lambda: "redirects=taken@" in history(), "the second event")
        self.assertIn("sieve=error", history())
        self.assertNotIn("redirects=looping@", history())


class TwoAddresses(AccountSteps, SieveCase):
    def begin(self, for_alias, for_name="keep;"):
        self.start_with(1, has_relay=True, databases=1)
        self.order("alias add", ALIAS, USER)
        self.node.imap(USER).ok("CREATE Desk")
        script = f'require ["envelope", "fileinto"]; if envelope "to" "{ALIAS}" {{{for_alias}}} else {{{for_name}}}'
        ManageSieve(self.node, USER).install(script)

    def test_neither_bounces_if_there_is_room_for_one_copy(self):
        self.begin('fileinto "Desk";')
        self.order("user quota", USER, 15_000)
        self.assertEqual(self.codes(numbered(1, 10_000), recipients=(ALIAS, USER)), [250, 250])
        self.assertEqual(filed(self.node.imap(USER)), [("INBOX", "1", "")])

    def test_the_name_gets_no_250_for_a_copy_that_only_the_alias_wanted(self):
        self.begin('fileinto "Desk";')
        self.order("user quota", USER, 15_000)
        _, for_name = self.codes(numbered(1, 10_000), recipients=(ALIAS, USER))
        self.assertEqual(for_name == 250, ("INBOX", "1", "") in filed(self.node.imap(USER)))

    def test_a_redirect_that_is_given_up_adds_no_copy_to_the_one_that_both_fell_back_to(self):
        self.begin('fileinto "Absent"; redirect "bob@far.test";')
        self.relay.mood = "450"
        self.assertEqual(self.codes(numbered(1), recipients=(USER, ALIAS)), [250, 250])
        self.relay.mood = "550"

        def inbox():
            return list(self.node.imap(USER).bodies().values())

        wait_until(lambda: any(b"could not be redirected" in it for it in inbox()), "the notice", pause=1)
        self.assertEqual(len(inbox()), 2, "the message and the notice")

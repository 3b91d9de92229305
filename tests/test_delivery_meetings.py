"""Deliveries in which scripts, aliases, quotas and the relay meet."""

import time
from concurrent.futures import ThreadPoolExecutor
from itertools import permutations

import test_sieve
from harness.cluster import PASSWORD, address
from harness.lmtp import LmtpError
from harness.sieve import ManageSieve
from harness.system import wait_until
from test_sieve import NOTICE, USER, filed, numbered, send

ALIAS = "desk@example.test"
BOTH = (USER, address(1))
REQUIRE = 'require ["copy", "duplicate", "envelope", "fileinto", "imap4flags", "vacation"];'
NO_DUPLICATES = "if duplicate { discard; stop; }"
FOR_ALIAS = f'if envelope "to" "{ALIAS}"'


def letter(number, size=500):
    return f"Message-ID: <{number}@client.test>\r\nTo: {USER}\r\n".encode() + numbered(number, size)


class Deliveries(test_sieve.SieveCase):
    def begin(self, script, site=None):
        self.start_with(2, site=site and REQUIRE + site, has_relay=True)
        self.order("alias add", ALIAS, USER)
        self.install(script)

    def install(self, script, user=USER):
        ManageSieve(self.node, user).install(REQUIRE + script)

    def order(self, verb, *arguments):
        result = self.cluster.command(verb, *arguments)
        self.assertEqual(result.returncode, 0, result.stderr)

    def replies(self, recipients, message, **options):
        return [code for code, _ in send(self.node, recipients, message, **options)]

    def stored(self):
        return filed(self.node.imap(USER))

    def test_mail_that_another_address_redirected_or_discarded_is_no_duplicate(self):
        self.begin("keep;", site=NO_DUPLICATES)
        for number, action in enumerate(['redirect "far@away.test";', "discard;"]):
            self.install(f"{FOR_ALIAS} {{ {action} }}")
            self.order("user quota", USER, "100KB")
            self.assertEqual(self.replies([USER, ALIAS], letter(number, 200_000)), [552, 250])
            self.assertEqual(self.replies([ALIAS], letter(number)), [250])
            self.assertEqual(self.replies([USER], letter(number)), [250])
        self.assertEqual(self.stored(), [("INBOX", "0", ""), ("INBOX", "1", "")])

    def test_a_redirect_that_comes_back_is_kept_and_a_second_copy_is_not_sent_on(self):
        self.begin(f'redirect "{address(1)}";', site=NO_DUPLICATES)
        self.install(f'redirect "{USER}";', address(1))
        for size in (500, 900):
            self.assertEqual(self.replies([USER], letter(1, size)), [250])
        for hop in range(2):
            _, to, text = self.await_relayed(hop + 1, BOTH)[hop]
            self.assertEqual(self.replies([to], text), [250])
        self.assertEqual((self.stored(), len(self.await_relayed(2, BOTH))), ([("INBOX", "1", "")], 2))

    def test_mail_for_both_members_of_a_ring_is_kept(self):
        self.begin(f'redirect "{address(1)}";', site=NO_DUPLICATES)
        self.install(f'redirect "{USER}";', address(1))
        self.assertEqual(self.replies([USER, address(1)], letter(1)), [250, 250])
        # The two outboxes send in either order, and the sender of the first to come back keeps the mail.
        self.await_relayed(2, BOTH).sort(key=lambda taken: taken[1] == USER)
        for hop, relayed in enumerate((2, 3, 4, 4)):
            _, to, text = self.await_relayed(relayed, BOTH)[hop]
            self.assertEqual(self.replies([to], text), [250])
        self.assertEqual((self.stored(), len(self.await_relayed(4, BOTH))), ([("INBOX", "1", "")], 4))

    def test_a_copy_that_is_marked_as_deleted_does_not_pass_for_the_kept_one(self):
        self.begin(rf'{FOR_ALIAS} {{ addflag "\\Deleted"; }} else {{ fileinto "Missing"; }}')
        self.assertEqual(self.replies([ALIAS, USER], letter(1)), [250, 250])
        self.assertCountEqual(self.stored(), [("INBOX", "1", "\\deleted"), ("INBOX", "1", "")])

    def test_a_redirect_that_is_given_up_returns_mail_whose_only_copy_was_marked_as_deleted(self):
        self.begin(r'addflag "\\Deleted"; redirect :copy "far@away.test";')
        self.relay.mood = "450"
        self.assertEqual(self.replies([ALIAS, USER], letter(1)), [250, 250])
        session = self.node.imap(USER)
        session.ok("SELECT INBOX")
        session.ok("CLOSE")
        self.relay.mood = "550"
        self.assertEqual(wait_until(lambda: session.status("INBOX")["MESSAGES"], "the notice"), 2)

    def test_an_account_rejects_mail_of_which_the_site_keeps_a_copy(self):
        self.begin('require "reject"; reject "no";', site='require "mailbox"; fileinto :copy :create "Journal";')
        self.assertEqual((self.replies([USER], letter(1)), self.stored()), ([550], [("Journal", "1", "")]))
        wait_until(lambda: "Journal" in self.cluster.command("user history", USER).stdout, "the copy's event", 15)

    def test_rejected_mail_is_not_kept_for_want_of_the_sites_folder(self):
        self.begin('require "reject"; reject "no";', site='fileinto :copy "Missing";')
        self.assertEqual((self.replies([USER], letter(1)), self.stored()), ([550], []))

    def test_a_relay_that_is_down_bounces_no_long_mail_that_is_only_redirected(self):
        self.begin('redirect "far@away.test";')
        self.order("user quota", USER, "100KB")
        self.relay.mood = "450"
        self.assertEqual(self.replies([USER], letter(1, 3_000_000)), [250])
        self.relay.mood = "250"
        self.await_relayed(1)

    def test_a_folder_that_one_address_lacks_costs_the_other_none(self):
        self.begin(f'fileinto "Work"; {FOR_ALIAS} {{ fileinto "Missing"; }}')
        self.node.imap(USER).ok("CREATE Work")
        for number, recipients in enumerate(([ALIAS, USER], [USER, ALIAS])):
            self.assertEqual(self.replies(recipients, letter(number, 2_000_000)), [250, 250])
        self.assertEqual(self.stored(), [(folder, number, "") for folder in ("INBOX", "Work") for number in "01"])

    def test_one_address_gets_its_folder_and_flags_whatever_the_others_lack(self):
        third = "third@example.test"
        self.begin(
            f'{FOR_ALIAS} {{ fileinto "Work"; fileinto "Missing"; keep; }}'
            f'elsif envelope "to" "{third}" {{ fileinto "Missing"; }}'
            'else { addflag "own"; fileinto "Work"; keep; }'
        )
        self.order("alias add", third, USER)
        self.node.imap(USER).ok("CREATE Work")
        for number, recipients in enumerate(permutations([ALIAS, third, USER])):
            self.assertEqual(self.replies(recipients, letter(number, 2_000_000)), [250] * 3)
        self.assertEqual(self.stored(), [(folder, it, "own") for folder in ("INBOX", "Work") for it in "012345"])

    def test_mail_that_bounces_for_its_size_is_neither_redirected_nor_answered(self):
        self.begin('redirect :copy "far@away.test"; vacation "Away.";')
        self.order("user quota", USER, "100KB")
        for size in (200_000, 3_000_000):
            self.assertEqual((self.replies([USER], letter(1, size)), self.await_relayed(0)), ([552], []))
        self.assertEqual(self.replies([USER], letter(2)), [250])
        wait_until(lambda: len(self.relay.taken) == 2, "the redirect and the response")

    def test_mail_that_is_kept_for_want_of_better_has_the_sites_flags_and_is_not_deleted(self):
        self.begin("keep;", site='addflag "site";')
        self.relay.mood = "550"
        scripts = [
            r'redirect "far@away.test"; addflag "\\Deleted"; keep;',
            r'redirect "far@away.test"; fileinto :flags "site \\deleted" "inbox";',
            rf'redirect "{USER}"; addflag "\\Deleted";',
            'redirect "far@away.test";',
            'keep; fileinto "Missing";',
        ]
        for number, script in enumerate(scripts):
            self.install(script)
            self.assertEqual(self.replies([USER], letter(number)), [250])
        self.await_relayed(0)
        # The first two have the copy that their script marked as deleted, too.
        marked, notices = [("INBOX", it, "\\deleted site") for it in "01"], [("INBOX", NOTICE, "")] * 4
        self.assertCountEqual(self.stored(), [("INBOX", it, "site") for it in "01234"] + marked + notices)

    def test_a_folder_exists_under_each_spelling_that_fileinto_takes(self):
        self.begin('require "mailbox"; if mailboxexists "Inbox/Work" { fileinto "Inbox/Work"; }')
        self.node.imap(USER).ok("CREATE Inbox/Work")
        self.assertEqual((self.replies([USER], letter(1)), self.stored()), ([250], [("INBOX/Work", "1", "")]))

    def test_an_encoded_attached_message_does_not_make_each_rule_scan_the_whole_mail(self):
        self.begin('require "body";' + 'if body :contains "absent" { stop; }' * 100 + 'addflag "done";')
        message = (
            b"MIME-Version: 1.0\r\nContent-Type: multipart/mixed; boundary=b\r\n"
            + letter(1)
            + b"\r\n--b\r\nContent-Type: message/global\r\nContent-Transfer-Encoding: base64\r\n\r\nDQpoaQ==\r\n"
            + b"--b\r\nContent-Type: image/png\r\n\r\n"
            + b"picture\r\n" * 400_000
        )
        self.assertEqual((self.replies([USER], message), self.stored()), ([250], [("INBOX", "1", "done")]))

    def test_mail_that_two_addresses_reject_is_not_kept_for_want_of_the_sites_folder(self):
        self.begin('require "reject"; reject "no";', site='fileinto :copy "Missing";')
        self.assertEqual((self.replies([USER, ALIAS], letter(1)), self.stored()), ([550, 550], []))

    def test_the_sites_redirect_bounces_no_mail_that_the_account_only_sends_on(self):
        self.begin('redirect "far@away.test";', site='redirect :copy "journal@away.test";')
        self.order("user quota", USER, "100KB")
        self.assertEqual((self.replies([USER], letter(1, 200_000)), len(self.await_relayed(2))), ([250], 2))

    def test_the_site_redirects_no_mail_that_bounces_after_the_accounts_script(self):
        self.begin("keep;", site='redirect :copy "journal@away.test";')
        self.order("user quota", USER, "100KB")
        for number, script in enumerate(["keep;", 'fileinto "INBOX";']):
            self.install(script)
            self.assertEqual((self.replies([USER], letter(number, 200_000)), self.await_relayed(0)), ([552], []))
        self.assertEqual((self.replies([USER], letter(2)), len(self.await_relayed(1))), ([250], 1))

    def test_two_spellings_of_an_address_share_one_copy(self):
        self.begin("keep;", site="keep;")
        spellings = ["eva@müller.test", "eva@xn--mller-kva.test"]
        self.order("user add", spellings[0], "--password", PASSWORD)
        self.assertEqual(self.replies(spellings, letter(1)), [250, 250])
        self.assertEqual(filed(self.node.imap(spellings[1])), [("INBOX", "1", "")])

    def test_a_shared_copy_has_the_flags_of_both_addresses(self):
        self.begin(f'{FOR_ALIAS} {{ addflag "desk"; }} else {{ addflag "own"; }}')
        self.assertEqual(self.replies([USER, ALIAS], letter(1)), [250, 250])
        self.assertEqual(self.stored(), [("INBOX", "1", "desk own")])

    def test_a_redirect_that_is_given_up_adds_no_copy_to_that_of_another_address(self):
        self.begin(f'{FOR_ALIAS} {{ redirect "far@away.test"; }}')
        self.relay.mood = "450"
        self.assertEqual(self.replies([ALIAS, USER], letter(1)), [250, 250])
        self.relay.mood = "550"
        session = self.node.imap(USER)
        wait_until(lambda: session.status("INBOX")["MESSAGES"] > 1, "the notice")
        self.assertEqual(session.status("INBOX")["MESSAGES"], 2)

    def test_mail_that_comes_for_two_addresses_at_once_is_redirected_and_answered_once(self):
        self.begin("keep;")
        for number, script in enumerate(['redirect "far@away.test";', 'vacation "Away.";'], 1):
            self.install(script)
            self.relay.may_greet.clear()
            with ThreadPoolExecutor() as pool:
                sendings = [pool.submit(self.replies, [to], letter(number)) for to in (USER, ALIAS)]
                # The relay's own time, in which both deliveries come to their sending.
                time.sleep(1)
                self.relay.may_greet.set()
            self.assertEqual([it.result() for it in sendings], [[250], [250]])
            self.await_relayed(1)
            self.relay.taken.clear()

    def test_a_deleted_accounts_script_does_nothing_with_its_successors_mail(self):
        self.begin("keep;")
        user = address(1)
        for script in ['redirect :copy "former@away.test";', 'addflag "former";']:
            self.install(script, user)
            lmtp = self.node.lmtp()
            lmtp.begin(user)
            self.node.admin("DELETE", f"/v1/users/{user}")
            self.order("user add", user, "--password", PASSWORD)
            with self.assertRaisesRegex(LmtpError, "^451"):
                lmtp.finish(letter(1))
            self.assertEqual((self.relay.taken, filed(self.node.imap(user))), ([], []))

    def test_a_deleted_accounts_alias_is_no_detail_of_a_shorter_name(self):
        self.begin("keep;")
        alias = USER.replace("@", "+team@")
        self.order("alias add", alias, address(1))
        self.node.admin("DELETE", f"/v1/users/{address(1)}")
        with self.assertRaisesRegex(LmtpError, "^550"):
            self.node.lmtp().begin(alias)

    def test_flags_and_odd_addresses_are_heeded(self):
        self.begin("keep;", site='addflag "site";')
        self.node.imap(USER).ok("CREATE Work")
        cases = [
            ('fileinto "Work";', "Work", "site"),
            ('if hasflag "site" { removeflag "site"; }', "INBOX", ""),
            ('keep; addflag "later"; fileinto "INBOX";', "INBOX", "later site"),
            ('fileinto :flags "first" "INBOX"; keep :flags "last";', "INBOX", "last"),
            ('fileinto :copy :flags "only" "INBOX";', "INBOX", "only"),
            ('if address :contains "cc" "nobody" { fileinto "Work"; }', "Work", "site"),
            ('if envelope :localpart "from" "a b" { fileinto "Work"; }', "Work", "site"),
        ]
        for number, (script, *_) in enumerate(cases):
            self.install(script)
            message = b"Cc: nobody:;\r\n" + letter(number)
            self.assertEqual(self.replies([USER], message, sender='"a b"@client.test'), [250])
        self.assertEqual(self.stored(), sorted((it[1], str(number), it[2]) for number, it in enumerate(cases)))

    def test_vacation_knows_its_own_details_and_spelling(self):
        self.begin('vacation "Away.";')
        namesake, eva = USER.replace("@", "+other@"), "eva@xn--mller-kva.test"
        for user in (namesake, eva):
            self.order("user add", user, "--password", PASSWORD)
        self.install('vacation "Away.";', eva)
        for sender in (USER.replace("@", "+notes@"), ALIAS.replace("@", "+eu@"), namesake):
            self.assertEqual(self.replies([USER], letter(1), sender=sender), [250])
        for sender in (eva.replace("@", "+notes@"), USER):
            self.assertEqual(self.replies([eva], f"To: {eva}\r\n\r\ntext\r\n".encode(), sender=sender), [250])
        wait_until(lambda: len(self.relay.taken) >= 2, "the responses")
        sent = [(to, text.isascii()) for _, to, text in self.relay.taken]
        self.assertCountEqual(sent, [(namesake, True), (USER, True)])

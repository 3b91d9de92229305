"""A script changes nothing about a delivery but what it asks for: no second copy, no bounce, no other id."""

import re

from harness.lmtp import stuffed
from harness.sieve import ManageSieve
from test_sieve import USER, SieveCase, filed, numbered, send

FAR = "far@away.test"


class ManyAddresses(SieveCase):
    def test_a_long_message_is_uploaded_once_and_each_reply_has_its_id(self):
        self.start_with(1, databases=1)
        aliases = [f"alias{number}@example.test" for number in range(20)]
        for alias in aliases:
            self.node.admin("PUT", f"/v1/aliases/{alias}", {"account": USER})
        # The first address takes the pieces, and wants no copy.
        ManageSieve(self.node, USER).install(f'require "envelope"; if envelope "to" "{aliases[0]}" {{ discard; }}')
        # An account's unfinished uploads may have three times that, and 4 MiB.
        self.node.admin("PUT", f"/v1/users/{USER}/quota", {"quota_bytes": 5_000_000})
        message = numbered(1, 4_000_000)
        codes, texts = zip(*send(self.node, aliases, message), strict=True)
        self.assertEqual(set(codes), {250})
        [saved] = self.node.imap(USER).bodies().values()
        self.assertTrue(saved.endswith(message))
        self.assertIn("in no folder", texts[0])
        self.assertEqual({it.split()[1] for it in texts[1:]}, {re.search(rb"\tid (\w+)", saved)[1].decode()})
        self.assertEqual(set(self.codes(numbered(2, 4_000_000), recipients=aliases[1:])), {552})


class FullMailbox(SieveCase):
    def test_it_bounces_only_what_its_script_would_keep(self):
        self.start_with(1, has_relay=True, databases=1)
        self.assertEqual(self.codes(numbered(0, 5000)), [250])
        self.node.admin("PUT", f"/v1/users/{USER}/quota", {"quota_bytes": 1000})
        lmtp = self.node.lmtp()

        def replies(number, parameter=""):
            lmtp.code_for(b"RSET")
            self.assertEqual(lmtp.code_for(f"MAIL FROM:<sender@client.test>{parameter}".encode()), 250)
            at_rcpt = lmtp.code_for(f"RCPT TO:<{USER}>".encode())
            if at_rcpt != 250:
                return [at_rcpt]
            self.assertEqual(lmtp.code_for(b"DATA"), 354)
            lmtp.send(stuffed(numbered(number)))
            return [at_rcpt, lmtp.reply()[0]]

        ManageSieve(self.node, USER).install("keep;")
        self.assertEqual(replies(1), [552])
        ManageSieve(self.node, USER).install(f'if not header "X-Number" "4" {{ redirect "{FAR}"; }}')
        self.assertEqual([replies(2), replies(3, " SIZE=600"), replies(4)], [[250, 250], [250, 250], [250, 552]])
        self.assertEqual([it[1] for it in self.await_relayed(2)], [FAR, FAR])
        self.assertEqual(filed(self.node.imap(USER)), [("INBOX", "0", "")])

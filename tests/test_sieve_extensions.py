"""The extensions that webmail writes, beside Pigeonhole and across failures."""

import subprocess
from pathlib import Path

from harness.cluster import address
from harness.dovecot import Dovecot
from harness.sieve import ManageSieve
from harness.sieve_samples import each
from test_sieve import SieveCase, filed, numbered, send

REQUIRE = """require ["fileinto", "imap4flags", "variables", "relational", "mailbox", "body", "regex", "date", "index",
    "include", "duplicate", "ihave", "spamtestplus", "encoded-character", "environment", "comparator-i;ascii-numeric"];
"""
PIGEONHOLE = """
postmaster_address = postmaster@example.test
protocol lda {
  mail_plugins = sieve
}
plugin {
  sieve = file:~/sieve;active=~/main.sieve
  sieve_global = ~/global
  sieve_extensions = +spamtest +spamtestplus
  sieve_spamtest_status_type = score
  sieve_spamtest_status_header = X-Spam-Score
  sieve_spamtest_max_value = 10
}
"""
SETTINGS = '[delivery]\nglobal_scripts = "{}"\nspam_score = {{ header = "X-Spam-Score", max = 10 }}\n'
FIRST = """Message-ID: <one@client.test>
Date: Sun, 28 Feb 2027 23:30:05 -0130
From: Ada <ada@client.test>
To: one@a.test, two@a.test
To: three@b.test
Subject: [dev-list] Ticket 4711: a.b (closed)
X-Hop: from a; by b; Mon, 1 Mar 2027 10:00:00 +0100 (CET)
X-Hop: from c; 31 Dec 1999 23:59:59 GMT
X-Spam-Score: 5.5

Pay 100 EUR
today
"""
MESSAGES = [FIRST, "Message-ID: <two@b>\nDate: soon\nSubject: caf\u00e9\nX-Spam-Score: -1\n\n", FIRST, "To: x\n\n"]
PATTERNS = [
    *("^.dev-[a-z]+] ", "ticket [[:digit:]]{4}:", "[0-9]{5}", r"a\\.b \\(", r"\\<closed\\>", r"\\w+-\\w+"),
    *("^$", "", "(open|closed)\\\\)$", "[]x]", "[^][:alnum:] ]{2}", "caf..$", "caf.$", "x|", "4{,1}7", r"[\\]", "d)"),
]
PARTS = "year month day date julian hour minute second time iso8601 std11 zone weekday".split()
INCLUDED = {
    "other": 'global "g"; set "g" "${g}b"; set "own" "inner"; addflag "included"; if exists "date" { return; } stop;',
    "once": 'set "global.count" "${global.count}x"; include :once "once";',
}
GLOBAL = 'addflag "site-${global.g}";'
SCRIPTS = [
    each(*(f'header :regex "subject" "{it}"' for it in PATTERNS)),
    each(
        'header :regex :comparator "i;octet" "subject" "ticket"',
        'address :domain :regex "to" "^b\\\\."',
        'body :regex "[0-9]+ (eur|usd)"',
        'header :index 2 :contains "x-hop" "from c"',
        'header :index 2 :last :contains "x-hop" "from c"',
        'address :index 1 "to" "two@a.test"',
        'address :index 1 :last "to" "three@b.test"',
        'header :index 3 :contains "to" ""',
        'date :originalzone "x-hop" "hour" "10"',
        'date :count "eq" "date" "year" "1"',
        'currentdate :zone "+0100" :value "ge" "date" "2020-01-01"',
        'currentdate :value "lt" "iso8601" "2020-01-01T00:00:00Z"',
        'environment "phase" "during"',
        'environment :contains "none" ""',
        'header :contains "subject" "${hex:63 61}f${unicode:E9}"',
        'string :matches "${hex:zz}" "$*zz}"',
    ),
    "".join(
        f'if date {zone} :matches "date" "{part}" "*" {{ addflag "{part}{number}-${{0}}"; }}'
        for part in PARTS
        for number, zone in enumerate((":originalzone", ':zone "+0000"', ':zone "+0545"'))
    ),
    r"""if header :regex "subject" "\\[(.*)-(x)?([a-z]+)] [a-z]+ ([0-9]+)" { addflag "${1}_${2}_${3}_${4}_${5}"; }
    set "q" "a.b [(]"; if header :regex "subject" "${q}" { addflag "quoted"; }
    if spamtest :matches "*" { addflag "spam${0}"; } if spamtest :percent :matches "*" { addflag "percent${0}"; }
    if ihave "unheard-of" { unheard :of "it"; } elsif ihave "copy" { fileinto :copy :create "Copy"; }""",
    """global "g"; set "g" "a"; set "own" "outer"; include "other"; include :once "once"; include :once "once";
    include :optional "missing"; include :global "shared"; addflag "${g}-${own}-${global.count}";""",
    each("duplicate", 'duplicate :handle "h" :uniqueid "same"', 'duplicate :header "subject"'),
]


class Extensions(SieveCase):
    def test_mail_is_filed_as_pigeonhole_files_it(self):
        nodes = self.start(users=len(SCRIPTS), databases=1).nodes
        (self.folder / "shared.sieve").write_text(REQUIRE + GLOBAL)
        config = Path(nodes[0].entry["config"])
        config.write_text(config.read_text().replace("[delivery]\n", SETTINGS.format(self.folder)))
        nodes[0].kill()
        nodes[0].start()
        self.cluster.wait_healthy()
        dovecot = Dovecot(self.folder, more=PIGEONHOLE)
        self.addCleanup(dovecot.destroy)
        dovecot.start()
        for index, script in enumerate(SCRIPTS):
            user = address(index)
            session, home = ManageSieve(nodes[1], user), dovecot.home / "users" / user
            for name, source in INCLUDED.items():
                session.ok(f'PUTSCRIPT "{name}"', REQUIRE + source)
            session.install(REQUIRE + script)
            files = {"main": script, "global/shared": GLOBAL} | {f"sieve/{name}": it for name, it in INCLUDED.items()}
            for name, source in files.items():
                (home / name).parent.mkdir(parents=True, exist_ok=True)
                (home / f"{name}.sieve").write_text(REQUIRE + source)
            dovecot.adopt(user)
            for number, text in enumerate(MESSAGES):
                message = f"X-Number: {number}\n{text}".replace("\n", "\r\n").encode()
                self.assertEqual(send(nodes[0], [user], message)[0][0], 250)
                lda = ["/usr/lib/dovecot/dovecot-lda", "-c", dovecot.home / "dovecot.conf", "-d", user]
                result = subprocess.run(lda, input=message, capture_output=True, check=True)
                self.assertNotIn(b"failed", result.stderr.lower())
            with self.subTest(script=index):
                self.maxDiff = None
                self.assertEqual(filed(nodes[0].imap(user)), filed(dovecot.imap(user)))

    def test_only_a_message_that_was_saved_makes_the_next_a_duplicate(self):
        user, nodes = address(0), self.start(users=1, databases=1).nodes
        ManageSieve(nodes[0], user).install('require "duplicate"; if duplicate { discard; }')
        message = b"Message-ID: <1@client.test>\r\n" + numbered(1, 50_000)
        self.cluster.command("user quota", user, "10KB").check_returncode()
        self.assertNotEqual(send(nodes[0], [user], message)[0][0], 250)
        self.cluster.command("user quota", user, "1MB").check_returncode()
        self.assertEqual(send(nodes[0], [user], message)[0][0], 250)
        [active] = [it for it in nodes if self.cluster.active_on(it)]
        active.kill()
        other = self.cluster.others(active)[0]
        self.assertEqual(send(other, [user], message)[0][0], 250)
        self.assertEqual(filed(other.imap(user)), [("INBOX", "1", "")])

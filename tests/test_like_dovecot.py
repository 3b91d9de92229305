"""What Dovecot takes beyond the grammar, and the hashes that it writes."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.dovecot import Dovecot

# A dollar sign at the end of a line stands for a space.
COMMANDS = r"""
NOOP$
UID SEARCH  UNSEEN   FROM bob$
SEARCH ( OR ( SEEN )  DRAFT )
SEARCH RETURN ( COUNT ) ALL
SEARCH SUBJECT 100%
SEARCH FROM *@client.test
SEARCH CHARSET utf8 ALL
SEARCH CHARSET ISO-8859-1 SUBJECT a
SEARCH SINCE "1-jan-2020"
SEARCH SINCE " 1-Jan-2020"
SEARCH (SEEN)(DRAFT)
SEARCH SUBJECT "a"FROM "b"
SEARCH LARGER "10"
SEARCH KEYWORD "Work"
SEARCH UID "1:2"
SORT ( REVERSE  SIZE ) UTF-8  SEEN
FETCH 1 ( UID  FLAGS )
FETCH 01 UID
FETCH 1 (UID) ()
FETCH 1 BODY.PEEK[HEADER.FIELDS ( From  To )]
FETCH 1 BODY.PEEK[HEADER.FIELDS (From) ]
STORE 1 +FLAGS (\Seen )
STORE 1 +FLAGS \Flagged
STORE 1 -FLAGS \Flagged  Work$
STORE 1 FLAGS ( )
STATUS INBOX  ( MESSAGES  UNSEEN )
STATUS "INBOX"(MESSAGES)
CREATE 100%
CREATE a\b
CREATE plain ()
COPY 1  100%
LIST ""  %$
LIST * *
ID ( "name"  "x" )
ID (name x)
ID
EXAMINE INBOX ()
SELECT INBOX$
"""
SCHEMES = """SHA SHA1 SHA256 SHA512 SSHA SSHA256 SSHA512 SMD5 MD5 PLAIN-MD5 LDAP-MD5 PLAIN CLEAR CLEARTEXT
    CRYPT DES-CRYPT MD5-CRYPT SHA256-CRYPT SHA512-CRYPT BLF-CRYPT PBKDF2 ARGON2I ARGON2ID""".split()


class LikeDovecot(ClusterCase):
    def test_commands_beyond_the_grammar(self):
        dovecot = Dovecot(self.folder)
        self.addCleanup(dovecot.destroy)
        both = [dovecot.start().imap(address(0)), self.start(users=1, databases=1).nodes[0].imap(address(0))]
        for session in both:
            session.ok("APPEND INBOX", mail.message("one"))
            session.ok(r"APPEND  INBOX  (\Seen ) ", mail.message("two"))
            session.ok("SELECT INBOX")
        chain = "SEARCH " + "OR (FROM nobody) (" * 300 + "SEEN" + ")" * 300
        for command in [*COMMANDS.replace("$", " ").splitlines()[1:], chain]:
            with self.subTest(command[:60]):
                theirs, ours = (session.run(command) for session in both)
                self.assertEqual((theirs.status, ours.status), ("OK", "OK"), ours.text)
                for kind in ("SEARCH", "SORT"):
                    self.assertEqual(ours.parsed(kind), theirs.parsed(kind))
                self.assertEqual(*([sorted(it.get("FLAGS", [])) for it in reply.fetched()] for reply in (ours, theirs)))

    def test_every_hash_of_a_listed_scheme_in_each_encoding(self):
        (self.folder / "empty.conf").touch()

        def make(scheme):
            command = ["doveadm", "-c", self.folder / "empty.conf", "pw", "-s", scheme, "-p", "sesame"]
            return subprocess.check_output(command, text=True).strip()

        with ThreadPoolExecutor(2) as pool:
            hashes = list(pool.map(make, (it + encoding for it in SCHEMES for encoding in ("", ".HEX", ".B64"))))
        hashes.append(hashes[-1].replace("ARGON2ID.B64", "argon2.base64"))
        (self.folder / "passwd").write_text("".join(f"u{n}@old.test:{it}\n" for n, it in enumerate(hashes)))
        node = self.start(users=1, databases=1).nodes[0]
        result = self.cluster.command("user import", self.folder / "passwd")
        self.assertEqual(result.returncode, 0, result.stderr)
        for number, hash in enumerate(hashes):
            session = node.imap()
            found = [session.run(f"LOGIN u{number}@old.test {it}").status for it in ("Sesame", "sesame")]
            self.assertEqual(found, ["NO", "OK"], hash)
            session.close()

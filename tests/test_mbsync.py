"""mbsync keeps a Maildir in step with Candor over TLS, and moves an account in from Dovecot."""

import mailbox
import re
import subprocess
from datetime import datetime

from harness import mail
from harness.case import ClusterCase
from harness.cluster import PASSWORD, address
from harness.dovecot import Dovecot
from harness.secure import start_securely

USER = address(0)
LETTERS = {"D": "\\Draft", "F": "\\Flagged", "P": "$Forwarded", "R": "\\Answered", "S": "\\Seen"}
# "Entwürfe", and "日本語/台北".
GERMAN, JAPANESE = "Entw&APw-rfe", "&ZeVnLIqe-/&U,BTFw-"
ACCOUNT = """
IMAPStore {name}
Host localhost
Port {port}
User {user}
Pass {password}
SSLType {security}
CertificateFile {ca_file}
SystemCertificates no
AuthMechs LOGIN
"""
BOTH_WAYS = """
MaildirStore local
Path {home}/
Inbox {home}/INBOX
SubFolders Verbatim

Channel both
Far :candor:
Near :local:
Patterns *
Create Both
Remove Both
Expunge Both
SyncState {state}/
"""
MOVING_IN = """
Channel moving
Far :dovecot:
Near :candor:
Patterns *
Create Near
Sync Pull
CopyArrivalDate yes
SyncState {state}/
"""


def as_sent(body):
    """mbsync marks each copy with a header of its own, and a Maildir's lines end in LF."""
    return mail.without_trace(re.sub(rb"X-TUID: .*\r\n", b"", re.sub(rb"\r?\n", b"\r\n", body)))


def contents(session):
    """Each folder's messages in order, as (digest, flags, date of arrival)."""
    folders = {}
    for _, attributes, _, name in session.ok('LIST "" *').parsed("LIST"):
        if "\\Noselect" in attributes:
            continue
        name = name.decode() if isinstance(name, bytes) else name
        session.ok(f'EXAMINE "{name}"')
        folders[name] = [
            (
                mail.digest(as_sent(items["BODY[]"])),
                set(items["FLAGS"]) - {"\\Recent"},
                datetime.strptime(items["INTERNALDATE"].decode().strip(), "%d-%b-%Y %H:%M:%S %z"),
            )
            for items in session.ok("UID FETCH 1:* (FLAGS INTERNALDATE BODY.PEEK[])").fetched()
        ]
    return folders


class Mbsync(ClusterCase):
    def setUp(self):
        super().setUp()
        self.nodes = start_securely(self, users=1).nodes
        self.home = self.folder / "maildir"
        self.home.mkdir()
        self.session = self.nodes[0].imap(USER)

    def account(self, name, where, security):
        ca_file, port = self.cluster.description["ca_file"], where.split(":")[1]
        return ACCOUNT.format(user=USER, password=PASSWORD, **locals())

    def sync(self, node, channel, security="IMAPS", more=""):
        where = node.entry["imaps" if security == "IMAPS" else "imap"]
        config = self.folder / "mbsyncrc"
        channel = channel.format(home=self.home, state=self.folder / "state")
        config.write_text(self.account("candor", where, security) + more + channel)
        command = ["mbsync", "--config", config, "--all"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assertNotRegex(result.stderr, "(?i)error|malformed|unexpected|UIDVALIDITY change")

    def maildir(self, folder):
        (self.home / folder).parent.mkdir(parents=True, exist_ok=True)
        return mailbox.Maildir(self.home / folder)

    def local_files(self, folder):
        return {
            mail.digest(as_sent(path.read_bytes())): path
            for part in ("cur", "new")
            for path in (self.home / folder / part).iterdir()
        }

    def set_letters(self, folder, message, letters):
        path = self.local_files(folder)[mail.digest(message)]
        path.rename(self.home / folder / "cur" / f"{path.name.split(':')[0]}:2,{letters}")

    def assert_both_hold(self, wanted):
        """`wanted` has the Maildir letters of each message in each folder."""
        there = contents(self.session)
        folders = (str(path.parent.relative_to(self.home)) for path in self.home.rglob("cur"))
        self.assertEqual([sorted(folders), sorted(there)], [sorted(wanted)] * 2)
        for folder, messages in wanted.items():
            letters = {mail.digest(message): letters for message, letters in messages.items()}
            files = self.local_files(folder)
            self.assertEqual({d: path.name.partition(":2,")[2] for d, path in files.items()}, letters)
            flags = [(digest, {LETTERS[one] for one in its}) for digest, its in letters.items()]
            self.assertCountEqual([message[:2] for message in there[folder]], flags, folder)

    def test_mail_flags_deletions_and_folders_go_both_ways_through_any_node(self):
        first, second, third = self.nodes
        kept, read, dropped, purged = (mail.message(n, 10 ** (n + 3)) for n in range(4))
        written, filed, late = map(mail.message, ("written", "filed", "late"))
        for message in (kept, read, dropped, purged):
            first.lmtp().deliver(USER, message)
        for folder in ("Short-lived", GERMAN):
            self.session.ok(f"CREATE {folder}")
        self.session.ok(rf"APPEND {GERMAN} (\Draft)", filed)
        self.sync(second, BOTH_WAYS)
        inbox = dict.fromkeys((kept, read, dropped, purged), "")
        self.assert_both_hold({"INBOX": inbox, GERMAN: {filed: "D"}, "Short-lived": {}})

        self.set_letters("INBOX", read, "RS")
        self.set_letters(GERMAN, filed, "F")
        self.local_files("INBOX")[mail.digest(dropped)].unlink()
        for folder in ("Work", "Work/Two words"):
            self.maildir(folder).add(written.replace(b"\r\n", b"\n"))
        self.set_letters("Work", written, "S")
        (self.home / "Short-lived/cur").rmdir()
        self.session.ok("SELECT INBOX")
        for command in (r"STORE 1:2 +FLAGS (\Flagged)", r"STORE 4 +FLAGS (\Deleted)", "EXPUNGE"):
            self.session.ok(command)
        self.session.ok("CREATE Later")
        self.session.ok("COPY 1 Later")
        third.lmtp().deliver(USER, late)
        self.sync(third, BOTH_WAYS, security="STARTTLS")
        wanted = {"INBOX": {kept: "F", read: "FRS", late: ""}, GERMAN: {filed: "F"}}
        wanted |= {"Later": {kept: "F"}, "Work": {written: "S"}, "Work/Two words": {written: ""}}
        self.assert_both_hold(wanted)

        # A failover changes nothing that mbsync remembers, so it has nothing to do again.
        before = sorted(self.home.rglob("*"))
        active = self.cluster.node(self.cluster.databases()[self.cluster.database_of(USER)]["active"])
        active.kill()
        self.sync(self.cluster.living(), BOTH_WAYS)
        self.session = self.cluster.living().imap(USER)
        self.assert_both_hold(wanted)
        self.assertEqual(sorted(self.home.rglob("*")), before)

    def test_account_moves_in_from_dovecot_with_folders_flags_and_dates(self):
        dovecot = Dovecot(self.folder)
        self.addCleanup(dovecot.destroy)
        old = dovecot.start().imap(USER)
        folders = ["Sent Items", "Work", "Work/2019", "Work/2019/R&-D", "INBOX/Kept", GERMAN]
        folders += [JAPANESE.split("/")[0], JAPANESE]
        for folder in (*folders, "Empty"):
            old.ok(f'CREATE "{folder}"')
        for number in range(200):
            flags = " ".join(f for bit, f in enumerate(LETTERS.values()) if number >> bit & 1)
            zone = ("+0000", "-0800", "+0545")[number % 3]
            date = f"{number % 28 + 1:02}-Feb-{1975 + number // 4} 23:{number % 60:02}:59 {zone}"
            message = mail.message(number, 3_000_000 if number == 7 else 2000)
            old.ok(f'APPEND "{["INBOX", *folders][number % 9]}" ({flags}) "{date}"', message)
        source = self.account("dovecot", dovecot.address, "None")

        self.sync(self.nodes[1], MOVING_IN, more=source)
        self.assertEqual(sum(map(len, contents(old).values())), 200)
        self.assertEqual(contents(self.session), contents(old))

        # The last pass, at the cut-over, brings only what has changed since.
        old.ok("APPEND Work", mail.message("last"))
        for command in ("SELECT INBOX", r"STORE 1:5 FLAGS (\Flagged)"):
            old.ok(command)
        self.sync(self.nodes[2], MOVING_IN, more=source)
        self.assertEqual(contents(self.session), contents(old))

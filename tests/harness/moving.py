"""An account to move, all that a client can see of it, and mail apps that must notice nothing."""

import re
import socket
import subprocess
import threading
import zlib
from datetime import datetime

from . import mail
from .cluster import PASSWORD
from .system import claim_ports, connect

FLAGS = ["\\Draft", "\\Flagged", "$Forwarded", "\\Answered", "\\Seen", "Project-X"]
# "Entwürfe", and "日本語/台北", whose parent is no folder.
FOLDERS = ["INBOX", "Gesendet", "Work", "Work/R&-D 2019", "INBOX/Kept", "Entw&APw-rfe", "&ZeVnLIqe-/&U,BTFw-"]
SENT = "mailbox Gesendet {\n special_use = \\Sent\n}"

MBSYNC = """
IMAPStore far
Host 127.0.0.1
Port {port}
User {user}
Pass {password}
SSLType None
AuthMechs LOGIN

MaildirStore near
Path {home}/mail/
Inbox {home}/mail/INBOX
SubFolders Verbatim

Channel both
Far :far:
Near :near:
Patterns *
Create Both
Expunge Both
SyncState {home}/state/
"""
OFFLINEIMAP = """
[general]
accounts = only
metadata = {home}/state
[Account only]
localrepository = near
remoterepository = far
[Repository near]
type = Maildir
localfolders = {home}/mail
sep = !
[Repository far]
type = IMAP
remotehost = 127.0.0.1
remoteport = {port}
remoteuser = {user}
remotepass = {password}
ssl = no
starttls = no
createfolders = no
"""


def fill(session, messages=140, separator="/"):
    """With gaps in the UIDs, a UIDNEXT beyond the last, and MODSEQs out of the UIDs' order."""
    folders = [name.replace("/", separator) for name in FOLDERS]
    for folder in (*folders[1:], "Empty"):
        session.ok(f'CREATE "{folder}"')
    for folder in (*folders[1:4], "Gone"):
        session.run(f'SUBSCRIBE "{folder}"')
    for number in range(messages):
        flags = " ".join(flag for bit, flag in enumerate(FLAGS) if number >> bit & 1)
        date = f"{number % 28 + 1:02}-Feb-{1990 + number // 4} 23:{number % 60:02}:59 -0800"
        message = mail.message(number, 3_000_000 if number == 7 else 2000)
        session.ok(f'APPEND "{folders[number % len(folders)]}" ({flags}) "{date}"', message)
    session.ok("ENABLE CONDSTORE")
    for folder in folders:
        session.ok(f'SELECT "{folder}"')
        for command in (r"STORE 1,4:5,* +FLAGS (\Deleted)", "EXPUNGE", "STORE 2 +FLAGS (Late)"):
            session.ok(command)
    session.ok("UNSELECT")


def names(session, command):
    for _, attributes, separator, name, *_ in session.ok(f'{command} "" *').parsed(command):
        name = name.decode() if isinstance(name, bytes) else name
        yield name, name.replace(separator.decode(), "/"), set(attributes)


def folder_state(session, name, modseqs=True):
    opened = session.ok(f'EXAMINE "{name}" (CONDSTORE)')
    codes = ["UIDVALIDITY", "UIDNEXT", *["HIGHESTMODSEQ"] * modseqs]
    state = {code: opened.code(code) for code in codes}
    for it in session.ok("UID FETCH 1:* (FLAGS INTERNALDATE MODSEQ ENVELOPE BODY.PEEK[])").fetched():
        date = datetime.strptime(it["INTERNALDATE"].decode().strip(), "%d-%b-%Y %H:%M:%S %z")
        flags = set(it["FLAGS"]) - {"\\Recent"}
        state[int(it["UID"])] = (mail.digest(it["BODY[]"]), it["ENVELOPE"][1], flags, date, modseqs and it["MODSEQ"])
    return state


def everything(session, modseqs=True):
    state = {"subscribed": sorted(name for _, name, _ in names(session, "LSUB"))}
    for spelled, name, attributes in list(names(session, "LIST")):
        if not attributes & {"\\Noselect", "\\NonExistent"}:
            state[name] = folder_state(session, spelled, modseqs)
            state[name]["sent"] = "\\Sent" in attributes
    return state


class Relay:
    """Stands before a server, records both directions, and lets `meddle` change what the server sends.

    If `meddle` returns None, the connection is cut.
    """

    def __init__(self, case, server, meddle=lambda data: data):
        self.server, self.meddle, self.asked, self.answered_bytes = server, meddle, bytearray(), 0
        self.port, self.of_connection = claim_ports(), threading.local()
        self.address = f"127.0.0.1:{self.port}"
        self.listener = socket.create_server(("127.0.0.1", self.port))
        case.addCleanup(self.listener.close)
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            try:
                client, _ = self.listener.accept()
            except OSError:
                return
            server = connect(self.server, 120)
            for way in ((client, server, self.note), (server, client, self.pass_on)):
                threading.Thread(target=self.carry, args=way, daemon=True).start()

    def note(self, data):
        """After COMPRESS, it records what the client's bytes stand for."""
        inflater = getattr(self.of_connection, "inflater", None)
        self.asked += inflater.decompress(data) if inflater else data
        if not inflater and self.asked.endswith(b" COMPRESS DEFLATE\r\n"):
            self.of_connection.inflater = zlib.decompressobj(-zlib.MAX_WBITS)
        return data

    def pass_on(self, data):
        self.answered_bytes += len(data)
        return self.meddle(data)

    def carry(self, source, target, change):
        try:
            while (data := source.recv(1 << 16)) and (data := change(data)) is not None:
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


class Apps:
    """mbsync and offlineimap3, each with a Maildir of its own. To them the server never changes its name."""

    def __init__(self, case, user):
        self.case, self.home, self.relay = case, case.folder / "apps", Relay(case, None)
        for name, config in (("mbsync", MBSYNC), ("offlineimap", OFFLINEIMAP)):
            home = self.home / name
            (home / "mail").mkdir(parents=True)
            (home / "config").write_text(config.format(home=home, port=self.relay.port, user=user, password=PASSWORD))

    def files(self):
        return sorted(path for path in self.home.glob("*/mail/**/*") if path.parent.name in ("cur", "new"))

    def sync(self, server):
        """Returns how many messages each asked for."""
        self.relay.server, asked = server, []
        for name, options in (("mbsync", ["--all"]), ("offlineimap", ["-o", "-u", "quiet"])):
            self.relay.asked.clear()
            command = [name, "-c", self.home / name / "config", *options]
            result = subprocess.run(command, capture_output=True, text=True, timeout=120)
            said = result.stdout + result.stderr
            self.case.assertEqual(result.returncode, 0, said)
            self.case.assertNotRegex(said, "(?i)error|malformed|unexpected|UID ?VALIDITY (change|problem)")
            self.case.assertNotRegex(bytes(self.relay.asked), rb"(?i) (APPEND|STORE) ")
            asked.append(len(re.findall(rb"(?i)BODY\.PEEK\[\]", self.relay.asked)))
        return asked

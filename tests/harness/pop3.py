"""A POP3 client, one that records what it does, fetchmail, and Dovecot's POP3 and ManageSieve."""

import os
import re
import subprocess

from . import mail
from .client import SUBJECT, Client, Interrupted
from .cluster import PASSWORD
from .dovecot import Dovecot
from .history import Expunge, Fetch, Listing, Store
from .system import awaiting_greeting, connect

MORE_PROTOCOLS = """
protocols = imap pop3 sieve
service pop3-login {{
  chroot =
  inet_listener pop3 {{
    port = {}
  }}
  inet_listener pop3s {{
    port = 0
  }}
}}
service managesieve-login {{
  chroot =
  inet_listener sieve {{
    port = {}
  }}
}}
"""


class Pop3:
    def __init__(self, address, user=None, connect=connect):
        self.socket = connect(address, 90)
        self.input = self.socket.makefile("rb")
        with awaiting_greeting(self.socket):
            self.greeting = self.line()
        if user:
            self.log_in(user)

    def log_in(self, user):
        self.ok(f"USER {user}")
        self.ok(f"PASS {PASSWORD}")

    def close(self):
        self.input.close()
        self.socket.close()

    def line(self):
        if not (line := self.input.readline()).endswith(b"\r\n"):
            raise ConnectionError("closed")
        return line

    def run(self, command):
        self.socket.sendall(command.encode() + b"\r\n")
        return self.line().decode().rstrip()

    def ok(self, command):
        if (status := self.run(command)).startswith("-ERR [SYS/TEMP]"):
            raise ConnectionError(status)
        assert status.startswith("+OK"), f"{command}: {status}"
        return status

    def data(self):
        return b"".join(line.removeprefix(b".") for line in iter(self.line, b".\r\n"))

    def read(self, command):
        self.ok(command)
        return self.data()

    def listing(self, command):
        return {int(number): value for number, value in map(str.split, self.read(command).decode().splitlines())}


class Collector(Client):
    """Downloads and deletes its node's share of INBOX, under the checks of the history."""

    def collect(self, load):
        self.pop3 = None
        try:
            mine = [it for it in self.open() if load.owns(self, it[1]) and (self.user, it[1]) not in load.doubtful]
            for number, subject in mine:
                with self.recording(Fetch, validity=self.validity, subject=subject) as fetch:
                    body = self.pop3.read(f"RETR {number}")
                    fetch.digest, fetch.digest_after_trace = mail.digest(body), mail.digest(mail.without_trace(body))
                    self.pop3.ok(f"DELE {number}")
            subjects = tuple(subject for _, subject in mine)
            # Some sessions break off, and must have deleted nothing.
            if len(subjects) % 3:
                flagging = self.recording(Store, subjects=subjects, flag="\\Deleted")
                with load.doubting(self, subjects), flagging, self.recording(Expunge, subjects=subjects):
                    self.pop3.ok("QUIT")
        finally:
            if self.pop3:
                self.pop3.close()

    def conclude(self, entry, error=None):
        """A QUIT is recorded twice, and both entries get its error."""
        super().conclude(entry, error.__cause__ if isinstance(error, Interrupted) else error)

    def open(self):
        """Each message's number and subject."""
        found = []
        # An empty maildrop tells no UIDVALIDITY.
        if self.validity is None:
            self.log_in()
            self.list()
            self.close()
        with self.recording(Listing, validity=self.validity, hidden_flags=("\\Deleted",)) as listing:
            self.pop3 = Pop3(self.node.entry["pop3"], self.user)
            for number, name in self.pop3.listing("UIDL").items():
                self.validity = listing.validity = int(name[8:], 16)
                if (status := self.pop3.run(f"TOP {number} 0")).startswith("+OK"):
                    found.append((number, SUBJECT.search(self.pop3.data()).group().decode()))
                    listing.messages.append((int(name[:8], 16), found[-1][1], ()))
                elif "[SYS/TEMP]" in status:
                    raise ConnectionError(status)
                else:
                    assert "expunged" in status, status
        return found


def fetchmail(home, server, user, *options):
    """Returns how many messages it has downloaded. They are added to `home`/mail."""
    home.mkdir(exist_ok=True)
    (home / "rc").touch(0o600)
    (home / "rc").write_text(
        f"poll 127.0.0.1 proto pop3 port {server.split(':')[1]} uidl auth password\n"
        f'user "{user}" password "{PASSWORD}" sslproto "" mda "cat >> {home}/mail"\n'
    )
    command = ["fetchmail", "-f", home / "rc", "--pidfile", home / "pid", "--nosyslog", "--norewrite", *options]
    result = subprocess.run(command, capture_output=True, env=os.environ | {"FETCHMAILHOME": str(home)}, timeout=120)
    assert result.returncode in (0, 1), result.stdout + result.stderr
    return len(re.findall(rb"reading message", result.stdout))


def dovecot_with_pop3(folder, more="", **options):
    """Not started yet. It has the addresses `pop3` and `sieve`."""
    dovecot = Dovecot(folder, **options)
    ports = dovecot.port + 2, dovecot.port + 3
    dovecot.settings["more"] = MORE_PROTOCOLS.format(*ports) + more
    dovecot.pop3, dovecot.sieve = (f"127.0.0.1:{port}" for port in ports)
    return dovecot

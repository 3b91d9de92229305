"""One user's client on one node, which records all that it does."""

import contextlib
import itertools
import re
import time

from . import mail
from .history import OK, TRY_AGAIN, Exchange, Expunge, Fetch, Listing, Move, Save, Status, Store
from .imap import ImapError, numbers_in, parse
from .lmtp import LmtpError

UID = re.compile(rb"[( ]UID (\d+)")
FLAGS = re.compile(rb"[( ]FLAGS \(([^)]*)\)")
SUBJECT = re.compile(rb"mail-\d+")
serial_numbers = itertools.count()


class Interrupted(Exception):
    """A request failed. The history says how, and the client's connections are closed."""


def listed(line):
    # Patterns, because parsing whole envelopes would starve the other clients' threads.
    subject = SUBJECT.search(line)
    flags = FLAGS.search(line).group(1).decode().split()
    return (
        int(UID.search(line).group(1)),
        subject.group().decode() if subject else repr(parse(line)),
        tuple(flag for flag in flags if flag != "\\Recent"),
    )


class Client:
    def __init__(self, history, user, node):
        self.history = history
        self.user = user
        self.node = node
        self.lmtp = self.imap = self.folder = self.validity = None

    def close(self):
        for connection in filter(None, (self.lmtp, self.imap)):
            connection.close()
        self.lmtp = self.imap = self.folder = None

    @contextlib.contextmanager
    def recording(self, kind, **fields):
        entry = kind(self.user, self.node.id, start=time.monotonic(), **fields)
        self.history.append(entry)
        try:
            yield entry
            entry.outcome = OK
        except Exception as error:
            entry.error = repr(error)
            refused = isinstance(error, (LmtpError, ImapError))
            if error.retryable if refused else isinstance(error, ConnectionError):
                entry.outcome = TRY_AGAIN
            self.close()
            raise Interrupted from error
        finally:
            entry.end = time.monotonic()

    def log_in(self):
        if not self.imap:
            with self.recording(Exchange):
                self.imap = self.node.imap(self.user)

    def begin_delivery(self):
        with self.recording(Exchange):
            self.lmtp = self.lmtp or self.node.lmtp()
            self.lmtp.begin(self.user)

    @contextlib.contextmanager
    def saving(self, size, by_lmtp):
        subject = f"mail-{next(serial_numbers)}"
        message = mail.message(subject, size)
        fields = {"subjects": (subject,), "digest": mail.digest(message), "by_lmtp": by_lmtp}
        with self.recording(Save, **fields) as save:
            yield save, message

    def finish_delivery(self, size=2000):
        with self.saving(size, by_lmtp=True) as (_, message):
            self.lmtp.finish(message)

    def deliver(self, size=2000):
        self.begin_delivery()
        self.finish_delivery(size)

    def append(self, size=2000):
        with self.saving(size, by_lmtp=False) as (save, message):
            save.validity, uid = map(int, self.imap.ok("APPEND INBOX", message).code("APPENDUID"))
            save.uids = {save.subjects[0]: uid}

    def status(self, folder="INBOX"):
        with self.recording(Status, folder=folder) as status:
            values = self.imap.status(folder)
            status.validity, status.next_uid = values["UIDVALIDITY"], values["UIDNEXT"]

    def list(self, folder="INBOX"):
        """Selects the folder, or polls it if it is selected, and lists its messages."""
        with self.recording(Listing, folder=folder) as listing:
            if folder == self.folder:
                self.imap.ok("NOOP")
            else:
                self.validity = int(self.imap.ok(f"SELECT {folder}").code("UIDVALIDITY")[0])
                self.folder = folder
            lines = self.imap.ok("UID FETCH 1:* (FLAGS ENVELOPE)").lines("FETCH")
            listing.messages = [listed(line) for line in lines if b"ENVELOPE" in line]
            listing.validity = self.validity
        return listing.messages

    def fetch(self, uid, subject):
        fields = {"folder": self.folder, "validity": self.validity, "subject": subject}
        with self.recording(Fetch, **fields) as fetch:
            if (body := self.imap.body(uid)) is not None:
                fetch.digest = mail.digest(body)
                fetch.digest_after_trace = mail.digest(mail.without_trace(body))

    def store(self, uid, subject, flag, present):
        with self.recording(Store, subjects=(subject,), flag=flag, present=present):
            self.imap.ok(f"UID STORE {uid} {'+' if present else '-'}FLAGS ({flag})")

    def move(self, subject_by_uid):
        with self.recording(Move, subjects=tuple(subject_by_uid.values())) as move:
            reply = self.imap.ok(f"UID MOVE {','.join(map(str, subject_by_uid))} {move.folder}")
            validity, old, new = reply.code("COPYUID")
            move.validity = int(validity)
            move.uids = {subject_by_uid[o]: n for o, n in zip(numbers_in(old), numbers_in(new))}
            assert len(move.uids) == len(subject_by_uid), reply

    def expunge(self, uid, subject):
        self.store(uid, subject, "\\Deleted", True)
        with self.recording(Expunge, subjects=(subject,)):
            self.imap.ok(f"UID EXPUNGE {uid}")

"""One user's client on one node, which records all that it does."""

import contextlib
import functools
import itertools
import re
import time

from . import mail
from .history import OK, TRY_AGAIN, Copy, Exchange, Expunge, Fetch, Glance, Listing, Move
from .history import Overwrite, Save, Status, Store
from .imap import ImapError, numbers_in, parse
from .lmtp import LmtpError, stuffed

UID = re.compile(rb"[( ]UID (\d+)")
FLAGS = re.compile(rb"[( ]FLAGS \(([^)]*)\)")
SUBJECT = re.compile(rb"mail-\d+")
# Holds one message, whose keywords are the bits of a number.
SHARED_FOLDER = "Shared"
# Such keywords belong to one mirror each, which checks them itself.
PRIVATE_KEYWORD = "$Mirror"
serial_numbers = itertools.count()
shared_values = itertools.count(1)


class Interrupted(Exception):
    """A request failed. The history says how, and the client's connections are closed."""


@functools.lru_cache(maxsize=1 << 15)
def listed(line):
    # Patterns, because parsing whole envelopes would starve the other clients' threads.
    # The cache also lets a long history's listings share their memory.
    subject = SUBJECT.search(line)
    flags = FLAGS.search(line).group(1).decode().split()
    return (
        int(UID.search(line).group(1)),
        subject.group().decode() if subject else repr(parse(line)),
        tuple(flag for flag in flags if flag != "\\Recent" and PRIVATE_KEYWORD not in flag),
    )


def uid_set(uids):
    return ",".join(map(str, uids))


class Client:
    def __init__(self, history, user, node, cut_off=ConnectionError):
        """`cut_off` is the kind of exception that counts as a closed connection."""
        self.cut_off = cut_off
        self.history = history
        self.user = user
        self.node = node
        self.lmtp = self.imap = self.folder = self.validity = None

    def close(self):
        for connection in filter(None, (self.lmtp, self.imap)):
            connection.close()
        self.lmtp = self.imap = self.folder = None

    def record(self, kind, user, **fields):
        entry = kind(user, self.node.id, start=time.monotonic(), **fields)
        self.history.append(entry)
        return entry

    def conclude(self, entry, error=None):
        entry.end = time.monotonic()
        if error is None:
            entry.outcome = OK
            return
        entry.error = repr(error)
        entry.is_refused = isinstance(error, ImapError) and error.status == "NO"
        refused = isinstance(error, (LmtpError, ImapError))
        if error.retryable if refused else isinstance(error, self.cut_off):
            entry.outcome = TRY_AGAIN

    @contextlib.contextmanager
    def recording(self, kind, **fields):
        entry = self.record(kind, self.user, **fields)
        try:
            yield entry
        except Exception as error:
            self.conclude(entry, error)
            self.close()
            raise Interrupted from error
        self.conclude(entry)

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

    def deliver_to_all(self, users, size):
        """One message on a connection of its own. Each recipient has its own reply and entry."""
        subject = f"mail-{next(serial_numbers)}"
        message = mail.message(subject, size)
        fields = {"subjects": (subject,), "digest": mail.digest(message)}

        def await_reply(entry):
            try:
                self.lmtp.expect(250)
            except (LmtpError, OSError) as error:
                self.conclude(entry, error)
            else:
                self.conclude(entry)
            return entry.outcome == OK

        self.close()
        with contextlib.closing(self):
            with self.recording(Exchange):
                self.lmtp = self.node.lmtp()
                self.lmtp.send(b"MAIL FROM:<sender@client.test>\r\n")
                self.lmtp.expect(250)
                self.lmtp.send("".join(f"RCPT TO:<{user}>\r\n" for user in users).encode())
            recipients = [self.record(Exchange, user) for user in users]
            users = [entry.user for entry in recipients if await_reply(entry)]
            if not users:
                return
            with self.recording(Exchange):
                self.lmtp.send(b"DATA\r\n")
                self.lmtp.expect(354)
            saves = [self.record(Save, user, **fields) for user in users]
            # A broken connection fails the replies too.
            with contextlib.suppress(OSError):
                self.lmtp.send(stuffed(message))
            for save in saves:
                await_reply(save)

    def append(self, size=2000):
        with self.saving(size, by_lmtp=False) as (save, message):
            save.validity, uid = map(int, self.imap.ok("APPEND INBOX", message).code("APPENDUID"))
            save.uids = {save.subjects[0]: uid}

    def status(self, folder="INBOX"):
        with self.recording(Status, folder=folder) as status:
            values = self.imap.status(folder)
            status.validity, status.next_uid = values["UIDVALIDITY"], values["UIDNEXT"]
            status.count = values["MESSAGES"]

    def select(self, folder):
        self.validity = int(self.imap.ok(f"SELECT {folder}").code("UIDVALIDITY")[0])
        self.folder = folder

    def list(self, folder="INBOX"):
        """Selects the folder, or polls it if it is selected, and lists its messages."""
        with self.recording(Listing, folder=folder) as listing:
            if folder == self.folder:
                self.imap.ok("NOOP")
            else:
                self.select(folder)
            lines = self.imap.ok("UID FETCH 1:* (FLAGS ENVELOPE)").lines("FETCH")
            items = (line.partition(b"FETCH")[2] for line in lines if b"ENVELOPE" in line)
            listing.messages = list(map(listed, items))
            listing.validity = self.validity
        return listing.messages

    def fetch(self, uid, subject):
        fields = {"folder": self.folder, "validity": self.validity, "subject": subject}
        with self.recording(Fetch, **fields) as fetch:
            if (body := self.imap.body(uid)) is not None:
                fetch.digest = mail.digest(body)
                fetch.digest_after_trace = mail.digest(mail.without_trace(body))

    def changing(self, kind, subject_by_uid, **fields):
        subjects = tuple(subject_by_uid.values())
        return self.recording(kind, subjects=subjects, source=self.folder, **fields)

    def store(self, uid, subject, flag, present):
        self.store_all({uid: subject}, flag, present)

    def store_all(self, subject_by_uid, flag, present):
        with self.changing(Store, subject_by_uid, flag=flag, present=present):
            sign = "+" if present else "-"
            self.imap.ok(f"UID STORE {uid_set(subject_by_uid)} {sign}FLAGS ({flag})")

    def transfer(self, kind, subject_by_uid):
        with self.changing(kind, subject_by_uid) as change:
            verb = kind.__name__.upper()
            reply = self.imap.ok(f"UID {verb} {uid_set(subject_by_uid)} {change.folder}")
            validity, old, new = reply.code("COPYUID")
            change.validity = int(validity)
            change.uids = {subject_by_uid[o]: n for o, n in zip(numbers_in(old), numbers_in(new))}
            assert len(change.uids) == len(subject_by_uid), reply

    def move(self, subject_by_uid):
        self.transfer(Move, subject_by_uid)

    def copy(self, subject_by_uid):
        self.transfer(Copy, subject_by_uid)

    def expunge(self, uid, subject):
        self.expunge_all({uid: subject})

    def expunge_all(self, subject_by_uid):
        self.store_all(subject_by_uid, "\\Deleted", True)
        with self.changing(Expunge, subject_by_uid):
            self.imap.ok(f"UID EXPUNGE {uid_set(subject_by_uid)}")

    def open_shared(self):
        self.log_in()
        if self.folder != SHARED_FOLDER:
            with self.recording(Exchange):
                self.select(SHARED_FOLDER)

    def overwrite_shared(self):
        self.open_shared()
        value = next(shared_values)
        bits = (f"$Bit{bit}" for bit in range(value.bit_length()) if value >> bit & 1)
        with self.recording(Overwrite, value=value):
            self.imap.ok(f"STORE 1 FLAGS.SILENT ({' '.join(bits)})")

    def glance_at_shared(self):
        self.open_shared()
        with self.recording(Glance, folder=SHARED_FOLDER, validity=self.validity) as glance:
            # The last line counts: news of another client's change may come with the answer.
            for items in self.imap.ok("FETCH 1 FLAGS").fetched():
                bits = (flag for flag in items["FLAGS"] if flag != "\\Recent")
                glance.value = sum(1 << int(flag.removeprefix("$Bit")) for flag in bits)

"""Sessions that follow an INBOX which the load keeps changing, and fetch no message's flags twice."""

import contextlib
import itertools
import threading
import time

from ..client import PRIVATE_KEYWORD, Client
from ..history import Exchange
from ..imap import ImapError, Reply
from .records import Confusion, Highest, Reflection, Resync
from .view import Contradiction, View

# What each enables, whether it idles, and whether it keeps moving to another node.
STYLES = {
    "polling": ("", False, False),
    "idling": ("", True, False),
    "idling rev2": ("IMAP4rev2 CONDSTORE", True, False),
    "polling qresync": ("QRESYNC", False, True),
    "idling qresync": ("QRESYNC", True, True),
}
AGREEMENT_SECONDS = 15
serial_numbers = itertools.count()


def end_idle(session):
    with contextlib.suppress(OSError):
        session.socket.sendall(b"DONE\r\n")


def idle(session, hear, on_start=lambda: None):
    """Passes on each untagged response until the IDLE ends, and returns the tagged one."""
    session.socket.sendall(b"idle IDLE\r\n")
    while not (line := session.line()).startswith(b"idle "):
        on_start() if line.startswith(b"+") else hear(line)
    reply = Reply(*line[5:-2].decode().split(" ", 1), [])
    if reply.status != "OK":
        raise ImapError("IDLE", reply)
    return reply


class Mirror(Client):
    def __init__(self, load, user, node, style):
        super().__init__(load.history, user, node)
        self.nodes = load.cluster.nodes
        self.style = style
        self.enabled, self.idles, self.roams = STYLES[style]
        self.keyword = f"{PRIVATE_KEYWORD}{next(serial_numbers)}"
        self.view = View(self.roams)

    def confess(self, promise, detail):
        fields = {"promise": promise, "detail": f"{self.style}: {detail}"}
        self.conclude(self.record(Confusion, self.user, **fields))
        self.view = View(self.roams)

    @contextlib.contextmanager
    def listening(self, kind=Exchange, **fields):
        with self.recording(kind, **fields) as entry:
            try:
                yield entry
            except Contradiction as contradiction:
                self.confess(*contradiction.args)
                raise

    def run(self, command):
        self.view.transcript.append(command)
        reply = self.imap.run(command)
        for line in reply.untagged:
            self.view.hear(line, numbers_hold=command.startswith(("FETCH", "STORE", "SEARCH")))
        self.view.conclude(f"{reply.status} {reply.text}")
        if reply.status != "OK" and not reply.text.startswith("[EXPUNGEISSUED]"):
            raise ImapError(command, reply)
        return reply

    def open(self, dice):
        self.log_in()
        if self.enabled:
            with self.recording(Exchange):
                self.imap.ok(f"ENABLE {self.enabled}")
        self.view.forget_unknown()
        command, resyncs = "SELECT INBOX", self.roams and self.view.slots and self.view.synced_to
        if resyncs:
            known = dice.choice(["", f" 1:{self.view.slots[-1].uid}"])
            command += f" (QRESYNC ({self.validity} {self.view.synced_to}{known}))"
        else:
            self.view = View(self.roams)
        with self.listening(Resync if resyncs else Exchange) as entry:
            self.view.transcript.append(command)
            reply = self.imap.ok(command)
            entry.vanished = self.view.resume(reply.untagged)
            self.view.conclude(f"OK {reply.text}")
            self.folder, self.validity = "INBOX", int(reply.code("UIDVALIDITY")[0])
            highest = self.enabled and int(reply.code("HIGHESTMODSEQ")[0])
        if highest:
            noted = self.record(Highest, self.user, folder="INBOX", modseq=highest)
            noted.start = entry.start
            self.conclude(noted)

    def fetch_new(self):
        if numbers := self.view.unknown():
            with self.listening():
                self.run(f"FETCH {','.join(map(str, numbers))} (UID FLAGS ENVELOPE)")

    def wait_for_news(self, seconds):
        done = threading.Timer(seconds, end_idle, [self.imap])
        with self.listening():
            self.view.transcript.append("IDLE")
            self.view.conclude(f"OK {idle(self.imap, self.view.hear, done.start).text}")

    def reflect(self):
        """Until a NOOP brings no new message, since only then is the picture whole."""
        for _ in range(4):
            self.fetch_new()
            with self.listening() as poll:
                self.run("NOOP")
            if not self.view.unknown():
                messages = [
                    (uid, subject, tuple(f for f in flags if not f.startswith(PRIVATE_KEYWORD)))
                    for uid, subject, flags in self.view.messages()
                ]
                fields = {"validity": self.validity, "messages": messages}
                reflection = self.record(Reflection, self.user, **fields)
                reflection.start = poll.start
                return self.conclude(reflection)

    def meddle(self, dice):
        """Uses a sequence number, which must mean the same to both sides. News must not get lost."""
        if not self.view.slots:
            return
        number = dice.randint(1, len(self.view.slots))
        slot = self.view.slots[number - 1]
        with self.listening():
            if not slot.subject or dice.random() < 0.5:
                return self.run(f"FETCH {number} UID")
            present = self.keyword not in slot.flags
            self.run(f"STORE {number} {'+' if present else '-'}FLAGS.SILENT ({self.keyword})")
            slot.flags = slot.flags | {self.keyword} if present else slot.flags - {self.keyword}

    def step(self, dice):
        if not self.folder:
            self.open(dice)
        if self.idles:
            self.wait_for_news(dice.uniform(0, 0.3))
            self.fetch_new()
        self.meddle(dice)
        # Often just after a command in which the server has had to hold expunges back.
        if self.roams and dice.random() < 0.3:
            self.close()
            self.node = dice.choice(self.nodes)
        elif dice.random() < 0.5:
            self.reflect()

    def agree(self, dice):
        """Once all writers have stopped. An idler must get there without a NOOP."""
        deadline = time.monotonic() + AGREEMENT_SECONDS
        if not self.folder:
            self.open(dice)
        while True:
            self.wait_for_news(0.1) if self.idles else self.reflect()
            self.fetch_new()
            with self.recording(Exchange), contextlib.closing(self.node.imap(self.user)) as fresh:
                truth = View()
                truth.resume(fresh.ok("EXAMINE INBOX").untagged)
                for line in fresh.ok("UID FETCH 1:* (FLAGS ENVELOPE)").untagged:
                    truth.hear(line)
            if (mine := self.view.messages()) == truth.messages():
                return
            if time.monotonic() > deadline:
                return self.confess("mirror differs", set(mine) ^ set(truth.messages()))

"""A recording client that pipelines its APPEND, COPY and MOVE commands."""

import contextlib

from . import mail
from .client import Client, Interrupted, serial_numbers
from .history import OK, Copy, Move, Save
from .imap import ImapError, Reply

# Too long for the index, and short enough that each is all tail.
TAIL_SIZES = range(3_000, 7_000)
MOST_IN_A_RUN = 8


class Pipeliner(Client):
    def step(self, load, dice):
        self.log_in()
        self.append_each([dice.choice(TAIL_SIZES) for _ in range(dice.randint(2, MOST_IN_A_RUN))])
        kind = dice.choice((Copy, Move))
        barred = load.doubtful | load.copied if kind is Copy else load.doubtful
        mine = [(uid, it) for uid, it, _ in self.list() if load.owns(self, it) and (self.user, it) not in barred]
        chosen = dict(sorted(dice.sample(mine, min(len(mine), MOST_IN_A_RUN))))
        if kind is Copy:
            load.copied.update([(self.user, it) for it in chosen.values()])
        with load.doubting(self, chosen.values()):
            self.transfer_each(kind, chosen)
        load.tidy(self, dice)

    def append_each(self, sizes):
        commands = {}
        for size in sizes:
            subject = f"mail-{next(serial_numbers)}"
            message = mail.message(subject, size)
            save = self.record(Save, self.user, subjects=(subject,), digest=mail.digest(message), by_lmtp=False)
            commands[save] = b"APPEND INBOX {%d+}\r\n%s" % (len(message), message)
        for save, reply in self.run_all(commands):
            save.validity, save.uids[save.subjects[0]] = map(int, reply.code("APPENDUID"))

    def transfer_each(self, kind, subject_by_uid):
        commands = {}
        for uid, subject in subject_by_uid.items():
            change = self.record(kind, self.user, subjects=(subject,))
            commands[change] = f"UID {kind.__name__} {uid} {change.folder}".encode()
        for change, reply in self.run_all(commands):
            change.validity, source, target = map(int, reply.code("COPYUID"))
            assert (subject_by_uid[source],) == change.subjects, reply
            change.uids = {change.subjects[0]: target}

    def run_all(self, commands):
        """Concludes each command's entry, and yields those that got OK, with their replies."""
        # A broken connection fails the replies too.
        with contextlib.suppress(OSError):
            self.imap.socket.sendall(b"".join(b"p %s\r\n" % it for it in commands.values()))
        for entry, command in commands.items():
            try:
                reply = self.next_reply(command)
            except (ImapError, OSError) as error:
                self.conclude(entry, error)
            else:
                self.conclude(entry)
                yield entry, reply
        if any(entry.outcome != OK for entry in commands):
            self.close()
            raise Interrupted

    def next_reply(self, command):
        untagged = []
        while not (line := self.imap.line()).startswith(b"p "):
            untagged.append(line)
        reply = Reply(*line.decode().rstrip().split(" ", 2)[1:], untagged)
        if reply.status != "OK":
            raise ImapError(command, reply)
        return reply

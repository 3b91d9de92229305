"""Clients on all nodes that race to change one message's flags with UNCHANGEDSINCE."""

import itertools

from ..client import Client
from ..history import Exchange
from .records import Highest, Peek, Swap

RACED_FOLDER = "Raced"
values = itertools.count(1)


def states_in(reply):
    """As with the shared message, the keywords are the bits of a number."""
    return [
        (int(items["MODSEQ"][0]), sum(1 << int(f[4:]) for f in items["FLAGS"] if f != "\\Recent"))
        for items in reply.fetched()
        if "FLAGS" in items
    ]


class Racer(Client):
    def peek(self):
        self.log_in()
        if not self.folder:
            with self.recording(Exchange):
                self.imap.ok("ENABLE CONDSTORE")
                self.select(RACED_FOLDER)
                # It is not 1 in a database that has skipped UIDs.
                self.uid = next(int(it["UID"]) for it in self.imap.ok("FETCH 1 UID").fetched() if "UID" in it)
        with self.recording(Peek) as peek:
            peek.states = states_in(self.imap.ok("FETCH 1 (FLAGS MODSEQ)"))
            return peek.states[-1][0]

    def swap(self, base):
        value = next(values)
        bits = " ".join(f"$Bit{bit}" for bit in range(value.bit_length()) if value >> bit & 1)
        with self.recording(Swap, base=base, value=value) as swap:
            reply = self.imap.ok(f"UID STORE {self.uid} (UNCHANGEDSINCE {base}) FLAGS ({bits})")
            swap.won, swap.states = not reply.text.startswith(f"[MODIFIED {self.uid}]"), states_in(reply)

    def ask_highest(self, folder):
        with self.recording(Highest, folder=folder) as highest:
            highest.modseq = self.imap.status(folder, "HIGHESTMODSEQ")["HIGHESTMODSEQ"]

    def step(self, dice):
        self.swap(self.peek())
        self.ask_highest(dice.choice([RACED_FOLDER, "INBOX"]))

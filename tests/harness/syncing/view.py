"""A client's picture of a folder, drawn from untagged responses alone."""

import math
import re
from bisect import bisect_left, bisect_right
from collections import deque
from dataclasses import dataclass

from ..client import FLAGS, SUBJECT, UID
from ..imap import numbers_in

NUMBERED = re.compile(rb"\* (\d+) (EXISTS|EXPUNGE|FETCH)\b")
VANISHED = re.compile(rb"\* VANISHED (\(EARLIER\) )?([\d:,]+)")
MODSEQ = re.compile(rb"[( ]MODSEQ \((\d+)\)")
HIGHEST = re.compile(rb"OK \[HIGHESTMODSEQ (\d+)\]")


class Contradiction(Exception):
    """Its arguments are the broken promise, and what happened."""


@dataclass
class Slot:
    """One sequence number. EXISTS announces it empty."""

    uid: int = None
    subject: str = None
    flags: frozenset = None
    modseq: int = 0


class View:
    def __init__(self, qresync=False):
        self.qresync = qresync
        self.slots = []
        # Where a resync may start, by the rules that RFC 7162 gives clients in section 6.
        self.synced_to = 0
        self.modseqs, self.highest_code = [], None
        self.transcript = deque(maxlen=25)

    def require(self, condition, what, promise="wrong sequence number"):
        if not condition:
            raise Contradiction(promise, f"{what}, after {list(self.transcript)}")

    def unknown(self):
        return [number for number, slot in enumerate(self.slots, 1) if not slot.subject]

    def messages(self):
        return [(slot.uid, slot.subject, tuple(sorted(slot.flags or ()))) for slot in self.slots]

    def hear(self, line, numbers_hold=False):
        self.transcript.append(line[:90])
        if code := HIGHEST.match(line, 2):
            self.highest_code = int(code[1])
        elif vanished := VANISHED.match(line):
            self.require(self.qresync and not numbers_hold, "VANISHED out of turn")
            for uid in numbers_in(vanished[2].decode()):
                self.vanish(uid)
        elif numbered := NUMBERED.match(line):
            number, word = int(numbered[1]), numbered[2]
            if word == b"EXISTS":
                self.require(number >= len(self.slots), f"EXISTS fell from {len(self.slots)}")
                self.slots += [Slot() for _ in range(number - len(self.slots))]
                return
            self.require(1 <= number <= len(self.slots), f"only {len(self.slots)} exist")
            if word == b"FETCH":
                return self.update(number - 1, line)
            self.require(not self.qresync and not numbers_hold, "EXPUNGE out of turn")
            del self.slots[number - 1]

    def conclude(self, text):
        """Takes the tagged response."""
        self.transcript.append(text)
        if code := HIGHEST.match(text.encode()):
            self.highest_code = int(code[1])
        self.synced_to = self.highest_code or max([self.synced_to, *self.modseqs])
        self.modseqs, self.highest_code = [], None

    def vanish(self, uid):
        """Empty slots between the same two known UIDs are all alike, so any of them will do."""
        empty = None
        for index, slot in enumerate(self.slots):
            if slot.uid == uid:
                return self.slots.pop(index)
            if slot.uid and slot.uid > uid:
                break
            empty = None if slot.uid else index
        self.require(empty is not None, f"UID {uid} vanished, but was not there")
        del self.slots[empty]

    def first_uid(self, indexes):
        return next(filter(None, (self.slots[index].uid for index in indexes)), None)

    def update(self, index, line):
        slot = self.slots[index]
        if found := UID.search(line):
            uid = int(found[1])
            self.require(slot.uid in (None, uid), f"message {index + 1} was UID {slot.uid}")
            if not slot.uid:
                slot.uid = uid
                below = self.first_uid(range(index - 1, -1, -1)) or 0
                above = self.first_uid(range(index + 1, len(self.slots))) or math.inf
                self.require(below < uid < above, f"UID {uid} is out of order")
        if found := MODSEQ.search(line):
            modseq = int(found[1])
            self.require(modseq >= slot.modseq, f"it was {slot.modseq}", "MODSEQ went back")
            slot.modseq = modseq
            self.modseqs.append(modseq)
        if found := FLAGS.search(line):
            slot.flags = frozenset(found[1].decode().split()) - {"\\Recent"}
        if found := SUBJECT.search(line):
            slot.subject = found[0].decode()

    def forget_unknown(self):
        """Before a resync: from the first message that was never fetched, all count as new."""
        for number in self.unknown()[:1]:
            del self.slots[number - 1 :]
        self.modseqs, self.highest_code = [], None

    def resume(self, lines):
        """Takes the answer to a SELECT, and returns how many known messages have gone."""
        earlier = {line: found for line in lines if (found := VANISHED.match(line)) and found[1]}
        self.transcript.extend(line[:200] for line in earlier)
        # After a skip a range has millions of UIDs.
        runs = [sorted(map(int, run.split(b":"))) for found in earlier.values() for run in found[2].split(b",")]
        known = sorted(slot.uid for slot in self.slots if slot.uid)
        gone = {uid for run in runs for uid in known[bisect_left(known, run[0]) : bisect_right(known, run[-1])]}
        before = len(self.slots)
        self.slots = [slot for slot in self.slots if slot.uid not in gone]
        vanished = before - len(self.slots)
        # A SELECT's responses may come in any order.
        exists = next(line for line in lines if line.endswith(b" EXISTS\r\n"))
        for line in [exists, *(line for line in lines if line is not exists)]:
            if line not in earlier:
                self.hear(line)
        return vanished

"""Sessions that race in one folder, and the rules for what they are told.

If the messages have long keywords, the news of a STORE takes several calls, between which others change the folder.
"""

import itertools
import random
import time
from collections import defaultdict
from dataclasses import dataclass

from .history import Violation
from .imap import Reply, numbers_in
from .system import in_parallel

MESSAGES = 64
LONG_KEYWORDS = " ".join(f"long{number}".ljust(200, "x") for number in range(30))


@dataclass
class Step:
    """One command and its reply."""

    kind: str
    reply: Reply
    # What a STORE adds. No other session ever names it.
    keyword: str = ""
    # How many messages a COPY names, or the highest UID that a conditional STORE does.
    named: int = 0


class RacingSession:
    def __init__(self, session, name):
        self.session, self.dice, self.steps = session, random.Random(name), []
        self.keywords = (f"{name}-{number}" for number in itertools.count())
        session.ok("SELECT INBOX (CONDSTORE)")

    def run(self, kind, command, **details):
        self.steps.append(Step(kind, self.session.run(command), **details))
        return self.steps[-1].reply

    def uids(self):
        [found] = self.run("search", "UID SEARCH ALL").parsed("SEARCH")
        return [int(uid) for uid in found[1:]]

    def store_silently(self):
        keyword = next(self.keywords)
        self.run("store", f"UID STORE 1:* +FLAGS.SILENT ({keyword})", keyword=keyword)
        self.run("clear", f"UID STORE 1:* -FLAGS.SILENT ({keyword} \\Seen)")

    def store_conditionally(self):
        keyword, last = next(self.keywords), max(self.uids())
        command = f"UID STORE 1:{last} (UNCHANGEDSINCE {2**62}) +FLAGS ({keyword})"
        self.run("conditional", command, keyword=keyword, named=last)
        self.run("clear", f"UID STORE 1:* -FLAGS.SILENT ({keyword})")

    def read(self):
        self.run("read", f"FETCH {MESSAGES - self.dice.randrange(8)} (UID FLAGS MODSEQ BODY[])")

    def copy_by_number(self):
        self.run("look", "NOOP")
        self.run("copy", "COPY 1:16 Copies", named=16)

    def move_within_folder(self):
        """The folder keeps its size, and the new UIDs show the flags that the old ones had."""
        reply = self.run("move", "UID MOVE {}:{} INBOX".format(*self.uids()[:2]))
        if "COPYUID" in str(reply):
            self.run("look", f"UID FETCH {reply.code('COPYUID')[2]} FLAGS")

    def race(self, commands):
        actions = [self.store_silently, self.store_conditionally, self.read, self.copy_by_number]
        for _ in range(commands):
            # So that some commands meet others, and some come alone after others.
            time.sleep(self.dice.uniform(0, 0.1))
            self.dice.choice([*actions, self.move_within_folder, self.move_within_folder])()


def race(nodes, user, commands, keywords=""):
    """Two sessions on each node take so many turns. Returns the steps of all."""
    owner = nodes[0].imap(user)
    owner.ok("CREATE Copies")
    owner.ok(f"APPEND INBOX ({keywords})", b"Subject: raced\r\n\r\ntext\r\n")
    owner.ok("SELECT INBOX")
    for _ in range(MESSAGES.bit_length() - 1):
        owner.ok("COPY 1:* INBOX")
    sessions = [RacingSession(node.imap(user), f"s{number}") for number, node in enumerate(2 * nodes)]
    in_parallel(lambda session: session.race(commands), sessions)
    return [step for session in sessions for step in session.steps]


def flags_told(reply):
    """The UID, MODSEQ and flags of each response that has them."""
    return [
        (int(items["UID"]), items["MODSEQ"][0], frozenset(items["FLAGS"]) - {"\\Recent", *LONG_KEYWORDS.split()})
        for items in reply.fetched()
        if {"UID", "MODSEQ", "FLAGS"} <= items.keys()
    ]


def check(steps):
    violations, states, ever_had, moved_to = [], {}, defaultdict(set), {}
    for step in steps:
        told = flags_told(step.reply)
        for uid, modseq, flags in told:
            ever_had[uid] |= flags
            if states.setdefault((uid, modseq), flags) != flags:
                violations.append(Violation("one MODSEQ for two states", f"UID {uid} at {modseq}"))
        if step.reply.status != "OK":
            continue
        last_told = {uid: flags for uid, _, flags in told}
        # A message that came after the client's last news is not among those of `1:*`.
        if step.kind == "store" and not step.reply.lines("EXISTS"):
            lacking = [uid for uid, flags in last_told.items() if step.keyword not in flags]
            if lacking:
                violations.append(Violation("own change not shown", f"{step.keyword} on {lacking}"))
        if step.kind == "copy" and len(numbers_in(step.reply.code("COPYUID")[1])) != step.named:
            violations.append(Violation("copied in part", step.reply.text))
        if step.kind == "move" and "COPYUID" in str(step.reply):
            moved_to.update(zip(*map(numbers_in, step.reply.code("COPYUID")[1:]), strict=True))
    for step in steps:
        if step.kind == "conditional" and "[MODIFIED" in step.reply.text:
            for uid in numbers_in(step.reply.code("MODIFIED")[0]):
                successor = moved_to.get(uid, 0)
                if step.keyword in ever_had[uid] or (successor > step.named and step.keyword in ever_had[successor]):
                    violations.append(Violation("refused but stored", f"{step.keyword} on UID {uid}"))
    return violations

"""An operator withdraws and reinstates letters, while their owners look through every node."""

import contextlib
import itertools
import json
import math
import random
import re
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from .. import mail
from ..client import UID, Interrupted
from ..history import OK, Exchange, Violation, describe

LETTER = re.compile(rb"letter-\d+")
OPERATOR = "operator"
FOLDERS = ("INBOX", "Work")
# The larger one is cooled.
SIZES = (2_000, 120_000)


@dataclass(eq=False)
class Posting(Exchange):
    """Delivers or copies a letter."""

    letter: str = ""
    folder: str = "INBOX"
    digest: str = ""


@dataclass(eq=False)
class Order(Exchange):
    """An answer that names what it could not reach counts as "try again"."""

    letter: str = ""
    action: str = ""


@dataclass(eq=False)
class Sighting(Exchange):
    folder: str = "INBOX"
    letters: list = field(default_factory=list)
    # Of those that it has fetched too, by letter.
    digests: dict = field(default_factory=dict)


class Withdrawals:
    def __init__(self, load, users):
        self.load, self.users = load, users
        self.numbers = itertools.count()
        # The order of each letter that is out of sight.
        self.withdrawn = {}

    def start(self):
        load = self.load
        for user in self.users:
            with contextlib.closing(load.cluster.living().imap(user)) as session:
                session.ok("CREATE Work")
        load.spawn(self.operate)
        for node in load.cluster.nodes:
            load.spawn(load.repeat, self.look, load.client(self.users[0], node))
        load.after_stop.append(self.finish)

    def any_client(self, user):
        nodes = self.load.cluster.nodes
        node = random.choice([it for it in nodes if it.up] or nodes)
        return contextlib.closing(self.load.client(user, node))

    def operate(self):
        while not self.load.stopping.is_set():
            letter = f"letter-{next(self.numbers)}"
            body = f"Message-ID: <{letter}@client.test>\r\n".encode() + mail.message(letter, random.choice(SIZES))
            for user in self.users:
                with self.any_client(user) as client, contextlib.suppress(Interrupted):
                    self.post(client, letter, body)
            self.load.stopping.wait(random.uniform(0, 1))
            self.withdrawn[letter] = self.order("withdraw", letter, {"message_id": f"<{letter}@client.test>"})
            if len(self.withdrawn) > 3:
                self.reinstate(random.choice(list(self.withdrawn)))

    def post(self, client, letter, body):
        with client.recording(Posting, letter=letter, digest=mail.digest(body)):
            client.lmtp = client.node.lmtp()
            client.lmtp.deliver(client.user, body)
        client.log_in()
        with client.recording(Posting, letter=letter, folder="Work", digest=mail.digest(body)):
            client.select("INBOX")
            client.imap.ok(f"UID COPY {uids_in(client.imap)[0][letter]} Work")

    def reinstate(self, letter):
        self.order("reinstate", letter, {"order": self.withdrawn.pop(letter)})

    def order(self, action, letter, request):
        """Repeats it until it is complete, as the manual says."""
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline:
            with self.any_client(OPERATOR) as client, contextlib.suppress(Interrupted):
                with client.recording(Order, letter=letter, action=action):
                    node = client.node
                    code, body = node.http("POST", f"/v1/messages/{action}", f"Bearer {node.token}", request)
                    assert code in (200, 503), body
                    if code == 503 or not json.loads(body)["is_complete"]:
                        raise ConnectionError(body)
                    return json.loads(body)["order"]
            time.sleep(0.3)
        raise AssertionError(f"the order to {action} {letter} was never complete")

    def look(self, client, dice):
        client.close()
        client.user = dice.choice(self.users)
        self.sight(client, dice.choice(FOLDERS), lambda letters: dice.sample(letters, min(len(letters), 2)))

    def sight(self, client, folder, choose):
        client.log_in()
        with client.recording(Sighting, folder=folder) as sighting:
            client.select(folder)
            uids, sighting.letters = uids_in(client.imap)
            for letter in choose(sighting.letters):
                if body := client.imap.body(uids[letter]):
                    sighting.digests[letter] = mail.digest(mail.without_trace(body))

    def finish(self):
        for letter in [None, *self.withdrawn]:
            if letter:
                self.reinstate(letter)
            for user, folder in itertools.product(self.users, FOLDERS):
                with self.any_client(user) as client:
                    self.sight(client, folder, lambda letters: [] if self.withdrawn else letters)


def uids_in(session):
    """The UID of each letter, and the letters as they were listed."""
    lines = [it for it in session.ok("UID FETCH 1:* (ENVELOPE)").lines("FETCH") if LETTER.search(it)]
    letters = [LETTER.search(it).group().decode() for it in lines]
    return dict(zip(letters, (int(UID.search(it).group(1)) for it in lines))), letters


def check(history):
    spans = defaultdict(lambda: [math.inf, math.inf])
    postings = defaultdict(dict)
    for entry in history:
        if isinstance(entry, Order):
            span = spans[entry.letter, entry.action]
            span[:] = min(span[0], entry.start), entry.end if entry.outcome == OK else span[1]
        elif isinstance(entry, Posting):
            postings[entry.user, entry.folder][entry.letter] = entry
    for sighting in (it for it in history if isinstance(it, Sighting) and it.outcome == OK):
        shown, posted = Counter(sighting.letters), postings[sighting.user, sighting.folder]
        for letter in shown.keys() - posted.keys():
            yield Violation("never sent", f"{letter}: {describe(sighting)}")
        for letter, posting in posted.items():
            if kind := judge(sighting, shown[letter], posting, spans[letter, "withdraw"], spans[letter, "reinstate"]):
                yield Violation(kind, f"{letter} in {sighting.folder}: {describe(sighting)}")
            if sighting.digests.get(letter, posting.digest) != posting.digest:
                yield Violation("wrong bytes", f"{letter}: {describe(sighting)}")


def judge(sighting, times, posting, withdrawal, reinstatement):
    """Each span runs from the start of the first try to the end of the complete one."""
    spans_both = sighting.start < withdrawal[1] and reinstatement[0] < sighting.end
    if times > 1 + spans_both:
        return "reinstated twice"
    # One in doubt may be saved later, or never.
    if posting.outcome != OK or sighting.start < posting.end:
        return None
    if times and withdrawal[1] < sighting.start and sighting.end < reinstatement[0]:
        return "withdrawn but shown"
    if not times and sighting.end < withdrawal[0]:
        return "lost or stale"
    if not times and reinstatement[1] < sighting.start:
        return "not reinstated"
    return None

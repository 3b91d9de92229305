"""Searches for the last words of large messages, which only the holders have once those are cold."""

from dataclasses import dataclass, field

from .. import mail
from ..history import OK, Exchange, Violation, describe
from ..skewed import COOL_MESSAGE_BYTES, MESSAGES_PER_COOL_MAILBOX


@dataclass(eq=False)
class Search(Exchange):
    wanted: int = 0
    found: list = field(default_factory=list)


def start(load):
    def search(client, dice):
        client.close()
        client.user, client.node = dice.choice(load.cool), dice.choice(load.cluster.nodes)
        client.log_in()
        # Nothing removes the mail that the mailbox was filled with, and later mail has higher UIDs.
        uid, subject, _ = dice.choice(client.list()[:MESSAGES_PER_COOL_MAILBOX])
        words = mail.message(subject, COOL_MESSAGE_BYTES).split(b"\r\n")[-3].decode()
        with client.recording(Search, wanted=uid) as entry:
            [[_, *found]] = client.imap.ok(f'UID SEARCH BODY "{words}"').parsed("SEARCH")
            entry.found = list(map(int, found))

    load.spawn(load.repeat, search, load.client(load.cool[0], load.cluster.nodes[0]))


def check(history):
    for entry in history:
        if isinstance(entry, Search) and entry.outcome == OK and entry.found != [entry.wanted]:
            yield Violation("wrong search", f"{entry.found} for UID {entry.wanted}: {describe(entry)}")

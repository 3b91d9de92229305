"""Holds an account's events to what its clients saw. An event may be missing, but none may be untrue."""

import re
from collections import Counter

from . import mail
from .client import SHARED_FOLDER, SUBJECT, Client
from .history import OK, Change, Copy, Exchange, Expunge, Listing, Move, Save, Store
from .imap import numbers_in
from .lmtp import stuffed

CAUSES = {"delivery": Save, "append": Save, "copy": Copy, "move": Move, "mark_deleted": Store, "expunge": Expunge}


class Sender(Client):
    """Its envelopes name their messages, so that an event does too. `ids` gets the id in each `250`."""

    def send(self, ids, size, before_text=lambda: None):
        with self.recording(Exchange):
            self.lmtp = self.lmtp or self.node.lmtp()
        with self.saving(size, by_lmtp=True) as (save, message):
            [subject] = save.subjects
            self.lmtp.send(f"MAIL FROM:<{subject}@client.test>\r\nRCPT TO:<{self.user}>\r\nDATA\r\n".encode())
            for code in (250, 250, 354):
                self.lmtp.expect(code)
            before_text()
            self.lmtp.send(stuffed(message))
            # An older release tells none.
            if told := re.fullmatch(r"2\.0\.0 (\w+) Saved", self.lmtp.expect(250)):
                ids[subject] = told[1]


def received_ids(bodies):
    """The id in each message's `Received` field, by subject."""
    found = ((it, re.search(rb"\sid (\w+) for <", mail.TRACE.match(it)[0])) for it in bodies)
    return {SUBJECT.search(body)[0].decode(): id[1].decode() for body, id in found if id}


class EventCheck:
    def __init__(self, entries, ids):
        """Takes one account's entries, which must end with a listing of each of its folders."""
        self.ids, self.subjects, self.left, self.asked = ids, {}, {}, set()
        for entry in entries:
            if isinstance(entry, Listing) and entry.outcome == OK:
                self.subjects |= {(entry.folder, uid): subject for uid, subject, _ in entry.messages}
                self.left[entry.folder] = {uid for uid, *_ in entry.messages}
            elif isinstance(entry, Change) and not entry.is_refused:
                self.asked |= {(type(entry), entry.node, subject) for subject in entry.subjects}
        self.arrived = set(self.subjects.values())
        self.told = Counter()

    def untrue(self, events):
        recorded = (it for it in events if it["event"] in CAUSES and it.get("folder") != SHARED_FOLDER)
        return [it for it in recorded if not self.is_true(it)]

    def is_true(self, event):
        if event["event"] == "delivery":
            return self.is_true_delivery(event)
        if event["outcome"] != "ok":
            return event["outcome"] == "in_doubt"
        if "uids" not in event:
            return event["event"] == "expunge"
        uids = numbers_in(event["uids"])
        if "to" in event:
            copies = [self.subjects.get((event["to"], uid)) for uid in numbers_in(event["to_uids"])]
            if copies != [self.subjects.get((event["folder"], uid)) for uid in uids]:
                return False
        return len(uids) == event["count"] and all(self.has_happened(event, event["folder"], uid) for uid in uids)

    def is_true_delivery(self, event):
        subject = event["sender"].partition("@")[0]
        if self.ids.get(subject, event["id"]) != event["id"]:
            return False
        if event["outcome"] != "ok":
            return event["outcome"] == "in_doubt" or subject not in self.arrived
        [place] = ((it["folder"], it["uid"]) for it in event["saved"])
        return self.subjects.get(place) == subject and self.has_happened(event, *place)

    def has_happened(self, event, folder, uid):
        """A client asked that node for it, and no other event has told of it."""
        kind = event["event"]
        self.told[kind, folder, uid] += 1
        return (
            (CAUSES[kind], event["node"], self.subjects.get((folder, uid))) in self.asked
            and self.told[kind, folder, uid] == 1
            and not (kind in ("move", "expunge") and uid in self.left[folder])
        )

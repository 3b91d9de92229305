"""The record of what clients sent and got back. All times are on one monotonic clock."""

import dataclasses
import json
import math
from collections import defaultdict, namedtuple
from dataclasses import dataclass, field

OK = "ok"
TRY_AGAIN = "try again"
# Any other answer, or none at all.
FAILED = "failed"

Violation = namedtuple("Violation", "kind detail")


@dataclass(eq=False)
class Exchange:
    """One request. The plain kind is a login, or a listing's first step."""

    user: str
    node: int
    start: float = 0.0
    end: float = math.inf
    outcome: str = FAILED
    error: str = ""
    # IMAP said NO, which promises that nothing has happened.
    is_refused: bool = field(default=False, kw_only=True)


@dataclass(eq=False)
class Change(Exchange):
    subjects: tuple = ()
    # The folder that was selected.
    source: str = "INBOX"
    # The UID that APPENDUID or COPYUID gave each subject.
    uids: dict = field(default_factory=dict)
    validity: int = None


@dataclass(eq=False)
class Save(Change):
    folder: str = "INBOX"
    digest: str = ""
    by_lmtp: bool = True


@dataclass(eq=False)
class Move(Change):
    folder: str = "Archive"


@dataclass(eq=False)
class Copy(Change):
    folder: str = "Copies"


@dataclass(eq=False)
class Expunge(Change):
    pass


@dataclass(eq=False)
class Store(Change):
    flag: str = ""
    present: bool = True


@dataclass(eq=False)
class Overwrite(Change):
    """Replaces the flags of the message that all clients share, with a value never used before."""

    value: int = 0


@dataclass(eq=False)
class Read(Exchange):
    folder: str = "INBOX"
    validity: int = None


@dataclass(eq=False)
class Listing(Read):
    # (uid, subject, flags) for the whole folder.
    messages: list = field(default_factory=list)
    # Flags that its protocol cannot show.
    hidden_flags: tuple = ()


@dataclass(eq=False)
class Status(Read):
    next_uid: int = 0
    count: int = 0


@dataclass(eq=False)
class Glance(Read):
    """At the flags of the shared message. The value is None if the message is missing."""

    value: int = None


@dataclass(eq=False)
class Fetch(Read):
    """Of a message that nobody else may move or expunge, so it has to be there."""

    subject: str = ""
    digest: str = None
    digest_after_trace: str = None


@dataclass
class Outage:
    """While a node may answer "try again": to one user, or else to all."""

    node: int
    start: float
    end: float = math.inf
    user: str = None


def describe(entry):
    what = f"{type(entry).__name__} for {entry.user} on node {entry.node}"
    return f"{what} at {entry.start:.3f}..{entry.end:.3f} ({entry.outcome})"


def save_to(path, history):
    """A listing is written as its difference from the folder's previous one."""
    listed = defaultdict(set)
    with open(path, "w") as file:
        for entry in history:
            values = {key.name: getattr(entry, key.name) for key in dataclasses.fields(entry)}
            if isinstance(entry, Listing) and entry.outcome == OK:
                before, now = listed[entry.user, entry.folder], set(values.pop("messages"))
                listed[entry.user, entry.folder] = now
                values |= {"added": sorted(now - before), "removed": sorted(before - now)}
            print(json.dumps({"kind": type(entry).__name__, **values}), file=file)

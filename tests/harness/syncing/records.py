"""What the syncing clients add to a load's history."""

from dataclasses import dataclass, field

from ..history import Exchange, Listing


@dataclass(eq=False)
class Reflection(Listing):
    """What a mirror believes after a NOOP. It is held to the same rules as any listing."""


@dataclass(eq=False)
class Confusion(Exchange):
    """A mirror was told something that cannot be true, or ended unlike the server."""

    promise: str = ""
    detail: str = ""


@dataclass(eq=False)
class Resync(Exchange):
    """A SELECT with QRESYNC, and how many known messages it declared gone."""

    vanished: int = 0


@dataclass(eq=False)
class Ring(Exchange):
    """From a delivery's 250 until a client that idles on this node heard of it."""

    heard: bool = False


@dataclass(eq=False)
class Highest(Exchange):
    folder: str = ""
    modseq: int = 0


@dataclass(eq=False)
class Peek(Exchange):
    """At the message that clients race to change."""

    # (modseq, value), from each line of the answer. The last is current.
    states: list = field(default_factory=list)


@dataclass(eq=False)
class Swap(Exchange):
    """Stores a value never used before, UNCHANGEDSINCE the base. Won is None while in doubt."""

    base: int = 0
    value: int = 0
    won: bool = None
    states: list = field(default_factory=list)


@dataclass(eq=False)
class OfFamily(Exchange):
    """A family is the folders with one prefix. One client changes it, until the first doubt."""

    family: str = ""
    # (folder, UIDVALIDITY, UID, subject)
    sightings: list = field(default_factory=list)


@dataclass(eq=False)
class Reshape(OfFamily):
    verb: str = ""
    # The subjects in each of the family's folders, once it has happened.
    result: dict = field(default_factory=dict)


@dataclass(eq=False)
class Names(OfFamily):
    seen: list = None

    def expected(self, state):
        return sorted(state)


@dataclass(eq=False)
class Count(OfFamily):
    """Of one folder's messages, or None if it does not exist."""

    folder: str = ""
    seen: int = None

    def expected(self, state):
        return len(state[self.folder]) if self.folder in state else None


@dataclass(eq=False)
class Contents(OfFamily):
    seen: dict = None

    def expected(self, state):
        return state


@dataclass(eq=False)
class Usage(Exchange):
    """What GETQUOTAROOT said while nothing changed, and what the account held."""

    resources: dict = field(default_factory=dict)
    sizes: list = field(default_factory=list)

"""Draws a run's faults from its seed.

A run draws a subset of the kinds of fault, since some bugs hide when every kind is present. It is a
row of episodes. In each, a few faults overlap, and then all of them end and the cluster must heal.

Faults that only stop or delay things are combined freely. Those that make stored state go missing
are kept within what the design survives:

1. Acknowledged mail is on two disks, so one node at a time may lie. It stays the liar, with
   whatever damage it has, until a verify and a scrub have mended all of it.
2. Two nodes may lie together about pages alone. The third then has to get every page, so the log
   is long, and is not flooded in that episode.
3. A restored coordinator counts as the liar (journal/failover-rule.md).
4. An episode floods the log once at most. With two floods, both honest copies could miss a change
   that only the liar keeps.
"""

import random
from dataclasses import dataclass
from enum import Enum, auto
from typing import Callable


class Reach(Enum):
    """Whom a fault may keep from serving."""

    NOBODY = auto()
    ONE_NODE = auto()
    COORDINATOR = auto()
    ANYONE = auto()


class Liar(Enum):
    ONE_NODE = auto()
    TWO_NODES = auto()
    COORDINATOR = auto()


@dataclass(frozen=True)
class Kind:
    name: str
    # Takes the stage, a step and dice. It undoes the fault, and returns whether it took effect.
    act: Callable
    reach: Reach
    liar: Liar = None
    needs: str = None


KINDS = {}
# The share of runs that may draw the kinds with each need.
NEEDS = {"fuse": 0.6, "network": 0.8}


def kind(reach, liar=None, needs=None):
    def register(act):
        KINDS[act.__name__] = Kind(act.__name__, act, reach, liar, needs)
        return act

    return register


def kinds_for_block_devices():
    """The others need the node's injector, or read its files from beneath the faults.

    A sync that fails is left out too: the file system would shut itself down.
    """
    modules = ("processes", "surroundings", "outer_disks")
    names = {name for name, kind in KINDS.items() if kind.act.__module__.endswith(modules)}
    names |= {"empty_disk", "empty_disk_then_death", "lost_files"}
    return sorted(names - {"fuse_sync_error"})


@dataclass(frozen=True)
class Step:
    kind: Kind
    node: int
    other: int
    at: float
    seconds: float
    seed: int

    def __str__(self):
        place = f"node {self.node} (other {self.other})"
        return f"{self.kind.name} of {place} at +{self.at:.1f} for {self.seconds:.1f} s"


@dataclass(frozen=True)
class Episode:
    steps: list
    # The ids of the nodes that lie, ("coordinator",), or nothing.
    liars: tuple

    def disturbed(self):
        """The nodes that may fail clients, or None if the others need not serve either."""
        steps = [step for step in self.steps if step.kind.reach != Reach.NOBODY]
        reaches = {step.kind.reach for step in steps}
        if reaches <= {Reach.COORDINATOR}:
            # A switchover needs the coordinator, and cannot know that it is about to fail.
            switches = any(step.kind.name == "switchover" for step in self.steps)
            return None if reaches and switches else set()
        if reaches & {Reach.ANYONE, Reach.COORDINATOR} or len({step.node for step in steps}) > 1:
            return None
        return {steps[0].node}


class Plan:
    def __init__(self, seed, names=None, most_kinds=16, file_system=None):
        """With `names`, the run has exactly those kinds.

        With `file_system`, its disks are block devices under that, and the nodes use io_uring.
        """
        self.seed = seed
        self.file_system = file_system
        self.dice = dice = random.Random(seed)
        self.nodes = dice.choice([3, 3, 3, 5])
        self.databases = 3 if self.nodes == 5 else dice.choice([1, 2, 2, 3])
        self.cache_mib = dice.choice([4, 4, 8])
        # Without the scrubber, damage lies in wait for later faults.
        self.scrubs = dice.random() < 0.5
        if not names:
            offered = {None} | {need for need, share in NEEDS.items() if dice.random() < share}
            possible = sorted(name for name, kind in KINDS.items() if kind.needs in offered)
            if file_system:
                possible = kinds_for_block_devices()
            names = dice.sample(possible, dice.randint(most_kinds // 2, most_kinds))
        self.kinds = [KINDS[name] for name in names]
        self.needs = {kind.needs for kind in self.kinds} - {None}
        twins = any(kind.liar == Liar.TWO_NODES for kind in self.kinds)
        self.log_mib = 64 if twins else 32
        self.untried = list(self.kinds)
        self.ids = list(range(1, self.nodes + 1))
        self.liar = dice.choice(self.ids)

    def __str__(self):
        shape = f"{self.nodes} nodes, {self.databases} databases, cache of {self.cache_mib} MiB"
        shape += "" if self.scrubs else ", no scrubber"
        shape += f", on {self.file_system}" if self.file_system else ""
        return f"{shape}: {' '.join(sorted(kind.name for kind in self.kinds))}"

    def next_episode(self):
        dice = self.dice
        if dice.random() < 0.3:
            self.liar = dice.choice(self.ids)
        first = self.untried[0] if self.untried else dice.choice(self.kinds)
        alone = first.reach != Reach.ANYONE and dice.random() < 0.35
        kinds = [first]
        for _ in range(dice.randint(0, 2) if alone else dice.choice([2, 3, 3, 4, 5, 6, 8, 11])):
            fitting = [kind for kind in self.kinds if fits(kind, kinds, alone)]
            if fitting:
                kinds.append(dice.choice(fitting))
        self.untried = [kind for kind in self.untried if kind not in kinds]

        lie = next((kind.liar for kind in kinds if kind.liar), None)
        accomplice = self.other_than(self.liar)
        victim = self.liar if lie else dice.choice(self.ids)
        dice.shuffle(kinds)
        steps, at = [], 0.0
        for kind in kinds:
            node = victim if alone or kind.liar else dice.choice(self.ids)
            other = accomplice if kind.liar == Liar.TWO_NODES else self.other_than(node)
            # Many are about as long as a failover, so that they end in the middle of one.
            seconds = dice.uniform(*dice.choice([(0, 1), (0.5, 3), (2, 6), (5, 12)]))
            steps.append(Step(kind, node, other, at, seconds, dice.getrandbits(32)))
            at += dice.choice([0, dice.uniform(0, 1.5), dice.uniform(0, 1.5), dice.uniform(1, 4)])
        liars = {
            None: (),
            Liar.ONE_NODE: (self.liar,),
            Liar.TWO_NODES: (self.liar, accomplice),
            Liar.COORDINATOR: ("coordinator",),
        }
        return Episode(steps, liars[lie])

    def other_than(self, node):
        return self.dice.choice([id for id in self.ids if id != node])


def fits(kind, chosen, alone):
    """Whether the rules allow one more fault in an episode."""
    kinds = [*chosen, kind]
    lies = {kind.liar for kind in kinds} - {None}
    floods = sum(kind.name == "flood" for kind in kinds)
    if len(lies) > 1 or floods > (0 if Liar.TWO_NODES in lies else 1):
        return False
    reaches = {kind.reach for kind in kinds} - {Reach.NOBODY}
    return not alone or (len(reaches) <= 1 and Reach.ANYONE not in reaches)

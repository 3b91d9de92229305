"""The checked load, in a form that can go on for hours in bounded space and time.

Each shift has users of its own. Their mail then goes cold, is read now and then, and in the end is
fetched and expunged under the faults of a later shift. The first shift's mail stays to the end.
"""

import contextlib
import itertools
import random
import threading
import time
from collections import Counter, defaultdict

from .. import checker, history
from ..client import Interrupted
from ..cluster import PASSWORD, address
from ..history import OK, Change, Save
from ..load import FOLDERS, Load
from ..syncing.crowd import Crowd
from ..system import wait_until

SHIFT_SECONDS = 25
COLD_SHIFTS = 1
# For each database, whatever the number of nodes.
DELIVERIES_PER_SECOND = 12


class LighterLoad(Load):
    """The large messages come through one node only, since they are most of the bytes."""

    def __init__(self, cluster, broadcaster):
        super().__init__(cluster)
        self.broadcaster = broadcaster

    def broadcast(self, node):
        if node is self.broadcaster:
            super().broadcast(node)


class Shifts:
    def __init__(self, folder, cluster, seed):
        self.folder = folder
        self.cluster = cluster
        self.dice = random.Random(seed)
        # Dice of its own, so that the syncing clients change no other draw.
        self.crowd_dice = random.Random(f"crowd {seed}")
        self.databases = sorted(cluster.databases())
        # The first few are spare, one for each node.
        self.numbers = itertools.count(len(cluster.nodes) + 1)
        self.unused = defaultdict(list)
        self.outages = []
        self.floods = self.new_load()
        self.load = None
        self.began = None
        self.cold = []
        self.outcomes = Counter()
        self.succeeded = Counter()
        self.violations = []
        self.crashes = []
        self.stopping = threading.Event()
        self.janitor = threading.Thread(target=self.look_after_cold_mail, daemon=True)

    def new_user(self, database):
        while not self.unused[database]:
            user = address(number := next(self.numbers))
            if number >= self.cluster.options["users"]:
                result = self.cluster.command("user add", user, "--password", PASSWORD)
                assert result.returncode == 0, f"adding {user}: {result.stderr}"
            self.unused[self.cluster.database_of(user)].append(user)
        return self.unused[database].pop()

    def start(self):
        self.begin_shift()
        self.janitor.start()

    def new_load(self):
        load = LighterLoad(self.cluster, self.any_node())
        load.users = {database: self.new_user(database) for database in self.databases}
        load.outages = self.outages
        return load

    def begin_shift(self):
        load = self.new_load()
        if self.load and len(self.databases) > 1 and self.dice.random() < 0.3:
            # An idle database has no later message to make up for a lost one.
            del load.users[self.dice.choice(self.databases)]
        load.longest_rest_seconds = 2 * len(self.cluster.nodes) / DELIVERIES_PER_SECOND
        load.start()
        database = self.crowd_dice.choice(sorted(load.users))
        Crowd(load, self.new_user, [database], self.crowd_dice.random()).start()
        self.load, self.began = load, time.monotonic()

    def change_if_due(self):
        if time.monotonic() - self.began > SHIFT_SECONDS:
            old = self.load
            self.begin_shift()
            old.stop()
            self.cold.append(old)

    def look_after_cold_mail(self):
        try:
            while not self.stopping.wait(0.1):
                if len(self.cold) > 1 + COLD_SHIFTS:
                    if self.empty(self.cold[1]):
                        self.settle(self.cold.pop(1))
                elif self.cold:
                    self.browse(self.dice.choice(self.cold))
        except Exception as error:
            self.crashes.append(error)

    def browse(self, load):
        client = load.client(self.dice.choice(list(load.users.values())), self.any_node())
        with contextlib.closing(client), contextlib.suppress(Interrupted):
            client.log_in()
            messages = settled(load, client.list(self.dice.choice(FOLDERS)))
            for uid, subject in self.dice.sample(messages, min(len(messages), 10)):
                client.fetch(uid, subject)

    def empty(self, load):
        """Returns whether it got to the end."""
        try:
            for user in load.users.values():
                with contextlib.closing(load.client(user, self.any_node())) as client:
                    client.log_in()
                    for folder in FOLDERS:
                        for uid, subject in settled(load, client.list(folder)):
                            client.fetch(uid, subject)
                            client.expunge(uid, subject)
                        client.list(folder)
        except Interrupted:
            return False
        return True

    def any_node(self):
        return self.dice.choice(self.cluster.nodes)

    def settle(self, load):
        """Checks a shift's history, which is kept only if it breaks a promise."""
        entries = list(load.history)
        self.outcomes.update(entry.outcome for entry in entries)
        self.succeeded.update(type(entry).__name__ for entry in entries if entry.outcome == OK)
        violations = checker.check(entries, self.outages)
        if violations:
            self.violations += violations
            self.save(load)

    def save(self, load):
        name = min(load.users.values()).split("@")[0]
        history.save_to(self.folder / f"history-{name}.jsonl", list(load.history))

    def stop(self):
        self.stopping.set()
        self.janitor.join()
        self.load.stop()
        if self.crashes:
            raise self.crashes[0]

    def read_everything(self):
        for load in (*self.cold, self.load):
            load.read_everything()
        for user in self.floods.users.values():
            with contextlib.closing(self.floods.client(user, self.any_node())) as client:
                client.log_in()
                for uid, subject in settled(self.floods, client.list()):
                    client.fetch(uid, subject)

    def abandon(self):
        """After a failure. The nodes are dead, so every request comes to its end."""
        self.stopping.set()
        self.load.stopping.set()
        for thread in (self.janitor, *self.load.threads):
            thread.join(10)
        for load in (*self.cold, self.load, self.floods):
            self.save(load)

    def settle_all(self):
        for load in (*self.cold, self.load, self.floods):
            self.settle(load)

    def saves(self, since):
        """When each database acknowledged mail that was sent after `since`, by node."""
        database_of = {user: database for database, user in self.load.users.items()}
        times = defaultdict(list)
        for save in self.load.acknowledged(since, Save):
            if save.user in database_of:
                times[database_of[save.user], save.node].append(save.end)
        return times

    def await_mail(self, since, nodes, seconds):
        wanted = {(database, node.id) for database in self.load.users for node in nodes}
        missing = lambda: sorted(wanted - self.saves(since).keys())
        what = lambda: f"mail since {since:.3f} for (database, node) {missing()}"
        wait_until(lambda: not missing(), what, seconds, pause=0.2)

    def longest_gap(self, since, nodes):
        """The longest that a database has gone without saving mail through any of these nodes."""
        saves, now, gaps = self.saves(since), time.monotonic(), []
        for database in self.load.users:
            times = [since, *sorted(at for n in nodes for at in saves[database, n.id]), now]
            gaps += [(later - at, at, database) for at, later in zip(times, times[1:])]
        return max(gaps)


def settled(load, messages):
    """The messages that no change in doubt may yet move or remove."""
    changes = (e for e in list(load.history) if isinstance(e, Change) and not isinstance(e, Save))
    doubtful = {subject for e in changes if e.outcome != OK for subject in e.subjects}
    return [(uid, subject) for uid, subject, _ in messages if subject not in doubtful]

"""Puts syncing clients beside a running load. They share its history, its outages and its end."""

import contextlib
import itertools
import random
import time
from functools import partial

from .. import mail
from ..client import Interrupted
from ..system import in_parallel
from .bell import Bell
from .mirror import STYLES, Mirror
from .racer import RACED_FOLDER, Racer
from .shuffler import Onlooker, Shuffler, take_stock

BEAT_SECONDS = 0.3


class Crowd:
    def __init__(self, load, new_user, databases, seed=0):
        """`new_user` gives an unused account in a database. Each database gets one of each client."""
        self.load = load
        self.new_user = new_user
        self.databases = databases
        self.dice = random.Random(f"crowd {seed}")
        self.mirrors, self.bells, self.racers, self.shufflers = [], [], [], []

    def start(self):
        nodes = self.dice.sample(self.load.cluster.nodes, len(self.load.cluster.nodes))
        for turn, database in enumerate(self.databases):
            # Each kind of client comes to every node in turn.
            places = itertools.islice(itertools.cycle(nodes), turn, None)
            self.add_shuffler(self.new_user(database), next(places), next(places))
            for _ in range(2):
                self.add_bell(self.new_user(database), next(places))
            user = self.limited(self.load.users[database])
            self.add_racers(user, nodes)
            for style in STYLES:
                self.mirrors.append(Mirror(self.load, user, next(places), style))
                self.spawn(self.mirrors[-1].step)
        self.load.after_stop.append(self.finish)

    def limited(self, user):
        """Usage is told only where there is a quota."""
        result = self.load.cluster.command("user quota", user, "100GB")
        assert result.returncode == 0, result.stderr
        return user

    def spawn(self, step, rest_seconds=None):
        dice = random.Random(self.dice.random())
        rest_seconds = rest_seconds or (lambda: dice.uniform(0, self.load.longest_rest_seconds))

        def repeat():
            while not self.load.stopping.wait(rest_seconds()):
                with contextlib.suppress(Interrupted):
                    step(dice)

        self.load.spawn(repeat)

    def add_shuffler(self, user, node, other):
        shuffler = Shuffler(self.load.history, self.limited(user), node)
        self.shufflers += [(shuffler, onlooker := Onlooker(shuffler, other))]
        self.spawn(shuffler.step)
        self.spawn(onlooker.step)

    def add_bell(self, user, node):
        self.bells.append(bell := Bell(self.load, user, node))
        bell.listener.start()
        self.spawn(bell.ring)

    def add_racers(self, user, nodes):
        with contextlib.closing(self.load.cluster.living().imap(user)) as session:
            session.ok(f"CREATE {RACED_FOLDER}")
            session.ok(f"APPEND {RACED_FOLDER}", mail.message("raced"))
        phase = self.dice.uniform(0, BEAT_SECONDS)
        for node in nodes:
            self.racers.append(Racer(self.load.history, user, node))
            self.spawn(self.racers[-1].step, lambda: (phase - time.monotonic()) % BEAT_SECONDS)

    def finish(self):
        """All writers have stopped, and the cluster is healthy."""

        def attempt(function):
            # A failure is in the history.
            with contextlib.suppress(Interrupted):
                function()

        for bell in self.bells:
            bell.hang_up()
        users = [self.load.users[database] for database in self.databases]
        auditors = [self.load.client(user, self.load.cluster.living()) for user in users]
        last_steps = [partial(mirror.agree, self.dice) for mirror in self.mirrors]
        last_steps += [shuffler.survey for shuffler, _ in self.shufflers]
        last_steps += [partial(take_stock, auditor) for auditor in auditors]
        in_parallel(attempt, last_steps + [racer.peek for racer in self.racers])
        for client in (*self.mirrors, *self.bells, *self.racers, *auditors, *sum(self.shufflers, ())):
            client.close()

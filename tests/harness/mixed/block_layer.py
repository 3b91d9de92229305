"""Faults of the node's own faulty block layer."""

import contextlib
import threading
import time

from .plan import KINDS, Kind, Liar, Reach, kind

LIES = ("drop", "misdirect", "reorder", "tear", "flip-bit")
ERRORS = ("read-error", "write-error", "sync-error", "stall")
FILE_SETS = ([], [], ["pages"], ["log"], ["pages", "log"], ["log", "map", "root"])


class Injector:
    """Keeps an order in force while other faults restart the node, which makes it forget."""

    def __init__(self, stage, node, order, undo, measure):
        self.stage, self.node = stage, node
        self.order, self.undo, self.measure = order, undo, measure
        self.pid = self.before = None
        self.took_effect = False
        self.ending = threading.Event()
        self.thread = threading.Thread(target=self.watch, daemon=True)

    def __enter__(self):
        self.stage.note(f"  node {self.node.id} gets {self.order}")
        self.thread.start()
        return self

    def __exit__(self, error, *_):
        self.ending.set()
        if not error:
            self.thread.join()
            while self.pid == self.node.pid and self.send(self.undo) is None:
                self.stage.assert_alive_unless_struck(self.node)
                time.sleep(0.1)
            self.stage.note(f"  node {self.node.id} got {self.undo}")

    def send(self, order):
        return self.stage.ask(self.node, "POST", "/v1/faults", order)

    def watch(self):
        while True:
            pid = self.node.pid
            if ledger := self.stage.ask(self.node, "GET", "/v1/faults"):
                if pid == self.pid == self.node.pid:
                    self.took_effect |= self.measure(ledger) > self.before
                elif pid == self.node.pid and self.send(self.order) is not None:
                    self.pid, self.before = self.node.pid, self.measure(ledger)
            if self.ending.wait(0.3):
                return

    def stir_for_effect(self):
        if not self.took_effect:
            self.stage.stir(self.node)
        return self.took_effect


def at_rates(stage, node, rates, files, column="effective"):
    order = {"action": "rates", "rates": rates, "files": files}
    count = lambda ledger: sum(ledger[column][fault] for fault in rates)
    return Injector(stage, node, order, {"action": "clear"}, count)


def with_a_cache(stage, node, files):
    order = {"action": "start-cache-fault", "files": files}
    at_stake = lambda ledger: ledger["pages_at_stake"]
    return Injector(stage, node, order, {"action": "lose-cache"}, at_stake)


def keep(stage, step, dice, *injectors):
    nodes = [injector.node for injector in injectors]
    with stage.turn("block layer", *nodes), contextlib.ExitStack() as stack:
        for injector in injectors:
            stack.enter_context(injector)
        if dice.random() < 0.5:
            threading.Timer(step.seconds / 2, stage.stir, nodes[:1]).start()
        each_took_effect = lambda: all([injector.stir_for_effect() for injector in injectors])
        effect = stage.hold_until(step.seconds, each_took_effect)
    for node in nodes:
        stage.stir(node)
    return effect


def add_kind(fault, liar):
    def act(stage, step, dice):
        rates = {fault: dice.choice([0.02, 0.1, 0.5, 1.0])}
        files = [] if fault == "read-error" else dice.choice(FILE_SETS)
        column = "effective" if liar else "injected"
        node, _ = stage.nodes_of(step)
        return keep(stage, step, dice, at_rates(stage, node, rates, files, column))

    name = "block_" + fault.replace("-", "_")
    KINDS[name] = Kind(name, act, Reach.ONE_NODE, liar)


for lie in LIES:
    add_kind(lie, Liar.ONE_NODE)
for error in ERRORS:
    add_kind(error, None)


@kind(Reach.ONE_NODE, Liar.ONE_NODE)
def block_every_lie(stage, step, dice):
    rates = dict.fromkeys(LIES, dice.choice([0.005, 0.03, 0.15]))
    return keep(stage, step, dice, at_rates(stage, stage.nodes_of(step)[0], rates, []))


@kind(Reach.ONE_NODE, Liar.ONE_NODE)
def block_lost_cache(stage, step, dice):
    files = dice.choice([["pages"], ["pages", "log"], ["pages", "log", "map", "root"]])
    return keep(stage, step, dice, with_a_cache(stage, stage.nodes_of(step)[0], files))


@kind(Reach.ONE_NODE)
def block_full(stage, step, dice):
    on, off = ({"action": "full", "on": on} for on in (True, False))
    refused = lambda ledger: ledger["injected"]["no-space"]
    return keep(stage, step, dice, Injector(stage, stage.nodes_of(step)[0], on, off, refused))


@kind(Reach.ANYONE, Liar.TWO_NODES)
def two_disks_lie_about_pages(stage, step, dice):
    rates = {dice.choice(LIES): dice.choice([0.1, 0.5, 1.0])}
    injectors = [at_rates(stage, node, rates, ["pages"]) for node in stage.nodes_of(step)]
    return keep(stage, step, dice, *injectors)


@kind(Reach.ANYONE, Liar.TWO_NODES)
def two_disks_lose_their_pages(stage, step, dice):
    injectors = [with_a_cache(stage, node, ["pages"]) for node in stage.nodes_of(step)]
    return keep(stage, step, dice, *injectors)

"""Faults of processes, and what an operator may do meanwhile."""

import contextlib
import signal
import subprocess
import time

from ..client import Interrupted
from ..cluster import candor
from ..system import is_running
from .plan import Reach, kind
from .shifts import settled
from .stage import EFFECT_LIMIT_SECONDS

FLOOD_MESSAGE_BYTES = 2_500_000
PATIENCE_SECONDS = 10


@kind(Reach.ONE_NODE)
def kill(stage, step, dice):
    node, _ = stage.nodes_of(step)
    with stage.turn("process", node), stage.killed(node):
        stage.hold(step.seconds)
    return True


@kind(Reach.ONE_NODE)
def pause(stage, step, dice):
    node, _ = stage.nodes_of(step)
    with stage.turn("process", node), stage.paused(node):
        stage.hold(step.seconds)
    return True


@kind(Reach.ONE_NODE)
def stutter(stage, step, dice):
    """Many pauses, each about as long as it takes to give up on a node."""
    node, _ = stage.nodes_of(step)
    with stage.turn("process", node):
        for _ in range(2 + int(step.seconds)):
            with stage.paused(node):
                time.sleep(dice.uniform(0.2, 1.6))
            time.sleep(dice.uniform(0, 0.2))
    return True


@kind(Reach.ONE_NODE)
def restart(stage, step, dice):
    """As a service manager does it: SIGTERM, and SIGKILL if that takes too long."""
    node, _ = stage.nodes_of(step)
    with stage.turn("process", node):
        stage.note(f"  terminate {node.id}")
        node.signal(signal.SIGTERM)
        deadline = time.monotonic() + 10
        while is_running(node.pid) and time.monotonic() < deadline:
            time.sleep(0.02)
        with contextlib.suppress(AssertionError, ProcessLookupError):
            node.signal(signal.SIGKILL)
        node.await_death()
        stage.start(node)
    return True


@kind(Reach.ONE_NODE)
def crash_loop(stage, step, dice):
    """Dies again while it recovers, catches up or activates."""
    node, _ = stage.nodes_of(step)
    with stage.turn("process", node):
        for _ in range(2 + int(step.seconds)):
            stage.kill(node)
            stage.start(node)
            time.sleep(dice.uniform(0, dice.choice([0.05, 0.3, 1.2])))
    return True


@kind(Reach.ANYONE)
def kill_all(stage, step, dice):
    with stage.turn("process", *stage.cluster.nodes):
        stage.kill(*stage.cluster.nodes)
        stage.start_in_any_order(step.seconds, dice)
    return True


@kind(Reach.ANYONE)
def kill_each_new_active(stage, step, dice):
    """Strikes whoever takes a database over, as soon as status shows it."""
    database = dice.choice(stage.shifts.databases)
    struck, deadline = 0, time.monotonic() + EFFECT_LIMIT_SECONDS
    while struck < 3 and time.monotonic() < deadline:
        status = stage.ask(dice.choice(stage.cluster.nodes), "GET", "/v1/status")
        if status and (active := status["databases"][database]["active"]):
            node = stage.cluster.node(active)
            with stage.turn("process", node), stage.killed(node):
                time.sleep(dice.uniform(0, min(step.seconds, 2)))
            struck += 1
        time.sleep(0.01)
    return struck > 0


def until_done(seconds, attempt):
    """Repeats an operator's call for that long, and then until it has worked once."""
    began, done = time.monotonic(), False
    while time.monotonic() - began < seconds + (0 if done else PATIENCE_SECONDS):
        done |= bool(attempt())
        time.sleep(0.3)
    return done


def switch_over(stage, dice):
    database, node = dice.choice(stage.shifts.databases), dice.choice(stage.cluster.nodes)
    with contextlib.suppress(subprocess.TimeoutExpired):
        cluster = ("--admin", "http://" + node.entry["admin"], "--token", node.token)
        result = candor("switchover", database, *cluster, seconds=20)
        stage.note(f"  switchover of {database}: {(result.stdout + result.stderr).strip()}")
        return result.returncode == 0


@kind(Reach.NOBODY)
def switchover(stage, step, dice):
    return until_done(step.seconds, lambda: switch_over(stage, dice))


def call_again_and_again(stage, step, dice, verb):
    def attempt():
        path = f"/v1/databases/{dice.choice(stage.shifts.databases)}/{verb}"
        return stage.ask(dice.choice(stage.cluster.nodes), "POST", path) is not None

    return until_done(step.seconds, attempt)


@kind(Reach.NOBODY)
def checkpoint(stage, step, dice):
    return call_again_and_again(stage, step, dice, "checkpoint")


@kind(Reach.NOBODY)
def verify(stage, step, dice):
    return call_again_and_again(stage, step, dice, "verify")


@kind(Reach.NOBODY)
def flood(stage, step, dice):
    """Sends more than a log holds, so that a copy that is away must catch up by pages."""
    user = stage.shifts.floods.users[dice.choice(stage.shifts.databases)]
    left = stage.ground.log_bytes // FLOOD_MESSAGE_BYTES + 2
    deadline = time.monotonic() + EFFECT_LIMIT_SECONDS
    while left and time.monotonic() < deadline:
        client = stage.shifts.floods.client(user, dice.choice(stage.cluster.nodes))
        with contextlib.closing(client):
            try:
                client.log_in()
                client.deliver(FLOOD_MESSAGE_BYTES)
                left -= 1
                # Only the newest two stay, to bound the space.
                for uid, subject in settled(stage.shifts.floods, client.list())[:-2]:
                    client.fetch(uid, subject)
                    client.expunge(uid, subject)
            except Interrupted:
                time.sleep(0.1)
    return not left

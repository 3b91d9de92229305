"""The worst that one liar can do: it forgets the newest mail, and the only other holder dies."""

import contextlib
import shutil
import time

from .block_layer import at_rates
from .old_disks import copy, put_back
from .plan import Liar, Reach, kind

# Short, since other faults may keep mail from flowing, and these faults keep them waiting.
PATIENCE_SECONDS = 8


@contextlib.contextmanager
def only_two_save(stage, step, dice):
    """Yields the liar and the honest node, whom the caller kills, while a third is paused."""
    liar, honest = stage.nodes_of(step)
    third = dice.choice([node for node in stage.cluster.nodes if node not in (liar, honest)])
    with stage.turn("process", liar, honest, third):
        with stage.paused(third):
            yield liar, honest
        time.sleep(step.seconds)
        stage.start(honest)


def save_some_mail(stage, dice, is_lying=lambda: True):
    """Often so briefly that the coordinator has no note of it, and cannot show up the liar."""
    since = time.monotonic()
    done = lambda: is_lying() and bool(stage.shifts.saves(since))
    while not done() and time.monotonic() - since < PATIENCE_SECONDS:
        time.sleep(0.05)
    time.sleep(dice.choice([0.1, 0.3, 3]))
    return done()


@kind(Reach.ANYONE, Liar.ONE_NODE)
def lying_passive_then_dead_active(stage, step, dice):
    with stage.turn("block layer", stage.nodes_of(step)[0]):
        with only_two_save(stage, step, dice) as (liar, honest):
            with at_rates(stage, liar, {"drop": 1.0}, dice.choice([[], ["log"]])) as injector:
                saved = save_some_mail(stage, dice, lambda: injector.took_effect)
                stage.kill(honest)
            if dice.random() < 0.6:
                stage.kill(liar)
                stage.start(liar)
    return saved


@kind(Reach.ANYONE, Liar.ONE_NODE)
def old_disk_and_dead_witness(stage, step, dice):
    old = stage.folder / "recent-disk"
    with only_two_save(stage, step, dice) as (liar, honest):
        save_some_mail(stage, dice)
        with stage.paused(liar):
            copy(stage.ground.files_of(liar), old)
        saved = save_some_mail(stage, dice)
        stage.kill(honest, liar)
        put_back(stage, liar, old)
        shutil.rmtree(old)
        stage.start(liar)
    return saved

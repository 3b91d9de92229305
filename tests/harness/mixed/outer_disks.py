"""Faults of the FUSE disks, and of the power."""

import contextlib
import threading
import time

from .. import proofs
from ..fuse import ERRORS, READ_LIES, WRITE_LIES
from .old_disks import put_back
from .plan import KINDS, Kind, Liar, Reach, kind

PATTERNS = ("*", "*", "db*/pages", "db*/log", "db*/[lmr]*")
RATES = (0.02, 0.1, 0.5, 1.0)


@contextlib.contextmanager
def in_force(stage, node, fault, **options):
    """Yields a function that tells whether it has taken effect, and helps it to."""
    disk = stage.ground.disks[node]
    with stage.turn(fault, node), stage.failing_disk(node):
        before = disk.count(fault)
        stage.note(f"  disk {node.id} gets {fault} {options}")
        # Other faults may leave it nothing to strike. The run demands that each kind strikes at some time.
        with proofs.waived():
            disk.lie(fault, **options)
        yield lambda: disk.count(fault) > before or stage.stir(node)
        disk.heal(fault)
        stage.note(f"  disk {node.id} is rid of {fault}")


def add_kind(fault, liar, draw_options):
    def act(stage, step, dice):
        node, _ = stage.nodes_of(step)
        with in_force(stage, node, fault, **draw_options(dice)) as took_effect:
            if dice.random() < 0.5:
                threading.Timer(step.seconds / 2, stage.stir, [node]).start()
            return stage.hold_until(step.seconds, took_effect)

    KINDS[f"fuse_{fault}"] = Kind(f"fuse_{fault}", act, Reach.ONE_NODE, liar, "fuse")


def some_writes(dice):
    return {"files": dice.choice(PATTERNS), "rate": dice.choice(RATES)}


def some_reads(dice):
    return {"rate": dice.choice(RATES[1:])}


for lie in WRITE_LIES:
    if lie != "misdirect":
        add_kind(lie, Liar.ONE_NODE, some_writes)
add_kind("misdirect", Liar.ONE_NODE, lambda dice: some_writes(dice) | {"onto": "db*/*"})
for lie in READ_LIES:
    add_kind(lie, Liar.ONE_NODE, some_reads)
# A disk that owns up to its failures is no liar, so all may do that at once.
for error in ERRORS:
    add_kind(error, None, some_reads if error == "read_error" else some_writes)
for outage in ("full_on_overwrite", "hang", "hang_sync"):
    add_kind(outage, None, lambda dice: {"files": dice.choice(PATTERNS)})
add_kind("slow", None, lambda dice: {"delay_ms": dice.choice([5, 50, 300])})


@kind(Reach.ONE_NODE, Liar.ONE_NODE, "fuse")
def fuse_rot(stage, step, dice):
    node, _ = stage.nodes_of(step)
    disk = stage.ground.disks[node]
    with stage.turn("process", node):
        before = disk.count("rot")
        disk.rot(bits=dice.choice([1, 10, 100]))
    stage.stir(node)
    return disk.count("rot") > before


@kind(Reach.ONE_NODE, Liar.ONE_NODE, "fuse")
def fuse_lost_cache(stage, step, dice):
    """Syncs are ignored, and then the cache goes: under the running node, or with the power."""
    node, _ = stage.nodes_of(step)
    disks, survivors = stage.ground.disks, dice.choice(["none", "random"])
    with in_force(stage, node, "ignore_sync") as took_effect:
        stage.hold_until(step.seconds, took_effect)
        with stage.turn("process", node):
            if dice.random() < 0.5:
                lost = cut_power(stage, [node], survivors)
                stage.start(node)
            else:
                before = disks[node].count("cache_loss")
                disks[node].lose_cache(survivors=survivors)
                lost = disks[node].count("cache_loss") - before
    # Nothing may stay in that cache, to be lost later when another disk is the liar.
    disks[node].lose_cache()
    stage.stir(node)
    return lost > 0


def cut_power(stage, nodes, survivors):
    lost = stage.ground.disks.cut_power(*nodes, survivors=survivors, stall_seconds=0.3)
    stage.note(f"  power loss of {[node.id for node in nodes]} took {lost} changes")
    return lost


def lose_power(stage, dice, nodes, meanwhile):
    """Again, if it met no unsynced change."""
    for _ in range(5):
        with stage.turn("process", *nodes):
            lost = cut_power(stage, nodes, dice.choice(["none", "random"]))
            meanwhile()
        if lost:
            return True
        time.sleep(3)
    return False


@kind(Reach.ONE_NODE, needs="fuse")
def power_loss(stage, step, dice):
    node, _ = stage.nodes_of(step)

    def come_back():
        stage.hold(step.seconds)
        stage.start(node)

    return lose_power(stage, dice, [node], come_back)


@kind(Reach.ANYONE, needs="fuse")
def power_loss_of_all(stage, step, dice):
    nodes = stage.cluster.nodes
    return lose_power(stage, dice, nodes, lambda: stage.start_in_any_order(step.seconds, dice))


@kind(Reach.ANYONE, Liar.ONE_NODE, "fuse")
def power_loss_of_all_and_one_disk(stage, step, dice):
    def come_back():
        put_back(stage, stage.nodes_of(step)[0], None)
        stage.start_in_any_order(step.seconds, dice)

    return lose_power(stage, dice, stage.cluster.nodes, come_back)

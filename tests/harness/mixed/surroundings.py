"""Faults of the network, of clocks and of etcd."""

import contextlib
import time

from .. import proofs
from ..clock import HOUR, YEAR, wall_error_seconds
from ..cluster import address
from ..imap import ImapError
from ..lmtp import LmtpError
from ..network import NO_CALLS, NO_LARGE_PACKETS, RESET, SILENCE, lose
from .plan import Liar, Reach, kind
from .processes import switch_over, until_done


def any_way(dice):
    return dice.choice([SILENCE, SILENCE, RESET])


def cut(stage, paths, how):
    names = [tuple(getattr(host, "id", "etcd") for host in path) for path in paths]
    stage.note(f"  cut {names}: {how}")
    return stage.cluster.network.cut_paths(paths, how)


def keep(stage, step, fault):
    stage.hold_until(step.seconds, fault.packets)
    return fault.heal() > 0


def between(these, those):
    outward = [(this, that) for this in these for that in those]
    return outward + [(that, this) for this, that in outward]


def all_but(stage, node, dice):
    return stage.cluster.others(node) + [stage.cluster.etcd] * dice.randint(0, 1)


@kind(Reach.ONE_NODE, needs="network")
def isolation(stage, step, dice):
    node, _ = stage.nodes_of(step)
    return keep(stage, step, cut(stage, between([node], all_but(stage, node, dice)), any_way(dice)))


@kind(Reach.ONE_NODE, needs="network")
def one_way_partition(stage, step, dice):
    node, other = stage.nodes_of(step)
    hosts = dice.choice([[other], all_but(stage, node, dice)])
    paths = dice.choice([[(node, host) for host in hosts], [(host, node) for host in hosts]])
    return keep(stage, step, cut(stage, paths, dice.choice([SILENCE, SILENCE, NO_CALLS])))


@kind(Reach.ONE_NODE, needs="network")
def partial_partition(stage, step, dice):
    node, other = stage.nodes_of(step)
    return keep(stage, step, cut(stage, between([node], [other]), any_way(dice)))


@kind(Reach.ONE_NODE, needs="network")
def large_packets_lost(stage, step, dice):
    node, other = stage.nodes_of(step)
    hosts = dice.choice([[other], stage.cluster.others(node)])
    return keep(stage, step, cut(stage, between([node], hosts), NO_LARGE_PACKETS))


@kind(Reach.ANYONE, needs="network")
def split(stage, step, dice):
    hosts = [*stage.cluster.nodes, stage.cluster.etcd]
    dice.shuffle(hosts)
    half = len(hosts) // 2
    return keep(stage, step, cut(stage, between(hosts[:half], hosts[half:]), any_way(dice)))


@kind(Reach.ANYONE, needs="network")
def flapping_links(stage, step, dice):
    hosts = [*stage.cluster.nodes, stage.cluster.etcd]
    paths = [(this, that) for this in hosts for that in hosts if this is not that]
    harmed = 0
    for _ in range(3 + int(step.seconds)):
        fault = cut(stage, dice.sample(paths, dice.randint(1, len(paths) // 2)), any_way(dice))
        time.sleep(dice.uniform(0.1, 1.8))
        harmed += fault.heal()
    return harmed > 0


@kind(Reach.ANYONE, needs="network")
def packet_loss(stage, step, dice):
    node, _ = stage.nodes_of(step)
    paths = between([node], all_but(stage, node, dice))
    return keep(stage, step, cut(stage, paths, lose(dice.choice([5, 20, 50]))))


@kind(Reach.ANYONE, needs="network")
def slow_link(stage, step, dice):
    node, _ = stage.nodes_of(step)
    with stage.turn("cable", node):
        kilobits = dice.choice([200, 2000])
        stage.note(f"  {kilobits} kbit/s to {node.id}")
        fault = stage.cluster.network.slow(stage.cluster.others(node), node, kilobits)
        return keep(stage, step, fault)


@kind(Reach.NOBODY, needs="network")
def wall_clock_jump(stage, step, dice):
    node, _ = stage.nodes_of(step)
    seconds = dice.choice([-1, 1]) * dice.choice([600, HOUR, 48 * HOUR, 10 * YEAR])

    def is_seen():
        with contextlib.suppress(OSError, LmtpError, ImapError):
            return abs(wall_error_seconds(node, address(node.id)) - seconds) < 100

    with stage.turn("wall clock", node):
        stage.note(f"  wall clock of {node.id} is off by {seconds} s")
        # The node may be down throughout. The run demands that each kind strikes at some time.
        with proofs.waived():
            node.clock.jump_wall(seconds)
        effect = stage.hold_until(step.seconds, is_seen)
        if dice.random() < 0.5:
            node.clock.jump_wall(0)
    return effect


@kind(Reach.ONE_NODE, needs="network")
def monotonic_clock_jump(stage, step, dice):
    node, _ = stage.nodes_of(step)
    for _ in range(1 + int(step.seconds / 2)):
        seconds = dice.choice([1, 3, 60, HOUR])
        stage.note(f"  monotonic clock of {node.id} jumps by {seconds} s")
        node.clock.jump_monotonic(seconds)
        time.sleep(dice.uniform(0, 2))
    node.clock.wait_until_monotonic_is_seen()
    return True


@kind(Reach.ONE_NODE, needs="network")
def fast_clock(stage, step, dice):
    node, _ = stage.nodes_of(step)
    with stage.turn("clock rate", node), node.clock.running_fast(dice.choice([2, 10, 50])):
        stage.hold(step.seconds)
    node.clock.wait_until_monotonic_is_seen()
    return True


def lose_etcd(stage, step, fault, cure):
    with stage.turn("etcd"):
        fault()
        effect = stage.hold_until(step.seconds, lambda: not stage.cluster.etcd.answers())
        cure()
    return effect


@kind(Reach.COORDINATOR, needs="network")
def etcd_down(stage, step, dice):
    return lose_etcd(stage, step, stage.cluster.etcd.kill, stage.cluster.etcd.start)


@kind(Reach.COORDINATOR, needs="network")
def etcd_paused(stage, step, dice):
    return lose_etcd(stage, step, stage.cluster.etcd.pause, stage.cluster.etcd.resume)


@kind(Reach.COORDINATOR, needs="network")
def etcd_cut_off(stage, step, dice):
    nodes = dice.sample(stage.cluster.nodes, dice.randint(1, len(stage.cluster.nodes) - 1))
    return keep(stage, step, cut(stage, between(nodes, [stage.cluster.etcd]), any_way(dice)))


@kind(Reach.ANYONE, Liar.COORDINATOR, "network")
def etcd_restored(stage, step, dice):
    """From a backup that may be episodes old, and whose records have changed since."""
    etcd = stage.cluster.etcd

    def records():
        return {key: value for key, value in etcd.contents().items() if "/databases/" in key}

    def outdated():
        return records() != backed_up or switch_over(stage, dice)

    with stage.turn("etcd"):
        if not stage.backup or dice.random() < 0.4:
            stage.backup = etcd.back_up(), records()
        backup, backed_up = stage.backup
        effect = until_done(step.seconds / 2, outdated)
        stage.note(f"  etcd goes back to {backup.name}: {backed_up}")
        etcd.restore(backup)
    return effect

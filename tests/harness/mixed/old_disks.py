"""Stored state goes back in time, vanishes or is scribbled on, behind the back of its node."""

import contextlib
import os
import shutil
import subprocess
import time

from .plan import Liar, Reach, kind
from .stage import EFFECT_LIMIT_SECONDS

FILES = ("pages", "log", "map-a", "map-b", "root")


def copy(source, target):
    subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)


def shelve(stage, node, dice):
    """Returns an old copy of the node's disk, which may be from episodes ago."""
    folder = stage.folder / "old-disk"
    if not stage.shelf or stage.shelf[0] is not node or dice.random() < 0.5:
        shutil.rmtree(folder, ignore_errors=True)
        with stage.turn("process", node), stage.paused(node):
            stage.note(f"  copy the disk of {node.id}")
            copy(stage.ground.files_of(node), folder)
        stage.shelf = node, time.monotonic()
        time.sleep(dice.uniform(0.5, 3))
    deadline = time.monotonic() + EFFECT_LIMIT_SECONDS
    while not stage.shifts.saves(stage.shelf[1]):
        if time.monotonic() > deadline:
            return None
        time.sleep(0.2)
    return folder


def put_back(stage, node, old, pattern="*"):
    """Replaces what matches with what the old disk had, or with nothing."""
    stage.note(f"  {pattern} of {node.id} is {'old' if old else 'gone'}")
    stage.is_folder_lost |= not old and pattern == "*"
    with stage.ground.disk_taken_out(node) as files:
        for path in list(files.glob(pattern)):
            shutil.rmtree(path) if path.is_dir() else path.unlink(missing_ok=True)
            if path.name == "log":
                path.with_name("ring").unlink(missing_ok=True)
        for path in old.glob(pattern) if old else ():
            target = files / path.relative_to(old)
            target.parent.mkdir(exist_ok=True)
            copy(path, target)


def come_back(stage, step, dice, old, pattern="*", another_dies=False):
    node, other = stage.nodes_of(step)
    with stage.turn("process", *([node, other] if another_dies else [node])):
        with stage.killed(node):
            put_back(stage, node, old, pattern)
            if dice.random() < 0.3:
                stage.hold(step.seconds)
        if another_dies:
            time.sleep(dice.uniform(0, dice.choice([0, 0.1, 1])))
            with stage.killed(other):
                time.sleep(step.seconds)
    return True


def come_back_old(stage, step, dice, **options):
    with stage.turn("shelf"):
        old = shelve(stage, stage.cluster.node(step.node), dice)
        return bool(old) and come_back(stage, step, dice, old, **options)


@kind(Reach.ONE_NODE, Liar.ONE_NODE)
def old_disk(stage, step, dice):
    return come_back_old(stage, step, dice)


@kind(Reach.ONE_NODE, Liar.ONE_NODE)
def empty_disk(stage, step, dice):
    return come_back(stage, step, dice, None)


@kind(Reach.ANYONE, Liar.ONE_NODE)
def old_disk_then_death(stage, step, dice):
    return come_back_old(stage, step, dice, another_dies=True)


@kind(Reach.ANYONE, Liar.ONE_NODE)
def empty_disk_then_death(stage, step, dice):
    return come_back(stage, step, dice, None, another_dies=True)


def some_files(dice):
    return dice.choice(["db*/pages", "db*/log", "db*/map-*", "db*/root", "db*/[mr]*", "db*/[lmr]*"])


@kind(Reach.ONE_NODE, Liar.ONE_NODE)
def old_files(stage, step, dice):
    return come_back_old(stage, step, dice, pattern=some_files(dice))


@kind(Reach.ONE_NODE, Liar.ONE_NODE)
def lost_files(stage, step, dice):
    return come_back(stage, step, dice, None, some_files(dice))


@kind(Reach.ONE_NODE, Liar.ONE_NODE)
def scribble(stage, step, dice):
    """Zeros, noise and other parts of the same file land in the files of a running node."""
    node, _ = stage.nodes_of(step)
    changed = 0
    for _ in range(10 + int(10 * step.seconds)):
        paths = sorted(stage.ground.files_of(node).glob(f"db*/{dice.choice(FILES)}"))
        # Another fault may be taking the disk away.
        with contextlib.suppress(FileNotFoundError, IndexError, ValueError):
            with open(dice.choice(paths), "r+b", buffering=0) as file:
                size = os.fstat(file.fileno()).st_size
                at, source = (dice.randrange(0, size, 4096) for _ in range(2))
                old = os.pread(file.fileno(), dice.choice([512, 4096, 16384, 262144]), at)
                elsewhere = os.pread(file.fileno(), len(old), source)
                new = dice.choice([bytes(len(old)), dice.randbytes(len(old)), elsewhere])
                os.pwrite(file.fileno(), new, at)
                changed += new != old
        time.sleep(0.1)
    stage.stir(node)
    return changed > 0

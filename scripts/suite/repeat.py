"""The command line of scripts/repeat-tests."""

import argparse
import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import replace

from . import changes, cli, machine
from .jobs import Job
from .plan import Plan

DESCRIPTION = "Runs new and changed black-box tests many times on a busy machine, to find those that fail by chance."
# It ends with its parent, however that ends.
BUSY_LOOP = "import os, sys\nwhile os.getppid() == int(sys.argv[1]): sum(range(100_000))"


@contextlib.contextmanager
def busy_cores(count: int) -> Iterator[None]:
    """Each loop has a session of its own, like a test, since the kernel shares the processor out by session."""
    command = [sys.executable, "-c", BUSY_LOOP, str(os.getpid())]
    loops = [subprocess.Popen(command, start_new_session=True) for _ in range(count)]
    try:
        yield
    finally:
        for loop in loops:
            loop.kill()
            loop.wait()


def main() -> int:
    cores = machine.cores()
    parser = argparse.ArgumentParser(prog="scripts/repeat-tests", description=DESCRIPTION)
    parser.add_argument("words", nargs="*", help="instead, the tests whose names contain one of these")
    parser.add_argument("--since", default="main", help="the branch or commit that your work began at (default: main)")
    parser.add_argument("-n", "--times", type=int, default=50, help="runs of each test (default: 50)")
    parser.add_argument("-j", "--jobs", type=int, default=max(1, cores // 2), help="tests at a time")
    parser.add_argument("--busy-cores", type=int, default=cores, help="busy loops beside the tests (default: all)")
    arguments = parser.parse_args()
    if min(arguments.times, arguments.jobs) < 1:
        parser.error("--times and --jobs must be at least 1")
    base = "" if arguments.words else changes.git("merge-base", arguments.since, "HEAD").stdout.strip()
    if not (base or arguments.words):
        parser.error(f"git finds no commit that {arguments.since} and HEAD share")
    cli.prepare_environment()
    plan = Plan(arguments.words)

    def repeated(listed: str) -> list[Job]:
        names = list(filter(plan.wants, listed.split()))
        if base:
            names = changes.changed_since(base, names)
        print(f"{len(names)} tests, {arguments.times} times each", flush=True)
        tests = [plan.black_box_test(name, is_built=True) for name in names]
        return [replace(test, name=f"{test.name}-{turn}") for turn in range(1, arguments.times + 1) for test in tests]

    limits = cli.limits_here(wants_memory_disks=True).with_tests_at_once(arguments.jobs)
    with busy_cores(arguments.busy_cores):
        return cli.run([replace(plan.listing(is_built=True), then=repeated)], limits)

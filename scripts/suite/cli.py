"""The command lines of scripts/test and tests/run."""

import argparse
import contextlib
import os
import shutil
import signal
import sys
import tempfile
import threading
from collections.abc import Sequence
from pathlib import Path

from . import machine, memory_disk, report, times
from .execute import execute
from .jobs import ROOT, Job, Kind
from .plan import Plan
from .schedule import LEAST_MB_FOR_MEMORY_DISKS, Limits, Schedule


def run(jobs: Sequence[Job], limits: Limits, record_to: Path | None = None, is_whole: bool = False) -> int:
    """Runs the jobs, prints the report, and returns the exit code. A whole run has every test there is."""
    stopping = threading.Event()
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda *_: stopping.set())
    root = Path(tempfile.mkdtemp(prefix="candor-tests-"))
    schedule, chronicle, results, margins = Schedule(jobs, limits), machine.Chronicle(), [], []
    for result in execute(schedule, root, stopping, chronicle):
        print(report.outcome(result), flush=True)
        results.append(result)
        margins += report.thin_margins(result)

    unfinished = len(schedule.waiting) + len(schedule.running)
    tests = [result for result in results if result.job.kind is not Kind.STEP]
    has_passed = not unfinished and all(result.passed for result in results)
    if has_passed:
        shutil.rmtree(root, ignore_errors=True)
        if not tests:
            print("no test was chosen", file=sys.stderr)
            return 1
    if record_to:
        measured = {result.job.name: result.usage for result in tests if result.passed}
        earlier = times.read(record_to)
        if is_whole and not unfinished and all(result.passed for result in results if result.job.then):
            earlier = {test.job.name: earlier[test.job.name] for test in tests if test.job.name in earlier}
        times.write(record_to, earlier | measured)
    if results:
        print(report.where_the_time_went(results))
    if len(results) >= report.LEAST_JOBS_TO_RANK:
        print(report.minute_by_minute(results, chronicle.moments, machine.cores()))
    if margins:
        print("\n".join(["", *sorted(margins)]))
    print(report.verdict(results, unfinished))
    return 0 if has_passed else 1


def prepare_environment() -> None:
    with contextlib.suppress(KeyError):
        os.environ["CANDOR"] = os.path.abspath(os.environ["CANDOR"])
    # Each test is a process of its own, and would otherwise compile the harness again.
    os.environ.pop("PYTHONDONTWRITEBYTECODE", None)
    os.environ["PYTHONPYCACHEPREFIX"] = str(ROOT / "target/python-cache")


def limits_here(wants_memory_disks: bool) -> Limits:
    memory_mb = machine.memory_mb()
    has_memory_disks = wants_memory_disks and memory_mb >= LEAST_MB_FOR_MEMORY_DISKS and memory_disk.is_possible()
    if wants_memory_disks and not has_memory_disks:
        print("The tests share one disk, so fewer run at once. Disks in memory need root, loop devices and 16 GB.")
    return Limits.for_machine(machine.cores(), memory_mb, has_memory_disks)


def main(black_box_only: bool) -> int:
    parser = argparse.ArgumentParser(prog="tests/run" if black_box_only else "scripts/test")
    parser.add_argument("words", nargs="*", help="run only the tests whose names contain one of these")
    parser.add_argument("-j", "--jobs", type=int, help="tests at a time (default: what the machine has time for)")
    parser.add_argument("--quick", action="store_true", help="leave out the simulator, the model and most faults")
    parser.add_argument("--record", action="store_true", help="note what each test used in tests/times.tsv")
    parser.add_argument("--on-disk", action="store_true", help="give no test a file system in memory")
    arguments = parser.parse_args()
    prepare_environment()

    plan = Plan(arguments.words, arguments.quick)
    jobs = [plan.listing(is_built=True)] if black_box_only else plan.everything()
    limits = limits_here(wants_memory_disks=not arguments.on_disk)
    if arguments.jobs:
        limits = limits.with_tests_at_once(arguments.jobs)
    is_whole = not (black_box_only or arguments.words or arguments.quick)
    return run(jobs, limits, times.RECORDED if arguments.record else None, is_whole)

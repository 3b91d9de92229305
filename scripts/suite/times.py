"""What each job used in an earlier run. It orders the jobs and books their cores."""

import csv
import statistics
from dataclasses import astuple
from pathlib import Path

from .jobs import TESTS, Usage

RECORDED = TESTS / "times.tsv"
COLUMNS = ("job", "seconds", "cpu_seconds", "written_mb", "memory_mb")
GUESS = Usage(seconds=15, cpu_seconds=8, written_mb=450, memory_mb=700)


def read(path: Path) -> dict[str, Usage]:
    with path.open(newline="") as file:
        _, *rows = csv.reader(file, delimiter="\t")
    return {name: Usage(*map(float, figures)) for name, *figures in rows}


def write(path: Path, times: dict[str, Usage]) -> None:
    with path.open("w", newline="") as file:
        writer = csv.writer(file, delimiter="\t", lineterminator="\n")
        writer.writerow(COLUMNS)
        writer.writerows((name, *map(round, astuple(usage))) for name, usage in sorted(times.items()))


def expected(name: str, times: dict[str, Usage]) -> Usage:
    """A test with no record is taken for the median of its module."""
    if name in times:
        return times[name]
    module = name.partition(".")[0] + "."
    others = [astuple(usage) for other, usage in times.items() if other.startswith(module)]
    return Usage(*map(statistics.median, zip(*others, strict=True))) if others else GUESS

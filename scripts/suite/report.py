"""What the runner prints."""

import re
import statistics
from collections.abc import Callable, Sequence

from .execute import ERRORS, OUTPUT, read_log
from .jobs import Kind, Result
from .machine import Moment

LOG_TAIL_LINES = 40
LINE_CHARACTERS = 400
TOP_JOBS = 8
SPAN_SECONDS = 60
# A shorter run needs no tuning.
LEAST_JOBS_TO_RANK = 40
CAUSE_LINES = 12
# The frames of a Python traceback, and its message.
TRACEBACK = re.compile(r"^Traceback .*\n((?: .*\n)+)((?:(?!={70}|-{70}|Traceback ).*\n)+)", re.MULTILINE)
# What Rust's test harness prints for a failed test, from the panic on.
PANIC = re.compile(r"^thread .* panicked at .*\n(?:.+\n)*", re.MULTILINE)


def outcome(result: Result) -> str:
    lines = []
    if result.job.is_black_box:
        lines = read_log(result.folder, OUTPUT).splitlines()
    elif not result.passed and not result.job.then:
        lines = read_log(result.folder, OUTPUT).splitlines()[-LOG_TAIL_LINES:]
    if not result.passed:
        lines += [*read_log(result.folder, ERRORS).splitlines()[-LOG_TAIL_LINES:], f"logs: {result.folder}"]
    head = f"{'ok  ' if result.passed else 'FAIL'} {result.job.name} ({result.usage.seconds:.0f} s)"
    return "\n".join([head, *(f"       {line[:LINE_CHARACTERS]}" for line in lines)])


def ended_seconds(result: Result) -> float:
    return result.began_seconds + result.usage.seconds


def row(results: Sequence[Result], label: str) -> str:
    figures = (
        min(result.began_seconds for result in results),
        max(map(ended_seconds, results)),
        sum(result.usage.seconds for result in results),
        sum(result.usage.cpu_seconds for result in results),
        sum(result.usage.written_mb for result in results),
        max(result.usage.memory_mb for result in results),
    )
    return "".join(f"{figure:9.0f}" for figure in figures) + f"  {label}"


def where_the_time_went(results: Sequence[Result]) -> str:
    lines = ["", "".join(f"{title:>9}" for title in ("from s", "to s", "job s", "CPU s", "MB out", "MB held"))]
    lines += [row([result], result.job.name) for result in results if result.job.kind is Kind.STEP]
    for kind in Kind:
        if group := [result for result in results if result.job.kind is kind]:
            lines.append(row(group, f"class {kind.value}: {len(group)} jobs"))
    lines.append(row(results, "all"))

    tests = [result for result in results if result.job.kind is not Kind.STEP]
    on_disk = [result for result in tests if not result.job.is_in_memory]
    rankings: list[tuple[str, list[Result], Callable[[Result], float]]] = [
        ("The longest", tests, lambda result: result.usage.seconds),
        ("The most processor time", tests, lambda result: result.usage.cpu_seconds),
        ("The most memory", tests, lambda result: result.usage.memory_mb),
        ("The last to end", tests, ended_seconds),
        ("The fastest writers on the shared disk", on_disk, lambda result: result.usage.mb_per_second),
    ]
    for title, group, key in rankings:
        if len(group) >= LEAST_JOBS_TO_RANK:
            top = sorted(group, key=key, reverse=True)[:TOP_JOBS]
            lines += [f"{title}:", *(row([result], f"{result.job.kind.value} {result.job.name}") for result in top)]
    return "\n".join(lines)


def minute_by_minute(results: Sequence[Result], moments: Sequence[Moment], cores: int) -> str:
    """How full the machine was. Idle cores mean that the schedule or a long tail is the limit."""
    titles = ("from s", "tests", "busy", "niced", "idle", "MB free")
    lines = ["", "Tests at once, and cores of the whole machine:", "".join(f"{title:>9}" for title in titles)]
    tests = [result for result in results if result.job.kind not in (Kind.STEP, Kind.SEARCH)]
    for start in range(0, len(moments) - 1, SPAN_SECONDS):
        span = moments[start : start + SPAN_SECONDS + 1]
        first, last = span[0], span[-1]
        busy = (last.busy_core_seconds - first.busy_core_seconds) / (last.seconds - first.seconds)
        niced = (last.niced_core_seconds - first.niced_core_seconds) / (last.seconds - first.seconds)
        counts = [sum(test.began_seconds <= now.seconds < ended_seconds(test) for test in tests) for now in span]
        free_mb = min(now.free_memory_mb for now in span)
        figures = (first.seconds, statistics.mean(counts), busy, niced, max(0, cores - busy - niced), free_mb)
        lines.append("".join(f"{figure:9.0f}" for figure in figures))
    ends = sorted(map(ended_seconds, results))
    half, most, last_end = ends[len(ends) // 2], ends[len(ends) * 9 // 10], ends[-1]
    least = sum(result.usage.cpu_seconds for result in results) / cores
    lines.append(f"Half of the jobs had ended at {half:.0f} s, 90% at {most:.0f} s and all at {last_end:.0f} s.")
    lines.append(f"Their processor time would fill {cores} cores for {least:.0f} s.")
    return "\n".join(lines)


def telling_lines(text: str) -> list[str]:
    """Python underlines the code that it quotes."""
    return [line[:LINE_CHARACTERS] for line in text.splitlines() if line.strip(" ^~")]


def cause(result: Result) -> list[str]:
    """Where the job first failed, and how its message begins. A long message ends in a piece of a diff."""
    logged = read_log(result.folder, OUTPUT) + read_log(result.folder, ERRORS)
    if traceback := TRACEBACK.search(logged.partition("=" * 70)[2] or logged):
        message = telling_lines(traceback[2])[: CAUSE_LINES // 3]
        return (telling_lines(traceback[1]) + message)[-CAUSE_LINES:]
    if panic := PANIC.search(logged):
        return telling_lines(panic[0])[:CAUSE_LINES]
    return telling_lines(logged)[-CAUSE_LINES:]


def thin_margins(result: Result) -> list[str]:
    """The limits of which a passing test used most: see tests/harness/margins.py."""
    lines = read_log(result.folder, OUTPUT).splitlines() if result.passed and result.job.is_black_box else []
    return [f"{line} in {result.job.name}" for line in lines if line.startswith("thin margin: ")]


def verdict(results: Sequence[Result], unfinished: int) -> str:
    """A step counts only if it fails, and so does each job that did not get to its end."""
    lines = []
    for result in results:
        if not result.passed:
            lines += [f"FAIL {result.job.name}: {result.folder}", *(f"       {line}" for line in cause(result))]
    if unfinished:
        lines.append(f"FAIL {unfinished} jobs did not run, or were interrupted")
    passed = sum(result.tests_passed for result in results)
    failed = sum(result.tests_failed for result in results) + unfinished
    return "\n".join(["", *lines, f"{passed} passed, {failed} failed"])

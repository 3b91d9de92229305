"""How much of the machine is free."""

import contextlib
import os
import statistics
import time
from collections import deque
from dataclasses import dataclass
from pathlib import Path

from .schedule import Spare

LOOK_SECONDS = 0.3
LOOKS_REMEMBERED = 7
# A container's limit, under each version of control groups.
MEMORY_LIMITS = ("/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes")


def cores() -> int:
    return len(os.sched_getaffinity(0))


def meminfo_mb(name: str) -> float:
    return int(Path("/proc/meminfo").read_text().partition(f"{name}:")[2].split()[0]) * 1024 / 1e6


def memory_mb() -> float:
    limits = [meminfo_mb("MemTotal")]
    for path in MEMORY_LIMITS:
        with contextlib.suppress(OSError, ValueError):
            limits.append(int(Path(path).read_text()) / 1e6)
    return min(limits)


class Gauge:
    """A core is spare while it idles or does niced work.

    Waiting for I/O counts as idling: to Linux, even a node with nothing to do waits so on its io_uring.
    """

    def __init__(self) -> None:
        self.names = {f"cpu{number}" for number in os.sched_getaffinity(0)}
        self.looked_at = time.monotonic()
        self.before = self.read()
        self.spare_cores: deque[float] = deque(maxlen=LOOKS_REMEMBERED)
        self.spare = Spare(cores=0, memory_mb=meminfo_mb("MemAvailable"))

    def read(self) -> tuple[int, int]:
        """The ticks that our cores have had to spare, and all their ticks."""
        lines = {name: rest for name, *rest in map(str.split, Path("/proc/stat").read_text().splitlines())}
        columns = zip(*(map(int, lines[name][:8]) for name in self.names), strict=True)
        user, nice, system, idle, iowait, *others = map(sum, columns)
        spare = nice + idle + iowait
        return spare, spare + user + system + sum(others)

    def look(self) -> Spare:
        """A short lull does not count as spare time, and a short rush does count against it."""
        if time.monotonic() - self.looked_at >= LOOK_SECONDS:
            now = self.read()
            cores = len(self.names) * (now[0] - self.before[0]) / max(1, now[1] - self.before[1])
            self.before, self.looked_at = now, time.monotonic()
            self.spare_cores.append(cores)
            self.spare = Spare(min(cores, statistics.mean(self.spare_cores)), meminfo_mb("MemAvailable"))
        return self.spare


@dataclass(frozen=True)
class Moment:
    """The whole machine, since the start of the run."""

    seconds: float
    busy_core_seconds: float
    niced_core_seconds: float
    free_memory_mb: float


class Chronicle:
    """Notes how busy the machine is, for the report."""

    def __init__(self) -> None:
        self.began = time.monotonic()
        self.moments = [self.now()]

    def now(self) -> Moment:
        ticks = Path("/proc/stat").read_text().split()[1:9]
        user, nice, system, _idle, _iowait, *others = (int(each) / os.sysconf("SC_CLK_TCK") for each in ticks)
        return Moment(time.monotonic() - self.began, user + system + sum(others), nice, meminfo_mb("MemAvailable"))

    def note(self) -> None:
        if time.monotonic() - self.began >= self.moments[-1].seconds + 1:
            self.moments.append(self.now())

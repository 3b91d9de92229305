"""How much of the machine is free."""

import contextlib
import os
import time
from pathlib import Path

from .schedule import Spare

LOOK_SECONDS = 0.3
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

    def read(self) -> tuple[int, int]:
        """The ticks that our cores have had to spare, and all their ticks."""
        lines = {name: rest for name, *rest in map(str.split, Path("/proc/stat").read_text().splitlines())}
        columns = zip(*(map(int, lines[name][:8]) for name in self.names), strict=True)
        user, nice, system, idle, iowait, *others = map(sum, columns)
        spare = nice + idle + iowait
        return spare, spare + user + system + sum(others)

    def look(self) -> Spare | None:
        """Since the last reading. None while the next is not due, since a new job takes time to show."""
        if time.monotonic() - self.looked_at < LOOK_SECONDS:
            return None
        now = self.read()
        share = (now[0] - self.before[0]) / max(1, now[1] - self.before[1])
        self.before, self.looked_at = now, time.monotonic()
        return Spare(share * len(self.names), meminfo_mb("MemAvailable"))

"""What the runner runs, and what comes of it."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from enum import Enum
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TESTS = ROOT / "tests"


class Kind(Enum):
    """A job's class, which decides what may run beside it."""

    STEP = "step"  # Builds, installs or lints.
    SEARCH = "search"  # Floods the processor and reads no clock: the simulator and the model.
    DISK = "disk"  # Floods the disk.
    CPU = "cpu"  # Floods the processor.
    UNCLASSED = "unclassed"  # May do either.
    LIGHT = "light"  # Does neither.
    TIMED = "timed"  # Holds the product to a time limit of a few seconds.
    ALONE = "alone"  # Is timed, and floods the machine itself.


@dataclass(frozen=True)
class Usage:
    seconds: float
    cpu_seconds: float
    written_mb: float
    # The most that its processes and its files in memory took at once.
    memory_mb: float = 0

    @property
    def cores(self) -> float:
        return self.cpu_seconds / max(self.seconds, 1)

    @property
    def mb_per_second(self) -> float:
        return self.written_mb / max(self.seconds, 1)


@dataclass(frozen=True)
class Job:
    name: str
    kind: Kind
    command: Sequence[str]
    cwd: Path = ROOT
    env: Mapping[str, str] = field(default_factory=dict)
    # The names of the steps that must have passed first.
    needs: Sequence[str] = ()
    expected: Usage = Usage(0, 0, 0)
    limit_seconds: float = float("inf")
    niceness: int = 0
    # Whether its folder is a file system of its own, in memory. The schedule decides.
    is_in_memory: bool = False
    # A black-box test is one test, and prints figures. Other jobs count their tests as cargo does.
    is_black_box: bool = False
    # Makes more jobs from this one's standard output, if it passes.
    then: Callable[[str], Sequence["Job"]] | None = None


@dataclass(frozen=True)
class Result:
    job: Job
    passed: bool
    # Since the start of the run.
    began_seconds: float
    usage: Usage
    folder: Path
    tests_passed: int
    tests_failed: int

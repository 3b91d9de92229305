"""Decides which job starts next. It has no processes and no clock."""

from collections.abc import Iterable
from dataclasses import dataclass, replace

from .jobs import Job, Kind

# The jobs on the machine's disk run in stages, and a stage begins when the one before has ended.
# Light tests fill up the first two stages. Jobs with a file system in memory run beside all three.
STAGES = (
    (Kind.STEP, Kind.SEARCH, Kind.DISK, Kind.CPU, Kind.UNCLASSED),
    (Kind.TIMED,),
    (Kind.ALONE,),
)
# These give way to the tests, so they take none of the tests' room.
IN_BACKGROUND = (Kind.STEP, Kind.SEARCH)
# These keep the machine's disk, since their limits are promises about real hardware.
WITH_TIME_LIMITS = (Kind.TIMED, Kind.ALONE)

# One timed test runs for this many cores.
CORES_PER_TIMED_TEST = 8
# Up to one test for this many cores always runs, whatever else keeps the processor busy.
CORES_PER_SURE_TEST = 4
# The tests book no more than this share of the machine's memory, and start only while the second share stays free.
BOOKED_MEMORY_SHARE = 0.6
FREE_MEMORY_SHARE = 0.1
# With less memory, the tests share the machine's disk.
LEAST_MB_FOR_MEMORY_DISKS = 15_000
# A test takes at least this much while it starts its cluster.
STARTING_CORES = 1


@dataclass(frozen=True)
class Spare:
    """What the machine was last seen to have free, less what the jobs that have just begun are expected to take."""

    cores: float
    memory_mb: float

    def without(self, job: Job) -> "Spare":
        if job.kind in IN_BACKGROUND:
            return self
        return Spare(self.cores - max(STARTING_CORES, job.expected.cores), self.memory_mb - job.expected.memory_mb)


@dataclass(frozen=True)
class Limits:
    """Beyond the sure tests, more start while their recorded use fits and the machine is seen to have time."""

    has_memory_disks: bool
    memory_mb: float
    sure_tests: int
    most_tests: int
    of_kind: dict[Kind, int]
    booked_cores: float
    spare_cores: float
    spare_cores_when_timed: float
    # Of the machine's disk.
    booked_mb_per_second: float = 1000
    booked_mb_per_second_when_timed: float = 600

    @classmethod
    def for_machine(cls, cores: int, memory_mb: float, has_memory_disks: bool) -> "Limits":
        def one_for(each: int) -> int:
            return max(1, cores // each)

        of_kind = {Kind.SEARCH: one_for(3), Kind.CPU: one_for(6), Kind.TIMED: one_for(CORES_PER_TIMED_TEST)}
        on_one_disk = cls(
            has_memory_disks=False,
            memory_mb=memory_mb,
            sure_tests=one_for(CORES_PER_SURE_TEST),
            most_tests=cores * 3 // 8,
            of_kind=of_kind | {Kind.DISK: one_for(10)},
            booked_cores=0.7 * cores,
            spare_cores=0.3 * cores,
            spare_cores_when_timed=0.45 * cores,
        )
        in_memory = replace(
            on_one_disk,
            has_memory_disks=True,
            # With more at once, a few tests of each run lose a race: journal/test-disks-in-memory.md.
            most_tests=cores * 3 // 8,
            of_kind=of_kind | {Kind.DISK: one_for(5)},
            booked_cores=0.9 * cores,
            spare_cores=0.1 * cores,
            spare_cores_when_timed=0.1 * cores,
        )
        return in_memory if has_memory_disks else on_one_disk

    def with_tests_at_once(self, count: int) -> "Limits":
        return replace(self, sure_tests=count, most_tests=count, of_kind={Kind.SEARCH: count})

    def has_memory_disk_for(self, job: Job) -> bool:
        fits = job.expected.memory_mb <= self.memory_mb * BOOKED_MEMORY_SHARE
        return self.has_memory_disks and fits and job.kind not in (Kind.STEP, *WITH_TIME_LIMITS)


class Schedule:
    def __init__(self, jobs: Iterable[Job], limits: Limits) -> None:
        self.limits = limits
        self.waiting: list[Job] = []
        self.running: list[Job] = []
        self.passed: set[str] = set()
        self.add(jobs)

    def add(self, jobs: Iterable[Job]) -> None:
        self.waiting += [replace(job, is_in_memory=self.limits.has_memory_disk_for(job)) for job in jobs]
        self.waiting.sort(key=self.rank)

    @staticmethod
    def rank(job: Job) -> tuple[bool, bool, bool, float]:
        """Classes with few places go first, or they would be left to the end. Otherwise the longest go first."""
        is_filler = job.kind is Kind.LIGHT and not job.is_in_memory
        return job.kind not in WITH_TIME_LIMITS, job.kind is not Kind.DISK, is_filler, -job.expected.seconds

    def finish(self, job: Job, passed: bool) -> None:
        self.running.remove(job)
        if passed:
            self.passed.add(job.name)

    def take(self, spare: Spare) -> Job | None:
        """The next job to start. None while nothing runs means that those still waiting never can."""
        ready = [job for job in self.waiting if self.passed.issuperset(job.needs)]
        on_disk = self.kinds_allowed({job.kind for job in ready + self.running if not job.is_in_memory})
        free = {kind for kind in Kind if self.has_place_for(kind)}
        ready = [job for job in ready if job.kind in free and (job.is_in_memory or job.kind in on_disk)]
        job = next((job for job in ready if job.kind in IN_BACKGROUND), None)
        # Only the first test is tried, or small ones would keep a large one waiting for good.
        if not job and ready and self.has_room_for(ready[0], spare):
            job = ready[0]
        if job:
            self.waiting.remove(job)
            self.running.append(job)
        return job

    @staticmethod
    def kinds_allowed(left: set[Kind]) -> tuple[Kind, ...]:
        for stage in STAGES[:-1]:
            if left.intersection(stage):
                return (*stage, Kind.LIGHT)
        return (Kind.LIGHT,) if Kind.LIGHT in left else STAGES[-1]

    def has_place_for(self, kind: Kind) -> bool:
        most = 1 if kind is Kind.ALONE else self.limits.of_kind.get(kind)
        return most is None or sum(job.kind is kind for job in self.running) < most

    def has_room_for(self, job: Job, spare: Spare) -> bool:
        limits = self.limits
        tests = [job, *(other for other in self.running if other.kind not in IN_BACKGROUND)]
        if len(tests) == 1:
            return True
        if not self.has_memory_for(tests, spare.without(job)):
            return False
        # A timed test has first call on the processor, so tests in memory need not make room for it.
        has_priority = limits.has_memory_disks and job.kind in WITH_TIME_LIMITS
        if len(tests) <= (limits.most_tests if has_priority else limits.sure_tests):
            return True
        is_timed = any(test.kind in WITH_TIME_LIMITS for test in tests)
        mb_per_second = sum(test.expected.mb_per_second for test in tests if not test.is_in_memory)
        most_mb_per_second = limits.booked_mb_per_second_when_timed if is_timed else limits.booked_mb_per_second
        return (
            len(tests) <= limits.most_tests
            and sum(test.expected.cores for test in tests) <= limits.booked_cores
            and (job.is_in_memory or mb_per_second <= most_mb_per_second)
            and spare.cores > (limits.spare_cores_when_timed if is_timed else limits.spare_cores)
        )

    def has_memory_for(self, tests: list[Job], left: Spare) -> bool:
        """The booking covers what our tests will yet take, and the reading covers other programs and runners."""
        booked_mb = sum(test.expected.memory_mb for test in tests)
        memory_mb = self.limits.memory_mb
        return booked_mb <= memory_mb * BOOKED_MEMORY_SHARE and left.memory_mb >= memory_mb * FREE_MEMORY_SHARE

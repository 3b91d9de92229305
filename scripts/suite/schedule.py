"""Decides which job starts next. It has no processes and no clock."""

from collections.abc import Iterable
from dataclasses import dataclass

from .jobs import Job, Kind

# A stage begins when the one before has ended. Light tests fill up the first two.
STAGES = (
    (Kind.STEP, Kind.SEARCH, Kind.DISK, Kind.CPU, Kind.UNCLASSED),
    (Kind.TIMED,),
    (Kind.ALONE,),
)
# These give way to the tests, so they take none of the tests' room.
IN_BACKGROUND = (Kind.STEP, Kind.SEARCH)

# Up to one test for this many cores always runs, whatever else the machine does.
CORES_PER_SURE_TEST = 4
# More start while the cores and writes that they are expected to use fit, and the machine is seen to have time.
MOST_TESTS_PER_CORE = 0.375
BOOKED_SHARE = 0.7
BOOKED_MB_PER_SECOND = 1000
BOOKED_MB_PER_SECOND_WHEN_TIMED = 600
SPARE_SHARE = 0.3
SPARE_SHARE_WHEN_TIMED = 0.45
# A class has one job at a time for this many cores, at most.
CORES_PER_JOB = {Kind.SEARCH: 3, Kind.DISK: 10, Kind.CPU: 6, Kind.TIMED: 8}


@dataclass(frozen=True)
class Limits:
    sure_tests: int
    most_tests: int
    booked_cores: float
    of_kind: dict[Kind, int]

    @classmethod
    def for_cores(cls, cores: int) -> "Limits":
        of_kind = {kind: max(1, cores // each) for kind, each in CORES_PER_JOB.items()}
        sure, most = max(1, cores // CORES_PER_SURE_TEST), int(cores * MOST_TESTS_PER_CORE)
        return cls(sure, most, cores * BOOKED_SHARE, of_kind)

    @classmethod
    def fixed(cls, jobs: int) -> "Limits":
        return cls(jobs, jobs, 0, {Kind.SEARCH: jobs})


class Schedule:
    def __init__(self, jobs: Iterable[Job], limits: Limits) -> None:
        self.limits = limits
        self.waiting: list[Job] = []
        self.running: list[Job] = []
        self.passed: set[str] = set()
        self.add(jobs)

    def add(self, jobs: Iterable[Job]) -> None:
        self.waiting += jobs
        # Floods of the disk have few places, so they must not be left to the end of their stage.
        self.waiting.sort(key=lambda job: (job.kind is not Kind.DISK, job.kind is Kind.LIGHT, -job.expected.seconds))

    def finish(self, job: Job, passed: bool) -> None:
        self.running.remove(job)
        if passed:
            self.passed.add(job.name)

    def take(self, spare_share: float | None) -> Job | None:
        """The next job to start. None while nothing runs means that those still waiting never can."""
        ready = [job for job in self.waiting if self.passed.issuperset(job.needs)]
        kinds = self.kinds_allowed({job.kind for job in ready + self.running})
        free = {kind for kind in kinds if self.has_place_for(kind)}
        ready = [job for job in ready if job.kind in free]
        job = next((job for job in ready if job.kind in IN_BACKGROUND), None)
        # Only the first test is tried, or small ones would keep a large one waiting for good.
        if not job and ready and self.has_room_for(ready[0], spare_share):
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

    def has_room_for(self, job: Job, spare_share: float | None) -> bool:
        tests = [job, *(other for other in self.running if other.kind not in IN_BACKGROUND)]
        if len(tests) <= self.limits.sure_tests:
            return True
        is_timed = any(test.kind is Kind.TIMED for test in tests)
        most_mb_per_second = BOOKED_MB_PER_SECOND_WHEN_TIMED if is_timed else BOOKED_MB_PER_SECOND
        return (
            len(tests) <= self.limits.most_tests
            and sum(test.expected.cores for test in tests) <= self.limits.booked_cores
            and sum(test.expected.mb_per_second for test in tests) <= most_mb_per_second
            and spare_share is not None
            and spare_share > (SPARE_SHARE_WHEN_TIMED if is_timed else SPARE_SHARE)
        )

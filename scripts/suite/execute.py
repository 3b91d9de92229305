"""Starts the jobs as the schedule allows, and collects their results."""

import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from . import supervise
from .jobs import Job, Result, Usage
from .machine import Chronicle, Gauge
from .schedule import WITH_TIME_LIMITS, Schedule

POLL_SECONDS = 0.05
# After this long, a job's use of the machine shows on the gauge.
STARTING_SECONDS = 2
# Such a test has first call on the processor. With an equal share among dozens, its requests would time out.
LONG_TEST_SECONDS = 100
OUTPUT, ERRORS = "figures.log", "test.log"
BYTES_PER_BLOCK = 512
CARGO_TOTALS = re.compile(r"^test result: \w+\. (\d+) passed; (\d+) failed;", re.MULTILINE)


def read_log(folder: Path, name: str) -> str:
    return (folder / name).read_text(errors="replace")


class Running:
    def __init__(self, job: Job, root: Path, run_began: float) -> None:
        self.job, self.run_began, self.began = job, run_began, time.monotonic()
        self.folder = root / re.sub("[/:]", "-", job.name)
        self.folder.mkdir()
        options = [f"--limit={job.limit_seconds}", f"--niceness={job.niceness}"]
        is_long = job.is_black_box and job.expected.seconds >= LONG_TEST_SECONDS
        options += ["--in-memory"] * job.is_in_memory + ["--first-call"] * (job.kind in WITH_TIME_LIMITS or is_long)
        env = {**os.environ, **job.env, "CANDOR_TEST_DIR": str(self.folder)}
        if job.is_in_memory and not job.is_black_box:
            env["TMPDIR"] = str(self.folder)
        with open(self.folder / OUTPUT, "w") as output, open(self.folder / ERRORS, "w") as errors:
            self.supervisor = subprocess.Popen(
                [sys.executable, "-I", supervise.__file__, *options, "--", *job.command],
                cwd=job.cwd,
                env=env,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=errors,
                start_new_session=True,
            )

    def stop(self) -> None:
        os.kill(self.supervisor.pid, signal.SIGTERM)

    def result(self) -> Result | None:
        ended, status, used = os.wait4(self.supervisor.pid, os.WNOHANG)
        if not ended:
            return None
        self.supervisor.returncode = os.waitstatus_to_exitcode(status)
        passed = status == 0
        written_mb = used.ru_oublock * BYTES_PER_BLOCK / 1e6
        peak = self.folder / supervise.PEAK_MEMORY
        memory_mb = int(peak.read_text() or 0) / 1e6 if peak.exists() else 0
        usage = Usage(time.monotonic() - self.began, used.ru_utime + used.ru_stime, written_mb, memory_mb)
        if self.job.is_black_box:
            good, bad = int(passed), 0
        else:
            totals = CARGO_TOTALS.findall(read_log(self.folder, OUTPUT))
            good, bad = (sum(int(total[column]) for total in totals) for column in (0, 1))
        bad = 0 if passed else max(1, bad)
        return Result(self.job, passed, self.began - self.run_began, usage, self.folder, good, bad)


def execute(schedule: Schedule, root: Path, stopping: threading.Event, chronicle: Chronicle) -> Iterator[Result]:
    """Yields each result while its logs are there. Only those of failed jobs stay."""
    began, gauge = chronicle.began, Gauge()
    running: list[Running] = []
    try:
        while not stopping.is_set():
            chronicle.note()
            spare = gauge.look()
            for process in running:
                if time.monotonic() - process.began < STARTING_SECONDS:
                    spare = spare.without(process.job)
            while job := schedule.take(spare):
                running.append(Running(job, root, began))
                spare = spare.without(job)
            if not running:
                return
            time.sleep(POLL_SECONDS)
            for process in list(running):
                if result := process.result():
                    running.remove(process)
                    schedule.finish(result.job, result.passed)
                    if result.passed and result.job.then:
                        schedule.add(result.job.then(read_log(result.folder, OUTPUT)))
                    yield result
                    if result.passed:
                        shutil.rmtree(result.folder, ignore_errors=True)
    finally:
        for process in running:
            process.stop()
        for process in running:
            process.supervisor.wait()

"""Runs one job, and ends and collects every process that it leaves, so that their usage counts too."""

import argparse
import contextlib
import ctypes
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path += [str(Path(__file__).resolve().parents[2] / name) for name in ("tests", "scripts")]
from harness import sessions  # noqa: E402
from suite.memory_disk import MemoryDisk  # noqa: E402

PR_SET_PDEATHSIG = 1
PR_SET_CHILD_SUBREAPER = 36
IDLE_NICENESS = 19
# Of a session with first call on the processor. Its threads keep their own niceness. It needs root.
FIRST_CALL_NICENESS = -15
# The file in the job's folder that gets the most bytes of memory that the job took.
PEAK_MEMORY = "peak-memory"
WEIGH_SECONDS = 1
# The FUSE disk and the loop devices have sessions of their own, and unmount once their test is gone.
UNMOUNT_SECONDS = 10
POLL_SECONDS = 0.05


def collect(statuses: dict[int, int]) -> bool:
    """Notes how children have ended. Returns whether any is left."""
    try:
        while (ended := os.waitpid(-1, os.WNOHANG))[0]:
            statuses.setdefault(*ended)
    except ChildProcessError:
        return False
    return True


def kill_children() -> None:
    for entry in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            parent = Path(f"/proc/{entry}/stat").read_bytes().rsplit(b") ", 1)[-1].split()[1]
            if int(parent) == os.getpid():
                os.kill(int(entry), signal.SIGKILL)


def resident_bytes(session: int) -> int:
    """Without the pages of programs and libraries, which all jobs share."""
    pages = 0
    for entry in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if os.getsid(int(entry)) == session:
                _, resident, shared, *_ = Path(f"/proc/{entry}/statm").read_text().split()
                pages += int(resident) - int(shared)
    return pages * os.sysconf("SC_PAGE_SIZE")


def start(command: list[str], niceness: int, has_first_call: bool) -> subprocess.Popen[bytes]:
    os.nice(niceness)
    if niceness == IDLE_NICENESS:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    process = subprocess.Popen(command, start_new_session=True)
    if niceness or has_first_call:
        # A kernel that shares the processor out by session heeds only the session's niceness.
        with contextlib.suppress(OSError):
            Path(f"/proc/{process.pid}/autogroup").write_text(str(niceness or FIRST_CALL_NICENESS))
    return process


def end_all(session: int, statuses: dict[int, int]) -> bool:
    """Returns whether every process has ended."""
    sessions.end(session)
    deadline = time.monotonic() + UNMOUNT_SECONDS
    while collect(statuses):
        if time.monotonic() > deadline:
            kill_children()
        if time.monotonic() > deadline + UNMOUNT_SECONDS:
            print("a process is left that SIGKILL does not end", file=sys.stderr)
            return False
        time.sleep(POLL_SECONDS)
    return True


def main() -> int:
    parser = argparse.ArgumentParser()
    parser.add_argument("--limit", type=float, required=True, help="seconds")
    parser.add_argument("--niceness", type=int, default=0)
    parser.add_argument("--first-call", action="store_true", help="other jobs get the processor time that it leaves")
    parser.add_argument("--in-memory", action="store_true", help="mount a memory disk on $CANDOR_TEST_DIR")
    parser.add_argument("command", nargs="+")
    arguments = parser.parse_args()
    sessions.stop_on_signals()
    libc = ctypes.CDLL(None)
    libc.prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    libc.prctl(PR_SET_PDEATHSIG, signal.SIGTERM, 0, 0, 0)

    folder = Path(os.environ["CANDOR_TEST_DIR"])
    peak_file = open(folder / PEAK_MEMORY, "w")
    disk = MemoryDisk(folder) if arguments.in_memory else None
    process = start(arguments.command, arguments.niceness, arguments.first_call)
    statuses: dict[int, int] = {}
    began = weighed_at = time.monotonic()
    peak_bytes = 0
    while collect(statuses) and process.pid not in statuses and not sessions.stopping.is_set():
        if time.monotonic() > began + arguments.limit:
            print(f"still running after {arguments.limit:.0f} s", file=sys.stderr)
            break
        if time.monotonic() > weighed_at + WEIGH_SECONDS:
            peak_bytes = max(peak_bytes, resident_bytes(process.pid) + (disk.used_bytes() if disk else 0))
            weighed_at = time.monotonic()
        time.sleep(POLL_SECONDS)
    status = statuses.get(process.pid)

    has_passed = end_all(process.pid, statuses) and status == 0
    if status and os.WIFSIGNALED(status):
        print(f"ended by signal {os.WTERMSIG(status)}", file=sys.stderr)
    if disk and not has_passed and not sessions.stopping.is_set():
        disk.keep_files()
    with peak_file:
        peak_file.write(str(peak_bytes))
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())

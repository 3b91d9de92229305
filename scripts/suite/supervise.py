"""Runs one job, and ends and collects every process that it leaves, so that their usage counts too.

    supervise.py LIMIT_SECONDS NICENESS COMMAND ...
"""

import contextlib
import ctypes
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests"))
from harness import sessions  # noqa: E402

PR_SET_PDEATHSIG = 1
PR_SET_CHILD_SUBREAPER = 36
IDLE_NICENESS = 19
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


def start(command: list[str], niceness: int) -> subprocess.Popen[bytes]:
    os.nice(niceness)
    if niceness == IDLE_NICENESS:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    process = subprocess.Popen(command, start_new_session=True)
    if niceness:
        # A kernel that shares the processor out by session heeds only the session's niceness.
        with contextlib.suppress(OSError):
            Path(f"/proc/{process.pid}/autogroup").write_text(str(niceness))
    return process


def main() -> int:
    limit_seconds, niceness, command = float(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]
    sessions.stop_on_signals()
    libc = ctypes.CDLL(None)
    libc.prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    libc.prctl(PR_SET_PDEATHSIG, signal.SIGTERM, 0, 0, 0)

    process = start(command, niceness)
    statuses: dict[int, int] = {}
    deadline = time.monotonic() + limit_seconds
    while collect(statuses) and process.pid not in statuses and not sessions.stopping.is_set():
        if time.monotonic() > deadline:
            print(f"still running after {limit_seconds:.0f} s", file=sys.stderr)
            break
        time.sleep(POLL_SECONDS)
    status = statuses.get(process.pid)

    sessions.end(process.pid)
    deadline = time.monotonic() + UNMOUNT_SECONDS
    while collect(statuses):
        if time.monotonic() > deadline:
            kill_children()
        if time.monotonic() > deadline + UNMOUNT_SECONDS:
            print("a process is left that SIGKILL does not end", file=sys.stderr)
            return 1
        time.sleep(POLL_SECONDS)
    if status and os.WIFSIGNALED(status):
        print(f"ended by signal {os.WTERMSIG(status)}", file=sys.stderr)
    return 0 if status == 0 else 1


if __name__ == "__main__":
    sys.exit(main())

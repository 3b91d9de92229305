"""Runs a test or a soak in a session of its own, and leaves none of its processes behind."""

import os
import signal
import subprocess
import threading
import time

stopping = threading.Event()


def stop_on_signals():
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda *_: stopping.set())


def run(command, seconds, stderr, **options):
    """Returns whether the command succeeded in time."""
    deadline = time.monotonic() + seconds
    process = subprocess.Popen(
        command, stdin=subprocess.DEVNULL, stderr=stderr, start_new_session=True, **options
    )
    while process.poll() is None and not stopping.wait(0.1):
        if time.monotonic() > deadline:
            print(f"still running after {seconds:.0f} s", file=stderr)
            break
    end(process.pid)
    return process.wait() == 0


def end(session):
    """Kills whatever is left running, even in a process group of its own."""
    for entry in filter(str.isdigit, os.listdir("/proc")):
        try:
            if os.getsid(int(entry)) == session:
                os.kill(int(entry), signal.SIGKILL)
        except ProcessLookupError:
            pass

"""The clocks of one node, which a test can move while it runs. They stay moved if it restarts."""

import contextlib
import ctypes
import email
import email.utils
import mmap
import subprocess
import threading
import time
from pathlib import Path

from . import mail, proofs
from .system import wait_until

SECOND = 1_000_000_000
HOUR = 3600
YEAR = 365 * 24 * HOUR
STEP_SECONDS = 0.005


class Offsets(ctypes.Structure):
    _fields_ = [(name, ctypes.c_int64) for name in ("wall", "monotonic", "monotonic_seen", "has_misled")]


class Clock:
    def __init__(self, folder):
        library, shared = folder / "clock.so", folder / "clock-offsets"
        source = Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
        shared.write_bytes(bytes(Offsets()))
        with open(shared, "r+b") as file:
            self.offsets = Offsets.from_buffer(mmap.mmap(file.fileno(), 0))
        self.prefix = ["env", f"LD_PRELOAD={library}", f"CLOCK_OFFSETS={shared}"]
        self.jumping = threading.Lock()

    def jump_wall(self, seconds):
        """Sets the wall clock that far from the true time: ahead, behind, or with 0 right again."""
        self.offsets.wall = int(seconds * SECOND)
        if seconds:
            proofs.note_jump(self)

    def jump_monotonic(self, seconds):
        """Forward only, as when a virtual machine wakes. Timers fall due all at once."""
        assert seconds >= 0
        with self.jumping:
            self.offsets.monotonic += int(seconds * SECOND)
        if seconds:
            proofs.note_jump(self)

    @contextlib.contextmanager
    def running_fast(self, factor):
        """Meanwhile the monotonic clock runs that many times too fast."""
        done = threading.Event()

        def hurry():
            before = time.monotonic()
            while not done.wait(STEP_SECONDS):
                now = time.monotonic()
                self.jump_monotonic((now - before) * (factor - 1))
                before = now

        thread = threading.Thread(target=hurry, daemon=True)
        thread.start()
        try:
            yield
        finally:
            done.set()
            thread.join()

    def wait_until_monotonic_is_seen(self):
        """Proves that the node has read its monotonic clock since the last jump."""
        offset = self.offsets.monotonic
        wait_until(lambda: self.offsets.monotonic_seen >= offset, "the node to read its clock")


def wall_error_seconds(node, user):
    """How wrong the node's wall clock is, by the Received header of a message for a spare user."""
    with contextlib.closing(node.lmtp()) as lmtp:
        lmtp.deliver(user, mail.message("the time"))
    with contextlib.closing(node.imap(user)) as imap:
        bodies = imap.bodies()
    received = email.message_from_bytes(bodies[max(bodies)])["Received"]
    return email.utils.parsedate_to_datetime(received.rsplit(";", 1)[1]).timestamp() - time.time()

"""Network namespaces without names: none can collide, and each ends with its last process."""

import ctypes
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CLONE_NEWNET = 0x40000000
CLONE_NEWNS = 0x00020000
CLONE_NEWUSER = 0x10000000
# `ip`, `tc` and `nft` are not on the path of an ordinary Debian user.
TOOL_PATH = os.environ["PATH"] + ":/usr/sbin:/sbin"

libc = ctypes.CDLL(None, use_errno=True)


def call(name, *arguments):
    if getattr(libc, name)(*arguments) != 0:
        reason = os.strerror(ctypes.get_errno())
        raise OSError(f"{name}: {reason}. The network tests need root, or user namespaces.")


def gain_privileges(over=CLONE_NEWNET):
    """Makes an ordinary user root over a network or mounts of their own, for the rest of the process."""
    user, group = os.geteuid(), os.getegid()
    if user != 0:
        call("unshare", CLONE_NEWUSER | over)
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"0 {user} 1")
        Path("/proc/self/gid_map").write_text(f"0 {group} 1")


class Namespace:
    def __init__(self):
        """The namespace that the calling thread is in."""
        self.descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        self.path = f"/proc/{os.getpid()}/fd/{self.descriptor}"
        # It replaces itself with the command that follows, so the process id stays.
        self.prefix = ["nsenter", f"--net={self.path}"]

    @classmethod
    def new(cls):
        def create():
            call("unshare", CLONE_NEWNET)
            return cls()

        with ThreadPoolExecutor(1) as throwaway_thread:
            return throwaway_thread.submit(create).result()

    def enter(self):
        """Moves the calling thread here, with the threads and processes that it starts later."""
        call("setns", self.descriptor, CLONE_NEWNET)

    def run(self, command, script=""):
        result = subprocess.run(
            self.prefix + command.split(),
            input=script,
            capture_output=True,
            text=True,
            timeout=60,
            env={"PATH": TOOL_PATH},
        )
        assert result.returncode == 0, f"{command}\n{script}\n{result.stderr}"
        return result.stdout

    def close(self):
        os.close(self.descriptor)

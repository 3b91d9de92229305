"""Ports, processes and waiting."""

import contextlib
import random
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import margins

PORTS_PER_BLOCK = 40
_claims = []


def claim_ports(count=PORTS_PER_BLOCK - 1):
    """Returns the first of `count` free ports, which stay ours until this process ends."""
    size = (count // PORTS_PER_BLOCK + 1) * PORTS_PER_BLOCK
    blocks = list(range(20000, 30000 - size + 1, PORTS_PER_BLOCK))
    random.SystemRandom().shuffle(blocks)
    for first in blocks:
        with contextlib.suppress(OSError), contextlib.ExitStack() as claims:
            # A socket named after each block is the claim that other tests see, also while our nodes are down.
            for block in range(first, first + size, PORTS_PER_BLOCK):
                claims.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0candor-ports-{block}")
            for port in range(first, first + size):
                socket.create_server(("127.0.0.1", port)).close()
            _claims.append(claims.pop_all())
            return first
    raise RuntimeError("no free block of ports in 20000-29999")


def connect(address, timeout):
    host, port = address.rsplit(":", 1)
    connection = socket.create_connection((host, int(port)), timeout)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


@contextlib.contextmanager
def awaiting_greeting(connection):
    """Linux may drop a handshake without a reset as its listener closes. A keepalive then gets one."""
    if connection.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE):
        yield
        return
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 2)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    yield
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 0)


def wait_until(condition, what, seconds=60, pause=0.02):
    """Returns the condition's first true value. `what` may be a function, called on failure."""
    began = time.monotonic()
    while not (value := condition()):
        if time.monotonic() > began + seconds:
            raise AssertionError(f"waited {seconds} s for {what() if callable(what) else what}")
        time.sleep(pause)
    margins.note(min(time.monotonic() - began, float(seconds)), seconds)
    return value


def in_parallel(function, items):
    items = list(items)
    with ThreadPoolExecutor(len(items)) as pool:
        return list(pool.map(function, items))


def stat_fields(pid: int) -> list[bytes]:
    """Those after the name. None are left of a process that has gone."""
    try:
        with open(f"/proc/{pid}/stat", "rb", buffering=0) as file:
            return file.read(4096).rsplit(b") ", 1)[1].split()
    except OSError:
        return []


class ProcessId(int):
    """Names one process. A busy machine soon gives a dead one's number to another test's."""

    def __init__(self, pid: int) -> None:
        self.start_time = stat_fields(pid)[19:20]


def process_state(pid):
    """The state letter and the number of threads.

    It takes few system calls, since each one queues behind the load's threads for the interpreter.
    """
    fields = stat_fields(pid)
    if not fields or (isinstance(pid, ProcessId) and fields[19:20] != pid.start_time):
        return "X", 0
    return fields[0].decode(), int(fields[17])


def is_running(pid):
    # A zombie's files stay open until its last thread has ended.
    state, threads = process_state(pid)
    return state not in "ZX" or threads > 1


def peak_memory_bytes(pid):
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) * 1024

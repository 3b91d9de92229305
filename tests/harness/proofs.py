"""Fails a test whose disk fault never struck, since such a test has checked nothing.

Each order to a faulty disk is noted here. It is proven once that disk's ledger counts more of its fault.
Whatever ends a fault first gives it time to strike: `Disk.heal`, a node's "clear", and `Node.kill`.
"""

import contextlib
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass

PATIENCE_SECONDS = 20


@dataclass(frozen=True)
class Order:
    injector: object
    description: str
    # The ledger's counts when it was given. Any of them may rise.
    counts_before: dict[str, int]
    # Orders of one group are proven together.
    group: object


_unproven: list[Order] = []
# A group can be proven before its last order is given.
_proven_groups: set[object] = set()
# These orders have had their time.
_ended: list[Order] = []
_lock = threading.Lock()
_thread = threading.local()


def note(injector, description, faults, counts):
    group = getattr(_thread, "group", None) or object()
    with _lock:
        if group not in _proven_groups:
            _unproven.append(Order(injector, description, {fault: counts.get(fault, 0) for fault in faults}, group))


def is_awaited(injector):
    with _lock:
        return any(order.injector == injector for order in _unproven)


def await_before_ending(is_ending: Callable[[Order], bool]) -> None:
    """Gives those orders time to strike. It fails no test: the verdict comes at the test's end.

    A group is waited for only when its last order ends.
    """
    with _lock:
        live = [order for order in _unproven if not any(order is it for it in _ended)]
        ending = [order for order in live if is_ending(order)]
        _ended.extend(ending)
        going_on = {getattr(_thread, "group", None), *(order.group for order in live if not is_ending(order))}
    deadline = time.monotonic() + PATIENCE_SECONDS
    while awaited := [order for order in ending if order.group not in going_on | _proven_groups]:
        if time.monotonic() > deadline:
            return print(f"waited in vain for {[order.description for order in awaited]}")
        for injector in {order.injector for order in awaited}:
            injector.prove_faults()
        if any(order.group not in _proven_groups for order in awaited):
            time.sleep(0.02)


def settle(injector, counts):
    """Takes the injector's newest counts, by fault."""

    def has_struck(order):
        return order.injector == injector and any(counts.get(name, 0) > n for name, n in order.counts_before.items())

    with _lock:
        _proven_groups.update(order.group for order in _unproven if has_struck(order))
        _unproven[:] = [order for order in _unproven if order.group not in _proven_groups]


@contextlib.contextmanager
def any_of():
    """It is enough that one of the faults which are ordered in here strikes."""
    _thread.group = object()
    try:
        yield _thread.group
    finally:
        _thread.group = None


@contextlib.contextmanager
def waived():
    """The faults which are ordered in here need not strike. Say why where you use it."""
    with any_of() as group:
        yield
    with _lock:
        _unproven[:] = [order for order in _unproven if order.group is not group]


def forget_all():
    _unproven.clear()
    _ended.clear()


def assert_all_struck():
    missed = [order.description for order in _unproven]
    assert not missed, f"these faults never struck, so wait for them, or see harness/proofs.py: {missed}"


def faults_ordered_by(action, fields):
    """The names in a node's ledger of the faults that an order to its faulty layer brings about."""
    match action:
        case "rates":
            return [fault for fault, rate in fields["rates"].items() if rate]
        case "script":
            return [fields["fault"]]
        case "lose-cache":
            return ["lost-cache"]
        case "slow" if any(fields.values()):
            return ["stall"]
    return []

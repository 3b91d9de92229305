"""What the faults of a run share: the cluster, the load, and turns at each part of a node."""

import contextlib
import http.client
import signal
import threading
import time
from collections import Counter, defaultdict

from ..system import is_running, wait_until

# The promise is 3 s, which test_failover holds on a quiet machine.
OUTAGE_LIMIT_SECONDS = 15
EFFECT_LIMIT_SECONDS = 40
OTHER_FOLDER = "They run in other data folders"
# What a call to a node raises when another fault is in its way.
NO_ANSWER = (OSError, http.client.HTTPException, AssertionError)


class Stage:
    def __init__(self, folder, ground, shifts):
        self.folder = folder
        self.ground = ground
        self.cluster = ground.cluster
        self.shifts = shifts
        self.closed = False
        self.locks = defaultdict(threading.Lock)
        # The nodes that must go on serving in this episode.
        self.survivors = []
        # Whose disk was copied last, and when.
        self.shelf = None
        # A backup of etcd, and the records in it.
        self.backup = None
        self.disk_faults = Counter()
        # Some node has lost its data folder in this episode.
        self.is_folder_lost = False

    def note(self, event):
        """Puts an event in a log whose times are those of the history."""
        clock = time.strftime("%T", time.gmtime()) + f"{time.time() % 1:.3f}"[1:]
        with open(self.folder / "events.log", "a") as log:
            print(f"{time.monotonic():.3f} {clock} {event}", file=log)

    def nodes_of(self, step):
        return self.cluster.node(step.node), self.cluster.node(step.other)

    @contextlib.contextmanager
    def turn(self, part, *nodes):
        """Two faults cannot both have one part, such as a process, so the later one waits."""
        with contextlib.ExitStack() as stack:
            for id in sorted({node.id for node in nodes}) or [None]:
                stack.enter_context(self.locks[part, id])
            yield

    def hold(self, seconds):
        """Keeps a fault in force. A short one mostly outlasts no failover, and is meant not to."""
        since = time.monotonic()
        time.sleep(seconds)
        if self.survivors and seconds > 1.5:
            self.shifts.await_mail(since, self.survivors, OUTAGE_LIMIT_SECONDS)

    def hold_until(self, seconds, took_effect):
        """Keeps a fault in force for that long, and then until it has taken effect."""
        self.hold(seconds)
        deadline = time.monotonic() + EFFECT_LIMIT_SECONDS
        while not (effect := took_effect()) and time.monotonic() < deadline:
            time.sleep(0.5)
        return bool(effect)

    def kill(self, *nodes):
        self.note(f"  kill {ids(nodes)}")
        for node in nodes:
            node.signal(signal.SIGKILL)
        for node in nodes:
            node.await_death()

    def start(self, *nodes):
        for node in nodes:
            self.note(f"  start {node.id}")
            while not self.try_to_start(node):
                time.sleep(0.3)

    def try_to_start(self, node):
        """A node may refuse to start while its disk fails it, but not afterwards."""
        assert not self.closed, "the run is over"
        excused = self.disk_faults[node.id]
        try:
            node.start()
        except AssertionError:
            if node.process.poll() != 1 or not (excused or self.disk_faults[node.id]):
                raise
        return node.up

    def start_in_any_order(self, seconds, dice):
        nodes = self.cluster.nodes
        for node in dice.sample(nodes, len(nodes)):
            time.sleep(dice.uniform(0, seconds / len(nodes)))
            self.start(node)

    @contextlib.contextmanager
    def failing_disk(self, node):
        self.disk_faults[node.id] += 1
        yield
        self.disk_faults[node.id] -= 1

    @contextlib.contextmanager
    def killed(self, *nodes):
        self.kill(*nodes)
        yield
        self.start(*nodes)

    @contextlib.contextmanager
    def paused(self, node):
        self.note(f"  pause {node.id}")
        node.pause()
        yield
        self.note(f"  resume {node.id}")
        node.resume()

    def ask(self, node, method, path, request=None):
        """An admin call that other faults may spoil. Then it returns None."""
        with contextlib.suppress(*NO_ANSWER):
            return node.admin(method, path, request) or {}

    def stir(self, node):
        """Makes a node write its pages and read them again, without waiting for it."""

        def calls():
            if self.ground.plan.file_system:
                # The node may have made new files since a fault was aimed.
                self.ground.disks[node].aim()
            for database in self.shifts.databases:
                self.ask(node, "POST", f"/v1/databases/{database}/checkpoint")
            self.ask(node, "POST", "/v1/faults", {"action": "drop-page-cache"})

        def once_at_a_time():
            if self.locks["stirring", node.id].acquire(blocking=False):
                calls()
                self.locks["stirring", node.id].release()

        threading.Thread(target=once_at_a_time, daemon=True).start()

    def close(self):
        self.closed = True
        self.ground.halt()

    def assert_alive_unless_struck(self, node):
        if not self.locks["process", node.id].acquire(blocking=False):
            return
        try:
            assert is_running(node.pid), f"node {node.id} died by itself: {node.logged()[-600:]}"
        finally:
            self.locks["process", node.id].release()

    def assert_alive(self):
        for node in self.cluster.nodes:
            self.assert_alive_unless_struck(node)

    def await_healthy(self):
        def healthy():
            self.assert_alive()
            databases = self.cluster.databases().values()
            self.vouch_for_lost_stand_in(databases)
            states = {copy["state"] for database in databases for copy in database["copies"]}
            return states == {"healthy"} and all(
                database["state"] == "online" and not database["quarantined_mailboxes"]
                for database in databases
            )

        wait_until(healthy, lambda: f"healthy copies:\n{self.cluster.summary()}", pause=0.1)
        self.is_folder_lost = False

    def vouch_for_lost_stand_in(self, databases):
        """If a copy was out at a power cut, a stand-in's empty disk may just not be mounted. Only an operator knows."""
        if self.is_folder_lost and any(OTHER_FOLDER in str(it.get("reason")) for it in databases):
            self.note("  the operator vouches for a stand-in whose disk is gone")
            self.cluster.command("coordinator vouch", "--accept-data-loss")


def ids(nodes):
    return " ".join(str(node.id) for node in nodes)

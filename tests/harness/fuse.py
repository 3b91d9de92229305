"""Disks that lie from outside the process: tests/liarfs, mounted on the nodes' data folders.

    cluster = self.new_cluster(cache_mib=4)
    disks = Disks(self, cluster)            # before the cluster starts; cleans up after the test
    cluster.start()
    disks[node].lie("drop", "db*/pages", rate=0.1)
    disks[node].await_count("drop")         # or the test would prove nothing
    disks[node].heal()
    disks.cut_power(*cluster.nodes)         # kills them; `node.start()` brings each back

$LIARFS names the binary (default: target/release/liarfs). tests/liarfs/src/rules.rs says what each
fault does. Each one that took effect is a line in disk<N>.log.

As on a real machine, a process whose disk hangs cannot die: heal the disk first, or cut the power.
"""

import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from fnmatch import fnmatch
from pathlib import Path

from . import proofs
from .system import is_running, wait_until

LIARFS = os.environ.get("LIARFS") or str(Path(__file__).parents[2] / "target/release/liarfs")

WRITE_LIES = ("drop", "misdirect", "tear", "reorder", "flip_write")
READ_LIES = ("flip_read", "stale_read")
ERRORS = ("read_error", "write_error", "sync_error")
# The other faults: ignore_sync, full, full_on_overwrite, slow, hang and hang_sync.
# The ledger also counts rot, cache_loss and power_loss.

COPIES = "db*/*"


class Disk:
    def __init__(self, mount_point, backing, log, seed=0, buffered=False):
        self.mount_point = self.reached_at = mount_point
        self.backing = backing
        self.log = log
        mount_point.mkdir(parents=True, exist_ok=True)
        backing.mkdir(parents=True, exist_ok=True)
        # A test's own folder can have too long a name for a socket.
        self.socket = Path(tempfile.mkdtemp(prefix="liarfs-")) / "control"
        command = [LIARFS, backing, mount_point, "--socket", self.socket, "--seed", str(seed)]
        command += ["--buffered"] * buffered
        # It unmounts when its input closes. In a session of its own, it lives to see that happen
        # even if the test's whole session is killed.
        with open(log, "ab") as output:
            self.process = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=output, stderr=output, start_new_session=True
            )
        wait_until(lambda: self.answers() or self.process.poll() is not None, "liarfs to mount")
        assert self.process.poll() is None, log.read_text()

    def answers(self):
        try:
            self.ledger()
        except OSError:
            return False
        return True

    def request(self, verb, **fields):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(60)
            connection.connect(str(self.socket))
            connection.sendall(json.dumps({verb: fields}).encode() + b"\n")
            with connection.makefile() as lines:
                answer = json.loads(lines.readline())
        assert "error" not in answer, f"{verb} {fields}: {answer['error']}"
        counts = {fault: sum(by_file.values()) for fault, by_file in answer["ledger"].items()}
        proofs.settle(self, counts)
        if verb == "lie":
            proofs.note(self, f"{fields} on {self.mount_point}", [fields["fault"]], counts)
        return answer["ledger"]

    def lie(self, fault, files="*", rate=1.0, **options):
        """Until `heal`, or for `limit` hits.

        Other options: `onto` (misdirect's victims), `overtaken_by` (reorder), `delay_ms` (slow).
        """
        self.request("lie", fault=fault, files=files, rate=rate, **options)

    def heal(self, fault=None):
        """Ends one fault, or all, once they have struck. Held requests and late writes go on, and damage stays."""
        proofs.await_before_ending(lambda order: order.injector is self and fault in (None, *order.counts_before))
        self.heal_at_once(fault)

    def heal_at_once(self, fault=None):
        self.request("heal", fault=fault)

    def prove_faults(self):
        self.ledger()

    def lies_under(self, node):
        """Whether it is mounted on the node's data folder or on one of the node's disks, maybe through a link."""
        return self.reached_at.is_relative_to(node.data)

    def rot(self, files=COPIES, bits=1):
        """Flips bits at rest, in each of the files."""
        self.request("rot", files=files, bits=bits)

    def lose_cache(self, files="*", survivors="none"):
        """Loses the writes since the last honest sync, while the node runs. See "ignore_sync"."""
        self.request("lose_cache", files=files, survivors=survivors)

    def power_off(self, survivors="random"):
        """Each unsynced change is kept, dropped or torn. With "none", all are dropped."""
        self.request("power_off", survivors=survivors)

    def power_on(self):
        self.request("power_on")

    def ledger(self):
        """How many faults took effect: {fault: {file: count}}."""
        return self.request("ledger")

    def count(self, fault, files="*"):
        return sum(n for file, n in self.ledger().get(fault, {}).items() if fnmatch(file, files))

    def seconds_since_first_lie(self):
        """Zero if it has not lied."""
        lies = (*WRITE_LIES, *READ_LIES, "ignore_sync", "rot")
        entries = (json.loads(line) for line in self.log.read_text().split("\n")[:-1] if line.startswith("{"))
        return next((time.time() - it["time"] for it in entries if it["fault"] in lies), 0)

    def await_count(self, fault, least=1, files="*"):
        what = lambda: f"{least} of {fault} in {files}, or the test is vacuous: {self.ledger()}"
        wait_until(lambda: self.count(fault, files) >= least, what, pause=0.1)

    def copy(self, target):
        """`Node.copy_disk` for a node on this disk."""
        subprocess.run(["cp", "-a", "--sparse=always", self.backing, target], check=True)
        return target

    def replace(self, source=None):
        """`Node.replace_disk` for a dead node on this disk."""
        self.power_off()
        shutil.rmtree(self.backing)
        if source:
            source.rename(self.backing)
        else:
            self.backing.mkdir()
        self.power_on()

    def close(self):
        self.process.stdin.close()
        if self.process.wait(60) != 0:
            subprocess.run(["fusermount3", "-uzq", self.mount_point])
        shutil.rmtree(self.socket.parent)
        shutil.rmtree(self.backing)


class Disks:
    """A disk for each node of a cluster that has not started yet. Index it with a node."""

    def __init__(self, case, cluster, seed=0, new_disk=Disk):
        self.cluster = cluster
        self.by_id = {}
        case.addCleanup(self.close)
        for id in range(1, cluster.options.get("nodes", 3) + 1):
            mount_point = cluster.dir / f"node{id}" / "data"
            backing, log = cluster.folder / f"disk{id}", cluster.folder / f"disk{id}.log"
            self.by_id[id] = new_disk(mount_point, backing, log, seed * 1000 + id)

    def __getitem__(self, node):
        return self.by_id[node.id]

    def __iter__(self):
        return iter(self.by_id.values())

    def cut_power(self, *nodes, survivors="random", stall_seconds=0.1):
        """Kills the nodes at once, and returns how many unsynced changes their disks lost.

        A sync takes no time here, so for the last moment none completes, as if it were under way.
        """
        disks = [self[node] for node in nodes]
        for node in nodes:
            node.await_faults_before_death()
        before = sum(disk.count("power_loss") for disk in disks)
        for disk in disks:
            # An idle node has no sync to hold up.
            with proofs.waived():
                disk.lie("hang_sync")
        time.sleep(stall_seconds)
        living = [node for node in nodes if node.up or is_running(node.pid)]
        for node in living:
            node.signal(signal.SIGKILL)
        for disk in disks:
            disk.power_off(survivors)
        for node in living:
            node.await_death()
        for disk in disks:
            disk.heal("hang_sync")
            disk.power_on()
        return sum(disk.count("power_loss") for disk in disks) - before

    def close(self):
        """Destroys the cluster too, since its nodes have to end before their disks do."""
        try:
            for disk in self:
                disk.heal_at_once()
            self.cluster.destroy()
        finally:
            for disk in self:
                disk.close()

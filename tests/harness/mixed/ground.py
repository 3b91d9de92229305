"""Sets up what a plan's faults need, and a cluster on it."""

import contextlib
import os
import re
import signal
import subprocess
from pathlib import Path
from types import SimpleNamespace

from ..block import BlockDisks
from ..cluster import Cluster
from ..disk import LOG_BYTES
from ..fuse import Disks
from ..network_cluster import NetworkCluster
from ..system import is_running

USERS = 30


class Ground:
    """Network namespaces and etcd if the plan needs them, and otherwise `candor dev`."""

    def __init__(self, folder, plan):
        self.folder = folder
        self.plan = plan
        self.log_bytes = LOG_BYTES
        self.disks = None

    def __enter__(self):
        plan = self.plan
        options = {"nodes": plan.nodes, "databases": plan.databases, "cache_mib": plan.cache_mib}
        options |= {"users": USERS, "faulty_disks": True}
        if plan.file_system:
            del options["faulty_disks"]
        if "network" in plan.needs:
            self.log_bytes = plan.log_mib << 20
            self.cluster = NetworkCluster(self.folder, log_mib=plan.log_mib, clocks=True, **options)
        else:
            self.cluster = Cluster(self.folder, **options)
        with contextlib.ExitStack() as stack:
            owner = SimpleNamespace(addCleanup=stack.callback)
            if plan.file_system:
                self.disks = BlockDisks(owner, self.cluster, plan.file_system, seed=plan.seed)
            elif "fuse" in plan.needs:
                self.disks = Disks(owner, self.cluster, plan.seed)
            else:
                stack.callback(self.cluster.destroy)
            self.cluster.start()
            self.cluster.wait_healthy()
            if not plan.scrubs:
                self.stop_scrubbers()
            self.cleanup = stack.pop_all()
        return self

    def __exit__(self, *_):
        self.cleanup.close()

    def stop_scrubbers(self):
        for node in self.cluster.nodes:
            node.set_repair(scrub_mib_per_second=0)
            config = Path(node.entry["config"])
            config.write_text(re.sub(r"(scrub_mib_per_second =).*", r"\1 0", config.read_text()))

    def files_of(self, node):
        """Beneath any FUSE layer, whose faults are not meant for the test."""
        return self.disks[node].backing if self.disks else node.data

    @contextlib.contextmanager
    def disk_taken_out(self, node):
        if self.plan.file_system:
            with self.disks[node].taken_out() as files:
                yield files
            return
        if self.disks:
            self.disks[node].power_off()
        yield self.files_of(node)
        if self.disks:
            self.disks[node].power_on()

    def halt(self):
        for node in self.cluster.nodes:
            if is_running(node.pid):
                os.kill(node.pid, signal.SIGKILL)
        for disk in self.disks or ():
            disk.heal()
            # Unmounting deletes the files, and they are evidence.
            kept = disk.backing.with_name(f"kept-{disk.backing.name}")
            subprocess.run(["cp", "--archive", "--link", disk.backing, kept])

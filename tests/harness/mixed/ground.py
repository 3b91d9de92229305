"""Sets up what a plan's faults need, and a cluster on it."""

import contextlib
import os
import signal

from ..cluster import Cluster
from ..disk import LOG_BYTES
from ..system import is_running

USERS = 2000


class Ground:
    def __init__(self, folder, plan):
        self.folder = folder
        self.plan = plan
        self.log_bytes = LOG_BYTES

    def __enter__(self):
        plan = self.plan
        shape = {"nodes": plan.nodes, "databases": plan.databases, "cache_mib": plan.cache_mib}
        with contextlib.ExitStack() as stack:
            self.cluster = Cluster(self.folder, users=USERS, faulty_disks=True, **shape)
            stack.callback(self.cluster.destroy)
            self.cluster.start()
            self.cluster.wait_healthy()
            self.cleanup = stack.pop_all()
        return self

    def __exit__(self, *_):
        self.cleanup.close()

    def files_of(self, node):
        return node.data

    def halt(self):
        for node in self.cluster.nodes:
            if is_running(node.pid):
                os.kill(node.pid, signal.SIGKILL)

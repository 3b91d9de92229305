"""The base class of the tests in which the unmodified binary runs on FUSE disks."""

import contextlib
import time

from .case import FaultCase
from .disk import LOG_BYTES
from .fuse import Disks
from .history import OK, Exchange
from .skewed import SkewedLoad
from .system import in_parallel, wait_until

# A disk is named at its third episode of lies, and episodes begin at least five seconds apart.
THREE_EPISODES_SECONDS = 10


class MountedCase(FaultCase):
    """Far more mail than the caches hold. The victim leads some databases and follows others."""

    def new_disks(self, cluster):
        return Disks(self, cluster)

    def prepare(self):
        self.disks = self.new_disks(self.new_cluster(databases=3, users=90, cache_mib=4))
        self.cluster.start()
        self.cluster.wait_healthy()
        return SkewedLoad(self.cluster)

    def setUp(self):
        super().setUp()
        self.victim = self.cluster.node(self.cluster.databases()[0]["active"])
        self.others = self.cluster.others(self.victim)
        self.disk = self.disks[self.victim]
        self.led, self.followed = 0, 1
        self.take_roles()

    def take_roles(self):
        self.make_active(self.victim, [self.led])
        if self.followed in self.cluster.active_on(self.victim):
            self.make_active(self.others[0], [self.followed])

    def make_active(self, node, databases):
        """A healthy copy can come across old damage at any time, and takes over only after that."""

        def moved():
            try:
                FaultCase.make_active(self, node, databases)
            except AssertionError as error:
                if "keeps lying" in str(error) and self.disks[node].seconds_since_first_lie() >= THREE_EPISODES_SECONDS:
                    self.clear_name(node)
                elif "is repairing; nothing was moved" not in str(error):
                    raise
                return False
            return True

        wait_until(moved, lambda: f"repairs to end:\n{self.cluster.summary()}", pause=0.2)

    def clear_name(self, node):
        """Lies that take over ten seconds to find, as on a busy machine, rightly keep a node from leading."""
        self.load.excuse(node)
        node.kill()
        self.start_nodes(node)
        self.recover()

    def lie(self, fault, files="*", **options):
        self.note(f"{fault} in {files} of node {self.victim.id}, {options}")
        self.disk.lie(fault, files, **options)

    def heal(self):
        self.note(f"healing of all disks: {[disk.ledger() for disk in self.disks]}")
        for disk in self.disks:
            disk.heal()

    def await_hits(self, fault, files, least, provoke=None):
        """Until the fault has taken effect that much more often on the victim's disk."""
        wanted = self.disk.count(fault, files) + least

        def enough():
            if provoke:
                provoke()
            return self.disk.count(fault, files) >= wanted

        what = lambda: f"{wanted} of {fault} in {files}: {self.disk.ledger()}"
        wait_until(enough, what, pause=0.2)

    def verify_all(self):
        """Repairs the damage that nothing has come across yet."""
        for database in self.load.users:
            report = self.cluster.verify(database)
            self.assertEqual(report["unrepairable"], 0, f"database {database}: {report}")

    def wrap_log(self, nodes=None):
        """Sends the led database more than its log holds, through the first of the nodes."""
        client = self.load.client(self.load.new_user(self.led), (nodes or self.cluster.nodes)[0])
        for _ in range(LOG_BYTES // 4_000_000 + 2):
            client.deliver(4_000_000)
        client.close()

    def start_nodes(self, *nodes):
        self.note(f"start of nodes {[node.id for node in nodes]}")
        # These tests aim lie after lie at one node, which must then lead again. So they clear its name.
        for node in nodes:
            with contextlib.suppress(OSError):
                (node.data / "disk-lies").unlink()
        in_parallel(lambda node: node.start(), nodes)

    def cut_power(self, *nodes, **options):
        self.load.excuse(*nodes)
        lost = self.disks.cut_power(*nodes, **options)
        self.note(f"power loss of nodes {[node.id for node in nodes]} took {lost} changes")
        return lost

    def served_by(self, *nodes):
        """Tries to save and to read in each database, and returns the requests that succeeded."""

        def read(client):
            client.log_in()
            client.list()

        since = time.monotonic()
        attempts = []
        for user in self.load.users.values():
            for node in nodes:
                attempts.append(self.load.spawn(self.load.client(user, node).deliver))
                attempts.append(self.load.spawn(read, self.load.client(user, node)))
        for attempt in attempts:
            attempt.join()
        served = [e for e in self.load.history if e.start > since and e.outcome == OK]
        return [entry for entry in served if type(entry) is not Exchange]

    def finish(self):
        """The victim's copies have to serve all the mail at the end."""
        self.heal()
        self.recover()
        self.verify_all()
        self.check_history(served_by=self.victim)
        # The record of faults is on these disks too.
        self.cluster.incidents()
        for node in self.cluster.nodes:
            self.assertNotIn("panicked", node.logged())

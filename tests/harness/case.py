"""The base classes of the tests."""

import os
import shutil
import tempfile
import time
import unittest
import warnings
from collections import Counter
from pathlib import Path
from unittest import mock

from . import checker, history, margins, proofs, small_disks
from .cluster import Cluster
from .etcd import Etcd
from .load import Load
from .system import is_running

FAILOVER_LIMIT_SECONDS = 3.0


class ClusterCase(unittest.TestCase):
    uses_etcd = False
    # A node keeps no spare log while under a twentieth of its disk is free, and other tests fill the shared one.
    needs_spare_log = False
    # After a forcing or a restore, mail and logins wait for the operator. A test of that wait does the confirming itself.
    confirms_accounts = True

    def setUp(self):
        # Connections end with the cluster.
        warnings.simplefilter("ignore", ResourceWarning)
        self.folder = Path(os.environ.get("CANDOR_TEST_DIR") or tempfile.mkdtemp(prefix="candor-"))
        memory = tempfile.TemporaryDirectory(prefix="candor-", dir="/dev/shm", ignore_cleanup_errors=True)
        self.runtime_folder = Path(self.enterContext(memory))
        self.enterContext(mock.patch.dict(os.environ, RUNTIME_DIRECTORY=str(self.runtime_folder)))
        proofs.forget_all()
        self.addCleanup(proofs.assert_all_struck)
        self.addCleanup(self.keep_only_logs)

    def assertLess(self, value, limit, msg=None):
        super().assertLess(value, limit, msg)
        margins.note(value, limit)

    def assertLessEqual(self, value, limit, msg=None):
        super().assertLessEqual(value, limit, msg)
        margins.note(value, limit)

    def keep_only_logs(self):
        for pattern in ("cluster/node*/data", "drill/*/node*/data", "old-disk", "etcd", "etcd-host?"):
            for path in self.folder.glob(pattern):
                shutil.rmtree(path, ignore_errors=True)

    def reboot_hosts(self):
        """Takes away what the stopped nodes keep until their hosts boot."""
        for path in self.runtime_folder.iterdir():
            path.unlink()

    def new_cluster(self, **options):
        if self.uses_etcd:
            self.etcd = Etcd(self.folder)
            self.addCleanup(self.etcd.kill)
            self.etcd.start()
            options["etcd"] = self.etcd.url
        self.cluster = Cluster(self.folder, **options)
        if self.needs_spare_log:
            small_disks.mount(self, self.cluster, [4000] * options.get("nodes", 3))
        self.addCleanup(self.cluster.destroy)
        return self.cluster

    def start(self, **options):
        self.new_cluster(**options).start()
        return self.cluster

    def end_doubt(self, cluster):
        if self.confirms_accounts:
            cluster.confirm_accounts()

    def assert_copies_identical(self):
        self.cluster.wait_healthy()
        for database in self.cluster.databases():
            report = self.cluster.verify(database)
            self.assertGreater(report["pages"], 0)
            found = [report[name] for name in ("bad", "unrepairable", "copies_identical")]
            self.assertEqual(found, [0, 0, True], f"database {database}: {report}")


class FaultCase(ClusterCase):
    """A healthy cluster under load. Every test ends with `check_history`."""

    def setUp(self):
        super().setUp()
        self.load = self.prepare()
        self.addCleanup(history.save_to, self.folder / "history.jsonl", self.load.history)
        self.addCleanup(self.load.stopping.set)
        self.load.start()
        self.run_load(2)

    def prepare(self):
        """Starts the cluster, and returns its load."""
        self.start(cache_mib=8).wait_healthy()
        return Load(self.cluster)

    def note(self, event):
        """Puts an event in a log whose times are those of the history."""
        with open(self.folder / "events.log", "a") as log:
            print(f"{time.monotonic():.3f} {time.strftime('%T', time.gmtime())} {event}", file=log)

    def run_load(self, seconds):
        """Lets the load run, and makes sure that every database saved mail meanwhile."""
        since = time.monotonic()
        time.sleep(seconds)
        self.load.wait_for_mail(since)

    def busiest_node(self):
        return max(self.cluster.nodes, key=lambda node: len(self.cluster.active_on(node)))

    def make_active(self, node, databases):
        for database in set(databases) - self.cluster.active_on(node):
            self.note(f"switchover of database {database} to node {node.id}")
            self.cluster.switch_over(database, node)
            self.cluster.wait_healthy()

    def strike(self, victim, fault):
        """Does a fault to one node, and holds the others to taking over its databases in time."""
        before = self.cluster.databases()
        self.load.excuse(victim)
        self.note(f"{fault.__name__} of node {victim.id}\n{self.cluster.summary()}")
        fault()
        # The clock runs from the signal, but only mail begun after it took effect counts.
        began, done = victim.signalled_at, time.monotonic()
        waits = self.load.wait_for_mail(done, self.cluster.others(victim))
        waits = {database: seconds + done - began for database, seconds in waits.items()}
        led = [id for id, database in before.items() if database["active"] == victim.id]
        shown = ", ".join(f"{waits[id]:.2f}{'*' * (id in led)}" for id in sorted(waits))
        print(f"{fault.__name__} of node {victim.id}: mail again after {shown} s (* was active)")
        after = self.cluster.databases()
        for id in led:
            self.assertGreater(after[id]["epoch"], before[id]["epoch"])
            self.assertNotIn(after[id]["active"], (victim.id, None))
        # A late failover fails the test, but the history is still worth checking.
        with self.subTest("failover time"):
            self.assertLessEqual(max(waits.values()), FAILOVER_LIMIT_SECONDS)
        return led

    def recover(self):
        self.note("waiting for healthy copies")
        self.cluster.wait_healthy()
        self.load.wait_for_mail(time.monotonic())
        self.load.end_outages()
        self.note("healthy")

    def check_history(self, served_by=None):
        """With `served_by`, that node's copies have to serve all the mail at the end."""
        self.recover()
        if served_by:
            self.make_active(served_by, self.load.users)
        self.run_load(1)
        self.load.stop()
        self.load.read_everything()

        entries = self.load.history
        done = Counter(type(entry).__name__ for entry in entries if entry.outcome == history.OK)
        print(f"{done.total()} of {len(entries)} requests succeeded, {done['Save']} saved mail")
        violations = checker.check(entries, self.load.outages) + checker.check_not_vacuous(entries)
        if violations:
            lines = [f"{kind}: {detail}\n" for kind, detail in violations]
            (self.folder / "violations.log").write_text("".join(lines))
            self.fail(f"{dict(Counter(kind for kind, _ in violations))}\n{''.join(lines[:5])}")
        for node in self.cluster.nodes:
            self.assertTrue(is_running(node.pid), f"node {node.id} died by itself")
        self.assert_copies_identical()

"""Restores are held to the history of a load that ran amid faults, or across an upgrade."""

import contextlib
import datetime
import os
import time

from harness import checker, cluster
from harness.archive import ArchiveCase
from harness.case import FaultCase
from harness.client import Client
from harness.history import Listing, Read
from harness.load import FOLDERS, Load
from harness.system import in_parallel
from harness.upsets import Upsets
from test_upgrades import OLDER, by_older_build, needs_older_release

# What `--at` may leave out.
SLACK_SECONDS = 1


def now():
    """A span on the history's clock, and a wall time within it for `--at`."""
    before = time.monotonic()
    wall = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    return before - SLACK_SECONDS, time.monotonic(), ("--at", wall)


class Restores(Upsets, FaultCase, ArchiveCase):
    uses_etcd = True

    def prepare(self):
        self.start(cache_mib=8).wait_healthy()
        self.flush()
        return Load(self.cluster)

    def read_restored(self, name, arguments):
        restored, reads = self.restore(name, *arguments), []
        for user in self.load.users.values():
            with contextlib.closing(Client(reads, user, restored.living())) as client:
                client.log_in()
                for folder in FOLDERS:
                    for uid, subject, _ in client.list(folder):
                        client.fetch(uid, subject)
                client.glance_at_shared()
        restored.destroy()
        return [entry for entry in reads if isinstance(entry, Read)]

    def check_restores(self, moments):
        """Each must pass for a client's reads at its moment, but for a higher UIDVALIDITY."""
        self.flush()
        moments = [*moments, (time.monotonic(), time.monotonic(), ())]
        history = self.load.history
        validities = {(it.user, it.folder): it.validity for it in history if isinstance(it, Read) and it.validity}

        def check(number):
            start, end, arguments = moments[number]
            reads = self.read_restored(f"restored{number}", arguments)
            for read in reads:
                self.assertGreater(read.validity, validities[read.user, read.folder])
                read.start, read.end, read.validity = start, end, validities[read.user, read.folder]
            self.assertEqual(checker.check(history + reads, self.load.outages)[:5], [], arguments)
            return sum(len(read.messages) for read in reads if isinstance(read, Listing))

        counts = in_parallel(check, range(len(moments)))
        print(f"{len(counts)} restores, with {counts} messages")
        self.assertTrue(all(counts))


class AmidFaults(Restores):
    def test_each_moment_is_restored_as_clients_saw_it(self):
        moments = []
        for number, upset in enumerate(self.upsets()):
            is_away = number % 3 == 1
            if is_away:
                self.archive.cut_off()
                self.run_load(2)
            before = now()
            upset(self.active_of(self.dice.choice(list(self.load.users))))
            after = now()
            self.recover()
            moments.append(self.dice.choice([before, after, now()]))
            if is_away:
                self.archive.reconnect()
        self.check_history()
        self.check_restores(moments)


@needs_older_release
class Upgrade(Restores):
    def prepare(self):
        with by_older_build():
            self.start(nodes=4, cache_mib=8).wait_healthy()
        self.flush()
        return Load(self.cluster)

    def test_all_nodes_are_killed_under_load_and_start_as_this_release(self):
        self.crash(self.active_of(0))
        self.recover()
        moments = [now()]
        self.run_load(2)
        for node in self.cluster.nodes:
            self.assertTrue(os.path.samefile(node.entry["command"][0], OLDER))
            node.entry["command"][0] = cluster.CANDOR
        self.crash_all(self.active_of(0))
        self.recover()
        moments.append(now())
        for upset in self.upsets()[:2]:
            upset(self.active_of(self.dice.choice(list(self.load.users))))
            self.recover()
        self.check_history()
        self.check_restores(moments)

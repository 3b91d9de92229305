"""Restores and forcings on either side of a growth."""

import tempfile
from pathlib import Path

from harness import forcing
from harness.archive import moment
from harness.cluster import Node, await_logged, kill_together
from harness.metered_bucket import MeteredBucket
from harness.restoring_fleet import RestoringFleet
from harness.system import in_parallel
from test_growth import Growing


class Restores(Growing):
    def test_a_restore_has_the_accounts_that_move_while_it_runs(self):
        self.grow_between_plan_and_restore()

    def test_so_has_one_to_a_time_that_the_archive_had_not_reached(self):
        fleet = self.grow_between_plan_and_restore("--at", "2100-01-01T00:00:00Z", "--accept-data-loss")
        await_logged(fleet.nodes, "complete only up to", is_restarted=True)

    def grow_between_plan_and_restore(self, *options):
        self.start(databases=1, users=8)
        self.deliver(self.users())
        self.flush()
        saved = self.all_mail()
        bucket = MeteredBucket(self.archive.path)
        self.addCleanup(bucket.shutdown)
        fleet = RestoringFleet(self.folder / "new", bucket, 3, "--archive-key", self.key, *options)
        self.addCleanup(fleet.destroy)

        self.succeed("database grow", "--to", 2)
        self.assertIn(1, self.homes().values())
        self.flush()
        self.cluster.stop()
        fleet.etcd.start()
        in_parallel(lambda node: node.start(), fleet.nodes)
        fleet.wait_healthy()
        self.assert_each_account_once(fleet)
        for database in fleet.databases():
            fleet.living().admin("POST", f"/v1/databases/{database}/confirm-accounts")
        self.assertEqual(self.all_mail(fleet), saved)
        return fleet

    def validities(self):
        return {user: int(it["UIDVALIDITY"]) for user, it in self.statuses().items()}

    def force(self, database):
        """All three of its copies forget their last mail."""
        cluster = self.cluster
        self.flush()
        kill_together(cluster.nodes)
        before = {node: node.copy_disk(Path(tempfile.mkdtemp(dir=self.folder), "data")) for node in cluster.nodes}
        in_parallel(Node.start, cluster.nodes)
        cluster.wait_healthy()
        self.deliver(self.users())
        forcing.take_back(cluster.nodes, lambda: forcing.put_copies_back(cluster.nodes, database, before))
        forcing.force(cluster, database)
        cluster.wait_healthy()
        self.succeed("database confirm-accounts", "--all")
        self.flush()

    def test_a_restore_to_before_a_growth_outranks_forcings_on_both_sides_of_it(self):
        self.start(databases=1, users=8)
        self.force(0)
        then, first = moment(), self.validities()
        self.succeed("database grow", "--to", 2)
        self.force(1)
        homes, second = self.homes(), self.validities()
        self.assertEqual({it: int(second[it] > first[it]) for it in homes}, homes)
        self.cluster.stop()
        self.cluster = self.restore("restored", "--at", then)
        for user, validity in self.validities().items():
            self.assertGreater(validity, second[user], user)

"""A new cluster's nodes restore their own copies from one plan."""

import json
import shutil

from harness.archive import ArchiveCase
from harness.metered_bucket import MeteredBucket
from harness.restoring_fleet import RestoringFleet
from harness.system import in_parallel, wait_until


class RestoreCase(ArchiveCase):
    databases = 4
    nodes = 4

    def setUp(self):
        super().setUp()
        self.start(databases=self.databases, users=16).wait_healthy()
        self.deliver(self.users(), 2, 300_000)
        self.flush()
        if self.databases < 4:
            result = self.cluster.command("database grow", "--to", 4, seconds=120)
            self.assertEqual(result.returncode, 0, result.stderr)
            self.deliver(self.users())
        self.saved = self.all_mail()
        self.homes = [self.cluster.database_of(user) for user in self.users()]
        self.flush()
        self.cluster.destroy()
        self.bucket = MeteredBucket(self.archive.path)
        self.addCleanup(self.bucket.shutdown)
        self.fleet = RestoringFleet(self.folder / "new", self.bucket, self.nodes, "--archive-key", self.key)
        self.opened = set()
        self.addCleanup(self.fleet.destroy)
        self.fleet.etcd.start()

    def start_nodes(self, nodes):
        in_parallel(lambda node: node.start(), nodes)

    def await_online(self, wanted):
        def online():
            return {id for id, it in self.fleet.databases().items() if it["state"] == "online"}

        wait_until(lambda: online() == wanted, lambda: f"only {wanted} online:\n{self.fleet.summary()}")

    def mailbox(self, user, cluster=None):
        if cluster not in (None, self.cluster):
            self.confirm(self.homes[self.users().index(user)])
        return super().mailbox(user, cluster)

    def confirm(self, database):
        """It does not wait for the other databases."""
        if database not in self.opened:
            self.fleet.living().admin("POST", f"/v1/databases/{database}/confirm-accounts")
            self.opened.add(database)

    def reads_of(self, databases):
        reads = dict(self.bucket.reads).items()
        return sum(count for name, count in reads if any(f"/db{it}/" in name for it in databases))


class Moved(RestoreCase):
    nodes = 5

    def test_a_disk_returns_with_only_its_plan_after_both_other_copies_have_moved(self):
        self.start_nodes(self.fleet.nodes)
        self.fleet.wait_healthy()

        def holders():
            return {it["node"] for it in self.fleet.databases()[0]["copies"]}

        first, *others = sorted(holders())
        node = self.fleet.node(first)
        for other in others:
            node.admin("POST", f"/v1/nodes/{other}/drain")
        wait_until(lambda: holders().isdisjoint(others), "the moves", 180)
        wait_until(lambda: not any((self.fleet.node(it).data / "db0").exists() for it in others), "the old copies", 180)
        self.fleet.wait_healthy()
        node.kill()
        node.replace_disk()
        self.fleet.give_plan(node)
        node.start()
        self.fleet.wait_healthy()
        self.assertEqual(self.all_mail(self.fleet), self.saved)


class Grown(RestoreCase):
    databases = 2

    def test_added_databases_are_restored_and_outlast_the_plan(self):
        self.start_nodes(self.fleet.nodes)
        self.await_online({0, 1, 2, 3})
        plans = [node.data / "restore.json" for node in self.fleet.nodes]
        wait_until(lambda: not any(it.exists() for it in plans), "the plans to go")
        self.fleet.stop()
        self.start_nodes(self.fleet.nodes)
        self.await_online({0, 1, 2, 3})
        self.assertEqual(self.all_mail(self.fleet), self.saved)
        self.assertEqual([self.fleet.database_of(user) for user in self.users()], self.homes)

    def test_a_database_waits_only_for_those_that_it_shares_slots_with(self):
        self.bucket.refused = {"/db0/"}
        self.start_nodes(self.fleet.nodes)
        self.await_online({1, 3})
        self.assertLessEqual({1, 3}, set(self.homes))
        for user, home, saved in zip(self.users(), self.homes, self.saved, strict=True):
            if home in (1, 3):
                self.assertEqual(self.mailbox(user, self.fleet), saved)
        self.bucket.refused = set()
        self.await_online({0, 1, 2, 3})
        self.assertEqual(self.all_mail(self.fleet), self.saved)


class FleetRestore(RestoreCase):
    def test_it_serves_what_is_whole_and_goes_on_through_slowdown_and_kills(self):
        self.bucket.refused = {"/db0/"}
        self.start_nodes(self.fleet.nodes)
        self.await_online({1, 2, 3})
        early = next(number for number, home in enumerate(self.homes) if home != 0)
        self.assertEqual(self.mailbox(self.users()[early], self.fleet), self.saved[early])
        self.assertGreater(self.bucket.refusals, 0)

        reads = self.reads_of({1, 2, 3})
        for node in self.fleet.nodes:
            node.kill()
        self.start_nodes(self.fleet.nodes)
        self.bucket.refused = set()
        self.fleet.wait_healthy()
        self.assertEqual(self.all_mail(self.fleet), self.saved)
        self.assertEqual(self.reads_of({1, 2, 3}), reads)
        for database in range(4):
            report = self.fleet.verify(database)
            self.assertEqual((report["bad"], report["copies_identical"]), (0, True))
        left = [node.data / name for node in self.fleet.nodes for name in ("restore.json", "restoring")]
        wait_until(lambda: not any(it.exists() for it in left), "the plans to go")

    def test_a_disk_that_returns_with_only_its_plan_replaces_no_mail(self):
        self.start_nodes(self.fleet.nodes)
        self.fleet.wait_healthy()
        in_parallel(self.confirm, range(4))
        self.deliver(self.users(), cluster=self.fleet)
        newer, reads = self.all_mail(self.fleet), self.reads_of(range(4))
        node = self.fleet.nodes[0]
        node.kill()
        node.replace_disk()
        self.fleet.give_plan(node)
        node.start()
        self.fleet.wait_healthy()
        self.fleet.switch_over(0, node)
        self.assertEqual(self.all_mail(self.fleet), newer)
        self.assertEqual(self.reads_of(range(4)), reads)

    def test_nodes_without_the_plan_begin_no_empty_database(self):
        first, *others = self.fleet.nodes
        for node in others:
            (node.data / "restore.json").unlink()
        self.start_nodes(self.fleet.nodes)
        wait_until(lambda: "without the restore's plan" in json.dumps(first.status()), "the reason")
        self.await_online(set())
        for node in others:
            node.kill()
            shutil.rmtree(node.data)
            node.data.mkdir()
            self.fleet.give_plan(node)
        self.start_nodes(others)
        self.fleet.wait_healthy()
        self.assertEqual(self.all_mail(self.fleet), self.saved)

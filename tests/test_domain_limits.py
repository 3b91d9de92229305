"""A domain's limits outlast a restore, and hold where two changes meet or a node was away."""

import contextlib
import json
import shutil
import unittest
from concurrent.futures import ThreadPoolExecutor

from harness.archive import ArchiveCase, moment
from harness.case import ClusterCase
from harness.cluster import PASSWORD
from harness.metered_bucket import MeteredBucket
from harness.restoring_fleet import RestoringFleet
from harness.system import in_parallel, wait_until
from test_domains import ANN, BOB, CYD, DOMAIN, Domains

OTHER = "other.test"


class Limiting(Domains):
    def limit(self, domain=DOMAIN, accounts="none", quotas="none"):
        return "domain limit", domain, "--accounts", accounts, "--quotas", quotas


class Restored(Limiting, ArchiveCase):
    def assert_is_full(self):
        self.assertIn("may have 1 accounts", self.refusal("user add", BOB, "--password", PASSWORD))

    def test_a_restore_to_any_time_has_the_latest_limits_and_passes_them_on_to_its_own_archive(self):
        self.confirms_accounts = False
        self.start(databases=2, users=1)
        self.add_account(ANN)
        self.order(*self.limit(accounts=5))
        self.order(*self.limit(OTHER, accounts=0))
        self.flush()
        then = moment()
        self.order(*self.limit(accounts=1))
        self.order(*self.limit(OTHER))
        self.flush()
        self.assertEqual([it for it in self.archive.objects() if DOMAIN.encode() in it.read_bytes()], [])
        in_parallel(lambda node: node.kill(), self.cluster.nodes)
        later = type(self.archive)(self, "later")
        self.cluster = self.restore("new", "--at", then, archive=later.url, archive_key=self.key)
        self.assert_is_full()
        self.add_account(f"ann@{OTHER}")
        self.order("database confirm-accounts", "--all")
        wait_until(lambda: len(later.objects("/saw/domains/")) == 2, "the limits in the new archive")
        self.flush()
        self.archive = later
        self.cluster = self.restore("newer")
        self.assert_is_full()

    def test_a_fleet_gets_them_too_and_the_archive_has_one_before_it_is_confirmed(self):
        self.start(databases=2, users=1)
        self.add_account(ANN)
        self.flush()
        self.archive.cut_off()
        self.assertIn("the archive lacks it", self.refusal(*self.limit(accounts=1)))
        self.assert_is_full()
        self.archive.reconnect()
        wait_until(lambda: self.cluster.command(*self.limit(accounts=1)).returncode == 0, "its confirmation")
        self.flush()
        in_parallel(lambda node: node.kill(), self.cluster.nodes)
        bucket = MeteredBucket(self.archive.path)
        self.addCleanup(bucket.shutdown)
        self.cluster = RestoringFleet(self.folder / "new", bucket, 3, "--archive-key", self.key)
        self.addCleanup(self.cluster.destroy)
        self.cluster.etcd.start()
        in_parallel(lambda node: node.start(), self.cluster.nodes)
        self.cluster.wait_healthy()
        self.assertEqual([self.add(BOB, node=it) for it in self.cluster.nodes], [400] * 3)

    def test_an_older_copy_of_the_archive_gets_the_present_limits_when_it_is_resumed(self):
        self.start(databases=1, users=1).wait_healthy()
        self.add_account(ANN)
        self.order(*self.limit(accounts=5))
        self.flush()
        backup = shutil.copytree(self.archive.path, self.folder / "backup", ignore=shutil.ignore_patterns("*#*"))
        [note] = self.archive.objects("/saw/domains/")
        older = note.read_bytes()
        self.order(*self.limit(accounts=1))
        self.deliver([ANN])
        self.flush()
        self.cluster.stop()
        shutil.rmtree(self.archive.path)
        backup.rename(self.archive.path)
        self.cluster.start()
        self.order("archive resume")
        wait_until(lambda: note.read_bytes() != older, "the present limits in the archive")
        self.flush()
        self.cluster = self.restore("new")
        self.assert_is_full()

    def test_a_deleted_account_counts_with_the_quota_that_it_will_get(self):
        self.start(databases=1, users=0)
        self.assertEqual(self.add(ANN, 1000), 201)
        self.flush()
        then = moment()
        self.order("user quota", ANN, "9kB")
        self.order("user delete", ANN)
        self.flush()
        self.order(*self.limit(quotas="5kB"))
        self.assertIn("would be 9000", self.refusal("user restore", ANN, "--at", then))
        self.order(*self.limit(quotas="9kB"))
        self.order("user restore", ANN, "--at", then)
        self.assertEqual(self.show()["quota_bytes"], 9000)


class Meetings(Limiting, ClusterCase):
    uses_etcd = True

    @contextlib.contextmanager
    def held_up(self, domain, *command):
        """The command has read its account, and waits behind another's claim to all of the domain's room."""
        [key] = (it for it in self.etcd.contents() if it.endswith(f"/domains/{domain}"))

        def change_claims(change):
            stored = json.loads(self.etcd.contents()[key])
            stored["domain"]["claims"] = change(stored["domain"]["claims"])
            self.etcd.ask("put", key, json.dumps(stored))

        change_claims(lambda _: [{"id": 1, "until_unix_seconds": 2**40, "accounts": [[1, 2**40]]}])
        with ThreadPoolExecutor() as pool:
            running = pool.submit(self.cluster.command, *command)
            wait_until(lambda: running.done() or self.etcd.contents()[key].count("until") == 2, "its claim")
            yield
            change_claims(lambda claims: claims[1:])
        self.assertEqual(running.result().returncode, 1, running.result())
        change_claims(lambda _: [])

    def test_a_quota_that_is_raised_beside_a_rename_passes_no_limit_whichever_comes_first(self):
        self.start(databases=2, users=0).wait_healthy()
        first, second = f"ann@{OTHER}", f"bob@{OTHER}"
        self.assertEqual([self.add(it, 1000) for it in (first, second)], [201] * 2)
        self.order(*self.limit(quotas="5kB"))
        self.order(*self.limit(OTHER, quotas="50kB"))
        with self.held_up(DOMAIN, "user rename", first, ANN):
            self.order("user quota", first, "9kB")
        self.assertEqual(self.show()["quota_bytes"], 0)
        with self.held_up(OTHER, "user quota", second, "9kB"):
            self.order("user rename", second, BOB)
        self.assertEqual(self.show()["quota_bytes"], 1000)
        self.order("user quota", BOB, "5kB")

    def test_only_the_first_limit_needs_every_node_and_one_that_then_misses_etcd_adds_nothing(self):
        self.start(databases=1, users=0).wait_healthy()
        node = self.cluster.nodes[2]
        node.kill()
        self.assertIn("nodes [3] did not answer", wait_until(self.refusal_of_first_limit, "the database"))
        self.assertEqual(self.show()["limits"]["max_accounts"], None)
        node.start()
        wait_until(lambda: self.cluster.command(*self.limit(OTHER, accounts=0)).returncode == 0, "all nodes")
        node.kill()
        self.order(*self.limit(accounts=0))
        self.etcd.kill()
        node.start()
        self.assertEqual(self.add(ANN, node=node), 503)

    def refusal_of_first_limit(self):
        said = self.refusal(*self.limit(accounts=0))
        return "no limit was set" in said and said

    # A known issue: only etcd could tell that node.
    @unittest.expectedFailure
    def test_a_node_whose_disk_is_from_before_the_first_limit_adds_nothing_while_etcd_is_away(self):
        self.start(nodes=4, databases=1, users=0).wait_healthy()
        holders = {it["node"] for it in self.cluster.databases()[0]["copies"]}
        [node] = (it for it in self.cluster.nodes if it.id not in holders)
        before = node.copy_disk(self.folder / "before")
        self.order(*self.limit(accounts=0))
        node.kill()
        self.etcd.kill()
        node.replace_disk(before)
        node.start()
        with contextlib.suppress(AssertionError):
            wait_until(lambda: self.add(CYD, node=node) != 503, "an answer")
        self.assertEqual(self.show()["accounts"], 0)

"""The waits that are known issues. Each test passes: it shows the wait, and that mail goes on after its cure."""

import json
import subprocess

from harness import small_disks
from harness.archive import ArchiveCase
from harness.case import ClusterCase
from harness.cluster import CANDOR, Node, address
from harness.fixtures import ARCHIVE_KEY, ARCHIVE_URL, BASE_PORT, HOME
from harness.metered_bucket import MeteredBucket
from harness.network_cluster import NetworkCluster
from harness.restoring_fleet import RestoringFleet
from harness.sieve import ManageSieve
from harness.system import in_parallel, wait_until
from test_fixtures import FixtureCase
from test_known_issues import happens
from test_returned_space import held_mib
from test_space import delivery_code

USER = address(0)


def await_status(cluster, words):
    wait_until(lambda: words in cluster.command("status").stdout, lambda: cluster.command("status").stdout, pause=0.2)


class AtTheUpgrade(FixtureCase):
    def test_a_database_waits_for_the_copy_that_633bdd2_stopped_as_its_active(self):
        self.unpack("633bdd2-settled")
        cluster = self.cluster
        absent = list(HOME.glob("cluster/node1/data/db*"))
        for folder in absent:
            folder.rename(HOME / folder.name)
            folder.touch()
        # `Cluster.start` would wait for the databases.
        command = [CANDOR, "dev", "--dir", cluster.dir, "--base-port", str(BASE_PORT), "--users", "1"]
        with open(HOME / "dev.log", "ab") as log:
            archive = ["--archive", ARCHIVE_URL, "--archive-key", ARCHIVE_KEY]
            cluster.process = subprocess.Popen(command + archive, stdout=log, stderr=log)
        description = json.loads((cluster.dir / "cluster.json").read_text())
        node = Node(description["nodes"][1], HOME, description["admin_token"])
        wait_until(node.answers, "node 2")

        def states():
            return {it["state"] for it in node.status()["databases"]}

        wait_until(lambda: "waiting" in states(), node.status)
        self.assertFalse(happens(lambda: states() == {"online"}, 5))
        for folder in absent:
            folder.unlink()
            (HOME / folder.name).rename(folder)
        wait_until(lambda: states() == {"online"}, node.status)


class FullDisks(ClusterCase):
    uses_etcd = True

    def test_nodes_that_have_never_saved_their_votes_wait_for_room(self):
        cluster = self.new_cluster(nodes=4, databases=1, users=1)
        small_disks.mount(self, cluster, [160] * 4)
        cluster.start()
        for node in cluster.nodes:
            node.kill()
        # 633bdd2 had no such files.
        for file in cluster.dir.glob("node*/data/memory-?"):
            file.unlink()
        fillers = [small_disks.fill(node) for node in cluster.nodes]
        in_parallel(Node.start, cluster.nodes)
        await_status(cluster, "cannot save")
        self.assertNotEqual(cluster.databases()[0]["state"], "online")
        for filler in fillers:
            filler.unlink()
        wait_until(lambda: delivery_code(cluster.living(), USER, 1000) == 250, cluster.summary)

    def test_a_copy_cannot_take_returned_pages_back_until_there_is_room(self):
        cluster = self.new_cluster(databases=1, users=2, return_space=True)
        small_disks.mount(self, cluster, [2048, 2048, 640])
        cluster.start()
        first, _, last = cluster.nodes

        def deliver_megabytes(user, count):
            for _ in range(count):
                wait_until(lambda: delivery_code(first, user, 1_000_000) == 250, cluster.summary)

        deliver_megabytes(address(1), 70)
        cluster.checkpoint()
        full_mib = held_mib(last)
        first.admin("DELETE", f"/v1/users/{address(1)}")

        def has_shrunk():
            cluster.checkpoint()
            return held_mib(last) < full_mib - 10

        wait_until(has_shrunk, "the holes")
        last.kill()
        # Otherwise the copy may shrink its twin, and so make the room itself.
        (last.data / "db0/twin").unlink()
        filler = small_disks.fill(last)
        deliver_megabytes(USER, 56)
        last.start()

        def cannot_write():
            first.http("POST", "/v1/databases/0/checkpoint", f"Bearer {first.token}")
            return "cannot write db0/pages" in (last.copies()[0]["problem"] or "")

        wait_until(cannot_write, lambda: last.copies()[0]["problem"])
        filler.unlink()
        self.assert_copies_identical()


class Clocks(ClusterCase):
    def test_mail_for_a_script_that_needs_the_time_waits_until_two_clocks_agree(self):
        cluster = self.cluster = NetworkCluster(self.folder, clocks=True, databases=1, users=2)
        self.addCleanup(cluster.destroy)
        cluster.start()
        first, second, third = cluster.nodes
        ManageSieve(first, USER).install('require "date"; if currentdate "year" "1999" { discard; }')
        second.clock.jump_wall(3600)
        third.clock.jump_wall(7200)
        wait_until(lambda: delivery_code(first, USER, 1000) == 451, "try again", pause=0.5)
        wait_until(lambda: delivery_code(first, address(1), 1000) == 250, "other mail")
        second.clock.jump_wall(0)
        wait_until(lambda: delivery_code(first, USER, 1000) == 250, "the script to run", pause=0.5)


class Partners(ArchiveCase):
    def test_a_restore_that_accepts_loss_makes_each_database_of_a_grown_cluster_wait_for_all(self):
        self.start(databases=2, users=4).wait_healthy()
        self.flush()
        result = self.cluster.command("database grow", "--to", 4, seconds=120)
        self.assertEqual(result.returncode, 0, result.stderr)
        self.flush()
        self.cluster.stop()
        bucket = MeteredBucket(self.archive.path)
        self.addCleanup(bucket.shutdown)
        fleet = RestoringFleet(self.folder / "new", bucket, 3, "--archive-key", self.key, "--accept-data-loss")
        self.addCleanup(fleet.destroy)
        fleet.etcd.start()
        # Databases 1 and 3 have never shared a slot with this one.
        bucket.refused = {"/db0/"}
        in_parallel(Node.start, fleet.nodes)

        def states():
            return {it["state"] for it in fleet.databases().values()}

        wait_until(lambda: "every other database" in str(fleet.databases()[1]), fleet.databases)
        self.assertFalse(happens(lambda: "online" in states(), 3))
        bucket.refused = set()
        wait_until(lambda: states() == {"online"}, fleet.summary, 180)

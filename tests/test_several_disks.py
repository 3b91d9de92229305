"""Nodes with several disks: one that fails takes only its own copies with it, and disks come and go under load."""

import json
import re
import shutil
from collections import Counter
from pathlib import Path

from harness import mail
from harness.case import ClusterCase, FaultCase
from harness.cluster import candor
from harness.load import Load
from harness.system import wait_until

DEAD = {"read-error": 1, "write-error": 1, "sync-error": 1}


def homes(node):
    return {id: copy["disk"] for id, copy in node.copies().items()}


def held_by(node, *disks):
    return {id for id, disk in homes(node).items() if disk in disks}


def disks_of(node):
    own = next(entry for entry in node.status()["nodes"] if entry["id"] == node.id)
    return {disk["disk"]: disk for disk in own["disks"]}


def contents(folder):
    return {path: path.stat().st_mtime_ns for path in folder.glob("db*/*")}


def set_rates(node, disk, rates, **fields):
    node.admin("POST", f"/v1/faults?disk={disk}", {"action": "rates", "rates": rates, **fields})


class Orders:
    def order(self, verb, node, disk, *flags):
        return self.cluster.command(f"disk {verb}", "--node", node.id, "--disk", disk, *flags, seconds=180)

    def accepted(self, verb, node, disk, *flags):
        """A copy that lags for a moment has the order refused."""
        results = []

        def is_answered():
            results.append(self.order(verb, node, disk, *flags))
            return "left short" not in results[-1].stderr

        wait_until(is_answered, lambda: results[-1].stderr)
        self.assertEqual(results[-1].returncode, 0, results[-1].stderr)
        return results[-1].stdout

    def assert_refused(self, reason, *order):
        result = self.order(*order)
        self.assertEqual(result.returncode, 1, result.stdout)
        self.assertIn(reason, result.stderr)


class Failures(Orders, FaultCase):
    def prepare(self):
        self.start(disks=4, databases=8, cache_mib=8, faulty_disks=True, rebuild_after=8).wait_healthy()
        return Load(self.cluster)

    def test_one_disk_dies_and_one_lies_and_only_their_copies_move(self):
        node = self.cluster.node(1)
        before = {each.id: homes(each) for each in self.cluster.nodes}
        self.assertEqual(Counter(before[1].values()), {1: 2, 2: 2, 3: 2, 4: 2})
        lied_about, spared = held_by(node, 3), held_by(node, 2, 4)
        self.make_active(node, self.load.users)
        set_rates(node, 1, DEAD)
        set_rates(node, 3, {"drop": 0.5}, files=["pages"])

        def are_retired():
            for id in lied_about & held_by(node, 3):
                self.cluster.command("verify", id)
            return [disks_of(node)[disk]["state"] for disk in (1, 3)] == ["retired"] * 2

        wait_until(are_retired, lambda: disks_of(node), 150, pause=0.5)
        self.recover()
        for each in self.cluster.nodes:
            stayed = {id for id, disk in homes(each).items() if disk == before[each.id][id]}
            self.assertEqual(stayed, spared if each is node else set(range(8)))
        blamed = {it["disk"] for it in self.cluster.incidents() if it["database"] in lied_about}
        self.assertEqual(blamed, {str(node.data / "disk3")})
        # A busy machine can make the node slow, which rightly costs it all its actives.
        suspicions = [line for line in node.logged().splitlines() if "node 1 is suspected" in line]
        print(f"suspicions: {suspicions}")
        self.assertEqual([line for line in suspicions if "page" in line], [])
        if not suspicions:
            self.assertLessEqual(spared, self.cluster.active_on(node))

        old = contents(node.data / "disk1")
        self.assertTrue(old)
        self.load.excuse(node)
        node.kill()
        node.start()
        self.check_history(served_by=node)
        self.assertEqual((held_by(node, 1, 3), contents(node.data / "disk1")), (set(), old))


class Commands(Orders, FaultCase):
    def prepare(self):
        self.start(disks=2, databases=4, cache_mib=8).wait_healthy()
        return Load(self.cluster)

    def test_all_nodes_retire_a_disk_at_once_through_a_kill_and_one_takes_it_back(self):
        victim = self.cluster.node(2)
        for node in self.cluster.nodes:
            self.accepted("retire", node, 1)
        wait_until(lambda: "starts anew on disk 2" in victim.logged(), "a copy to change disks")
        self.load.excuse(victim)
        victim.kill()
        victim.start()
        for node in self.cluster.nodes:
            self.assertIn("disk 1: retired", self.accepted("retire", node, 1, "--wait"))
            self.assertEqual((held_by(node, 2), contents(node.data / "disk1")), ({0, 1, 2, 3}, {}))
        self.assert_refused("no other sound disk", "retire", victim, 2)
        self.accepted("add", victim, 1, "--wait")
        self.assertEqual(len(held_by(victim, 1)), 2)
        self.check_history(served_by=victim)


class Mounts(Orders, ClusterCase):
    def start_with_mail(self, **options):
        self.start(databases=2, **options).wait_healthy()
        self.users = self.cluster.one_user_per_database()
        for user in self.users.values():
            self.cluster.node(1).lmtp().deliver(user, mail.message("kept", 20_000))
        return self.cluster.node(1)

    def assert_serves_all_mail(self, node):
        self.assert_copies_identical()
        for id, user in self.users.items():
            if id not in self.cluster.active_on(node):
                self.cluster.switch_over(id, node)
            self.assertEqual(len(node.imap(user).bodies()), 1)

    def unmount(self, node, away):
        node.kill()
        (node.data / "disk2").rename(away)
        (node.data / "disk2").mkdir()
        node.start()
        wait_until(lambda: "is not the disk" in self.cluster.command("status").stdout, "the alarm")

    def test_an_unmounted_disk_is_left_alone_until_it_returns_or_is_declared_replaced(self):
        node = self.start_with_mail(disks=2)
        (missing,), (spared,) = held_by(node, 2), held_by(node, 1)
        disk, away = node.data / "disk2", self.folder / "old-disk"
        self.unmount(node, away)
        wait_until(lambda: node.copies()[spared]["state"] == "healthy", "the other disk's copy")
        self.assertEqual(node.copies()[missing]["state"], "down")
        self.assert_refused("is not the disk", "add", node, 2)
        other = self.cluster.node(2)
        self.assert_refused("left short", "retire", other, homes(other)[missing])
        self.assertEqual(list(disk.iterdir()), [])
        away.rename(disk)
        self.assert_serves_all_mail(node)
        self.unmount(node, away)
        self.accepted("add", node, 2, "--replace", "--wait")
        self.assert_serves_all_mail(node)

    def test_a_running_copy_lets_go_of_a_disk_that_is_taken_away_or_replaced(self):
        node = self.start_with_mail(disks=2)
        (id,) = held_by(node, 2)
        disk, away = node.data / "disk2", self.folder / "old-disk"
        self.assert_serves_all_mail(node)
        disk.rename(away)
        wait_until(lambda: node.copies()[id]["state"] == "down", "the copy to close")
        [listed] = (it for it in node.admin("GET", "/v1/status/summary")["databases"] if it["id"] == id)
        self.assertIn((node.id, "down"), [(it["node"], it["state"]) for it in listed["copies"]])

        def is_named():
            return node.id in [it["id"] for it in node.admin("GET", "/v1/status/summary")["nodes"]]

        # A failed write can stop the copy before the node has looked at the disk.
        wait_until(is_named, "the summary to name the node", 10)
        away.rename(disk)
        self.assert_serves_all_mail(node)

        disk.rename(away)
        disk.mkdir()
        self.accepted("add", node, 2, "--replace")
        wait_until((disk / f"db{id}/pages").exists, "a copy on the new disk")
        self.assert_serves_all_mail(node)

    def test_a_node_with_one_disk_gains_another_and_outlives_the_loss_of_its_manifest(self):
        node = self.start_with_mail()
        self.assertEqual((homes(node), list(node.data.glob("disks*"))), ({0: 1, 1: 1}, []))
        self.assert_refused("no other sound disk", "retire", node, 1)
        self.assert_refused("no such disk", "retire", node, 2)
        self.assert_refused("is no folder", "add", node, 2)
        self.assert_refused("numbered from 1", "add", node, 0)
        (node.data / "disk2/db0").mkdir(parents=True)
        self.assert_refused("old copies", "add", node, 2)
        (node.data / "disk2/db0").rmdir()
        old = node.copy_disk(self.folder / "old-disk")
        self.accepted("add", node, 2, "--wait")
        (moved,) = held_by(node, 2)
        self.accepted("retire", node, 1, "--wait")
        node.kill()
        shutil.move(old / f"db{moved}", node.data)
        (node.data / "disks-a").write_text("garbled")
        (node.data / "disks-b").unlink()
        node.start()
        self.assert_serves_all_mail(node)
        self.assertEqual(homes(node), {0: 2, 1: 2})

    def test_a_copy_that_moves_between_nodes_frees_one_disk_and_takes_another(self):
        self.start_with_mail(nodes=4, disks=2)
        giver = next(node for node in self.cluster.nodes if 0 in homes(node))
        taker = next(node for node in self.cluster.nodes if 0 not in homes(node))
        result = self.cluster.command("database move", 0, "--from", giver.id, "--to", taker.id, "--wait")
        self.assertEqual(result.returncode, 0, result.stderr)
        wait_until(lambda: all(0 not in disk["databases"] for disk in disks_of(giver).values()), "its removal")
        self.assertEqual([len(list(node.data.glob("disk*/db0"))) for node in (giver, taker)], [0, 1])
        self.assert_copies_identical()
        self.assertEqual(len(taker.imap(self.users[0]).bodies()), 1)

    def test_a_copy_leaves_a_disk_that_hangs_and_is_archived_from_its_new_one(self):
        archive = f"file://{self.folder}/archive"
        node = self.start_with_mail(disks=2, faulty_disks=True, archive=archive)
        (stuck,) = held_by(node, 1)
        node.admin("POST", "/v1/faults?disk=1", {"action": "slow", "delay_ms": 60_000})
        self.cluster.node(2).imap(self.users[stuck]).ok("CREATE Before")
        wait_until(lambda: disks_of(node)[1]["fault"], "the hang to be noticed")
        self.accepted("retire", node, 1, "--wait")
        self.assert_serves_all_mail(node)
        node.imap(self.users[stuck]).ok("CREATE After")
        for verb in ("archive flush", "archive verify"):
            result = self.cluster.command(verb)
            self.assertEqual(result.returncode, 0, result.stdout + result.stderr)

    def test_a_copy_leaves_a_disk_that_hangs_while_it_is_being_opened(self):
        node = self.start_with_mail(disks=2, faulty_disks=True)
        (stuck,) = held_by(node, 2)
        node.kill()
        (node.data / "disk2").rename(self.folder / "away")
        node.start()
        node.admin("POST", "/v1/faults?disk=2", {"action": "slow", "delay_ms": 60_000})
        (self.folder / "away").rename(node.data / "disk2")
        wait_until(lambda: not any(it["fault"] for it in disks_of(node).values()), "the disks to be seen")
        self.accepted("retire", node, 2, "--wait")
        self.assertIn(stuck, held_by(node, 1))
        self.assert_serves_all_mail(node)

    def test_slow_log_writes_on_one_disk_move_only_its_own_actives(self):
        node = self.start_with_mail(disks=2, faulty_disks=True)
        (slow,), (spared,) = held_by(node, 1), held_by(node, 2)

        def takeovers():
            lines = "".join(it.logged() for it in self.cluster.others(node))
            found = re.findall(rf"database (\d+):.*taking over from node {node.id}: its disk", lines)
            return Counter(map(int, found))

        def has_moved():
            self.cluster.node(2).lmtp().deliver(self.users[slow], mail.message("slow"))
            return slow not in self.cluster.active_on(node)

        def is_spared():
            """On a busy machine the other disk may really be slow too, and then rightly loses its active."""
            wait_until(lambda: node.http("GET", "/readyz")[0] == 200, "the node to be well")
            self.cluster.wait_healthy()
            for id in {slow, spared} - set(self.cluster.active_on(node)):
                self.cluster.switch_over(id, node)
            before = takeovers()
            node.admin("POST", "/v1/faults?disk=1", {"action": "slow", "delay_ms": 1500})
            wait_until(has_moved, self.cluster.summary)
            node.fault("clear")
            self.cluster.wait_healthy()
            return set(takeovers() - before) == {slow} and spared in self.cluster.active_on(node)

        wait_until(is_spared, lambda: f"the other disk's active to stay: {takeovers()}", 150)

    def test_a_restore_into_several_disks_is_refused(self):
        node = self.start_with_mail(disks=2)
        node.kill()
        config = Path(node.entry["config"])
        cluster = re.search(r'id = "([0-9a-f]{32})"', config.read_text())[1]
        plan = {"cluster": cluster, "url": f"file://{self.folder}/archive", "history": cluster}
        plan |= {"accept_data_loss": False, "added_databases": [], "left_empty": []}
        (node.data / "restore.json").write_text(json.dumps(plan))
        result = candor("node", "--config", config)
        self.assertEqual(result.returncode, 1)
        self.assertIn("into its data_dir alone", result.stderr)

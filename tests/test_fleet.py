"""Racks, drains, rebuilds and rebalancing."""

import signal
import time
import tomllib

from harness import mail
from harness.case import ClusterCase, FaultCase
from harness.cluster import candor
from harness.fleet import Fleet
from harness.lmtp import LmtpError
from harness.load import Load
from harness.system import is_running, wait_until


class Racks(Fleet, ClusterCase):
    def test_copies_lie_in_three_racks_and_outlast_the_loss_of_one(self):
        self.start(nodes=8, racks=4, databases=8, cache_mib=8).wait_healthy()
        self.assertEqual(self.racks(), {id: f"rack{(id + 1) // 2}" for id in range(1, 9)})
        self.assert_racks_apart()
        self.assertEqual(set(self.copies_by_node().values()), {3})
        self.assertEqual(len({copies[0] for copies in self.placement()}), 8)
        users, placement = self.cluster.one_user_per_database(), self.placement()

        # The racks need not be given again, and cannot change.
        self.cluster.stop()
        refused = candor("dev", "--dir", self.cluster.dir, "--racks", 3)
        self.assertIn("created with --racks 4", refused.stderr)
        del self.cluster.options["racks"]
        self.cluster.start()
        self.assertEqual(self.placement(), placement)

        for node in self.cluster.nodes[:2]:
            node.kill()
        lmtp = self.cluster.living().lmtp(timeout=20)
        for user in users.values():
            lmtp.deliver(user, mail.message("hello"))

    def test_init_takes_a_rack_for_every_host_or_for_none(self):
        def init(*hosts):
            return candor("init", *hosts, "--etcd", "http://localhost:2379", "--out", self.folder)

        self.assertIn("at least 3 racks", init("a=r1", "b=r1", "c=r2").stderr)
        self.assertIn("every host a rack", init("a=r1", "b=r2", "c").stderr)
        self.assertIn("a rack's name", init("a=r1", "b=r2", "c=").stderr)
        self.assertEqual(init("a=r7", "b:12000=r7", "c=r2", "d=r3").returncode, 0)
        config = tomllib.loads((self.folder / "node2.toml").read_text())
        self.assertEqual([node["rack"] for node in config["nodes"]], ["r7", "r7", "r2", "r3"])
        self.assertEqual(config["cluster"]["first_racks"], [1, 1, 2, 3])


class Drains(Fleet, FaultCase):
    uses_etcd = True

    def prepare(self):
        self.start(nodes=6, racks=3, databases=6, cache_mib=8).wait_healthy()
        return Load(self.cluster)

    def test_a_drain_outlives_its_planner_and_rebalancing_undoes_it(self):
        # Its three copies all go to node 5, which takes two at a time.
        drained = self.cluster.node(6)
        self.assertIsNone(self.fleet()["planner"])
        self.cluster.living().admin("POST", "/v1/nodes/6/drain")
        planner = self.kill_planner_midway()
        self.assertIn("has ended", self.succeed("node drain", 6, "--wait"))
        self.assertNotEqual(self.fleet()["planner"], planner.id)
        self.assertEqual([self.copies_by_node()[id] for id in (5, 6)], [6, 0])
        wait_until(lambda: not list(drained.data.glob("db*")), "the files to go")
        self.assertIn("up, drained", self.succeed("fleet"))
        planner.start()
        self.recover()

        self.succeed("node drain", 6, "--cancel")
        self.succeed("rebalance", "--wait")
        loads = {(node["copies"], node["preferred"]) for node in self.fleet()["nodes"]}
        self.assertEqual(loads, {(3, 1)})
        self.assert_racks_apart()
        self.check_history()


class Rebuilds(Fleet, FaultCase):
    def prepare(self):
        self.start(nodes=9, racks=3, databases=4, cache_mib=8, rebuild_after=4).wait_healthy()
        return Load(self.cluster)

    def test_only_a_node_that_stays_dead_is_rebuilt_and_then_the_planner_too(self):
        # It is in the planner's rack, so no database loses two copies.
        before, victim = self.placement(), self.cluster.node(3)
        self.strike(victim, victim.kill)
        victim.start()
        self.recover()
        self.run_load(4)
        self.assertEqual(self.placement(), before)

        self.strike(victim, victim.kill)
        planner = self.kill_planner_midway()
        self.assertEqual(planner.id, 1)
        self.await_empty(victim, planner)
        self.assert_racks_apart()
        self.recover_without(victim, planner)
        victim.start()
        planner.start()
        wait_until(lambda: not list(victim.data.glob("db*")), "the old files to go")
        self.check_history()


class LastCopy(Fleet, FaultCase):
    def prepare(self):
        self.start(nodes=5, databases=1, cache_mib=8, rebuild_after=2).wait_healthy()
        return Load(self.cluster)

    def test_a_database_with_only_its_active_left_rebuilds_by_itself(self):
        active = self.cluster.databases()[0]["active"]
        passives = [self.cluster.node(id) for id in self.placement()[0] if id != active]
        self.load.excuse(*self.cluster.nodes)
        for node in passives:
            node.kill()
        self.await_empty(*passives)
        self.recover_without(*passives)
        for node in passives:
            node.start()
        self.check_history()


class BadDisks(Fleet, FaultCase):
    def prepare(self):
        options = {"cache_mib": 4, "rebuild_after": 2, "faulty_disks": True}
        self.start(nodes=4, databases=2, **options).wait_healthy()
        return Load(self.cluster)

    def test_a_disk_that_keeps_lying_loses_its_copies_and_gets_no_more(self):
        liar = self.cluster.node(self.placement()[0][1])
        liar.fault("rates", rates={"drop": 0.2}, files=["pages"])

        def is_draining():
            for database in self.cluster.databases():
                self.cluster.living().http(
                    "POST", f"/v1/databases/{database}/verify", f"Bearer {liar.token}"
                )
            time.sleep(1)
            return self.cluster.living().status()["nodes"][liar.id - 1]["draining"]

        wait_until(is_draining, "the planner to give up on the disk")
        self.await_empty(liar)
        self.succeed("rebalance", "--wait")
        self.assertEqual(self.copies_by_node()[liar.id], 0)
        self.check_history()


class Refusals(Fleet, ClusterCase):
    def test_a_drain_that_would_leave_too_little_is_refused_and_one_can_be_cancelled(self):
        # The racks are 1 and 2, 3 and 4, and 5.
        self.start(nodes=5, racks=3, databases=4, faulty_disks=True).wait_healthy()
        before = self.placement()
        self.assert_refused("only 2 would be left", "POST", "/v1/nodes/5/drain")
        self.assert_refused("no node 9", "POST", "/v1/nodes/9/drain", code=404)
        database = next(id for id, copies in enumerate(before) if 3 in copies)
        move = f"/v1/databases/{database}/move"
        self.assert_refused("same rack", "POST", move, {"from": 5, "to": 4})

        # Its new copies cannot be verified, so the drain stays under way.
        self.cluster.node(4).fault("rates", rates={"drop": 1.0}, files=["pages"])
        self.succeed("node drain", 3)
        self.assert_refused("3 racks", "POST", "/v1/nodes/4/drain")
        wait_until(lambda: len(self.fleet()["moves"]) == 2, "the moves")
        self.cluster.node(4).await_faults()
        self.assertIn("is moving from node 3 to node 4", self.succeed("fleet"))
        self.succeed("node drain", 3, "--cancel")
        wait_until(lambda: not self.fleet()["moves"], "the moves to end")
        self.assertEqual(self.placement(), before)
        self.assertFalse(any(node["draining"] for node in self.fleet()["nodes"]))


class Stopping(Fleet, ClusterCase):
    uses_etcd = True

    def test_a_node_is_safe_to_stop_only_while_the_others_could_go_on(self):
        first, _, third = self.start().nodes
        self.succeed("node safe-to-stop", 1)
        third.kill()
        refusal = self.cluster.command("node safe-to-stop", 1)
        self.assertEqual(refusal.returncode, 1)
        self.assertIn("database 0 would be left to rely on node 3", refusal.stderr)
        self.assert_refused("only 1 would be left", "POST", "/v1/nodes/1/drain")
        third.start()
        self.cluster.wait_healthy()
        self.assertTrue(first.admin("GET", "/v1/nodes/1/safe-to-stop")["safe"])
        self.etcd.kill()
        self.assertIn("could fail over", self.cluster.command("node safe-to-stop", 1).stderr)

    def test_sigterm_hands_over_the_actives_and_finishes_deliveries_first(self):
        other = self.start().nodes[0]
        self.cluster.wait_healthy()
        node = self.cluster.nodes[2]
        self.cluster.switch_over(0, node)
        self.cluster.wait_healthy()
        user = self.cluster.one_user_per_database()[0]
        busy, idle = node.lmtp(), node.lmtp()
        busy.begin(user)
        node.signal(signal.SIGTERM)

        def has_handed_over():
            actives = [database["active"] for database in other.status()["databases"]]
            return not {node.id, None} & set(actives)

        wait_until(has_handed_over, "other actives")
        self.assertTrue(is_running(node.pid))
        self.assertEqual(node.http("GET", "/readyz")[0], 503)
        with self.assertRaisesRegex(LmtpError, "^421"):
            idle.begin(user)
        busy.finish(mail.message("last"))
        node.await_death()
        self.assertNotIn("before all is handed over", node.logged())
        node.await_logged("this node is stopping; asking node")
        self.assertEqual(self.cluster.databases()[0]["preferred"], node.id)
        self.assertIn(b"MESSAGES 1", other.imap(user).ok("STATUS INBOX (MESSAGES)").lines("STATUS")[0])

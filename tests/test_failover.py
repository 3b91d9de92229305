"""Nodes die, freeze and hand over under load, with each coordinator."""

import signal
import time

from harness.case import FaultCase
from harness.history import Read


class Failover:
    def test_killed_active_is_replaced(self):
        # Twice, so that the second failover rests on a copy that has been restarted.
        for _ in range(2):
            victim = self.busiest_node()
            self.assertTrue(self.strike(victim, victim.kill))
            self.run_load(2)
            victim.start()
            self.recover()
        self.check_history(served_by=victim)

    def kill_again_and_again(self):
        self.load.longest_rest_seconds = 0.01
        for _ in range(6):
            victim = self.busiest_node()
            self.assertTrue(self.strike(victim, victim.kill))
            victim.start()
            self.recover()
        self.load.longest_rest_seconds = 0.15
        self.check_history()

    def test_commands_in_flight_at_a_kill_apply_exactly_once(self):
        self.kill_again_and_again()

    def test_large_messages_in_flight_at_a_kill_arrive_whole(self):
        self.load.sizes = [3_000_000]
        self.kill_again_and_again()

    def test_paused_active_is_replaced_and_serves_nothing_stale_when_it_wakes(self):
        victim = self.busiest_node()
        send_requests = self.load.ambush(victim)
        self.assertTrue(self.strike(victim, victim.pause))
        self.run_load(1)
        sent = time.monotonic()
        requests = send_requests()
        time.sleep(0.5)
        self.assertTrue(all(request.is_alive() for request in requests))
        woken = time.monotonic()
        victim.resume()
        for request in requests:
            request.join()
        reads = self.load.acknowledged(sent, Read)
        served = [read for read in reads if read.node == victim.id and read.start < woken]
        print(f"{len(served)} reads that were sent to the paused node got an answer")
        self.check_history(served_by=victim)

    def test_pauses_about_as_long_as_a_failover_do_no_harm(self):
        epochs = sum(database["epoch"] for database in self.cluster.databases().values())
        for seconds in (0.3, 0.7, 1.0, 1.3, 1.6, 2.0, 3.0):
            victim = self.busiest_node()
            self.load.excuse(victim)
            self.note(f"pause of node {victim.id} for {seconds} s")
            victim.pause()
            time.sleep(seconds)
            victim.resume()
            self.recover()
        self.assertGreater(sum(d["epoch"] for d in self.cluster.databases().values()), epochs)
        self.check_history()

    def test_killed_passive_catches_up(self):
        victim, heir = self.cluster.nodes[2], self.cluster.nodes[0]
        self.make_active(heir, self.cluster.active_on(victim))
        self.assertEqual(self.strike(victim, victim.kill), [])
        self.run_load(3)
        for database in self.cluster.databases().values():
            states = {copy["node"]: copy["state"] for copy in database["copies"]}
            self.assertEqual(states[victim.id], "down")
        victim.start()
        self.check_history(served_by=victim)

    def test_killing_all_nodes_loses_nothing(self):
        for _ in range(2):
            before = self.cluster.databases()
            self.load.excuse(*self.cluster.nodes)
            self.note("kill of all nodes")
            for node in self.cluster.nodes:
                node.signal(signal.SIGKILL)
            for node in self.cluster.nodes:
                node.await_death()
            for node in self.cluster.nodes:
                node.start()
            self.recover()
            for id, database in self.cluster.databases().items():
                self.assertGreater(database["epoch"], before[id]["epoch"])
            self.run_load(1)
        self.check_history()

    def test_planned_switchover_gives_no_client_an_error(self):
        for node in self.cluster.nodes:
            before = self.cluster.databases()
            self.make_active(node, before)
            for id, database in self.cluster.databases().items():
                self.assertEqual(database["active"], node.id)
                if before[id]["active"] != node.id:
                    self.assertGreater(database["epoch"], before[id]["epoch"])
            self.run_load(1)
        self.check_history()


class BuiltIn(Failover, FaultCase):
    pass


class WithEtcd(Failover, FaultCase):
    uses_etcd = True

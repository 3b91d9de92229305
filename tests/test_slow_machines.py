"""A node that is merely slow loses its actives, and gets them back once it is well."""

import time

from harness.case import FaultCase
from harness.load import Load
from harness.network import lose
from harness.network_case import NetworkCase
from harness.system import wait_until


def suspects(node):
    nodes = node.status()["nodes"]
    return {it["id"]: it["suspected"]["symptom"] for it in nodes if it["suspected"]}


def is_ready(node):
    return node.http("GET", "/readyz")[0] == 200


class SlowDisks(FaultCase):
    def prepare(self):
        self.start(cache_mib=8, faulty_disks=True).wait_healthy()
        return Load(self.cluster)

    def epochs(self):
        return [database["epoch"] for database in self.cluster.databases().values()]

    def test_the_actives_leave_a_slow_disk_and_return_but_an_operators_choice_stays(self):
        sick, well, other = self.cluster.nodes
        moved = min(self.cluster.active_on(well))
        self.cluster.switch_over(moved, other)
        before = {id: it["active"] for id, it in self.cluster.databases().items()}
        self.assertIn(sick.id, before.values())

        result = self.cluster.command("fault", "--node", sick.id, "slow", "--random-delay-ms", 400)
        self.assertEqual(result.returncode, 0, result.stderr)
        wait_until(lambda: not self.cluster.active_on(sick), "the actives to leave")
        self.run_load(1)
        for node in self.cluster.nodes:
            self.assertEqual(suspects(node), {sick.id: "disk"})
            self.assertEqual(is_ready(node), node is not sick)
        self.assertIn(b'candor_node_suspected{symptom="disk"} 1', sick.http("GET", "/metrics")[1])
        printed = self.cluster.command("status").stdout
        self.assertRegex(printed, "Node 1 is suspected by .*2.*3: its disk takes")

        sick.fault("clear")

        def are_back():
            return before == {id: it["active"] for id, it in self.cluster.databases().items()}

        wait_until(are_back, "the actives to return", 120, pause=0.5)
        self.assertTrue(is_ready(sick))
        self.check_history()

    def test_nothing_moves_when_all_disks_are_slow(self):
        epochs = self.epochs()
        for node in self.cluster.nodes:
            node.fault("slow", delay_ms=50)
        until = time.monotonic() + 4
        while time.monotonic() < until:
            self.run_load(0.5)
            self.assertTrue(all(map(is_ready, self.cluster.nodes)))
        self.assertEqual(self.epochs(), epochs)

        # A preference is only recorded. The database moves later.
        database = self.cluster.databases()[0]
        wanted = database["copies"][-1]["node"]
        answer = self.cluster.nodes[1].admin("PUT", "/v1/databases/0/preferred", {"node": wanted})
        self.assertEqual((answer["preferred"], answer["active"]), (wanted, database["active"]))
        for node in self.cluster.nodes:
            node.fault("clear")
        self.check_history()


class LossyLinks(NetworkCase):
    def test_the_actives_leave_a_node_that_loses_one_packet_in_twenty(self):
        sick = self.busiest_node()
        others = self.cluster.others(sick)
        loss = self.network.cut_one_way([sick], others, lose(5))
        wait_until(lambda: suspects(others[0]) == {sick.id: "packet_loss"}, "the loss to be named")
        wait_until(lambda: not self.cluster.active_on(sick), "the actives to leave")
        self.run_load(1)
        self.assertGreater(loss.heal(), 0)
        self.check_history()

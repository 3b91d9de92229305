"""One of three sites is 60 ms away. `candor-bench fleet --far-site-ms 60` has the times."""

import re
from pathlib import Path

from harness.case import FaultCase
from harness.distant import Distant
from harness.load import Load
from harness.system import wait_until

ROUND_TRIP_SECONDS = 0.06


class FarSite(FaultCase):
    def prepare(self):
        self.start(nodes=6, sites=3, databases=6, cache_mib=8).wait_healthy()
        self.near, self.far = self.cluster.nodes[:4], self.cluster.nodes[4:]
        return Load(self.cluster)

    def move_away(self):
        """Whichever end dials, each link to the last site goes through a delay."""
        for target in self.cluster.nodes:
            front = Distant(self, int(target.entry["peer"].rsplit(":", 1)[1]))
            front.set_delay(ROUND_TRIP_SECONDS)
            for node in self.near if target in self.far else self.far:
                config = Path(node.entry["config"])
                direct = rf'(?m)^(id = {target.id}\n(?:.+\n)*?peer = )".*"'
                text, found = re.subn(direct, rf'\1"127.0.0.1:{front.port}"', config.read_text())
                self.assertEqual(found, 1)
                config.write_text(text)
        for node in self.cluster.nodes:
            self.load.excuse(node)
            node.kill()
        for node in self.cluster.nodes:
            node.start()
        self.recover()

    def await_actives_among(self, nodes):
        ids = {node.id for node in nodes}
        databases = self.cluster.databases
        wait_until(lambda: all(it["active"] in ids for it in databases().values()), f"all actives on {ids}")

    def await_taking_over_from(self, far, database):
        """A switchover is refused while its target lags or is suspected, so the operator may have to repeat it."""
        word = f"database {database}: taking over from node {far.id}, whose site is far"
        answers = []

        def times_said():
            return sum(node.log.read_text().count(word) for node in self.near)

        def has_taken_over():
            if times_said() == before and database not in self.cluster.active_on(far):
                result = self.cluster.command("switchover", database, "--to", far.id)
                answers.append(result.stdout + result.stderr)
            return times_said() > before

        before = times_said()
        wait_until(has_taken_over, lambda: f"a near copy to take over, after {answers}", pause=0.5)
        print(f"the switchovers answered {answers}")

    def test_actives_leave_it_and_stay_out_when_a_near_site_is_lost(self):
        self.move_away()
        self.await_actives_among(self.near)
        database = self.cluster.databases()[0]
        far = next(node for node in self.far if node.id in [it["node"] for it in database["copies"]])
        self.await_taking_over_from(far, database["id"])
        self.await_actives_among(self.near)

        lost, left = self.near[2:], self.near[:2]
        for node in lost:
            self.load.excuse(node)
            node.kill()
        self.await_actives_among(left)
        self.run_load(2)
        for node in lost:
            node.start()
        self.recover()
        self.check_history()

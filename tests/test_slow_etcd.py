"""With a node dead, a slow etcd holds a change up for one round trip among three nodes, and for none among more."""

import contextlib
import json
import re
import statistics
import time
import unittest

from harness import mail
from harness.case import FAILOVER_LIMIT_SECONDS, ClusterCase
from harness.cluster import address
from harness.distant import Distant
from harness.etcd import Etcd, decoded
from harness.lmtp import LmtpError
from harness.system import wait_until

NOTE_EVERY_SECONDS = 3


class AfterADeath(ClusterCase):
    def time_deliveries(self, nodes, round_trip_seconds, deliveries=10):
        """Kills the active. Returns the wait for the first delivery, and the median of some more."""
        self.etcd = etcd = Etcd(self.folder)
        self.addCleanup(etcd.kill)
        etcd.start()
        distant = Distant(self, int(etcd.url.rpartition(":")[2]))
        cluster = self.start(etcd=f"http://127.0.0.1:{distant.port}", nodes=nodes, databases=1, users=1)
        cluster.wait_healthy()
        active = cluster.node(cluster.databases()[0]["active"])
        survivor = cluster.others(active)[-1]

        def is_delivered():
            with contextlib.suppress(LmtpError), contextlib.closing(survivor.lmtp()) as lmtp:
                lmtp.deliver(address(0), mail.message("timed"))
                return True

        def wait_for_delivery():
            began = time.monotonic()
            wait_until(is_delivered, "a delivery")
            return time.monotonic() - began

        self.wait_for_delivery = wait_for_delivery
        wait_for_delivery()
        distant.set_delay(round_trip_seconds)
        active.kill()
        first, *later = (wait_for_delivery() for _ in range(deliveries))
        self.assertGreater(first, round_trip_seconds, "the failover did not meet the slow etcd")
        return first, statistics.median(later)

    def test_among_three_nodes_mail_flows_in_time_and_each_change_waits_once(self):
        first, later = self.time_deliveries(3, 0.34)
        self.assertLess(first, FAILOVER_LIMIT_SECONDS)
        self.assertLess(later, 1.5 * 0.34)

    def test_the_periodic_note_makes_no_other_lose_its_swap(self):
        def lost_swaps():
            """etcd's log has every attempt, in which a value follows the key. Only a success raises the version."""
            keys = json.loads(self.etcd.ask("get", "--prefix", "", "--write-out=json"))["kvs"]
            log = b"".join(it.read_bytes() for it in self.etcd.data.glob("member/wal/*.wal"))
            attempts = re.findall(rb'(?s)/commits/\d\x12.{1,2}\{"', log)
            return len(attempts) - sum(it["version"] for it in keys if "/commits/" in decoded(it["key"]))

        self.time_deliveries(3, 0.2, deliveries=2)
        began = time.monotonic()
        while time.monotonic() < began + 2.5 * NOTE_EVERY_SECONDS:
            self.wait_for_delivery()
        wait_until(lambda: lost_swaps() == 0, lambda: f"no lost swap, but found {lost_swaps()}", 10, pause=0.3)

    def test_each_step_of_a_failover_is_one_round_trip(self):
        """Two would be more than a call to etcd may take, so mail would never flow again."""
        self.assertLess(self.time_deliveries(3, 0.8, deliveries=2)[0], 30)

    @unittest.expectedFailure
    def test_mail_flows_in_time_however_far_etcd_is(self):
        """Its three round trips alone take longer."""
        self.assertLess(self.time_deliveries(3, 1.2, deliveries=2)[0], FAILOVER_LIMIT_SECONDS)

    def test_among_four_nodes_no_change_waits(self):
        self.assertLess(self.time_deliveries(4, 0.2)[1], 0.15)

    def test_among_eight_nodes_no_change_waits(self):
        self.assertLess(self.time_deliveries(8, 0.2)[1], 0.15)

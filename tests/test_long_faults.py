"""Faults that `tests/soak` does not draw, in random variants under checked load.

$CANDOR_TEST_SEED draws other variants, and $CANDOR_TEST_ROUNDS repeats each fault more often.
"""

import contextlib
import os
import random
import re
import shutil
import time

from harness import small_disks
from harness.case import FaultCase
from harness.client import Interrupted
from harness.disk import BLOCK_BYTES
from harness.disruptions import gaps
from harness.history import TRY_AGAIN, Change, Read
from harness.network_case import NetworkCase
from harness.network_cluster import NetworkCluster
from harness.skewed import SkewedLoad
from harness.system import in_parallel, is_running
from test_identity import stop, twin_of
from test_kept_log import MIB, segment_bytes

SEED = int(os.environ.get("CANDOR_TEST_SEED", 0))
ROUNDS = int(os.environ.get("CANDOR_TEST_ROUNDS", 1))
RING_MIB = 32
FLOOD_MESSAGE_BYTES = 2_000_000
# As in `test_space`.
FREEING_SECONDS = 10
CACHE_FAULT = {"action": "start-cache-fault", "files": ["pages"]}
DROP_ALL_PAGES = {"action": "rates", "rates": {"drop": 1.0}, "files": ["pages"]}


class Variants:
    """For a `FaultCase` with a `SkewedLoad`."""

    def setUp(self):
        self.dice = random.Random(f"{SEED} {self.id()}")
        super().setUp()
        self.began = time.monotonic()
        self.flooded = self.load.new_user(0)

    def flood(self, node, messages):
        """Sends that many large messages to database 0, and returns how many were saved."""

        def send(count):
            with contextlib.closing(self.load.client(self.flooded, node)) as client:
                for done in range(count):
                    try:
                        client.deliver(FLOOD_MESSAGE_BYTES)
                    except Interrupted:
                        return done
            return count

        return sum(in_parallel(send, [messages // 2, messages - messages // 2]))

    def expunge_flood(self):
        with contextlib.closing(self.load.client(self.flooded, self.cluster.living())) as client:
            client.log_in()
            self.load.expunge(client, client.list())

    def restart(self, *nodes):
        self.note(f"restart of {[node.id for node in nodes]}")
        self.load.excuse(*self.cluster.nodes)
        for node in nodes:
            node.kill()
        for node in nodes:
            node.start()

    def check_history(self, served_by=None):
        history, now = list(self.load.history), time.monotonic()
        longest = max(gaps(history, user, self.began, now)[0][0] for user in self.load.users.values())
        print(f"longest time without new mail in a database: {longest:.1f} s")
        super().check_history(served_by)


class NetworkVariants(Variants, NetworkCase):
    def prepare(self):
        options = {"databases": 2, "users": 36, "cache_mib": 4, "log_mib": RING_MIB}
        self.cluster = NetworkCluster(self.folder, **options, **self.options)
        self.addCleanup(self.cluster.destroy)
        self.nodes, self.etcd = self.cluster.nodes, self.cluster.etcd
        self.network, self.idle_users = self.cluster.network, []
        self.cluster.start()
        return SkewedLoad(self.cluster)


class NodeAway(NetworkVariants):
    """For three laps of the ring, while both other disks lie about pages (I9)."""

    options = {"faulty_disks": True}

    def send_away(self, node, may_lose_its_disk):
        """Returns what brings it back."""
        self.load.excuse(node)
        how = self.dice.choice(["kill", "pause", "isolate"] + ["empty"] * may_lose_its_disk)
        if how == "isolate":
            return self.isolate(node).heal
        if how == "pause":
            self.do(node.pause)
            return node.resume
        self.do(node.kill)
        if how == "empty":
            self.do(node.replace_disk)
        return node.start

    def lap_the_ring(self, laps, nodes):
        messages = RING_MIB * MIB // FLOOD_MESSAGE_BYTES + 2
        for _ in range(laps):
            self.assertEqual(self.flood(self.dice.choice(nodes), messages), messages)

    def run_rounds(self, lie, end_of_lie, begins_early=False):
        for _ in range(ROUNDS):
            away, *liars = self.dice.sample(self.nodes, 3)
            self.cluster.living = lambda: liars[0]
            if not begins_early:
                bring_back = self.send_away(away, may_lose_its_disk=True)
                self.assert_served(liars)
            self.note(f"nodes {[node.id for node in liars]} get {lie}")
            for node in liars:
                node.fault(**lie)
            if begins_early:
                self.lap_the_ring(2, liars)
                bring_back = self.send_away(away, may_lose_its_disk=False)
            self.lap_the_ring(3, liars)
            self.load.excuse(*liars)
            for node in liars:
                self.assertGreater(segment_bytes(node), RING_MIB * MIB)
                node.fault(end_of_lie)
                self.assertGreater(node.ledger()["damaged_blocks"], RING_MIB * MIB // BLOCK_BYTES)
                node.fault("drop-page-cache")
            if restarted := self.dice.sample(liars, self.dice.randint(0, 2)):
                self.restart(*restarted)
            elif not begins_early:
                self.assertTrue(self.load.read_mailbox(self.flooded))
            time.sleep(self.dice.uniform(0, 3))
            self.note(f"node {away.id} returns")
            bring_back()
            self.recover()
            for database in self.load.users:
                self.assertEqual(self.cluster.verify(database)["unrepairable"], 0)
            self.recover()
            self.expunge_flood()
            self.wait_for_all_ackers()
        self.finish()

    def test_while_two_caches_lose_every_page(self):
        self.run_rounds(CACHE_FAULT, "lose-cache")

    def test_with_the_only_older_pages_when_two_caches_lose_theirs(self):
        self.run_rounds(CACHE_FAULT, "lose-cache", begins_early=True)

    def test_while_two_disks_never_take_a_page(self):
        self.run_rounds(DROP_ALL_PAGES, "clear")


class Twin(NetworkVariants):
    def test_with_the_same_address_and_an_older_disk_while_both_have_clients(self):
        """The first process is paused or cut off until its twin is admitted, and then goes on (I11)."""
        first, host = self.nodes[0], self.network.add_host()
        host.namespace.run(f"ip address add {first.host.address}/32 dev lo")
        served = rf'(?m)^((?:imaps?|lmtp|admin) = "){re.escape(first.host.address)}'
        twin = twin_of(first, "twin", lambda text: re.sub(served, rf"\g<1>{host.address}", text), host.namespace.prefix)
        for name in ("imap", "lmtp", "admin"):
            twin.entry[name] = twin.entry[name].replace(first.host.address, host.address)
        twin.host = host
        self.addCleanup(stop, twin)
        self.cluster.living = lambda: self.nodes[1]

        for _ in range(2 * ROUNDS):
            self.load.excuse(*self.nodes)
            self.do(first.pause)
            shutil.rmtree(twin.data, ignore_errors=True)
            first.copy_disk(twin.data)
            self.do(first.resume)
            self.cluster.wait_healthy()
            self.gather_on(first)
            self.run_load(0.5)
            # Without etcd the first cannot learn that it has been replaced.
            self.cut([first], [self.etcd])
            if paused := self.dice.random() < 0.5:
                self.do(first.pause)
            self.note("the twin starts")
            twin.start()
            since = time.monotonic()
            clients = [self.load.spawn(self.use, twin, user, since + 6) for user in self.load.users.values()]
            time.sleep(self.dice.uniform(0, 2))
            if paused:
                self.do(first.resume)
            self.flap(self.dice, 4, [*self.nodes, twin])
            for client in clients:
                client.join()
            self.note("the twin ends")
            for node in (twin, first):
                if is_running(node.pid):
                    node.kill()
            self.do(first.start)
            self.recover()
        print(f"the twin saved {self.saved_by_twin} messages")
        self.assertGreater(self.saved_by_twin, 0)
        self.finish(served_by=first)

    saved_by_twin = 0

    def use(self, twin, user, until):
        with contextlib.closing(self.load.client(user, twin)) as client:
            while time.monotonic() < until:
                time.sleep(0.05)
                with contextlib.suppress(Interrupted):
                    client.deliver()
                    self.saved_by_twin += 1
                    client.log_in()
                    client.list()


class Unmounted(NetworkVariants):
    def boot(self, nodes, mounted):
        for node in nodes:
            disk = self.folder / f"old-disk/{node.id}"
            disk.parent.mkdir(exist_ok=True)
            if mounted:
                shutil.rmtree(node.data)
                disk.rename(node.data)
            else:
                node.data.rename(disk)
                node.data.mkdir()
            self.note(f"node {node.id} starts {'with' if mounted else 'without'} its disk")
            node.start()

    def test_all_three_and_then_they_are_mounted_one_by_one(self):
        for _ in range(ROUNDS):
            self.load.excuse(*self.nodes)
            for node in self.nodes:
                self.do(node.kill)
            since = time.monotonic()
            self.boot(self.dice.sample(self.nodes, 3), mounted=False)
            for count, node in enumerate(self.dice.sample(self.nodes, 3)):
                time.sleep(self.dice.uniform(3, 5))
                if count < 2:
                    self.assertEqual(self.load.acknowledged(since, (Change, Read)), [])
                self.do(node.kill)
                self.boot([node], mounted=True)
            self.recover()
            self.wait_for_all_ackers()
        self.finish()

    def test_two_while_the_third_node_runs_on(self):
        for _ in range(2 * ROUNDS):
            self.load.excuse(*self.nodes)
            late = self.dice.sample(self.nodes, 2)
            for node in late:
                self.do(node.kill)
            self.boot(late, mounted=False)
            time.sleep(self.dice.uniform(0, 5))
            for node in late:
                self.do(node.kill)
                self.boot([node], mounted=True)
                time.sleep(self.dice.uniform(0, 2))
            self.recover()
            self.wait_for_all_ackers()
        self.finish()


class FullEtcd(NetworkVariants):
    def test_amid_restarts_and_flapping_links(self):
        for _ in range(2 * ROUNDS):
            self.do(self.etcd.fill_up)
            self.assert_keeps_serving(self.nodes)
            self.load.excuse(*self.nodes)
            self.flap(self.dice, 3, self.nodes)
            self.restart(*self.dice.sample(self.nodes, self.dice.randint(1, 3)))
            time.sleep(self.dice.uniform(0, 3))
            self.do(self.etcd.make_room)
            self.recover()
            self.wait_for_all_ackers()
        self.finish()


class DisksFillUp(Variants, FaultCase):
    disk_mib = 320

    def prepare(self):
        cluster = self.new_cluster(databases=1, users=12, cache_mib=4, faulty_disks=True)
        small_disks.mount(self, cluster, [self.disk_mib] * 3, "ext4" if os.geteuid() == 0 else "tmpfs")
        cluster.start()
        cluster.wait_healthy()
        return SkewedLoad(cluster)

    def kill_one(self, away, is_repeat):
        """After an earlier round the disks may still be full, so any node may refuse mail."""
        self.load.excuse(*(self.cluster.nodes if is_repeat else [away]))
        away.kill()

    def flood_until_refused(self, node, is_repeat):
        self.load.excuse(*self.cluster.nodes)
        since, most = time.monotonic(), 2 * self.disk_mib * MIB // FLOOD_MESSAGE_BYTES
        saved = self.flood(node, most)
        # The last round's mail is freed in the background.
        while is_repeat and saved <= 10 and time.monotonic() < since + FREEING_SECONDS:
            time.sleep(0.1)
            saved += self.flood(node, most)
        self.note(f"refused after {saved} messages and {time.monotonic() - since:.1f} s")
        refusals = [e for e in list(self.load.history) if e.start > since and e.outcome == TRY_AGAIN]
        self.assertTrue(any("452" in entry.error for entry in refusals), refusals[:3])
        self.assertGreater(saved, 10)

    def test_with_mail_and_nodes_restart_meanwhile(self):
        for number in range(ROUNDS):
            away, *others = self.dice.sample(self.cluster.nodes, 3)
            self.kill_one(away, is_repeat=number > 0)
            self.flood_until_refused(others[0], is_repeat=number > 0)
            away.start()
            self.restart(*self.dice.sample(self.cluster.nodes, self.dice.randint(1, 3)))
            self.cluster.wait_healthy()
            self.assertTrue(self.load.read_mailbox(self.flooded))
            self.expunge_flood()
            self.recover()
        self.check_history()

    def test_with_the_last_source_of_pages_that_two_disks_never_take(self):
        for number in range(ROUNDS):
            away, *liars = self.dice.sample(self.cluster.nodes, 3)
            self.kill_one(away, is_repeat=number > 0)
            for node in liars:
                node.fault(**DROP_ALL_PAGES)
            self.flood_until_refused(liars[0], is_repeat=number > 0)
            self.assertTrue(all(map(segment_bytes, liars)))
            # A restart ends the lying, and leaves nothing in memory to repair from.
            self.restart(*liars)
            away.start()
            self.cluster.wait_healthy()
            self.assertEqual(self.cluster.verify(0)["unrepairable"], 0)
            self.expunge_flood()
            self.recover()
        self.check_history()

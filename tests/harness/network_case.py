"""The base class of the tests of partitions, clocks and etcd.

They hold service to coming back, within the patience of `wait_until`, but not to any speed.
"""

import contextlib
import json
import time

from .case import FaultCase
from .history import Save
from .load import Load
from .network import NO_CALLS, RESET, SILENCE
from .network_cluster import NetworkCluster
from .system import wait_until

# Several times what it takes to give up on a silent node, drop an acker or take over.
WATCH_SECONDS = 5
BUSY_DATABASES = 4


class NetworkCase(FaultCase):
    options = {}

    def prepare(self):
        self.cluster = NetworkCluster(self.folder, cache_mib=8, **self.options)
        self.addCleanup(self.cluster.destroy)
        self.nodes, self.etcd = self.cluster.nodes, self.cluster.etcd
        self.network = self.cluster.network
        self.cluster.start()
        load = Load(self.cluster)
        # Any further databases stay idle, where no later message makes up for a lost one.
        self.idle_users = [load.users.pop(id) for id in list(load.users) if id >= BUSY_DATABASES]
        self.greet_idle_users(load)
        return load

    def greet_idle_users(self, load):
        for user in self.idle_users:
            with contextlib.closing(load.client(user, self.cluster.living())) as client:
                client.deliver()
                client.log_in()
                client.list()

    def setUp(self):
        super().setUp()
        # The other clients soon hang in a change, so these are the ones to meet a stale read.
        for user in self.load.users.values():
            for node in self.nodes:
                self.load.spawn(self.load.repeat, only_read, self.load.client(user, node))
        self.wait_for_all_ackers()

    def records(self):
        """What etcd says of each database, which no partition can hide."""
        return {
            int(key.rsplit("/", 1)[1]): json.loads(value)["assignment"]
            for key, value in self.etcd.contents().items()
            if "/databases/" in key
        }

    def wait_for_records(self, condition, what):
        def all_there_and_right():
            records = self.records().values()
            complete = len(records) == self.cluster.options["databases"]
            return complete and all(map(condition, records))

        wait_until(all_there_and_right, lambda: f"{what}: {self.records()}", pause=0.2)

    def wait_for_all_ackers(self):
        self.wait_for_records(lambda record: len(record["ackers"]) == 2, "two ackers each")

    def wait_until_left_out(self, node):
        self.wait_for_records(
            lambda record: node.id not in (record["active"], *record["ackers"]),
            f"node {node.id} to be neither active nor acker",
        )

    def led_by(self, node):
        """The busy databases whose active it is."""
        records = self.records()
        return {id for id in self.load.users if records[id]["active"] == node.id}

    def gather_on(self, node):
        self.make_active(node, self.records())

    def leader(self):
        """The node with the most actives."""
        return max(self.nodes, key=lambda node: len(self.led_by(node)))

    def do(self, action, *arguments):
        owner = action.__self__
        name = f"node {owner.id}" if owner in self.nodes else type(owner).__name__
        self.note(f"{action.__name__} of {name} {arguments or ''}")
        return action(*arguments)

    def cut(self, *sides, how=SILENCE):
        self.note(f"partition {[names(side) for side in sides]}: {how}")
        return self.network.partition(*sides, how=how).wait_for_effect()

    def cut_one_way(self, sources, targets, how=SILENCE):
        self.note(f"cut from {names(sources)} to {names(targets)}: {how}")
        return self.network.cut_one_way(sources, targets, how).wait_for_effect()

    def isolate(self, victim, how=SILENCE):
        return self.cut([victim], [*self.cluster.others(victim), self.etcd], how=how)

    def flap(self, dice, seconds, hosts, meanwhile=lambda: None):
        """Cuts random paths, for spells both shorter and longer than a failover."""
        until, harmed = time.monotonic() + seconds, 0
        while time.monotonic() < until:
            victim, *others = dice.sample(hosts, len(hosts))
            others = others[: dice.randint(1, len(others))]
            outward = [(victim, other) for other in others]
            inward = [(other, victim) for other in others]
            paths = dice.choice([outward, inward, outward + inward])
            how = dice.choice([SILENCE, SILENCE, RESET, NO_CALLS])
            self.note(f"cut of {[names(path) for path in paths]}: {how}")
            self.network.cut_paths(paths, how)
            spell = dice.uniform(0.1, 2.5)
            time.sleep(spell / 2)
            meanwhile()
            time.sleep(spell / 2)
            # Otherwise the next cut comes on top of this one.
            if dice.random() < 0.7:
                harmed += sum(self.do(self.network.heal))
                time.sleep(dice.uniform(0, 1))
        harmed += sum(self.do(self.network.heal))
        self.assertGreater(harmed, 0)

    def assert_served(self, nodes, databases=None):
        """Waits until the databases (by default all) save new mail through each of the nodes."""
        since = time.monotonic()
        databases = self.load.users if databases is None else databases
        wanted = {(id, node.id) for id in databases for node in nodes}
        self.assertTrue(wanted)
        database_of = {user: id for id, user in self.load.users.items()}

        def missing():
            saves = self.load.acknowledged(since, Save)
            return sorted(wanted - {(database_of.get(save.user), save.node) for save in saves})

        wait_until(
            lambda: not missing(), lambda: f"mail for (database, node) {missing()}", pause=0.2
        )
        self.note(f"served through {names(nodes)} after {time.monotonic() - since:.1f} s")

    def assert_keeps_serving(self, nodes, databases=None):
        until = time.monotonic() + WATCH_SECONDS
        while time.monotonic() < until:
            self.assert_served(nodes, databases)
        self.assert_served(nodes, databases)

    def assert_saved_nothing(self, since, nodes, databases=None):
        users = [self.load.users[id] for id in databases or self.load.users]
        ids = [node.id for node in nodes]
        saves = self.load.acknowledged(since, Save)
        self.assertEqual([save for save in saves if save.node in ids and save.user in users], [])

    def assert_waits(self, ambushes, nodes, databases=None):
        """The ambushes make sure that mail is offered, though the load's clients already hang."""
        since = time.monotonic()
        for send_requests in ambushes:
            send_requests()
        time.sleep(WATCH_SECONDS)
        self.assert_saved_nothing(since, nodes, databases)

    def epochs(self):
        return {id: record["epoch"] for id, record in self.records().items()}

    def recover(self):
        # A request that began in the outage may still be on its way to "try again".
        self.assert_served([node for node in self.nodes if node.up])
        super().recover()

    def finish(self, served_by=None):
        self.do(self.network.heal)
        self.recover()
        self.greet_idle_users(self.load)
        self.check_history(served_by)


def only_read(client, dice):
    client.log_in()
    client.list() if dice.random() < 0.1 else client.status()


def names(hosts):
    return [host.id for host in hosts]

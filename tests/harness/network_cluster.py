"""A cluster as operators set one up: `candor init`, a real etcd, and a host for each node.

    cluster = NetworkCluster(folder, nodes=3, cache_mib=8, faulty_disks=True, clocks=True)
    cluster.start()          # anything may be mounted on cluster.dir/node<i>/data before this
    one, two, three = cluster.nodes
    cut = cluster.network.partition([one], [two, three, cluster.etcd])
    assert cut.heal() > 0    # the packets that it dropped
    one.clock.jump_wall(-3600)
    cluster.etcd.restore(cluster.etcd.back_up())
    cluster.destroy()
"""

import re
import signal
import tomllib

from .clock import Clock
from .cluster import CANDOR, PASSWORD, Cluster, Node, address, candor
from .etcd import Etcd
from .network import Network
from .system import in_parallel, is_running, wait_until

USERS_ADDED_AT_ONCE = 6
# Most options are those of `candor dev`, with its defaults. `clocks` gives each node a `Clock`.
DEFAULTS = {
    "nodes": 3,
    "databases": 6,
    "users": 60,
    "password": PASSWORD,
    "cache_mib": 256,
    "log_mib": 64,
    "faulty_disks": False,
    "clocks": False,
    "etcd_members": 1,
    # Neighbouring nodes share one. Member i of etcd is in site i, which may have no nodes.
    "sites": 0,
    "init_options": (),
    "etcd_options": (),
}


class NetworkCluster(Cluster):
    def __init__(self, folder, **options):
        assert options.keys() <= DEFAULTS.keys(), f"unknown options among {sorted(options)}"
        self.folder = folder
        self.dir = folder / "cluster"
        self.options = {**DEFAULTS, **options}
        self.network = Network()
        hosts = [self.network.add_host() for _ in range(self.options["nodes"])]
        homes = [self.network.add_host() for _ in range(self.options["etcd_members"])]
        self.etcd_members = [
            Etcd(folder, home, [other for other in homes if other is not home]) for home in homes
        ]
        self.etcd = self.etcd_members[0]
        urls = ",".join(member.url for member in self.etcd_members)
        sites = [f"site{index * self.options['sites'] // len(hosts) + 1}" for index in range(len(hosts))]
        for number, member in enumerate(self.etcd_members, start=1):
            member.site = f"site{number}"
        places = [host.address for host in hosts]
        if self.options["sites"]:
            places = [f"{place}@{site}" for place, site in zip(places, sites, strict=True)]
            places += ["--etcd-sites", ",".join(member.site for member in self.etcd_members)]
        result = candor(
            *("init", "--allow-unconfirmed-reads", *self.options["init_options"]),
            *places,
            *("--etcd", urls, "--databases", self.options["databases"], "--out", self.dir),
            # The nodes speak TLS to each other. The tests' own clients do not.
            *("--allow-cleartext-passwords", "--allow-cleartext-admin", "--allow-cleartext-etcd"),
            *("--lmtp-networks", "0.0.0.0/0"),
        )
        assert result.returncode == 0, result.stderr
        self.nodes = [self.new_node(id, host) for id, host in enumerate(hosts, start=1)]
        for node, site in zip(self.nodes, sites, strict=True):
            node.site = site
        self.has_users = False

    def new_node(self, id, host):
        config, data = self.dir / f"node{id}.toml", self.dir / f"node{id}/data"
        data.mkdir(parents=True, exist_ok=True)
        settings = {"data_dir": f'"{data}"'}
        for name in ("cache_mib", "log_mib", "faulty_disks"):
            settings[name] = str(self.options[name]).lower()
        text = config.read_text()
        for name, value in settings.items():
            text, found = re.subn(rf"(?m)^{name} = .*$", f"{name} = {value}", text)
            assert found == 1, f"{config} has no {name}"
        config.write_text(text)

        written = tomllib.loads(text)
        clock = Clock(data.parent) if self.options["clocks"] else None
        prefix = host.namespace.prefix + (clock.prefix if clock else [])
        entry = {"id": id, "pid": None, "data_dir": str(data), "config": str(config)}
        entry |= written["listen"] | {"command": prefix + [CANDOR, "node", "--config", str(config)]}
        node = Node(entry, self.folder, written["cluster"]["admin_token"])
        node.host, node.clock, node.log, node.up = host, clock, self.folder / f"node{id}.log", False
        return node

    def start(self):
        for member in self.etcd_members:
            if not member.process or member.process.poll() is not None:
                member.launch(*self.options["etcd_options"])
        wait_until(lambda: all(member.answers() for member in self.etcd_members), "etcd to start")
        for node in self.nodes:
            node.start()
        self.wait_healthy()
        if not self.has_users:
            in_parallel(self.add_users, range(USERS_ADDED_AT_ONCE))
            self.has_users = True

    def add_users(self, first):
        for number in range(first, self.options["users"], USERS_ADDED_AT_ONCE):
            password = self.options["password"]
            result = self.command("user add", address(number), "--password", password)
            assert result.returncode == 0, result.stderr

    def stop(self, number=signal.SIGTERM):
        running = [node for node in self.nodes if is_running(node.pid)]
        for node in running:
            node.signal(number)
        for node in running:
            node.await_death()

    def destroy(self):
        try:
            self.stop(signal.SIGKILL)
        finally:
            for member in self.etcd_members:
                member.kill()
            self.network.close()

    def command(self, verb, *arguments, **options):
        node = self.living()
        cluster = ("--admin", node.entry["admin"], "--token", node.token)
        cluster += ("--ca", self.dir / "ca.pem")
        return candor(*verb.split(), *cluster, *arguments, **options)

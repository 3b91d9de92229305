"""Hosts in network namespaces of their own, and faults on the paths between them.

    node 1 --+
    node 2 --+-- router, where the test and its clients run
    etcd   --+

Faults act on what the router forwards. So a sender learns nothing of a dropped packet, and clients
reach every host at all times. The router is a private namespace too: the machine's own routes and
firewall are never touched, and no packet can leave it.
"""

import itertools
import json
import re
from dataclasses import dataclass
from pathlib import Path

from .namespace import Namespace, gain_privileges
from .system import wait_until

# What happens to the packets on a path.
SILENCE = "drop"
RESET = "meta l4proto tcp reject with tcp reset"
# A firewall: connections that the source opens hang, and those opened to it work both ways.
NO_CALLS = "tcp dport < 32768 drop"
# A path with too small an MTU. Heartbeats and handshakes pass, and mail does not.
NO_LARGE_PACKETS = "meta length > 1000 drop"


def lose(percent):
    return f"numgen random mod 100 < {percent} drop"


@dataclass(eq=False)
class Host:
    address: str
    # The router's end of its cable.
    cable: str
    namespace: Namespace


class Fault:
    """In force from its creation until `heal`. Faults may overlap, and heal in any order."""

    def __init__(self, network):
        self.network = network
        self.final_count = None
        network.faults.append(self)

    def packets(self):
        """How many packets it has harmed."""
        return self.count() if self.final_count is None else self.final_count

    def wait_for_effect(self):
        wait_until(self.packets, "the fault to harm a packet", pause=0.1)
        return self

    def heal(self):
        """Returns how many packets it harmed."""
        if self.final_count is None:
            self.final_count = self.count()
            self.remove()
            self.network.faults.remove(self)
        return self.final_count


class Cut(Fault):
    def __init__(self, network, paths, how):
        self.table = f"ip cut{next(network.serial_numbers)}"
        pairs = ", ".join(f"{source.address} . {target.address}" for source, target in paths)
        rule = f"ip saddr . ip daddr {{ {pairs} }} " + re.sub(r"drop|reject.*", "", how)
        verdict = re.search(r"drop|reject.*", how).group()
        # All cuts count before any drops, so that one cannot hide the effect of another.
        network.router.run(
            "nft -f -",
            f"""table {self.table} {{
                counter harmed {{}}
                chain counting {{
                    type filter hook forward priority 0
                    {rule} counter name harmed
                }}
                chain harming {{
                    type filter hook forward priority 1
                    {rule} {verdict}
                }}
            }}
            """,
        )
        super().__init__(network)

    def count(self):
        listing = self.network.router.run(f"nft --json list counter {self.table} harmed")
        return json.loads(listing)["nftables"][-1]["counter"]["packets"]

    def remove(self):
        self.network.router.run(f"nft delete table {self.table}")


class Bottleneck(Fault):
    def __init__(self, network, sources, target, kilobits_per_second):
        self.device = f"dev {target.cable}"
        script = [
            f"qdisc add {self.device} root handle 1: htb",
            f"class add {self.device} parent 1: classid 1:1 htb rate {kilobits_per_second}kbit",
        ] + [
            f"filter add {self.device} parent 1: u32 match ip src {source.address} flowid 1:1"
            for source in sources
        ]
        network.router.run("tc -batch -", "\n".join(script) + "\n")
        super().__init__(network)

    def count(self):
        statistics = self.network.router.run(f"tc -s class show {self.device}")
        return int(re.search(r"overlimits (\d+)", statistics).group(1))

    def remove(self):
        self.network.router.run(f"tc qdisc delete {self.device} root")


class Network:
    """Moves the calling thread to the router until `close`. Start the clients' threads later.

    Faults take nodes and etcd: anything with a `host`.
    """

    def __init__(self):
        gain_privileges()
        self.outside = Namespace()
        self.router = Namespace.new()
        self.router.enter()
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        self.router.run("ip link set lo up")
        self.hosts = []
        self.faults = []
        self.serial_numbers = itertools.count()

    def add_host(self):
        number = len(self.hosts) + 1
        host = Host(f"10.77.{number}.2", f"host{number}", Namespace.new())
        gateway = f"10.77.{number}.1"
        self.router.run(
            "ip -batch -",
            f"link add {host.cable} type veth peer name eth0 netns {host.namespace.path}\n"
            f"address add {gateway}/24 dev {host.cable}\n"
            f"link set {host.cable} up\n",
        )
        host.namespace.run(
            "ip -batch -",
            f"address add {host.address}/24 dev eth0\n"
            "link set lo up\n"
            "link set eth0 up\n"
            f"route add default via {gateway}\n",
        )
        self.hosts.append(host)
        return host

    def cut_paths(self, paths, how=SILENCE):
        """Harms the packets of each (source, target), in that direction only."""
        return Cut(self, [(source.host, target.host) for source, target in paths], how)

    def cut_one_way(self, sources, targets, how=SILENCE):
        return self.cut_paths(itertools.product(sources, targets), how)

    def partition(self, *sides, how=SILENCE):
        """Parts the sides from each other. Whoever is on no side still reaches them all."""
        pairs = itertools.permutations(sides, 2)
        return self.cut_paths([path for pair in pairs for path in itertools.product(*pair)], how)

    def slow(self, sources, target, kilobits_per_second):
        """Makes packets queue on their way to the target, which takes one such fault at a time."""
        hosts = [source.host for source in sources]
        return Bottleneck(self, hosts, target.host, kilobits_per_second)

    def heal(self):
        """Ends every fault, and returns how many packets each had harmed."""
        return [fault.heal() for fault in list(self.faults)]

    def close(self):
        self.outside.enter()
        for namespace in (self.outside, self.router, *(host.namespace for host in self.hosts)):
            namespace.close()

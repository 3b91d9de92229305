"""What a node relies on goes wrong: name servers, the reader of its log, the room in etcd."""

import fcntl
import json
import os
import re
import signal
import subprocess
import threading
import time
import tomllib
from pathlib import Path
from unittest import mock

from harness import mail, names
from harness.case import ClusterCase
from harness.cluster import CANDOR, PASSWORD, Cluster, Node, address, candor
from harness.etcd import Etcd, decoded
from harness.namespace import Namespace, gain_privileges
from harness.system import connect, wait_until


def metric(node, name):
    found = re.search(rf"(?m)^candor_{name} (\S+)$", node.http("GET", "/metrics")[1].decode())
    return found and float(found[1])


def deliver_everywhere(node, users):
    lmtp = node.lmtp(timeout=20)
    for user in users.values():
        lmtp.deliver(user, mail.message("hello"))


def full_pipe():
    reader, writer = os.pipe()
    os.write(writer, b"\n" * fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ))
    return reader, writer


class DeadNameServer(ClusterCase):
    """The first of two is down, so each look-up succeeds, but only after 5 s."""

    def setUp(self):
        super().setUp()
        gain_privileges()
        namespace = Namespace.new()
        namespace.enter()
        namespace.run("ip link set lo up")
        self.servers = [names.NameServer(f"127.0.0.{last}") for last in (53, 54)]
        self.prefix = names.prefix(self.folder, self.servers)
        self.etcd = Etcd(self.folder)
        self.addCleanup(self.etcd.kill)
        self.etcd.start()

        self.cluster = Cluster(self.folder, users=24)
        result = candor(
            *("init", "--allow-unconfirmed-reads"),
            *(f"mail{id}.example.test:{11000 + 10 * id}" for id in (1, 2, 3)),
            *("--etcd", self.etcd.url.replace("127.0.0.1", "etcd.example.test")),
            *("--databases", 3, "--data-dir", self.cluster.dir / "data", "--out", self.cluster.dir),
            *("--allow-cleartext-passwords", "--allow-cleartext-admin", "--allow-cleartext-etcd"),
        )
        self.assertEqual(result.returncode, 0, result.stderr)
        self.cluster.nodes = [self.new_node(id) for id in (1, 2, 3)]
        self.addCleanup(self.cluster.destroy)

    def new_node(self, id):
        config = self.cluster.dir / f"node{id}.toml"
        written = tomllib.loads(config.read_text())
        entry = {name: at.replace("0.0.0.0", "127.0.0.1") for name, at in written["listen"].items()}
        entry |= {"id": id, "pid": None, "data_dir": written["data_dir"], "config": config}
        entry["command"] = self.prefix + [CANDOR, "node", "--config", config]
        return Node(entry, self.folder, written["cluster"]["admin_token"])

    def test_a_cluster_starts_and_fails_over_and_its_lookups_do_not_pile_up(self):
        self.servers[0].alive = False
        first, second, third = self.cluster.nodes
        for node in self.cluster.nodes:
            node.start()
        self.cluster.wait_healthy()
        users = {"addresses": list(map(address, range(24))), "password": PASSWORD}
        first.admin("PUT", "/v1/test-users", users)
        users = self.cluster.one_user_per_database()

        # The addresses are known by now, so a new connection waits for no look-up.
        self.etcd.kill()
        self.etcd.start()
        third.kill()
        began = time.monotonic()
        deliver_everywhere(first, users)
        self.assertLess(time.monotonic() - began, 4)

        # Node 1 dials node 3 twice a second. It has three names to look up.
        counts = []
        while time.monotonic() < began + 6:
            counts.append(thread_names(first).count("name-lookup"))
            time.sleep(0.1)
        self.assertIn(max(counts), (1, 2, 3))

        third.start()
        self.cluster.wait_healthy()
        deliver_everywhere(third, users)
        command = self.prefix + [CANDOR, "status", "--config", second.entry["config"]]
        status = subprocess.run(command, capture_output=True, text=True, timeout=60)
        self.assertEqual(status.returncode, 0, status.stderr)


def thread_names(node):
    found = []
    for thread in Path(f"/proc/{node.pid}/task").iterdir():
        try:
            found.append((thread / "comm").read_text().strip())
        except OSError:
            pass
    return found


class StalledReader(ClusterCase):
    def restart_behind_a_full_pipe(self, node, log_filter="info"):
        node.kill()
        reader, writer = full_pipe()
        environment = {**os.environ, "CANDOR_LOG": log_filter}
        node.process = subprocess.Popen(
            node.entry["command"], stdout=writer, stderr=writer, env=environment
        )
        node.pid, node.up = node.process.pid, True
        os.close(writer)
        wait_until(lambda: listens(node), f"node {node.id} to listen", 20)
        return reader

    def test_a_node_serves_and_stops_although_nobody_reads_its_log(self):
        stalled, other, third = self.start().nodes
        users = self.cluster.one_user_per_database()
        self.restart_behind_a_full_pipe(stalled)
        self.cluster.wait_healthy()
        self.cluster.switch_over(0, stalled)
        third.kill()
        for node in (stalled, other):
            deliver_everywhere(node, users)
        stalled.signal(signal.SIGTERM)
        self.assertEqual(stalled.process.wait(5), 0)

    def test_dropped_lines_are_counted_and_reported_once_the_reader_is_back(self):
        self.uses_etcd = True
        node = self.start().nodes[0]
        # At this level each request to etcd logs hundreds of lines.
        reader = self.restart_behind_a_full_pipe(node, "trace")
        wait_until(lambda: metric(node, "log_lines_dropped_total"), "lines to be dropped")
        deliver_everywhere(node, self.cluster.one_user_per_database())

        lines = []
        threading.Thread(target=lambda: lines.extend(open(reader, "rb")), daemon=True).start()

        def all_reported():
            gaps = (re.match(rb"candor: (\d+) lines were dropped", line) for line in list(lines))
            reported = sum(int(gap[1]) for gap in gaps if gap)
            return reported == metric(node, "log_lines_dropped_total")

        wait_until(all_reported, "the report of dropped lines", pause=0.2)

    def test_a_node_that_cannot_start_exits_although_nobody_reads_why(self):
        _, writer = full_pipe()
        command = [CANDOR, "node", "--config", self.folder / "missing.toml"]
        self.assertEqual(subprocess.run(command, stderr=writer, timeout=10).returncode, 1)

    def test_dev_goes_on_coordinating_although_nobody_reads_its_output(self):
        cluster = self.start()
        users = cluster.one_user_per_database()
        cluster.stop()
        _, writer = full_pipe()
        manifest = cluster.dir / "cluster.json"
        manifest.unlink()
        cluster.process = subprocess.Popen(cluster.process.args, stdout=writer, stderr=writer)
        self.addCleanup(cluster.process.kill)
        wait_until(manifest.exists, "the nodes to be started")
        for node, entry in zip(cluster.nodes, json.loads(manifest.read_text())["nodes"]):
            node.pid = entry["pid"]
            wait_until(node.answers, f"node {node.id}")
        cluster.wait_healthy()
        # By then it has tried to say `ready`.
        time.sleep(3)
        cluster.nodes[0].kill()
        deliver_everywhere(cluster.nodes[1], users)


def listens(node):
    try:
        connect(node.entry["admin"], 1).close()
        return True
    except OSError:
        return False


class FullEtcd(ClusterCase):
    uses_etcd = True

    # A busy disk would hold up the last notes.
    @mock.patch.dict(os.environ, ETCD_UNSAFE_NO_FSYNC="true")
    def test_an_idle_cluster_says_what_is_wrong_and_what_to_do(self):
        nodes = self.start().nodes
        # Each node notes its last commits within 3 s. Only etcd's raft index may be stored after that.
        noted, at_rest, later = (self.etcd_writes_after(seconds) for seconds in (4, 2, 4))
        self.assertEqual(at_rest["others"], noted["others"], "an idle cluster fills etcd")
        self.assertEqual(later, at_rest, "an idle cluster fills etcd")

        self.etcd.fill_up()
        for node in nodes:
            wait_until(lambda: node.status().get("coordinator_problem"), "the problem", 20)
        for _ in range(20):
            self.assertTrue(nodes[0].status()["coordinator_reachable"])
            self.assertEqual(metric(nodes[0], "coordinator_read_only"), 1)
            time.sleep(0.2)
        printed = self.cluster.command("status").stdout
        self.assertIn("Coordinator: READ-ONLY", printed)
        for text in (printed, *(node.logged() for node in nodes)):
            self.assertEqual(len(re.findall("out of space.*alarm disarm", text)), 1, text)

        self.etcd.make_room()
        wait_until(lambda: "Coordinator: up" in self.cluster.command("status").stdout, "recovery", 20)

    def etcd_writes_after(self, seconds):
        time.sleep(seconds)
        found = json.loads(self.etcd.ask("get", "--prefix", "", "--write-out=json"))
        index = sum(it["version"] for it in found["kvs"] if decoded(it["key"]).endswith("/generation"))
        return {"raft index": index, "others": found["header"]["revision"] - index}

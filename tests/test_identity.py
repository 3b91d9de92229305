"""A name is not unique (I11): configs run twice, clusters are cloned, and disks are not mounted."""

import copy
import json
import re
import shutil
import subprocess
import time
from pathlib import Path

from harness import mail
from harness.case import ClusterCase, FaultCase
from harness.cluster import CANDOR, Node, address, candor
from harness.history import Change, Read
from harness.network_case import NetworkCase
from harness.system import claim_ports, is_running, wait_until

LISTENERS = ("imap", "lmtp", "admin", "peer")
# Longer than a candidate gives the third copy to answer.
WAITING_SECONDS = 4


def refusal(node):
    """Runs the node's command, which must fail, and returns what it said."""
    result = subprocess.run(node.entry["command"], capture_output=True, text=True, timeout=15)
    assert result.returncode == 1, result.stderr
    return result.stderr


def twin_of(node, name, changes, prefix=()):
    """The node's config with another data folder and the given changes. It is not started."""
    original = Path(node.entry["config"])
    config, data = original.with_name(f"{name}.toml"), node.data.parents[1] / f"node-{name}/data"
    data.parent.mkdir()
    text = re.sub(r"(?m)^data_dir = .*", f'data_dir = "{data}"', original.read_text())
    config.write_text(changes(text))
    config.chmod(0o600)
    command = [*prefix, CANDOR, "node", "--config", str(config)]
    entry = node.entry | {"config": str(config), "data_dir": str(data), "command": command}
    twin = Node(entry, data.parent, node.token)
    twin.up = False
    return twin


def stop(node):
    if node.process and node.process.poll() is None:
        node.kill()


class Twins(NetworkCase):
    """Node 1 dials the others, so its twin needs no change to their configs."""

    options = {"databases": 3, "users": 18}

    def twin_on_new_host(self, listens_on):
        first, host = self.nodes[0], self.network.add_host()

        def listen(text):
            own, shared = text.split("[tls]")
            return own.replace(first.host.address, listens_on) + "[tls]" + shared

        twin = twin_of(first, "twin", listen, host.namespace.prefix)
        twin.host = host
        for name in LISTENERS:
            twin.entry[name] = twin.entry[name].replace(first.host.address, host.address)
        self.addCleanup(stop, twin)
        return first, twin

    def registered_pid(self):
        records = self.etcd.contents().items()
        record = next(json.loads(value) for key, value in records if key.endswith("/nodes/1"))
        return (record["node"]["process"] or {}).get("pid")

    def move(self, twin):
        token, admin = twin.token, self.nodes[1].entry["admin"]
        target = ("--admin", admin, "--token", token, "--ca", self.cluster.dir / "ca.pem")
        result = candor("node", "moved", twin.id, "--to", twin.entry["peer"], *target)
        self.assertEqual(result.returncode, 0, result.stderr)

    def put_in_place(self, first, twin):
        """Starts the twin as the cluster's node 1, and returns what was node 1."""
        old = copy.copy(first)
        self.addCleanup(stop, old)
        twin.start()
        vars(first).update(vars(twin))
        # Its certificate names the old address, so commands go to another node.
        self.cluster.living = lambda: self.nodes[1]
        return old

    def test_another_host_is_refused_until_the_node_has_moved_and_then_the_first_is(self):
        first, twin = self.twin_on_new_host("0.0.0.0")
        epochs = self.epochs()
        self.assertIn(f"registered at {first.entry['peer']}", refusal(twin))
        self.assertEqual(self.epochs(), epochs)
        self.load.excuse(first)
        self.do(first.kill)
        self.assertIn(f"candor node moved 1 --to {twin.entry['peer']}", refusal(twin))
        self.move(twin)
        self.assertIn(f"registered at {twin.entry['peer']}", refusal(first))
        old = self.put_in_place(first, twin)
        self.cluster.wait_healthy()
        self.assertIn(f"registered at {first.entry['peer']}", refusal(old))
        self.finish(served_by=first)

    def test_peers_shut_out_a_replaced_process_that_cannot_reach_etcd(self):
        first, twin = self.twin_on_new_host("0.0.0.0")
        self.gather_on(first)
        self.load.excuse(*self.nodes)
        cut = self.cut([first], [self.etcd])
        self.move(twin)
        old = self.put_in_place(first, twin)
        linked = lambda: [node["id"] for node in old.status()["nodes"] if node["up"]]
        for _ in ("as it ran", "after its restart"):
            wait_until(lambda: linked() == [1], "the old process to lose its links")
            self.assert_served(self.nodes[1:])
            self.cluster.wait_healthy()
            epochs = self.epochs()
            self.assert_keeps_serving(self.nodes[1:])
            self.assertEqual((linked(), self.epochs()), ([1], epochs))
            old.kill()
            old.start()
        self.do(cut.heal)
        wait_until(lambda: old.process.poll() == 1, "the old process to give up")
        self.finish(served_by=first)

    def test_twin_with_the_same_address_gets_in_only_when_the_first_is_dead(self):
        first, twin = self.twin_on_new_host(self.nodes[0].host.address)
        twin.host.namespace.run(f"ip address add {first.host.address}/32 dev lo")
        epochs = self.epochs()
        self.assertIn("already running", refusal(twin))
        self.assertEqual(self.epochs(), epochs)
        self.load.excuse(*self.nodes)
        self.do(first.kill)
        process = subprocess.Popen(twin.entry["command"], stderr=subprocess.DEVNULL)
        self.addCleanup(process.kill)
        wait_until(lambda: self.registered_pid() == process.pid, "the twin to be admitted", 10)
        process.kill()
        self.do(first.start)
        self.finish(served_by=first)


class Unmounted(FaultCase):
    uses_etcd = True

    def crash(self):
        self.load.excuse(*self.cluster.nodes)
        for node in self.cluster.nodes:
            node.signal(9)
        for node in self.cluster.nodes:
            node.await_death()

    def start_all(self):
        for node in self.cluster.nodes:
            node.start()

    def flip(self, node):
        """Exchanges the data folder with the node's other one, which is empty at first."""
        other, between = self.folder / f"old-disk/{node.id}", self.folder / "old-disk/between"
        other.mkdir(parents=True, exist_ok=True)
        node.data.rename(between)
        other.rename(node.data)
        between.rename(other)

    def boot_two_without_their_disks(self, meanwhile=lambda: None):
        late = self.cluster.nodes[1:]
        self.crash()
        meanwhile()
        for node in late:
            self.flip(node)
        states = lambda: {database["state"] for database in self.cluster.databases().values()}
        for _ in ("empty", "with the files of the first boot"):
            since = time.monotonic()
            self.start_all()
            wait_until(lambda: states() == {"waiting"}, self.cluster.summary, 10)
            time.sleep(WAITING_SECONDS)
            self.assertEqual(states(), {"waiting"})
            self.assertEqual(self.load.acknowledged(since, (Change, Read)), [])
            self.assertIn("are the disks mounted?", self.cluster.command("status").stdout)
            self.crash()
        for node in late:
            node.await_logged("WARN.*data folder .* is empty.*mounted", is_restarted=True)
            self.flip(node)
        self.start_all()
        self.check_history(served_by=late[0])

    def test_two_empty_folders_wait_until_the_disks_are_mounted(self):
        self.boot_two_without_their_disks()

    def test_the_same_with_etcd_wiped(self):
        self.boot_two_without_their_disks(self.etcd.wipe)

    def test_one_node_flips_between_two_folders_as_all_crash(self):
        node = self.cluster.nodes[0]
        for _ in range(3):
            self.crash()
            self.flip(node)
            self.start_all()
            self.recover()
            self.make_active(node, self.load.users)
            self.run_load(0.5)
        self.assertEqual(len(node.await_logged("is not the one that node 1 last ran on", 3, is_restarted=True)), 3)
        self.check_history(served_by=node)

    def test_swapped_folders_are_refused_and_serve_once_swapped_back(self):
        one, two, _ = self.cluster.nodes
        self.crash()

        def swap():
            one.data.rename(self.folder / "between")
            two.data.rename(one.data)
            (self.folder / "between").rename(two.data)

        swap()
        self.assertIn("another node (node 2)", refusal(one))
        self.assertIn("another node (node 1)", refusal(two))
        swap()
        self.start_all()
        self.check_history(served_by=one)


class WholeCluster(ClusterCase):
    uses_etcd = True

    def setUp(self):
        super().setUp()
        self.start(databases=3, users=12).wait_healthy()
        self.nodes, self.users = self.cluster.nodes, [address(number) for number in range(12)]
        for user in self.users:
            self.nodes[0].lmtp().deliver(user, mail.message(user))

    def assert_has_the_mail(self, node):
        for user in self.users:
            self.assertEqual(mail.without_trace(node.imap(user).bodies()[1]), mail.message(user))
            node.lmtp().deliver(user, mail.message("more"))

    def set_count(self, databases):
        for config in (Path(node.entry["config"]) for node in self.nodes):
            text = re.sub(r"(?m)^databases = .*", f"databases = {databases}", config.read_text())
            config.write_text(text)

    def test_changed_database_count_is_refused_with_a_fresh_etcd_and_leaves_no_trace(self):
        for node in self.nodes:
            node.kill()
        self.etcd.wipe()
        # It cannot know better. With this count it even places database 1 differently.
        self.set_count(2)
        blank, *others = self.nodes
        blank.replace_disk()
        blank.start()
        wait_until(lambda: any("/databases/1" in key for key in self.etcd.contents()), "a record")
        for node in others:
            self.assertRegex(refusal(node), "layout of 3 databases.*config has 2 databases")
        self.set_count(3)
        for node in others:
            node.start()
        wait_until(lambda: blank.process.poll() == 1, "the node with the wrong count to give up")
        blank.start()
        self.cluster.wait_healthy()
        self.assert_has_the_mail(blank)

    def clone(self):
        old_ports = [node.entry[name] for node in self.nodes for name in LISTENERS]
        ports = {old: f"127.0.0.1:{new}" for new, old in enumerate(old_ports, start=claim_ports())}
        renumber = lambda text: re.sub(r"127.0.0.1:\d+", lambda it: ports.get(it[0], it[0]), text)
        clones = [twin_of(node, f"clone{node.id}", renumber) for node in self.nodes]
        for node, clone in zip(self.nodes, clones):
            node.pause()
            node.copy_disk(clone.data)
            node.resume()
            clone.entry |= {name: ports[node.entry[name]] for name in LISTENERS}
            self.addCleanup(stop, clone)
        self.cluster.wait_healthy()
        return clones

    def test_clone_is_refused_by_the_same_etcd_even_while_production_is_down(self):
        clones = self.clone()
        for node, clone in zip(self.nodes, clones):
            self.assertIn(f"registered at {node.entry['peer']}", refusal(clone))
        self.assertTrue(all(is_running(node.pid) for node in self.nodes))
        self.assert_has_the_mail(self.nodes[0])
        for node in self.nodes:
            node.kill()
        records = self.etcd.contents()
        for clone in clones:
            self.assertIn("coordinator of its own", refusal(clone))
        self.assertEqual(self.etcd.contents(), records)
        for node in self.nodes:
            node.start()
        self.cluster.wait_healthy()
        self.assert_has_the_mail(self.nodes[1])

    def test_all_nodes_move_while_none_is_up_to_take_the_command(self):
        clones = self.clone()
        for node in self.nodes:
            node.kill()
        for node, clone in zip(self.nodes, clones):
            shutil.rmtree(clone.data)
            node.copy_disk(clone.data)
            where = ("--to", clone.entry["peer"], "--config", clone.entry["config"])
            result = candor("node", "moved", clone.id, *where)
            self.assertEqual(result.returncode, 0, result.stderr)
        self.cluster.nodes = clones
        for clone in clones:
            clone.start()
        self.cluster.wait_healthy()
        self.assert_has_the_mail(clones[0])

"""Nodes are added to a running cluster, and removed from it."""

import json
import subprocess
import time
import tomllib
from functools import partial
from pathlib import Path

from harness import mail
from harness.case import ClusterCase, FaultCase
from harness.cluster import CANDOR, Node, address, candor
from harness.etcd import Etcd
from harness.events import history
from harness.fleet import Fleet
from harness.imap import Imap
from harness.lmtp import Lmtp
from harness.load import Load
from harness.system import claim_ports, is_running, wait_until
from test_clones import linked
from test_moves import Moves

# For a node that is dead, or was never started.
UNSEARCHED = "--abandon-unsearched-disks"


class Replacement(Fleet, FaultCase):
    uses_etcd = True

    def prepare(self):
        self.start(databases=3, racks=3, cache_mib=8).wait_healthy()
        return Load(self.cluster)

    def add(self, rack, id=4):
        port = claim_ports()
        self.assertIn(f"Node {id} is in", self.succeed("node add", f"127.0.0.1:{port}={rack}"))
        folder = self.cluster.dir / f"node{id}"
        entry = {"id": id, "pid": 0, "data_dir": folder / "data"}
        entry["command"] = [CANDOR, "node", "--config", folder / "config.toml"]
        for offset, name in enumerate(("imap", "lmtp", "admin", "peer")):
            entry[name] = f"127.0.0.1:{port + offset}"
        node = Node(entry, self.folder, self.cluster.living().token)
        node.start()
        self.addCleanup(node.process.wait)
        self.addCleanup(lambda: node.process.kill())
        return node

    def node_ids(self, node):
        return [it["id"] for it in node.status()["nodes"] if it["up"]]

    def test_the_others_learn_that_an_added_nodes_config_has_another_rack(self):
        new, config = self.add("rack3"), self.cluster.dir / "node4/config.toml"

        def rack_of_new():
            return {it["id"]: it["rack"] for it in self.cluster.nodes[0].admin("GET", "/v1/fleet")["nodes"]}[4]

        for old, rack in (("rack3", "rack2"), ("rack2", "rack3")):
            new.kill()
            config.write_text(f'rack = "{rack}"'.join(config.read_text().rsplit(f'rack = "{old}"', 1)))
            new.start()
            wait_until(lambda rack=rack: rack_of_new() == rack, "the new rack")

    def test_a_dead_server_is_replaced_under_load_and_a_wiped_coordinator_forgets_neither(self):
        first, second, dead = self.cluster.nodes
        self.strike(dead, dead.kill)
        self.assert_refused("only 2 would be left", "POST", "/v1/nodes/3/drain")
        self.assert_refused("needs 3 nodes", "DELETE", "/v1/nodes/3")
        request = {"peer": second.entry["peer"], "admin": "a:1", "rack": "r"}
        self.assert_refused("node 2 has the address", "POST", "/v1/nodes", request)
        self.assert_refused("needs one too", "POST", "/v1/nodes", {"peer": "a:2", "admin": "a:1"})
        self.assert_refused("host:port", "POST", "/v1/nodes", {"peer": "a", "admin": "a:1"}, 400)

        new = self.add("rack3")
        wait_until(lambda: self.node_ids(first) == [1, 2, 4], "a link to the new node")
        self.assert_refused("drain it first", "DELETE", "/v1/nodes/3")
        self.succeed("node drain", 3, "--wait")
        self.succeed("node remove", 3, UNSEARCHED)
        self.assertEqual(list(self.racks()), [1, 2, 4])
        self.recover_without(dead)

        # Both other nodes restart with configs that know nothing of this, and so does etcd.
        self.load.excuse(first, second)
        wait_until(lambda: '"removed":[3]' in (second.data / "members").read_text(), "the file")
        for node in (first, second, new):
            node.kill()
        self.etcd.wipe()
        for node in (first, second, new):
            node.start()
        self.recover_without(dead)
        self.assertEqual(self.node_ids(second), [1, 2, 4])

        ghost = subprocess.run(dead.entry["command"], capture_output=True, text=True, timeout=20)
        self.assertIn("has been removed", ghost.stderr)
        # The dead node's clients go on at the new one, whose copies then serve all the mail.
        dead.entry, dead.pid, dead.up = new.entry, new.pid, True
        self.make_active(new, self.load.users)
        self.check_history()


class RestoredCoordinator(ClusterCase):
    uses_etcd = True

    def add(self, node):
        """Returns the new node's number. The same request again adds no second node."""
        port = claim_ports()
        request = {"peer": f"127.0.0.1:{port}", "admin": f"127.0.0.1:{port + 1}"}

        def ask():
            code, body = node.http("POST", "/v1/nodes", f"Bearer {node.token}", request)
            return code == 200 and json.loads(body)["id"]

        return wait_until(ask, "a number", pause=0.5)

    def setUp(self):
        super().setUp()
        self.start(databases=1, users=1).wait_healthy()
        first, second, self.away = self.cluster.nodes
        self.away.kill()
        backup = self.etcd.back_up()
        self.assertEqual(self.add(first), 4)
        first.kill()
        second.kill()
        self.etcd.restore(backup)
        self.away.start()

    def test_an_added_node_gets_no_used_number(self):
        self.assertNotEqual(self.add(self.away), 4)


class ForgottenNumber(ClusterCase):
    uses_etcd = True
    add = RestoredCoordinator.add

    def forget_a_number(self, back_up, restore):
        """Returns the node that knows it, which is down, and one that does not."""
        self.start(databases=1, users=1).wait_healthy()
        informed, *others = self.cluster.nodes
        for node in others:
            node.kill()
        backup = back_up(self.etcd)
        self.used = self.add(informed)
        members = informed.data / "members"
        wait_until(lambda: members.exists() and f'"{self.used}":' in members.read_text(), "the file")
        informed.kill()
        restore(self.etcd, backup)
        for node in others:
            node.start()
        return informed, others[0]

    def test_no_node_number_is_used_again_after_an_unseen_restore(self):
        _, asked = self.forget_a_number(Etcd.copy_files, partial(Etcd.put_files_back, is_hidden=True))
        self.assertNotIn(self.add(asked), (4, self.used))

    def test_a_node_without_etcd_is_asked_for_its_highest_number(self):
        informed, asked = self.forget_a_number(Etcd.back_up, Etcd.restore)
        config, nowhere = Path(informed.entry["config"]), f"http://127.0.0.1:{claim_ports()}"
        config.write_text(config.read_text().replace(self.etcd.url, nowhere))
        informed.start()
        wait_until(lambda: linked(asked) == [1, 2, 3], "every node to answer")
        self.assertGreater(self.add(asked), self.used)


class WipedCoordinator(Moves, ClusterCase):
    uses_etcd = True
    add = RestoredCoordinator.add

    def test_a_number_that_only_a_silent_node_knows_is_not_used_again(self):
        self.start(nodes=4, databases=1, users=1).wait_healthy()
        (spare,) = self.strangers()
        holders = self.cluster.others(spare)
        for node in holders:
            node.kill()
        used = self.add(spare)
        spare.kill()
        self.etcd.wipe()
        for node in holders:
            node.start()
        self.cluster.wait_healthy()
        self.assertNotEqual(self.add(self.active()), used)


class ForgottenOrders(Fleet, Moves, ClusterCase):
    uses_etcd = True

    def test_a_drain_is_shown_before_the_nodes_have_put_it_back_into_etcd(self):
        self.start(nodes=4, databases=1, users=1).wait_healthy()
        (leaving,), asked = self.strangers(), self.active()
        [(key, before)] = [it for it in self.etcd.contents().items() if it[0].endswith("/nodes/orders")]
        self.succeed("node drain", leaving.id, "--wait")
        members = asked.data / "members"
        wait_until(lambda: members.exists() and f'"drain_changes":{{"{leaving.id}"' in members.read_text(), "the file")
        for node in self.cluster.nodes:
            node.pause()
        self.etcd.ask("put", key, before)
        self.etcd.fill_up()
        for node in self.cluster.nodes:
            node.resume()

        def fleet():
            code, body = asked.http("GET", "/v1/fleet", f"Bearer {asked.token}")
            return code == 200 and json.loads(body)

        nodes = wait_until(fleet, "an answer")["nodes"]
        self.assertEqual([it["id"] for it in nodes if it["draining"]], [leaving.id])


class MissedRemoval(Fleet, Moves, ClusterCase):
    uses_etcd = True

    def start_both_alone(self):
        """Returns the nodes that know of the removal. They are down, and so is etcd."""
        self.start(nodes=5, databases=1, users=1).wait_healthy()
        self.removed, self.away = self.strangers()
        others = [self.cluster.node(id) for id in self.holders()]
        self.removed.kill()
        self.away.kill()
        self.succeed("node drain", self.removed.id, "--wait")
        unconfirmed = self.cluster.command("node remove", self.removed.id, UNSEARCHED)
        self.assertEqual(unconfirmed.returncode, 1)
        self.assertIn(f"nodes [{self.away.id}] have not saved that", unconfirmed.stderr)
        members, note = others[0].data / "members", f'"removed":[{self.removed.id}]'
        wait_until(lambda: members.exists() and note in members.read_text(), "the file")
        for node in (*others, self.etcd):
            node.kill()
        self.away.start()
        self.removed.start()
        return others

    def test_once_the_removal_is_confirmed_the_node_that_was_away_gives_no_link(self):
        others = self.start_both_alone()
        self.removed.kill()
        for it in (self.etcd, *others):
            it.start()
        wait_until(lambda: self.cluster.command("node remove", self.removed.id).returncode == 0, "its confirmation")
        for it in (self.away, *others, self.etcd):
            it.kill()
        for node in (self.away, self.removed):
            node.start()
        for _ in range(30):
            self.assertNotIn(self.removed.id, linked(self.away))
            self.assertNotIn(self.away.id, linked(self.removed))
            time.sleep(0.1)

    def test_a_node_that_missed_a_removal_tells_the_removed_node_nothing_of_any_account(self):
        self.start(nodes=5, databases=1, users=1).wait_healthy()
        removed, away = self.strangers()
        away.lmtp().deliver(address(0), mail.message("private"))

        def is_told():
            return any(it["node"] == away.id for it in history(removed, address(0))["events"])

        wait_until(is_told, "the delivery in the history")
        self.succeed("node drain", removed.id, "--wait")
        # It goes on as a member that knows the others, and so it asks.
        removed.pause()
        away.kill()
        # News of its removal must not wait for it in a socket, so its watch and its links end first.
        self.etcd.kill()
        self.etcd.start()
        for holder in map(self.cluster.node, self.holders()):
            wait_until(lambda it=holder: removed.id not in linked(it), "its link to end")
        wait_until(
            lambda: f"nodes [{away.id}] have not saved that"
            in self.cluster.command("node remove", removed.id, UNSEARCHED).stderr,
            "the unconfirmed removal",
        )
        for it in (*map(self.cluster.node, self.holders()), self.etcd):
            it.kill()
        away.start()
        removed.resume()
        wait_until(lambda: away.answers() and removed.id in linked(away), "the link that nothing forbids yet")
        self.assertFalse(is_told())

    def test_removed_nodes_that_make_up_its_majority_are_trusted_until_it_hears(self):
        """The limit that the fault model states."""
        self.start(nodes=6, databases=1, users=1).wait_healthy()
        removed, (away, informed), active = self.strangers(), self.passives(), self.active()
        for node in removed:
            node.kill()
            self.succeed("node drain", node.id, "--wait")
        away.kill()
        for node in removed:
            self.assertIn("have not saved that", self.cluster.command("node remove", node.id, UNSEARCHED).stderr)
        for it in (active, informed, self.etcd):
            it.kill()
        for node in (away, *removed):
            node.start()
        token = tomllib.loads(Path(removed[0].entry["config"]).read_text())["cluster"]["admin_token"]
        wait_until(away.answers, "its admin port")
        wait_until(lambda: away.http("GET", "/v1/status", f"Bearer {token}")[0] == 200, "the token to open it")
        informed.start()
        wait_until(lambda: away.http("GET", "/v1/status", f"Bearer {token}")[0] == 401, "word of the removal")

    def test_a_node_that_stays_away_is_given_up_by_removing_it_too(self):
        self.start(nodes=5, databases=1, users=1).wait_healthy()
        first, second = self.strangers()
        for node in (first, second):
            node.kill()
            self.succeed("node drain", node.id, "--wait")
        codes = [self.cluster.command("node remove", it.id, UNSEARCHED).returncode for it in (first, second, first)]
        self.assertEqual(codes, [1, 0, 0])

    def test_a_node_that_missed_a_removal_takes_no_nodes_token_until_a_majority_has_answered(self):
        informed = self.start_both_alone()
        wait_until(self.away.answers, "its admin port")

        def opens(node):
            token = tomllib.loads(Path(node.entry["config"]).read_text())["cluster"]["admin_token"]
            return self.away.http("GET", "/v1/status", f"Bearer {token}")[0] == 200

        wait_until(lambda: self.removed.id in linked(self.away), "the link that nothing forbids yet")
        self.assertEqual([opens(node) for node in (self.away, self.removed, informed[0])], [True, False, False])
        for node in informed[:2]:
            node.start()
        wait_until(lambda: opens(informed[0]), "a member's token")
        self.assertFalse(opens(self.removed))

    def test_a_node_without_etcd_learns_of_a_removal_from_a_peer(self):
        informed = self.start_both_alone()[0]
        wait_until(lambda: self.removed.id in linked(self.away), "the link that nothing forbids yet")
        informed.start()
        listed = lambda: [node["id"] for node in self.away.status()["nodes"]]
        wait_until(lambda: self.removed.id not in listed(), "word of the removal")
        wait_until(lambda: self.away.id not in linked(self.removed), "the link to end")


def await_added(cluster, added):
    """A drain is refused while the node that takes it does not see enough others."""
    for node in cluster.nodes:
        wait_until(lambda node=node: any(it["id"] == added.id and it["up"] for it in node.status()["nodes"]), "it")


class ForgottenRemoval(Fleet, ClusterCase):
    uses_etcd, add = True, Replacement.add

    def test_an_emptied_node_that_knows_only_the_first_three_takes_no_removed_nodes_token(self):
        emptied, informed, removed = self.start(databases=1, users=1).nodes
        added = self.add("rack4")
        await_added(self.cluster, added)
        self.succeed("node drain", removed.id, "--wait")
        self.succeed("node remove", removed.id)
        for it in (emptied, informed, added, self.etcd):
            it.kill()
        emptied.replace_disk()
        emptied.start()
        wait_until(emptied.answers, "its admin port")

        def opens(node):
            token = tomllib.loads(Path(node.entry["config"]).read_text())["cluster"]["admin_token"]
            return emptied.http("GET", "/v1/status", f"Bearer {token}")[0] == 200

        self.assertEqual([opens(emptied), opens(removed)], [True, False])
        informed.start()
        wait_until(lambda: opens(informed), "a member's token")
        self.assertFalse(opens(removed))


class Tokens(Fleet, Moves, ClusterCase):
    uses_etcd = True

    def test_the_doctor_does_not_miss_a_removed_node(self):
        self.start(nodes=4, databases=1, users=1).wait_healthy()
        (removed,), config = self.strangers(), self.active().entry["config"]
        self.succeed("node drain", removed.id, "--wait")
        self.succeed("node remove", removed.id)
        wait_until(lambda: not removed.answers(), "it to stop")
        self.assertIn("all 2 peers take connections", candor("doctor", "--config", config).stdout)

    def test_a_removed_nodes_admin_token_opens_nothing(self):
        self.start(nodes=4, databases=1, users=1).wait_healthy()
        (removed,) = self.strangers()
        others = self.cluster.others(removed)
        self.succeed("node add", f"127.0.0.1:{claim_ports()}")
        texts = {id: (self.cluster.dir / f"node{id}/config.toml").read_text() for id in range(1, 6)}
        tokens = {id: tomllib.loads(text)["cluster"]["admin_token"] for id, text in texts.items()}
        tokens[0] = self.cluster.description["admin_token"]
        for id, text in texts.items():
            self.assertEqual([holder for holder, token in tokens.items() if token in text], [id])

        def refused(node):
            codes = {id: node.http("GET", "/v1/users", f"Bearer {it}")[0] for id, it in tokens.items()}
            return {id for id, code in codes.items() if code == 401}

        wait_until(lambda: not any(map(refused, others)), "every token to open every node")
        for id in (5, removed.id):
            self.succeed("node drain", id, "--wait")
            self.succeed("node remove", id, *[UNSEARCHED] * (id == 5))
        gone = {5, removed.id}
        wait_until(lambda: all(refused(node) == gone for node in others), "those tokens to end")


class Moved(Fleet, ClusterCase):
    add, node_ids = Replacement.add, Replacement.node_ids

    def test_an_added_node_gets_its_links_again_after_it_has_moved(self):
        first = self.start(databases=1, users=1).nodes[0]
        added = self.add("rack4")
        wait_until(lambda: self.node_ids(first) == [1, 2, 3, 4], "a link to the new node")
        added.kill()
        wait_until(lambda: self.node_ids(first) == [1, 2, 3], "the link to end")
        config, address = self.cluster.dir / "node4/config.toml", f"127.0.0.1:{claim_ports()}"
        config.write_text(config.read_text().replace(added.entry["peer"], address))
        self.succeed("node moved", 4, "--to", address)
        added.start()
        wait_until(lambda: self.node_ids(first) == [1, 2, 3, 4], "a link to the new address")


class Dev(Fleet, ClusterCase):
    def test_dev_resumes_with_the_nodes_that_it_has_now(self):
        first = self.start(nodes=4, databases=4).nodes[0]
        users = self.cluster.one_user_per_database().values()
        for user in users:
            first.lmtp().deliver(user, mail.message("hello"))
        self.succeed("node add", f"127.0.0.1:{claim_ports()}")
        self.succeed("node drain", 2, "--wait")
        self.assertIn("nodes [5] have not saved that", self.cluster.command("node remove", 2).stderr)
        wait_until(lambda: not is_running(self.cluster.node(2).pid), "the removed node to stop")
        self.cluster.stop()
        self.cluster.start()
        self.assertEqual([node.id for node in self.cluster.nodes], [1, 3, 4, 5])
        wait_until(lambda: self.cluster.command("node remove", 2).returncode == 0, "the removal's confirmation")
        self.succeed("rebalance", "--wait")
        self.assertEqual(self.copies_by_node(), {1: 3, 3: 3, 4: 3, 5: 3})
        for user in users:
            self.assertEqual(len(self.cluster.node(5).imap(user).bodies()), 1)


class WithCertificates(ClusterCase):
    def run_node(self, id):
        config = self.folder / f"node{id}.toml"
        with open(config.with_suffix(".log"), "wb") as log:
            node = subprocess.Popen([CANDOR, "node", "--config", config], stderr=log)
        self.addCleanup(node.wait)
        self.addCleanup(node.kill)

    def test_a_node_joins_a_cluster_that_init_made(self):
        etcd = Etcd(self.folder)
        self.addCleanup(etcd.kill)
        etcd.start()
        port = claim_ports()
        hosts = [f"127.0.0.1:{port + 5 * index}" for index in range(4)]
        options = ["--etcd", etcd.url, "--data-dir", self.folder / "data", "--databases", 4]
        out, target = ["--out", self.folder], ["--config", self.folder / "node1.toml"]
        candor("init", "--allow-unconfirmed-reads", *hosts[:3], *options, *out, "--allow-cleartext-passwords")
        for id in (1, 2, 3):
            self.run_node(id)

        def actives():
            result = candor("fleet", "--json", *target)
            nodes = [] if result.returncode else json.loads(result.stdout)["nodes"]
            return [node["actives"] for node in nodes if node["up"]]

        wait_until(lambda: sum(actives()) == 4, "every database to be online")
        candor("user", "add", "eve@mail.test", *target, input="secret\n")
        Lmtp(f"127.0.0.1:{port + 1}").deliver("eve@mail.test", mail.message("hello"))
        self.assertIn("--ca-key", candor("node", "add", hosts[3], *target, *out).stderr)
        add = ["node", "add", hosts[3], *target, *out, "--ca-key", self.folder / "ca.key"]
        self.assertIn("Node 4 is in", candor(*add).stdout)
        self.assertIn("node 4 is in the cluster, but", candor(*add).stderr)
        self.run_node(4)
        wait_until(lambda: len(actives()) == 4, "the new node")
        self.assertEqual(candor("rebalance", "--wait", *target).returncode, 0)
        self.assertEqual(len(list((self.folder / "data/node4").glob("db*"))), 3)
        session = Imap(hosts[3])
        session.ok("LOGIN eve@mail.test secret")
        self.assertEqual(mail.without_trace(session.bodies()[1]), mail.message("hello"))

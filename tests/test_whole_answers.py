"""An answer about the whole cluster is current and complete, or says what it lacks."""

import time
from pathlib import Path

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address, candor
from harness.disk import PAGE_BYTES, Pages, holding
from harness.lmtp import LmtpError
from harness.network_cluster import NetworkCluster
from harness.system import wait_until


class HostsCase(ClusterCase):
    def start_hosts(self, nodes, users=1):
        self.cluster = NetworkCluster(self.folder, nodes=nodes, databases=1, users=users, log_mib=32)
        self.addCleanup(self.cluster.destroy)
        self.cluster.start()
        self.await_voters()
        return list(self.cluster.nodes)

    def await_voters(self):
        node = self.cluster.living()
        wait_until(lambda: all(it["level"] and not it.get("no_vote") for it in node.status()["nodes"]), node.status)

    def succeed(self, *command):
        done = self.cluster.command(*command, seconds=200)
        self.assertEqual(done.returncode, 0, done)

    def through(self, node, *words):
        trust = ("--token", node.token, "--ca", self.cluster.dir / "ca.pem")
        return candor(*words, "--admin", node.entry["admin"], *trust)

    def cut_from_etcd(self, node):
        self.cluster.network.partition([node], [self.cluster.etcd])
        wait_until(lambda: not node.status()["coordinator_reachable"], "the node to miss etcd")

    def add(self, host, out=None):
        folder, model = self.cluster.dir, self.cluster.nodes[0].entry["config"]
        options = ("--config", model, "--ca-key", folder / "ca.key", "--out", out or folder)
        done = candor("node", "add", host.address, *options)
        self.assertEqual(done.returncode, 0, done)
        return int(done.stdout.split()[1])

    def run_node(self, number, host):
        self.cluster.nodes[number - 1 :] = [node := self.cluster.new_node(number, host)]
        node.start()
        self.await_voters()
        return node


class MissedNews(HostsCase):
    def test_a_node_that_missed_a_move_shows_the_new_copy_and_lets_no_second_one_stop(self):
        first, _, third, fourth, asked = self.start_hosts(5)
        self.cut_from_etcd(asked)
        self.succeed("database move", 0, "--from", first.id, "--to", fourth.id, "--wait")
        self.cluster.wait_healthy()
        wait_until(lambda: {it["node"] for it in asked.status()["databases"][0]["copies"]} == {2, 3, 4}, asked.status)
        third.kill()
        self.assertFalse(asked.admin("GET", f"/v1/nodes/{fourth.id}/safe-to-stop")["safe"])

    def test_a_node_that_missed_a_growth_covers_the_added_database_or_refuses(self):
        *others, asked = self.start_hosts(7, users=8)
        for number in range(8):
            self.succeed("hold place", address(number))
        self.succeed("node drain", asked.id)
        self.cut_from_etcd(asked)
        self.succeed("database grow", "--to", 2)
        cut = self.cluster.network.partition([asked], others)
        for command in (["verify"], ["hold", "list"]):
            done = self.through(asked, *command)
            self.assertTrue(done.returncode and "may not know every database" in done.stderr, done)
        cut.heal()
        for command, lines in ((["hold", "list"], 8), (["verify"], 2)):

            def succeeds(command=command):
                done = self.through(asked, *command)
                return done.returncode == 0 and done.stdout

            self.assertEqual(len(wait_until(succeeds, command).splitlines()), lines)

    def test_a_node_that_missed_added_nodes_does_not_pass_over_their_database(self):
        first, _, asked = self.start_hosts(3)
        self.cut_from_etcd(asked)
        for _ in range(3):
            host = self.cluster.network.add_host()
            self.cluster.nodes.append(self.cluster.new_node(self.add(host), host))
            self.cluster.nodes[-1].start()
        wait_until(lambda: all(it["up"] for it in first.status()["nodes"]), first.status)
        self.succeed("database grow", "--to", 2)
        done = self.through(asked, "verify")
        self.assertTrue(done.returncode or "database 1" in done.stdout, done)


class Votes(HostsCase):
    def test_a_stop_is_called_safe_only_if_enough_nodes_can_vote_afterwards(self):
        active, other, renewed, dead = self.start_hosts(4)
        dead.kill()
        renewed.kill()
        renewed.replace_disk()
        renewed.start()
        self.cluster.wait_healthy()
        self.cluster.switch_over(0, active)
        self.cluster.wait_healthy()
        verdict = other.admin("GET", f"/v1/nodes/{active.id}/safe-to-stop")
        if verdict["safe"]:
            active.kill()
            wait_until(lambda: other.status()["databases"][0]["state"] == "online", other.status, 30)


class AddedNodes(HostsCase):
    def test_the_host_that_a_node_has_left_gets_a_new_number(self):
        self.start_hosts(3)
        old, new = self.cluster.network.add_host(), self.cluster.network.add_host()
        node = self.run_node(self.add(old), old)
        self.assertEqual(self.add(old, self.folder / "again"), node.id)
        node.kill()
        config = Path(node.entry["config"])
        config.write_text(config.read_text().replace(f"{old.address}:", f"{new.address}:"))
        self.succeed("node moved", node.id, "--to", node.entry["peer"].replace(old.address, new.address))
        self.run_node(node.id, new)
        self.assertGreater(number := self.add(old), node.id)
        self.assertEqual(self.add(old, self.folder / "once-more"), number)

    def test_a_first_node_that_starts_without_etcd_passes_mail_on(self):
        first, *_ = self.start_hosts(3)
        host = self.cluster.network.add_host()
        added = self.run_node(self.add(host), host)
        self.succeed("database move", 0, "--from", first.id, "--to", added.id, "--wait")
        self.cluster.wait_healthy()
        self.cluster.etcd.kill()
        first.kill()
        first.start()

        def delivers():
            try:
                first.lmtp().deliver(address(0), mail.message("passed on"))
            except LmtpError:
                return False
            return True

        wait_until(delivers, "mail through the restarted node", 40)


class Rebalancing(ClusterCase):
    def test_it_waits_for_an_empty_node_that_is_away_for_a_moment(self):
        self.start(nodes=4, databases=4, users=1).wait_healthy()
        asked, *_, empty = self.cluster.nodes
        for option in ("--wait", "--cancel"):
            self.assertEqual(self.cluster.command("node drain", empty.id, option, seconds=200).returncode, 0)
        empty.kill()
        asked.admin("POST", "/v1/rebalance")
        # The planner has a round every second.
        time.sleep(5)
        self.assertTrue(asked.admin("GET", "/v1/fleet")["rebalancing"])
        empty.start()
        wait_until(lambda: not asked.admin("GET", "/v1/fleet")["rebalancing"], "its end", 200, pause=0.5)
        self.assertEqual([it["copies"] for it in asked.admin("GET", "/v1/fleet")["nodes"]], [3] * 4)


class EmptiedLiar(ClusterCase):
    def test_it_stays_named_once_its_node_is_drained(self):
        self.start(nodes=4, databases=1, users=1).wait_healthy()
        liar = self.cluster.nodes[2]

        def lies_again():
            liar.lmtp().deliver(address(0), message := mail.message(time.monotonic(), 50_000))
            self.cluster.command("verify", 0)
            pages = Pages(liar, 0)
            pages.put(dict.fromkeys(sorted(holding(pages.all(), [message]))[-1:], bytes(PAGE_BYTES)))
            self.cluster.command("verify", 0)
            return liar.count("disk_lies")

        wait_until(lies_again, "the disk to be named", pause=1)
        self.assertEqual(self.cluster.command("node drain", liar.id, "--wait", seconds=200).returncode, 0)
        done = self.cluster.command("status", "--check")
        self.assertTrue(done.returncode == 1 and "KEPT LYING" in done.stdout, done)


class Secrets(ClusterCase):
    def test_a_secret_of_the_wrong_type_is_not_printed(self):
        config = self.folder / "node.toml"
        for line in ('other_peer_secrets = "31415926, expected 535"', "admin_token = 31415926"):
            config.write_text(f"[cluster]\n{line}\n")
            self.assertRegex(candor("node", "--config", config).stderr, r"line 2: invalid type: \w+, expected a \w+\n")

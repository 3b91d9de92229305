"""Setting up sites, what the operator is told of them, and where the copies go."""

import contextlib
import re
import time
import tomllib
from pathlib import Path

from harness import mail
from harness.case import ClusterCase, FaultCase
from harness.cluster import candor
from harness.fleet import Fleet
from harness.load import Load
from harness.system import claim_ports, wait_until

ALL = {"site1", "site2", "site3"}


class Setup(Fleet, ClusterCase):
    def test_init_refuses_sites_whose_loss_could_not_be_survived(self):
        def init(*arguments):
            return candor("init", *arguments, "--etcd", "http://localhost:2379", "--out", self.folder)

        for words, *arguments in [
            ("every host a site", "a@x", "b@y", "c"),
            ("a site's name", "a@x", "b@y", "c@"),
            ("site x has 2 of the 4 nodes", "a@x", "b@x", "c@y", "d@z"),
            ("site y has 2 of etcd's 3", "a@x", "b@y", "c@z", "--etcd-sites=x,y,y"),
            ("site y needs at least two nodes", "a@x", "b@x", "c@y"),
        ]:
            self.assertIn(words, init(*arguments).stderr)
        self.assertEqual(list(self.folder.glob("*.toml")), [])
        made = init("a=r1@x", "b:12000=r2@x", "c=r1@y", "d=r2@y", "e=r1@z", "--etcd-sites=x,y,z")
        self.assertIn("the others go on by themselves", made.stdout, made.stderr)
        config = tomllib.loads((self.folder / "node2.toml").read_text())
        self.assertEqual("".join(node["site"] for node in config["nodes"]), "xxyyz")
        self.assertEqual(config["cluster"]["first_racks"], [1, 1, 2, 2, 3])
        self.assertEqual(config["coordinator"]["etcd_sites"], ["x", "y", "z"])

    def test_every_tool_knows_the_sites(self):
        self.start(nodes=6, sites=3, racks=6, cache_mib=8).wait_healthy()
        expected = ["site1", "site1", "site2", "site2", "site3", "site3"]
        one, two, three = self.cluster.nodes[:3]
        self.assertEqual([node["site"] for node in one.status()["nodes"]], expected)
        self.assertEqual([node.entry["site"] for node in self.cluster.nodes], expected)
        self.assertEqual(self.sites_used(), 3)
        wait_until(lambda: self.survived() == ALL, self.sites)
        self.assertIn("Sites: site1 could be lost, site2", self.succeed("status"))
        self.assertIn("rack3@site2", self.succeed("fleet"))
        self.assertIn(b'candor_node_site{site="site2"} 1', three.http("GET", "/metrics")[1])
        self.assertRegex(candor("doctor", "--config", one.entry["config"]).stdout, r"ok +sites +3 sites")
        copies = self.placement()[0]
        neighbour = copies[1] + (1 if copies[1] % 2 else -1)
        self.assert_refused("same site", "POST", "/v1/databases/0/move", {"from": copies[0], "to": neighbour})
        self.assert_refused("no site", "POST", "/v1/sites/nowhere/gone", code=404)

        one.kill()
        wait_until(lambda: self.survived() == {"site1"}, self.sites)
        self.assertTrue(all(site["mail_is_kept"] for site in self.sites().values()))
        self.assertIn("The loss of site site2 would not be survived", self.succeed("status"))
        self.assertIn("last of site site1", self.cluster.command("node safe-to-stop", 2).stderr)
        two.kill()
        self.assertIn("No node of site site1 answers", self.succeed("status"))
        self.assertIn("site site1 is down", self.cluster.command("node safe-to-stop", 3).stderr)
        self.assertIn("Site site1 is down", self.succeed("upgrade"))
        self.assertIn(b'candor_site_nodes_up{site="site1"} 0', three.http("GET", "/metrics")[1])

    def test_an_added_node_needs_a_site_and_gets_only_copies_of_that(self):
        self.start(sites=3, cache_mib=8).wait_healthy()
        host = f"127.0.0.1:{claim_ports(39)}"
        self.assertIn("needs one too", self.cluster.command("node add", host).stderr)
        self.succeed("node add", f"{host}@site2")
        self.assertIn("more than half", self.cluster.command("node add", "127.0.0.1:9@site2").stderr)
        self.cluster.stop()
        self.cluster.start()
        self.assertEqual(self.cluster.node(4).entry["site"], "site2")
        self.succeed("rebalance", "--wait")
        self.assertEqual(self.copies_by_node(), {1: 6, 2: 3, 3: 6, 4: 3})
        self.cluster.wait_healthy()
        self.assertEqual(self.sites()["site2"]["risks"], ["only 2 of the 4 nodes could vote"])


class Orders(Fleet, ClusterCase):
    def assert_mail_flows(self, users):
        for user in users:
            with contextlib.closing(self.cluster.nodes[0].lmtp()) as lmtp:
                lmtp.deliver(user, mail.message(user))

    def kill(self, site):
        nodes = [node for node in self.cluster.nodes if node.entry["site"] == site]
        for node in nodes:
            node.kill()
        down = f'candor_site_nodes_up{{site="{site}"}} 0'.encode()
        wait_until(lambda: down in self.cluster.nodes[0].http("GET", "/metrics")[1], f"{site} to be missed")
        return nodes

    def test_a_site_that_answers_is_not_given_up_while_another_is_down(self):
        self.start(nodes=6, sites=3, databases=4, cache_mib=8).wait_healthy()
        users = self.cluster.one_user_per_database().values()
        self.kill("site3")
        self.assert_refused("still answers", "POST", "/v1/sites/site2/gone")
        self.assert_mail_flows(users)

        self.kill("site2")
        self.assertIn("site site3 does not answer either", self.cluster.command("site gone", "site2", "--wait").stderr)

    def test_a_site_that_is_gone_counts_for_nothing_and_is_taken_back_only_once_it_answers(self):
        # With two nodes in each, every database keeps a copy in the site that is gone.
        self.start(nodes=4, sites=2, databases=2, cache_mib=8).wait_healthy()
        users = self.cluster.one_user_per_database().values()
        wait_until(lambda: self.survived() == {"site1", "site2"}, self.sites)
        lost = self.kill("site2")
        self.succeed("site gone", "site2", "--wait", "--accept-data-loss")
        self.assert_refused("Start its nodes first", "DELETE", "/v1/sites/site2/gone")
        self.assert_mail_flows(users)

        for node in lost:
            node.start()
        self.cluster.wait_healthy()
        self.assertEqual(self.sites_used(), 2)
        self.assertFalse(self.sites()["site1"]["mail_is_kept"])
        self.succeed("site back", "site2")
        wait_until(lambda: self.sites()["site1"]["mail_is_kept"], self.sites)

    def test_one_of_two_sites_cannot_go_on_alone_with_one_node_that_takes_copies(self):
        self.start(nodes=4, sites=2, databases=4, cache_mib=8).wait_healthy()
        wait_until(lambda: self.survived() == {"site1", "site2"}, self.sites)
        self.succeed("node drain", 1, "--wait")
        wait_until(lambda: "for a second copy" in str(self.sites()["site2"]["risks"]), self.sites)
        wait_until(lambda: self.survived() == {"site1"}, self.sites)


class Gaining(Fleet, FaultCase):
    def prepare(self):
        self.start(nodes=6, databases=4, cache_mib=8).wait_healthy()
        return Load(self.cluster)

    def test_a_running_cluster_gains_sites_by_a_rolling_change(self):
        def with_site(id):
            return f'{id[0]}\nsite = "site{(int(id[1]) + 1) // 2}"'

        self.assertEqual(self.sites(), {})
        for node in self.cluster.nodes:
            config = Path(node.entry["config"])
            config.write_text(re.sub(r"(?m)^id = (\d)$", with_site, config.read_text()))
            wait_until(lambda id=node.id: self.cluster.command("node safe-to-stop", id).returncode == 0, "a yes")
            self.load.excuse(node)
            node.kill()
            node.start()
            self.recover()
            if node.id == 1:
                self.assertNotEqual(self.survived(), ALL)
        self.succeed("rebalance", "--wait")
        self.assertEqual(self.sites_used(), 3)
        wait_until(lambda: self.survived() == ALL, self.sites)
        self.check_history()


class Rebuilds(Fleet, FaultCase):
    def prepare(self):
        self.start(nodes=6, sites=3, databases=4, cache_mib=8, rebuild_after=5).wait_healthy()
        return Load(self.cluster)

    def test_a_dead_site_is_rebuilt_only_on_the_operators_word(self):
        lost, placement = self.cluster.nodes[4:], self.placement()
        self.load.excuse(*lost)
        for node in lost:
            node.kill()
        wait_until(lambda: len(self.fleet()["blocked"]) == 4 and self.fleet()["planner"], self.fleet)
        self.assertIn("its whole site is down", self.succeed("fleet"))
        self.run_load(3)
        self.assertEqual((self.placement(), self.fleet()["moves"]), (placement, []))

        self.succeed("site gone", "site3")
        self.await_empty(*lost)
        self.assertEqual(self.sites_used(), 2)
        self.load.wait_for_mail(time.monotonic())
        for node in lost:
            node.start()
        self.succeed("site back", "site3")
        wait_until(lambda: self.survived() == ALL, self.sites)
        self.assertEqual(self.sites_used(), 3)
        self.check_history()

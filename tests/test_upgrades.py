"""Builds of neighbouring format levels run together, and nodes stop in good order.

The older build is that of scripts/build-previous-release. $CANDOR_PREVIOUS names another binary of that release.
On a quiet machine, $CANDOR_LONGEST_WAIT holds the rolling upgrade to so many seconds.
"""

import math
import os
import signal
import subprocess
import time
import unittest
from pathlib import Path
from unittest import mock

from harness import mail, proofs
from harness.case import ClusterCase, FaultCase
from harness.cluster import CANDOR, address, candor
from harness.history import OK
from harness.load import Load
from harness.sieve import ManageSieve
from harness.system import wait_until

BUILT = Path(__file__).parents[1] / "target/previous"
OLDER = os.path.abspath(os.environ.get("CANDOR_PREVIOUS") or BUILT / "release/candor")
# If not, it is this source, held to the previous format level.
IS_OLDER_A_RELEASE = bool(os.environ.get("CANDOR_PREVIOUS")) or (BUILT / "commit").exists()
needs_older_release = unittest.skipUnless(IS_OLDER_A_RELEASE, "this checkout lacks the previous release's commit")


def by_older_build():
    return mock.patch("harness.cluster.CANDOR", OLDER)


def start_as(build, node):
    node.entry["command"][0] = build
    node.start()


def has_level(data, level):
    layout = data / "layout"
    return layout.exists() and f"(format level {level}," in layout.read_text()


class Steps:
    def start_older(self, **options):
        with by_older_build():
            self.start(**options).wait_healthy()
        self.old_level = self.upgrade()["level"]
        self.new_level = self.old_level + 1

    def upgrade(self):
        return self.cluster.living().admin("GET", "/v1/upgrade")

    def await_safe_to_stop(self, node):
        path = f"/v1/nodes/{node.id}/safe-to-stop"
        wait_until(lambda: node.admin("GET", path)["safe"], lambda: node.admin("GET", path))

    def replace(self, nodes, build):
        for node in nodes:
            self.await_safe_to_stop(node)
            node.signal(signal.SIGTERM)
            node.await_death()
            start_as(build, node)
            self.cluster.wait_healthy()

    def finish(self):
        wait_until(lambda: self.cluster.command("upgrade finish").returncode == 0, self.upgrade)
        for node in self.cluster.nodes:
            wait_until(lambda node=node: has_level(node.data, self.new_level), f"node {node.id}'s level")
        upgrade = self.upgrade()
        self.assertEqual((upgrade["level"], upgrade["databases_behind"]), (self.new_level, []))

    def assert_finish_is_refused(self, reason):
        def is_refused():
            result = self.cluster.command("upgrade finish")
            self.assertEqual(result.returncode, 1)
            return reason in result.stderr

        wait_until(is_refused, reason)
        self.assertEqual(self.upgrade()["level"], self.old_level)


class Rolling(Steps, FaultCase):
    uses_etcd = True

    def prepare(self):
        self.start_older(nodes=6, racks=3, databases=4, cache_mib=8, faulty_disks=True)
        load = Load(self.cluster)
        load.longest_rest_seconds = 0.5
        return load

    def roll(self, nodes, build, number=signal.SIGTERM):
        liar = self.cluster.nodes[0]
        for node in nodes:
            # One round may pass without a lie. The test counts those of all rounds.
            with proofs.waived():
                liar.fault("rates", rates={"drop": 0.05}, files=["pages"])
            self.cluster.checkpoint()
            self.lies += liar.ledger()["effective"]["drop"]
            self.await_safe_to_stop(node)
            self.load.excuse(node)
            self.note(f"node {node.id} gets signal {number}, and then {build}")
            node.signal(number)
            node.await_death()
            start_as(build, node)
            self.recover()

    def test_six_nodes_go_forward_half_way_back_and_forward_and_finish(self):
        nodes, self.lies, began = self.cluster.nodes, 0, time.monotonic()
        self.roll(nodes, CANDOR)
        self.roll(nodes[:3], OLDER)
        self.assert_finish_is_refused("nodes [1, 2, 3] run an older release")
        self.roll(nodes[:3], CANDOR, signal.SIGKILL)
        self.finish()
        self.run_load(1)
        self.assertGreater(self.lies, 0)
        nodes[0].fault("clear")
        for database in self.load.users:
            self.assertEqual(self.cluster.verify(database)["unrepairable"], 0)

        def met_a_restart(entry):
            outages = (it for it in self.load.outages if it.node == entry.node)
            return any(it.start < entry.end and entry.start < it.end for it in outages)

        entries = [it for it in list(self.load.history) if it.start > began and it.outcome == OK]
        longest = max(it.end - it.start for it in entries if not met_a_restart(it))
        print(f"the longest wait was {longest:.2f} s")
        self.check_history()
        self.assertLess(longest, float(os.environ.get("CANDOR_LONGEST_WAIT") or math.inf))


class Levels(Steps, ClusterCase):
    uses_etcd = True

    def assert_older_build_is_refused(self, node):
        with by_older_build():
            result = candor(*node.entry["command"][1:])
        self.assertEqual(result.returncode, 1)
        self.assertIn("No node can go back", result.stderr)

    def test_finish_needs_every_node_and_then_none_can_go_back(self):
        self.start_older(databases=2, users=1)
        first, *_, last = self.cluster.nodes
        self.replace([first], CANDOR)
        wait_until(lambda: "1 of 3 nodes. Next is node 2" in self.cluster.command("upgrade").stdout, "progress")
        self.assert_finish_is_refused("nodes [2, 3] run an older release")
        self.replace(self.cluster.others(first), CANDOR)
        last.kill()
        self.assert_finish_is_refused("nodes [3] are down")
        self.assertEqual(self.cluster.command("node safe-to-stop", 1).returncode, 1)
        last.start()
        self.finish()

        last.kill()
        files = {name: path.stat().st_mtime_ns for name, path in last.files("?").items()}
        self.assert_older_build_is_refused(last)
        self.assertEqual({name: path.stat().st_mtime_ns for name, path in last.files("?").items()}, files)
        last.replace_disk()
        self.assert_older_build_is_refused(last)

    def test_finish_outlives_its_command_and_every_node(self):
        self.start_older(databases=6, users=1)
        self.cluster.living().lmtp().deliver(address(0), mail.message("before"))
        self.replace(self.cluster.nodes, CANDOR)
        wait_until(lambda: '"ready":[1,2,3]' in str(self.etcd.contents()), "the nodes to be ready")
        command = subprocess.Popen([CANDOR, "upgrade", "finish", "--dir", self.cluster.dir])
        nodes = self.cluster.nodes
        wait_until(lambda: has_level(nodes[0].data, self.old_level + 1) or command.poll(), "the level", pause=0)
        command.kill()
        command.wait()
        for step in ("pause", "kill", "start"):
            for node in nodes:
                getattr(node, step)()
        self.finish()
        self.assertEqual(len(self.cluster.living().imap(address(0)).bodies()), 1)

    def test_dev_upgrades_an_older_folder_and_a_restore_has_the_level_of_its_mail(self):
        url = f"file://{self.folder}/archive"
        self.start_older(databases=1, users=1, archive=url)

        def restore(name):
            self.assertEqual(self.cluster.command("archive flush").returncode, 0)
            return candor("restore", "--from", url, "--dir", self.folder / name)

        self.assertEqual(restore("before").stderr, "")
        self.assertTrue(has_level(self.folder / "before/node1/data", self.old_level))
        self.cluster.stop()
        self.cluster.start()
        upgrade = self.upgrade()
        self.assertEqual((upgrade["level"], upgrade["databases_behind"]), (self.old_level + 1, []))
        self.assertIn(self.cluster.living().status()["nodes"][0]["version"], candor("--version").stdout)
        self.assertEqual(restore("after").stderr, "")
        self.assertTrue(has_level(self.folder / "after/node1/data", self.old_level + 1))
        with by_older_build():
            self.assertIn("Use the newer release", restore("refused").stderr)

    def test_an_empty_disk_with_the_newer_build_raises_nothing_and_a_lost_layout_file_comes_back(self):
        self.start_older(databases=1, users=1)
        node = self.cluster.nodes[0]
        node.kill()
        node.replace_disk()
        start_as(CANDOR, node)
        wait_until(lambda: has_level(node.data, self.old_level), "the cluster's level")
        self.cluster.wait_healthy()
        (node.data / "layout").unlink()
        wait_until(lambda: has_level(node.data, self.old_level), "the layout file")
        self.replace([node], OLDER)


class Stopping(ClusterCase):
    uses_etcd = True

    def test_two_nodes_serve_without_the_third_after_all_were_stopped(self):
        nodes = self.start(databases=3, users=20).nodes
        users = self.cluster.one_user_per_database().values()
        for user in users:
            nodes[0].lmtp().deliver(user, mail.message("before"))
        self.cluster.wait_healthy()
        for node in nodes:
            node.signal(signal.SIGINT)
        for node in nodes:
            node.await_death()
        for node in nodes[1:]:
            node.start()
        wait_until(lambda: all(it["active"] for it in self.cluster.databases().values()), self.cluster.summary)
        self.assertEqual([len(nodes[1].imap(user).bodies()) for user in users], [1, 1, 1])

    def test_sessions_get_a_bye_once_the_node_is_no_longer_ready(self):
        node = self.start(databases=1, users=1).nodes[0]
        resting, idling = node.imap(address(0)), node.imap(address(0))
        managing = ManageSieve(node, address(0))
        idling.ok("SELECT INBOX")
        idling.socket.sendall(b"a IDLE\r\n")
        self.assertTrue(idling.line().startswith(b"+"))
        node.signal(signal.SIGTERM)
        wait_until(lambda: node.http("GET", "/readyz")[0] == 503, "the node to be unready")
        for session in (resting, idling):
            self.assertRegex(session.line(), rb"^\* BYE \[UNAVAILABLE\] This server is stopping")
        self.assertIn('BYE (TRYLATER) "This server is stopping', managing.response())
        node.await_death()

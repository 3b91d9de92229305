"""Two sites, with etcd's third member elsewhere: the runbook in docs/operating/sites.md."""

import re
import shutil
import time

from harness import mail
from harness.case import ClusterCase
from harness.cluster import Node, address, await_logged, kill_together
from harness.fleet import Fleet
from harness.lmtp import stuffed
from harness.sites import SiteCase
from harness.system import in_parallel, wait_until
from test_clones import linked


class TwoSites(SiteCase):
    options = {"nodes": 6, "sites": 2, "etcd_members": 3, "databases": 4}

    def lone_sites(self):
        """For each database, the site that has only one of its copies."""
        sites = [[self.cluster.node(id).site for id in copies] for copies in self.placement()]
        return [min(own, key=own.count) for own in sites]

    def lose(self, site):
        self.load.excuse(*self.nodes)
        ambushes = [self.load.ambush(node) for node in self.nodes]
        self.cut_off(site)
        self.assert_waits(ambushes, self.nodes)

    def test_one_site_serves_alone_only_after_one_command_and_keeps_all_mail(self):
        self.assertEqual(set(self.lone_sites()), {"site1", "site2"})
        self.assert_refused("still answers", "POST", "/v1/sites/site1/gone")
        survivors = self.nodes_of("site2")
        validities, epochs = self.validities(survivors[0]), self.epochs()
        self.give_etcds_lead_to("site1")
        self.lose("site1")
        self.assertEqual(self.epochs(), epochs)
        verdict = self.cluster.command("status", "--check")
        self.assertEqual(verdict.returncode, 2)
        self.assertIn("run `candor site gone site1`", verdict.stdout)

        began = time.monotonic()
        self.assertIn("Every database is online", self.succeed("site gone", "site1", "--wait"))
        print(f"all online {time.monotonic() - began:.1f} s after the command")
        self.assert_served(survivors)
        self.assertEqual(self.validities(survivors[0]), validities)
        self.assert_refused("the last one", "POST", "/v1/sites/site2/gone")
        self.await_empty(*self.nodes_of("site1"))
        self.assert_saved_nothing(self.cut_at, self.nodes_of("site1"))

        self.heal()
        # The member of etcd that returns forces an election, in which an order fails. It can be repeated.
        wait_until(lambda: self.cluster.command("site back", "site1").returncode == 0, "the order to be taken")
        wait_until(lambda: self.survived() == {"site1", "site2"}, self.sites)
        self.finish()

    def test_both_go_on_by_themselves_when_the_link_is_mended(self):
        epochs = self.epochs()
        self.load.excuse(*self.nodes)
        ambushes = [self.load.ambush(node) for node in self.nodes]
        # Both still reach the third member of etcd, which leads.
        self.give_etcds_lead_to("site3")
        self.cut(self.nodes_of("site1"), self.nodes_of("site2"))
        self.assert_waits(ambushes, self.nodes)
        self.assertEqual(self.epochs(), epochs)
        self.finish()

    def test_a_gone_site_that_still_reaches_etcd_does_not_keep_the_planner(self):
        self.load.excuse(*self.nodes)
        self.give_etcds_lead_to("site3")
        self.succeed("rebalance", "--wait")
        took_lease = r"(?m)^(\S+) .*this node now plans for the fleet"
        await_logged(self.nodes, took_lease)
        site = max(self.nodes, key=lambda node: re.findall(took_lease, node.logged())[-1:]).site
        gone, left = self.nodes_of(site), self.nodes_outside(site)
        self.cut(gone, left)
        order = ("POST", f"/v1/sites/{site}/gone", f"Bearer {left[0].token}")
        wait_until(lambda: left[0].http(*order)[0] < 300, "the order to be taken")

        def has_two_copies_of_each():
            databases = left[0].status()["databases"]
            return all([copy["state"] for copy in it["copies"]].count("healthy") >= 2 for it in databases)

        wait_until(has_two_copies_of_each, lambda: left[0].admin("GET", "/v1/fleet"))
        self.finish()


class OneRestart(Fleet, ClusterCase):
    uses_etcd = True

    def test_the_command_also_forces_databases_whose_two_copies_prove_nothing(self):
        self.start(nodes=6, sites=2, databases=2, users=8, cache_mib=8)
        wait_until(lambda: self.survived() == {"site1", "site2"}, self.sites)
        lost = [node for node in self.cluster.nodes if node.entry["site"] == "site1"]
        left = [node for node in self.cluster.nodes if node not in lost]
        users = self.cluster.one_user_per_database().values()
        for user in users:
            left[0].lmtp().deliver(user, mail.message("before"))
        kill_together(lost)
        kill_together(left)
        in_parallel(Node.start, left)
        wait_until(lambda: all(len(linked(it)) == len(left) for it in left), "the links")

        done = self.cluster.command("site gone", "site1", "--wait", "--accept-data-loss", seconds=120)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        self.succeed("database confirm-accounts", "--all")
        self.assertEqual([len(left[0].imap(user).bodies()) for user in users], [1, 1])


class LoneCopy(Fleet, ClusterCase):
    """The site with two copies is destroyed. No spare host takes the place of any of its nodes."""

    uses_etcd = True

    def prepare(self):
        self.start(nodes=6, sites=2, databases=1, users=1, cache_mib=8)
        wait_until(lambda: self.survived() == {"site1", "site2"}, self.sites)
        self.lone = self.cluster.node(self.cluster.databases()[0]["active"])
        self.lost = [node for node in self.cluster.nodes if node.entry["site"] != self.lone.entry["site"]]
        self.site = self.lost[0].entry["site"]
        self.messages = []
        self.first_validity = self.validity()

    def validity(self):
        return self.lone.imap(address(0)).status("INBOX")["UIDVALIDITY"]

    def deliver(self, through, count=3):
        for _ in range(count):
            self.messages.append(mail.message(f"number {len(self.messages)}", 60_000))
            through.lmtp().deliver(address(0), self.messages[-1])

    def destroy_the_site(self):
        for node in self.lost:
            node.kill()
        for node in self.lost:
            node.replace_disk()

    def prevent_a_second_copy(self):
        """The lone copy's neighbours still stand in."""
        for node in set(self.cluster.nodes) - {self.lone, *self.lost}:
            (node.data / "db0").touch()

    def give_it_up(self, *options):
        return self.cluster.command("site gone", self.site, "--wait", *options, seconds=120)

    def assert_has_all_mail(self):
        bodies = self.lone.imap(address(0)).bodies()
        self.assertEqual([mail.without_trace(bodies[uid]) for uid in sorted(bodies)], self.messages)

    def test_mail_that_a_dead_copy_missed_outlasts_the_site_of_both_others(self):
        self.prepare()
        self.lone.kill()
        self.deliver(self.lost[0])
        self.assertFalse(self.sites()[self.site]["mail_is_kept"])
        self.destroy_the_site()
        self.lone.start()

        # Only half of the nodes can vote, and that one has restarted.
        self.assertIn("Every database is online", self.give_it_up("--accept-data-loss").stdout)
        self.deliver(self.lone)
        self.assert_has_all_mail()
        self.await_empty(*self.lost)
        self.assert_has_all_mail()
        self.assertEqual(self.validity(), self.first_validity)

    def test_it_serves_without_a_second_copy_and_again_after_a_crash(self):
        self.prepare()
        self.deliver(self.lost[0])
        self.prevent_a_second_copy()
        self.destroy_the_site()

        self.assertEqual(self.give_it_up().returncode, 0)
        self.deliver(self.lone)
        self.assertIn("Database 0 serves from its last copy", self.cluster.command("status").stdout)
        # Enough of them for the node to save each beside its recipient's look-up.
        lmtp = self.lone.lmtp()
        for number in range(24):
            self.messages.append(mail.message(f"pipelined {number}"))
            lmtp.send(f"MAIL FROM:<>\r\nRCPT TO:<{address(0)}>\r\nDATA\r\n".encode() + stuffed(self.messages[-1]))
            self.assertEqual([lmtp.reply()[0] for _ in range(4)], [250, 250, 354, 250])
        self.lone.kill()
        self.lone.start()
        self.assertEqual(self.give_it_up("--accept-data-loss").returncode, 0)
        self.deliver(self.lone)
        self.assert_has_all_mail()
        self.assertEqual(self.validity(), self.first_validity)
        states = [copy["state"] for copy in self.cluster.databases()[0]["copies"]]
        self.assertEqual(states.count("healthy"), 1)

    def test_one_that_crashed_with_the_site_is_forced_on_by_the_same_command(self):
        self.prepare()
        self.deliver(self.lost[0])
        self.destroy_the_site()
        self.lone.kill()
        self.lone.start()

        self.assertIn("nothing proves", self.give_it_up().stderr)
        neighbour = min(set(self.cluster.nodes) - {self.lone, *self.lost}, key=lambda node: node.id)
        neighbour.kill()
        self.assertIn(f"may need what is on node {neighbour.id}", self.give_it_up("--accept-data-loss").stderr)
        neighbour.start()
        self.assertIn("Every database is online", self.give_it_up("--accept-data-loss").stdout)
        self.succeed("database confirm-accounts", 0)
        self.deliver(self.lone)
        self.assert_has_all_mail()
        self.assertGreater(self.validity(), self.first_validity)

    def serve_alone(self):
        """The other site is down, and keeps its disks."""
        self.prevent_a_second_copy()
        for node in self.lost:
            node.kill()
        self.assertEqual(self.give_it_up().returncode, 0)
        self.deliver(self.lone)

    def test_one_whose_files_are_away_is_not_forced_on_by_that_command(self):
        self.take_files_away(awaits_rebuild=False)

    def test_that_command_ends_too_if_a_rebuild_had_begun(self):
        self.take_files_away(awaits_rebuild=True)

    def take_files_away(self, awaits_rebuild):
        self.prepare()
        self.deliver(self.lost[0])

        def is_only_in_the_copies():
            self.cluster.checkpoint()
            return not any(it.stat().st_size for node in self.cluster.nodes for it in node.data.glob("stand-in/*"))

        wait_until(is_only_in_the_copies, "empty stand-ins")
        self.serve_alone()
        if awaits_rebuild:
            wait_until(lambda: self.lone.admin("GET", "/v1/fleet")["moves"], "a rebuild to begin")
        files, away = self.lone.data / "db0", self.folder / "old-disk"
        self.lone.kill()
        files.rename(away)
        self.lone.start()
        refused = self.give_it_up("--accept-data-loss")
        self.assertEqual((refused.returncode, "lacks confirmed mail" in refused.stderr), (1, True), refused.stdout)

        self.lone.kill()
        shutil.rmtree(files)
        away.rename(files)
        self.lone.start()
        self.assertEqual(self.give_it_up("--accept-data-loss").returncode, 0)
        self.assert_has_all_mail()
        self.assertEqual(self.validity(), self.first_validity)

    def test_if_it_is_lost_the_other_site_is_forced_on_with_the_stand_ins_log(self):
        self.prepare()
        self.deliver(self.lost[0])
        self.serve_alone()
        self.lone.kill()
        for node in self.lost:
            node.start()
        wait_until(lambda: self.cluster.command("site back", self.site).returncode == 0, "the order to be taken")
        force = ("database force-activate", 0)
        advice = f"the copy on node {self.lone.id} alone"
        wait_until(lambda: advice in self.cluster.command(*force).stderr, "a refusal that says what to do", 30)

        self.lone.replace_disk()
        self.lone.start()
        wait_until(lambda: "Stand-ins have" in self.cluster.command(*force).stdout, "the preview")
        self.succeed(*force, "--accept-data-loss")
        self.succeed("database confirm-accounts", 0)
        self.assert_has_all_mail()

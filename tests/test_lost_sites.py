"""Three sites under load, of which one is lost. No client of the other two may see a failure."""

import contextlib
import random
import time

from harness import mail
from harness.case import FAILOVER_LIMIT_SECONDS
from harness.sites import SiteCase
from harness.system import wait_until

OPTIONS = {"nodes": 6, "sites": 3, "etcd_members": 3, "databases": 4, "faulty_disks": True}
# As docs/operating/sites.md advises.
OPTIONS["etcd_options"] = ("--heartbeat-interval=50", "--election-timeout=500", "--pre-vote")


class ThreeSites(SiteCase):
    options = {**OPTIONS, "init_options": ("--rebuild-after", 5)}

    def site_with_most_actives(self):
        return max(self.sites(), key=lambda site: sum(len(self.led_by(node)) for node in self.nodes_of(site)))

    def test_the_others_take_over_from_a_site_that_is_cut_off_with_etcds_leader(self):
        site, placement = self.site_with_most_actives(), self.placement()
        survivors = self.nodes_outside(site)
        self.give_etcds_lead_to(site)
        stranded = self.load.client(self.load.users[0], self.nodes_of(site)[0])
        stranded.deliver()
        self.cut_off(site)
        waits = self.load.wait_for_mail(self.cut_at, survivors)
        print(f"mail again after {sorted(round(seconds, 2) for seconds in waits.values())} s")
        self.load.spawn(stranded.deliver)
        # Its client comes back through the balancer.
        with contextlib.closing(self.load.client(stranded.user, survivors[0])) as client:
            client.deliver()
            client.log_in()
            client.list()
        self.assertEqual(self.survived(), {site})
        wait_until(lambda: self.fleet()["blocked"], "the time for a rebuild")
        self.assert_keeps_serving(survivors)
        self.assert_saved_nothing(self.cut_at, self.nodes_of(site))
        for record in self.records().values():
            self.assertEqual({self.cluster.node(id).site for id in record["stand_ins"]}, set(self.sites()) - {site})
        self.heal()
        self.finish()
        self.assertEqual(self.placement(), placement)
        with self.subTest("failover time"):
            self.assertLessEqual(max(waits.values()), FAILOVER_LIMIT_SECONDS)

    def test_no_other_site_may_be_lost_while_a_member_of_etcd_is_dead(self):
        self.give_etcds_lead_to("site1")
        member = self.cluster.etcd_members[2]
        member.kill()
        wait_until(lambda: self.survived() == {member.site}, self.sites)
        verdict = self.cluster.command("status", "--check")
        self.assertEqual(verdict.returncode, 1)
        self.assertIn(f"no answer from {member.url}", verdict.stdout)
        member.launch(*OPTIONS["etcd_options"])
        wait_until(lambda: self.survived() == set(self.sites()), self.sites)
        self.finish()

    def test_one_broken_link_between_two_sites_fails_no_operation(self):
        one = self.site_with_most_actives()
        other = min(set(self.sites()) - {one})
        self.give_etcds_lead_to(min(set(self.sites()) - {one, other}))
        cut = self.cut(self.machines_of(one), self.machines_of(other))
        self.assert_keeps_serving(self.nodes)
        self.assertGreater(cut.heal(), 0)
        self.finish()

    def test_a_site_that_flaps_is_not_rebuilt_and_fails_only_its_own_clients(self):
        site, placement, dice = self.site_with_most_actives(), self.placement(), random.Random(66)
        self.give_etcds_lead_to(site)
        for _ in range(6):
            self.cut_off(site)
            # Spells both shorter and longer than a failover.
            time.sleep(dice.uniform(0.3, 4))
            self.heal()
            time.sleep(dice.uniform(0.3, 3))
        self.finish()
        self.assertEqual(self.placement(), placement)

    def test_a_disk_that_lies_while_a_site_is_away_is_repaired_from_the_other_survivor(self):
        site = self.site_with_most_actives()
        self.cut_off(site)
        survivors = self.nodes_outside(site)
        self.assert_served(survivors)
        liar = max(survivors, key=lambda node: len(self.led_by(node)))
        liar.fault("rates", rates={"drop": 0.02, "misdirect": 0.01})

        def has_repaired():
            self.cluster.checkpoint()
            return liar.count("pages_repaired") > 0

        wait_until(has_repaired, "a repair")
        self.assert_keeps_serving(survivors)
        liar.await_faults()
        liar.fault("clear")
        self.heal()
        self.recover()
        for database in self.cluster.databases():
            self.assertEqual(self.cluster.verify(database)["unrepairable"], 0)
        self.finish()


class LongAway(SiteCase):
    BUDGET_MBIT = 80
    MISSED_MESSAGES, MESSAGE_BYTES = 50, 1_000_000
    options = {**OPTIONS, "databases": 2, "log_mib": 32, "init_options": ("--site-catch-up-mbit", BUDGET_MBIT)}

    def test_a_site_that_the_log_has_left_behind_is_seeded_within_the_budget(self):
        self.cut_off("site3")
        survivors = self.nodes_outside("site3")
        self.assert_served(survivors)
        # For a user whom the load leaves alone.
        user = next(
            user
            for user in (f"user{number}@example.test" for number in range(60))
            if user not in self.load.users.values() and self.cluster.database_of(user) == 0
        )
        bodies = [mail.message(f"missed {number}", self.MESSAGE_BYTES) for number in range(self.MISSED_MESSAGES)]
        with contextlib.closing(survivors[0].lmtp(timeout=60)) as lmtp:
            for body in bodies:
                lmtp.deliver(user, body)
        self.cluster.checkpoint()
        self.heal()
        healed_at = time.monotonic()
        wait_until(lambda: "seeding" in self.cluster.summary(), "a seed")
        self.cluster.wait_healthy()
        # It takes pages over two links. Each of its two nodes has half of their budget, and half of that for pages.
        least_seconds = self.MISSED_MESSAGES * self.MESSAGE_BYTES * 8 / (self.BUDGET_MBIT * 1e6 / 2)
        print(f"caught up in {time.monotonic() - healed_at:.1f} s; the budget allows {least_seconds:.1f} s")
        self.assertGreater(time.monotonic() - healed_at, 0.9 * least_seconds)
        self.finish()

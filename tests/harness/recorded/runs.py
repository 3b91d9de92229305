"""Each run crosses one kind of large fault with lying disks, lying holders and withdrawals."""

import json
import os
import re
import signal
import time
from pathlib import Path
from unittest import mock

from ..cluster import CANDOR
from ..system import wait_until
from .case import Recorded

ALL_FILES = ()


class ColdMail(Recorded):
    options = {"nodes": 3}

    def round(self):
        for holder in self.dice.sample([self.store, self.archive], 2):
            self.harm_holder(holder)
            # Beside a dead node, a disk that spoils the log which it keeps puts new mail off.
            self.load.excuse(*self.nodes)
            self.lie(self.leader(), ALL_FILES)
            self.upset(self.dice.choice(self.nodes))
            self.mend_disks()
            self.mend_holders()
            self.count("holder away", holder.url)
            holder.cut_off()
            self.upset(self.leader())
            holder.reconnect()
            self.mend_holders()
        self.count("both holders away, and all nodes killed")
        self.load.excuse(*self.nodes)
        for holder in (self.store, self.archive):
            holder.cut_off()
        self.run_load(2)
        self.kill(*self.nodes)
        self.restart(*self.nodes)
        self.run_load(2)
        for holder in (self.store, self.archive):
            holder.reconnect()
        self.mend_holders()
        self.recover()


class StandIns(Recorded):
    options = {"nodes": 5}

    def round(self):
        self.harm_holder(self.dice.choice([self.store, self.archive]))
        for is_etcd_down in self.dice.sample([False, True], 2):
            self.two_disks_forget(is_etcd_down)
        database = self.dice.choice(list(self.load.users))
        self.lie(self.cluster.node(self.records()[database]["active"]))
        self.upset(self.cluster.node(self.dice.choice(self.records()[database]["stand_ins"])))
        self.upset(self.leader())
        self.mend_disks()
        self.mend_holders()

    def two_disks_forget(self, is_etcd_down):
        """One copy is dead. Both others forget their last writes, so only a stand-in has the mail."""
        self.wait_for_all_ackers()
        record = self.records()[self.dice.choice(list(self.load.users))]
        active, acker, third = map(self.cluster.node, [record["active"], *self.dice.sample(record["ackers"], 2)])
        self.kill(third)
        self.wait_until_left_out(third)
        self.assert_served(self.cluster.others(third))
        self.forget_and_crash([active, acker], self.cluster.others(third), is_etcd_down)
        third.start()
        self.recover()
        self.mend_disks()


class ThreeSites(Recorded):
    options = {"nodes": 6, "sites": 3, "etcd_members": 3}

    def round(self):
        for how in self.dice.sample(["cut off", "killed", "destroyed"], 3):
            self.lose_one_of_three(how)

    def lose_one_of_three(self, how):
        wait_until(lambda: self.survived() == set(self.sites()), self.sites)
        site = self.leader().site
        inside, survivors = self.nodes_of(site), self.nodes_outside(site)
        self.give_etcds_lead_to(site)
        self.harm_holder(self.dice.choice([self.store, self.archive]))
        self.lie(self.dice.choice([it for it in survivors if it.copies()]))
        self.count(f"site {how}", site)
        ambushes = [self.load.ambush(node) for node in inside]
        if how == "destroyed":
            self.begin_growth()
        self.cut_off(site)
        for send_requests in ambushes:
            send_requests()
        if how != "cut off":
            self.kill(*inside)
        self.time_failover("one of three sites", self.cut_at, survivors)
        self.assert_keeps_serving(survivors)
        self.assert_saved_nothing(self.cut_at, inside)
        if how == "killed":
            record = self.dice.choice(list(self.records().values()))
            self.forget_and_crash([it for it in survivors if it.id in record["copies"]], survivors)
        self.bring_back(inside, how)
        self.await_growth()
        self.recover()
        self.mend_disks()
        self.mend_holders()

    def begin_growth(self):
        """A busy mailbox may get "try again" in it, which is a known issue."""
        self.count("growth")
        self.load.excuse(*self.nodes)
        self.cluster.options["databases"] += 1
        self.cluster.living().admin("POST", "/v1/growth", {"to": self.cluster.options["databases"]})
        time.sleep(self.dice.uniform(0, 2))

    def await_growth(self):
        order = ("database grow", "--to", self.cluster.options["databases"])
        if self.faults["growth"]:
            wait_until(lambda: self.cluster.command(*order, seconds=120).returncode == 0, "the growth", 120)

    def bring_back(self, nodes, how):
        for node in nodes * (how == "destroyed"):
            node.replace_disk()
        if how != "cut off":
            self.restart(*nodes)
        self.heal()


class TwoSites(ThreeSites):
    options = {"nodes": 6, "sites": 2, "etcd_members": 3}

    def round(self):
        sites, ways = self.dice.sample(["site1", "site2"], 2), self.dice.sample(["cut off", "destroyed"], 2)
        for site, how in zip(sites, ways):
            self.lose_one_of_two(site, how)

    def lose_one_of_two(self, site, how):
        self.await_both_sites()
        inside, survivors = self.nodes_of(site), self.nodes_outside(site)
        self.give_etcds_lead_to(self.dice.choice([site, "site3"]))
        self.harm_holder(self.dice.choice([self.store, self.archive]))
        self.lie(self.dice.choice([it for it in survivors if it.copies()]))
        self.count(f"one of two sites {how}", site)
        ambushes = [self.load.ambush(node) for node in self.nodes]
        self.load.excuse(*self.nodes)
        self.cut_off(site)
        if how != "cut off":
            self.kill(*inside)
        for send_requests in ambushes:
            send_requests()
        time.sleep(3)
        self.assert_saved_nothing(self.cut_at, self.nodes)
        since = time.monotonic()
        self.give_up(site)
        self.time_failover("after `site gone`", since, survivors)
        self.assert_keeps_serving(survivors)
        self.assert_saved_nothing(self.cut_at, inside)
        self.bring_back(inside, how)
        wait_until(lambda: self.cluster.command("site back", site).returncode == 0, "the order to be taken")
        self.await_both_sites()
        self.recover()
        self.mend_disks()
        self.mend_holders()

    def await_both_sites(self):
        """A lone copy need not be the active. It is not while its disk lies."""

        def has_no_other_risk():
            risks = (risk for site in self.sites().values() for risk in site["risks"])
            return all("which is not the active" in it for it in risks)

        def has_no_moves():
            """The moves are read from etcd, so the answer is 503 while that is slow."""
            node = self.cluster.living()
            code, body = node.http("GET", "/v1/fleet", f"Bearer {node.token}")
            self.assertIn(code, (200, 503), body)
            return code == 200 and not json.loads(body)["moves"]

        wait_until(has_no_other_risk, self.sites, 120)
        # A move does not end while its new copy's disk goes on losing writes.
        self.stop_lying()
        wait_until(lambda: has_no_other_risk() and has_no_moves(), self.sites, 120)

    def give_up(self, site):
        """As the manual says, for nodes that were connected to the lost member of etcd."""
        done = self.cluster.command("site gone", site, "--wait")
        if "too few nodes are left to vote" in done.stderr:
            self.count("operator's word for missing votes")
            done = self.cluster.command("site gone", site, "--wait", "--accept-data-loss")
        self.assertEqual(done.returncode, 0, done.stderr)


class Upgrade(ThreeSites):
    """Rolls from $CANDOR_PREVIOUS, and then gains sites and cold mail. Its rounds lose a site."""

    options = {"nodes": 6, "etcd_members": 3}
    is_current = False

    def prepare(self):
        self.older = os.environ["CANDOR_PREVIOUS"]
        with mock.patch("harness.cluster.CANDOR", self.older), mock.patch("harness.network_cluster.CANDOR", self.older):
            return super().prepare()

    def round(self):
        if not self.is_current:
            self.roll()
            self.turn_features_on()
            self.is_current = True
        self.lose_one_of_three(self.dice.choice(["cut off", "killed", "destroyed"]))

    def replace(self, node, build):
        path = f"/v1/nodes/{node.id}/safe-to-stop"
        wait_until(lambda: node.admin("GET", path)["safe"], lambda: node.admin("GET", path))
        self.count("node replaced", f"{node.id} by {build}")
        self.load.excuse(node)
        node.signal(signal.SIGTERM)
        node.await_death()
        node.entry["command"][-4] = build
        node.start()
        self.recover()

    def roll(self):
        order = self.dice.sample(self.nodes, len(self.nodes))
        for node in order[:3]:
            self.replace(node, CANDOR)
        self.lie(self.dice.choice([it for it in self.nodes if it.copies()]))
        for node in (self.dice.choice(order[:3]), self.dice.choice(order[3:])):
            self.make_active(node, node.copies() if node is not self.liar else [])
            self.upset(node)
        self.mend_disks()
        self.replace(order[0], self.older)
        for node in (*order[3:], order[0]):
            self.replace(node, CANDOR)
        finish = self.load.spawn(self.cluster.command, "upgrade finish")
        time.sleep(self.dice.uniform(0, 0.3))
        self.count("kill amid `upgrade finish`")
        self.kill(victim := self.dice.choice(self.nodes))
        finish.join()
        victim.start()
        self.recover()
        wait_until(lambda: self.cluster.command("upgrade finish").returncode == 0, "the upgrade to finish")
        self.start_withdrawals()

    def turn_features_on(self):
        for node in self.nodes:
            node.site = f"site{(node.id + 1) // 2}"
        for node in self.nodes:
            config = Path(node.entry["config"])
            text = re.sub(r"(?m)^id = (\d)$", self.with_site, config.read_text())
            config.write_text(f'{text}\n[cold]\nurl = "{self.store.url}"\nafter_seconds = 0\nsettle_seconds = 0\n')
            self.replace(node, CANDOR)
        wait_until(lambda: self.sites_used() == 3 and not self.fleet()["moves"], self.fleet, 120)

    def with_site(self, id):
        return f'{id[0]}\nsite = "{self.cluster.node(int(id[1])).site}"'


RUNS = {it.__name__: it for it in (Upgrade, TwoSites, ThreeSites, StandIns, ColdMail)}

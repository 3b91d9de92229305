"""Shared commits, packed tails, returned space, POP3 and events, all at once, amid crashes and pauses."""

import contextlib
import re
import signal
from collections import Counter
from pathlib import Path

from harness import events, mail
from harness.aliases import AliasLoad
from harness.case import FaultCase
from harness.client import Interrupted
from harness.cluster import CANDOR, PASSWORD
from harness.event_checks import CAUSES, EventCheck, Sender, received_ids
from harness.history import OK, Expunge, Save
from harness.load import FOLDERS
from harness.pipeliner import TAIL_SIZES, Pipeliner
from harness.pop3 import Collector
from harness.skewed import SkewedLoad
from harness.system import claim_ports, wait_until
from harness.upsets import Upsets
from test_returned_space import PAGE_BYTES, page_file
from test_upgrades import OLDER, Steps, needs_older_release, start_as

# The start of a body that is too long for the index.
LONG_BODY = re.compile(rb"Subject: (mail-\d+)\r\n(?:.*\r\n){6}(?:.{76}\r\n){26}")
# Twice what a database keeps free.
DOOMED_MEGABYTES = 44
# A command that runs alone names no more.
MOST_IN_A_COMMAND = 3


class Features(Upsets):
    def start_features(self):
        load, self.ids = self.load, {}
        self.pipelined, self.collected, self.doomed = (load.new_user(0) for _ in range(3))
        load.furnish(self.pipelined)
        load.after_stop.append(self.read_all_folders)
        load.longest_rest_seconds = 0.4
        for node in self.cluster.nodes:
            load.spawn(load.repeat, lambda it, dice: it.step(load, dice), Pipeliner(load.history, self.pipelined, node))
            for user in (self.pipelined, self.collected):
                load.spawn(load.repeat, self.send, Sender(load.history, user, node))

    def start_pop3(self):
        load = self.load
        for node in self.cluster.nodes:
            load.spawn(load.repeat, lambda it, _: it.collect(load), Collector(load.history, self.collected, node))

    def send(self, sender, dice):
        sender.send(self.ids, dice.choice(TAIL_SIZES) + dice.choice((0, PAGE_BYTES)))

    def read_all_folders(self):
        with contextlib.closing(self.load.client(self.pipelined, self.cluster.living())) as client:
            client.log_in()
            for folder in FOLDERS:
                for uid, subject, _ in client.list(folder):
                    client.fetch(uid, subject)
                for subject, id in received_ids(client.imap.bodies(folder).values()).items():
                    self.assertEqual(self.ids.setdefault(subject, id), id)

    def pages(self):
        self.cluster.wait_healthy()
        self.cluster.checkpoint()
        with open(page_file(self.cluster.living()), "rb") as file:
            yield from iter(lambda: file.read(PAGE_BYTES), b"")

    def returned_pages(self):
        return {number for number, page in enumerate(self.pages()) if b"this page is a hole" in page}

    def packed_subjects(self):
        found = (LONG_BODY.findall(page) for page in self.pages() if page.count(b"..dots") > 1)
        return {subject.decode() for subjects in found if len(subjects) > 1 for subject in subjects}

    def epoch(self):
        return self.cluster.databases()[0]["epoch"]

    def returns_space(self):
        """Fills an account, which takes returned pages back, and deletes it. A failover may put the rest off."""
        with contextlib.closing(self.cluster.living().lmtp()) as lmtp:
            for _ in range(DOOMED_MEGABYTES):
                lmtp.deliver(self.doomed, mail.message("doomed", 1_000_000))
        before, epoch = self.returned_pages(), self.epoch()
        self.assertEqual(self.cluster.command("user delete", self.doomed).returncode, 0)
        self.assertEqual(self.cluster.command("user add", self.doomed, "--password", PASSWORD).returncode, 0)
        wait_until(lambda: self.returned_pages() - before or self.epoch() != epoch, "returned space", 120, pause=0.5)
        return self.epoch() == epoch

    def await_each_feature(self):
        first = len(self.load.history)

        def done(kind, user):
            ours = (it for it in self.load.history[first:] if isinstance(it, kind) and it.user == user)
            return {subject for it in ours if it.outcome == OK for subject in it.subjects}

        wait_until(lambda: done(Save, self.pipelined) & self.packed_subjects(), "new mail to be packed", pause=0.5)
        wait_until(lambda: done(Expunge, self.collected), "a QUIT that deletes")
        wait_until(self.returns_space, "space to be returned under one active", 300)

    def strand_active(self):
        """Its clients hear "try again" for changes that may yet commit, which no event may call done or undone."""
        active = self.active_of(0)
        sender = Sender(self.load.history, self.pipelined, active)
        self.load.excuse(*self.cluster.nodes)
        with self.assertRaises(Interrupted):
            sender.send(self.ids, TAIL_SIZES[0], lambda: [it.pause() for it in self.cluster.others(active)])
        for node in self.cluster.others(active):
            node.resume()
        self.recover()

    def upset_and_check(self):
        for upset in self.upsets():
            self.await_each_feature()
            self.cluster.wait_healthy()
            upset(self.active_of(0))
            self.recover()
        self.strand_active()
        self.check_history()
        print(f"{len(self.packed_subjects())} packed messages, {len(self.returned_pages())} returned pages")
        self.check_events([it for node in self.cluster.nodes for it in events.logged_events(node)])

    def check_events(self, logged):
        counts = Counter()
        for user in (self.pipelined, self.collected):
            stored = events.history(self.cluster.living(), user, limit=1000)["events"]
            own = [it for it in logged if it.get("account") == user]
            entries = [it for it in self.load.history if it.user == user]
            for told in (own, stored):
                self.assertTrue(told)
                self.assertEqual(EventCheck(entries, self.ids).untrue(told), [])
            counts.update((it["event"], it["outcome"]) for it in own)
        shared = sum(it["event"] in ("copy", "move") and it["count"] > MOST_IN_A_COMMAND for it in logged)
        print(f"{len(self.ids)} ids, {shared} shared commits of COPY or MOVE, {counts.total()} events: {dict(counts)}")
        self.assertTrue(self.ids and shared and all(counts[kind, "ok"] for kind in CAUSES))


class NewCluster(Features, FaultCase):
    def prepare(self):
        self.start(databases=1, users=12, cache_mib=4, return_space=True).wait_healthy()
        return SkewedLoad(self.cluster)

    def test_no_mail_is_lost_and_no_event_is_untrue(self):
        self.start_features()
        self.start_pop3()
        AliasLoad(self.load, "named@example.test")
        self.upset_and_check()


class OnALyingDisk(Features, FaultCase):
    def prepare(self):
        self.start(databases=1, users=12, cache_mib=4, return_space=True, faulty_disks=True).wait_healthy()
        return SkewedLoad(self.cluster)

    def test_no_mail_is_lost_while_the_actives_disk_drops_page_writes(self):
        self.start_features()
        self.start_pop3()
        liar = self.active_of(0)
        self.load.excuse(*self.cluster.nodes)
        liar.fault("rates", rates={"drop": 0.2}, files=["pages"])

        def has_met_its_lies():
            self.run_load(2)
            # A slow disk may have it refused.
            liar.http("POST", "/v1/databases/0/checkpoint", f"Bearer {liar.token}")
            liar.fault("drop-page-cache")
            return liar.ledger()["effective"].get("drop", 0) >= 100 and liar.count("pages_detected")

        wait_until(has_met_its_lies, "lost writes to be noticed", 300)
        liar.fault("clear")
        self.crash(liar)
        self.recover()
        self.assertEqual(self.cluster.verify(0)["unrepairable"], 0)
        self.check_history()
        self.check_events([it for node in self.cluster.nodes for it in events.logged_events(node)])


@needs_older_release
class Roll(Features, Steps, FaultCase):
    uses_etcd = True

    def prepare(self):
        self.start_older(databases=1, users=12, cache_mib=4)
        return SkewedLoad(self.cluster)

    def roll(self, node, build, upset):
        """The node leads the other build's copies, and then fails."""
        self.load.excuse(*self.cluster.nodes)
        node.signal(signal.SIGTERM)
        node.await_death()
        start_as(build, node)
        self.recover()
        self.make_active(node, [0])
        self.run_load(1)
        upset(node)
        self.recover()

    def test_the_same_holds_forward_back_forward_and_after_the_finish(self):
        self.start_features()
        first, second, third = self.dice.sample(self.cluster.nodes, 3)
        for node, build in [(first, CANDOR), (second, CANDOR), (first, OLDER), (third, CANDOR), (first, CANDOR)]:
            self.roll(node, build, self.dice.choice(self.upsets()))
        self.assertEqual(self.returned_pages(), set())
        self.finish()
        for port, node in enumerate(self.cluster.nodes, claim_ports()):
            node.entry["pop3"], config = f"127.0.0.1:{port}", Path(node.entry["config"])
            added = f'return_space = true\n[listen]\npop3 = "{node.entry["pop3"]}"'
            without = re.sub(r"(?m)^(pop3|return_space) = .*\n", "", config.read_text())
            config.write_text(without.replace("[listen]", added))
        self.crash_all(self.active_of(0))
        self.recover()
        self.start_pop3()
        AliasLoad(self.load, "named@example.test")
        self.upset_and_check()

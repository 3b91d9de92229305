"""What all runs share: the cluster, every kind of client, the faults, and the verdict."""

import contextlib
import json
import math
import os
import random
import shutil
import signal
import time
from collections import Counter

from .. import proofs
from ..archive import ArchiveCase, Folder
from ..cold import objects_of
from ..history import OK, Save
from ..lmtp import stuffed
from ..load import Load
from ..network_cluster import NetworkCluster
from ..sites import SiteCase
from ..skewed import SkewedLoad
from ..syncing.crowd import Crowd
from ..system import in_parallel, is_running, wait_until
from . import searches, verdict
from .withdrawals import OPERATOR, Withdrawals

LIES = {"drop": 0.15, "misdirect": 0.01, "tear": 0.01, "flip-bit": 0.01}
# So that some of them strike pages which clients read again.
LEAST_LIES = 30
# As docs/operating/sites.md advises.
ETCD_OPTIONS = ("--heartbeat-interval=50", "--election-timeout=500", "--pre-vote")


class PipeliningLoad(SkewedLoad):
    def deliver(self, client, dice):
        """Half of the mail comes in one write, so that a node may save it beside its recipient's look-up."""
        if dice.random() < 0.5:
            return super().deliver(client, dice)
        with client.saving(dice.choice(self.sizes), by_lmtp=True) as (_, message):
            client.lmtp = client.lmtp or client.node.lmtp()
            envelope = f"MAIL FROM:<>\r\nRCPT TO:<{client.user}>\r\nDATA\r\n"
            client.lmtp.send(envelope.encode() + stuffed(message))
            for code in (250, 250, 354, 250):
                client.lmtp.expect(code)

    def read_everything(self):
        """The other accounts have clients that read them at the end."""
        Load.read_everything(self)
        in_parallel(self.read_mailbox, self.cool)


class Recorded(SiteCase):
    """A subclass has `options` and a `round`, which is repeated for `seconds`."""

    seed, seconds = 0, 0
    # Whether cold mail and withdrawals work from the start.
    is_current = True
    mailbox, restore, try_restore = ArchiveCase.mailbox, ArchiveCase.restore, ArchiveCase.try_restore

    def prepare(self):
        self.dice = random.Random(f"{self.seed} {type(self).__name__}")
        self.faults, self.figures, self.failures = Counter(), Counter(), []
        self.archive, self.store = Folder(self), Folder(self, "cold")
        self.key = self.folder / "archive.key"
        self.key.write_text(os.urandom(32).hex())
        init = ["--archive", self.archive.url, "--archive-key", self.key]
        init += ["--cold", self.store.url, "--cold-after", 0, "--cold-settle", 0] * self.is_current
        usual = {"databases": 2, "users": 48, "cache_mib": 8, "log_mib": 32, "faulty_disks": True}
        usual |= {"init_options": init, "etcd_options": ETCD_OPTIONS}
        self.cluster = NetworkCluster(self.folder, **usual, **self.options)
        self.addCleanup(self.cluster.destroy)
        self.nodes, self.etcd, self.network = self.cluster.nodes, self.cluster.etcd, self.cluster.network
        self.archive.path.mkdir()
        self.store.path.mkdir()
        self.cluster.start()
        self.succeed("archive begin")
        self.idle_users, self.liar = [], None
        load = PipeliningLoad(self.cluster)
        load.longest_rest_seconds = 0.15 * len(self.nodes)
        return load

    def runTest(self):
        load = self.load
        Crowd(load, load.new_user, [self.dice.choice(list(load.users))], self.seed).start()
        searches.start(load)
        if self.is_current:
            self.start_withdrawals()
        try:
            until = time.monotonic() + self.seconds
            self.round()
            while time.monotonic() < until:
                self.round()
            self.audit()
        except Exception as error:
            self.failures.append(f"the run broke off: {error!r}")
            self.break_off()
            raise
        finally:
            self.judge()

    def start_withdrawals(self):
        Withdrawals(self.load, [self.load.new_user(id) for id in self.load.users]).start()

    def break_off(self):
        """Saves what the nodes say, and kills them, so that every request comes to its end."""
        self.load.excuse(*self.nodes)
        self.load.stopping.set()
        for node in (it for it in self.nodes if it.up):
            with contextlib.suppress(OSError, AssertionError):
                (self.folder / f"node{node.id}.json").write_text(json.dumps(node.status(), indent=1))
        self.cluster.stop(signal.SIGKILL)
        time.sleep(3)

    def count(self, fault, detail=""):
        self.note(f"{fault} {detail}")
        self.faults[fault] += 1

    def kill(self, *nodes):
        """At one moment."""
        self.load.excuse(*nodes)
        if self.liar in nodes:
            self.stop_lying()
        for step in ("pause", "kill"):
            for node in nodes:
                getattr(node, step)()

    def restart(self, *nodes):
        in_parallel(lambda node: node.start(), nodes)

    def time_failover(self, name, since, survivors):
        seconds = max(self.load.wait_for_mail(since, survivors).values())
        self.figures[f"longest wait, {name}"] = max(self.figures[f"longest wait, {name}"], round(seconds, 1))

    def upset(self, node):
        """Kills, pauses or cuts off one node. The others' clients must not get an error."""
        how, others = self.dice.choice(["kill", "pause", "cut"]), self.cluster.others(node)
        self.count(how, f"of node {node.id}")
        self.load.excuse(node)
        send_requests = self.load.ambush(node)
        if how == "cut":
            node.up = False
            self.network.partition([node], others + self.cluster.etcd_members)
        else:
            self.kill(node) if how == "kill" else node.pause()
        since = time.monotonic()
        send_requests()
        self.time_failover("one node", since, others)
        time.sleep(self.dice.uniform(0, 2))
        {"kill": node.start, "pause": node.resume, "cut": self.heal}[how]()
        self.recover()

    def recover(self):
        self.cluster.wait_healthy()
        self.assert_served(self.nodes)
        # A resting client has yet to learn that its connection broke.
        time.sleep(self.load.longest_rest_seconds)
        super().recover()

    def lie(self, node, files=("pages",)):
        """Its disk has lied when this returns, and goes on."""
        self.liar, self.lies_before = node, self.lies_of(node)
        with proofs.waived():
            node.fault("rates", rates=LIES, files=list(files))

        def has_lied():
            for database in node.copies():
                node.http("POST", f"/v1/databases/{database}/checkpoint", f"Bearer {node.token}")
            node.fault("drop-page-cache")
            return self.lies_of(node) >= self.lies_before + LEAST_LIES

        self.count("lying disk", f"of node {node.id}, in {files}")
        wait_until(has_lied, "the disk to lie", pause=0.3)

    def lies_of(self, node):
        return sum(node.faults_struck().get(kind, 0) for kind in LIES)

    def stop_lying(self):
        if liar := self.liar:
            liar.fault("clear")
            self.liar = None
            self.figures["bad writes"] += self.lies_of(liar) - self.lies_before

    def mend_disks(self):
        self.stop_lying()
        self.cluster.wait_healthy()
        for database in self.cluster.databases():
            self.assertEqual(self.cluster.verify(database)["unrepairable"], 0)

    def forget_and_crash(self, nodes, survivors, is_etcd_down=False):
        """Their disks lose the last writes, and their nodes restart."""
        self.count("two disks forget" + " without etcd" * is_etcd_down, f"on nodes {[it.id for it in nodes]}")
        self.load.excuse(*self.nodes)
        self.stop_lying()
        if is_etcd_down:
            self.etcd.kill()
        for node in nodes:
            node.fault("start-cache-fault")
        self.run_load(self.dice.uniform(0, 1))
        self.kill(*nodes)
        for node in nodes:
            node.forget_saved_commits()
        if is_etcd_down:
            self.etcd.start()
        self.restart(*nodes)
        self.assert_served(survivors)

    def harm_holder(self, holder):
        """Deletes, cuts short, alters or swaps most of its objects. Mend it before the other is harmed."""
        paths = wait_until(lambda: sorted(objects_of(holder).values()), "cold mail")
        self.count("lying holder", holder.url)
        stranger = paths[0].read_bytes()
        for path in self.dice.sample(paths[1:], len(paths) * 3 // 4):
            own = path.read_bytes()
            at = self.dice.randrange(len(own))
            wrong = self.dice.choice([None, own[:at], own[:at] + bytes([own[at] ^ 1]) + own[at + 1 :], stranger])
            path.unlink() if wrong is None else path.write_bytes(wrong)
            self.figures["objects harmed"] += 1

    def mend_holders(self):
        def verify():
            node = self.cluster.living()
            code, self.last_answer = node.http("POST", "/v1/cold/verify", f"Bearer {node.token}")
            return code == 200 and json.loads(self.last_answer)

        report = wait_until(verify, lambda: f"a check of cold mail: {self.last_answer}", pause=0.5)
        self.assertEqual(report["unrepairable"], 0)
        self.figures["most cold objects"] = max(self.figures["most cold objects"], report["objects"])
        return report

    def audit(self):
        self.mend_disks()
        self.recover()
        self.load.stop()
        self.load.read_everything()
        self.assertTrue(all(is_running(node.pid) for node in self.nodes), "a node has died by itself")
        self.assert_copies_identical()
        self.mend_holders()
        self.assertEqual(self.mend_holders()["bad"], 0)
        cold = self.nodes[0].status()["cold"]["messages"]
        self.assertTrue(cold and self.figures["objects harmed"] and self.figures["bad writes"], self.figures)
        self.compare_with_a_restore()

    def compare_with_a_restore(self):
        """The archive alone must have every folder, flag and byte, after all that it went through."""
        users = sorted({it.user for it in self.load.history} - {OPERATOR})
        wait_until(lambda: self.cluster.command("archive flush").returncode == 0, "a flush")
        saved = in_parallel(self.mailbox, users)
        self.cluster.stop(signal.SIGKILL)
        shutil.rmtree(self.store.path)
        restored = self.restore("restored")
        found = in_parallel(lambda user: self.mailbox(user, restored), users)
        self.assertEqual([user for user, one, other in zip(users, saved, found) if one != other], [])
        self.figures["messages restored"] = sum(len(folder) for it in found for folder in it.values())

    def judge(self):
        entries = [it for it in self.load.history if it.end < math.inf or not self.failures]
        outages = self.load.outages
        violations = verdict.check(entries, outages)
        (self.folder / "violations.log").write_text("".join(f"{kind}: {detail}\n" for kind, detail in violations))
        if not violations and not self.failures:
            self.figures["forgeries caught"], missed = verdict.missed_forgeries(entries, outages)
            self.failures += [f"a forged record passed: {kind}" for kind in missed]
        self.failures += [f"node {it.id} panicked" for it in self.nodes if "panicked" in it.logged()]
        self.failures += [f"{kind}: {detail}" for kind, detail in violations[:3]]
        self.figures["messages saved"] = sum(isinstance(it, Save) and it.outcome == OK for it in entries)
        result = {
            "failures": self.failures,
            "faults": self.faults,
            "figures": self.figures,
            "requests": Counter(it.outcome for it in entries),
            "succeeded": Counter(type(it).__name__ for it in entries if it.outcome == OK),
            "violations": Counter(it.kind for it in violations),
        }
        (self.folder / "result.json").write_text(json.dumps(result, indent=1))

"""Deleted accounts and queued redirects, beside checked load and amid crashes and pauses."""

import contextlib
import time
from collections import Counter, defaultdict
from pathlib import Path

from harness import checker, mail
from harness.case import FaultCase
from harness.client import SUBJECT, Client
from harness.cluster import PASSWORD
from harness.history import OK, Save
from harness.sieve import ManageSieve, Relay
from harness.skewed import SkewedLoad
from harness.system import wait_until
from harness.upsets import Upsets
from test_sieve import REPEAT

# 10 MB, which take over 2 s to zero. The small ones lie in index pages.
DOOMED_SIZES = [300, 1_500, 40_000, 1_000_000] * 10
# Fewer than an outbox holds.
MOST_REDIRECTS = 240


class DeletedAccounts(Upsets, FaultCase):
    def prepare(self):
        self.start(databases=1, users=12, cache_mib=4).wait_healthy()
        return SkewedLoad(self.cluster)

    def fill(self, user, neighbour):
        """Their pages alternate. Returns the UIDVALIDITY of the user, whose mail must be just this."""
        node, history = self.cluster.living(), []
        own, other = Client(history, user, node), self.load.client(neighbour, node)
        with contextlib.closing(own), contextlib.closing(other):
            for size in DOOMED_SIZES:
                own.deliver(size)
                other.deliver(min(size, 40_000))
            own.log_in()
            for uid, subject, _ in own.list():
                own.fetch(uid, subject)
        self.assertEqual(checker.check(history), [])
        return own.validity

    def test_no_neighbour_loses_mail_and_no_new_owner_gets_any(self):
        doomed, neighbour, validities = self.load.new_user(0), self.load.new_user(0), []
        for upset in self.upsets():
            validities.append(self.fill(doomed, neighbour))
            active = self.active_of(0)
            active.admin("DELETE", f"/v1/users/{doomed}")
            time.sleep(self.dice.uniform(0, 1.5))
            upset(active)
            self.recover()
            for node in self.cluster.nodes:
                self.assertEqual(node.http("GET", f"/v1/users/{doomed}", f"Bearer {node.token}")[0], 404)
            result = self.cluster.command("user add", doomed, "--password", PASSWORD)
            self.assertEqual(result.returncode, 0, result.stderr)
        validities.append(self.fill(doomed, neighbour))
        self.assertEqual(validities, sorted(set(validities)))
        self.cluster.checkpoint()
        self.check_history()


class Redirects(Upsets, FaultCase):
    def prepare(self):
        self.relay = Relay()
        self.addCleanup(self.relay.shutdown)
        self.start(databases=1, users=12, cache_mib=4)
        for node in self.cluster.nodes:
            node.kill()
        for node in self.cluster.nodes:
            config = Path(node.entry["config"])
            config.write_text(config.read_text().replace("[delivery]", f'[delivery]\nrelay = "{self.relay.address}"'))
            node.start()
        self.cluster.wait_healthy()
        return SkewedLoad(self.cluster)

    def saves(self, user):
        return [entry for entry in list(self.load.history) if isinstance(entry, Save) and entry.user == user]

    def send(self, client, dice):
        if self.is_sending and len(self.saves(client.user)) < MOST_REDIRECTS:
            self.load.deliver(client, dice)
        time.sleep(0.2)

    def relayed(self):
        """The texts, by subject."""
        found = defaultdict(list)
        for *_, text in list(self.relay.taken):
            found[SUBJECT.search(text)[0].decode()].append(text)
        return found

    def test_each_reaches_the_relay_and_each_repeat_is_marked(self):
        user, self.is_sending = self.load.new_user(0), True
        ManageSieve(self.cluster.living(), user).install('require "copy"; redirect :copy "far@away.test";')
        for node in self.cluster.nodes:
            self.load.spawn(self.load.repeat, self.send, self.load.client(user, node))
        put_off = []
        for number, upset in enumerate(self.upsets()):
            since, self.relay.mood = time.monotonic(), ("450", "mute", "down")[number % 3]
            time.sleep(2)
            put_off += [save for save in self.load.acknowledged(since, Save) if save.user == user]
            # Half of the time, the fault meets an outbox that is being emptied.
            if self.dice.random() < 0.5:
                self.relay.mood = "250"
                time.sleep(self.dice.uniform(3, 4))
            upset(self.active_of(0))
            self.relay.mood = "250"
            self.recover()
        self.is_sending = False
        self.check_history()

        saves = {save.subjects[0]: save for save in self.saves(user)}
        saved = {subject for subject, save in saves.items() if save.outcome == OK}
        self.assertTrue(put_off)
        # The pause before the next try grows with the time that the faults took.
        wait_until(lambda: saved <= self.relayed().keys(), lambda: saved - self.relayed().keys(), 300, pause=0.5)
        marks = Counter()
        for subject, texts in self.relayed().items():
            digests = {mail.digest(mail.without_trace(text.removeprefix(REPEAT))) for text in texts}
            self.assertEqual(digests, {saves[subject].digest}, subject)
            self.assertLessEqual(sum(not text.startswith(REPEAT) for text in texts), 1, subject)
            marks.update(text.startswith(REPEAT) for text in texts)
        print(f"{len(saved)} redirects, {len(put_off)} put off, {marks[True]} marked as repeats")

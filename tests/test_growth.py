"""`candor database grow` adds databases, and moves accounts into them while mail flows."""

import contextlib
import datetime
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import forcing
from harness.archive import ArchiveCase, moment
from harness.case import FaultCase
from harness.cluster import CANDOR, PASSWORD, address, candor
from harness.fleet import Fleet
from harness.load import Load
from harness.syncing.crowd import Crowd
from harness.system import in_parallel, wait_until

MBSYNC = """
IMAPStore far
Host 127.0.0.1
Port {port}
User {user}
Pass {password}
SSLType None
AuthMechs LOGIN

MaildirStore near
Inbox {home}/INBOX

Channel inbox
Far :far:
Near :near:
Create Near
SyncState *
"""


class Growing(Fleet, ArchiveCase):
    def growth(self, cluster=None):
        return (cluster or self.cluster).living().admin("GET", "/v1/growth")

    def homes(self, cluster=None):
        cluster = cluster or self.cluster
        # The admin port holds 256 connections, and closes the oldest beyond that.
        with ThreadPoolExecutor(64) as pool:
            return dict(zip(self.users(), pool.map(cluster.database_of, self.users()), strict=True))

    def assert_each_account_once(self, cluster, more=()):
        listed = cluster.command("user list")
        self.assertEqual(listed.returncode, 0, listed.stderr)
        self.assertEqual(sorted(listed.stdout.split()), sorted([*self.users(), *more]))

    def statuses(self):
        def status(user):
            with contextlib.closing(self.cluster.living().imap(user)) as session:
                return session.status("INBOX", "MESSAGES UIDNEXT UIDVALIDITY HIGHESTMODSEQ")

        return dict(zip(self.users(), in_parallel(status, self.users()), strict=True))


class Commands(Growing):
    uses_etcd = True

    def test_it_grows_in_racks_and_every_kind_of_restore_follows_the_accounts(self):
        cluster = self.start(nodes=5, racks=3, users=24)
        self.deliver(self.users(), 2)
        self.deliver(self.users()[:6], size=2_500_000)
        self.flush()
        homes, before, statuses = self.homes(), self.all_mail(), self.statuses()
        earlier = moment()
        for number, why in ((1, "cannot have fewer"), (0, "fewer"), (5000, "at most 400")):
            self.assert_refused(why, "POST", "/v1/growth", {"to": number})
        self.assert_refused("bad JSON", "POST", "/v1/growth", {"to": -3}, code=400)
        self.assertIn("has 2 databases", self.succeed("database grow", "--to", 2))

        self.assertIn("has 5 databases", self.succeed("database grow", "--to", 5))
        self.assertEqual(set(self.homes().values()), set(range(5)))
        self.assert_racks_apart()
        self.assertEqual((self.all_mail(), self.statuses()), (before, statuses))
        self.assert_each_account_once(cluster)

        user = next(user for user, home in self.homes().items() if home != homes[user])
        digests = sorted(it[2] for it in self.mailbox(user)["INBOX"].values())
        for at in (earlier, moment()):
            session = cluster.living().imap(user)
            for command in ("SELECT INBOX", "STORE 1:* +FLAGS (\\Deleted)", "CLOSE"):
                session.ok(command)
            self.succeed("user restore", user, "--at", at)
            self.assertEqual(sorted(it[2] for it in self.mailbox(user)["INBOX"].values()), digests)

        latest = self.all_mail()
        self.flush()
        cluster.stop()
        cluster.start()
        self.assertEqual(self.all_mail(), latest)
        cluster.stop()
        verified = candor("archive", "verify", "--from", self.archive.url, "--key", self.key)
        self.assertIn("database 4", verified.stdout, verified.stderr)
        restored = self.restore("earlier", "--at", earlier)
        self.assertEqual(self.all_mail(restored), before)
        restored.stop()

        self.confirms_accounts = False
        restored = self.restore("latest")
        self.assertIn("confirm-accounts", restored.command("database grow", "--to", 6).stderr)
        for verb in (("database confirm-accounts", "--all"), ("database grow", "--to", 6)):
            done = restored.command(*verb)
            self.assertEqual(done.returncode, 0, done.stderr)
        self.assertEqual(self.all_mail(restored), latest)

        [folder] = self.archive.path.glob("*/db4")
        shutil.rmtree(folder)
        refused = self.try_restore("incomplete", "--archive-key", self.key)
        self.assertEqual(refused.returncode, 1)
        self.assertIn("database 4", refused.stderr)

    def test_a_source_that_is_forced_back_to_before_the_growth_gets_no_account_back(self):
        cluster = self.start(databases=1, users=12)
        self.deliver(self.users())
        self.flush()
        cluster.stop()
        (self.folder / "old-disk").mkdir()
        old = [node.copy_disk(self.folder / f"old-disk/{node.id}") for node in cluster.nodes]
        cluster.start()
        self.succeed("database grow", "--to", 2)
        moved = [user for user, home in self.homes().items() if home == 1]
        self.assertTrue(0 < len(moved) < 12)
        self.deliver(moved)
        before, statuses = self.all_mail(), self.statuses()

        disks = dict(zip(cluster.nodes, old, strict=True))
        forcing.take_back(cluster.nodes, lambda: forcing.put_copies_back(cluster.nodes, 0, disks))
        wait_until(lambda: cluster.databases()[1]["state"] == "online", cluster.summary)
        forcing.force(cluster, 0)

        self.assertEqual(self.mailbox(moved[0]), before[self.users().index(moved[0])])
        self.assert_each_account_once(cluster)
        self.succeed("database confirm-accounts", 0)
        self.assertEqual(self.all_mail(), before)
        self.assert_each_account_once(cluster)
        for user, status in self.statuses().items():
            self.assertEqual(status == statuses[user], user in moved, user)


class UnderLoad(FaultCase, Growing):
    # By their hashes, these users' slots are among those that move.
    MOVING = (4, 18, 33, 38, 42, 44, 46, 48, 54, 57, 65)

    def prepare(self):
        self.start(databases=48, users=400, cache_mib=16, faulty_disks=True).wait_healthy()
        self.spare = list(map(address, self.MOVING))
        self.quiet = [user for user in self.users() if user not in self.spare]
        self.deliver(self.quiet)
        load = Load(self.cluster)
        load.users = {self.cluster.database_of(it): it for it in (self.spare.pop() for _ in range(4))}
        return load

    def mbsync(self, user):
        """Returns the names of its files."""
        home, port = self.folder / user, self.cluster.living().entry["imap"].split(":")[1]
        home.mkdir(exist_ok=True)
        config = home / "config"
        config.write_text(MBSYNC.format(port=port, user=user, password=PASSWORD, home=home))
        done = subprocess.run(["mbsync", "-c", config, "-a"], capture_output=True, check=False)
        self.assertEqual(done.returncode, 0, done.stderr)
        return sorted(path.name for path in home.glob("INBOX/*/*"))

    def note_moments_in_mid_move(self, moments, ended):
        has_begun = False
        while not ended.wait(0.05):
            now = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
            with contextlib.suppress(OSError, AssertionError):
                slots = self.cluster.node(3).admin("GET", "/v1/growth")["slots_to_move"]
                if slots and has_begun:
                    moments.append(now)
                has_begun |= 0 < (slots or 0) < 12_000

    def test_48_databases_grow_to_60_and_a_restore_to_mid_move_has_each_account_once(self):
        cluster, synced = self.cluster, self.spare.pop()
        Crowd(self.load, lambda _: self.spare.pop(), list(self.load.users)[:2]).start()
        self.deliver([synced], 20)
        files = self.mbsync(synced)
        self.assertEqual(len(files), 20)
        self.flush()
        cluster.node(3).fault("rates", rates={"drop": 0.03, "tear": 0.01}, files=["pages"])
        # Otherwise the whole move takes under a second.
        for node in cluster.nodes:
            node.fault("slow", delay_ms=50)

        moments, ended = [], threading.Event()
        self.addCleanup(ended.set)
        threading.Thread(target=self.note_moments_in_mid_move, args=(moments, ended)).start()
        with open(self.folder / "grow.log", "wb") as log:
            command = [CANDOR, "database", "grow", "--dir", cluster.dir, "--to", "60"]
            grow = subprocess.Popen(command, stdout=log, stderr=log)
        self.addCleanup(grow.kill)
        wait_until(lambda: moments, "some slots to have moved")
        # Each is the mover when it dies, or takes over from it.
        for node in cluster.nodes[:2]:
            self.load.excuse(node)
            node.kill()
            self.load.wait_for_mail(time.monotonic())
            node.start()
            self.recover()
        cluster.node(3).fault("slow", delay_ms=0)
        # This node still groups them by their first databases.
        late = [f"late{number}@example.test" for number in range(300)]
        cluster.node(3).admin("PUT", "/v1/test-users", {"addresses": late, "password": PASSWORD})
        self.assertEqual(grow.wait(300), 0, (self.folder / "grow.log").read_text())
        ended.set()

        homes = self.homes()
        self.assertEqual(set(homes.values()) - set(range(48)), set(range(48, 60)))
        self.assertTrue(all(homes[address(number)] >= 48 for number in self.MOVING))
        self.assertEqual(self.mbsync(synced), files)
        self.assert_each_account_once(cluster, late)
        cluster.checkpoint()
        cluster.node(3).fault("clear")
        in_parallel(cluster.verify, range(60))
        self.assertGreater(cluster.node(3).count("pages_detected"), 0)
        self.check_history()

        self.flush()
        expected = in_parallel(self.mailbox, [*self.quiet, synced])
        cluster.destroy()
        restored = self.restore("mid-move", "--at", moments[0])
        found = in_parallel(lambda user: self.mailbox(user, restored), [*self.quiet, synced])
        self.assertEqual(found, expected)
        self.assert_each_account_once(restored)
        self.assertTrue(0 < self.growth(restored)["slots_to_move"] < 13_104)

"""Every body stays whole while tails are packed, nodes die and the accounts move to new databases."""

import contextlib
import random
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import mail
from harness.archive import moment
from harness.case import ClusterCase
from harness.cluster import address
from harness.imap import ImapError
from harness.system import wait_until

FOLDERS = ("INBOX", "Kept")
SIZES = (2500, 5000, 9000, 14_000, 16_500, 40_000)


class Owner:
    """Keeps some dozens of messages, and knows what each of its folders must hold. Its own node never dies."""

    def __init__(self, cluster, number):
        self.cluster, self.user, self.random = cluster, address(number), random.Random(number)
        self.folders, self.steps = {name: [] for name in FOLDERS}, 0
        self.session = cluster.nodes[0].imap(self.user)
        self.session.ok("CREATE Kept")

    def read(self):
        def attempt():
            try:
                self.session = self.session or self.cluster.nodes[0].imap(self.user)
                found = {name: sorted(self.session.bodies(name).items()) for name in FOLDERS}
                return {name: [mail.digest(body) for _, body in found[name]] for name in FOLDERS}
            except (OSError, ImapError):
                self.session = None

        return wait_until(attempt, f"the mail of {self.user}", 120)

    def step(self):
        self.steps += 1
        source, target = self.random.sample(FOLDERS, 2)
        held, after = self.folders[source], dict(self.folders)
        if len(held) < 25 or self.random.random() < 0.7 and len(held) < 60:
            message = mail.message(f"{self.user} {self.steps}", self.random.choice(SIZES) + self.random.randrange(900))
            commands, after[source] = [(f"APPEND {source}", message)], [*held, mail.digest(message)]
        else:
            places = sorted(self.random.sample(range(len(held)), self.random.choice((1, 3, 20))))
            numbers, verb = ",".join(str(it + 1) for it in places), self.random.choice(("COPY", "MOVE", None, None))
            commands = [(f"SELECT {source}",)]
            if verb:
                commands.append((f"{verb} {numbers} {target}",))
                after[target] = after[target] + [held[it] for it in places]
            else:
                commands += [(r"STORE 1:* FLAGS ()",), (rf"STORE {numbers} FLAGS (\Deleted)",), ("EXPUNGE",)]
            if verb != "COPY":
                after[source] = [it for place, it in enumerate(held) if place not in places]
        allowed = [self.folders, after]
        with contextlib.suppress(OSError, ImapError):
            for command in commands:
                self.session.ok(*command)
            allowed = [after]
        self.folders = self.read() if len(allowed) > 1 or self.steps % 8 == 0 else after
        assert self.folders in allowed, f"{self.user}, after {commands[-1][0]}"

    def work(self, stop):
        while not stop.is_set():
            self.step()


class Packing(ClusterCase):
    uses_etcd = True

    def test_bodies_outlast_copies_expunges_failovers_a_growth_and_a_restore(self):
        cluster = self.start(databases=1, users=6, archive=f"file://{self.folder}/archive")
        cluster.wait_healthy()
        owners, stop = [Owner(cluster, number) for number in range(6)], threading.Event()

        def succeed(*command):
            result = cluster.command(*command, seconds=240)
            self.assertEqual(result.returncode, 0, result.stderr)

        def let_work(steps):
            goals = [it.steps + steps for it in owners]
            for owner, goal, task in zip(owners, goals, tasks, strict=True):
                wait_until(lambda o=owner, g=goal, t=task: o.steps >= g or t.done() and t.result(), "work", 120)

        with ThreadPoolExecutor(len(owners)) as pool, contextlib.ExitStack() as ending:
            ending.callback(stop.set)
            tasks = [pool.submit(it.work, stop) for it in owners]
            for node in map(cluster.node, (2, 3, 2)):
                wait_until(lambda id=node.id: cluster.command("switchover", 0, "--to", id).returncode == 0, "a move")
                let_work(60)
                node.kill()
                let_work(20)
                node.start()
                cluster.wait_healthy()
            succeed("database grow", "--to", 4)
            let_work(60)
        for task in tasks:
            task.result()
        self.assertEqual([it.read() for it in owners], [it.folders for it in owners])

        moved, at = next(it for it in owners if cluster.database_of(it.user) != 0), moment()
        for name in FOLDERS:
            for command in (f"SELECT {name}", r"STORE 1:* FLAGS (\Deleted)", "CLOSE"):
                moved.session.ok(command)
        succeed("archive flush")
        succeed("user restore", moved.user, "--at", at)
        self.assertEqual(moved.read(), moved.folders)
        self.assert_copies_identical()
        self.assertEqual([node.id for node in cluster.nodes if "packing tails" in node.logged()], [])

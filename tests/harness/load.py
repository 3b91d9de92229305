"""LMTP and IMAP load for one user of every database, through every node at once."""

import contextlib
import random
import threading
import time

from .client import Client, Interrupted
from .history import OK, Change, Outage, Save
from .system import in_parallel, wait_until

FOLDERS = ("INBOX", "Archive")
KEYWORDS = ("$Work", "$Later", "\\Flagged", "\\Seen")
SIZES = [300] * 6 + [4_000] * 8 + [40_000] * 5 + [300_000]


class Load:
    def __init__(self, cluster):
        self.cluster = cluster
        self.users = cluster.one_user_per_database()
        self.history = []
        self.outages = []
        self.doubtful = set()
        self.threads = []
        self.crashes = []
        self.longest_rest_seconds = 0.15
        self.sizes = SIZES
        self.stopping = threading.Event()

    def client(self, user, node):
        return Client(self.history, user, node)

    def spawn(self, function, *arguments):
        def run():
            try:
                function(*arguments)
            except Interrupted:
                pass
            except Exception as error:
                self.crashes.append(error)

        thread = threading.Thread(target=run, daemon=True)
        self.threads.append(thread)
        thread.start()
        return thread

    def start(self):
        for user in self.users.values():
            with contextlib.closing(self.cluster.living().imap(user)) as session:
                session.ok("CREATE Archive")
            for node in self.cluster.nodes:
                for step in (self.deliver, self.tidy):
                    self.spawn(self.repeat, step, self.client(user, node))

    def stop(self):
        self.stopping.set()
        for thread in self.threads:
            thread.join()
        if self.crashes:
            raise self.crashes[0]

    def repeat(self, step, client):
        dice = random.Random(f"{step.__name__} {client.user} {client.node.id}")
        while not self.stopping.wait(dice.uniform(0, self.longest_rest_seconds)):
            with contextlib.suppress(Interrupted):
                step(client, dice)
        client.close()

    def deliver(self, client, dice):
        client.deliver(dice.choice(self.sizes))

    def owns(self, client, subject):
        """Every message has one writer, mostly on another node than the one that took it."""
        number = int(subject.removeprefix("mail-"))
        return number % len(self.cluster.nodes) + 1 == client.node.id

    def tidy(self, client, dice):
        client.log_in()
        folder = dice.choice(FOLDERS + ("INBOX",))
        client.status(folder)
        if dice.random() < 0.3:
            client.append(dice.choice(self.sizes))
        mine = [
            (uid, subject, flags)
            for uid, subject, flags in client.list(folder)
            if self.owns(client, subject) and subject not in self.doubtful
        ]
        chosen = dice.sample(mine, min(len(mine), 3))
        subjects = {subject for _, subject, _ in chosen}
        # They stay doubtful if a request is interrupted.
        self.doubtful |= subjects
        for uid, subject, flags in chosen:
            if dice.random() < 0.5:
                client.fetch(uid, subject)
            else:
                keyword = dice.choice(KEYWORDS)
                client.store(uid, subject, keyword, keyword not in flags)
        if chosen and folder == "INBOX" and dice.random() < 0.3:
            client.move({uid: subject for uid, subject, _ in chosen})
        elif len(mine) > 5:
            client.expunge(*chosen[0][:2])
        self.doubtful -= subjects

    def ambush(self, node):
        """Opens sessions now, and returns a function that sends one request on each of them."""
        requests = []
        for user in self.users.values():
            delivering, appending, asking, polling, selecting = (
                self.client(user, node) for _ in range(5)
            )
            delivering.begin_delivery()
            for client in (appending, asking, polling, selecting):
                client.log_in()
            polling.list()
            requests += [delivering.finish_delivery, appending.append, asking.status]
            requests += [polling.list, selecting.list]
        return lambda: [self.spawn(request) for request in requests]

    def excuse(self, *nodes, user=None):
        """From now until `end_outages`, these nodes may answer "try again"."""
        self.outages += [Outage(node.id, time.monotonic(), user=user) for node in nodes]

    def end_outages(self):
        for outage in self.outages:
            outage.end = min(outage.end, time.monotonic())

    def acknowledged(self, since, kind=Change):
        """The requests that began after `since`, and got their OK."""
        entries = list(self.history)
        return [e for e in entries if e.start > since and e.outcome == OK and isinstance(e, kind)]

    def wait_for_mail(self, since, nodes=None):
        """How long each database took, from `since`, to save new mail through each of the nodes."""
        nodes = nodes or [node for node in self.cluster.nodes if node.up]
        wanted = {(user, node.id) for user in self.users.values() for node in nodes}
        first = {}

        def all_saved():
            time.sleep(0.1)
            for save in self.acknowledged(since, Save):
                key = (save.user, save.node)
                first[key] = min(first.get(key, save.end), save.end)
            return wanted <= first.keys()

        wait_until(
            all_saved,
            lambda: f"mail for {sorted(wanted - first.keys())}:\n{self.cluster.summary()}",
        )
        return {
            database: max(first[user, node.id] for node in nodes) - since
            for database, user in self.users.items()
        }

    def read_everything(self):
        """Lists each folder through every node, and fetches each message."""

        def read(user):
            for node in self.cluster.nodes:
                with contextlib.closing(self.client(user, node)) as client:
                    with contextlib.suppress(Interrupted):
                        client.log_in()
                        for folder in FOLDERS:
                            client.status(folder)
                            for uid, subject, _ in client.list(folder):
                                if self.owns(client, subject):
                                    client.fetch(uid, subject)

        in_parallel(read, self.users.values())

"""LMTP and IMAP load for one user of every database, through every node at once."""

import contextlib
import itertools
import random
import threading
import time

from . import mail
from .client import SHARED_FOLDER, Client, Interrupted
from .history import OK, Change, Outage, Save
from .system import in_parallel, wait_until

FOLDERS = ("INBOX", "Archive", "Copies")
KEYWORDS = ("$Work", "$Later", "\\Flagged", "\\Seen")
SIZES = [300] * 6 + [4_000] * 8 + [40_000] * 5 + [300_000]
# Several of the pieces in which a long message is committed.
LARGE_BYTES = 2_500_000
# Of one writer in one folder. More would make a long run spend its time on listings.
MOST_MESSAGES = 40
BEAT_SECONDS = 0.15


class Load:
    def __init__(self, cluster):
        self.cluster = cluster
        self.users = cluster.one_user_per_database()
        self.history = []
        self.outages = []
        # Each holds (user, subject).
        self.doubtful, self.copied, self.fetched = set(), set(), set()
        self.threads = []
        self.crashes = []
        self.after_stop = []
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
            self.furnish(user)
        for node in self.cluster.nodes:
            for user in self.users.values():
                for step in (self.deliver, self.tidy):
                    self.spawn(self.repeat, step, self.client(user, node))
                self.spawn(self.contend, self.client(user, node))
            self.spawn(self.broadcast, node)

    def furnish(self, user):
        with contextlib.closing(self.cluster.living().imap(user)) as session:
            for folder in (*FOLDERS[1:], SHARED_FOLDER):
                if not session.ok(f'LIST "" {folder}').lines("LIST"):
                    session.ok(f"CREATE {folder}")
            session.ok(f"APPEND {SHARED_FOLDER}", mail.message("shared"))

    def stop(self):
        self.stopping.set()
        for thread in self.threads:
            thread.join()
        if self.crashes:
            raise self.crashes[0]
        while self.after_stop:
            self.after_stop.pop()()

    def repeat(self, step, client):
        dice = random.Random(f"{step.__name__} {client.user} {client.node.id}")
        while not self.stopping.wait(dice.uniform(0, self.longest_rest_seconds)):
            with contextlib.suppress(Interrupted):
                step(client, dice)
        client.close()

    def deliver(self, client, dice):
        client.deliver(dice.choice(self.sizes))

    def contend(self, client):
        """All nodes' clients of a user act on the same beat, so that their writes race."""
        dice = random.Random(f"contend {client.user} {client.node.id}")
        phase = random.Random(client.user).uniform(0, BEAT_SECONDS)
        while not self.stopping.wait((phase - time.monotonic()) % BEAT_SECONDS):
            with contextlib.suppress(Interrupted):
                if dice.random() < 0.5:
                    client.overwrite_shared()
                client.glance_at_shared()
        client.close()

    def broadcast(self, node):
        """Mail for several databases at once. Now and then it is large, by LMTP and by APPEND."""
        dice, users = random.Random(f"broadcast {node.id}"), list(self.users.values())
        for turn in itertools.count(1):
            if self.stopping.wait(dice.uniform(0, 1)):
                return
            recipients = dice.sample(users, min(len(users), 3))
            client = self.client(recipients[0], node)
            with contextlib.suppress(Interrupted), contextlib.closing(client):
                if turn % 20:
                    client.deliver_to_all(recipients, dice.choice(SIZES))
                else:
                    client.deliver_to_all(recipients, LARGE_BYTES)
                    client.log_in()
                    client.append(LARGE_BYTES)

    def owns(self, client, subject):
        """Every message has one writer, mostly on another node than the one that took it."""
        number = subject.removeprefix("mail-")
        return number.isdigit() and int(number) % len(self.cluster.nodes) + 1 == client.node.id

    def tidy(self, client, dice):
        client.log_in()
        folder = dice.choice(FOLDERS + ("INBOX",))
        client.status(folder)
        if dice.random() < 0.3:
            client.append(dice.choice(self.sizes))
        mine = [
            (uid, subject, flags)
            for uid, subject, flags in client.list(folder)
            if self.owns(client, subject) and (client.user, subject) not in self.doubtful
        ]
        chosen = dice.sample(mine, min(len(mine), 3))
        for uid, subject, flags in chosen:
            if dice.random() < 0.5:
                self.fetch(client, uid, subject)
            else:
                keyword = dice.choice(KEYWORDS)
                with self.doubting(client, [subject]):
                    client.store(uid, subject, keyword, keyword not in flags)
        group = {uid: subject for uid, subject, _ in chosen}
        names = {(client.user, subject) for subject in group.values()}
        luck = dice.random() if chosen and folder == "INBOX" else 1
        if luck < 0.3:
            with self.doubting(client, group.values()):
                client.move(group)
        elif luck < 0.45 and not names & self.copied:
            self.copied |= names
            with self.doubting(client, group.values()):
                client.copy(group)
        elif len(mine) > 5:
            self.expunge(client, chosen[:1])
        if len(mine) > MOST_MESSAGES:
            rest = [message for message in mine if message not in chosen]
            self.expunge(client, dice.sample(rest, len(rest) - MOST_MESSAGES * 3 // 4))

    @contextlib.contextmanager
    def doubting(self, client, subjects):
        """If the change is interrupted, nobody changes these messages again."""
        names = {(client.user, subject) for subject in subjects}
        self.doubtful |= names
        yield
        self.doubtful -= names

    def fetch(self, client, uid, subject):
        client.fetch(uid, subject)
        self.fetched.add((client.user, subject))

    def expunge(self, client, messages):
        """No message goes before its bytes have been compared once."""
        for uid, subject, _ in messages:
            if (client.user, subject) not in self.fetched:
                self.fetch(client, uid, subject)
        with self.doubting(client, [subject for _, subject, _ in messages]):
            client.expunge_all({uid: subject for uid, subject, _ in messages})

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
        """Lists each folder through every node, and fetches each message through one."""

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
                        client.glance_at_shared()

        in_parallel(read, self.users.values())

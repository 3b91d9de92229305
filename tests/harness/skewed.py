"""Load over far more mail than the caches hold: a few hot mailboxes, and many cooler ones."""

import contextlib
from collections import defaultdict

from .client import Interrupted
from .cluster import address
from .history import Save
from .load import Load
from .system import in_parallel

COOL_PER_DATABASE = 6
MESSAGES_PER_COOL_MAILBOX = 14
COOL_MESSAGE_BYTES = 200_000


class SkewedLoad(Load):
    def __init__(self, cluster):
        super().__init__(cluster)
        self.unused = defaultdict(list)
        for user in map(address, range(cluster.options["users"])):
            if user not in self.users.values():
                self.unused[cluster.database_of(user)].append(user)
        self.cool = [self.new_user(id) for _ in range(COOL_PER_DATABASE) for id in self.users]

    def new_user(self, database):
        """A user whom the load leaves alone."""
        return self.unused[database].pop()

    def start(self):
        self.fill(self.cool, MESSAGES_PER_COOL_MAILBOX, COOL_MESSAGE_BYTES)
        self.cluster.checkpoint()
        super().start()
        for node in self.cluster.nodes:
            self.spawn(self.repeat, self.visit, self.client(self.cool[0], node))

    def visit(self, client, dice):
        """A session of its own each time: an idle one would outlive its node's outage."""
        weights = [1 / rank for rank in range(1, len(self.cool) + 1)]
        client.close()
        [client.user] = dice.choices(self.cool, weights)
        client.log_in()
        messages = client.list()
        for uid, subject, _ in dice.sample(messages, min(len(messages), 2)):
            client.fetch(uid, subject)
        if dice.random() < 0.2:
            self.deliver(client, dice)

    def fill(self, users, count, size):
        """Delivers to each user, and returns the subjects."""

        def deliver(user):
            with contextlib.closing(self.client(user, self.cluster.living())) as client:
                for _ in range(count):
                    client.deliver(size)

        first = len(self.history)
        in_parallel(deliver, users)
        saves = (entry for entry in self.history[first:] if isinstance(entry, Save))
        return [save.subjects[0] for save in saves if save.user in users]

    def read_mailbox(self, user, node=None):
        """Fetches every message, newest first. Returns whether all was served."""
        with contextlib.closing(self.client(user, node or self.cluster.living())) as client:
            try:
                client.log_in()
                client.status()
                for uid, subject, _ in reversed(client.list()):
                    client.fetch(uid, subject)
            except Interrupted:
                return False
        return True

    def read_everything(self):
        super().read_everything()
        others = {entry.user for entry in self.history} - set(self.users.values())
        in_parallel(self.read_mailbox, others)

"""The files of etcd go back unseen beneath five nodes, under checked load."""

import time

from harness.case import FaultCase
from harness.load import Load
from harness.system import wait_until
from harness.upsets import ROUNDS, Upsets
from test_moves import Moves

# More revisions than the nodes have seen since the backup, so that none notices an older one.
MASKING_WRITES = 300


def list_inbox(client):
    client.log_in()
    client.list()


class UnseenRestore(Upsets, Moves, FaultCase):
    uses_etcd = True

    def prepare(self):
        self.start(nodes=5, databases=1, users=2, cache_mib=8).wait_healthy()
        return Load(self.cluster)

    def move(self, leaving, joining):
        def has_moved():
            node = self.cluster.living()
            node.http("POST", "/v1/databases/0/move", f"Bearer {node.token}", {"from": leaving.id, "to": joining.id})
            return joining.id in self.holders() and "move" not in self.cluster.databases()[0]

        self.note(f"move from {leaving.id} to {joining.id}")
        wait_until(has_moved, self.cluster.summary, pause=0.2)
        self.load.wait_for_mail(time.monotonic())

    def put_back(self, backup):
        self.note("etcd goes back")
        self.etcd.put_files_back(backup, is_hidden=True)
        self.etcd.write_as_another_user(MASKING_WRITES)

    def test_replaced_copies_serve_nothing_old_while_those_who_know_are_down(self):
        for _ in range(ROUNDS):
            self.load.excuse(*self.cluster.nodes)
            active, passives, spares = self.active(), self.passives(), self.strangers()
            for node in passives:
                node.pause()
            backup = self.etcd.copy_files()
            self.move(self.dice.choice(passives), self.dice.choice(spares))
            for node in (active, *spares):
                node.kill()
            self.put_back(backup)
            for node in passives:
                node.resume()
            # The clients that were there before still wait for older answers.
            for node in passives:
                self.load.spawn(self.load.client(self.load.users[0], node).deliver)
                self.load.spawn(list_inbox, self.load.client(self.load.users[0], node))
            time.sleep(4)
            for node in self.dice.sample([active, *spares], 3):
                self.note(f"start of {node.id}")
                node.start()
                time.sleep(self.dice.uniform(0, 2))
            self.recover()
        self.check_history()

    def test_a_forgotten_failover_and_move_lose_nothing_whoever_is_down(self):
        for _ in range(ROUNDS):
            self.load.excuse(*self.cluster.nodes)
            backup, deposed = self.etcd.copy_files(), self.active()
            deposed.pause()
            self.load.wait_for_mail(time.monotonic())
            self.move(self.dice.choice([deposed, *self.passives()]), self.dice.choice(self.strangers()))
            down = self.dice.sample(self.cluster.others(deposed), self.dice.randint(1, 4))
            self.note(f"kill of {[node.id for node in down]}")
            for node in down:
                node.kill()
            self.put_back(backup)
            deposed.resume()
            for node in down:
                time.sleep(self.dice.uniform(0, 2.5))
                node.start()
            self.recover()
        self.check_history()

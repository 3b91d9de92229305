"""Crashes and pauses in random variants, for a `FaultCase`. $CANDOR_TEST_SEED draws others."""

import os
import random
import time

SEED = int(os.environ.get("CANDOR_TEST_SEED", 0))
ROUNDS = int(os.environ.get("CANDOR_TEST_ROUNDS", 1))


class Upsets:
    def setUp(self):
        self.dice = random.Random(f"{SEED} {self.id()}")
        super().setUp()

    def active_of(self, database):
        return self.cluster.node(self.cluster.databases()[database]["active"])

    def upsets(self):
        """Each kind once a round. Each takes a node, and leaves all nodes running."""
        kinds = [self.crash, self.freeze, self.crash_all] * ROUNDS
        return self.dice.sample(kinds, len(kinds))

    def crash(self, *nodes):
        self.note(f"crash of {[node.id for node in nodes]}")
        self.load.excuse(*self.cluster.nodes)
        for node in nodes:
            node.kill()
        time.sleep(self.dice.uniform(0, 2.5))
        for node in nodes:
            node.start()

    def crash_all(self, first):
        self.crash(first, *self.cluster.others(first))

    def freeze(self, node):
        self.note(f"pause of {node.id}")
        self.load.excuse(*self.cluster.nodes)
        node.pause()
        time.sleep(self.dice.uniform(1.5, 3))
        node.resume()

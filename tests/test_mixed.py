"""Short random mixes of faults, with fixed seeds. `tests/soak` runs long ones."""

import unittest
from collections import Counter

from harness.case import ClusterCase
from harness.mixed.plan import KINDS, Liar, Plan, kinds_for_block_devices
from harness.mixed.run import Run

SECONDS = 20
RUNS = 12


class Mixes(ClusterCase):
    """The kinds are dealt out over the runs, so that each is in one of them."""

    def mix(self, seed):
        result = Run(self.folder, seed, SECONDS, names=sorted(KINDS)[seed::RUNS]).perform()
        print(f"{result['plan']}\n{dict(result['requests'])} in {result.get('seconds', 0):.0f} s")
        self.assertFalse(result["failures"], "\n".join(result["failures"]))


for seed in range(RUNS):
    setattr(Mixes, f"test_seed_{seed}", lambda self, seed=seed: self.mix(seed))


class MixesBelowTheRing(ClusterCase):
    """The faults of disks are dealt out over the two file systems."""

    def mix(self, seed, file_system):
        names = [name for name in kinds_for_block_devices() if KINDS[name].needs == "fuse"]
        names = [*names[seed::2], "kill"]
        result = Run(self.folder, seed, SECONDS, names=names, file_system=file_system).perform()
        print(f"{result['plan']}\n{dict(result['requests'])} in {result.get('seconds', 0):.0f} s")
        self.assertFalse(result["failures"], "\n".join(result["failures"]))

    def test_on_ext4(self):
        self.mix(0, "ext4")

    def test_on_xfs(self):
        self.mix(1, "xfs")


class Plans(unittest.TestCase):
    def episodes(self, seed):
        plan = Plan(seed)
        return [plan.next_episode() for _ in range(30)]

    def test_a_seed_fixes_the_schedule(self):
        self.assertEqual(self.episodes(1), self.episodes(1))
        self.assertNotEqual(self.episodes(1), self.episodes(2))

    def test_every_kind_is_drawn_and_only_the_episode_s_liars_lie(self):
        drawn = Counter()
        for seed in range(200):
            for episode in self.episodes(seed):
                drawn.update(step.kind.name for step in episode.steps)
                for step in filter(lambda step: step.kind.liar, episode.steps):
                    liars = {
                        Liar.ONE_NODE: (step.node,),
                        Liar.TWO_NODES: (step.node, step.other),
                        Liar.COORDINATOR: ("coordinator",),
                    }
                    self.assertEqual(episode.liars, liars[step.kind.liar])
        self.assertEqual(drawn.keys(), KINDS.keys())

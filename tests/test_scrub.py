"""Damage that no client reads: cold pages, the log, the flush map and the root."""

import random

from harness.disk import BLOCK_BYTES, File, Pages
from harness.lying import FAST_SCRUBBING, LyingCase
from harness.system import wait_until


def noise(length):
    return random.Random(length).randbytes(length)


class ColdPages(LyingCase):
    def test_scrubber_alone_finds_cold_damage_on_each_copy(self):
        cold = [self.write_cold_mail(id) for id in sorted(self.load.users)]
        lost = [(writes, self.roles(writes.database)[writes.database]) for writes in cold]
        for writes, node in lost:
            writes.lose_on(node)
        self.run_load(3)
        self.cluster.checkpoint()
        for writes, node in lost:
            self.assertEqual(writes.wrong_on(node), sorted(writes.new))
            self.assertEqual(node.count("pages_detected"), 0)
        self.set_repair(**FAST_SCRUBBING)
        for writes, node in lost:
            self.await_repair(writes, node)
            self.assertEqual(node.copies()[writes.database]["pages_detected"], len(writes.new))
        self.check_history()

    def write_a_page_beyond(self, number):
        """New mail first fills the pages that the load has freed, wherever in the file they are."""
        for _ in range(10):
            writes = self.write_mail(0)
            if far := [page for page in writes.new.keys() - writes.index if page > number]:
                return writes.only(far).of_a_body()
        self.fail(f"no mail went beyond page {number}")

    def test_scrubber_resumes_where_it_was_after_a_restart(self):
        self.wrap_log(0)
        late = self.write_a_page_beyond(5000)
        node = self.roles(0)[1]
        progress = lambda: node.copies()[0]["scrubbed_to"]
        node.set_repair(scrub_mib_per_second=32, scrub_every_seconds=1)
        wait_until(lambda: 2500 < progress() < 4000, "half a pass")
        node.set_repair(scrub_mib_per_second=0)
        self.run_load(0.5)
        self.cluster.checkpoint()
        reached = progress()
        self.assertTrue(2500 < reached < min(late.new), (reached, min(late.new)))

        self.load.excuse(node)
        node.kill()
        Pages(node, 0).put(late.old)
        node.start()
        node.set_repair(scrub_mib_per_second=1)
        # From the start, it would take 40 s to get that far.
        wait_until(lambda: progress() >= reached, lambda: f"page {reached}: {progress()}", 15)
        node.set_repair(scrub_mib_per_second=32)
        self.await_repair(late, node)
        self.assertEqual(node.count("pages_detected"), 1)
        self.check_history()


class Log(LyingCase):
    """The log is the same bytes on every copy, and here it has not yet wrapped."""

    def make_holes(self, node, offsets):
        """Zeros, noise and an earlier piece of the log. Returns the right bytes."""
        log = File(node, 0, "log")
        length = 4 * BLOCK_BYTES
        right = {offset: log.read(offset, length) for offset in offsets}
        wrong = dict(zip(offsets, (bytes(length), noise(length), log.read(0, length))))
        self.assertTrue(all(wrong[offset] != right[offset] for offset in offsets))
        log.write(wrong)
        return right

    def await_filling(self, node, right):
        log = File(node, 0, "log")
        holes = lambda: [at for at, data in right.items() if log.read(at, len(data)) != data]
        wait_until(lambda: not holes(), lambda: f"holes at {holes()}: {node.copies()[0]}")

    def test_scrubber_finds_and_fills_holes_on_an_active_and_a_passive(self):
        active, passive, _ = self.roles(0)
        holes = {
            active: self.make_holes(active, [1 << 20, 5 << 20, 9 << 20]),
            passive: self.make_holes(passive, [1 << 20, 3 << 20, 7 << 20]),
        }
        self.set_repair(**FAST_SCRUBBING)
        for node, right in holes.items():
            self.await_filling(node, right)
            self.await_count(node, "log_holes_found", 3)
            self.await_count(node, "log_holes_filled", 3)
        self.check_history()

    def test_pages_that_all_lost_are_rebuilt_although_the_active_s_log_lost_them_too(self):
        active = self.roles(0)[0]
        log = File(active, 0, "log")
        start = log.written()
        writes = self.write_mail(0)
        log.write({start: bytes(log.written() - start - 2 * BLOCK_BYTES)})
        writes.lose_on(*reversed(self.roles(0)))
        self.read(writes.user)
        self.assertGreater(sum(node.count("from_log") for node in self.cluster.nodes), 0)
        self.await_scrub()
        self.await_count(active, "log_holes_filled")
        self.check_history()

    def test_active_restarts_with_holes_in_the_log_since_its_checkpoint(self):
        active = self.roles(0)[0]
        self.cluster.checkpoint()
        self.load.fill([self.load.new_user(0)], 10, 100_000)
        self.load.excuse(active)
        active.kill()
        end = File(active, 0, "log").written()
        right = self.make_holes(active, [end - back * BLOCK_BYTES for back in (200, 150, 100)])
        active.start()
        self.recover()
        self.await_filling(active, right)
        self.check_history(served_by=active)


class MapAndRoot(LyingCase):
    def spoil(self, node, pattern):
        """Puts noise in every block."""
        files = [File(node, 0, path.name) for path in (node.data / "db0").glob(pattern)]
        self.assertTrue(any(file.size() for file in files))
        for file in files:
            file.write({at: noise(64) for at in range(0, file.size(), BLOCK_BYTES)})

    def restart_spoiled(self, pattern):
        """The copy has also lost pages, which only a right map can show."""
        writes = self.write_mail(0)
        self.wrap_log(0)
        active = self.roles(0)[0]
        self.load.excuse(active)
        active.kill()
        self.spoil(active, pattern)
        Pages(active, 0).put(writes.old)
        active.start()
        self.recover()
        active.await_logged(f"db0/{pattern[:3]}.* is damaged")
        self.await_scrub()
        self.await_repair(writes, active)
        self.check_history(served_by=active)

    def test_restart_with_a_spoiled_map(self):
        self.restart_spoiled("map-*")

    def test_restart_with_a_spoiled_root(self):
        self.restart_spoiled("root")

    def test_scrubber_mends_map_and_root_so_that_all_nodes_can_restart(self):
        """With the log wrapped, and all three spoiled, a restart could not have mended them."""
        self.wrap_log(0)
        for node in self.cluster.nodes:
            self.spoil(node, "map-*")
            self.spoil(node, "root")
        self.await_scrub()
        for node in self.cluster.nodes:
            node.await_logged("db0/map.* is damaged")
        self.load.excuse(*self.cluster.nodes)
        for node in self.cluster.nodes:
            node.kill()
        for node in self.cluster.nodes:
            node.start()
        self.check_history()

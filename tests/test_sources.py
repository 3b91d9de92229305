"""Where a bad page's repair comes from, and which sources are refused.

The faults are made from outside, by putting old or foreign bytes into the files.
"""

import time

from harness.disk import Pages, as_in, spoil_pages
from harness.lying import FAST_SCRUBBING, NO_SCRUBBING, SOURCES, LyingCase
from harness.system import wait_until


class OneCopy(LyingCase):
    def assert_only_source(self, node, source):
        used = {name for name, counter in SOURCES.items() if node.count(counter)}
        self.assertEqual(used, {source})

    def repair_active_from(self, source):
        self.use_only(source)
        writes = self.write_mail(0)
        active = self.roles(0)[0]
        hedged_before = active.count("hedged_pages")
        writes.lose_on(active)
        self.read_copy(active, writes)
        self.await_repair(writes, active)
        # If the disk is late, a hedge brings the peer's page first, and the repair is from memory.
        hedged = active.count("hedged_pages") - hedged_before
        self.assertGreaterEqual(active.count(SOURCES[source]) + hedged, len(writes.new))
        self.assertGreaterEqual(active.count("pages_repaired"), len(writes.new))
        self.assert_only_source(active, source)
        self.check_history()

    def test_exact_patches_alone(self):
        self.repair_active_from("exact_patches")

    def test_log_rebuilds_alone(self):
        self.repair_active_from("log_rebuilds")

    def test_newer_patches_alone_repair_a_lagging_passive(self):
        self.use_only("newer_patches")
        active, passive, _ = self.roles(0)
        user = self.load.new_user(0)
        snapshots = []
        for _ in range(6):
            self.load.fill([user], 1, 100_000)
            self.cluster.checkpoint()
            snapshots.append(Pages(active, 0).all())
        pairs = list(zip(snapshots, snapshots[1:]))
        hot = [n for n in snapshots[0] if all(a[n] != b[n] for a, b in pairs)]
        self.assertTrue(hot)

        passive.fault("drop-page-cache")
        self.load.excuse(passive)
        passive.pause()
        # Another page's bytes, so that replaying the changes over them cannot mend them.
        foreign = snapshots[0][len(snapshots[0]) // 2]
        Pages(passive, 0).put(dict.fromkeys(hot, foreign))
        self.load.fill([user], 100, 400_000)
        passive.resume()
        self.await_count(passive, "from_newer_patches")
        self.assert_only_source(passive, "newer_patches")
        # A page that has stopped changing has no newer version.
        self.use_only(*SOURCES)
        self.await_scrub()
        self.check_history()

    def test_foreign_torn_and_flipped_pages_are_never_served(self):
        writes = self.write_mail(0)
        active = self.roles(0)[0]
        other_database, numbers = Pages(active, 1).all(), sorted(writes.new)
        spoilers = (
            lambda n, image: writes.new[numbers[numbers.index(n) - 1]],
            lambda n, image: other_database.get(n, other_database[100]),
            lambda n, image: image[:512] + writes.new[numbers[numbers.index(n) - 2]][512:],
            lambda n, image: image[:-1] + bytes([image[-1] ^ 1]),
        )
        for turn, n in enumerate(numbers):
            writes.old[n] = spoilers[turn % len(spoilers)](n, writes.new[n])
        writes.lose_on(active)
        self.read_copy(active, writes)
        self.await_repair(writes, active)
        self.assertEqual({i["page"] for i in self.incidents_of(active, writes)}, set(numbers))
        self.check_history()

    def test_patch_that_is_itself_lost(self):
        self.use_only("exact_patches")

        def write_a_page_amid_bodies():
            """One write can cover adjacent pages. Those around this one are never written again."""
            writes = self.write_mail(0)
            bodies = writes.new.keys() - writes.index
            inner = [it for it in bodies if {it - 1, it + 1} <= bodies]
            return inner and writes.only([max(inner)])

        writes = wait_until(write_a_page_amid_bodies, "three adjacent pages of mail")
        active = self.roles(0)[0]
        [page] = writes.new
        active.fault("script", fault="drop", database=0, file="pages", page=page, times=2)
        writes.lose_on(active)
        for _ in range(3):
            self.read_copy(active, writes)
            self.cluster.checkpoint()
            active.fault("drop-page-cache")
        self.assertEqual(active.ledger()["effective"]["drop"], 2)
        self.assertEqual(writes.wrong_on(active), [])
        self.assertEqual([active.count("pages_detected"), active.count("pages_repaired")], [3, 3])
        wait_until(lambda: len(self.cluster.incidents()) >= 3, "the incidents")
        self.assertEqual([it["page"] for it in self.cluster.incidents()], [page] * 3)
        # The first repair needs a patch. The others may come from the copy's own memory.
        self.assert_only_source(active, "exact_patches")
        self.check_history()

    def test_patches_race_writes_to_the_same_mailboxes(self):
        self.use_only("exact_patches", "newer_patches")
        self.load.longest_rest_seconds = 0.03
        # One copy of each database stays honest, or no patch could be had.
        liars = {database: self.roles(database)[:2] for database in self.load.users}
        for _ in range(8):
            before = {id: Pages(nodes[0], id).all() for id, nodes in liars.items()}
            time.sleep(0.5)
            self.cluster.checkpoint()
            for database, nodes in liars.items():
                changed = Pages(nodes[0], database).unlike(before[database])
                spoil_pages(nodes, database, as_in(before[database], changed))
        self.run_load(1)
        for database, nodes in liars.items():
            for node in nodes:
                copy = node.copies()[database]
                self.assertGreater(copy["from_patches"] + copy["from_newer_patches"], 8, copy)
        self.load.longest_rest_seconds = 0.15
        self.await_scrub()
        self.check_history()


class TwoCopies(LyingCase):
    def refuse_then_repair(self, writes, honest):
        """The honest copy is paused, so that the stale one is sure to be asked."""
        stale = self.cluster.others(honest)
        self.use_only("exact_patches", "newer_patches")
        self.load.excuse(honest)
        self.load.excuse(*stale, user=writes.user)
        honest.pause()
        self.run_load(0)
        writes.lose_on(*stale)
        asker = self.roles(writes.database)[0]
        [source] = (node for node in stale if node is not asker)
        reader = self.load.spawn(self.load.read_mailbox, writes.user, asker)
        self.await_count(asker, "sources_refused")
        for node in stale:
            self.assertEqual(writes.wrong_on(node), sorted(writes.new))
        honest.resume()
        reader.join()
        wait_until(lambda: self.load.read_mailbox(writes.user), "the mailbox", pause=0.3)
        self.await_repair(writes, *stale)
        incidents = self.incidents_of(asker, writes)
        self.assertIn(source.id, {r["node"] for i in incidents for r in i["refused"]})
        self.assertGreaterEqual(source.count("pages_repaired"), len(writes.new))
        self.check_history()

    def test_active_and_passive_lose_the_same_writes(self):
        self.refuse_then_repair(self.write_mail(0), honest=self.roles(0)[2])

    def test_both_passives_lose_the_same_writes_and_one_takes_over(self):
        self.refuse_then_repair(self.write_mail(0), honest=self.roles(0)[0])

    def source_forgets(self, patterns, log_wraps):
        """A passive loses the same writes as the active, and its record of them, and restarts."""
        active, source, _ = self.roles(0)
        self.load.excuse(source)
        source.kill()
        old_disk = source.copy_disk(self.folder / "old-disk")
        source.start()
        source.set_repair(**NO_SCRUBBING)
        self.recover()
        writes = self.write_mail(0)
        if log_wraps:
            self.wrap_log(0)
        self.use_only("exact_patches", "newer_patches")

        self.load.excuse(source)
        source.kill()
        Pages(source, 0).put(writes.old)
        for pattern in patterns:
            paths = sorted((source.data / "db0").glob(pattern))
            olds = [old_disk / "db0" / path.name for path in paths]
            olds = [old.read_bytes() if old.exists() else b"" for old in olds]
            self.assertNotEqual([path.read_bytes() for path in paths], olds)
            for path, old in zip(paths, olds):
                path.write_bytes(old)
        writes.lose_on(active)
        source.start()
        self.read_copy(active, writes)
        self.assertGreaterEqual(active.count("pages_detected"), len(writes.new))
        self.await_repair(writes, active, source)
        self.check_history()

    def test_source_also_lost_its_map_s_writes(self):
        self.source_forgets(["map-*"], log_wraps=False)

    def test_source_also_lost_its_map_s_and_root_s_writes(self):
        self.source_forgets(["map-*", "root"], log_wraps=False)

    def test_source_also_lost_its_map_s_and_root_s_writes_and_its_log_has_wrapped(self):
        self.source_forgets(["map-*", "root"], log_wraps=True)


class ThreeCopies(LyingCase):
    def test_writes_that_all_lost_are_rebuilt_from_the_log(self):
        writes = self.write_mail(0)
        active = self.roles(0)[0]
        writes.lose_on(*reversed(self.roles(0)))
        self.read(writes.user)
        self.assertGreater(active.count("from_log"), 0)
        self.set_repair(**FAST_SCRUBBING)
        self.await_repair(writes, *self.cluster.nodes)
        self.check_history()

    def test_writes_that_all_lost_are_read_back_before_their_log_is_recycled(self):
        """The scrubber is off, and no client reads that mail until its log is gone."""
        user = self.load.new_user(0)
        self.load.fill([user], 1, 2_000)
        self.cluster.checkpoint()
        page = max(Pages(self.cluster.living(), 0).all()) + 100
        for node in self.cluster.nodes:
            node.fault("script", fault="drop", database=0, file="pages", page=page, times=1)
        self.load.fill([user], 1, 3_000_000)
        self.cluster.checkpoint()
        for node in self.cluster.nodes:
            self.assertIn(page, [entry["page"] for entry in node.ledger()["damaged"]])
        self.wrap_log(0)
        self.assertGreater(sum(node.count("from_log") for node in self.cluster.nodes), 0)
        for node in self.cluster.nodes:
            node.fault("drop-page-cache")
        self.read(user)
        self.await_scrub()
        self.check_history()

"""The log outlives its ring for as long as a page may need it (I9)."""

import contextlib
import os
import time

from harness import mail, small_disks
from harness.case import ClusterCase
from harness.cluster import address, await_logged
from harness.disk import LOG_BYTES, Pages
from harness.system import in_parallel, wait_until

OWNER, FILLER = address(0), address(1)
MIB = 1 << 20


def segment_bytes(node):
    sizes = []
    for path in node.data.glob("db0/segment-*"):
        with contextlib.suppress(FileNotFoundError):
            sizes.append(path.stat().st_size)
    return sum(sizes)


class KeptLogCase(ClusterCase):
    def deliver(self, user, subject, size):
        with contextlib.closing(self.cluster.living().lmtp()) as lmtp:
            lmtp.deliver(user, mail.message(subject, size))

    def fill(self, user, rings):
        """Sends that many rings of log, and returns the messages. Noise packs to three quarters."""
        subjects = [f"filler-{time.monotonic_ns()}-{n}" for n in range(int(rings * LOG_BYTES / 0.75) // MIB)]
        in_parallel(lambda part: [self.deliver(user, it, MIB) for it in subjects[part::4]], range(4))
        return [mail.message(subject, MIB) for subject in subjects]

    def assert_stored(self, user, messages):
        with contextlib.closing(self.cluster.living().imap(user)) as session:
            bodies = session.bodies().values()
        self.assertEqual(len(bodies), len(messages))
        self.assertTrue(all(any(body.endswith(message) for body in bodies) for message in messages))


class LyingDisks(KeptLogCase):
    def setUp(self):
        super().setUp()
        self.start(databases=1, users=2, cache_mib=4, faulty_disks=True).wait_healthy()
        *self.liars, self.third = self.cluster.nodes
        for node in self.cluster.nodes:
            node.set_repair(scrub_mib_per_second=0)

    def assert_all_is_mended(self):
        self.cluster.wait_healthy()
        self.assertEqual(self.cluster.verify(0)["unrepairable"], 0)
        self.assert_copies_identical()
        wait_until(lambda: not any(map(segment_bytes, self.cluster.nodes)), "the segments to go")

    def test_a_page_that_two_disks_never_take_survives_while_the_third_node_is_down(self):
        self.third.kill()
        for node in self.liars:
            node.fault("script", fault="drop", database=0, file="pages", page=100, times=1 << 30)
        self.deliver(OWNER, "precious", 4_000_000)
        self.fill(FILLER, 2)
        for node in self.liars:
            self.assertGreater(node.count("pages_detected"), 0)
            self.assertEqual(Pages(node, 0).all().get(100, b"").strip(b"\0"), b"")
        status = self.cluster.command("status").stdout
        # Nothing in memory may help.
        for node in self.liars:
            node.kill()
        for node in self.cluster.nodes:
            node.start()
        self.assert_all_is_mended()
        self.assert_stored(OWNER, [mail.message("precious", 4_000_000)])
        self.assertIn("DOES NOT TAKE", status)

    def test_verify_says_whether_such_a_page_has_been_taken_at_last(self):
        self.third.fault("script", fault="drop", database=0, file="pages", page=100, times=1 << 30)
        self.deliver(OWNER, "precious", 4_000_000)
        for _ in range(3):
            report = self.cluster.verify(0)
        self.assertFalse(report["copies_identical"])
        self.assertEqual(self.third.copies()[0]["state"], "repairing")
        self.third.fault("clear")
        self.assertTrue(self.cluster.verify(0)["copies_identical"])

    def test_what_two_caches_lose_after_the_read_back_survives_while_the_third_node_is_down(self):
        self.third.kill()
        for node in self.liars:
            node.fault("start-cache-fault", files=["pages"])
        messages = self.fill(OWNER, 2.5)
        self.cluster.checkpoint()
        for node in self.liars:
            self.assertEqual(node.count("pages_detected"), 0)
            node.fault("lose-cache")
            node.fault("drop-page-cache")
            self.assertGreater(node.ledger()["damaged_blocks"], 2 * LOG_BYTES // 4096)
        self.third.start()
        self.assert_all_is_mended()
        self.assert_stored(OWNER, messages)

    def test_the_pages_of_a_seed_are_read_back(self):
        self.deliver(OWNER, "precious", 4_000_000)
        self.third.pause()
        self.fill(FILLER, 1.2)
        self.cluster.checkpoint()
        page = Pages(self.liars[0], 0).size() // 16384 // 3
        self.third.kill()
        # It must not be seeded before its disk has been told to lie.
        for node in self.liars:
            node.pause()
        self.third.start()
        self.third.set_repair(scrub_mib_per_second=0)
        self.third.fault("script", fault="drop", database=0, file="pages", page=page, times=1)
        for node in self.liars:
            node.resume()
        image = Pages(self.liars[0], 0).all()[page]
        wait_until(lambda: self.third.count("pages_detected"), "the read-back to find the lost write")
        wait_until(lambda: not Pages(self.third, 0).unlike({page: image}), "its repair")
        await_logged(self.liars, "is being seeded")


class Scrubbed(KeptLogCase):
    needs_spare_log = True

    def test_rot_in_a_segment_is_an_incident_and_an_alarm_and_the_segment_stays(self):
        self.start(databases=1, users=2).wait_healthy()
        victim, other, third = self.cluster.nodes
        third.kill()
        messages = self.fill(OWNER, 1.2)
        segment = min(victim.data.glob("db0/segment-*"), key=lambda path: path.stat().st_mtime)
        with open(segment, "r+b", buffering=0) as file:
            file.seek(5000)
            file.write(b"rot on the disk")
            os.fsync(file.fileno())
        for node in (victim, other):
            node.set_repair(scrub_mib_per_second=256, scrub_every_seconds=1)
        alarm = lambda node: node.copies()[0]["kept_log_alarm"]
        wait_until(lambda: alarm(victim), "the scrubber to find it")
        self.assertIn("is damaged on its disk", self.cluster.command("status").stdout)
        wait_until(lambda: segment.name in str(self.cluster.incidents()), "an incident")
        self.assertEqual([it["node"] for it in self.cluster.incidents()], [victim.id])
        self.assertIsNone(alarm(other))
        self.assertTrue(segment.exists())

        third.start()
        self.cluster.wait_healthy()
        wait_until(lambda: not alarm(victim), "the alarm to end with the need for the segment")
        self.assert_stored(OWNER, messages)

    def test_two_disks_with_different_holes_in_their_segments_rebuild_between_them(self):
        self.start(databases=1, users=2, cache_mib=4, faulty_disks=True).wait_healthy()
        *liars, third = self.cluster.nodes
        self.cluster.checkpoint()
        third.kill()
        for node in liars:
            node.fault("start-cache-fault", files=["pages"])
        messages = [mail.message(f"precious-{number:02}", 20_000) for number in range(12)]
        for message in messages:
            liars[0].lmtp().deliver(OWNER, message)
        self.fill(FILLER, 1.8)
        self.cluster.checkpoint()
        for node, subject in zip(liars, (b"precious-03", b"precious-08")):
            segment = next(path for path in node.data.glob("db0/segment-*") if subject in path.read_bytes())
            at = segment.read_bytes().index(subject)
            with open(segment, "r+b", buffering=0) as file:
                os.pwrite(file.fileno(), bytes(4096), at - at % 4096)
                os.fsync(file.fileno())
        for node in liars:
            node.fault("lose-cache")
            node.fault("drop-page-cache")
        third.start()
        wait_until(lambda: self.cluster.verify(0)["unrepairable"] == 0, self.cluster.summary, seconds=120, pause=1)
        self.assert_stored(OWNER, messages)


class NodeDownForGood(KeptLogCase):
    def test_the_others_keep_their_log_within_its_share_of_the_disk_and_take_all_mail(self):
        disk_mib, percent = 1000, 10
        small_disks.mount(self, self.new_cluster(databases=1, users=2), [disk_mib] * 3, "tmpfs")
        self.cluster.start()
        self.cluster.wait_healthy()
        *others, third = self.cluster.nodes
        for node in others:
            node.set_repair(kept_log_percent=percent)
        self.fill(FILLER, 1)
        self.assertEqual([segment_bytes(node) for node in self.cluster.nodes], [0] * 3)

        third.kill()
        most = 0
        for _ in range(12):
            self.fill(FILLER, 0.33)
            most = max(most, *map(segment_bytes, others))
        self.assertLessEqual(most, disk_mib * MIB * percent // 100)
        for node in others:
            self.assertGreater(segment_bytes(node), disk_mib * MIB * percent // 100 // 3)
            self.assertIn("gives up the oldest", node.copies()[0]["kept_log_alarm"])
            self.assertEqual(len(node.await_logged("gives up the oldest")), 1)

        third.start()
        self.assert_copies_identical()
        wait_until(lambda: not any(map(segment_bytes, others)), "the segments to go")
        wait_until(lambda: not others[0].copies()[0]["kept_log_alarm"], "the alarm to end")

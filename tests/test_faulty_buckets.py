"""Stores that cannot read one of their objects, or that go on listing empty folders."""

from pathlib import Path

from harness.archive import ArchiveCase
from harness.cluster import Cluster
from harness.faulty_bucket import BROKEN_OFF, FaultyBucket


class BucketCase(ArchiveCase):
    place = FaultyBucket

    def succeed(self, cluster: Cluster, *command: str) -> str:
        result = cluster.command(*command, seconds=120)
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
        return result.stdout

    def start_with_mail(self, size: int = 3000) -> None:
        self.start(databases=1, users=2).wait_healthy()
        for _ in range(2):
            self.deliver(self.users(), size=size)
            self.flush()

    def last_segment(self) -> Path:
        return self.archive.objects("/db0/0/log/")[-1]


class UnreadableObject(BucketCase):
    def test_verify_names_and_replaces_it_however_the_store_fails(self) -> None:
        self.start_with_mail()
        for status in (BROKEN_OFF, 500, 403):
            self.deliver(self.users())
            self.flush()
            segment, faults = self.last_segment(), self.archive.faults
            self.archive.spoiled[segment] = status
            report = self.succeed(self.cluster, "archive verify")
            self.assertIn(f"{segment.name} cannot be read", report)
            self.assertGreater(self.archive.faults, faults)
        saved = self.all_mail()
        self.cluster.destroy()
        self.assertEqual(self.all_mail(self.restore("restored")), saved)

    def test_a_restore_names_it_and_gives_up_only_what_it_held(self) -> None:
        self.start_with_mail()
        earlier = self.all_mail()
        self.deliver(self.users()[:1])
        known = set(self.archive.objects("/db0/0/log/"))
        self.deliver(self.users()[:1])
        self.flush()
        self.cluster.destroy()
        segment = min(set(self.archive.objects("/db0/0/log/")) - known)
        self.archive.spoiled[segment] = 500
        refused = self.try_restore("refused", "--archive-key", self.key)
        self.assertEqual(refused.returncode, 1, refused.stdout)
        self.assertIn(f"{segment.name} cannot be read", refused.stderr)
        restored = self.restore("restored", "--accept-data-loss")
        for before, now in zip(earlier, self.all_mail(restored), strict=True):
            self.assertLessEqual(before["INBOX"].items(), now["INBOX"].items())

    def test_neither_an_outage_nor_an_overload_is_damage(self) -> None:
        self.start_with_mail()
        segment = self.last_segment()
        self.archive.spoiled[segment] = 503
        result = self.cluster.command("archive verify", seconds=120)
        self.assertEqual(result.returncode, 1, result.stdout)
        self.assertIn("cannot use the archive", result.stderr)
        self.assertIn(segment.name, result.stderr)
        self.archive.spoiled.clear()
        self.cluster.destroy()
        self.archive.status_of_all = 403
        result = self.try_restore("refused", "--archive-key", self.key, "--accept-data-loss")
        self.assertEqual(result.returncode, 1, result.stdout)
        self.assertIn("cannot use the archive", result.stderr)

    def test_nor_is_a_link_that_drops_long_answers(self) -> None:
        self.start_with_mail(size=300_000)
        saved = self.all_mail()
        self.cluster.destroy()
        self.archive.max_answer_bytes = 20_000
        self.assertEqual(self.all_mail(self.restore("restored")), saved)
        self.assertGreater(self.archive.faults, 20)


class EmptyFolders(BucketCase):
    def test_they_are_no_database_timeline_or_history(self) -> None:
        self.start_with_mail()
        history = self.last_segment().relative_to(self.archive.path).parts[0]
        for folder in (f"{history}/db1/0/log", f"{history}/db0/4000000000/sets", f"{history}/set-aside/1", "ab" * 16):
            self.archive.note_object(f"cluster-1/{folder}/deleted")
        self.deliver(self.users())
        self.succeed(self.cluster, "archive flush")
        self.assertIn("no remnants", self.succeed(self.cluster, "archive remnants"))
        saved = self.all_mail()
        self.cluster.destroy()

        restored = self.restore("restored", archive=self.archive.url, archive_key=self.key)
        self.assertEqual(self.all_mail(restored), saved)
        left = self.succeed(restored, "archive discard", history, "--accept-data-loss")
        self.assertIn("no remnants", left)
        self.assertEqual(self.archive.objects(history), [])

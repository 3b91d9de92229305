"""Whatever an archive lacks, a restore is whole or refused, and `archive verify --from` says which."""

import re
import shutil
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

from harness import metered_bucket
from harness.archive import ArchiveCase, moment
from harness.cluster import CANDOR, Cluster, candor

Done = subprocess.CompletedProcess[str]
KINDS = (
    *("histories/*", "*/description", "*/label-1", "*/label-*", "*/marks/*", "*/serials/*"),
    *(f"*/db{number}/{kind}" for number in (0, 1) for kind in ("0/sets/*", "0/packs/*", "0/log/*/*", "**/*")),
)


def flip_a_bit(path: Path) -> None:
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


def make_unreadable(path: Path) -> None:
    path.unlink()
    path.symlink_to(path.name)


class Damage(ArchiveCase):
    def lose_a_cluster_whose_accounts_have_just_moved(self) -> list[object]:
        """Their source still has them as they were before."""
        self.start(databases=1, users=8).wait_healthy()
        self.deliver(self.users())
        self.flush()
        grow = [CANDOR, "database", "grow", "--to", "2", "--dir", self.cluster.dir]
        with subprocess.Popen(grow, stdout=subprocess.PIPE, text=True) as growth:
            self.assertTrue(any("All have moved" in line for line in growth.stdout or ()))
            growth.kill()
        # The first page sets were of empty databases. Those that replace them have packs.
        self.flush()
        for path in self.archive.objects("/sets/"):
            path.unlink()
        self.flush()
        self.deliver(self.users())
        self.flush()
        saved = self.all_mail()
        self.cluster.destroy()
        return saved

    def restore_and_verify(self, name: str, kind: str, harm: Callable[[Path], object], last: int) -> tuple[Done, Done]:
        """`last` harms only that many of the objects, from the end. Zero harms all."""
        archive = shutil.copytree(self.archive.path, self.folder / name / "archive")
        objects = sorted(it for it in archive.glob(kind) if it.is_file() and "#" not in it.name)
        self.assertTrue(objects, kind)
        for path in objects[-last:]:
            harm(path)
        source = ("--from", f"file://{archive}", "--archive-key", self.key)
        restored = candor("restore", *source, "--dir", self.folder / name / "cluster", seconds=300)
        return restored, candor("archive", "verify", *source, seconds=300)

    def mail_in(self, name: str) -> list[object]:
        cluster = Cluster(self.folder / name, users=0)
        self.addCleanup(cluster.destroy)
        cluster.start()
        cluster.confirm_accounts()
        return self.all_mail(cluster)

    def test_each_kind_of_object_is_removed_damaged_and_unreadable_in_turn(self) -> None:
        saved = self.lose_a_cluster_whose_accounts_have_just_moved()
        harms = (Path.unlink, flip_a_bit, make_unreadable)
        cases = [(KINDS[0], Path.stat, 0), *((kind, harm, 0) for kind in KINDS for harm in harms)]
        cases += [(kind, harm, 1) for kind in KINDS if "/log/" in kind for harm in harms]
        with ThreadPoolExecutor(16) as pool:
            outcomes = list(pool.map(lambda it: self.restore_and_verify(str(it), *cases[it]), range(len(cases))))
        served = set()
        for number, (restored, verified) in enumerate(outcomes):
            said = f"{cases[number]}\n{restored.stdout}{restored.stderr}{verified.stdout}{verified.stderr}"
            self.assertIn(restored.returncode, (0, 1), said)
            # Only `verify` reads every object, so it alone may find the archive out of reach.
            if verified.returncode != 1 or cases[number][1] is not make_unreadable:
                self.assertEqual(verified.returncode, 3 if restored.returncode else 0, said)
            # Restores that end at the same changes are the same, so one of them is served.
            ends = tuple(re.findall(r"(?m)^database .*", restored.stdout))
            if restored.returncode == 0 and ends not in served:
                served.add(ends)
                self.assertEqual(self.mail_in(str(number)), saved, said)

    def restore_amid_an_outage(self, first_unanswered: str, *options: str) -> Done:
        """From that request on, the bucket looks empty, as a bare mount point does."""
        bucket, answer = metered_bucket.MeteredBucket(self.archive.path), metered_bucket.Handler.do_GET
        self.addCleanup(bucket.shutdown)

        def answer_until_then(handler: metered_bucket.Handler) -> None:
            if first_unanswered in handler.path.replace("%2F", "/"):
                bucket.folder = self.folder / "bare"
            answer(handler)

        source = ("--from", metered_bucket.URL, "--archive-key", self.key, "--accept-data-loss")
        with mock.patch.object(metered_bucket.Handler, "do_GET", answer_until_then):
            return candor(*options, *source, env=bucket.variables("operator"), seconds=120)

    def test_an_archive_that_goes_away_is_not_taken_for_a_damaged_one(self) -> None:
        self.lose_a_cluster_whose_accounts_have_just_moved()
        for number, request in enumerate(("/db0/0/log/", "/db0/0/tails", "/db1/0/sets", "/saw/")):
            done = self.restore_amid_an_outage(request, "restore", "--dir", str(self.folder / str(number)))
            self.assertEqual(done.returncode, 1, done.stdout)
            self.assertIn("it is no longer there", done.stderr)

    def test_the_plan_of_a_fleets_restore_waits_out_slow_down(self) -> None:
        self.start(databases=1, users=1)
        self.flush()
        self.cluster.destroy()
        bucket, answer = metered_bucket.MeteredBucket(self.archive.path), metered_bucket.Handler.do_GET
        self.addCleanup(bucket.shutdown)

        def refuse_four_times(handler: metered_bucket.Handler) -> None:
            bucket.refused = {"/label-1"} if bucket.refusals < 4 else set()
            answer(handler)

        hosts = ("a", "b", "c", "--etcd", "http://127.0.0.1:1", "--out", self.folder / "configs")
        source = ("--restore-from", metered_bucket.URL, "--archive-key", self.key)
        with mock.patch.object(metered_bucket.Handler, "do_GET", refuse_four_times):
            done = candor("init", *hosts, *source, env=bucket.variables("operator"), seconds=120)
        self.assertEqual((done.returncode, bucket.refusals), (0, 4), done.stderr)

    def test_a_time_just_after_the_last_upload_needs_consent(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        self.flush()
        older = shutil.copytree(self.archive.path, self.folder / "older", ignore=shutil.ignore_patterns("*#*"))
        self.deliver(self.users())
        restore = ("restore", "--from", f"file://{older}", "--archive-key", self.key, "--at", moment())
        self.cluster.destroy()
        refused = candor(*restore, "--dir", self.folder / "new", seconds=120)
        self.assertEqual(refused.returncode, 1, refused.stdout)
        self.assertIn("complete only up to", refused.stderr)
        accepted = candor(*restore, "--dir", self.folder / "new", "--accept-data-loss", seconds=120)
        self.assertEqual(accepted.returncode, 0, accepted.stderr)
        self.assertIn("GIVEN UP", accepted.stdout)

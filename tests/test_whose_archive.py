"""A restore takes nothing that a retired cluster, or a copy of the cluster, has put in the archive."""

import shutil

from harness.archive import ArchiveCase, moment
from harness.cluster import Cluster, address
from harness.system import wait_until


class Whose(ArchiveCase):
    def run_on(self, cluster: Cluster, *command: object) -> str:
        result = cluster.command(*command, seconds=120)
        self.assertEqual(result.returncode, 0, result.stderr)
        return result.stdout

    def swap_for_a_clone(self, users: int) -> Cluster:
        self.start(databases=1, users=users).wait_healthy()
        self.deliver(self.users())
        self.flush()
        self.cluster.stop()
        (self.folder / "clone").mkdir()
        clone = Cluster(self.folder / "clone", **self.cluster.options)
        shutil.copytree(self.cluster.dir, clone.dir)
        self.addCleanup(clone.destroy)
        clone.start()
        self.deliver([address(0)], size=100_000, cluster=clone)
        return clone

    def test_the_operator_chooses_between_two_histories_that_both_have_changes(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        self.deliver(self.users())
        self.flush()
        [retired] = [it.name for it in self.archive.objects("/histories/")]
        successor = self.restore("successor", archive=self.archive.url, archive_key=self.key)
        self.deliver(self.users(), 3, cluster=successor)
        self.flush(successor)
        [serving] = {it.name for it in self.archive.objects("/histories/")} - {retired}
        moment()
        self.deliver(self.users())
        self.flush()

        unasked = self.try_restore("unasked", "--archive-key", self.key)
        self.assertEqual(unasked.returncode, 1, unasked.stdout)
        self.assertRegex(unasked.stderr, f"--history: {retired}.*{serving}")
        told = self.try_restore("told", "--archive-key", self.key, "--history", serving)
        self.assertEqual(told.returncode, 0, told.stderr)
        self.assertIn(f"passed over: the history {retired}", told.stdout)

    def assert_not_discarded(self, cluster: Cluster, name: str, why: str) -> None:
        result = cluster.command("archive discard", name, "--accept-data-loss", seconds=120)
        self.assertEqual((result.returncode, why in result.stderr), (1, True), result)

    def test_a_retired_history_is_shown_and_goes_only_once_that_is_safe_and_ordered(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        self.deliver(self.users())
        self.flush()
        self.assertIn("no remnants", self.run_on(self.cluster, "archive remnants"))
        [retired], saved = [it.name for it in self.archive.objects("/histories/")], self.all_mail()
        self.confirms_accounts = False
        successor = self.restore("successor", archive=self.archive.url, archive_key=self.key)
        self.confirms_accounts = True
        self.flush(successor)
        [serving] = {it.name for it in self.archive.objects("/histories/")} - {retired}
        self.assertRegex(self.run_on(successor, "archive remnants"), f"^{retired}, last written at .*$")
        wait_until(lambda: "remnants (1)" in self.run_on(successor, "status"), "the status to show it")

        self.assertIn("--accept-data-loss", successor.command("archive discard", retired).stderr)
        self.assert_not_discarded(successor, retired, "confirm-accounts")
        self.run_on(successor, "database confirm-accounts", "--all")
        for name in (serving, "", f"{retired}/db0"):
            self.assert_not_discarded(successor, name, "no remnant of that name")
        self.assert_not_discarded(successor, retired, "a running cluster")
        self.cluster.stop()
        self.run_on(successor, "hold place", address(0))
        self.assert_not_discarded(successor, retired, "legal hold")
        self.run_on(successor, "hold release", address(0))
        self.assertEqual(self.try_restore("kept", "--archive-key", self.key, "--history", retired).returncode, 0)

        self.assertIn("no remnants", self.run_on(successor, "archive discard", retired, "--accept-data-loss"))
        self.assertEqual(self.archive.objects(retired), [])
        self.assertEqual(self.all_mail(self.restore("restored")), saved)

    def test_what_resume_has_set_aside_is_shown_and_can_be_discarded(self) -> None:
        clone = self.swap_for_a_clone(users=1)
        self.flush(clone)
        clone.stop()
        self.cluster.start()
        self.deliver(self.users())
        self.run_on(self.cluster, "archive resume")
        name = self.run_on(self.cluster, "archive remnants").strip()
        self.assertTrue(self.archive.objects(f"/{name}/"))
        self.run_on(self.cluster, "archive discard", name, "--accept-data-loss")
        self.assertEqual(self.archive.objects("/set-aside/"), [])
        self.assertEqual(self.all_mail(self.restore("restored")), self.all_mail())

    def test_resume_sets_aside_a_database_that_a_clone_has_added(self) -> None:
        clone = self.swap_for_a_clone(users=8)
        self.run_on(clone, "database grow", "--to", 2)
        self.flush(clone)
        clone.stop()
        self.cluster.start()
        self.deliver(self.users())
        self.run_on(self.cluster, "archive resume")
        self.flush()
        self.assertEqual(self.all_mail(self.restore("restored")), self.all_mail())

        # An earlier release's `resume` left it there.
        [added] = self.archive.path.glob("*/set-aside/*/db1")
        added.rename(added.parents[2] / "db1")
        self.assertIn("which this cluster does not have", self.cluster.command("archive flush").stderr)

    def test_resume_finds_a_clones_log_after_the_ring_has_wrapped(self) -> None:
        self.wrap_beside_a_clones_log_and_resume(changes_uploader=False)

    def test_so_it_does_if_only_another_copy_than_the_uploader_has_kept_that_log(self) -> None:
        self.wrap_beside_a_clones_log_and_resume(changes_uploader=True)

    def wrap_beside_a_clones_log_and_resume(self, changes_uploader: bool) -> None:
        clone = self.swap_for_a_clone(users=2)
        self.flush(clone)
        clone.stop()
        self.cluster.start()
        self.deliver([address(0)], size=150_000)
        then, expected = moment(), self.all_mail()
        self.wrap_log(address(1))
        self.cluster.stop()
        self.cluster.start()
        if changes_uploader:
            self.cluster.switch_over(0, self.cluster.node(2))
        self.assertIn("archive resume", self.cluster.command("archive flush", seconds=120).stderr)
        self.assertNotIn(": 0 objects", self.run_on(self.cluster, "archive resume"))
        self.flush()
        self.assertEqual(self.all_mail(self.restore("restored", "--at", then)), expected)

    def test_an_older_copy_of_the_archive_learns_of_holds_when_it_is_resumed(self) -> None:
        self.confirms_accounts = False
        self.start(databases=1, users=1).wait_healthy()
        self.flush()
        before = moment()
        backup = shutil.copytree(self.archive.path, self.folder / "backup", ignore=shutil.ignore_patterns("*#*"))
        self.run_on(self.cluster, "hold place", address(0))
        self.flush()
        self.cluster.stop()
        shutil.rmtree(self.archive.path)
        backup.rename(self.archive.path)
        self.cluster.start()
        self.run_on(self.cluster, "archive resume")
        self.flush()
        refused = self.restore("restored", "--at", before).command("user delete", address(0))
        self.assertIn("confirm-accounts", refused.stderr)

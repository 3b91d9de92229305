"""Cold mail meets each feature that copies, moves, keeps or brings back mail."""

import shutil
from typing import Any

from harness import mail
from harness.archive import moment
from harness.cluster import PASSWORD, Cluster, address
from harness.cold import NEVER_SECONDS, ColdCase, empty, objects_of
from harness.metered_bucket import MeteredBucket
from harness.restoring_fleet import RestoringFleet
from harness.retention import kept_mail, shown_mail
from harness.system import in_parallel, wait_until
from test_put_back import SetAsideCase

ANN, BOB = address(0), address(1)


class Meetings(ColdCase):
    def start_with_cold_mail(self, **options: Any) -> Any:
        self.start(**options).wait_healthy()
        self.deliver(self.users(), size=150_000)
        self.deliver([ANN], size=2_400_000)
        saved = self.all_mail()
        self.cool(self.sent)
        return saved

    def expunge(self, user: str) -> None:
        session = self.cluster.living().imap(user)
        for command in ("SELECT INBOX", r"STORE 1:* +FLAGS (\Deleted)", "EXPUNGE"):
            session.ok(command)

    def digests(self, user: str) -> list[str]:
        return [it[2] for it in self.mailbox(user)["INBOX"].values()]

    def test_export_migration_and_a_hold_have_the_bytes(self) -> None:
        digests = [it[2] for it in self.start_with_cold_mail(users=1)[0]["INBOX"].values()]
        self.succeed("user export", ANN, self.folder / "maildir")
        sources = {"b": [f"maildir:{self.folder}/maildir"]}
        server = f"imap://{self.cluster.living().entry['imap']}"
        sources["c"] = [server, "--source-user", ANN, "--source-password", PASSWORD]
        for name, source in sources.items():
            user = f"{name}@example.test"
            self.succeed("user add", user, "--password", PASSWORD)
            self.succeed("migrate", user, "--from", *source)
            self.cool()
            self.succeed("migrate", user, "--from", *source, "--final")
            self.assertEqual(self.digests(user), digests)
        self.cool(6)
        self.succeed("hold place", ANN)
        shown = shown_mail(self.cluster, "b@example.test", "INBOX")
        self.expunge(ANN)
        empty(self.store)
        self.assertEqual(self.verify()["objects"], 6)
        empty(self.archive)
        self.assertTrue([it for _, it in kept_mail(self.cluster, self.folder, ANN)] == sorted(shown))

    def test_growth_moves_the_records_and_touches_no_object(self) -> None:
        saved = self.start_with_cold_mail(databases=1, users=12)
        keys = objects_of(self.store).keys()
        self.succeed("database grow", "--to", 3)
        self.assertEqual(self.all_mail(), saved)
        self.cool(13)
        self.assertEqual(self.verify(), {"objects": 13, "bad": 0, "repaired": 0, "unrepairable": 0})
        self.assertEqual(objects_of(self.store).keys(), keys)

    def test_mail_that_is_cooled_amid_a_growth_arrives_whole(self) -> None:
        self.start(databases=1, users=24, cold_after=NEVER_SECONDS).wait_healthy()
        self.deliver(self.users(), 8, 200_000)
        saved = self.all_mail()
        self.cluster.stop()
        self.cluster.options["cold_after"] = 0
        self.cluster.start()
        node = self.cluster.living()
        node.admin("POST", "/v1/growth", {"to": 3})
        wait_until(lambda: node.http("POST", "/v1/cold/pass", f"Bearer {node.token}")[0] == 200, "a pass", 120)
        self.assertEqual(len(self.cluster.databases()), 3)
        self.cool(self.sent)
        self.assertEqual(self.all_mail(), saved)
        self.assertEqual(self.verify(), {"objects": self.sent, "bad": 0, "repaired": 0, "unrepairable": 0})

    def test_a_fleet_that_restores_itself_reads_it_from_the_old_archive(self) -> None:
        saved = self.start_with_cold_mail(users=2)
        self.flush()
        self.cluster.destroy()
        bucket = MeteredBucket(self.archive.path)
        self.addCleanup(bucket.shutdown)
        fleet = RestoringFleet(self.folder / "new", bucket, 3, "--archive-key", self.key)
        self.addCleanup(fleet.destroy)
        fleet.etcd.start()
        in_parallel(lambda node: node.start(), fleet.nodes)
        fleet.wait_healthy()
        for database in fleet.databases():
            fleet.living().admin("POST", f"/v1/databases/{database}/confirm-accounts")
        self.assertEqual(self.all_mail(fleet), saved)
        self.assertTrue(any(it.startswith("cold/") for it in bucket.reads))

    def test_a_user_restore_brings_back_all_but_what_no_holder_has(self) -> None:
        saved = self.start_with_cold_mail(users=2)
        digests, at = [it[2] for it in saved[0]["INBOX"].values()], moment()
        self.expunge(ANN)
        key, path = min(objects_of(self.store).items(), key=lambda it: -it[1].stat().st_size)
        aside = path.rename(self.folder / "aside")
        (self.archive.path / key).unlink()
        partly = self.cluster.command("user restore", ANN, "--at", at)
        self.assertEqual((partly.returncode, self.digests(ANN)), (3, digests[:1]), partly.stdout + partly.stderr)
        aside.rename(path)
        self.cool(2)
        self.succeed("user restore", ANN, "--at", at)
        self.assertEqual(self.digests(ANN), digests)

    def test_a_lost_message_that_a_hold_had_kept_keeps_no_other_from_being_restored(self) -> None:
        self.start_with_cold_mail(users=1)
        self.succeed("hold place", ANN)
        self.expunge(ANN)
        self.deliver([ANN])
        digests, at = self.digests(ANN), moment()
        for path in (f"/v1/users/{ANN}/hold", f"/v1/users/{ANN}"):
            self.cluster.living().admin("DELETE", path)
        for holder in self.both:
            empty(holder)
        partly = self.cluster.command("user restore", ANN, "--at", at)
        self.assertEqual((partly.returncode, "its legal hold" in partly.stdout), (3, True), partly)
        self.assertEqual(self.digests(ANN), digests)

    def test_the_objects_of_deleted_mail_are_shown_as_unreferenced(self) -> None:
        def unreferenced() -> list[int]:
            holders = self.cluster.living().admin("POST", "/v1/cold/usage")["holders"]
            stored = [sum(path.stat().st_size for path in objects_of(it).values()) for it in self.both]
            self.assertEqual([(it["objects"], it["bytes"]) for it in holders], [(self.sent, it) for it in stored])
            return [it["unreferenced_bytes"] for it in holders]

        self.start(users=2, cold_settle=NEVER_SECONDS).wait_healthy()
        self.deliver([ANN], 2, 150_000)
        self.cool(0)
        anns_bytes = sum(it.stat().st_size for it in objects_of(self.store).values())
        self.deliver(self.users()[1:], size=200_000)
        self.cool(0)
        self.assertEqual(unreferenced(), [0, 0])
        self.cluster.stop()
        self.cluster.options["cold_settle"] = 0
        self.cluster.start()
        self.cool(3)
        self.expunge(ANN)
        wait_until(lambda: self.cold_status()["messages"] == 1, "a walk")
        self.assertEqual(unreferenced(), [anns_bytes] * 2)
        self.assertRegex(self.succeed("cold usage"), r"cold store .*: 3 objects, .* unreferenced\narchive ")
        self.store.cut_off()
        self.store.path.mkdir()
        self.assertIn("Is the folder mounted?", self.cluster.command("cold usage").stderr)

    def test_a_restored_cluster_needs_only_the_archive_and_fills_its_own_holders(self) -> None:
        saved = self.start_with_cold_mail(users=2)
        self.flush()
        self.assertIn("NOT CHECKED", self.succeed("archive verify"))
        self.cluster.destroy()
        shutil.rmtree(self.store.path)
        restored: Cluster = self.restore("restored")
        self.assertEqual(self.all_mail(restored), saved)
        self.assertIn("DEPENDS ON", restored.command("status").stdout)
        restored.stop()
        urls = {it: f"file://{self.folder}/new-{it}" for it in ("archive", "cold")}
        restored.options |= {**urls, "archive_key": self.key, "cold_settle": 1}
        restored.start()
        wait_until(lambda: "no longer needs" in restored.command("status").stdout, "its own holders to be filled")
        shutil.rmtree(self.archive.path)
        shutil.rmtree(self.folder / "new-cold/cold")
        self.assertEqual(self.all_mail(restored), saved)

    def test_the_loss_of_a_site_with_both_holders_is_not_survived(self) -> None:
        self.start(users=1, sites=3).wait_healthy()
        names = [it["name"] for it in self.cluster.living().status()["sites"]]
        for archive_site, survived in ((names[1], names), (names[0], names[1:])):
            self.cluster.stop()
            self.cluster.options |= {"cold_site": names[0], "archive_site": archive_site}
            self.cluster.start()

            def is_judged(survived: list[str] = survived) -> bool:
                sites = self.cluster.living().status()["sites"]
                return [it["name"] for it in sites if it["loss_is_survived"] and it["mail_is_kept"]] == survived

            wait_until(is_judged, f"the loss of just {survived} to be survived")
        self.assertIn("both holders", self.cluster.command("status").stdout)

    def test_without_its_settings_it_is_read_from_the_archive_and_the_status_says_so(self) -> None:
        saved = self.start_with_cold_mail(users=1)
        self.cluster.stop()
        self.cluster.options = {key: it for key, it in self.cluster.options.items() if not key.startswith("cold")}
        self.cluster.start()
        self.assertEqual(self.all_mail(), saved)
        self.assertIn("NO COLD STORE", self.cluster.command("status").stdout)


class Forcing(SetAsideCase, ColdCase):
    def test_cooling_that_is_undone_is_done_again_and_cold_mail_is_put_back(self) -> None:
        self.start(databases=1, users=2, cold_after=1000).wait_healthy()
        sent = [self.deliver(ANN, "old", 200_000)]
        self.cluster.stop()
        self.cluster.options["cold_after"] = 0
        self.cluster.start()
        self.cool(1)

        def work() -> None:
            sent.append(self.deliver(ANN, "lost", 1_500_000))
            self.cool(2)

        self.lose_and_force(work)
        sent.insert(1, self.deliver(ANN, "since", 1_500_000))
        self.cool(2)
        self.assertIn("Put back 1 message", self.succeed("database put-back", 0))
        self.cool(3)
        self.assertIn("Put back 0 messages", self.succeed("database put-back", 0))
        found = self.cluster.living().imap(ANN).bodies().values()
        self.assertTrue([mail.without_trace(it) for it in found] == sent)

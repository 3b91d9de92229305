"""Every kind of restore names the lockouts that it undoes, and keeps them until they are made up for."""

import contextlib
import time

from harness.accounts import maildir
from harness.cluster import PASSWORD, Cluster, address, candor
from harness.metered_bucket import MeteredBucket
from harness.restoring_fleet import RestoringFleet
from harness.system import in_parallel, wait_until
from test_orders_in_other_logs import ANN, BOB, EVE, NEW_PASSWORD, RestoreCase
from test_put_back import SetAsideCase


class LockoutCase(RestoreCase):
    def setUp(self) -> None:
        super().setUp()
        self.start(databases=1, users=1)
        self.add_account(ANN)
        self.add_account(BOB)

    def change_password(self, name: str, password: str = NEW_PASSWORD) -> None:
        self.order("user passwd", name, "--password", password)

    def assert_only_ann_stays_out(self, bobs_password: str = PASSWORD) -> None:
        self.assertEqual([self.login_result(ANN), self.login_result(BOB, bobs_password)], ["UNAVAILABLE"] * 2)
        self.assertIn(f"{ANN} is now suspended", self.confirm())
        self.assertEqual([self.login_result(ANN), self.login_result(BOB, bobs_password)], ["CONTACTADMIN", "OK"])


class OtherHistories(LockoutCase):
    def histories(self) -> set[str]:
        return {it.name for it in (self.archive.path / "histories").iterdir()}

    def test_a_restore_of_an_unconfirmed_restore_finds_the_orders_of_the_first_history(self) -> None:
        before, first = self.archived_moment(), self.histories()
        self.change_password(ANN)
        self.replace_cluster("one", "--at", before)
        self.change_password(BOB)
        self.add_account(EVE)
        self.replace_cluster("two", "--history", *(self.histories() - first))
        self.assert_only_ann_stays_out(NEW_PASSWORD)
        self.assertEqual(self.login_result(EVE), "OK")

    def test_a_restore_of_the_latest_state_finds_the_orders_of_a_later_history(self) -> None:
        self.flush()
        first = self.histories()
        self.replace_cluster("one")
        self.change_password(ANN)
        self.replace_cluster("two", "--history", *first)
        self.assert_only_ann_stays_out()

    def test_it_finds_an_order_from_before_that_history_began_to_archive(self) -> None:
        before, first = self.archived_moment(), self.histories()
        self.change_password(BOB)
        later = self.archived_moment()
        self.flush()
        self.cluster.destroy()
        self.cluster = self.restore("one", "--at", before)
        self.change_password(ANN)
        self.cluster.stop()
        self.cluster.options |= {"archive": self.archive.url, "archive_key": self.key}
        self.cluster.start()
        self.order("archive begin")
        self.replace_cluster("two", "--at", later, "--history", *first)
        self.assert_only_ann_stays_out(NEW_PASSWORD)

    def test_an_account_that_has_moved_since_the_histories_parted_waits(self) -> None:
        before, first = self.archived_moment(), self.histories()
        self.order("database grow", "--to", 4)
        moved = next(it for it in (ANN, BOB) if self.cluster.database_of(it) != 0)
        self.replace_cluster("one", "--at", before)
        self.change_password(moved)
        self.replace_cluster("two", "--history", *first)
        self.assertEqual(self.login_result(moved), "UNAVAILABLE")
        said = self.confirm()
        self.assertEqual({it: it in said for it in (ANN, BOB)}, {ANN: False, BOB: False, moved: True}, said)

    def test_an_account_waits_if_both_histories_have_changed_its_lockouts(self) -> None:
        self.order("user suspend", BOB)
        before = self.archived_moment()
        self.order("user resume", BOB)
        self.change_password(ANN)
        later = self.archived_moment()
        self.replace_cluster("one", "--at", before)
        self.confirm()
        self.change_password(ANN, "a third one")
        for verb, name in (("resume", ANN), ("resume", BOB), ("suspend", BOB)):
            self.order(f"user {verb}", name)
        self.replace_cluster("two", "--at", later)
        self.assertEqual([self.login_result(ANN, NEW_PASSWORD), self.login_result(BOB)], ["UNAVAILABLE"] * 2)
        said = self.confirm()
        self.assertTrue(ANN in said and BOB in said, said)
        self.assertEqual([self.login_result(ANN, NEW_PASSWORD), self.login_result(BOB)], ["CONTACTADMIN"] * 2)

    def test_an_order_that_was_made_up_for_and_lifted_does_not_return(self) -> None:
        before, first = self.archived_moment(), self.histories()
        self.order("user suspend", ANN)
        self.replace_cluster("one", "--at", before)
        self.confirm()
        self.order("user resume", ANN)
        self.replace_cluster("two", "--history", *(self.histories() - first))
        self.confirm()
        self.assertEqual(self.login_result(ANN), "OK")


class LaterAccountsAndNames(LockoutCase):
    def test_an_order_in_a_database_that_was_added_since_binds_the_account_that_is_added_again(self) -> None:
        before, names = self.archived_moment(), [f"new{it}@example.test" for it in range(4)]
        self.order("database grow", "--to", 2)
        for name in names:
            self.add_account(name)
            self.order("user suspend", name)
        self.assertIn(1, map(self.cluster.database_of, names))
        self.replace_cluster("new", "--at", before)
        for name in names:
            self.add_account(name)
        self.assertEqual(set(map(self.login_result, names)), {"UNAVAILABLE"})
        self.confirm()
        self.assertEqual(set(map(self.login_result, names)), {"CONTACTADMIN"})

    def test_an_account_waits_if_its_name_has_gone_to_another(self) -> None:
        self.order("user rename", ANN, EVE)
        self.order("user rename", BOB, "rob@example.test")
        before = self.archived_moment()
        self.order("user rename", "rob@example.test", "robert@example.test")
        self.order("user rename", EVE, "anne@example.test")
        self.order("alias delete", EVE)
        self.add_account(EVE)
        self.replace_cluster("new", "--at", before)
        self.assertEqual(self.login_result(EVE), "UNAVAILABLE")
        self.assertIn(EVE, self.refusal("database confirm-accounts", "--all"))
        self.assertEqual(self.login_result(EVE), "UNAVAILABLE")
        self.order("alias delete", EVE)
        self.confirm()
        results = map(self.login_result, (EVE, "anne@example.test", "robert@example.test"))
        self.assertEqual(list(results), ["AUTHENTICATIONFAILED", "OK", "OK"])

    def test_a_suspension_binds_the_name_that_its_account_got_since(self) -> None:
        before = self.archived_moment()
        self.order("user rename", ANN, EVE)
        self.order("user suspend", EVE)
        self.replace_cluster("new", "--at", before)
        self.add_account(EVE)
        self.assertEqual(self.login_result(EVE), "UNAVAILABLE")
        self.order("database confirm-accounts", "--all", "--keep", EVE)
        self.assertEqual(self.login_result(EVE), "CONTACTADMIN")


class NamesInOtherDatabases(RestoreCase):
    def setUp(self) -> None:
        super().setUp()
        self.start(databases=2, users=1)
        by_database: dict[int, list[str]] = {0: [], 1: []}
        for name in (f"name{it}@example.test" for it in range(10)):
            self.add_account(name)
            by_database[self.cluster.database_of(name)].append(name)
        self.first = by_database[0][0]
        self.free_name, self.neighbour = by_database[1][:2]
        self.order("user delete", self.free_name)

    def test_a_later_rename_and_growth_hide_no_new_password(self) -> None:
        before = self.archived_moment()
        self.order("user passwd", self.neighbour, "--password", NEW_PASSWORD)
        self.order("user rename", self.first, self.free_name)
        self.order("database grow", "--to", 3)
        self.replace_cluster("new", "--at", before)
        self.assertIn(f"{self.neighbour} is now suspended", self.confirm())
        self.assertEqual(self.login_result(self.neighbour), "CONTACTADMIN")

    def test_a_suspension_binds_a_later_name(self) -> None:
        before = self.archived_moment()
        self.order("user rename", self.first, self.free_name)
        self.order("user suspend", self.free_name)
        self.replace_cluster("new", "--at", before)
        self.add_account(self.free_name)
        self.order("database confirm-accounts", "--all", "--keep", self.free_name)
        self.assertEqual(self.login_result(self.free_name), "CONTACTADMIN")

    def test_an_account_waits_if_its_name_has_gone_to_another(self) -> None:
        self.order("user rename", self.first, self.free_name)
        before = self.archived_moment()
        self.order("user rename", self.free_name, self.first)
        self.order("alias delete", self.free_name)
        self.add_account(self.free_name)
        self.replace_cluster("new", "--at", before)
        kept = ("--keep", self.free_name, "--keep", self.first)
        self.assertIn(self.free_name, self.order("database undone"))
        self.order("database confirm-accounts", "--all", *kept)
        self.assertEqual(self.login_result(self.free_name), "CONTACTADMIN")


class Forced(LockoutCase, SetAsideCase):
    uses_etcd = True

    def test_a_restore_tells_a_password_that_a_forcing_undid_from_one_that_was_set_since(self) -> None:
        self.flush()
        self.lose_and_force(lambda: (self.change_password(ANN), self.change_password(BOB, "undone-secret")))
        self.change_password(BOB)
        self.replace_cluster("new")
        self.assert_only_ann_stays_out(NEW_PASSWORD)

    def test_no_order_is_confirmed_while_a_wipe_of_etcd_has_stopped_the_archive(self) -> None:
        self.flush()
        self.etcd.wipe()
        wait_until(lambda: any("/databases/" in it for it in self.etcd.contents()), "the record to be put back")
        self.cluster.wait_healthy()
        wait_until(lambda: "archive claim" in self.cluster.command("status").stdout, "the archive to stop")
        self.assertIn("the archive lacks it", self.refusal("user suspend", ANN))
        self.order("archive claim")
        wait_until(lambda: self.cluster.command("user suspend", ANN).returncode == 0, "its confirmation")


class LostFile(LockoutCase):
    def restore_and_lose_it_on(self, *nodes: int) -> None:
        before = self.archived_moment()
        self.change_password(ANN)
        self.flush()
        self.cluster.destroy()
        self.try_restore("new", "--archive-key", self.key, "--at", before).check_returncode()
        self.cluster = Cluster(self.folder / "new", users=1)
        self.addCleanup(self.cluster.destroy)
        for node in nodes:
            (self.cluster.dir / f"node{node}/data/undone-orders").unlink()
        self.cluster.start()

    def test_one_node_that_has_it_is_enough(self) -> None:
        self.restore_and_lose_it_on(1, 2)
        wait_until(lambda: ANN in self.order("database undone"), "the third node's notes")
        self.assert_only_ann_stays_out()

    def test_all_logins_wait_if_no_node_has_it(self) -> None:
        self.restore_and_lose_it_on(1, 2, 3)
        self.assertEqual([self.login_result(ANN), self.login_result(BOB)], ["UNAVAILABLE"] * 2)
        self.assertIn("may lack further orders", self.confirm())
        self.assertEqual(self.login_result(BOB), "OK")


class Fleet(LockoutCase):
    def plan_fleet(self, *arguments: str) -> RestoringFleet:
        bucket = MeteredBucket(self.archive.path)
        self.addCleanup(bucket.shutdown)
        folder = self.folder / f"new-{time.monotonic_ns()}"
        fleet = RestoringFleet(folder, bucket, 3, "--archive-key", self.key, *arguments)
        self.addCleanup(fleet.destroy)
        return fleet

    def replace_by_fleet(self, at: str) -> None:
        self.flush()
        self.cluster.destroy()
        self.start_fleet(self.plan_fleet("--at", at))

    def start_fleet(self, fleet: RestoringFleet) -> None:
        self.cluster = fleet
        self.cluster.etcd.start()
        in_parallel(lambda node: node.start(), self.cluster.nodes)
        self.cluster.wait_healthy()

    def confirm(self) -> str:
        node = self.cluster.living()
        done = candor("database", "confirm-accounts", "--all", "--config", node.entry["config"])
        self.assertEqual(done.returncode, 0, done.stderr)
        return done.stdout

    def test_confirming_suspends_and_names_those_who_were_locked_out_since(self) -> None:
        before = self.archived_moment()
        self.change_password(ANN)
        self.replace_by_fleet(before)
        self.assert_only_ann_stays_out()

    def test_so_it_does_if_the_source_locks_them_out_after_the_plan_was_made(self) -> None:
        self.flush()
        fleet = self.plan_fleet()
        self.change_password(ANN)
        self.cluster.destroy()
        self.start_fleet(fleet)
        self.assertEqual(self.login_result(ANN), "UNAVAILABLE")
        self.assertIn(f"{ANN} is now suspended", self.confirm())

    def test_a_first_hold_from_after_the_plan_keeps_deleted_mail(self) -> None:
        self.send(ANN, "evidence")
        before = self.archived_moment()
        fleet = self.plan_fleet("--at", before)
        self.order("hold place", ANN)
        self.cluster.destroy()
        self.start_fleet(fleet)
        self.assertIn(f"{ANN} is now held", self.confirm())
        with contextlib.closing(fleet.living().imap(ANN)) as session:
            for command in ("SELECT INBOX", r"STORE 1 +FLAGS (\Deleted)", "EXPUNGE"):
                session.ok(command)
        done = candor("hold", "export", ANN, self.folder / "kept", "--config", fleet.living().entry["config"])
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertIn(b"Subject: evidence", b"".join(it.read_bytes() for it in self.folder.glob("kept/**/cur/*")))

    def test_a_migration_from_after_the_plan_makes_no_uidvalidity_fall(self) -> None:
        self.flush()
        fleet = self.plan_fleet()
        self.order("migrate", ANN, "--from", maildir(self.folder / "source", 3_000_000_000, "moved"))
        shown = self.validity(ANN)
        self.cluster.destroy()
        self.start_fleet(fleet)
        self.confirm()
        self.assertGreater(self.validity(ANN), shown)

    def test_so_it_does_after_etcd_has_been_wiped(self) -> None:
        before = self.archived_moment()
        self.change_password(ANN)
        self.replace_by_fleet(before)
        for node in self.cluster.nodes:
            node.kill()
        self.cluster.etcd.wipe()
        in_parallel(lambda node: node.start(), self.cluster.nodes)
        self.cluster.wait_healthy()
        self.assertIn(f"{ANN} is now suspended", self.confirm())
        files = [node.data / "undone-orders" for node in self.cluster.nodes]
        wait_until(lambda: not any(it.exists() for it in files), "the nodes to forget the restore")

    def test_so_it_does_once_only_the_database_itself_has_them(self) -> None:
        before = self.archived_moment()
        self.change_password(ANN)
        self.replace_by_fleet(before)
        self.assertEqual(self.login_result(ANN), "UNAVAILABLE")
        # An export opens the timeline, if the nodes have not yet done so by themselves.
        node = self.cluster.living()
        candor("user", "export", BOB, self.folder / "exported", "--config", node.entry["config"]).check_returncode()
        for node in self.cluster.nodes:
            node.kill()
            # The nodes that copies move to have no such file.
            (node.data / "undone-orders").unlink()
        self.cluster.etcd.wipe()
        in_parallel(lambda node: node.start(), self.cluster.nodes)
        self.cluster.wait_healthy()
        self.assertIn(f"{ANN} is now suspended", self.confirm())

    def test_that_holds_for_more_orders_than_fit_into_one_record(self) -> None:
        def give_all(password: str) -> None:
            self.cluster.living().admin("PUT", "/v1/test-users", {"addresses": names, "password": password})

        names = [address(it) for it in range(520)]
        give_all(PASSWORD)
        before = self.archived_moment()
        give_all(NEW_PASSWORD)
        self.replace_by_fleet(before)
        said, node = self.confirm(), self.cluster.living()
        self.assertEqual([it for it in names if f"{it} is now suspended" not in said], [])
        self.assertEqual([it for it in names if not node.admin("GET", f"/v1/users/{it}")["suspended"]], [])

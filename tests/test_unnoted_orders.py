"""Where etcd may lack the note of an order, or a restore leaves one out, nobody gets in by that."""

import contextlib
import json

from harness.accounts import AccountSteps
from harness.archive import ArchiveCase, moment
from harness.cluster import Node, address
from harness.metered_bucket import MeteredBucket
from harness.restoring_fleet import RestoringFleet
from harness.system import in_parallel, wait_until
from test_put_back import SetAsideCase

LOCKED_OUT, BYSTANDER = address(0), address(1)
NEW_PASSWORD = "a-later-secret"


class Forced(AccountSteps, SetAsideCase):
    confirms_accounts = False
    uses_etcd = True

    def setUp(self) -> None:
        super().setUp()
        self.start(databases=1, users=2).wait_healthy()

    def suspend(self) -> None:
        self.order("user suspend", LOCKED_OUT)

    def suspend_without_etcd(self) -> None:
        self.assertIn("the order is in force, but etcd is away", self.refusal("user suspend", LOCKED_OUT))
        self.assertEqual(self.login_result(LOCKED_OUT), "CONTACTADMIN")

    def assert_all_wait_for_the_operator(self) -> None:
        self.assertEqual([self.login_result(it) for it in (LOCKED_OUT, BYSTANDER)], ["UNAVAILABLE"] * 2)
        doubt = self.cluster.living().admin("GET", "/v1/accounts-in-doubt")
        self.assertEqual(doubt["closed_to_logins"], [0])
        self.assertTrue(doubt["incomplete"] or doubt["undone"], doubt)
        self.order("database confirm-accounts", "--all")
        self.assertEqual(self.login_result(BYSTANDER), "OK")

    def test_a_repeated_deletion_finds_nothing_left_only_once_it_outlasts_a_forcing(self) -> None:
        def delete_in_an_outage() -> None:
            self.etcd.kill()
            for _ in range(2):
                self.assertIn("finds nothing left to delete", self.refusal("user delete", LOCKED_OUT))
            self.etcd.start()
            wait_until(lambda: "no such account" in self.refusal("user delete", LOCKED_OUT), "its confirmation")

        self.lose_and_force(delete_in_an_outage)
        self.assertIn(f"{LOCKED_OUT} is now suspended", self.order("database confirm-accounts", "--all"))

    def test_logins_wait_if_etcd_went_back_to_before_the_order(self) -> None:
        backup = self.etcd.back_up()
        self.lose_and_force(lambda: (self.suspend(), self.etcd.restore(backup)))
        self.assert_all_wait_for_the_operator()

    def test_logins_wait_if_the_note_was_lost_before_etcd_returned(self) -> None:
        def suspend_in_an_outage() -> None:
            self.etcd.kill()
            self.suspend_without_etcd()
            for node in self.cluster.nodes:
                node.kill()
                (node.data / "unnoted-orders").unlink(missing_ok=True)
            self.etcd.start()
            in_parallel(lambda node: node.start(), self.cluster.nodes)

        self.lose_and_force(suspend_in_an_outage)
        self.assert_all_wait_for_the_operator()

    def test_logins_wait_if_etcd_is_wiped_after_the_forcing(self) -> None:
        self.lose_and_force(self.suspend)
        self.etcd.wipe()
        wait_until(lambda: any("/databases/" in it for it in self.etcd.contents()), "the record to be put back")
        self.cluster.wait_healthy()
        self.assert_all_wait_for_the_operator()

    def test_logins_wait_if_the_nodes_restart_between_that_wipe_and_the_next_activation(self) -> None:
        def last_seen(node: Node) -> dict:
            with contextlib.suppress(OSError, ValueError):
                return json.loads((node.data / "etcd-seen").read_text().partition("\n")[0])
            return {}

        self.lose_and_force(self.suspend)
        nodes = self.cluster.nodes
        wait_until(lambda: all(last_seen(it).get("nonce") for it in nodes), "the nodes to save what etcd is")
        in_parallel(lambda node: node.kill(), nodes)
        self.etcd.wipe()
        for node in nodes:
            node.start()
            wait_until(lambda node=node: any(last_seen(node).get("ended", [])), "the node to notice the wipe")
            node.kill()
        in_parallel(lambda node: node.start(), nodes)
        self.cluster.wait_healthy()
        self.assert_all_wait_for_the_operator()

    def test_an_order_in_a_hang_of_etcd_is_confirmed_only_once_it_outlasts_a_forcing(self) -> None:
        self.cluster.wait_healthy()
        wait_until(lambda: "raft_term" in str(self.etcd.contents()), "the notes to count as complete")

        def suspend_during_a_hang() -> None:
            status = self.cluster.living().status
            self.etcd.pause()
            wait_until(lambda: not status()["coordinator_reachable"], "the hang to be noticed")
            self.suspend_without_etcd()
            for node in self.cluster.nodes:
                node.kill()
                (node.data / "unnoted-orders").unlink(missing_ok=True)
            self.etcd.resume()
            in_parallel(lambda node: node.start(), self.cluster.nodes)
            self.cluster.wait_healthy()
            self.suspend()

        self.lose_and_force(suspend_during_a_hang)
        self.order("database confirm-accounts", 0)
        self.assertNotEqual(self.login_result(LOCKED_OUT), "OK")

    def test_an_order_is_in_force_but_not_confirmed_while_etcd_and_a_node_are_away(self) -> None:
        self.cluster.wait_healthy()
        self.etcd.kill()
        away = self.passives()[0]
        away.kill()
        self.assertIn("the order is in force", self.refusal("user suspend", LOCKED_OUT))
        self.assertEqual(self.login_result(LOCKED_OUT), "CONTACTADMIN")
        for node in self.cluster.others(away):
            node.kill()
        self.etcd.start()
        in_parallel(lambda node: node.start(), self.cluster.nodes)
        wait_until(lambda: LOCKED_OUT in str(self.etcd.contents()), "the note to come from a data folder")

    def test_an_order_whose_address_has_become_an_alias_is_left_to_the_operator(self) -> None:
        suspended, held = "suspended@example.test", "held@example.test"

        def add_and_order() -> None:
            for name, order in ((suspended, "user suspend"), (held, "hold place")):
                self.add_account(name)
                self.order(order, name)

        self.lose_and_force(add_and_order)
        self.order("user rename", LOCKED_OUT, suspended)
        self.order("alias add", held, BYSTANDER)
        self.assertEqual(self.login_result(suspended), "UNAVAILABLE")
        self.assertIn(f"suspension of {suspended}", self.refusal("database confirm-accounts", 0))
        self.order("user suspend", suspended)
        self.assertIn(f"legal hold of {held}", self.refusal("database confirm-accounts", 0))
        self.order("alias delete", held)
        self.order("database confirm-accounts", 0)
        self.assertIn(held, self.order("hold list"))


class Restored(AccountSteps, ArchiveCase):
    confirms_accounts = False

    def test_a_restore_to_an_earlier_time_lets_in_only_those_who_were_not_locked_out_since(self) -> None:
        self.restore_to_before_lockouts(grows=False)

    def test_the_same_holds_if_the_accounts_have_moved_since(self) -> None:
        self.restore_to_before_lockouts(grows=True)

    def restore_to_before_lockouts(self, grows: bool) -> None:
        self.start(users=2)
        names = [f"{it}@example.test" for it in ("changed", "revoked", "suspended", "deleted", "resumed")]
        changed, revoked, suspended, deleted, resumed = names
        for name in names:
            self.add_account(name)
        made = self.cluster.living().admin("POST", f"/v1/users/{revoked}/app-passwords", {"name": "phone"})
        self.flush()
        before = moment()
        if grows:
            self.order("database grow", "--to", 4)
        self.order("user passwd", changed, "--password", NEW_PASSWORD)
        self.order("user app-password revoke", revoked, "phone")
        for verb, name in (("suspend", suspended), ("suspend", resumed), ("resume", resumed), ("delete", deleted)):
            self.order(f"user {verb}", name)
        self.order("user delete", BYSTANDER)
        self.flush()
        self.cluster.stop()
        self.cluster = self.restore("new", "--at", before)

        def old_ways() -> list[str]:
            by_app = self.login_result(revoked, made["password"])
            return [by_app, *map(self.login_result, (changed, suspended, deleted))]

        self.assertEqual(old_ways(), ["UNAVAILABLE"] * 4)
        said = self.order("database confirm-accounts", "--all")
        # `--users` asks for the second.
        self.assertEqual([self.login_result(resumed), self.login_result(BYSTANDER)], ["OK"] * 2)
        self.assertEqual([it in said for it in names], [True] * 4 + [False], said)
        self.assertEqual(old_ways(), ["CONTACTADMIN"] * 4)

    def test_the_archive_has_an_order_as_soon_as_that_is_confirmed(self) -> None:
        self.start(databases=1, users=2)
        self.flush()
        self.order("user suspend", LOCKED_OUT)
        in_parallel(lambda node: node.kill(), self.cluster.nodes)
        self.cluster = self.restore("new")
        self.order("database confirm-accounts", 0)
        self.assertEqual([self.login_result(it) for it in (LOCKED_OUT, BYSTANDER)], ["CONTACTADMIN", "OK"])

    def lose_the_cluster_after_an_order_in_an_outage(self) -> None:
        self.start(databases=1, users=2)
        self.flush()
        self.archive.cut_off()
        self.assertIn("the order is in force, but the archive lacks it", self.refusal("user suspend", LOCKED_OUT))
        self.assertEqual(self.login_result(LOCKED_OUT), "CONTACTADMIN")
        in_parallel(lambda node: node.kill(), self.cluster.nodes)
        self.archive.reconnect()

    def test_an_order_in_an_outage_of_the_archive_is_confirmed_only_once_it_outlasts_a_restore(self) -> None:
        self.start(databases=1, users=2)
        self.flush()
        self.archive.cut_off()
        self.assertIn("the order is in force, but the archive lacks it", self.refusal("user suspend", LOCKED_OUT))
        self.assertEqual(self.login_result(LOCKED_OUT), "CONTACTADMIN")
        self.archive.reconnect()
        wait_until(lambda: self.cluster.command("user suspend", LOCKED_OUT).returncode == 0, "its confirmation")
        in_parallel(lambda node: node.kill(), self.cluster.nodes)
        self.cluster = self.restore("new")
        self.order("database confirm-accounts", 0)
        self.assertNotEqual(self.login_result(LOCKED_OUT), "OK")

    def test_an_order_that_got_503_and_was_not_repeated_outlasts_a_restore(self) -> None:
        self.lose_the_cluster_after_an_order_in_an_outage()
        self.cluster = self.restore("new")
        self.assertNotEqual(self.login_result(LOCKED_OUT), "OK")

    def test_a_former_name_is_freed_only_once_the_archive_has_its_rename(self) -> None:
        self.start(databases=1, users=2)
        former = "former@example.test"
        self.order("user rename", BYSTANDER, former)
        self.flush()
        self.archive.cut_off()
        self.order("user rename", former, BYSTANDER)
        self.assertIn("the archive lacks the rename", self.refusal("alias delete", former))
        self.assertIn("is an alias of", self.refusal("user add", former, "--password", NEW_PASSWORD))
        self.archive.reconnect()
        wait_until(lambda: self.cluster.command("alias delete", former).returncode == 0, "its deletion")

    def test_logins_wait_in_a_fleet_whose_archive_may_lack_an_order(self) -> None:
        self.lose_the_cluster_after_an_order_in_an_outage()
        bucket = MeteredBucket(self.archive.path)
        self.addCleanup(bucket.shutdown)
        self.cluster = RestoringFleet(self.folder / "new", bucket, 3, "--archive-key", self.key)
        self.addCleanup(self.cluster.destroy)
        self.cluster.etcd.start()
        in_parallel(lambda node: node.start(), self.cluster.nodes)
        self.cluster.wait_healthy()
        self.assertEqual(self.login_result(LOCKED_OUT), "UNAVAILABLE")
        self.cluster.living().admin("POST", "/v1/databases/0/confirm-accounts")
        self.assertEqual(self.login_result(BYSTANDER), "OK")

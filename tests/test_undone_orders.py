"""A forcing or a restore lets nobody in who was locked out, and lets no held mail be destroyed."""

from harness import mail
from harness.accounts import AccountSteps
from harness.archive import ArchiveCase, moment
from harness.cluster import address
from harness.lmtp import LmtpError
from harness.metered_bucket import MeteredBucket
from harness.pop3 import Pop3
from harness.restoring_fleet import RestoringFleet
from harness.retention import kept_mail
from harness.system import in_parallel, wait_until
from test_put_back import SetAsideCase

CHANGED, REVOKED, SUSPENDED, DELETED, RESUMED, EARLIER, HELD = map(address, range(7))
NEW_PASSWORD = "a-later-secret"
NOTED_ORDERS = 64


class Forced(AccountSteps, SetAsideCase):
    confirms_accounts = False
    uses_etcd = True

    def setUp(self) -> None:
        super().setUp()
        self.start(databases=1, users=NOTED_ORDERS + 2).wait_healthy()

    def test_confirming_lets_in_all_but_those_who_were_locked_out(self) -> None:
        made = self.cluster.living().admin("POST", f"/v1/users/{REVOKED}/app-passwords", {"name": "phone"})
        self.order("user passwd", EARLIER, "--password", NEW_PASSWORD)

        def lock_out() -> None:
            self.order("user passwd", CHANGED, "--password", NEW_PASSWORD)
            self.order("user app-password revoke", REVOKED, "phone")
            self.order("user suspend", SUSPENDED)
            self.order("user delete", DELETED)
            self.order("user suspend", RESUMED)
            self.order("user resume", RESUMED)

        def old_ways() -> list[str]:
            by_app = self.login_result(REVOKED, made["password"])
            return [by_app, *map(self.login_result, (CHANGED, SUSPENDED, DELETED))]

        self.lose_and_force(lock_out)
        self.assertEqual(old_ways(), ["UNAVAILABLE"] * 4)
        self.assertRaisesRegex(ConnectionError, "TEMP", Pop3, self.cluster.living().entry["pop3"], CHANGED)

        self.order("user passwd", CHANGED, "--password", NEW_PASSWORD)
        said = self.order("database confirm-accounts", 0)
        self.assertEqual([it in said for it in (CHANGED, REVOKED, SUSPENDED, DELETED)], [False, True, True, True], said)
        self.assertNotIn("OK", old_ways())
        self.assertEqual(self.login_result(CHANGED, NEW_PASSWORD), "OK")
        self.assertEqual([self.login_result(RESUMED), self.login_result(EARLIER, NEW_PASSWORD)], ["OK", "OK"])
        self.order("user resume", SUSPENDED)
        self.assertEqual(self.login_result(SUSPENDED), "OK")

    def test_a_suspension_and_a_hold_outlast_the_loss_of_their_accounts(self) -> None:
        names = missing, added, held, gone = [f"{it}@example.test" for it in ("missing", "added", "held", "gone")]

        def add_and_order() -> None:
            for name in names:
                self.add_account(name)
                self.order("hold place" if name == held else "user suspend", name)
            self.order("user delete", gone)

        self.lose_and_force(add_and_order)
        for name in (added, held):
            self.add_account(name)
        self.assertEqual(self.login_result(added), "UNAVAILABLE")
        said = self.order("database confirm-accounts", "--all")
        self.assertEqual([it in said for it in names], [True, True, True, False], said)
        for name in (missing, added):
            self.assertTrue(self.cluster.living().admin("GET", f"/v1/users/{name}")["suspended"])
        self.assertIn(held, self.order("hold list"))
        self.assertNotIn(gone, self.order("user list"))

    def test_an_account_waits_if_it_gets_a_name_back_that_was_freed(self) -> None:
        name = "freed@example.test"
        self.order("user rename", CHANGED, name)
        self.lose_and_force(lambda: (self.order("user rename", name, CHANGED), self.order("alias delete", name)))
        self.assertEqual(self.login_result(name), "UNAVAILABLE")
        self.assertIn(name, self.refusal("database confirm-accounts", "--all"))
        self.order("alias delete", name)
        self.assertNotIn("suspended", self.order("database confirm-accounts", "--all"))
        self.assertEqual([self.login_result(it) for it in (name, CHANGED)], ["AUTHENTICATIONFAILED", "OK"])

    def test_a_new_password_makes_up_for_an_undone_revocation(self) -> None:
        made = self.cluster.living().admin("POST", f"/v1/users/{REVOKED}/app-passwords", {"name": "phone"})
        self.lose_and_force(lambda: self.order("user app-password revoke", REVOKED, "phone"))
        self.order("user passwd", REVOKED, "--password", NEW_PASSWORD)
        self.assertNotIn(REVOKED, self.order("database confirm-accounts", "--all"))
        results = [self.login_result(REVOKED, it) for it in (NEW_PASSWORD, made["password"])]
        self.assertEqual(results, ["OK", "AUTHENTICATIONFAILED"])

    def test_a_refused_revocation_suspends_nobody(self) -> None:
        self.order("user app-password add", REVOKED, "phone")

        def mistype() -> None:
            self.send(REVOKED, "lost")
            self.refusal("user app-password revoke", REVOKED, "fone")

        self.lose_and_force(mistype)
        self.assertNotIn(REVOKED, self.order("database confirm-accounts", "--all"))
        self.assertEqual(self.login_result(REVOKED), "OK")

    def test_the_operator_hears_if_more_orders_were_undone_than_are_noted(self) -> None:
        def suspend_all_but_one() -> None:
            for number in range(NOTED_ORDERS + 1):
                self.cluster.living().admin("POST", f"/v1/users/{address(number)}/suspend")

        self.lose_and_force(suspend_all_but_one)
        self.assertEqual(self.login_result(address(0)), "UNAVAILABLE")
        self.assertIn("likely to lack further orders", self.order("database undone"))
        self.order("database confirm-accounts", "--all")
        self.assertEqual(self.login_result(address(NOTED_ORDERS + 1)), "OK")

    def test_a_hold_that_was_undone_loses_nothing_and_is_placed_again(self) -> None:
        self.send(HELD, "evidence")
        self.lose_and_force(lambda: self.order("hold place", HELD))
        self.assertEqual(self.login_result(HELD), "UNAVAILABLE")
        self.assertIn(HELD, self.order("database confirm-accounts", "--all"))
        session = self.cluster.living().imap(HELD)
        [message] = map(mail.without_trace, session.bodies().values())
        for command in ("SELECT INBOX", r"STORE 1 +FLAGS (\Deleted)", "CLOSE"):
            session.ok(command)
        self.assertIn(HELD, self.order("hold list"))
        self.assertEqual(kept_mail(self.cluster, self.folder, HELD), [("INBOX", message)])
        self.assertEqual(self.login_result(HELD), "OK")

    def test_an_order_does_not_wait_for_etcd_and_is_noted_when_that_returns(self) -> None:
        def suspend_without_etcd() -> None:
            self.etcd.kill()
            self.assertIn("the order is in force", self.refusal("user suspend", SUSPENDED))
            self.assertEqual(self.login_result(SUSPENDED), "CONTACTADMIN")
            self.etcd.start()
            wait_until(lambda: SUSPENDED in str(self.etcd.contents()), "the note")

        self.lose_and_force(suspend_without_etcd)
        self.order("database confirm-accounts", 0)
        self.assertEqual(self.login_result(SUSPENDED), "CONTACTADMIN")

    def test_an_order_of_which_etcd_never_heard_outlasts_a_forcing(self) -> None:
        def suspend_and_forget_the_note() -> None:
            node = self.cluster.nodes[0]
            self.etcd.kill()
            self.assertEqual(node.http("POST", f"/v1/users/{SUSPENDED}/suspend", f"Bearer {node.token}")[0], 503)
            node.kill()
            self.etcd.start()
            node.start()

        self.lose_and_force(suspend_and_forget_the_note)
        self.assertNotEqual(self.login_result(SUSPENDED), "OK")


class Restored(AccountSteps, ArchiveCase):
    def test_a_fleet_that_is_restored_to_an_earlier_time_lets_mail_and_logins_wait(self) -> None:
        self.start(databases=1, users=2)
        self.flush()
        before = moment()
        self.order("user passwd", CHANGED, "--password", NEW_PASSWORD)
        self.flush()
        self.cluster.stop()
        bucket = MeteredBucket(self.archive.path)
        self.addCleanup(bucket.shutdown)
        self.cluster = RestoringFleet(self.folder / "new", bucket, 3, "--archive-key", self.key, "--at", before)
        self.addCleanup(self.cluster.destroy)
        self.cluster.etcd.start()
        in_parallel(lambda node: node.start(), self.cluster.nodes)
        self.cluster.wait_healthy()
        self.assertRaisesRegex(LmtpError, "451", self.send, CHANGED, "it waits")
        self.assertEqual(self.login_result(CHANGED), "UNAVAILABLE")
        self.cluster.living().admin("POST", "/v1/databases/0/confirm-accounts")
        self.send(CHANGED, "it arrives")
        self.assertEqual([self.login_result(CHANGED), self.login_result(address(1))], ["CONTACTADMIN", "OK"])

"""Neither a restore nor a forcing undoes `user script off` or a withdrawal without a word."""

from harness import mail
from harness.archive import ArchiveCase, Folder, moment
from harness.cluster import address, candor
from harness.lmtp import LmtpError
from harness.retention import shown_mail
from harness.sieve import ManageSieve
from harness.system import wait_until
from test_put_back import SetAsideCase
from test_withdrawals import ID, Withdrawing, letter

ANN, BOB, CYD = map(address, range(3))


class Undone(Withdrawing):
    confirms_accounts = False

    def undone_withdrawals(self):
        return self.cluster.living().admin("GET", "/v1/accounts-in-doubt")["withdrawals"]

    def assert_out_of_sight_until_confirmed(self, order, users):
        self.assertEqual({self.login_result(it) for it in users}, {"UNAVAILABLE"})
        databases = sorted({self.cluster.database_of(it) for it in users})
        self.assertEqual(self.undone_withdrawals(), [[it, order] for it in databases])
        self.assertIn(f"repeated the withdrawal {order}", self.order("database confirm-accounts", "--all"))
        for user in users:
            self.assertEqual(shown_mail(self.cluster, user, "INBOX"), [])
        self.reinstate(order, len(users))
        self.assertEqual(shown_mail(self.cluster, users[0], "INBOX"), [letter()])


class Restored(Undone, ArchiveCase):
    def test_a_script_that_was_switched_off_discards_nothing_even_if_its_owner_has_mended_it_since(self):
        self.start(databases=1, users=3)
        for user, script in [(ANN, "discard;"), (BOB, "discard;"), (CYD, "keep;")]:
            ManageSieve(self.cluster.living(), user).install(script)
        then = moment()
        for user in (ANN, BOB):
            self.order("user script off", user)
        ManageSieve(self.cluster.living(), BOB).install("keep;")
        # That stops an outbox too, and is no such order.
        self.order("user suspend", CYD)
        self.order("user resume", CYD)
        self.flush()
        self.cluster = self.restore("new", "--at", then)
        for user in (ANN, BOB, CYD):
            self.assertRaisesRegex(LmtpError, "451", self.send, user, "waits")
        said = self.order("database confirm-accounts", "--all")
        self.assertEqual((said.count("order to switch the script off"), CYD in said), (2, False), said)
        self.order("database allow-scripts", "--all")
        self.send(CYD, "flows")
        for user in (ANN, BOB):
            self.post([user], kept := mail.message("kept"))
            self.order("user resume", user)
            self.assertEqual(shown_mail(self.cluster, user, "INBOX"), [kept])

    def test_withdrawn_mail_stays_out_of_sight_in_each_database_of_a_cluster_that_has_grown(self):
        self.start(databases=1, users=8)
        self.post(self.users(), letter())
        self.order("database grow", "--to", 2)
        self.flush()
        then = moment()
        order = self.withdraw(8)
        self.flush()
        self.cluster = self.restore("new", "--at", then)
        self.cluster.wait_healthy()
        self.assertEqual({self.cluster.database_of(it) for it in self.users()}, {0, 1})
        self.assert_out_of_sight_until_confirmed(order, self.users())

    def test_only_a_withdrawal_that_is_later_and_still_in_force_counts(self):
        self.start(databases=1, users=1)
        other = "<other@client.test>"
        self.post([ANN], letter(other))
        self.post([ANN], letter())
        self.order("message withdraw", "--message-id", other)
        then = moment()
        self.reinstate(self.withdraw(1), 1)
        self.flush()
        self.cluster = self.restore("new", "--at", then)
        self.assertEqual(self.undone_withdrawals(), [])
        self.order("database confirm-accounts", "--all")
        self.assertEqual(shown_mail(self.cluster, ANN, "INBOX"), [letter()])

    def test_they_stay_undone_if_the_new_cluster_is_restored_from_its_own_archive_before_it_is_confirmed(self):
        self.start(databases=1, users=2)
        self.post([ANN], letter())
        then = moment()
        order = self.withdraw(1)
        self.order("user suspend", BOB)
        self.flush()
        own = Folder(self, "own-archive")
        self.cluster = self.restore("first", "--at", then, archive=own.url, archive_key=self.key)
        # Before it shows a UIDVALIDITY, the database logs what was undone.
        self.add_account(CYD)
        self.exported_validity(CYD)
        self.flush()
        self.archive = own
        self.cluster = self.restore("second")
        self.assert_out_of_sight_until_confirmed(order, [ANN])
        self.assertEqual(self.login_result(BOB), "CONTACTADMIN")

    def test_a_domains_token_exports_nothing_while_a_withdrawal_is_undone(self):
        self.start(databases=1, users=1)
        self.post([ANN], letter())
        then = moment()
        self.withdraw(1)
        self.flush()
        self.cluster = self.restore("new", "--at", then)
        token = self.order("token add", "customer", "--role", "admin", "--domain", "example.test").strip()

        def export(name):
            cluster = ("--admin", self.cluster.living().entry["admin"], "--token", token)
            done = candor("user", "export", ANN, self.folder / name, *cluster, seconds=180)
            return done.returncode, list((self.folder / name).glob("cur/*"))

        self.assertEqual(export("early"), (1, []))
        self.order("database confirm-accounts", "--all")
        self.assertEqual(export("late"), (0, []))

    def test_a_withdrawal_is_confirmed_only_once_the_archive_has_it(self):
        self.start(databases=1, users=1)
        self.post([ANN], letter())
        self.flush()
        self.archive.cut_off()
        command = ("message withdraw", "--message-id", ID)
        self.assertIn("the order is in force, but the archive lacks it", self.refusal(*command))
        self.assertEqual(shown_mail(self.cluster, ANN, "INBOX"), [])
        self.archive.reconnect()
        wait_until(lambda: self.cluster.command(*command).returncode == 0, "its confirmation")
        for node in self.cluster.nodes:
            node.kill()
        self.cluster = self.restore("new")
        self.assertEqual([it[3] for it in self.find("--all")], ["withdrawn"])


class Forced(Undone, SetAsideCase):
    uses_etcd = True

    def test_withdrawn_mail_stays_out_of_sight_however_many_accounts_had_it(self):
        # That is more than a database has notes.
        users, orders = list(map(address, range(70))), []
        self.start(databases=1, users=len(users)).wait_healthy()
        self.post(users, letter())
        self.lose_and_force(lambda: orders.append(self.withdraw(len(users))))
        self.assertEqual(self.cluster.living().admin("GET", "/v1/accounts-in-doubt")["incomplete"], [])
        self.assertEqual(self.login_result(ANN), "UNAVAILABLE")
        self.assertEqual(self.undone_withdrawals(), [[0, *orders]])
        self.assertIn(f"repeated the withdrawal {orders[0]}", self.order("database confirm-accounts", 0))
        self.assertEqual((self.find(), shown_mail(self.cluster, ANN, "INBOX")), ([], []))
        self.reinstate(orders[0], len(users))

    def test_a_repeat_or_a_reinstatement_settles_it_even_if_the_message_has_gone_too(self):
        self.start(databases=1, users=2).wait_healthy()
        gone, orders = "<gone@client.test>", []
        self.post([ANN], letter())

        def work():
            self.post([BOB], letter(gone))
            self.order("message withdraw", "--message-id", gone)
            orders.append(self.withdraw(1))

        self.lose_and_force(work)
        self.assertEqual(len(self.undone_withdrawals()), 2)
        self.order("message withdraw", "--message-id", gone)
        self.assertEqual((self.undone_withdrawals(), self.login_result(ANN)), ([[0, *orders]], "UNAVAILABLE"))
        self.reinstate(orders[0], 0)
        self.assertEqual(self.undone_withdrawals(), [])
        self.assertNotIn("withdrawal", self.order("database confirm-accounts", 0))
        self.assertEqual(shown_mail(self.cluster, ANN, "INBOX"), [letter()])

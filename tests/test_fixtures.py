"""What an earlier release stored opens whole, takes changes, and can be restored."""

import shutil

from harness import fixtures, mail
from harness.case import ClusterCase
from harness.cluster import PASSWORD, Cluster, candor
from harness.fixtures import ARCHIVE_KEY, ARCHIVE_URL, HOME, UNAVAILABLE, account_state
from harness.imap import ImapError
from harness.system import wait_until


class FixtureCase(ClusterCase):
    maxDiff = 4000

    def unpack(self, name, **options):
        fixtures.enter(self.folder / "home")
        for part in ("archive", "etcd", "restored"):
            self.addCleanup(shutil.rmtree, HOME / part, ignore_errors=True)
        self.addCleanup(lambda: [shutil.rmtree(it) for it in HOME.glob("cluster/node*/d[ai]*")])
        self.seen = fixtures.unpack(name)
        self.cluster = fixtures.new_cluster(**options)
        self.addCleanup(self.cluster.destroy)

    def unpack_with_etcd(self, name):
        self.unpack(name)
        etcd = fixtures.new_etcd()
        self.addCleanup(etcd.kill)
        etcd.data.mkdir()
        etcd.restore(HOME / "etcd.snapshot")

    def await_readiness(self):
        """Data below the lowest level that is served has to be raised first."""
        self.cluster.wait_healthy()
        for node in self.cluster.nodes:
            wait_until(lambda node=node: node.http("GET", "/readyz")[0] == 200, f"node {node.id} to be ready")

    def succeed(self, verb, *arguments):
        result = self.cluster.command(verb, *arguments, seconds=300)
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)

    def state(self, user):
        return account_state(self.cluster.living(), user)

    def assert_as_seen(self):
        for user, seen in self.seen["accounts"].items():
            self.assertEqual(self.state(user), seen, user)
        node = self.cluster.living()
        for user, passwords in self.seen["app_passwords"].items():
            node.imap(user, passwords["valid"]).close()
            self.assertRaises(ImapError, node.imap, user, passwords["revoked"])
        for user in self.seen["suspended"]:
            self.assertRaises(ImapError, node.imap, user)
        for user in self.seen["deleted_validities"].keys() - self.seen["accounts"].keys():
            self.assertRaises(ImapError, node.imap, user)

    def assert_every_folder_takes_mail(self):
        """That rewrites its records, which must keep all that they held."""
        for user, seen in self.seen["accounts"].items():
            session = self.cluster.living().imap(user)
            folders = {name: it for name, it in seen["folders"].items() if it != UNAVAILABLE}
            for name in folders:
                session.ok(f'APPEND "{name}"', mail.message("new"))
            found = self.state(user)
            for name, before in folders.items():
                after = found["folders"][name]
                [uid] = after["messages"].keys() - before["messages"].keys()
                new = after["messages"].pop(uid)
                self.assertGreaterEqual(int(uid), before["UIDNEXT"], (user, name))
                self.assertGreater(new["modseq"], before["HIGHESTMODSEQ"], (user, name))
                for part in ("UIDVALIDITY", "messages", "keywords"):
                    self.assertEqual(after[part], before[part], (user, name, part))
            for part in ("listed", "subscribed", "scripts"):
                self.assertEqual(found[part], seen[part], (user, part))

    def assert_restores(self, wanted, *arguments):
        (HOME / "restored").mkdir()
        source = ["--from", ARCHIVE_URL, "--archive-key", ARCHIVE_KEY]
        result = candor("restore", *source, "--dir", HOME / "restored/cluster", *arguments)
        self.assertEqual(result.returncode, 0, result.stderr)
        self.cluster = Cluster(HOME / "restored", users=1)
        self.addCleanup(self.cluster.destroy)
        self.cluster.start()
        self.cluster.confirm_accounts()
        for user, seen in wanted.items():
            found = self.state(user)
            for name, folder in found["folders"].items():
                before = seen["folders"][name]["UIDVALIDITY"]
                self.assertNotEqual(folder["UIDVALIDITY"], before, (user, name))
                folder["UIDVALIDITY"] = before
            self.assertEqual(found, seen, user)


class Settled(FixtureCase):
    fixture = "633bdd2-settled"

    def setUp(self):
        super().setUp()
        self.unpack(self.fixture, archive_key=ARCHIVE_KEY)

    def test_all_is_as_clients_saw_it_and_takes_changes(self):
        self.cluster.start()
        self.assert_as_seen()
        self.assert_every_folder_takes_mail()
        node = self.cluster.living()
        filed = node.imap("full1@example.test").status("Work")["MESSAGES"]
        node.lmtp().deliver("full1@example.test", mail.message("filed by the script"))
        self.assertEqual(node.imap("full1@example.test").status("Work")["MESSAGES"], filed + 1)
        self.assert_copies_identical()

    def test_a_name_that_is_used_again_gets_another_uid_validity(self):
        self.cluster.start()
        node = self.cluster.living()
        for user, highest in self.seen["deleted_validities"].items():
            if user not in self.seen["accounts"]:
                self.succeed("user add", user, "--password", PASSWORD)
            self.assertGreater(node.imap(user).status("INBOX")["UIDVALIDITY"], highest, user)
        for user, seen in self.seen["accounts"].items():
            if user.startswith("renamed"):
                session, before = node.imap(user), seen["folders"]["Was"]["UIDVALIDITY"]
                for command in ("DELETE Was", "RENAME Newer Was"):
                    session.ok(command)
                renamed = session.status("Was")["UIDVALIDITY"]
                for command in ("DELETE Was", "CREATE Was"):
                    session.ok(command)
                self.assertLess(before, renamed, user)
                self.assertLess(renamed, session.status("Was")["UIDVALIDITY"], user)

    def test_the_archive_restores_the_latest_state(self):
        self.assert_restores(self.seen["accounts"])

    def test_the_archive_restores_an_earlier_state(self):
        self.assert_restores(self.seen["earlier"]["accounts"], "--at", self.seen["earlier"]["at"])

    def test_the_archive_goes_on_and_gives_back_an_expunged_message(self):
        def contents(account):
            return sorted(it["bytes"] for it in account["folders"]["Work"]["messages"].values())

        self.cluster.start()
        user, earlier = "full1@example.test", self.seen["earlier"]
        self.assertNotEqual(contents(self.state(user)), contents(earlier["accounts"][user]))
        self.succeed("user restore", user, "--at", earlier["at"])
        self.assertEqual(contents(self.state(user)), contents(earlier["accounts"][user]))
        self.succeed("archive flush")
        self.succeed("archive verify")


class Grown(Settled):
    fixture = "ec6ae22c-grown"

    def assert_as_seen(self):
        def is_converted():
            upgrade = self.cluster.living().admin("GET", "/v1/upgrade")
            return not any(upgrade[f"databases_{it}"] for it in ("behind", "unknown", "converting"))

        super().assert_as_seen()
        wait_until(is_converted, "the conversion")
        super().assert_as_seen()
        self.assertEqual(fixtures.searches(self.cluster.living(), "years@example.test"), self.seen["searches"])
        self.assertEqual({it: self.cluster.database_of(it) for it in self.seen["databases"]}, self.seen["databases"])
        for node in self.cluster.nodes:
            self.assertEqual({it["disk"] for it in node.copies().values()}, {1, 2})


class SettledAtLevel4(Settled):
    fixture = "658b3b48-settled"


class NamedAtLevel4(Grown):
    fixture = "658b3b48-named"

    def assert_as_seen(self):
        super().assert_as_seen()
        found = fixtures.names_and_holds(self.cluster, list(self.seen["accounts"]))
        self.assertEqual(found, self.seen["names_and_holds"])
        self.assertRaises(ImapError, self.cluster.living().imap, "maiden@example.test")


class SettledAtLevel5(Settled):
    fixture = "eb2a6d86-settled"


class NamedAtLevel5(NamedAtLevel4):
    fixture = "eb2a6d86-named"


class SettledAtLevel6(Settled):
    fixture = "7e042158-settled"


class NamedAtLevel6(NamedAtLevel4):
    fixture = "7e042158-named"


def archived_objects():
    return {it: it.stat().st_mtime_ns for it in (HOME / "archive").rglob("*") if it.is_file()}


class Interrupted(FixtureCase):
    fixture = "633bdd2-interrupted"

    def test_work_that_was_cut_off_ends_as_it_would_have(self):
        self.unpack_with_etcd(self.fixture)
        before = archived_objects()
        fixtures.start_from_configs(self.cluster)

        def has_moved():
            holders = {copy["node"] for copy in self.cluster.databases()[0]["copies"]}
            return self.seen["move"]["to"] in holders and self.seen["move"]["from"] not in holders

        wait_until(has_moved, self.cluster.summary)
        self.await_readiness()
        self.assert_as_seen()

        self.succeed("user add", "new@example.test", "--password", PASSWORD)
        self.cluster.living().lmtp().deliver("new@example.test", mail.message("not to be archived yet"))
        # Nothing tells these nodes from a copy of the cluster on which the upgrade is rehearsed.
        refused = self.cluster.command("archive flush", seconds=300)
        self.assertEqual((refused.returncode, "archive claim" in refused.stderr), (1, True), refused)
        self.assertEqual(archived_objects(), before)
        self.succeed("archive claim")

        # A migration notes its UIDVALIDITYs in the archive, so it comes after the claim.
        source = ["--from", f"imap://{self.cluster.living().entry['imap']}"]
        source += ["--source-user", "source@example.test", "--source-password", PASSWORD]
        self.succeed("migrate", "arriving@example.test", *source, "--compare-content")
        arrived = self.state("arriving@example.test")["folders"]["INBOX"]
        wanted = self.seen["accounts"]["source@example.test"]["folders"]["INBOX"]
        for part in ("UIDVALIDITY", "UIDNEXT", "messages"):
            self.assertEqual(arrived[part], wanted[part], part)

        self.assert_every_folder_takes_mail()
        self.succeed("archive flush")
        self.assert_copies_identical()


class InterruptedAtLevel4(Interrupted):
    fixture = "658b3b48-interrupted"


class InterruptedAtLevel5(Interrupted):
    fixture = "eb2a6d86-interrupted"


class InterruptedAtLevel6(Interrupted):
    fixture = "7e042158-interrupted"


class Hosted(FixtureCase):
    """Three sites with cold mail, a domain's limits and a withdrawal. Only a stand-in has the last message."""

    fixture = "0.6.0-hosted"

    def test_all_is_as_clients_saw_it_and_the_operators_orders_hold(self):
        self.unpack_with_etcd(self.fixture)
        fixtures.start_from_configs(self.cluster)
        self.await_readiness()
        self.assert_as_seen()
        self.assertEqual(fixtures.hosting(self.cluster), self.seen["hosting"])
        self.assert_every_folder_takes_mail()

        node = self.cluster.living()
        refused = self.cluster.command("user add", "sixth@example.test", "--password", PASSWORD)
        self.assertIn("5 accounts", refused.stderr)
        # The domain's token has suspended it, and so may resume it.
        resumed = node.http("POST", "/v1/users/barred@example.test/resume", f"Bearer {self.seen['domain_token']}")
        self.assertLess(resumed[0], 300, resumed)
        self.succeed("message reinstate", self.seen["withdrawal"])
        [bait] = node.imap("barred@example.test").bodies().values()
        self.assertIn(fixtures.WITHDRAWN_ID.encode(), bait)

        for verb in ("archive claim", "archive flush", "cold verify"):
            self.succeed(verb)
        self.assertEqual(node.status()["cold"]["messages"], 2)
        self.assert_copies_identical()

    def test_the_archive_alone_restores_the_cold_mail(self):
        self.unpack(self.fixture)
        shutil.rmtree(HOME / "cold")
        self.assert_restores(self.seen["earlier"]["accounts"])


class GoingBack(FixtureCase):
    def test_a_folder_gets_a_layout_that_633bdd2_takes_for_another(self):
        """That release compares the file's text, less one ending, with its config's layout."""
        self.unpack("633bdd2-settled", archive_key=ARCHIVE_KEY)

        def layouts():
            texts = [it.read_text() for it in sorted(HOME.glob("cluster/node*/data/layout"))]
            return [it.partition("\n")[0].removesuffix(", and only a newer release may open it") for it in texts]

        [accepted] = set(layouts())
        self.cluster.start()
        level = self.cluster.living().admin("GET", "/v1/upgrade")["level"]
        raised = [f"{accepted} (format level {level}, which only a newer release may open)"] * 3
        wait_until(lambda: layouts() == raised, lambda: f"{raised}, not {layouts()}")

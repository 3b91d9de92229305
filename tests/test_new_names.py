"""Commands that are given an account's new name, or something that only looks like an address."""

import re

from harness import mail
from harness.archive import moment
from harness.sieve import ManageSieve
from harness.system import wait_until
from test_aliases import ANN, BOB, INFO, NEW, SALES, NamesCase


class NewNames(NamesCase):
    def test_a_history_says_that_the_name_could_not_be_looked_up(self):
        self.start(databases=1, users=1).wait_healthy()
        self.succeed("user rename", ANN, NEW)
        wait_until(lambda: "Rename an account" in self.cluster.command("user history", NEW).stdout, "the event")
        for node in self.cluster.nodes:
            node.kill()
        self.cluster.nodes[0].start()
        self.refuse("its first address", "user history", NEW)
        self.assertIn('"name_unresolved": true', self.succeed("user history", NEW, "--json"))

    def test_lost_mail_is_put_back_by_the_new_name(self):
        self.confirms_accounts = False
        self.start(databases=1, users=2, cache_mib=4).wait_healthy()
        lost = []

        def work():
            self.succeed("user rename", ANN, NEW)
            lost.extend(self.deliver(it, "lost") for it in (NEW, BOB))

        self.lose_and_force(work)
        self.succeed("user rename", BOB, INFO)
        for name in (NEW, INFO):
            said = self.succeed("database put-back", 0, "--user", name, "--accept-differences")
            self.assertRegex(said, "its name\nPut back 1 message")
        self.succeed("database confirm-accounts", 0, "--keep", NEW)
        self.assertEqual([mail.without_trace(it) for it in self.bodies(ANN) + self.bodies(INFO)], lost)

    def test_patterns_and_punctuation_make_no_alias(self):
        self.start(databases=1, users=1).wait_healthy()
        odd = ["a@x.test:", "/^a@x.test$/", "*@x.test", '"a"@x.test', "a@x.test.", "a@x.test;b@x.test"]
        plain = ["josé@bücher.test", "o'neil/eu=1@x-y.test"]
        done = self.cluster.command("alias import", self.write("virtual", [f"{it} {ANN}" for it in odd + plain]))
        self.assertEqual((re.findall(r"line \d+: (\S+)", done.stderr), self.aliases()), (odd, []))
        self.refuse("not one plain address", "alias add", odd[2], ANN)
        self.refuse("not one plain address", "user rename", ANN, odd[0])
        self.succeed("alias import", self.write("virtual", [f"{it} {ANN}" for it in plain]))
        self.assertEqual(self.aliases(), [f"{it}\t{ANN}" for it in plain])

    def test_a_restore_by_the_first_address_gives_the_new_name_back(self):
        self.start(databases=1, users=2).wait_healthy()
        self.succeed("user rename", ANN, NEW)
        then = moment()
        self.succeed("user delete", NEW)
        self.assertIn(f"its name is {NEW}", self.succeed("user restore", ANN, "--at", then))
        self.assertEqual((self.logs_in(ANN), self.logs_in(NEW)), (False, True))
        self.succeed("user delete", NEW)
        self.succeed("alias add", NEW, BOB)
        self.assertNotIn(NEW, self.succeed("user restore", ANN, "--at", then))
        self.assertEqual([self.logs_in(it) for it in (ANN, BOB, NEW)], [True, True, False])

    def test_a_filing_that_falls_back_to_inbox_is_no_second_copy_there(self):
        node = self.start(databases=1, users=1).nodes[0]
        self.succeed("alias add", SALES, ANN)
        script = f'require ["envelope", "fileinto"]; if envelope "to" "{SALES}" {{ fileinto "Missing"; }}'
        ManageSieve(node, ANN).install(script)
        self.assertEqual((self.send(ANN, SALES), len(self.bodies(ANN))), ([250, 250], 1))

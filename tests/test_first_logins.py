"""Which accounts a first login makes, and which account an LDAP entry opens."""

import subprocess

from harness.identity import BASE, MANAGER, MANAGER_PASSWORD, Issuer, Key, Slapd
from test_aliases import NamesCase
from test_logins import LATER, SUSPENDED, WRONG, by_token, encode, login, set_auth

KIM, MARRIED, SALES = "kim@example.test", "kim.roth@example.test", "sales@example.test"


class FirstLogins(NamesCase):
    def setUp(self):
        super().setUp()
        self.start(databases=1, users=1, cache_mib=4)
        self.slapd, self.node = Slapd(self, {}), self.cluster.nodes[0]

    def use_ldap(self, nodes, **more):
        for node in nodes:
            set_auth(node, {"ldap": self.slapd.table(filter="(uid=%u)"), "create_accounts": True, **more})
            self.cluster.wait_healthy()

    def add_entry(self, password, *addresses):
        lines = [f"dn: cn={password},{BASE}", "objectClass: inetOrgPerson", "sn: x", f"userPassword: {password}"]
        lines += [f"uid:: {encode(it)}" for it in addresses]
        command = ["ldapadd", "-x", "-H", self.slapd.secure_url, "-D", MANAGER, "-w", MANAGER_PASSWORD]
        trusting = {"LDAPTLS_CACERT": str(self.slapd.ca)}
        subprocess.run(command, input="\n".join(lines) + "\n", text=True, env=trusting, check=True)

    def test_a_first_login_waits_until_the_accounts_of_a_forced_database_are_confirmed(self):
        self.confirms_accounts = False
        key = Key(self.folder, "1", "ES256")
        self.add_entry("kims", MARRIED)
        self.add_entry("newcomers", SALES)
        self.use_ldap(self.cluster.nodes, oauth=Issuer(self, [key]).table)
        self.succeed("user add", KIM, "--external")
        self.assertEqual(self.send(KIM), [250])
        self.lose_and_force(lambda: self.succeed("user rename", KIM, MARRIED))

        self.assertEqual(login(self.node, MARRIED, "kims"), LATER)
        self.assertEqual(by_token(self.node, "XOAUTH2", MARRIED, key.token(MARRIED)), LATER)
        self.assertEqual(self.send(MARRIED), [451])
        self.succeed("user rename", KIM, MARRIED)
        self.succeed("database confirm-accounts", "--all")
        self.assertEqual(len(self.node.imap(MARRIED, "kims").bodies()), 1)
        self.assertEqual(login(self.node, SALES, "newcomers"), "OK")

    def test_a_first_login_takes_a_deleted_accounts_name_but_not_its_alias(self):
        self.add_entry("kims", MARRIED, SALES)
        self.use_ldap([self.node])
        self.succeed("user add", KIM, "--external")
        self.succeed("alias add", SALES, KIM)
        self.assertEqual(self.send(KIM), [250])
        self.succeed("user rename", KIM, MARRIED)
        self.succeed("user delete", MARRIED)
        self.assertEqual(login(self.node, SALES, "kims"), WRONG)
        self.assertEqual(login(self.node, MARRIED, "kims"), "OK")
        self.assertEqual(self.node.imap(MARRIED, "kims").bodies(), {})

    def test_a_suspended_user_gets_no_new_account_under_another_address_of_the_entry(self):
        self.add_entry("kims", KIM, MARRIED)
        self.use_ldap([self.node])
        self.assertEqual(login(self.node, KIM, "kims"), "OK")
        self.succeed("user suspend", KIM)
        self.assertEqual([login(self.node, MARRIED, it) for it in ("kims", "guess")], [SUSPENDED, WRONG])
        self.assertNotIn(MARRIED, self.succeed("user list"))
        self.succeed("user resume", KIM)
        self.assertEqual(login(self.node, MARRIED, "kims"), "OK")

    def test_a_token_makes_no_account_for_another_address_of_a_suspended_users_entry(self):
        key = Key(self.folder, "1", "ES256")
        self.add_entry("kims", KIM, MARRIED)
        self.use_ldap([self.node], oauth=Issuer(self, [key]).table)
        self.succeed("user add", KIM, "--external")
        self.succeed("user suspend", KIM)
        answers = [by_token(self.node, "XOAUTH2", it, key.token(it)) for it in (MARRIED, SALES)]
        self.assertEqual(answers, [SUSPENDED, "OK"])
        self.assertNotIn(MARRIED, self.succeed("user list"))

    def test_an_entry_with_thousands_of_addresses_logs_in(self):
        self.add_entry("kims", KIM, *(f"one-of-many-addresses-{it}@example.test" for it in range(2000)))
        self.use_ldap([self.node])
        self.assertEqual(login(self.node, KIM, "kims"), "OK")

    def test_addresses_that_only_ldap_takes_for_one_stay_apart(self):
        joined, apart = "r\N{LATIN SMALL LIGATURE IJ}k@example.test", "rijk@example.test"
        self.add_entry("first", joined, f"van.{apart}")
        self.use_ldap([self.node])

        def answers(password):
            return [login(self.node, it, password) for it in (joined, apart)]

        alone = answers("first")
        self.add_entry("second", apart)
        self.assertEqual([alone, answers("first"), answers("second")], [["OK", WRONG], ["OK", WRONG], [WRONG, "OK"]])

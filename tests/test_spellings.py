"""Postfix folds `weiß@` to `weiss@` before it asks whether that exists. No mail may reach another spelling."""

import contextlib
import shutil
import smtplib
from pathlib import Path
from urllib.parse import quote

from harness import forcing, mail
from harness.case import ClusterCase
from harness.cluster import CANDOR, PASSWORD
from harness.postfix import Postfix
from harness.system import claim_ports, in_parallel, wait_until
from test_put_back import SetAsideCase
from test_upgrades import Steps

MIXED = "\ufb01fi@example.test"
SHARP = "straße@example.test"
MANY = "ß.ss.ß.ß.ss.ß.ß@example.test"


class WithPostfix:
    def add(self, *addresses):
        for address in addresses:
            self.cluster.command("user add", address, "--password", PASSWORD).check_returncode()

    def start_postfix(self, with_policy=True):
        node, port = self.cluster.living(), f"127.0.0.1:{claim_ports()}"
        config = Path(node.entry["config"])
        config.write_text(config.read_text().replace("[listen]", f'[listen]\nlookups = "{port}"'))
        node.kill()
        node.start()
        self.cluster.wait_healthy()
        settings = {"virtual_mailbox_maps": f"socketmap:inet:{port}:recipients"}
        if with_policy:
            settings["smtpd_recipient_restrictions"] = f"check_policy_service inet:{port}"
        self.postfix = Postfix(self, [node], **settings)

    def send(self, recipient):
        """Postfix's reply to RCPT. Mail that it accepts has been delivered when this returns."""
        with smtplib.SMTP("127.0.0.1", self.postfix.port, "client.test", timeout=90) as smtp:
            smtp.ehlo()
            smtp.mail("stranger@client.test", ["SMTPUTF8"])
            code, _ = smtp.docmd(f"RCPT TO:<{recipient}>")
            if code == 250:
                self.assertEqual(smtp.data(mail.message("folded"))[0], 250)
        self.postfix.await_empty_queue()
        return code

    def count(self, address):
        return self.cluster.living().admin("GET", f"/v1/users/{quote(address)}")["messages"]


class Spellings(WithPostfix, ClusterCase):
    def test_postfix_accepts_just_what_is_delivered(self):
        self.start(databases=3, users=1)
        self.add(MIXED, SHARP, MANY, "weiss@example.test")
        self.cluster.command("alias add", "groß@example.test", MIXED).check_returncode()
        self.start_postfix()
        for user in ("\ufb01fi", "\ufb01fi+news", "groß", "Straße", MANY.split("@")[0], "weiss"):
            self.assertEqual(self.send(f"{user}@example.test"), 250, user)
        for user in ("fifi+news", "gross", "strasse", "weiß"):
            self.assertEqual(self.send(f"{user}@example.test"), 550, user)
        self.assertEqual([self.count(it) for it in (MIXED, SHARP, MANY, "weiss@example.test")], [3, 1, 1, 1])
        self.assertEqual(self.cluster.command("alias list").stdout.count("@"), 2)

        self.cluster.living().admin("DELETE", f"/v1/users/{quote(SHARP)}")
        self.assertEqual([self.send(it) for it in (SHARP, "strasse@example.test", "fuss@example.test")], [550] * 3)
        self.assertEqual(self.postfix.outcomes("bounced"), [])

    def test_two_accounts_that_fold_alike_get_only_their_own_mail(self):
        self.start(databases=3, users=1)
        other = "fi\ufb01@example.test"
        self.add(MIXED, other, SHARP, "strasse@example.test")
        self.start_postfix()
        for address in (MIXED, other, SHARP, "strasse@example.test"):
            self.assertEqual((self.send(address), self.count(address)), (250, 1))
        with contextlib.closing(self.cluster.living().lmtp()) as lmtp:
            lmtp.send(b"MAIL FROM:<>\r\nRCPT TO:<fifi@example.test>\r\n")
            self.assertEqual([lmtp.reply()[0] for _ in range(2)], [250, 550])

    def test_mail_for_a_deleted_account_reaches_nobody_with_another_spelling(self):
        self.start(databases=3, users=1)
        gone, stays = ["strasse@example.test", "weiß@example.test"], [SHARP, "weiss@example.test"]
        self.add(*gone, *stays)
        for address in gone:
            self.cluster.command("user delete", address, "--yes").check_returncode()
        self.start_postfix()
        self.assertEqual([self.send(it) for it in stays], [250, 250])
        with contextlib.closing(self.cluster.living().lmtp()) as lmtp:
            self.assertEqual(lmtp.code_for(b"MAIL FROM:<> SMTPUTF8"), 250)
            recipients = [*gone, "strasse+news@example.test", "\u017ftrasse@example.test"]
            codes = [lmtp.code_for(f"RCPT TO:<{it}>".encode()) for it in recipients]
        self.assertEqual(codes, [550] * 4)

    def test_mail_for_a_removed_alias_or_former_name_reaches_nobody_with_another_spelling(self):
        self.start(databases=3, users=1)
        alias, former, owner = "weiss@example.test", "strasse@example.test", "owner@example.test"
        others = ["weiß@example.test", SHARP]
        self.add("first@example.test", *others)
        # An account keeps its first address. Only a name in between can be given up.
        self.cluster.command("user rename", "first@example.test", former).check_returncode()
        self.cluster.command("user rename", former, owner).check_returncode()
        self.cluster.command("alias add", alias, owner).check_returncode()
        self.start_postfix(with_policy=False)
        self.assertEqual([self.send(it) for it in (alias, former)], [250, 250])
        for address in (alias, former):
            self.cluster.command("alias delete", address).check_returncode()
            # The map alone cannot tell the spellings apart, so Postfix takes the mail and bounces it.
            self.assertEqual(self.send(address), 250)
        self.assertEqual([self.count(it) for it in (owner, *others)], [2, 0, 0])
        self.assertEqual([self.send(it) for it in others], [250, 250])
        self.assertEqual([self.count(it) for it in others], [1, 1])


class Upgrade(WithPostfix, Steps, ClusterCase):
    uses_etcd = True

    def test_accounts_of_the_older_build_are_found_before_and_after_the_finish(self):
        self.start_older(databases=3, users=1)
        self.add(MIXED, SHARP)
        self.replace(self.cluster.nodes, CANDOR)
        self.start_postfix()
        self.assertEqual(self.send(SHARP), 250)

        def code_for_another_spelling():
            with contextlib.closing(self.cluster.living().lmtp()) as lmtp:
                self.assertEqual(lmtp.code_for(b"MAIL FROM:<>"), 250)
                return lmtp.code_for(b"RCPT TO:<strasse@example.test>")

        self.assertEqual(code_for_another_spelling(), 550)
        self.finish()
        self.assertEqual((code_for_another_spelling(), self.send("strasse@example.test")), (550, 550))
        self.assertEqual([self.send(it) for it in (SHARP, MIXED)], [250, 250])
        self.assertEqual([self.count(it) for it in (SHARP, MIXED)], [2, 1])


class Forcing(WithPostfix, SetAsideCase):
    def undo_notes(self):
        """Returns the addresses that are left."""
        self.start(databases=2, users=1)
        # Their notes lie in either database. Only database 0 is forced.
        addresses = [f"\ufb01fi{number}@example.test" for number in range(12)]
        self.cluster.wait_healthy()
        self.cluster.checkpoint()
        before = {node: node.copy_disk(self.folder / f"before-{node.id}") for node in self.cluster.nodes}
        self.add(*addresses)
        kept = [it for it in addresses if self.cluster.database_of(quote(it)) == 1]
        # The coordinator then knows of an epoch that the old files lack, so the database waits.
        self.cluster.switch_over(0, next(it for it in self.cluster.nodes if 0 not in self.cluster.active_on(it)))
        self.cluster.wait_healthy()
        forcing.take_back(self.cluster.nodes, lambda: forcing.put_copies_back(self.cluster.nodes, 0, before))
        forcing.force(self.cluster, 0)
        self.start_postfix()
        return kept

    def test_a_database_stays_in_doubt_while_the_one_with_the_addresses_is_offline(self):
        kept = self.undo_notes()
        self.cluster.wait_healthy()
        for node in self.cluster.nodes:
            node.kill()
            (node.data / "db1").rename(node.data / "away")
        in_parallel(lambda node: node.start(), self.cluster.nodes)
        wait_until(lambda: self.cluster.databases()[0]["state"] == "online", self.cluster.summary)
        self.assertIn("Confirm again", self.cluster.command("database confirm-accounts", 0).stderr)
        for node in self.cluster.nodes:
            node.kill()
            shutil.rmtree(node.data / "db1", ignore_errors=True)
            (node.data / "away").rename(node.data / "db1")
        in_parallel(lambda node: node.start(), self.cluster.nodes)
        self.cluster.wait_healthy()
        self.assertEqual({self.send(it) for it in kept} - {250}, {451})
        self.succeed("database confirm-accounts", 0)
        self.assertEqual([self.send(it) for it in kept], [250] * len(kept))

    def test_notes_that_a_forcing_has_undone_are_put_back(self):
        kept = self.undo_notes()
        self.assertIn(451, [self.send(it) for it in kept])
        self.succeed("database confirm-accounts", 0)
        self.assertEqual([self.send(it) for it in kept], [250] * len(kept))

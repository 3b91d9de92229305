"""`candor user salvage` gets out all that a lost page has not taken."""

from harness import mail
from harness.archive import ArchiveCase
from harness.case import ClusterCase
from harness.cluster import address
from harness.disk import PAGE_BYTES, Pages, holding, spoil_pages
from harness.lying import NO_SCRUBBING, await_rest
from harness.syncing.shuffler import multiappend
from harness.system import wait_until

USER = address(0)
DIRECTORY_PAGE = 3
# Neither OK nor NO would be true of a change that is half made.
HALF_MADE = rb"\A(\* OK .*\n)*\* BYE \[UNAVAILABLE\] It is not known .*\n\Z"


class Salvage(ClusterCase):
    def lose_the_needle(self):
        await_rest(self.cluster)
        self.cluster.checkpoint()
        pages = (page for node in self.cluster.nodes for page in Pages(node, 0).all().items())
        leaf = max(number for number, image in pages if b"needle" in image)
        for node in self.cluster.nodes:
            node.set_repair(log_rebuilds=False, **NO_SCRUBBING)
        spoil_pages(self.cluster.nodes, 0, {leaf: bytes(PAGE_BYTES)})

    def test_a_lost_leaf_of_subscriptions_costs_no_other_mail(self):
        self.start(databases=1, users=1, faulty_disks=True).wait_healthy()
        session = self.cluster.living().imap(USER)
        session.ok(multiappend("INBOX", [mail.message(number, 300) for number in range(400)]))
        session.ok("SUBSCRIBE needle")

        def is_lost():
            # Tidying may write the leaf again from memory, or have it repaired from a cache that is not dropped yet.
            self.lose_the_needle()
            reply = session.run('LSUB "" *')
            self.assertEqual(b"needle" in b"".join(reply.untagged), reply.status == "OK")
            return reply.status == "NO"

        wait_until(is_lost, "the leaf to be lost")
        wait_until(lambda: self.cluster.quarantine()["mailboxes"], "the quarantine", 60, pause=0.2)

        result = self.cluster.command("user salvage", USER, self.folder / "maildir", seconds=200)
        self.assertEqual(result.returncode, 3, result.stderr)
        self.assertIn("LOST: the subscriptions", result.stdout)
        lost = result.stdout.count("LOST: UID")
        self.assertLess(lost, 100)
        self.assertEqual(len(list(self.folder.glob("maildir/cur/*"))) + lost, 400)

    def test_a_lost_leaf_that_stops_a_long_change_costs_only_its_own_messages(self):
        self.start(databases=1, users=1, faulty_disks=True).wait_healthy()
        session = self.cluster.living().imap(USER)
        session.ok(multiappend("INBOX", [mail.message("one", 300)]))
        session.ok("SELECT INBOX")
        for _ in range(13):
            session.ok("COPY 1:* INBOX")
        # So long a keyword lies in the message's entry. Its twin goes in the folder's list of keywords.
        session.ok(f"STORE 1 +FLAGS ({'NEEDLE' * 30})")
        session.ok(f"STORE 6000 +FLAGS ({'needle' * 30})")
        # These push that entry out of the head page, to its leaf.
        session.ok(f"STORE 6001:6200 +FLAGS.SILENT ({'k' * 200})")
        self.lose_the_needle()
        session.socket.sendall(f"a STORE 1:* +FLAGS.SILENT ({'w' * 200})\r\n".encode())
        self.assertRegex(session.input.read(), HALF_MADE)
        wait_until(lambda: self.cluster.quarantine()["mailboxes"], "the quarantine", 60, pause=0.2)

        result = self.cluster.command("user salvage", USER, self.folder / "maildir", seconds=200)
        self.assertEqual(result.returncode, 3, result.stderr)
        lost = result.stdout.split("the UIDs ")[1].split()[0].split(",")
        self.assertIn("6000", lost)
        self.assertLess(len(lost), 1000)
        self.assertEqual(len(list(self.folder.glob("maildir/cur/*"))) + len(lost), 8192)

    def lose_a_leaf_of_flags(self, earlier=0):
        """Of the last 2,000 messages, which follow that many earlier ones."""
        self.start(databases=1, users=1, faulty_disks=True).wait_healthy()
        session = self.cluster.living().imap(USER)
        for first in range(0, earlier + 2000, 2000):
            session.ok(multiappend("INBOX", [mail.message(first + number, 300) for number in range(2000)]))
        session.ok("SELECT INBOX")
        session.ok("STORE 1 +FLAGS (NEEDLE)")
        session.ok(f"STORE {earlier + 1000} +FLAGS (needle)")
        # With these the runs of flags fill several leaves.
        for uid in range(earlier + 1, earlier + 2000, 8):
            session.ok(f"STORE {uid} +FLAGS.SILENT (k{uid % 128:0>110})")
        for name in ("A", "B"):
            session.ok(f"CREATE {name}")
            session.ok(f"COPY {earlier + 1}:{earlier + 999},{earlier + 1001}:* {name}")
        self.lose_the_needle()
        return session

    def test_a_lost_leaf_of_flags_costs_no_mail(self):
        self.assertEqual(self.lose_a_leaf_of_flags().run("FETCH 1000 FLAGS").status, "NO")
        self.assert_only_flags_are_lost(2000)

    def test_a_lost_leaf_of_flags_that_stops_a_store_costs_no_mail(self):
        session = self.lose_a_leaf_of_flags(earlier=6000)
        # So long a keyword lies in each entry, and the STORE takes several steps to reach the leaf.
        session.socket.sendall(f"a STORE 1:* +FLAGS.SILENT ({'w' * 200})\r\nb LOGOUT\r\n".encode())
        self.assertRegex(session.input.read(), HALF_MADE)
        self.assert_only_flags_are_lost(8000)

    def assert_only_flags_are_lost(self, messages):
        wait_until(lambda: self.cluster.quarantine()["mailboxes"], "the quarantine", 60, pause=0.2)

        result = self.cluster.command("user salvage", USER, self.folder / "maildir", seconds=200)
        self.assertEqual(result.returncode, 3, result.stderr)
        self.assertIn('LOST: in "INBOX", the later changes to the flags of', result.stdout)
        self.assertEqual(len(list(self.folder.glob("maildir/cur/*"))), messages)


class GivingUp(ArchiveCase):
    def test_a_lost_message_is_given_up_with_consent_and_the_archive_goes_on(self):
        """The page is lost before there is an archive."""
        ClusterCase.start(self, databases=1, users=2).wait_healthy()
        lost = mail.message("lost", 100_000)
        self.deliver([USER])
        self.cluster.living().lmtp().deliver(USER, lost)
        self.wrap_log(address(1))
        self.cluster.wait_healthy()
        self.cluster.checkpoint()
        body = sorted(holding(Pages(self.cluster.living(), 0).get(range(200)), [lost]))
        self.cluster.stop()
        for node in self.cluster.nodes:
            Pages(node, 0).put({body[len(body) // 2]: bytes(PAGE_BYTES)})
        self.cluster.options.update(archive=self.archive.url, archive_key=self.key)
        self.cluster.start()

        def give_up(name):
            return self.cluster.command("user salvage", USER, self.folder / name, "--accept-data-loss")

        self.assertEqual(self.cluster.command("verify").returncode, 3)
        away = self.cluster.node(self.cluster.databases()[0]["active"] % 3 + 1)
        away.kill()
        self.assertIn(f"nothing was given up, since node {away.id}", give_up("early").stderr)
        away.start()
        wait_until(lambda: all(it["state"] != "down" for it in self.cluster.databases()[0]["copies"]), "its copy")
        result = give_up("maildir")
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assertRegex(result.stdout, r'LOST: UID 2 in "INBOX", of .*\nGIVEN UP: UID 2 in "INBOX"\ngave up 1 message')
        self.deliver([USER])
        self.cluster.wait_healthy()
        self.flush()
        self.assertEqual(len(self.mailbox(USER)["INBOX"]), 2)
        self.assertIn("1 GIVEN UP", self.cluster.command("status").stdout)
        wait_until(lambda: "nowhere: GIVEN UP" in self.cluster.command("incidents").stdout, "the record")

    def test_no_message_is_given_up_while_the_archive_is_away(self):
        self.start(databases=1, users=1, faulty_disks=True).wait_healthy()
        kept = mail.message("kept", 100_000)
        self.cluster.living().lmtp().deliver(USER, kept)
        self.cluster.checkpoint()
        self.flush()
        body = sorted(holding(Pages(self.cluster.living(), 0).get(range(200)), [kept]))
        self.archive.cut_off()
        for node in self.cluster.nodes:
            node.set_repair(log_rebuilds=False, **NO_SCRUBBING)
        spoil_pages(self.cluster.nodes, 0, {body[len(body) // 2]: bytes(PAGE_BYTES)})
        self.assertEqual(self.cluster.command("verify").returncode, 3)
        result = self.cluster.command("user salvage", USER, self.folder / "maildir", "--accept-data-loss", seconds=200)
        self.assertNotIn("GIVEN UP", result.stdout)
        self.assertIn("the archive", result.stderr)
        self.archive.reconnect()
        wait_until(lambda: not self.cluster.quarantine()["mailboxes"], "the repair", 60, pause=0.2)
        self.assertEqual(len(self.mailbox(USER)["INBOX"]), 1)

    def test_no_message_is_given_up_after_all_nodes_have_started_without_the_archives_mount(self):
        self.start(databases=1, users=2).wait_healthy()
        kept = mail.message("kept", 100_000)
        self.cluster.living().lmtp().deliver(USER, kept)
        self.wrap_log(address(1))
        self.cluster.wait_healthy()
        self.cluster.checkpoint()
        self.flush_and_let_log_go()
        body = sorted(holding(Pages(self.cluster.living(), 0).get(range(200)), [kept]))
        self.cluster.stop()
        for node in self.cluster.nodes:
            Pages(node, 0).put({body[len(body) // 2]: bytes(PAGE_BYTES)})
        self.archive.cut_off()
        self.archive.path.mkdir()
        self.cluster.start()
        self.assertEqual(self.cluster.command("verify").returncode, 3)
        result = self.cluster.command("user salvage", USER, self.folder / "maildir", "--accept-data-loss", seconds=200)
        self.assertNotIn("GIVEN UP", result.stdout)
        self.assertIn("not mounted", result.stderr)
        self.cluster.stop()
        self.archive.path.rename(self.folder / "mount-point")
        self.archive.reconnect()
        self.cluster.start()
        self.cluster.command("verify")
        wait_until(lambda: not self.cluster.quarantine()["mailboxes"], "the repair", 60, pause=0.2)
        self.assertEqual(len(self.mailbox(USER)["INBOX"]), 1)


class GivingUpAccounts(ClusterCase):
    def test_a_lost_list_of_accounts_is_given_up_only_with_consent(self):
        self.start(databases=1, users=1, faulty_disks=True).wait_healthy()
        await_rest(self.cluster)
        self.cluster.checkpoint()
        for node in self.cluster.nodes:
            node.set_repair(log_rebuilds=False, **NO_SCRUBBING)
        spoil_pages(self.cluster.nodes, 0, {DIRECTORY_PAGE: bytes(PAGE_BYTES)})
        self.cluster.command("verify")
        wait_until(lambda: "lists the database's accounts" in self.cluster.command("database give-up-accounts", 0).stdout, "its owner")
        self.assertEqual(self.cluster.quarantine()["page_count"], 1)
        result = self.cluster.command("database give-up-accounts", 0, "--accept-data-loss")
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assertEqual(self.cluster.command("user add", USER, "--password", "new").returncode, 0)
        self.cluster.living().lmtp().deliver(USER, mail.message("hello"))
        self.cluster.wait_healthy()

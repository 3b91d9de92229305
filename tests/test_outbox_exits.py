"""An outbox may have the only copy of a message, so whatever takes mail out of a cluster must take that too."""

import contextlib
import tempfile
from pathlib import Path

from harness import mail
from harness.archive import ArchiveCase, moment
from harness.case import ClusterCase
from harness.cluster import PASSWORD, address
from harness.disk import PAGE_BYTES, Pages, holding, spoil_pages
from harness.lying import NO_SCRUBBING
from harness.sieve import ManageSieve, Relay
from harness.system import wait_until
from test_put_back import SetAsideCase
from test_sieve import REPEAT

USER = address(0)
SCRIPT = """require "copy";
if header :contains "Subject" "copied" { redirect :copy "a@away.test"; }
else { redirect "a@away.test"; redirect "b@away.test"; }"""
COPIED, FORWARDED = mail.message("copied", 2000), mail.message("forwarded", 1_500_000)


def give_relay(cluster, relay):
    for node in cluster.nodes:
        config = Path(node.entry["config"])
        config.write_text(config.read_text().replace("[delivery]\n", f'[delivery]\nrelay = "{relay.address}"\n'))
        node.kill()
        node.start()
    cluster.wait_healthy()


def queue_both(case):
    redirect_to_a_busy_relay(case)
    deliver_both(case.cluster)


def redirect_to_a_busy_relay(case):
    case.relay = Relay()
    case.addCleanup(case.relay.shutdown)
    case.relay.mood = "450"
    give_relay(case.cluster, case.relay)
    ManageSieve(case.cluster.living(), USER).install(SCRIPT)


def deliver_both(cluster):
    with contextlib.closing(cluster.living().lmtp()) as session:
        for message in (COPIED, FORWARDED):
            session.deliver(USER, message)


def digests(messages):
    return sorted(mail.digest(mail.without_trace(it)) for it in messages)


def inbox(cluster):
    with contextlib.closing(cluster.living().imap(USER)) as session:
        return digests(session.bodies().values())


BOTH = sorted(map(mail.digest, (COPIED, FORWARDED)))


class Exports(ClusterCase):
    def test_an_export_has_the_message_that_only_the_outbox_has(self):
        self.start(databases=1, users=1)
        queue_both(self)
        maildir = self.folder / "maildir"
        exported = self.cluster.command("user export", USER, maildir)
        files = [*maildir.glob("cur/*"), *maildir.glob("new/*")]
        self.assertEqual(digests(it.read_bytes() for it in files), BOTH)
        self.assertEqual((exported.returncode, exported.stdout.count("the redirect to")), (1, 3), exported)

    def test_a_mailbox_that_starts_afresh_from_a_salvage_keeps_what_waited(self):
        self.start(databases=1, users=1, faulty_disks=True)
        queue_both(self)
        lost = mail.message("lost", 100_000)
        self.cluster.living().lmtp().deliver(USER, lost)
        self.cluster.checkpoint()
        page = sorted(holding(Pages(self.cluster.living(), 0).all(), [lost]))[2]
        for node in self.cluster.nodes:
            node.set_repair(log_rebuilds=False, **NO_SCRUBBING)
        spoil_pages(self.cluster.nodes, 0, {page: bytes(PAGE_BYTES)})
        wait_until(lambda: self.cluster.quarantine()["mailboxes"], "the quarantine", 60, pause=0.2)

        maildir = self.folder / "maildir"
        salvaged = self.cluster.command("user salvage", USER, maildir, seconds=200)
        self.assertEqual((salvaged.returncode, salvaged.stdout.count("LOST: the redirect")), (3, 2), salvaged)
        self.cluster.living().admin("DELETE", f"/v1/users/{USER}")
        self.cluster.living().admin("POST", "/v1/users", {"address": USER, "password": PASSWORD})
        migrated = self.cluster.command("migrate", "--from", f"maildir:{maildir}", USER)
        self.assertEqual(inbox(self.cluster), BOTH, migrated)


class Restores(ArchiveCase):
    def restore_to_before(self, mood, has_ended):
        """The relay takes or refuses the redirects after the restore's time."""
        self.start(databases=1, users=1)
        queue_both(self)
        then = moment()
        self.relay.mood = mood
        wait_until(has_ended, "the redirects to leave the outbox", pause=0.5)
        self.flush()
        return self.restore("restored", "--at", then)

    def queued_in(self, cluster):
        with tempfile.TemporaryDirectory(dir=self.folder) as folder:
            exported = cluster.command("user export", USER, Path(folder, "maildir"))
        self.assertIn("has 1 Sieve script", exported.stdout, exported)
        return exported.stdout.count("the redirect to")

    def test_a_restored_cluster_does_not_send_what_the_first_has_sent(self):
        restored = self.restore_to_before(
            "250", lambda: len(self.relay.taken) == 3 and not self.queued_in(self.cluster)
        )
        self.assertEqual((self.queued_in(restored), inbox(restored)), (0, [mail.digest(COPIED)]))
        with contextlib.closing(restored.living().imap(USER)) as session:
            session.ok("APPEND INBOX", FORWARDED)
            self.assertIn(FORWARDED, session.bodies().values())
        restored.command("verify").check_returncode()

    def test_a_restored_cluster_does_not_send_what_a_deleted_account_has_sent(self):
        self.confirms_accounts = False
        def is_sent_and_deleted():
            if len(self.relay.taken) < 3 or self.queued_in(self.cluster):
                return False
            self.cluster.living().admin("DELETE", f"/v1/users/{USER}")
            self.cluster.living().admin("POST", "/v1/users", {"address": USER, "password": PASSWORD})
            return True

        restored = self.restore_to_before("250", is_sent_and_deleted)
        restored.command("database confirm-accounts", "--all", "--keep", USER).check_returncode()
        self.assertEqual(self.queued_in(restored), 0)

    def test_a_restored_cluster_sends_and_marks_what_the_first_is_not_known_to_have_sent(self):
        def count():
            with contextlib.closing(self.cluster.living().imap(USER)) as session:
                return session.status("INBOX")["MESSAGES"]

        # INBOX gets both messages and three notices, and the restore undoes that.
        restored = self.restore_to_before("550", lambda: count() == 5)
        self.relay.mood = "250"
        give_relay(restored, self.relay)
        wait_until(lambda: len(self.relay.taken) >= 3, "the redirects")
        self.assertEqual({text.startswith(REPEAT) for *_, text in self.relay.taken}, {True})

    def test_an_account_that_was_deleted_gets_back_what_only_its_outbox_had(self):
        self.start(databases=1, users=1)
        queue_both(self)
        then = moment()
        # While it still waits, there is nothing to put back.
        self.assertEqual(self.cluster.command("user restore", USER, "--at", then).returncode, 0)
        self.assertEqual(inbox(self.cluster), [mail.digest(COPIED)])
        self.cluster.living().admin("DELETE", f"/v1/users/{USER}")
        for _ in range(2):
            restored = self.cluster.command("user restore", USER, "--at", then)
            self.assertEqual((restored.returncode, inbox(self.cluster)), (0, BOTH), restored)


class PuttingBack(SetAsideCase):
    def test_a_message_that_only_a_set_aside_outbox_has_comes_back_once(self):
        self.start(databases=1, users=2, cache_mib=4)
        redirect_to_a_busy_relay(self)
        self.lose_and_force(lambda: deliver_both(self.cluster))
        for _ in range(2):
            self.succeed("database put-back", 0)
            self.assertEqual(inbox(self.cluster), BOTH)

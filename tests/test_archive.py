"""Mail comes back from the archive when all three copies have lost it."""

import contextlib
import itertools
import os
import shutil
import threading
import time
from unittest import mock

from harness import cluster, mail
from harness.archive import S3, ArchiveCase, moment
from harness.case import ClusterCase
from harness.cluster import PASSWORD, address, candor
from harness.disk import PAGE_BYTES, Pages, holding, spoil_pages
from harness.imap import ImapError
from harness.lmtp import LmtpError
from harness.sieve import ManageSieve
from harness.system import wait_until
from test_sabotage import SABOTAGED

RESTORE_POINT_SECONDS = 10


class Anywhere:
    def validity(self, cluster):
        with contextlib.closing(cluster.living().imap(address(0))) as session:
            return session.status("INBOX")["UIDVALIDITY"]

    def test_restores_to_any_time_beside_production(self):
        self.start()
        self.deliver(self.users(), 3)
        self.deliver(self.users()[:1], 1, 3_000_000)
        then, old = moment(), self.all_mail()
        with contextlib.closing(self.cluster.living().imap(address(0))) as session:
            for command in ("CREATE Kept", "SELECT INBOX", "UID MOVE 1 Kept", "UID STORE 2 +FLAGS $Work"):
                session.ok(command)
        self.deliver(self.users())
        self.flush()
        for path in self.archive.objects():
            self.assertNotIn(b"example.test", path.read_bytes())

        [production] = self.archive.objects("/histories/")
        # The rehearsal even archives to the same place, and takes other mail.
        options = {"archive": self.archive.url, "archive_key": self.key}
        rehearsal = self.restore("rehearsal", "--at", then, **options)
        self.assertEqual(self.all_mail(rehearsal), old)
        self.deliver(self.users(), 2, cluster=rehearsal)
        self.flush(rehearsal)
        time.sleep(1)
        self.deliver(self.users())
        self.flush()
        self.assertIn("Choose one with --history", self.try_restore("unasked", "--archive-key", self.key).stderr)
        latest = self.restore("latest", "--history", production.name)
        self.assertEqual(self.all_mail(latest), self.all_mail())
        validities = [self.validity(it) for it in (self.cluster, rehearsal, latest)]
        self.assertEqual(validities, sorted(set(validities)))
        for database in latest.databases():
            report = latest.verify(database)
            self.assertEqual((report["bad"], report["copies_identical"]), (0, True), report)
        self.assertEqual(latest.incidents(), [])

    def test_pages_that_all_copies_lose_come_back_by_themselves(self):
        self.start(databases=1, users=3, cache_mib=4, faulty_disks=True)
        self.deliver(self.users()[:2], 10, 900_000)
        expected = self.mailbox(address(0)), self.mailbox(address(1))
        self.cluster.checkpoint()
        pages = Pages(self.cluster.living(), 0).written() // PAGE_BYTES
        self.wrap_log(address(2))
        self.flush_and_let_log_go()
        self.cluster.checkpoint()
        spoil_pages(self.cluster.nodes, 0, dict.fromkeys(range(pages), bytes(PAGE_BYTES)))
        self.assertEqual((self.mailbox(address(0)), self.mailbox(address(1))), expected)
        self.assertEqual(self.cluster.verify(0)["unrepairable"], 0)
        self.assertGreater(sum(node.count("from_archive") for node in self.cluster.nodes), 1000)
        self.assert_copies_identical()

    def test_an_archive_that_is_down_delays_no_mail_and_catches_up(self):
        self.start(databases=1, users=2)
        self.flush()
        self.archive.cut_off()
        self.wrap_log(address(0))
        self.deliver(self.users())

        def archived():
            [database] = self.cluster.living().status()["archive"]["databases"]
            return database

        wait_until(lambda: archived()["lag_ms"] > 1000, "the lag to show")
        self.assertGreater(archived()["lag_bytes"], 64 << 20)
        uploader = self.cluster.node(archived()["uploader"])
        self.assertNotEqual(uploader.id, self.cluster.databases()[0]["active"])
        self.assertRegex(uploader.http("GET", "/metrics")[1], rb"candor_archive_lag_bytes\S* \d{8}")
        self.archive.reconnect()
        self.flush()
        self.assertEqual(self.all_mail(self.restore("restored")), self.all_mail())


class InAFolder(Anywhere, ArchiveCase):
    def test_bad_keys_and_damaged_objects_are_named(self):
        self.start(databases=1)
        for _ in range(3):
            self.deliver(self.users())
            self.flush()
        other = self.folder / "other.key"
        other.write_text("ab" * 32)
        for arguments, words in ((["--archive-key", other], "another key"), ([], "no key was given")):
            result = self.try_restore("refused", *arguments)
            self.assertEqual(result.returncode, 1)
            self.assertIn(words, result.stderr)
        self.assertIn("all are whole", self.cluster.command("archive verify").stdout)

        segment = self.archive.objects("/log/")[-2]
        segment.write_bytes(segment.read_bytes()[:-40])
        result = self.try_restore("refused", "--archive-key", self.key)
        self.assertEqual(result.returncode, 1)
        self.assertIn(segment.name, result.stderr)
        offline = ("archive", "verify", "--from", self.archive.url, "--archive-key", self.key)
        self.assertEqual(candor(*offline).returncode, 3)
        self.archive.objects("/histories/")[0].unlink()
        result = self.cluster.command("archive verify")
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assertIn(segment.name, result.stdout)
        self.assertEqual(candor(*offline).returncode, 0)
        self.assertEqual(self.all_mail(self.restore("restored")), self.all_mail())

    def test_mail_for_a_database_that_was_left_empty_waits(self):
        self.start()
        kept, lost = (next(it for it in self.users()[1:] if self.cluster.database_of(it) == id) for id in (0, 1))
        self.flush()
        result = self.try_restore("part", "--archive-key", self.key, "--database", 0)
        self.assertEqual(result.returncode, 0, result.stderr)
        restored = cluster.Cluster(self.folder / "part", users=1)
        self.addCleanup(restored.destroy)
        restored.start()
        restored.command("database confirm-accounts", 0).check_returncode()
        self.deliver([kept], cluster=restored)
        self.assertRaisesRegex(LmtpError, "^451", self.deliver, [lost], cluster=restored)

    def test_a_restore_that_lacks_a_page_is_served(self):
        self.start(databases=1, users=2)
        self.deliver([address(0)])
        self.deliver([address(1)], 1, 3_000_000)
        expected = self.mailbox(address(0))
        # A new archive has the pages in a page set alone.
        for node in self.cluster.nodes:
            node.kill()
        for path in self.archive.objects():
            path.unlink()
        for node in self.cluster.nodes:
            node.start()
        self.cluster.wait_healthy()
        self.cluster.living().admin("POST", "/v1/archive/begin", {"anew": True})
        self.flush()
        self.cluster.destroy()
        pack = max(self.archive.objects("/packs/"), key=lambda path: path.stat().st_size)
        content = bytearray(pack.read_bytes())
        content[len(content) // 2] ^= 1
        pack.write_bytes(content)
        self.assertEqual(self.mailbox(address(0), self.restore("restored", "--accept-data-loss")), expected)

    def test_no_archive_is_begun_in_a_bare_mount_point_until_the_operator_says_so(self):
        self.start(databases=1, users=1).wait_healthy()
        self.flush()
        known = [node.data / "known-archive" for node in self.cluster.nodes]
        wait_until(lambda: all(it.exists() for it in known), "every node to know the archive", 60)
        self.cluster.stop()
        self.archive.cut_off()
        self.archive.path.mkdir()
        self.cluster.start()
        self.deliver(self.users())
        result = self.cluster.command("archive flush")
        self.assertEqual(result.returncode, 1)
        self.assertIn("archive begin --anew", result.stderr)
        self.assertEqual(self.archive.objects(), [])
        self.cluster.stop()
        for path in known:
            path.unlink()
        self.cluster.start()
        for command in ("archive flush", "archive begin"):
            self.assertEqual(self.cluster.command(command).returncode, 1)
        self.assertEqual(self.archive.objects(), [])
        self.assertEqual(self.cluster.command("archive begin", "--anew").returncode, 0)
        self.flush()
        self.assertEqual(self.all_mail(self.restore("restored")), self.all_mail())

    def test_a_rehearsal_does_not_pass_for_a_quiet_cluster(self):
        self.start(databases=1, users=1)
        self.flush()
        rehearsal = self.restore("rehearsal", archive=self.archive.url, archive_key=self.key)
        self.assertEqual(rehearsal.command("user delete", address(0)).returncode, 0)
        self.flush(rehearsal)
        self.flush()
        self.assertIn("Choose one with --history", self.try_restore("real", "--archive-key", self.key).stderr)

    def test_uploading_follows_copies_that_move(self):
        self.start(nodes=6, databases=1, users=2)
        old = [copy["node"] for copy in self.cluster.databases()[0]["copies"]]
        for leaving, joining in zip(old, {node.id for node in self.cluster.nodes} - set(old)):
            self.deliver(self.users())
            arguments = (0, "--from", leaving, "--to", joining, "--wait")
            result = self.cluster.command("database move", *arguments)
            self.assertEqual(result.returncode, 0, result.stderr)
        self.deliver(self.users())
        self.flush()
        self.assertEqual(self.all_mail(self.restore("restored")), self.all_mail())

    def test_a_user_gets_back_what_is_gone_and_nothing_else(self):
        self.start()
        user, other = address(0), address(1)
        self.deliver([user, other], 5)
        self.deliver([user], 1, 2_500_000)

        def do(*commands):
            with contextlib.closing(self.cluster.living().imap(user)) as session:
                for command in commands:
                    session.ok(command)

        def restore():
            result = self.cluster.command("user restore", user, "--at", then)
            self.assertEqual(result.returncode, 0, result.stderr)
            return self.mailbox(user)

        do("CREATE Old", "CREATE Gone", "SELECT INBOX", "UID STORE 2 +FLAGS ($Work \\Seen)")
        do("SELECT INBOX", "UID COPY 4:5 Old", "UID COPY 1 Gone")
        ManageSieve(self.cluster.living(), user).install("keep;")
        then, old, bystander = moment(), self.mailbox(user), self.mailbox(other)
        do("RENAME Old New", "DELETE Gone", "SELECT INBOX", "UID MOVE 3 New", "UID STORE 1 +FLAGS $Later")
        do("SELECT INBOX", "UID STORE 2,6 +FLAGS \\Deleted", "EXPUNGE")
        do("SELECT New", "UID STORE 1 +FLAGS \\Deleted", "EXPUNGE")
        self.deliver([user])
        expected = self.mailbox(user)
        expected["INBOX"] |= {8: old["INBOX"][2], 9: old["INBOX"][6]}
        expected["New"] |= {4: old["Old"][1]}
        expected["Gone"] = old["Gone"]
        self.assertEqual(restore(), expected)
        self.assertEqual(restore(), expected)
        self.assertEqual(self.cluster.command("user delete", user).returncode, 0)
        self.assertEqual(restore(), old)
        scripts = ManageSieve(self.cluster.living(), user).ok("LISTSCRIPTS")
        self.assertIn('"main"', scripts)
        self.assertEqual(self.mailbox(other), bystander)
        for command in (("user delete", user), ("user add", user, "--password", PASSWORD)):
            self.assertEqual(self.cluster.command(*command).returncode, 0)
        self.assertIn("another person's", self.cluster.command("user restore", user, "--at", then).stderr)
        self.assertEqual(self.mailbox(user), {"INBOX": {}})
        self.assertEqual(self.cluster.command("user restore", user, "--at", then, "--same-owner").returncode, 0)
        self.assertEqual(self.mailbox(user), old)
        result = self.cluster.command("user restore", user, "--at", "2001-01-01T00:00:00Z")
        self.assertIn("It goes back to", result.stderr)
        self.assertIn("this cluster's own history", result.stderr)

    def test_a_user_gets_back_a_folder_that_has_no_mail_to_put_back(self):
        self.start(databases=1, users=1)
        user = address(0)
        self.deliver([user])
        self.flush()
        with contextlib.closing(self.cluster.living().imap(user)) as session:
            for command in ("CREATE Empty", "CREATE Emptied", "CREATE Old", "SELECT INBOX", "MOVE 1 Emptied"):
                session.ok(command)
            then = moment()
            for command in ("SELECT Emptied", "MOVE 1 INBOX", "UNSELECT", "DELETE Emptied", "DELETE Empty", "RENAME Old New"):
                session.ok(command)
        result = self.cluster.command("user restore", user, "--at", then)
        self.assertEqual(result.returncode, 0, result.stderr)
        counts = {name: len(messages) for name, messages in self.mailbox(user).items()}
        self.assertEqual(counts, {"INBOX": 1, "Empty": 0, "Emptied": 0, "New": 0})


class OneUploaderFails(ArchiveCase):
    uses_etcd = True

    def uploaders(self):
        """Those that are up to date, and have no problem."""
        listed = self.cluster.living().status()["archive"]["databases"]
        return [it["uploader"] for it in listed if it["is_restorable"] and not it["problem"] and not it["lag_bytes"]]

    def begin(self):
        self.start(databases=1, users=1).wait_healthy()
        self.flush()
        active = self.cluster.databases()[0]["active"]
        return self.cluster.node(active % 3 + 1)

    def test_another_copy_uploads_for_one_that_cannot_reach_the_archive(self):
        node = self.begin()
        node.kill()
        config = node.data.parent / "config.toml"
        config.write_text(config.read_text().replace(self.archive.url, self.archive.url + "-away"))
        node.start()
        self.cluster.wait_healthy()
        wait_until(lambda: b'archive_problem{database="0"} 1' in node.http("GET", "/metrics")[1], "the alert", 60)
        self.deliver(self.users())
        wait_until(self.uploaders, "another uploader", 60)
        self.flush()
        self.assertEqual(self.all_mail(self.restore("restored")), self.all_mail())

    def test_another_copy_uploads_for_one_whose_share_is_unmounted(self):
        self.begin()
        for node in self.cluster.nodes:
            node.kill()
            config, mount = node.data.parent / "config.toml", self.folder / f"mount{node.id}"
            mount.symlink_to(self.archive.path)
            config.write_text(config.read_text().replace(self.archive.url, f"file://{mount}"))
        for node in self.cluster.nodes:
            node.start()
        self.cluster.wait_healthy()
        self.flush()
        [id] = wait_until(self.uploaders, "an uploader")
        (self.folder / "bare").mkdir()
        (self.folder / f"mount{id}").unlink()
        (self.folder / f"mount{id}").symlink_to(self.folder / "bare")
        self.deliver(self.users())
        wait_until(lambda: set(self.uploaders()) - {id}, "another uploader")
        self.flush()
        self.assertEqual(self.all_mail(self.restore("restored")), self.all_mail())

    def test_another_copy_uploads_for_one_that_restarts_without_etcd(self):
        node = self.begin()
        self.etcd.kill()
        node.kill()
        node.start()
        others = self.cluster.others(node)
        # While the node was down another stood in anyway, so that must have ended.
        wait_until(lambda: all(it["up"] for other in others for it in other.status()["nodes"]), "its links", 60)
        gauge = b'archive_restorable{database="0"} 1'
        wait_until(lambda: any(gauge in it.http("GET", "/metrics")[1] for it in others), "another uploader", 60)


class InS3(Anywhere, ArchiveCase):
    place = S3
    uses_etcd = True

    def test_all_is_destroyed_under_load_from_lying_disks_and_failovers(self):
        self.start(databases=3, users=9, cache_mib=4, faulty_disks=True)
        saved, stopping = [], threading.Event()

        def send(user):
            for number in itertools.count():
                if stopping.wait(0.05):
                    return
                message = mail.message(f"{user}-{number}", 40_000)
                node = self.cluster.nodes[number % 3]
                with contextlib.suppress(OSError, LmtpError), contextlib.closing(node.lmtp()) as it:
                    it.deliver(user, message)
                    saved.append((time.monotonic(), user, mail.digest(message)))

        def stored(cluster, user):
            with contextlib.closing(cluster.living().imap(user)) as session:
                return session.bodies()

        threads = [threading.Thread(target=send, args=[user]) for user in self.users()]
        self.addCleanup(stopping.set)
        for thread in threads:
            thread.start()
        liar, *others = self.cluster.nodes
        result = self.cluster.command("fault", "--node", liar.id, "rates", "drop=0.03", "tear=0.01")
        self.assertEqual(result.returncode, 0, result.stderr)
        for node in others:
            time.sleep(3)
            node.kill()
            time.sleep(3)
            node.start()
        seen = {user: stored(self.cluster, user) for user in self.users()}
        time.sleep(RESTORE_POINT_SECONDS)
        self.assertTrue(liar.ledger()["damaged"] or liar.count("pages_detected"))
        destroyed_at = time.monotonic()
        stopping.set()
        self.cluster.destroy()
        self.etcd.kill()
        shutil.rmtree(self.cluster.dir)
        for thread in threads:
            thread.join()

        restored = self.restore("restored")
        due = [it for it in saved if it[0] < destroyed_at - RESTORE_POINT_SECONDS]
        self.assertGreater(len(due), 100)
        lost = []
        for user in self.users():
            bodies = stored(restored, user)
            self.assertTrue(seen[user].items() <= bodies.items(), f"{user} has other UIDs")
            digests = {mail.digest(mail.without_trace(body)) for body in bodies.values()}
            lost += [at for at, to, digest in saved if to == user and digest not in digests]
        age = destroyed_at - min(lost, default=destroyed_at)
        print(f"{len(saved)} saved, {len(lost)} lost, the oldest of them {age:.1f} s before the end")
        self.assertLess(age, RESTORE_POINT_SECONDS)


class StalePages(ArchiveCase):
    """The archive has only an older version of a page that all copies lose."""

    def flags_served(self, binary):
        self.enterContext(mock.patch.dict(os.environ, CANDOR_SABOTAGE="no-archive-check"))
        self.enterContext(mock.patch("harness.cluster.CANDOR", binary))
        self.start(databases=1, users=2, cache_mib=4, faulty_disks=True)
        self.deliver([address(0)])
        self.flush()
        # The page set that makes up for a lost one has the page as it is now.
        for path in self.archive.objects("/sets/"):
            path.unlink()
        self.flush()
        with contextlib.closing(self.cluster.living().imap(address(0))) as session:
            session.ok("SELECT INBOX")
            session.ok("UID STORE 1 +FLAGS $Changed")
        self.flush()
        hidden = {path: path.read_bytes() for path in self.archive.objects("/log/")}
        self.wrap_log(address(1))
        self.flush_and_let_log_go()
        self.cluster.checkpoint()
        for path in hidden:
            path.unlink()
        lost = [n for n, it in Pages(self.cluster.living(), 0).all().items() if b"$Changed" in it]
        spoil_pages(self.cluster.nodes, 0, {number: bytes(PAGE_BYTES) for number in lost})
        self.hidden = hidden
        return self.flags()

    def flags(self):
        try:
            return self.mailbox(address(0))["INBOX"][1][0]
        except ImapError as error:
            self.assertTrue(error.retryable, error)

    def test_the_mailbox_waits_until_the_archive_has_the_page_again(self):
        self.assertIsNone(self.flags_served(cluster.CANDOR))
        wait_until(lambda: self.cluster.quarantine()["mailboxes"], "the quarantine")
        for path, data in self.hidden.items():
            path.write_bytes(data)
        wait_until(lambda: not self.cluster.quarantine()["mailboxes"], "the quarantine to lift")
        self.assertEqual(self.flags(), ["$Changed"])

    def test_without_the_check_the_older_page_is_served(self):
        self.assertEqual(self.flags_served(SABOTAGED), [])


class WithoutAnArchive(ClusterCase):
    def test_salvage_exports_what_is_left_and_lists_the_rest(self):
        self.start(databases=1, users=1, faulty_disks=True)
        node, sent = self.cluster.living(), [mail.message(f"mail-{n}", 100_000) for n in range(5)]
        with contextlib.closing(node.lmtp()) as session:
            for message in sent:
                session.deliver(address(0), message)
        self.cluster.checkpoint()
        body = sorted(holding(Pages(node, 0).all(), [sent.pop(2)]))
        for node in self.cluster.nodes:
            node.set_repair(log_rebuilds=False)
        spoil_pages(self.cluster.nodes, 0, {body[len(body) // 2]: bytes(PAGE_BYTES)})
        result = self.cluster.command("user salvage", address(0), self.folder / "maildir")
        self.assertEqual(result.returncode, 3, result.stderr)
        [lost] = [line for line in result.stdout.splitlines() if line.startswith("LOST")]
        self.assertIn('UID 3 in "INBOX"', lost)
        written = (path.read_bytes() for path in (self.folder / "maildir/cur").iterdir())
        self.assertCountEqual(map(mail.without_trace, written), sent)

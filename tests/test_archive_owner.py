"""Only the cluster that owns an archive writes to it, and a restore knows how far that has got."""

import contextlib
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness import mail
from harness.archive import ArchiveCase, moment
from harness.cluster import Cluster, address
from harness.syncing.shuffler import multiappend
from harness.system import wait_until

USER = address(0)


class OwnerCase(ArchiveCase):
    def begin(self, **options):
        self.start(databases=1, users=1, **options).wait_healthy()
        self.deliver([USER])
        self.flush()

    def succeed(self, *command):
        result = self.cluster.command(*command, seconds=120)
        self.assertEqual(result.returncode, 0, result.stderr)
        return result.stdout

    def assert_refused(self, words, *command):
        result = self.cluster.command(*command, seconds=120)
        self.assertEqual(result.returncode, 1, result.stdout)
        self.assertIn(words, result.stderr)

    def assert_all_is_restored(self):
        self.succeed("archive flush")
        self.assertEqual(self.all_mail(self.restore("restored")), self.all_mail())


class AnotherCoordinator(OwnerCase):
    """The archive cannot tell these from a copy of the cluster."""

    uses_etcd = True

    def assert_archives_once_it_has_claimed(self, replace_etcd):
        self.begin()
        for node in self.cluster.nodes:
            node.kill()
        before = {it: it.read_bytes() for it in self.archive.objects()}
        replace_etcd(self.etcd)
        for node in self.cluster.nodes:
            node.start()
        self.cluster.wait_healthy()
        self.deliver([USER])
        self.assert_refused("candor archive claim", "archive flush")
        self.assert_refused("candor archive claim", "archive begin", "--anew")
        self.assertEqual({it: it.read_bytes() for it in self.archive.objects()}, before)
        self.succeed("archive claim")
        self.assert_all_is_restored()

    def test_an_empty_one(self):
        self.assert_archives_once_it_has_claimed(lambda etcd: etcd.wipe())

    def test_one_from_a_snapshot(self):
        self.assert_archives_once_it_has_claimed(lambda etcd: etcd.restore(etcd.back_up()))


class AnotherArchive(OwnerCase):
    def test_an_older_copy_is_refused_until_it_is_resumed(self):
        self.begin()
        self.cluster.stop()
        older = shutil.copytree(self.archive.path, self.folder / "older")
        self.cluster.start()
        self.deliver([USER])
        self.flush()
        self.cluster.stop()
        # The coordinator's record is enough.
        for node in self.cluster.nodes:
            (node.data / "known-archive").unlink(missing_ok=True)
        shutil.rmtree(self.archive.path)
        older.rename(self.archive.path)
        self.cluster.start()
        self.assert_refused("older copy", "archive flush")
        self.succeed("archive resume")
        self.assert_all_is_restored()

    def test_none_is_begun_in_a_folder_that_one_node_has_to_itself(self):
        self.begin()
        node, bare = self.cluster.nodes[0], self.folder / "bare"
        bare.mkdir()
        node.kill()
        config = node.data.parent / "config.toml"
        config.write_text(config.read_text().replace(self.archive.url, f"file://{bare}"))
        node.start()
        self.cluster.wait_healthy()
        # The passive after the active uploads, and that must not be this node.
        wait_until(lambda: self.cluster.command("switchover", 0, "--to", 2).returncode == 0, "node 2 to lead")
        token = f"Bearer {node.token}"
        _, answer = node.http("POST", "/v1/archive/begin", token, {"anew": True})
        self.assertIn(b"the same on every node", answer)
        self.deliver([USER])
        self.assert_all_is_restored()
        self.assertEqual(list(bare.iterdir()), [])

    def copy_of_the_cluster(self):
        """With the built-in coordinator's files. Both clusters are left stopped."""
        self.begin()
        self.cluster.stop()
        (self.folder / "clone").mkdir()
        clone = Cluster(self.folder / "clone", **self.cluster.options)
        shutil.copytree(self.cluster.dir, clone.dir)
        self.addCleanup(clone.destroy)
        return clone

    def test_a_clone_with_the_coordinators_files_writes_nothing_beside_the_original(self):
        clone = self.copy_of_the_cluster()
        self.cluster.start()
        self.flush()
        clone.start()
        self.deliver([USER], size=100_000, cluster=clone)
        self.assertIn("another running node", clone.command("archive flush", seconds=120).stderr)
        self.assert_all_is_restored()

    def test_what_such_a_clone_wrote_while_the_original_was_down_is_set_aside(self):
        clone = self.copy_of_the_cluster()
        clone.start()
        self.deliver([USER], size=100_000, cluster=clone)
        self.assertEqual(clone.command("archive flush", seconds=120).returncode, 0)
        self.cluster.start()
        self.deliver([USER])
        self.assert_refused("candor archive resume", "archive flush")
        self.assertNotIn(": 0 objects", self.succeed("archive resume"))
        self.assertEqual(clone.command("archive flush").returncode, 1)
        self.assert_all_is_restored()


class Completeness(OwnerCase):
    def test_a_quiet_time_is_restored_and_one_in_an_outage_is_not(self):
        self.begin()
        expected = self.all_mail()
        time.sleep(12)
        quiet = moment()
        time.sleep(6)
        self.archive.cut_off()
        self.deliver([USER])
        time.sleep(12)
        in_outage = moment()
        self.cluster.destroy()
        self.archive.reconnect()
        result = self.try_restore("refused", "--archive-key", self.key, "--at", in_outage)
        self.assertEqual(result.returncode, 1)
        self.assertIn("complete only up to", result.stderr)
        self.assertEqual(self.all_mail(self.restore("restored", "--at", quiet)), expected)

    def test_a_user_is_restored_to_a_time_within_a_long_change(self):
        self.begin(faulty_disks=True)
        session = self.enterContext(contextlib.closing(self.cluster.living().imap(USER)))
        session.ok(multiappend("INBOX", [mail.message(f"m{n}", 200) for n in range(4999)]))
        session.ok("SELECT INBOX")
        session.ok(f"STORE 1:* +FLAGS.SILENT (\\Deleted {'w' * 3000})")
        before = moment()
        for node in self.cluster.nodes:
            node.fault("slow", delay_ms=800)
        with ThreadPoolExecutor() as pool:
            expunge = pool.submit(session.ok, "EXPUNGE")
            time.sleep(2.5)
            self.deliver([USER])
            during = moment()
            self.assertFalse(expunge.done())
            expunge.result()
        for node in self.cluster.nodes:
            node.fault("clear")
        for at, expected in ((during, "5,001 messages"), (before, "5,000 messages")):
            session.ok("SELECT INBOX")
            session.ok("STORE 1:* +FLAGS.SILENT (\\Deleted)")
            session.ok("EXPUNGE")
            self.assertIn(expected, self.succeed("user restore", USER, "--at", at))


class SecondRestore(OwnerCase):
    def test_a_second_restore_does_not_make_a_renamed_folder_again(self):
        self.begin()
        with contextlib.closing(self.cluster.living().imap(USER)) as session:
            session.ok("CREATE Old")
            then = moment()
            for command in ("DELETE Old", "RENAME Old New"):
                session.ok(command)
                self.succeed("user restore", USER, "--at", then)
            self.assertEqual(set(self.mailbox(USER)), {"INBOX", "New"})
            session.ok("DELETE New")
        self.succeed("user restore", USER, "--at", then)
        self.assertEqual(set(self.mailbox(USER)), {"INBOX", "Old"})

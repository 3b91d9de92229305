"""Where a restore ends, if a commit or an upload stalls."""

import contextlib
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from harness import mail
from harness.archive import S3, ArchiveCase, moment
from harness.cluster import address
from harness.moving import Relay
from harness.system import wait_until

USER = address(0)
RESTORE_POINT_SECONDS = 10


class StalledCommit(ArchiveCase):
    uses_etcd = True

    def stall(self, kills_active=False, may_fail_over=True):
        """Logs a delivery while both passives are paused. Returns the INBOX as it was in that pause."""
        self.start(databases=1, users=1).wait_healthy()
        self.flush()
        active = self.cluster.node(self.cluster.databases()[0]["active"])
        session, passives = active.lmtp(), self.cluster.others(active)
        session.begin(USER)
        if not may_fail_over:
            self.etcd.kill()
        for node in passives:
            node.pause()
        with ThreadPoolExecutor() as pool:
            delivery = pool.submit(session.finish, mail.message("saved-later"))
            log = active.data / "db0/log"
            wait_until(lambda: b"saved-later" in log.read_bytes(), "the record")
            then = moment()
            self.assertFalse(delivery.done())
            for node in passives:
                node.resume()
            delivery.result()
        if kills_active:
            active.kill()
        self.assertEqual(len(self.mailbox(USER)["INBOX"]), 1)
        self.flush()
        return self.mailbox(USER, self.restore("restored", "--at", then))["INBOX"]

    def test_a_restore_to_a_time_lacks_mail_that_was_saved_later(self):
        self.assertEqual(self.stall(may_fail_over=False), {})

    def test_also_if_the_passives_may_take_over_as_they_wake(self):
        self.assertEqual(self.stall(), {})

    def test_also_if_the_active_dies_before_the_upload(self):
        self.assertEqual(self.stall(kills_active=True), {})


class StallAndRestart(ArchiveCase):
    uses_etcd = True
    place = S3

    def test_a_stall_is_remembered_though_all_nodes_restart_before_the_upload(self):
        self.start(databases=1, users=1).wait_healthy()
        self.flush()
        self.archive.cut_off()
        active = self.cluster.node(self.cluster.databases()[0]["active"])
        session, passives = active.lmtp(), self.cluster.others(active)
        session.begin(USER)
        for node in passives:
            node.pause()
        with ThreadPoolExecutor() as pool:
            delivery = pool.submit(session.finish, mail.message("saved-later"))
            wait_until(lambda: b"saved-later" in (active.data / "db0/log").read_bytes(), "the record")
            during, now, notes = moment(), time.time(), active.data / "stalls/db0"
            with contextlib.suppress(AssertionError):
                wait_until(lambda: notes.exists() and notes.stat().st_mtime > now, "a note of the stall", 20)
            for node in self.cluster.nodes:
                node.kill()
            self.assertIsNotNone(delivery.exception())
        for node in (active, *passives):
            node.start()
        self.cluster.wait_healthy()
        later, saved = moment(), self.mailbox(USER)
        self.archive.reconnect()
        self.deliver([USER])
        self.flush()
        self.assertEqual(self.mailbox(USER, self.restore("during", "--at", during))["INBOX"], {})
        self.assertEqual(self.mailbox(USER, self.restore("later", "--at", later)), saved)


class StalledUpload(ArchiveCase):
    place = S3

    def uploaders(self):
        return [node for node in self.cluster.nodes if b"archive_restorable{" in node.http("GET", "/metrics")[1]]

    def test_mail_is_archived_in_time_though_the_uploaders_requests_hang(self):
        self.start(databases=1, users=1).wait_healthy()
        self.flush()
        # Just after the start, the active may still be standing in.
        node, flows = self.cluster.node(self.cluster.databases()[0]["active"] % 3 + 1), threading.Event()
        wait_until(lambda: self.uploaders() == [node], "the usual uploader")
        relay = Relay(self, f"127.0.0.1:{self.archive.port}")
        relay.note = lambda request: flows.wait() and request
        flows.set()
        node.kill()
        with mock.patch.dict(os.environ, AWS_ENDPOINT=f"http://{relay.address}"):
            node.start()
        self.cluster.wait_healthy()
        wait_until(lambda: self.uploaders() == [node], "it to upload again")
        self.flush()
        # A copy that stood in during the restart has stopped by then.
        time.sleep(3)
        self.assertEqual(self.uploaders(), [node])

        flows.clear()
        self.deliver([USER])
        time.sleep(RESTORE_POINT_SECONDS)
        self.cluster.destroy()
        self.assertEqual(len(self.mailbox(USER, self.restore("restored"))["INBOX"]), 1)


class UploaderWithoutLog(ArchiveCase):
    uses_etcd = True

    def test_another_copy_uploads_for_one_whose_disk_hangs_while_etcd_is_down(self):
        self.start(databases=1, users=1, faulty_disks=True)
        self.flush()
        self.cluster.wait_healthy()
        self.etcd.kill()
        active = self.cluster.node(self.cluster.databases()[0]["active"])
        uploader = self.cluster.node(active.id % 3 + 1)
        stall = ("slow", "--stall-ms", 59_900, "--stall-every-ms", 60_000)
        result = self.cluster.command("fault", "--node", uploader.id, *stall)
        self.assertEqual(result.returncode, 0, result.stderr)
        [third] = [it for it in self.cluster.others(active) if it is not uploader]
        gauge = b'archive_restorable{database="0"} 1'

        def stands_in():
            with contextlib.closing(active.lmtp()) as session:
                session.deliver(USER, mail.message("more"))
            return gauge in third.http("GET", "/metrics")[1]

        wait_until(stands_in, "another uploader", 50, pause=0.5)


class UploaderWithAnOldRecord(ArchiveCase):
    uses_etcd = True

    def test_another_copy_uploads_for_one_that_missed_a_switchover(self):
        self.start(databases=1, users=1).wait_healthy()
        _, second, third = self.cluster.nodes
        relay = Relay(self, self.etcd.url.removeprefix("http://"))
        third.kill()
        config = third.data.parent / "config.toml"
        config.write_text(config.read_text().replace(self.etcd.url, f"http://{relay.address}"))
        third.start()
        self.cluster.wait_healthy()
        self.flush()

        relay.meddle = lambda answer: None
        # By the new record it is the third's turn, and by the third's own it is the second's.
        self.cluster.switch_over(0, second)
        # The first also uploads for a moment, until the third is an acker again.
        time.sleep(5)
        gauge = b'archive_restorable{database="0"} 1'
        nodes = self.cluster.nodes
        wait_until(lambda: any(gauge in it.http("GET", "/metrics")[1] for it in nodes), "an uploader", 60)

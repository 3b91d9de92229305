"""What an outage of the archive, or of the cluster, leaves to restore."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from harness import forcing, mail
from harness.archive import S3, ArchiveCase, moment
from harness.cluster import address
from harness.moving import Relay
from harness.system import wait_until

USER = address(0)
RESTORE_POINT_SECONDS = 10
SLOW_DOWN = b"HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"


class Outages(ArchiveCase):
    uses_etcd = True

    def begin(self):
        self.start(databases=1, users=2).wait_healthy()
        self.deliver([USER])
        self.flush()
        return self.cluster.node(self.cluster.databases()[0]["active"])

    def kept_bytes(self):
        return sum(copy["kept_log_bytes"] for copy in self.cluster.databases()[0]["copies"])

    def test_log_is_kept_through_an_outage_that_outlasts_the_ring(self):
        self.needs_spare_log = True
        self.begin()
        self.archive.cut_off()
        self.deliver([USER])
        during, expected = moment(), self.mailbox(USER)
        self.deliver([USER])
        self.wrap_log(address(1))
        self.cluster.checkpoint()
        wait_until(self.kept_bytes, "kept log")
        self.cluster.stop()
        self.cluster.start()
        self.wrap_log(address(1))
        self.archive.reconnect()
        self.flush()
        self.assertEqual(self.mailbox(USER, self.restore("restored", "--at", during)), expected)
        wait_until(lambda: not self.kept_bytes(), "the kept log to go", 60)

    def test_the_last_mail_of_an_active_that_dies_without_etcd_is_restored(self):
        active = self.begin()
        self.etcd.kill()
        # To the passives this is a change that was confirmed just before the active died.
        session, passives = active.lmtp(), self.cluster.others(active)
        session.begin(USER)
        for node in passives:
            node.pause()
        with ThreadPoolExecutor() as pool:
            pool.submit(session.finish, mail.message("the-last"))
            wait_until(lambda: b"the-last" in (active.data / "db0/log").read_bytes(), "the record")
            time.sleep(0.2)
            # Its death would reset the links, and with them what the passives have yet to read.
            active.pause()
            for node in passives:
                node.resume()
            try:
                wait_until(lambda: any(b"the-last" in (it.data / "db0/log").read_bytes() for it in passives), "a copy")
            finally:
                active.kill()
        time.sleep(RESTORE_POINT_SECONDS)
        self.cluster.destroy()
        self.assertEqual(len(self.mailbox(USER, self.restore("restored"))["INBOX"]), 2)

    def test_no_database_is_forced_on_without_the_archives_word(self):
        active = self.begin()
        for process in (self.etcd, *self.cluster.nodes):
            process.kill()
        self.etcd.start()
        first, second = self.cluster.others(active)
        shutil.rmtree(second.data)
        self.archive.cut_off()
        self.archive.path.mkdir()
        first.start()
        second.start()

        def force(*options):
            return self.cluster.command("database force-activate", 0, *options)

        forcing.await_preview(self.cluster, 0)
        self.assertIn("--without-archive", force("--accept-data-loss").stderr)
        self.assertEqual(self.cluster.databases()[0]["state"], "waiting")
        result = force("--accept-data-loss", "--without-archive")
        self.assertEqual(result.returncode, 0, result.stderr)


class BusyBucket(ArchiveCase):
    place = S3

    def test_a_restore_waits_out_seconds_of_slow_down(self):
        self.start()
        self.deliver(self.users())
        self.flush()
        busy_since = []

        def refuse(answer):
            if b"/db1/" in relay.asked and not busy_since:
                busy_since.append(time.monotonic())
            if not busy_since or time.monotonic() > busy_since[0] + 3:
                return answer
            return SLOW_DOWN if answer.startswith(b"HTTP/") else None

        relay = Relay(self, f"127.0.0.1:{self.archive.port}", refuse)
        with mock.patch.dict(os.environ, AWS_ENDPOINT=f"http://{relay.address}"):
            restored = self.restore("restored")
        self.assertTrue(busy_since)
        self.assertEqual(self.all_mail(restored), self.all_mail())

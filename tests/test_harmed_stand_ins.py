"""Two disks forget a message that only the stand-in has, and something is wrong with that node too."""

import contextlib
import os
import shutil
import time

from harness import forcing, mail
from harness.case import ClusterCase
from harness.cluster import Node, address, kill_together
from harness.disk import BLOCK_BYTES
from harness.system import in_parallel, wait_until
from test_moves import Moves
from test_two_liars import record

USER, EARLIER, PRECIOUS = address(0), mail.message("earlier", 60_000), mail.message("precious", 60_000)


def line_of(message):
    return message.split(b"\r\n")[300]


class HarmedStandIn(Moves, ClusterCase):
    uses_etcd = True

    def setUp(self):
        super().setUp()
        self.start(nodes=4, databases=1, users=1, cache_mib=4, faulty_disks=True).wait_healthy()
        holder, (acker, third) = self.active(), self.passives()
        [self.stand_in] = self.strangers()
        wait_until(lambda: str(self.stand_in.id) in record(self.etcd).get("stand_in_folders", {}), "its folder")
        third.kill()
        wait_until(lambda: record(self.etcd)["ackers"] == [acker.id], "the ackers")
        with contextlib.closing(holder.lmtp()) as lmtp:
            lmtp.deliver(USER, EARLIER)
            self.cluster.checkpoint()
            # So no note tells of the message.
            self.etcd.kill()
            for node in (holder, acker):
                node.fault("start-cache-fault")
            lmtp.deliver(USER, PRECIOUS)
        kill_together([holder, acker, self.stand_in])
        for node in (holder, acker):
            node.forget_saved_commits()
        self.etcd.start()
        self.copies = [holder, acker, third]

    def files_with(self, message, pattern):
        return [it for it in self.stand_in.data.glob(pattern) if line_of(message) in it.read_bytes()]

    def await_reason(self, words):
        wait_until(lambda: words in str(self.cluster.databases()[0].get("reason")), self.cluster.summary)

    def assert_keeps_the_mail(self):
        with contextlib.closing(self.active().imap(USER)) as session:
            self.assertEqual(list(map(mail.without_trace, session.bodies().values())), [EARLIER, PRECIOUS])

    def assert_sets_it_aside(self):
        self.cluster.wait_healthy()
        self.stand_in.start()
        wait_until(lambda: "has a stand-in's log" in self.cluster.command("status").stdout, "the alarm")
        self.assertTrue(self.files_with(PRECIOUS, "set-aside/db0-*-stand-in/records"))

    def test_a_block_that_its_disk_has_dropped_hides_no_later_mail(self):
        file, *_ = self.files_with(EARLIER, "stand-in/*")
        offset = file.read_bytes().index(line_of(EARLIER)) // BLOCK_BYTES * BLOCK_BYTES
        with open(file, "r+b") as opened:
            os.pwrite(opened.fileno(), bytes(BLOCK_BYTES), offset)
        in_parallel(Node.start, self.cluster.nodes)
        self.assert_keeps_the_mail()

    def test_it_is_waited_for_until_its_disk_is_mounted_under_the_running_node(self):
        disk = self.stand_in.data.rename(self.folder / "unmounted")
        self.stand_in.data.mkdir()
        in_parallel(Node.start, self.cluster.nodes)
        self.await_reason("They run in other data folders")
        time.sleep(3)
        self.assertEqual(self.cluster.databases()[0]["state"], "waiting")
        self.stand_in.pause()
        shutil.rmtree(self.stand_in.data)
        disk.rename(self.stand_in.data)
        self.stand_in.resume()
        self.assert_keeps_the_mail()

    def test_what_a_forcing_gave_up_while_it_was_down_is_set_aside(self):
        in_parallel(Node.start, self.copies)
        self.await_reason("only these nodes can tell")
        forcing.force(self.cluster, 0)
        self.assert_sets_it_aside()

    def test_so_is_what_an_operator_vouched_for(self):
        in_parallel(Node.start, self.copies)
        self.await_reason("only these nodes can tell")
        wait_until(lambda: self.cluster.command("coordinator vouch", "--accept-data-loss").returncode == 0, "the word")
        self.assert_sets_it_aside()

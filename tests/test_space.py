"""Disks that fill up, and accounts that try to fill them."""

import os
import random
import re
import time
import unittest

from harness import mail, small_disks
from harness.case import ClusterCase
from harness.cluster import PASSWORD, address
from harness.disk import LOG_BYTES
from harness.lmtp import LmtpError
from harness.system import in_parallel, wait_until

HOG, BYSTANDER = address(0), address(1)
MIB = 1 << 20
KEYWORDS = " ".join(f"{number:03}{'k' * 124}" for number in range(250))


def literal(message):
    return b" {%d+}\r\n%s" % (len(message), message)


def delivery_code(node, user, size):
    lmtp = node.lmtp()
    try:
        lmtp.deliver(user, mail.message("probe", size))
        return 250
    except LmtpError as error:
        return int(str(error)[:3])
    finally:
        lmtp.close()


def metric(node, name):
    return float(re.search(rf"(?m)^candor_{name} (\S+)", node.http("GET", "/metrics")[1].decode())[1])


def delete_all(node, user):
    """As a mail app does it, by way of Trash."""
    session = node.imap(user)
    for command in ("SELECT INBOX", r"STORE 1:* +FLAGS.SILENT (\Seen $Junk)", "CREATE Trash", "MOVE 1:* Trash"):
        session.ok(command)
    for command in ("SELECT Trash", r"STORE 1:* +FLAGS.SILENT (\Deleted)", "EXPUNGE", "CLOSE", "DELETE Trash"):
        session.ok(command)


class FullDisks(ClusterCase):
    def start_on(self, sizes_mib, kind="tmpfs", databases=1):
        small_disks.mount(self, self.new_cluster(databases=databases, users=12), sizes_mib, kind)
        self.cluster.start()
        self.cluster.wait_healthy()
        self.node = self.cluster.nodes[0]
        self.kept = mail.message("the bystander's", 100_000)
        self.node.imap(BYSTANDER).ok("APPEND INBOX", self.kept)

    def deliver_until_refused(self):
        """From several senders at once. Returns how many megabytes were taken."""

        def send(_):
            for count in range(200):
                if (code := delivery_code(self.node, HOG, 1_000_000)) != 250:
                    self.assertEqual(code, 452)
                    return count
            self.fail("no mail is refused")

        return sum(in_parallel(send, range(4)))

    def restart_all(self):
        for node in self.cluster.nodes:
            node.kill()
        for node in self.cluster.nodes:
            node.start()
        self.cluster.wait_healthy()

    def assert_alarm(self, node):
        wait_until(lambda: re.search("ERROR.*the disk is (nearly )?full", node.logged()), "the alarm", 10)
        self.assertEqual(metric(node, "disk_nearly_full"), 1)
        self.assertRegex(self.cluster.command("status").stdout, rf"node {node.id}:\n  ALARM: .*full")

    def assert_bystander_reads(self):
        self.assertIn(self.kept, self.node.imap(BYSTANDER).bodies().values())

    def test_mail_fills_them_and_deleting_it_makes_room_again(self):
        self.start_on([160] * 3)
        first = self.deliver_until_refused()
        self.assertGreater(first, 60)
        self.assert_alarm(self.cluster.node(self.cluster.databases()[0]["active"]))
        self.assertIsNotNone(self.cluster.databases()[0]["short_of_room"])
        self.node.imap(HOG).run("APPEND INBOX", mail.message("more", 5_000_000)).code("UNAVAILABLE")
        self.restart_all()
        self.assert_bystander_reads()
        delete_all(self.node, HOG)
        wait_until(lambda: delivery_code(self.node, BYSTANDER, 1_000_000) == 250, "room", 10)
        time.sleep(1)
        again = self.deliver_until_refused()
        print(f"160 MiB took {first} MB, and after deleting them {again} MB")
        self.assertGreater(again, 0.9 * first)
        self.node.admin("DELETE", f"/v1/users/{HOG}")
        wait_until(lambda: delivery_code(self.node, BYSTANDER, 9_000_000) == 250, "room", 10)
        self.assert_copies_identical()

    def race_to_fill_them(self, databases):
        """Ten accounts each add 32 MiB of keywords at once. Any one of those changes would fit."""
        self.start_on([400] * 3, databases=databases)
        users = [address(number) for number in range(2, 12)]
        sessions = [self.node.imap(user) for user in users]
        for session in sessions:
            session.ok("APPEND INBOX", b"x")
            session.ok("SELECT INBOX")
            for _ in range(10):
                session.ok("COPY 1:* INBOX")
        replies = in_parallel(lambda session: session.run(f"STORE 1:* +FLAGS.SILENT ({KEYWORDS})"), sessions)
        self.assert_bystander_reads()
        in_parallel(lambda user: delete_all(self.node, user), users)
        wait_until(lambda: delivery_code(self.node, BYSTANDER, 1_000_000) == 250, "room", 10)
        self.assertEqual({reply.status for reply in replies}, {"OK", "NO"})

    def test_long_changes_that_race_cannot_overfill_them(self):
        self.race_to_fill_them(databases=1)

    def test_nor_can_those_of_several_databases(self):
        self.race_to_fill_them(databases=3)

    def test_keywords_on_mail_that_is_already_there_cannot_overfill_them(self):
        self.start_on([160] * 3)
        session = self.node.imap(address(2))
        session.ok("APPEND INBOX", b"x")
        session.ok("SELECT INBOX")
        for command in ["COPY 1:* INBOX"] * 13 + ["COPY 1:8000 INBOX"] * 20:
            session.ok(command)
        self.deliver_until_refused()
        reply = session.run(f"STORE 1:* +FLAGS.SILENT ({'k' * 120})")
        delete_all(self.node, HOG)
        self.assertIn("short of disk space", reply.text)
        wait_until(lambda: delivery_code(self.node, BYSTANDER, 1_000_000) == 250, "room", 10)

    def another_program_fills_them(self, kind, size_mib):
        self.start_on([size_mib] * 3, kind)
        lmtp = self.node.lmtp()
        for number in range(300):
            lmtp.deliver(HOG, mail.message(number, 20_000))
        fillers = [small_disks.fill(node) for node in self.cluster.nodes]
        for node in self.cluster.nodes:
            self.assert_alarm(node)
        self.assertEqual(delivery_code(self.node, BYSTANDER, 1000), 452)
        self.restart_all()
        for node in self.cluster.nodes:
            small_disks.fill(node)
        self.assert_bystander_reads()
        delete_all(self.node, HOG)
        self.cluster.checkpoint()

        with open(self.node.data / "db0/pages", "r+b") as pages:
            pages.seek(16384 + 100)
            pages.write(b"rot")
            os.fsync(pages.fileno())
        report = self.cluster.verify(0)
        self.assertEqual([report["bad"], report["repaired"]], [1, 1])

        for filler in fillers:
            filler.unlink()
        wait_until(lambda: delivery_code(self.node, BYSTANDER, 20_000_000) == 250, "room", 10)
        wait_until(lambda: "the disk has room again" in self.node.logged(), "the alarm to end", 10)
        self.assert_copies_identical()

    def test_another_program_takes_the_last_byte_of_tmpfs(self):
        self.another_program_fills_them("tmpfs", 160)

    @unittest.skipUnless(os.geteuid() == 0, "loop devices need root")
    def test_another_program_takes_the_last_byte_of_ext4(self):
        self.another_program_fills_them("ext4", 256)

    @unittest.skipUnless(os.geteuid() == 0, "loop devices need root")
    def test_another_program_takes_the_last_byte_of_xfs(self):
        self.another_program_fills_them("xfs", 320)

    def test_one_small_disk_is_logged_and_refuses_no_mail(self):
        self.start_on([176, 512, 512], databases=2)
        small, large, _ = self.cluster.nodes
        self.assertTrue(self.cluster.active_on(small))
        lmtp = large.lmtp()
        for number in range(120):
            for user in self.cluster.one_user_per_database().values():
                lmtp.deliver(user, mail.message(number, 500_000))
        self.assert_alarm(small)
        self.assertFalse(self.cluster.active_on(small))
        wait_until(lambda: re.search("WARN.*cannot write.*the disk is full", small.logged()), "the cause", 10)
        self.assertEqual(metric(large, "disk_nearly_full"), 0)

    def test_an_empty_mailbox_takes_mail_for_more_than_a_lap_of_the_ring(self):
        """Disks that are too small for that say so at once, and take no mail until they are enlarged."""
        ring_mib = LOG_BYTES // MIB
        small_disks.mount(self, self.new_cluster(databases=1, users=0), [ring_mib * 3 // 4] * 3)
        self.cluster.start()
        self.cluster.wait_healthy()
        for node in self.cluster.nodes:
            wait_until(lambda: "too small for its log rings" in node.logged(), "the reason")
            self.assert_alarm(node)
        add_user = lambda: node.http("POST", "/v1/users", f"Bearer {node.token}", {"address": HOG, "password": PASSWORD})
        self.assertEqual(add_user()[0], 503)
        for node in self.cluster.nodes:
            small_disks.run("mount", "-o", f"remount,size={ring_mib * 3 // 2}m", node.data)
        wait_until(lambda: add_user()[0] < 300, "room")
        session = node.imap(HOG)
        session.ok("SELECT INBOX")
        for _ in range(2 * ring_mib):
            session.ok("APPEND INBOX (\\Deleted)", mail.message("passing", MIB))
            session.ok("EXPUNGE")


class OneAccount(ClusterCase):
    def setUp(self):
        super().setUp()
        self.start(databases=1, users=2).wait_healthy()
        self.node = self.cluster.node(self.cluster.databases()[0]["active"])

    def set_quota(self, quota):
        self.node.admin("PUT", f"/v1/users/{HOG}/quota", {"quota_bytes": quota})

    def assert_pages_below(self, limit):
        self.cluster.checkpoint()
        self.assertLess((self.node.data / "db0/pages").stat().st_size, limit)

    def open_batch(self, node, messages, size):
        session = node.imap(HOG)
        session.socket.sendall(b"a APPEND INBOX")
        for _ in range(messages):
            session.socket.sendall(literal(random.randbytes(size)))
        return session

    def test_batches_that_are_left_open(self):
        self.set_quota(2 * MIB)
        sessions = in_parallel(lambda _: self.open_batch(self.node, 12, 2_000_000), range(2))
        sessions += [self.open_batch(self.node, 1, 2_000_000) for _ in range(40)]
        time.sleep(2)
        self.assert_pages_below(24 * MIB)
        self.assertEqual(delivery_code(self.node, BYSTANDER, 2_000_000), 250)
        # It would fit the quota, so it must not bounce.
        self.assertIn(delivery_code(self.node, HOG, 1_900_000), (250, 451))
        for session in sessions:
            session.close()
        self.set_quota(4 * MIB)
        wait_until(lambda: delivery_code(self.node, HOG, 2_000_000) == 250, "the uploads to go", 5)
        # Refused near its start, and longer than what is skipped of other commands.
        session = self.open_batch(self.node, 80, 2_000_000)
        session.socket.sendall(b"\r\n")
        self.assertIn(b"a NO [OVERQUOTA]", session.line())

    def test_uploads_of_a_dead_node_go_and_those_of_a_slow_client_stay(self):
        self.set_quota(10 * MIB)
        doomed, other = self.cluster.others(self.node)
        slow = self.open_batch(other, 1, 2_000_000)
        held = [self.open_batch(doomed, 1, 8_000_000) for _ in range(4)]
        time.sleep(2)
        doomed.kill()
        self.assertEqual(delivery_code(self.node, HOG, 6_000_000), 451)
        # Nothing is written meanwhile that would set off the tidying.
        time.sleep(33)
        self.assertEqual(delivery_code(self.node, HOG, 6_000_000), 250)
        slow.socket.sendall(literal(b"Subject: last\r\n\r\n") + b"\r\n")
        self.assertIn(b"a OK", slow.line())
        for session in held:
            session.close()

    def test_copies_of_a_tiny_message_with_many_keywords(self):
        self.set_quota(MIB)
        session = self.node.imap(HOG)
        session.ok(f"APPEND INBOX ({KEYWORDS})", b"x")
        session.ok("SELECT INBOX")
        replies = [session.run("COPY 1:* INBOX") for _ in range(13)]
        self.assert_pages_below(8 * MIB)
        replies[-1].code("LIMIT")
        count = session.status("INBOX", "MESSAGES")["MESSAGES"]
        self.assertEqual(self.node.admin("GET", f"/v1/users/{HOG}")["bytes"], count)
        while session.run("COPY 1 INBOX").status == "OK":
            pass
        session.ok("APPEND INBOX", b"x")
        tiny = literal(b"x") * 200
        for _ in range(200):
            session.run("APPEND INBOX", b"x")
        session.run(b"APPEND INBOX" + tiny).code("LIMIT")
        self.assertEqual(delivery_code(self.node, HOG, 1000), 452)
        delete_all(self.node, HOG)
        self.assertEqual(delivery_code(self.node, HOG, 1000), 250)

    def test_a_batch_within_the_quota_is_taken_although_its_spool_is_larger(self):
        self.set_quota(1_000_000)
        message = (
            b"From: Ada <ada@client.test>\r\nTo: Bob <bob@example.test>\r\nSubject: A short note\r\n"
            b"Date: Tue, 02 Jan 2024 10:00:00 +0000\r\nMessage-ID: <0123456789abcdef@client.test>\r\n"
            b"Content-Type: text/plain; charset=utf-8\r\n\r\nSee you at the station at ten.\r\n"
        )
        count = 1_000_000 // len(message)
        session = self.node.imap(HOG)
        session.run(b"APPEND INBOX" + literal(message) * (count + 1)).code("OVERQUOTA")
        session.ok(b"APPEND INBOX" + literal(message) * count)
        self.assertEqual(session.status("INBOX", "SIZE"), {"SIZE": count * len(message)})

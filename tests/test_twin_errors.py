"""A twin outlasts errors of the disk, and comes back after its own."""

import os
import time
from collections.abc import Callable

from harness import mail
from harness.case import ClusterCase
from harness.cluster import Node, address, await_logged
from harness.fuse import Disks
from harness.system import in_parallel, wait_until

USER = address(0)
MESSAGE = mail.message("the last", 60_000)
LINES = MESSAGE.split(b"\r\n")[100:103]
# A node tries each read this often.
READ_ATTEMPTS = 3


class TwinErrors(ClusterCase):
    def setUp(self) -> None:
        super().setUp()
        self.disks = Disks(self, self.new_cluster(databases=1, users=1))
        self.cluster.start()
        self.cluster.wait_healthy()
        self.nodes = self.cluster.nodes

    def active(self) -> Node:
        return self.cluster.node(self.cluster.databases()[0]["active"])

    def has_mail(self, node: Node, name: str) -> bool:
        try:
            content = (self.disks[node].backing / "db0" / name).read_bytes()
        except FileNotFoundError:
            return False
        return any(line in content for line in LINES)

    def deliver(self) -> None:
        self.cluster.living().lmtp().deliver(USER, MESSAGE)
        wait_until(lambda: all(self.has_mail(it, "log") for it in self.nodes), "the mail in each log")

    def restart_after(self, harm: Callable[[Node], None]) -> None:
        for step in (Node.pause, Node.kill, Node.empty_stand_in, harm, Node.start):
            in_parallel(step, self.nodes)

    def assert_mail_is_kept(self) -> None:
        self.cluster.wait_healthy()
        bodies = self.cluster.living().imap(USER).bodies().values()
        self.assertEqual(list(map(mail.without_trace, bodies)), [MESSAGE])

    def overwrite_logs(self, failing: str, **options: int) -> None:
        older = {node.id: (node.data / "db0/log").read_bytes() for node in self.nodes}
        self.deliver()
        self.holder = self.active()
        self.assertTrue(self.has_mail(self.holder, "twin"))

        def harm(node: Node) -> None:
            (node.data / "db0/log").write_bytes(older[node.id] + b"x" * 200_000)
            self.disks[node].lie("read_error", f"db0/{failing}", **options)

        self.restart_after(harm)

    def test_one_passive_writes_its_twin_only_while_the_other_is_out(self) -> None:
        # A passive hears with the next records that the other has caught up.
        for number in range(2):
            self.cluster.living().lmtp().deliver(USER, mail.message(number, 1000))
        self.deliver()
        passive, other = sorted(self.cluster.others(self.active()), key=lambda it: self.has_mail(it, "twin"))
        self.assertEqual([self.has_mail(it, "twin") for it in (self.active(), passive, other)], [True, False, True])
        other.kill()

        def reaches_its_twin() -> bool:
            passive.lmtp().deliver(USER, MESSAGE)
            return self.has_mail(passive, "twin")

        wait_until(reaches_its_twin, "the mail in the passive's twin")

    def test_an_overwritten_log_is_mended_though_one_read_of_it_fails(self) -> None:
        self.overwrite_logs("log", limit=1)
        self.assert_mail_is_kept()

    def test_and_though_the_twin_cannot_be_read_at_first(self) -> None:
        self.overwrite_logs("twin", limit=READ_ATTEMPTS)
        self.assert_mail_is_kept()

    def test_twins_outlast_a_start_at_which_the_disks_drop_what_mends_the_logs(self) -> None:
        self.start_once_with_a_lie("drop", "db0/log")

    def test_and_one_at_which_they_garble_what_is_read_from_the_twins(self) -> None:
        self.start_once_with_a_lie("flip_read", "db0/twin")

    def start_once_with_a_lie(self, fault: str, files: str) -> None:
        older = {node.id: (node.data / "db0/log").read_bytes() for node in self.nodes}
        self.deliver()
        holder = self.active()

        def harm(node: Node) -> None:
            (node.data / "db0/log").write_bytes(older[node.id] + b"x" * 200_000)
            self.disks[node].lie(fault, files)

        self.restart_after(harm)
        self.disks[holder].await_count(fault)
        wait_until(lambda: self.cluster.databases()[0]["state"] != "activating", self.cluster.summary)
        # Nothing must happen now, so there is no condition to wait for. A node looks at its twins four times a second.
        time.sleep(2)
        self.restart_after(lambda node: self.disks[node].heal())
        self.assert_mail_is_kept()

    def test_a_log_and_a_twin_that_have_lost_different_writes_make_up_for_each_other(self) -> None:
        messages = [mail.message(number, 60_000) for number in range(3)]
        for message in messages:
            self.cluster.living().lmtp().deliver(USER, message)

        def harm(node: Node) -> None:
            for name, message in zip(("log", "twin", "log"), messages, strict=True):
                line = message.split(b"\r\n")[100]
                with open(node.data / "db0" / name, "r+b") as file:
                    # A passive may lack the last message, or have none in its twin.
                    if (offset := file.read().find(line)) >= 0:
                        file.seek(offset)
                        file.write(bytes(len(line)))

        self.restart_after(harm)
        self.cluster.wait_healthy()
        bodies = self.cluster.living().imap(USER).bodies().values()
        self.assertEqual(list(map(mail.without_trace, bodies)), messages)
        await_logged(self.nodes, "twin has supplied 2 records")

    def test_twins_that_stay_unreadable_are_kept_and_waited_for(self) -> None:
        self.overwrite_logs("twin")
        wait_until(lambda: all(it.copies()[0]["state"] != "down" for it in self.nodes), "the copies", 120, pause=0.2)
        wait_until(lambda: "read errors" in str(self.cluster.databases()[0]), self.cluster.summary, 60, pause=0.2)
        self.assertEqual(self.cluster.databases()[0]["state"], "waiting")
        self.assertTrue(self.has_mail(self.holder, "twin"))
        for disk in self.disks:
            disk.heal()
        self.assert_mail_is_kept()

    def test_one_such_twin_is_replaced_once_the_other_copies_confirm_its_log(self) -> None:
        self.deliver()
        node = self.nodes[0]
        node.kill()
        self.disks[node].lie("read_error", "db0/twin")
        node.start()
        wait_until(lambda: "twin is made anew" in node.logged(), "the twin to go", 120, pause=0.2)
        self.assert_mail_is_kept()
        self.assert_copies_identical()

    def test_errors_in_a_page_file_cast_no_doubt_on_a_twin_that_is_behind(self) -> None:
        node = self.nodes[0]
        self.cluster.checkpoint()
        older = (node.data / "db0/twin").read_bytes()
        self.deliver()

        def harm(it: Node) -> None:
            if it is node:
                (node.data / "db0/twin").write_bytes(older)
                self.disks[node].lie("read_error", "db0/pages")

        self.restart_after(harm)
        wait_until(lambda: self.nodes[1].status()["databases"][0]["state"] == "online", self.cluster.summary, pause=0.2)
        self.disks[node].await_count("read_error")
        self.disks[node].heal()
        self.assert_mail_is_kept()

    def test_twins_that_failed_or_were_deleted_return_to_an_idle_database(self) -> None:
        """The mail that they had is then in the pages."""
        failing = self.active()
        self.disks[failing].lie("write_error", "db0/twin", limit=1)
        self.deliver()
        self.disks[failing].await_count("write_error")
        for node in self.cluster.others(failing):
            (node.data / "db0/twin").unlink()
        self.await_new_twins_and_cut_logs()

    def test_so_does_the_actives(self) -> None:
        self.deliver()
        for node in self.nodes:
            (node.data / "db0/twin").unlink()
        self.await_new_twins_and_cut_logs()

    def await_new_twins_and_cut_logs(self) -> None:
        def has_new_twin(node: Node) -> bool:
            return "twin is made anew" in node.logged() and (node.data / "db0/twin").exists()

        wait_until(lambda: all(map(has_new_twin, self.nodes)), "new twins", 60, pause=0.2)
        later = mail.message("for the new twin", 60_000)

        def reaches_the_new_twin() -> bool:
            self.active().lmtp().deliver(USER, later)
            sent.append(later)
            return later.split(b"\r\n")[100] in (self.disks[self.active()].backing / "db0/twin").read_bytes()

        sent = [MESSAGE]
        wait_until(reaches_the_new_twin, "mail in the new twin")
        self.restart_after(lambda node: os.truncate(node.data / "db0/log", 0))
        self.cluster.wait_healthy()
        bodies = self.cluster.living().imap(USER).bodies().values()
        self.assertEqual(list(map(mail.without_trace, bodies)), sent)

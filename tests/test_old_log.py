"""Deleted mail leaves the log of a database that gets no more mail."""

import time
from collections.abc import Callable

from harness import mail
from harness.case import ClusterCase
from harness.clock import HOUR, SECOND, Clock
from harness.cluster import Node, address
from harness.system import in_parallel, wait_until


class IdleDatabase(ClusterCase):
    def restart_all(self) -> None:
        for node in self.cluster.nodes:
            node.kill()
        in_parallel(Node.start, self.cluster.nodes)
        self.cluster.wait_healthy()

    def test_a_deleted_accounts_mail_leaves_every_file_within_hours(self) -> None:
        self.delete_and_wait(HOUR, lambda: None)

    def test_so_it_does_if_the_nodes_restart_twice_an_hour(self) -> None:
        self.delete_and_wait(HOUR // 2, self.restart_all)

    def test_and_if_they_run_for_only_seconds_an_hour(self) -> None:
        def stay_down_for_an_hour() -> None:
            for node in self.cluster.nodes:
                node.kill()
            self.clock.jump_wall(self.clock.offsets.wall / SECOND + HOUR + 60)
            in_parallel(Node.start, self.cluster.nodes)
            self.cluster.wait_healthy()

        self.delete_and_wait(0, stay_down_for_an_hour, has_checkpoint=True)

    def delete_and_wait(
        self, step_seconds: int, before_each_step: Callable[[], None], has_checkpoint: bool = False
    ) -> None:
        self.start(databases=1, users=2).wait_healthy()
        clock = self.clock = Clock(self.folder)
        for node in self.cluster.nodes:
            node.entry["command"][:0] = clock.prefix
        self.restart_all()
        deleted, kept = mail.message("deleted", 60_000), mail.message("kept", 60_000)
        lmtp = self.cluster.living().lmtp()
        lmtp.deliver(address(0), deleted)
        lmtp.deliver(address(1), kept)
        lines = deleted.split(b"\r\n")[20:40]

        def holders() -> set[str]:
            files = [node.data / "db0" / name for node in self.cluster.nodes for name in ("pages", "log", "twin")]
            return {file.name for file in files if any(line in file.read_bytes() for line in lines)}

        self.assertLessEqual({"log", "twin"}, holders())
        if has_checkpoint:
            # The age is saved with a checkpoint, from the first patrol on.
            time.sleep(1)
            self.cluster.checkpoint()
        self.cluster.command("user delete", address(0)).check_returncode()

        def is_gone_a_step_later() -> bool:
            if not holders():
                return True
            before_each_step()
            # A copy counts its time from its first patrol on, so it may miss the first jump.
            for _ in range(3):
                time.sleep(0.5)
                clock.jump_monotonic(step_seconds / 3)
            return False

        wait_until(is_gone_a_step_later, lambda: f"the mail to leave {holders()}", 180, pause=3)
        self.restart_all()
        bodies = self.cluster.living().imap(address(1)).bodies().values()
        self.assertEqual([mail.without_trace(it) for it in bodies], [kept])
        self.assert_copies_identical()
        self.assertEqual([node.count("log_holes_found") for node in self.cluster.nodes], [0] * 3)

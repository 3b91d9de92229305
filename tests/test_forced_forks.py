"""A forcing keeps a former active's uncommitted tail, so its log parts from the lost one at a failover."""

import contextlib
import time
from collections.abc import Callable

from harness import forcing, mail
from harness.archive import moment
from harness.cluster import Node
from harness.lmtp import stuffed
from harness.network_cluster import NetworkCluster
from harness.system import in_parallel, wait_until
from test_orders_in_other_logs import ANN
from test_restored_lockouts import LockoutCase

# Longer than all that the other two nodes log afterwards.
TAIL_BYTES = 100_000


class ForcedForks(LockoutCase):
    def start(self, **options: int) -> None:
        self.cluster = NetworkCluster(self.folder, cache_mib=8, **options)
        self.addCleanup(self.cluster.destroy)
        self.archive.path.mkdir()
        for node in self.cluster.nodes:
            with open(node.entry["config"], "a") as config:
                config.write(f'[archive]\nurl = "{self.archive.url}"\nkey_file = "{self.key}"\n')
        self.cluster.start()
        self.order("archive begin")

    def leave_a_tail(self) -> tuple[Node, list[Node]]:
        """Kills the active while it alone has a delivery in its log. Returns it and the others."""
        for attempt in range(10):
            self.cluster.wait_healthy()
            active = self.cluster.node(self.cluster.databases()[0]["active"])
            others, subject = self.cluster.others(active), f"unanswered-{attempt}"
            session = self.enterContext(contextlib.closing(active.lmtp()))
            session.begin(ANN)
            cut = self.cluster.network.partition([active], others)
            session.send(stuffed(mail.message(subject, TAIL_BYTES)))
            # A slow active may give up on its passives before it has logged the message.
            time.sleep(0.5)
            active.kill()
            cut.heal()
            if subject.encode() in (active.data / "db0/log").read_bytes():
                return active, others
            active.start()
        raise AssertionError("the active never logged a message alone")

    def fork_and_force(self, work: Callable[[], object]) -> Node:
        """Two nodes do `work` and are lost. The third is forced on. Returns one of the two, still down."""
        self.flush()
        former, (witness, emptied) = self.leave_a_tail()
        wait_until(lambda: self.login_result(ANN) == "OK", "a failover")
        work()
        witness.kill()
        emptied.kill()
        emptied.replace_disk()
        in_parallel(lambda node: node.start(), [former, emptied])
        forcing.force(self.cluster, 0)
        return witness

    def subjects(self) -> list[str]:
        with contextlib.closing(self.cluster.living().imap(ANN)) as session:
            bodies = session.bodies().values()
        return [body.split(b"Subject: ")[1].split()[0].decode() for body in bodies]

    def return_to_be_set_aside(self, witness: Node) -> None:
        self.confirm()
        witness.start()
        wait_until(lambda: list(witness.data.glob("set-aside/*-diverged")), "it to be set aside")
        self.cluster.wait_healthy()

    def test_put_back_does_not_take_saved_mail_for_deleted(self) -> None:
        self.return_to_be_set_aside(self.fork_and_force(lambda: self.deliver([ANN], 2)))
        self.assertEqual(self.cluster.command("database put-back", 0).returncode, 1)
        self.order("database put-back", 0, "--with-undecided", "--accept-differences")
        self.assertEqual(self.subjects()[-2:], ["mail-1", "mail-2"])

    def test_put_back_still_names_the_expunges_and_deleted_folders_that_it_does_not_repeat(self) -> None:
        def do(*commands: str) -> None:
            with contextlib.closing(self.cluster.living().imap(ANN)) as session:
                for command in commands:
                    session.ok(command)

        def work() -> None:
            do("DELETE Private", "SELECT INBOX", r"STORE 1:2 +FLAGS (\Deleted)", "EXPUNGE")
            # With their size, it could pass for one of them that was moved.
            self.deliver([ANN], size=9000)

        self.deliver([ANN], 2)
        do("CREATE Private")
        self.return_to_be_set_aside(self.fork_and_force(work))
        done = self.cluster.command("database put-back", 0, "--with-undecided")
        self.assertEqual(done.returncode, 1)
        self.assertRegex(done.stdout, r'\d+ expunged from "INBOX"')
        self.assertIn('it has no folder "Private"', done.stdout)

    def test_a_restore_finds_a_new_password_that_the_forcing_gave_up(self) -> None:
        self.fork_and_force(lambda: (self.change_password(ANN), self.flush()))
        wait_until(lambda: self.cluster.command("archive flush").returncode == 0, "the archive", pause=1)
        self.cluster.stop()
        self.cluster = self.restore("new")
        self.assertEqual(self.login_result(ANN), "UNAVAILABLE")
        self.assertIn(f"{ANN} is now suspended", self.confirm())

    def test_a_moment_that_the_archive_has_marked_as_whole_can_be_restored(self) -> None:
        def work() -> None:
            self.deliver([ANN], 2)
            self.before_the_loss = moment()
            self.flush()
            # A restore of that moment waits for the archive's mark.
            done = self.try_restore("marked", "--archive-key", self.key, "--at", self.before_the_loss)
            self.assertEqual(done.returncode, 0, done.stderr)

        self.fork_and_force(work)
        self.confirm()
        wait_until(lambda: self.cluster.command("archive flush").returncode == 0, "the archive", pause=1)
        self.order("user restore", ANN, "--at", self.before_the_loss)
        self.assertEqual(self.subjects()[-2:], ["mail-1", "mail-2"])

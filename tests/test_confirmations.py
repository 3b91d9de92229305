"""Both disks forget a confirmed message. Only the node that passed the 250 on still knows of it."""

import time

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.system import in_parallel, wait_until
from test_moves import Moves

USER = address(0)


class FrontWithoutACopy(Moves, ClusterCase):
    uses_etcd = True

    def restart_copies(self, copies):
        for node in copies:
            node.pause()
        for node in copies:
            node.kill()
            node.forget_saved_commits()
        # As if the notes had come too late.
        for key in self.etcd.contents():
            if "/commits/" in key:
                self.etcd.ask("del", key)
        in_parallel(lambda node: node.start(), copies)

    def disable_stand_in(self, node):
        """It finds its files empty, and cannot write them. Otherwise it could keep the mail for a late passive."""
        (node.data / "stand-in").mkdir(exist_ok=True)
        for name in ("db0-a", "db0-b"):
            (node.data / "stand-in" / name).unlink(missing_ok=True)
            (node.data / "stand-in" / name).symlink_to("absent/file")

    def test_the_database_waits_until_it_is_forced_and_then_for_that_mail_no_more(self):
        self.start(nodes=4, databases=1, users=1, cache_mib=4, faulty_disks=True).wait_healthy()
        copies, (front,) = [self.active(), *self.passives()], self.strangers()
        self.disable_stand_in(front)
        front.lmtp().deliver(USER, mail.message("kept"))
        self.restart_copies(copies)
        self.cluster.wait_healthy()

        for node in copies:
            node.fault("start-cache-fault")
        front.lmtp().deliver(USER, mail.message("forgotten", 60_000))
        self.restart_copies(copies)

        def database():
            return self.cluster.databases()[0]

        wait_until(lambda: "lost committed log" in str(database().get("reason")), self.cluster.summary)
        time.sleep(4)
        self.assertEqual(database()["state"], "waiting")

        forced = self.cluster.command("database force-activate", 0, "--accept-data-loss")
        self.assertEqual(forced.returncode, 0, forced.stderr)
        self.assertIn("of committed log is lost", forced.stdout)
        self.restart_copies(copies)
        self.cluster.wait_healthy()
        self.assertEqual(self.cluster.command("database confirm-accounts", 0).returncode, 0)
        self.assertEqual(len(front.imap(USER).bodies()), 1)

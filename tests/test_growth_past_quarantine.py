"""A mailbox in quarantine holds up no other account's move."""

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.fleet import Fleet
from harness.lying import lose_page
from harness.syncing.shuffler import multiappend
from harness.system import wait_until

# By their hashes, these users' slots are among those that move.
HARMED, *OTHERS = map(address, (0, 2, 4, 5, 6, 7, 10, 11))


class Growth(Fleet, ClusterCase):
    def test_only_its_slot_stays_and_that_follows_once_the_page_is_back(self):
        cluster = self.start(databases=1, users=12, faulty_disks=True)
        cluster.wait_healthy()
        session = cluster.living().imap(HARMED)
        session.ok(multiappend("INBOX", [mail.message(number, 300) for number in range(400)]))
        session.ok("SUBSCRIBE needle")
        lose_page(cluster, lambda pages: max(number for number, image in pages.items() if b"needle" in image))
        self.assertEqual(session.run('LSUB "" *').status, "NO")
        wait_until(lambda: cluster.quarantine()["mailboxes"], "the quarantine", 60, pause=0.2)

        self.assertIn(f"All but 1 slot have moved: the mailbox {HARMED}", self.succeed("database grow", "--to", 2))
        self.assertEqual([cluster.database_of(it) for it in (HARMED, *OTHERS)], [0] + [1] * len(OTHERS))

        for node in cluster.nodes:
            node.set_repair(log_rebuilds=True)
        wait_until(lambda: not cluster.quarantine()["mailboxes"], "the repair", 60, pause=0.2)
        self.assertIn("each with its share", self.succeed("database grow", "--to", 2))
        self.assertEqual(cluster.database_of(HARMED), 1)
        self.assertEqual(len(session.bodies()), 400)

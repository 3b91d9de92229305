"""Mirrors (harness/syncing) keep up with changes far larger than the load makes."""

import random

from harness import mail
from harness.case import ClusterCase
from harness.load import Load
from harness.syncing.mirror import STYLES, Mirror
from harness.syncing.records import Confusion
from harness.system import in_parallel

DOUBLINGS = 12


class LargeChanges(ClusterCase):
    def test_mirrors_end_equal_after_thousands_of_changes_seen_or_missed(self):
        nodes = self.start(databases=1, users=1).nodes
        load, dice = Load(self.cluster), random.Random(1)
        [user] = load.users.values()
        writer = nodes[0].imap(user)
        writer.ok("APPEND INBOX", mail.message("mail-0"))
        for command in ("CREATE Away", "SELECT INBOX", *["COPY 1:* INBOX"] * DOUBLINGS):
            writer.ok(command)
        present = [Mirror(load, user, nodes[n % 3], style) for n, style in enumerate(STYLES)]
        absent = Mirror(load, user, nodes[1], "polling qresync")

        def scattered(count):
            uids = writer.ok("UID SEARCH ALL").parsed("SEARCH")[0][1:]
            return dice.sample(uids, count)

        def agree(*mirrors):
            in_parallel(lambda mirror: mirror.agree(random.Random(mirror.style)), mirrors)
            self.assertEqual([e.detail[:2000] for e in load.history if isinstance(e, Confusion)], [])

        agree(absent, *present)
        absent.close()
        writer.ok(rf"UID STORE {','.join(scattered(1500))} +FLAGS.SILENT (\Seen)")
        writer.ok(f"UID MOVE {','.join(scattered(1200))} Away")
        writer.ok(f"UID MOVE {','.join(scattered(600))} INBOX")
        agree(*present)
        # One at a time: more expunges than a server may care to remember.
        for uid in scattered(1500):
            writer.ok(f"UID MOVE {uid} Away")
        writer.ok(r"STORE 1:500 FLAGS.SILENT ($Late)")
        agree(absent, *present)
        absent.close()
        writer.ok("RENAME INBOX Old")
        nodes[2].lmtp().deliver(user, mail.message("mail-1"))
        agree(absent, *present)
        self.assertEqual([mirror.view.slots[0].subject for mirror in present], ["mail-1"] * len(STYLES))

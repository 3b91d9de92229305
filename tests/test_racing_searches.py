"""A search judges each message by one state that it had, while another session changes the folder."""

from concurrent.futures import ThreadPoolExecutor

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address

# With over 512 messages, the active is asked about each flag by itself.
DOUBLINGS = 10
MESSAGES = 2**DOUBLINGS
CHANGES = 150


class RacingSearches(ClusterCase):
    def counts_beside(self, changes, criteria):
        """How many messages each search found. All are flagged at first."""
        self.start(databases=1).wait_healthy()
        writer, reader = (node.imap(address(0)) for node in self.cluster.nodes[:2])
        self.addCleanup(writer.close)
        self.addCleanup(reader.close)
        writer.ok(r"APPEND INBOX (\Flagged)", mail.message("one"))
        for command in ["CREATE Away", "SELECT INBOX", *["COPY 1:* INBOX", "NOOP"] * DOUBLINGS]:
            writer.ok(command)
        reader.ok("SELECT INBOX")
        counts = set()
        with ThreadPoolExecutor() as pool:
            changing = pool.submit(lambda: list(map(writer.ok, changes)))
            while not (counts and changing.done()):
                [found] = reader.ok(f"UID SEARCH {criteria}").parsed("SEARCH")
                counts.add(len(found) - 1)
            changing.result()
        return counts

    def test_a_message_that_swaps_two_flags_always_has_one(self):
        swaps = [r"STORE 1:* FLAGS.SILENT (\Answered)", r"STORE 1:* FLAGS.SILENT (\Flagged)"] * CHANGES
        self.assertEqual(self.counts_beside(swaps, "UNFLAGGED UNDRAFT UNKEYWORD a UNANSWERED"), {0})

    def test_a_message_that_leaves_has_not_lost_its_flag(self):
        moves = [f"UID MOVE {uid} Away" for uid in range(1, 2 * CHANGES)]
        self.assertEqual(self.counts_beside(moves, "UNDRAFT UNKEYWORD a UNFLAGGED"), {0})

"""A change to many messages that each have pages of keywords."""

from harness.case import ClusterCase
from harness.cluster import address
from harness.system import wait_until

KEYWORDS = " ".join(f"k{number}".ljust(120, "x") for number in range(200))
MESSAGES = 1280


class PartlyCached(ClusterCase):
    def test_a_store_ends_though_only_its_first_messages_must_come_from_the_disk(self):
        cluster = self.start(databases=1, users=1)
        session = cluster.living().imap(address(0))
        for _ in range(MESSAGES >> 8):
            session.ok("APPEND INBOX", b"Subject: short\r\n\r\nHello\r\n")
        for command in ["SELECT INBOX", *["COPY 1:* INBOX"] * 8, f"STORE 1:* FLAGS.SILENT ({KEYWORDS})"]:
            session.ok(command)
        cluster.wait_healthy()
        cluster.checkpoint()
        for node in cluster.nodes:
            node.kill()
        for node in cluster.nodes:
            node.start()
        cluster.wait_healthy()

        session = cluster.living().imap(address(0))
        for command in ("SELECT INBOX", "FETCH 4:* FLAGS", f"STORE 1:* FLAGS.SILENT (last {KEYWORDS})"):
            wait_until(lambda command=command: session.run(command).status == "OK", command)
        [found] = session.ok("SEARCH KEYWORD last").lines("SEARCH")
        self.assertEqual(len(found.split()) - 2, MESSAGES)
        self.assertEqual([node.id for node in cluster.nodes if "too large" in node.logged()], [])

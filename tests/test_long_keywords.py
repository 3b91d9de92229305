"""A change to many messages that each have pages of keywords."""

from concurrent.futures import ThreadPoolExecutor, wait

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


class Crowd(ClusterCase):
    def test_stores_that_went_to_a_stalled_active_keep_their_sessions(self):
        cluster = self.start(databases=1, users=2)
        [stalled] = [node for node in cluster.nodes if cluster.active_on(node)]
        node = cluster.others(stalled)[0]
        neighbour, sessions = node.imap(address(1)), [node.imap(address(0)) for _ in range(60)]
        sessions[0].ok("APPEND INBOX", b"Subject: short\r\n\r\nHello\r\n")
        for command in ["SELECT INBOX", *["COPY 1:* INBOX"] * 8]:
            sessions[0].ok(command)
        for session in sessions:
            session.ok("SELECT INBOX")

        def store(number):
            return sessions[number].run(f"STORE 1:* FLAGS.SILENT (by{number} {KEYWORDS})").status

        stalled.pause()
        with ThreadPoolExecutor(len(sessions)) as pool:
            stores = [pool.submit(store, number) for number in range(len(sessions))]
            # An account is held to its share only beside a modest one.
            while wait(stores, timeout=0.1).not_done:
                neighbour.run("STATUS INBOX (MESSAGES)")
        stalled.resume()
        made = [f"by{number}" for number, it in enumerate(stores) if it.result() == "OK"]
        reader = node.imap(address(0))
        reader.ok("SELECT INBOX")
        found = [reader.ok(f"SEARCH KEYWORD {keyword}").lines("SEARCH")[0] for keyword in made]
        self.assertEqual([len(line.split()) - 2 for line in found if len(line.split()) > 2], [256])

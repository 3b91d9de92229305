"""CONDSTORE, QRESYNC, \\Recent and IMAP4rev2, through different nodes and across a failover."""

import random
import threading

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.imap import numbers_in
from harness.system import in_parallel

USER = address(0)


class Cache:
    """A client's copy of INBOX's flags, kept by the rules of RFC 7162 and nothing else."""

    def __init__(self):
        self.flags, self.modseq, self.validity = {}, 1, 1

    def connect(self, node):
        self.imap = node.imap(USER)
        self.imap.ok("ENABLE QRESYNC")
        self.validity = self.imap.status("INBOX")["UIDVALIDITY"]
        self.run(f"SELECT INBOX (QRESYNC ({self.validity} {self.modseq}))")

    def run(self, command):
        reply = self.imap.run(command)
        for line in reply.parsed("VANISHED"):
            for uid in numbers_in(line[-1]):
                self.flags.pop(uid, None)
        for items in reply.fetched():
            if "FLAGS" in items:
                self.flags[int(items["UID"])] = set(items["FLAGS"]) - {"\\Recent"}
            if "MODSEQ" in items:
                self.modseq = max(self.modseq, int(items["MODSEQ"][0]))
        if "[HIGHESTMODSEQ" in f"{reply.text}{reply.lines('OK')}":
            self.modseq = int(reply.code("HIGHESTMODSEQ")[0])


class Resync(ClusterCase):
    def setUp(self):
        super().setUp()
        self.start().wait_healthy()
        database = self.cluster.databases()[self.cluster.database_of(USER)]
        self.active = self.cluster.node(database["active"])
        self.others = self.cluster.others(self.active)

    def append(self, count):
        imap = self.others[0].imap(USER)
        for number in range(count):
            imap.ok("APPEND INBOX", mail.message(f"number{number}", 500))

    def selected(self, node):
        imap = node.imap(USER)
        imap.ok("SELECT INBOX")
        return imap

    def test_a_client_that_keeps_dropping_its_connection_misses_no_change_across_a_failover(self):
        self.append(200)
        writer, cache, chance = self.selected(self.others[0]), Cache(), random.Random(1)
        uids = list(range(1, 201))
        chance.shuffle(uids)
        for turn in range(40):
            if turn == 20:
                self.active.kill()
            cache.connect(self.others[turn % 2])
            fetched = writer.ok("UID FETCH 1:* FLAGS").fetched()
            truth = {int(it["UID"]): set(it["FLAGS"]) - {"\\Recent"} for it in fetched}
            self.assertEqual(cache.flags, truth, f"turn {turn}")
            # A later change is told while this expunge has to wait, and then the client is gone.
            writer.ok(rf"UID STORE {uids.pop()} +FLAGS.SILENT (\Deleted)")
            writer.ok("EXPUNGE")
            writer.ok(f"UID STORE {chance.choice(uids)} FLAGS (turn{turn})")
            cache.run(chance.choice(["FETCH 1:* (UID MODSEQ)", "SEARCH ALL", "NOOP"]))
            writer.ok(rf"UID STORE {chance.choice(uids)} +FLAGS (\Seen)")
            cache.imap.close()

    def test_one_conditional_store_wins_each_message_across_a_failover(self):
        self.append(100)
        sessions = [self.selected(node) for node in self.others * 2]
        modseq = sessions[0].status("INBOX", "HIGHESTMODSEQ")["HIGHESTMODSEQ"]
        together = threading.Barrier(len(sessions), timeout=60)

        def contend(number):
            won = []
            for uid in range(1, 101):
                together.wait()
                if (number, uid) == (0, 50):
                    self.active.kill()
                store = f"UID STORE {uid} (UNCHANGEDSINCE {modseq}) +FLAGS.SILENT (by{number})"
                if "[MODIFIED" not in sessions[number].ok(store).text:
                    won.append((uid, [f"by{number}"]))
            return won

        winners = sorted(sum(in_parallel(contend, range(len(sessions))), []))
        fetched = self.selected(self.others[1]).ok("UID FETCH 1:* FLAGS").fetched()
        self.assertEqual(winners, [(int(it["UID"]), it["FLAGS"]) for it in fetched])

    def test_each_message_is_recent_in_one_session_and_stays_claimed_across_a_failover(self):
        sessions = [self.selected(node) for node in self.cluster.nodes * 2]
        for _ in range(30):
            self.append(1)
            in_parallel(lambda imap: imap.ok("NOOP"), sessions)
        found = [imap.ok("UID SEARCH RECENT").parsed("SEARCH")[0][1:] for imap in sessions]
        self.assertEqual(sorted(map(int, sum(found, []))), list(range(1, 31)))
        self.append(2)
        self.active.kill()
        imap = self.others[1].imap(USER)
        self.assertEqual(imap.status("INBOX", "RECENT"), {"RECENT": 2})
        self.assertEqual(imap.ok("SELECT INBOX").parsed("RECENT"), [["2", "RECENT"]])

    def test_imap4rev2_is_chosen_by_each_session_for_itself(self):
        self.append(2)
        new, old = self.others[0].imap(USER), self.others[1].imap(USER)
        self.assertIn("IMAP4rev2", new.ok("CAPABILITY").parsed("CAPABILITY")[0])
        new.ok("ENABLE IMAP4rev2")
        for imap, has, lacks in ((new, "LIST", "RECENT"), (old, "RECENT", "LIST")):
            reply = imap.ok("SELECT INBOX")
            self.assertTrue(reply.lines(has) and not reply.lines(lacks), reply)
        self.assertEqual(new.ok("SEARCH ALL").parsed("ESEARCH")[0][2:], ["ALL", "1:2"])
        self.assertEqual(old.ok("SEARCH RECENT").parsed("SEARCH"), [["SEARCH", "1", "2"]])

"""Mail is put back from an archive, or a set-aside copy, that stands in the middle of a long change."""

import contextlib
import datetime
import time
from concurrent.futures import ThreadPoolExecutor

from harness import mail
from harness.pop3 import Pop3
from harness.syncing.shuffler import multiappend
from test_archive_owner import USER, OwnerCase
from test_put_back import SetAsideCase

MANY = 3000


def fill(session):
    """Enough in the folder Big for its removal to take many commits."""
    messages = [mail.message(f"m{n}", 200) for n in range(MANY)]
    session.ok("CREATE Big")
    session.ok(multiappend("Big", messages))
    session.ok("SELECT Big")
    session.ok(f"STORE 1:* +FLAGS.SILENT ({'w' * 3000})")
    return messages


class FromTheArchive(OwnerCase):
    def test_mail_that_was_saved_along_with_the_first_step_comes_back(self):
        self.begin(faulty_disks=True)
        [active] = [it for it in self.cluster.nodes if self.cluster.active_on(it)]
        passives = self.cluster.others(active)
        session, other = (self.enterContext(contextlib.closing(active.imap(USER))) for _ in range(2))
        fill(session)
        other.ok("SELECT INBOX")
        for it in (session, other):
            it.ok(r"STORE 1:* +FLAGS.SILENT (\Deleted)")
        for node in passives:
            node.fault("slow", delay_ms=800)
            node.pause()
        # Both changes count as saved when the passives wake and read them. Any other order must do too.
        for it, command in ((other, b"last COPY 1 Big\r\n"), (session, b"last CLOSE\r\n")):
            it.socket.sendall(command)
            time.sleep(0.15)
        active.kill()
        for node in passives:
            node.resume()
        began = time.time()
        with contextlib.closing(passives[0].imap(USER)) as reader:
            big = reader.status("Big")
        during = datetime.datetime.fromtimestamp((2 * began + time.time()) / 3, datetime.UTC)
        for node in passives:
            node.fault("clear")
        gone = big["UIDNEXT"] - 1 - big["MESSAGES"]
        self.assertIn(f"back {gone:,} messages", self.succeed("user restore", USER, "--at", during.isoformat()))


class WholeCluster(OwnerCase):
    def times_within_an_expunge(self):
        self.begin(faulty_disks=True)
        with contextlib.closing(self.cluster.living().imap(USER)) as session:
            fill(session)
            session.ok(r"STORE 1:* +FLAGS.SILENT (\Deleted)")
            for node in self.cluster.nodes:
                node.fault("slow", delay_ms=300)
            began = time.time()
            session.ok("CLOSE")
            took = time.time() - began
        for node in self.cluster.nodes:
            node.fault("clear")
        self.flush()
        # Its first commit may wait for the slow disks, so its middle need not lie between two commits.
        times = (began + part * took for part in (0.5, 0.7, 0.3, 0.6, 0.8, 0.4))
        return [datetime.datetime.fromtimestamp(it, datetime.UTC).isoformat() for it in times]

    def count_in(self, cluster):
        with contextlib.closing(cluster.living().imap(USER)) as session:
            return session.status("Big")["MESSAGES"]

    def test_a_restore_names_the_account_whose_long_change_it_finishes(self):
        for number, during in enumerate(self.times_within_an_expunge()):
            said = self.try_restore(f"named-{number}", "--archive-key", self.key, "--at", during).stdout
            if "long change" in said:
                break
        self.assertIn(f"{USER} gets all of a long change", said)
        self.assertEqual(self.count_in(self.restore("after", "--at", during)), 0)

    def test_no_client_has_seen_mail_after_a_time_at_which_a_restore_lacks_it(self):
        self.begin(faulty_disks=True)
        node = self.cluster.living()
        session, watcher, reader = (self.enterContext(contextlib.closing(node.imap(USER))) for _ in range(3))
        session.ok(multiappend("INBOX", [mail.message(f"m{n}", 200) for n in range(MANY - 1)]))
        session.ok("SELECT INBOX")
        session.ok(rf"STORE 1:* +FLAGS.SILENT (\Deleted {'w' * 3000})")
        reader.ok("EXAMINE INBOX")
        pop3 = self.enterContext(contextlib.closing(Pop3(node.entry["pop3"], USER)))
        # The last message is the last to go.
        looks = [
            lambda: watcher.status("INBOX")["MESSAGES"] > 0,
            lambda: any(it.get("BODY[]") for it in reader.run(f"UID FETCH {MANY} BODY.PEEK[]").fetched()),
            lambda: pop3.run(f"RETR {MANY}").startswith("+OK") and pop3.data(),
        ]

        def last_sighting(sees_mail):
            """When the last request that still saw the mail was sent."""
            sightings = [time.time()]
            while sees_mail():
                sightings.append(time.time())
            return sightings[-2]

        for it in self.cluster.nodes:
            it.fault("slow", delay_ms=300)
        with ThreadPoolExecutor(len(looks)) as pool:
            sightings = pool.map(last_sighting, looks)
            time.sleep(1)
            session.ok("CLOSE")
            seen_at, confirmed_at = max(sightings), time.time()
        for it in self.cluster.nodes:
            it.fault("clear")
        self.flush()
        for name, at, count in (("seen", seen_at, MANY), ("amid", (seen_at + confirmed_at) / 2, 0)):
            at = datetime.datetime.fromtimestamp(at, datetime.UTC).isoformat()
            with contextlib.closing(self.restore(name, "--at", at).living().imap(USER)) as restored:
                self.assertEqual(restored.status("INBOX")["MESSAGES"], count, name)
        self.assertGreater(confirmed_at - seen_at, 1, "the change was no long one")


class FromACopy(SetAsideCase):
    def test_each_message_of_a_half_done_move_comes_back_once(self):
        self.start(databases=1, users=1, faulty_disks=True).wait_healthy()
        session = self.enterContext(contextlib.closing(self.active().imap(USER)))
        saved = {}

        def work():
            saved["Other"] = fill(session)
            session.ok("CREATE Other")
            for node in self.cluster.nodes:
                node.fault("slow", delay_ms=800)
            session.socket.sendall(b"last MOVE 1:* Other\r\n")
            saved["INBOX"] = [self.deliver(USER, name) for name in ("first", "second")]

        self.lose_and_force(work, lets_it_settle=False)
        with contextlib.suppress(ConnectionResetError):
            self.assertNotIn(b"last OK", session.input.read()[-100:])
        for node in self.cluster.nodes:
            node.fault("clear")
        said = self.succeed("database put-back", 0, "--accept-differences")
        self.assertIn('DIFFERENT in the copy: it has the folder "Big"\nPut back 3,002 messages', said)
        reader = self.enterContext(contextlib.closing(self.active().imap(USER)))
        for folder, messages in saved.items():
            found = reader.bodies(folder).values()
            self.assertCountEqual(map(mail.without_trace, found) if folder == "INBOX" else found, messages)

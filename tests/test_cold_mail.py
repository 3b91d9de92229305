"""Large, old mail lies in two object stores that lie and fail, and reads as it did before."""

import base64
import contextlib
import os
import random
import shutil
import threading
from typing import Any

from harness import mail
from harness.archive import S3
from harness.cluster import address, candor
from harness.cold import NEVER_SECONDS, ColdCase, empty, objects_of
from harness.imap import ImapError
from harness.lmtp import LmtpError
from harness.pop3 import Pop3
from harness.system import wait_until

ANN = address(0)
SIZES = [60_000, 101_000, 101_000, 700_000, 3_300_000]


def with_attachment(name: str, size: int) -> tuple[bytes, bytes]:
    """The message, and its attachment. A word that only it has comes after that."""
    attachment = random.Random(name).randbytes(size)
    parts = [
        "Content-Type: text/plain\r\n\r\n" + "Dear all,\r\n" * 50,
        "Content-Type: application/pdf\r\nContent-Transfer-Encoding: base64\r\n\r\n"
        + base64.encodebytes(attachment).decode().replace("\n", "\r\n"),
        f"Content-Type: text/plain\r\n\r\nThe word is {name}word.\r\n",
    ]
    head = f"Subject: {name}\r\nMIME-Version: 1.0\r\nContent-Type: multipart/mixed; boundary=part\r\n\r\n"
    return (head + "".join(f"--part\r\n{it}" for it in parts) + "--part--\r\n").encode(), attachment


class MailCase(ColdCase):
    def start_with_cold_mail(self, **options: Any) -> Any:
        self.start(users=2, **options).wait_healthy()
        self.await_first_checks()
        for size in [3000, *SIZES]:
            self.deliver([ANN], size=size)
        saved = self.all_mail()
        self.cool(len(SIZES))
        return saved

    def selected(self) -> Any:
        session = self.cluster.living().imap(ANN)
        session.ok("SELECT INBOX")
        return session


class Reading(MailCase):
    def test_every_command_answers_as_it_did_before(self) -> None:
        self.start(databases=1, users=1, cold_settle=NEVER_SECONDS).wait_healthy()
        sent = [with_attachment(f"n{size}", size) for size in (100, 80_000, 900_000, 2_500_000)]
        for message, _ in sent:
            self.cluster.living().lmtp().deliver(ANN, message)
        fetches = ["(FLAGS MODSEQ EMAILID RFC822.SIZE ENVELOPE BODYSTRUCTURE PREVIEW)", "BINARY.SIZE[2]"]
        sections = ("", "HEADER", "TEXT", "1", "2", "3", "2.MIME", "HEADER.FIELDS (Subject)")
        fetches += [f"BODY.PEEK[{it}]" for it in sections]
        ranges = ("0.100", "16000.1000", "50000.70000", "1048000.1100000", "9999999.1")
        fetches += [f"{it}<{part}>" for it in ("BODY.PEEK[]", "BODY.PEEK[2]", "BINARY.PEEK[2]") for part in ranges]
        fetches += ["BINARY.PEEK[2]", "(BODY.PEEK[3] BINARY.PEEK[2]<5.9> BODY.PEEK[1])"]
        commands = [f"FETCH 1:* {it}" for it in fetches]
        commands += ["SEARCH BODY n900000word", "SEARCH NOT TEXT n2500000word", "SEARCH BODY nowhere"]

        def answers() -> list[Any]:
            session, pop3 = self.cluster.living().imap(ANN), Pop3(self.cluster.living().entry["pop3"], ANN)
            session.ok("EXAMINE INBOX (CONDSTORE)")
            found = [session.ok(it).untagged for it in commands]
            return found + [pop3.read(it) for it in ("RETR 2", "RETR 4", "TOP 3 0", "TOP 3 2000")]

        before = answers()
        self.assertIn([b"* SEARCH 3\r\n"], before)
        self.cool(0)
        self.assertEqual(self.cold_status()["settling_messages"], 3)
        self.cluster.stop()
        self.cluster.options["cold_settle"] = 0
        self.cluster.start()
        self.cool(3)
        self.assertEqual(objects_of(self.store).keys(), objects_of(self.archive).keys())
        self.assertTrue(answers() == before)
        plain = sent[2][1][500_000:500_032]
        self.assertFalse([it for it in objects_of(self.store).values() if plain in it.read_bytes()])

        session = self.selected()
        for command in ("CREATE Kept", "COPY 3 Kept", "MOVE 4 Kept", r"STORE 2:3 +FLAGS (\Deleted)", "EXPUNGE"):
            session.ok(command)
        kept = [mail.without_trace(it) for it in session.bodies("Kept").values()]
        self.assertTrue(kept == [it[0] for it in sent[2:]])
        self.cool(2)
        self.assert_copies_identical()

    def test_young_mail_stays_hot_and_one_store_under_two_names_is_refused(self) -> None:
        self.start(users=1, cold_after=NEVER_SECONDS).wait_healthy()
        self.deliver([ANN], size=200_000)
        self.cool(0)
        self.assertEqual(objects_of(self.store), {})
        self.cluster.stop()
        (self.folder / "alias").symlink_to(self.archive.path)
        self.cluster.options |= {"cold": f"file://{self.folder}/alias", "cold_after": 0}
        self.cluster.start()
        for command in ("cold pass", "cold verify"):
            self.assertIn("the archive under another name", self.cluster.command(command).stderr)
        self.assertEqual(objects_of(self.archive), {})
        for options in ([], ["--archive", self.store.url]):
            refused = candor("dev", "--dir", self.folder / "other", "--cold", self.store.url, *options)
            self.assertNotEqual(refused.returncode, 0)

    def test_new_mail_takes_the_pages_that_cooling_has_freed(self) -> None:
        self.start(databases=1, users=1).wait_healthy()

        def pages_after_more_mail() -> int:
            self.deliver([ANN], 10, 900_000)
            self.cool(self.sent)
            return self.cluster.databases()[0]["copies"][0]["pages"]

        pages = [pages_after_more_mail() for _ in range(5)]
        self.assertLess(pages[-1] * 16384, self.sent * 900_000 / 2, pages)


class LyingHolders(MailCase):
    def test_each_lie_of_either_holder_is_read_around_and_mended(self) -> None:
        saved = self.start_with_cold_mail()
        for holder in self.both:
            paths = sorted(objects_of(holder).values(), key=lambda it: it.stat().st_size)
            right = [it.read_bytes() for it in paths]
            paths[0].unlink()
            paths[1].write_bytes(right[2])
            paths[2].write_bytes(right[2] + b"more")
            paths[3].write_bytes(right[3][:-70_000])
            paths[4].write_bytes(right[4][:2_000_000] + bytes(1) + right[4][2_000_001:-1] + bytes([right[4][-1] ^ 1]))
            self.assertEqual(self.verify(), {"objects": 5, "bad": 5, "repaired": 5, "unrepairable": 0})
            self.assertTrue([it.read_bytes() for it in paths] == right)
            for path, wrong in zip(paths, [b"", right[2], right[1], right[3][:-70_000], right[4][::-1]], strict=True):
                path.write_bytes(wrong)
            self.assertEqual(self.all_mail(), saved)
            self.assertEqual(self.verify()["unrepairable"], 0)
            self.assertTrue([it.read_bytes() for it in paths] == right)

    def test_a_message_that_neither_has_is_refused_before_it_begins_and_is_named(self) -> None:
        saved = self.start_with_cold_mail()
        key, path = max(objects_of(self.store).items(), key=lambda it: it[1].stat().st_size)
        right = path.read_bytes()
        for holder in self.both:
            (holder.path / key).write_bytes(right[:-10])
        session, pop3 = self.selected(), Pop3(self.cluster.living().entry["pop3"], ANN)
        fetches = [f"FETCH 6 {it}" for it in ("BODY[]", "BINARY[1]", "(BODY[]<0.2000000> BODY[TEXT])")]
        fetches.append("FETCH 6 BINARY[1]<100000.9000000>")
        for command in (*fetches, "SEARCH BODY x1y2z3"):
            reply = session.run(command)
            self.assertEqual((reply.status, reply.text[:13], reply.fetched()), ("NO", "[UNAVAILABLE]", []), command)
        self.assertNotIn("\\Seen", session.ok("FETCH 6 FLAGS").fetched()[0]["FLAGS"])
        reply = session.run("FETCH 1:* BODY.PEEK[]")
        self.assertEqual((reply.status, len(reply.fetched())), ("NO", 5))
        self.assertRegex(pop3.run("RETR 6"), r"^-ERR \[SYS/TEMP\]")
        self.assertIn(b"Subject: mail-6", pop3.read("TOP 6 3"))
        self.deliver([ANN])

        self.assertEqual(self.cold_status()["lost"], [{"account": ANN, "object": key}])
        self.assertEqual(self.cluster.command("cold verify").returncode, 3)
        checked = self.cluster.command("status", "--check")
        self.assertEqual((checked.returncode, ANN in checked.stdout), (2, True), checked.stdout)
        exported = self.cluster.command("user export", ANN, self.folder / "exported")
        self.assertEqual((exported.returncode, "user salvage" in exported.stderr), (1, True), exported)
        salvaged = self.cluster.command("user salvage", ANN, self.folder / "salvaged")
        self.assertEqual(salvaged.returncode, 3, salvaged.stderr)
        self.assertRegex(salvaged.stdout, r"(?s)wrote 6 messages.*LOST: UID 6 ")

        path.write_bytes(right)
        self.assertEqual(self.verify(), {"objects": 5, "bad": 1, "repaired": 1, "unrepairable": 0})
        self.assertEqual(self.cold_status()["lost_messages"], 0)
        self.assertEqual(self.mailbox(ANN)["INBOX"][6], saved[0]["INBOX"][6])

    def test_pages_stay_while_a_holder_has_forgotten_its_upload(self) -> None:
        self.start(users=1, cold_settle=NEVER_SECONDS).wait_healthy()
        self.deliver([ANN], 3, 200_000)
        saved = self.all_mail()
        self.cool(0)
        self.cluster.stop()
        for holder in self.both:
            empty(holder)
        self.cluster.options["cold_settle"] = 1
        self.cluster.start()
        wait_until(lambda: self.cold_status()["messages"] == 3, "it to be uploaded again")
        self.assertEqual(self.verify(), {"objects": 3, "bad": 0, "repaired": 0, "unrepairable": 0})
        self.assertEqual(self.all_mail(), saved)

    def test_a_bare_mount_point_takes_nothing_until_the_operator_says_so(self) -> None:
        saved = self.start_with_cold_mail()
        self.store.cut_off()
        self.store.path.mkdir()
        self.deliver([address(1)], size=200_000)
        self.assertIn("Is the folder mounted?", self.cluster.command("cold pass").stderr)
        self.assertEqual(self.cold_status()["messages"], 5)
        self.assertEqual(self.cluster.command("status", "--check").returncode, 1)
        self.assertEqual(self.mailbox(ANN), saved[0])
        self.assertGreaterEqual(self.verify()["repaired"], 5)
        self.cool(6)
        empty(self.archive)
        self.assertEqual(self.mailbox(ANN), saved[0])

    def test_a_holder_at_a_new_url_is_filled_without_an_order(self) -> None:
        saved = self.start_with_cold_mail()
        for holder, option in zip(self.both, ("cold", "archive"), strict=True):
            self.cluster.stop()
            shutil.rmtree(holder.path)
            holder.path = self.folder / f"new-{option}"
            self.cluster.options[option] = f"file://{holder.path}"
            self.cluster.start()
            wait_until(lambda holder=holder: len(objects_of(holder)) == 5, f"the new {option} to be filled")
            self.await_first_checks()
        empty(self.store)
        self.assertEqual(self.all_mail(), saved)


class OnS3(MailCase):
    place = S3

    def test_a_hung_holder_costs_a_hedge_and_two_hold_up_only_cold_bodies(self) -> None:
        saved = self.start_with_cold_mail()
        for holder in self.both:
            holder.cut_off()
            self.assertEqual(self.all_mail(), saved)
            holder.reconnect()
        for holder in self.both:
            holder.cut_off()
        self.cluster.node(self.cluster.databases()[self.cluster.database_of(ANN)]["active"]).kill()
        self.deliver([ANN], size=200_000)
        session = self.selected()
        listing = "FETCH 1:* (ENVELOPE BODYSTRUCTURE PREVIEW BODY.PEEK[HEADER] BODY.PEEK[TEXT]<0.2000>)"
        self.assertEqual(len(session.ok(listing).fetched()), 7)
        self.assertIn(b"Subject: mail-7", session.body(7))
        self.assertEqual(session.run("FETCH 5 BODY.PEEK[]").text[:13], "[UNAVAILABLE]")
        self.assertEqual(self.cold_status()["lost_messages"], 0)
        self.store.reconnect()
        self.assertEqual(mail.digest(session.body(5)), saved[0]["INBOX"][5][2])
        self.archive.reconnect()

    def test_each_holder_is_emptied_in_turn_while_mail_is_cooled_and_nodes_die(self) -> None:
        self.start(users=4).wait_healthy()
        dice, saved, stopping = random.Random(os.environ.get("CANDOR_TEST_SEED", "1")), [], threading.Event()
        steady = self.cluster.nodes[0]

        def keep_delivering() -> None:
            while not stopping.wait(0.02):
                self.sent += 1
                user = address(self.sent % 4)
                message = mail.message(f"mail-{self.sent}", 110_000 + self.sent % 7 * 40_000)
                with contextlib.suppress(OSError, LmtpError, ImapError), contextlib.closing(steady.lmtp()) as lmtp:
                    lmtp.deliver(user, message)
                    saved.append((user, mail.digest(message)))

        def keep_cooling() -> None:
            while not stopping.is_set():
                steady.http("POST", "/v1/cold/pass", f"Bearer {steady.token}")

        threads = [threading.Thread(target=it) for it in (keep_delivering, keep_cooling)]
        self.addCleanup(stopping.set)
        for thread in threads:
            thread.start()
        for holder in self.both * 2:
            victim, count = dice.choice(self.cluster.nodes[1:]), len(saved)
            for database in self.cluster.databases():
                self.cluster.switch_over(database, victim)
            wait_until(lambda n=count: len(saved) > n + 10 and self.cold_status()["messages"] > n, "more cold mail")
            empty(holder)
            victim.kill()
            victim.start()
            self.cluster.wait_healthy()
            found = self.verify()
            self.assertEqual((found["repaired"] > count, found["unrepairable"]), (True, 0), found)
        stopping.set()
        for thread in threads:
            thread.join()
        self.cool()
        self.assertGreaterEqual(self.cold_status()["messages"], len(saved))
        self.assertEqual(self.verify()["unrepairable"], 0)
        empty(self.store)
        bodies = ((user, it) for user in self.users() for it in steady.imap(user).bodies().values())
        found = {(user, mail.digest(mail.without_trace(it))) for user, it in bodies}
        self.assertLessEqual(set(saved), found)

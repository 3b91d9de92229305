"""An account that is added again and migrated from another source shows no old UID for other mail."""

import os
import threading

from harness.accounts import AccountSteps, maildir
from harness.archive import ArchiveCase
from harness.case import ClusterCase
from harness.cluster import address, candor
from harness.faulty_bucket import FaultyBucket
from harness.moving import Relay

ANN = address(0)
VALIDITY = 1_500_000_000


class TwoSources(AccountSteps, ClusterCase):
    def migrate_afresh(self, source: str) -> str:
        self.order("user delete", ANN)
        self.add_account(ANN)
        return self.order("migrate", ANN, "--from", source)

    def test_an_account_that_is_added_again_keeps_the_uidvalidity_only_of_the_same_source(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        first, other = (maildir(self.folder / name, VALIDITY, f"from {name}") for name in ("first", "other"))
        os.utime(self.folder / "other/cur/1.source:2,", (VALIDITY, VALIDITY))
        for _ in range(2):
            self.migrate_afresh(first)
            self.assertEqual(self.validity(ANN), VALIDITY)
        report = self.migrate_afresh(other)
        fresh = self.validity(ANN)
        self.assertGreater(fresh, VALIDITY)
        self.assertIn("renumbered, so apps", report)
        self.order("migrate", ANN, "--from", other, "--final")
        self.assertEqual(self.validity(ANN), fresh)

    def source(self, name: str, sizes: dict[int, int], uid_next: int, folder: str = "") -> str:
        """A Maildir whose folder has a message of that size under each UID."""
        root = self.folder / name
        for part in {"", folder}:
            (root / part / "cur").mkdir(parents=True)
            (root / part / "dovecot-uidlist").write_text(f"3 V{VALIDITY} N1\n")
        for uid, size in sizes.items():
            file = root / folder / f"cur/{uid}.source:2,"
            file.write_bytes(b"Subject: " + b"x" * size + b"\r\n\r\n")
            os.utime(file, (VALIDITY, VALIDITY))
        lines = "".join(f"{uid} :{uid}.source\n" for uid in sizes)
        (root / folder / "dovecot-uidlist").write_text(f"3 V{VALIDITY} N{uid_next}\n{lines}")
        return f"maildir:{root}"

    def test_a_folder_that_was_empty_at_the_first_pass_is_told_apart_too(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        self.migrate_afresh(self.source("empty", {}, 5))
        self.order("migrate", ANN, "--from", self.source("filled", {5: 10}, 6))
        self.assertEqual(self.validity(ANN), VALIDITY)
        self.migrate_afresh(self.source("other", {5: 20}, 6))
        self.assertGreater(self.validity(ANN), VALIDITY)

    def test_a_message_with_the_same_uid_date_and_size_is_told_apart_by_its_header(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        self.migrate_afresh(self.source("first", {1: 3}, 2))
        other, file = self.source("other", {1: 3}, 2), self.folder / "other/cur/1.source:2,"
        file.write_bytes(b"Subject: new\r\n\r\n")
        os.utime(file, (VALIDITY, VALIDITY))
        self.migrate_afresh(other)
        self.assertGreater(self.validity(ANN), VALIDITY)

    def test_a_pass_ends_if_its_address_changes_hands(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        node, has_changed = self.cluster.living(), False

        def change_hands_at_the_first_call(data: bytes) -> bytes:
            nonlocal has_changed
            if b"application/octet-stream" in data and not has_changed:
                has_changed = True
                self.order("user delete", ANN)
                self.add_account(ANN)
            return data

        relay = Relay(self, node.entry["admin"])
        relay.meddle = change_hands_at_the_first_call
        source = self.source("first", {1: 10}, 2)
        done = candor("migrate", ANN, "--from", source, "--admin", relay.address, "--token", node.token)
        self.assertEqual((done.returncode, "another account's" in done.stdout), (1, True), done)
        self.assertEqual(node.imap(ANN).bodies(), {})

    def test_a_source_that_lacks_the_sampled_mail_keeps_its_value_only_on_the_operators_word(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        self.migrate_afresh(self.source("first", {1: 10, 2: 11, 3: 12}, 4))
        other = self.source("other", {2: 20}, 4)
        self.migrate_afresh(other)
        self.assertGreater(self.validity(ANN), VALIDITY)
        self.order("user delete", ANN)
        self.add_account(ANN)
        self.order("migrate", ANN, "--from", other, "--never-served")
        self.assertEqual(self.validity(ANN), VALIDITY)

    def test_a_rehearsal_leaves_sixty_folders_their_values(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        values = {f"F{number}": VALIDITY + number for number in range(1, 61)}
        root = self.folder / "many"
        source = maildir(root, VALIDITY, "in INBOX")
        for name, value in values.items():
            maildir(root / f".{name}", value, f"in {name}")
        for _ in range(2):
            self.migrate_afresh(source)
        session = self.cluster.living().imap(ANN)
        self.assertEqual({it: session.status(it, "UIDVALIDITY")["UIDVALIDITY"] for it in values}, values)

    def test_a_folder_that_was_renamed_and_deleted_keeps_its_value_for_the_same_source(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        for number, folder in enumerate(("Draft plans", "Plans")):
            source = self.source(str(number), {1: 10}, 2, f".{folder}")
            (self.folder / f"{number}/dovecot-uidlist").write_text(f"3 V{VALIDITY - 1} N1\n")
            self.order("migrate", ANN, "--from", source)
            session = self.cluster.living().imap(ANN)
            if folder != "Plans":
                session.ok(f'RENAME "{folder}" Plans')
            self.assertEqual(session.status("Plans", "UIDVALIDITY")["UIDVALIDITY"], VALIDITY)
            session.ok("DELETE Plans")
            session.close()

    def test_a_folder_that_was_renamed_and_deleted_leaves_its_value_to_no_other_source(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        shown = []
        for folder, size in (("Draft plans", 10), ("Plans", 20)):
            source = self.source(str(size), {1: size}, 2, f".{folder}")
            (self.folder / f"{size}/dovecot-uidlist").write_text(f"3 V{VALIDITY - 1} N1\n")
            self.order("migrate", ANN, "--from", source)
            session = self.cluster.living().imap(ANN)
            if folder != "Plans":
                session.ok(f'RENAME "{folder}" Plans')
            shown.append(session.status("Plans", "UIDVALIDITY")["UIDVALIDITY"])
            session.ok("DELETE Plans")
            session.close()
        self.assertNotEqual(shown[0], shown[1])

    def test_a_deleted_folder_that_shared_its_value_is_filled_under_it_only_by_the_same_source(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        kept = []
        for name, size in (("first", 10), ("same", 10), ("other", 20)):
            self.order("migrate", ANN, "--from", self.source(name, {1: size}, 2, ".Work"))
            session = self.cluster.living().imap(ANN)
            kept.append(session.status("Work", "UIDVALIDITY")["UIDVALIDITY"] == VALIDITY)
            session.ok("DELETE Work")
            session.close()
        self.assertEqual(kept, [True, True, False])


class CallUnderWay(AccountSteps, ArchiveCase):
    place = FaultyBucket

    def test_it_does_not_reach_the_next_holder_of_its_address(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        is_first, has_changed = threading.Lock(), threading.Event()

        def change_hands(method: str, key: str, _: object) -> bool:
            """A node notes a UIDVALIDITY between its look-up of the account and the call that begins the folder."""
            if method == "PUT" and "validit" in key and is_first.acquire(blocking=False):
                self.order("user delete", ANN)
                self.add_account(ANN)
                has_changed.set()
            return False

        self.archive.lacks = change_hands
        self.cluster.command("migrate", ANN, "--from", maildir(self.folder / "source", 3_000_000_000, "private"))
        self.assertTrue(has_changed.wait(60))
        # A call that had reached the new account would have left its INBOX closed.
        self.assertEqual(self.cluster.living().imap(ANN).status("INBOX")["MESSAGES"], 0)

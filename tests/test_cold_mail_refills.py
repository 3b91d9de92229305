"""A holder that lacks objects is filled, whatever interrupts that. Until then nothing says that all is well."""

import shutil
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from harness.archive import Folder, moment
from harness.cluster import address, candor
from harness.cold import ColdCase, empty, objects_of
from harness.system import wait_until


def refuse(holder: Folder, keys: Iterable[str]) -> list[Path]:
    """The holder can take no object under those keys, until the returned folders are removed."""
    paths = [holder.path / it for it in keys]
    for path in paths:
        (path / "in-the-way").mkdir(parents=True)
    return paths


def allow(paths: list[Path]) -> None:
    for path in paths:
        shutil.rmtree(path)


class Refills(ColdCase):
    def start_with_cold_mail(self, users: int = 2) -> None:
        self.start(databases=1, users=users).wait_healthy()
        self.await_first_checks()
        self.deliver(self.users(), size=150_000)
        self.cool(self.sent)

    def restart_with_store(self, name: str) -> None:
        self.cluster.stop()
        self.store.path = self.folder / name
        self.cluster.options["cold"] = f"file://{self.store.path}"
        self.cluster.start()

    def order(self, path: str) -> Any:
        node = self.cluster.living()
        return node.http("POST", path, f"Bearer {node.token}")

    def verify_archive_directly(self) -> str:
        return candor("archive", "verify", "--from", self.archive.url, "--archive-key", self.key).stdout

    def assert_either_holder_suffices(self) -> None:
        """Without another order, and without a read, which would mend what it meets."""

        def state() -> str:
            counts = [len(objects_of(it)) for it in self.both]
            return f"{self.sent} objects in each, not {counts}:\n{self.cluster.command('cold status').stdout}"

        wait_until(lambda: all(len(objects_of(it)) >= self.sent for it in self.both), state)
        self.await_first_checks()
        saved = self.all_mail()
        empty(self.archive)
        self.assertEqual(self.all_mail(), saved)

    def test_the_filling_of_an_emptied_store_goes_on_after_a_failure_and_a_restart(self) -> None:
        self.start_with_cold_mail()
        keys = objects_of(self.store).keys()
        empty(self.store)
        obstacles = refuse(self.store, keys)
        self.assertEqual(self.cluster.command("cold verify").returncode, 1)
        self.cluster.stop()
        allow(obstacles)
        self.cluster.start()
        self.assert_either_holder_suffices()

    def test_what_was_cooled_under_a_bare_mount_point_reaches_the_store_once_that_is_mounted(self) -> None:
        self.start_with_cold_mail()
        self.store.cut_off()
        self.store.path.mkdir()
        self.verify()
        self.deliver(self.users(), size=150_000)
        self.cool(self.sent)
        self.cluster.stop()
        self.store.path.rename(self.folder / "hidden")
        self.store.reconnect()
        self.cluster.start()
        self.assert_either_holder_suffices()

    def test_a_store_that_is_used_again_gets_what_was_cooled_into_another_meanwhile(self) -> None:
        self.start_with_cold_mail()
        keys = objects_of(self.store).keys()
        self.store.path = self.folder / "other"
        refuse(self.store, keys)
        self.restart_with_store("other")
        self.deliver(self.users(), size=150_000)
        self.cool(self.sent)
        self.restart_with_store("cold")
        self.assert_either_holder_suffices()

    def test_accounts_that_a_growth_moves_before_their_turn_are_not_missed(self) -> None:
        self.start_with_cold_mail(users=60)
        keys = objects_of(self.store).keys()
        self.store.path = self.folder / "other"
        obstacles = refuse(self.store, keys)
        self.restart_with_store("other")
        self.succeed("database grow", "--to", 4)
        allow(obstacles)
        self.assert_either_holder_suffices()

    def test_a_lost_message_that_was_moved_keeps_no_other_from_being_restored(self) -> None:
        self.start_with_cold_mail(users=1)
        self.deliver([address(0)])
        session = self.cluster.living().imap(address(0))
        session.ok("SELECT INBOX")
        small, at = session.body(2), moment()
        for command in ("CREATE Kept", "MOVE 1 Kept", r"STORE 1 +FLAGS (\Deleted)", "EXPUNGE"):
            session.ok(command)
        for holder in self.both:
            empty(holder)
        partly = self.cluster.command("user restore", address(0), "--at", at)
        self.assertEqual((partly.returncode, "NOT RESTORED" in partly.stdout), (3, True), partly)
        self.assertEqual(list(session.bodies().values()), [small])

    def test_a_flush_fails_until_a_new_archive_has_the_cold_mail(self) -> None:
        self.start_with_cold_mail()
        saved, keys = self.all_mail(), objects_of(self.store).keys()
        self.cluster.stop()
        shutil.rmtree(self.archive.path)
        obstacles = refuse(self.archive, keys)
        self.cluster.start()
        self.succeed("archive begin", "--anew")
        refused = self.cluster.command("archive flush", seconds=120)
        self.assertEqual((refused.returncode, "cold mail" in refused.stderr), (1, True), refused)
        self.assertIn("MAY LACK COLD MAIL", self.verify_archive_directly())
        allow(obstacles)
        wait_until(lambda: self.order("/v1/archive/flush")[0] == 200, "a flush")
        wait_until(lambda: "MAY LACK" not in self.verify_archive_directly(), "the archive's note")
        self.cluster.destroy()
        shutil.rmtree(self.store.path)
        self.assertEqual(self.all_mail(self.restore("restored")), saved)

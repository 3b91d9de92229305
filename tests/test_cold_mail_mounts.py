"""Only the cluster's own holders are written to, or called checked, whatever each node has mounted."""

import time
from pathlib import Path
from typing import Any

from harness import mail
from harness.archive import S3, Folder
from harness.cluster import address
from harness.cold import NEVER_SECONDS, ColdCase, objects_of, set_cold, stop
from harness.disk import PAGE_BYTES, Pages, holding, spoil_pages
from harness.system import in_parallel, wait_until

ANN = address(0)
OLD_STORE_MAY_GO = "no longer needs"


class ColdMailCase(ColdCase):
    def start_with_cold_mail(self, **options: Any) -> None:
        self.start(databases=1, users=1, **options).wait_healthy()
        self.deliver([ANN], 2, 150_000)
        self.cool(2)
        self.await_first_checks()


class Mounts(ColdMailCase):
    def summary(self) -> str:
        return self.cluster.command("status").stdout

    def hide_store_from(self, node: Any) -> Path:
        """From its next start on, the node has the returned folder in place of the store."""
        own = self.folder / "own-disk"
        own.mkdir()
        script = f'mount --bind "{own}" "{self.store.path}" && exec "$@"'
        node.entry["command"] = ["unshare", "--mount", "sh", "-c", script, "sh", *node.entry["command"]]
        return own

    def move_store(self) -> dict[str, Any]:
        """Returns the new settings."""
        former, self.store.path = self.store.url, self.folder / "new-cold"
        self.store.path.mkdir()
        return {"url": f"file://{self.store.path}", "former": [former]}

    def unmount_amid_a_walk(self, holder: Folder) -> None:
        self.start(databases=1, users=1, cold_after=NEVER_SECONDS).wait_healthy()
        self.await_first_checks()
        self.deliver([ANN], 16, 500_000)
        saved = self.all_mail()
        for node in self.cluster.nodes:
            set_cold(node, mib_per_second=1, after_seconds=0)
            stop(node)
        for node in self.cluster.nodes:
            node.start()
        wait_until(lambda: objects_of(holder), "the first upload")
        holder.cut_off()
        holder.path.mkdir()
        wait_until(lambda: self.cold_status()["stalls"] or objects_of(holder), "the walk to end")
        self.assertEqual(objects_of(holder), {})
        holder.path.rmdir()
        holder.reconnect()
        self.assertEqual(self.all_mail(), saved)

    def test_a_walk_writes_nothing_under_the_mount_point_of_the_archive(self) -> None:
        self.unmount_amid_a_walk(self.archive)

    def test_a_walk_writes_nothing_under_the_mount_point_of_the_cold_store(self) -> None:
        self.unmount_amid_a_walk(self.store)

    def test_a_new_archive_does_not_make_a_bare_mount_point_the_store(self) -> None:
        self.start_with_cold_mail()
        self.store.cut_off()
        self.store.path.mkdir()
        self.begin_anew()
        self.deliver([ANN], size=150_000)
        self.assertIn("Is the folder mounted?", self.cluster.command("cold pass").stderr)
        self.assertEqual(list(self.store.path.iterdir()), [])

    def test_a_check_does_not_make_the_disk_of_one_node_the_store(self) -> None:
        self.start_with_cold_mail()
        node = self.cluster.nodes[2]
        own = self.hide_store_from(node)
        self.restart([node])
        self.cluster.switch_over(0, node)
        for asked in (self.cluster.nodes[0], node):
            code, answer = asked.http("POST", "/v1/cold/verify", f"Bearer {asked.token}")
            self.assertEqual((code, "Is the folder mounted?" in str(answer)), (503, True), answer)
        self.assertEqual(list(own.iterdir()), [])

    def test_a_node_without_the_mount_does_not_begin_a_new_store_on_its_own_disk(self) -> None:
        self.start_with_cold_mail()
        settings, node = self.move_store(), self.cluster.nodes[2]
        own = self.hide_store_from(node)
        self.restart([node], **settings)
        wait_until(lambda: "Is the folder mounted?" in self.summary(), "the warning")
        self.restart(self.cluster.others(node), **settings)
        self.cluster.switch_over(0, self.cluster.nodes[0])
        wait_until(lambda: len(objects_of(self.store)) == 2, "the real store to be filled")
        wait_until(lambda: not list(own.iterdir()), "the node's own disk to be empty")

    def test_no_check_counts_while_the_nodes_have_different_stores(self) -> None:
        self.start_with_cold_mail()
        settings, active = self.move_store(), self.cluster.node(self.cluster.databases()[0]["active"])
        self.restart(self.cluster.others(active), **settings)
        wait_until(lambda: "SAME COLD STORE" in self.summary(), "the warning")
        self.assertNotIn(OLD_STORE_MAY_GO, self.summary())
        self.assertIsNone(self.cold_status()["last_full_check"])
        self.restart([active], **settings)
        wait_until(lambda: OLD_STORE_MAY_GO in self.summary(), "the new store to be checked")
        self.assertEqual(len(objects_of(self.store)), 2)

    def test_a_former_holder_is_needed_until_the_new_one_has_kept_its_objects_for_the_settling_time(self) -> None:
        self.start_with_cold_mail()
        self.restart(self.cluster.nodes, settle_seconds=NEVER_SECONDS, **self.move_store())
        wait_until(lambda: len(objects_of(self.store)) == 2 and self.cold_status()["last_full_check"], "the filling")
        self.assertIn("DEPENDS ON", self.summary())
        # As a cache would, that has answered for them.
        for path in objects_of(self.store).values():
            path.unlink()
        self.restart(self.cluster.nodes, settle_seconds=1)
        wait_until(lambda: OLD_STORE_MAY_GO in self.summary(), "the second check")
        self.assertEqual(len(objects_of(self.store)), 2)

    def test_a_salvage_does_not_call_unreachable_mail_lost(self) -> None:
        self.start_with_cold_mail(faulty_disks=True)
        for holder in self.both:
            holder.cut_off()
        hot = mail.message("hot", 45_000)
        self.cluster.living().lmtp().deliver(ANN, hot)
        self.cluster.checkpoint()
        pages = sorted(holding(Pages(self.cluster.living(), 0).all(), [hot]))
        for node in self.cluster.nodes:
            node.set_repair(log_rebuilds=False)
        spoil_pages(self.cluster.nodes, 0, {pages[len(pages) // 2]: bytes(PAGE_BYTES)})
        session = self.cluster.living().imap(ANN)
        session.ok("EXAMINE INBOX")
        self.assertEqual(session.run("FETCH 3 BODY.PEEK[]").status, "NO")
        wait_until(lambda: self.cluster.quarantine()["mailboxes"], "the quarantine")
        salvaged = self.cluster.command("user salvage", ANN, self.folder / "maildir", seconds=120)
        self.assertEqual((salvaged.returncode, "LOST" in salvaged.stdout), (1, False), salvaged)
        self.assertIn("it is not known what is lost", salvaged.stderr)


class BothHang(ColdMailCase):
    place = S3

    def test_a_read_that_waits_for_its_turn_is_refused_as_soon_as_the_others(self) -> None:
        self.start_with_cold_mail()
        sessions = [self.cluster.living().imap(ANN) for _ in range(9)]
        for session in sessions:
            session.ok("EXAMINE INBOX")
        for holder in self.both:
            holder.cut_off()

        def seconds_until_refused(session: Any) -> float:
            # An account has eight turns, and the last session gets one just before it would give up.
            time.sleep(1 if session is sessions[-1] else 0)
            began = time.monotonic()
            self.assertEqual(session.run("FETCH 1 BODY.PEEK[]").text[:13], "[UNAVAILABLE]")
            return time.monotonic() - began

        self.assertLess(max(in_parallel(seconds_until_refused, sessions)), 15)
        for holder in self.both:
            holder.reconnect()

"""An operator forces a waiting database on, and copies that have diverged are set aside."""

import os
import shutil
import time
from functools import partial
from pathlib import Path

from harness import forcing, mail
from harness.case import ClusterCase
from harness.cluster import address, candor, kill_together
from harness.disk import BLOCK_BYTES, File, Pages, as_in, holding
from harness.lmtp import LmtpError
from harness.system import wait_until

USER = address(0)
# Nodes note their commit positions "every few seconds".
NOTING_SECONDS = 7


class ForcingCase(ClusterCase):
    """One database, which node `a` leads."""

    uses_etcd = True

    def setUp(self):
        super().setUp()
        self.addCleanup(os.umask, os.umask(0o022))
        self.start(databases=1, users=2).wait_healthy()
        self.a = self.cluster.node(self.database()["active"])
        self.b, self.c = self.cluster.others(self.a)
        (self.folder / "old-disk").mkdir()

    def database(self):
        return self.cluster.databases()[0]

    def wait_for(self, state):
        wait_until(lambda: self.database()["state"] == state, self.cluster.summary)

    def deliver(self, node, name, count=3):
        messages = [mail.message(f"{name} {number}", 60_000) for number in range(count)]
        for message in messages:
            node.lmtp().deliver(USER, message)
        return messages

    def assert_inbox(self, node, messages):
        bodies = node.imap(USER).bodies()
        found = [mail.digest(mail.without_trace(bodies[uid])) for uid in sorted(bodies)]
        self.assertEqual(found, list(map(mail.digest, messages)))

    def validity(self, node, folder="INBOX"):
        return node.imap(USER).status(folder)["UIDVALIDITY"]

    def force(self, *arguments):
        return self.cluster.command("database force-activate", *arguments)

    def force_on(self, which=0):
        forcing.await_preview(self.cluster, 0)
        done = self.force(which, "--accept-data-loss")
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertEqual(self.database()["state"], "online")
        return done.stdout

    def confirm_accounts(self):
        self.assertEqual(self.cluster.command("database confirm-accounts", 0).returncode, 0)

    def assert_refused(self, why):
        done = self.force(0, "--accept-data-loss")
        self.assertEqual(done.returncode, 1)
        self.assertIn(why, done.stderr)

    def set_aside(self, node):
        return [Path(path) for path in node.copies()[0]["set_aside"]]

    def assert_set_aside_with(self, node, messages):
        """Returns the folder."""
        wait_until(lambda: self.set_aside(node), "the copy to be set aside")
        [folder] = self.set_aside(node)
        log = (folder / "log").read_bytes()
        for message in messages:
            self.assertIn(message.split(b"\r\n")[30], log)
        self.assertIn(f"ALARM: database 0, on node {node.id}", self.cluster.command("status").stdout)
        self.assertRegex(node.http("GET", "/metrics")[1].decode(), r'copy_set_aside\{database="0"\} 1')
        return folder

    def recorded(self, kind):
        return {incident["node"] for incident in self.cluster.incidents() if incident["kind"] == kind}


class DeadNodes(ForcingCase):
    def lose_newest_mail(self):
        """Leaves `c` stale, `b` empty, and `a` dead with the only copy of the newest mail."""
        a, b, c = self.a, self.b, self.c
        self.kept = self.deliver(a, "kept")
        self.session, self.idler = c.imap(USER), c.imap(USER)
        for session in (self.session, self.idler):
            session.ok("SELECT INBOX")
        self.cluster.checkpoint()
        c.pause()
        # Long enough for its links to be dropped, so that it is sent nothing more.
        time.sleep(NOTING_SECONDS)
        self.lost = self.deliver(a, "lost", 20)
        a.imap(USER).ok("CREATE Lost")
        self.seen = {self.validity(a), self.validity(a, "Lost")}
        time.sleep(NOTING_SECONDS)
        a.kill()
        b.kill()
        c.resume()
        self.wait_for("waiting")
        self.assert_refused("only the copy on node")
        b.replace_disk()
        b.start()
        forcing.await_preview(self.cluster, 0)

    def test_the_command_shows_the_loss_and_then_accepts_it(self):
        self.assert_refused("is online")
        self.lose_newest_mail()
        self.assertIn("candor database force-activate", self.cluster.command("status").stdout)
        epoch = self.database()["epoch"]
        shown = self.force("--all")
        self.assertEqual(shown.returncode, 1)
        self.assertIn(f"Missing: node {self.a.id}", shown.stdout)
        self.assertRegex(shown.stdout, r"at least 1\.\d MiB of committed log is lost")
        self.assertRegex(shown.stdout, r"last noted a commit at \d+, on 20")
        time.sleep(3)
        self.assertEqual([self.database()[name] for name in ("state", "epoch")], ["waiting", epoch])
        self.assertEqual(self.recorded("forced"), set())

        self.idler.socket.sendall(b"i IDLE\r\n")
        self.force_on("--all")
        self.confirm_accounts()
        new = self.deliver(self.b, "new")
        self.assert_inbox(self.c, self.kept + new)
        self.c.imap(USER).ok("CREATE Lost")
        self.assertGreater(min(self.validity(self.c), self.validity(self.c, "Lost")), max(self.seen))
        self.assertEqual(self.recorded("forced"), {self.b.id, self.c.id})
        self.session.socket.sendall(b"f UID FETCH 1:* BODY.PEEK[]\r\n")
        self.assertRegex(self.session.input.read(), rb"\A\* BYE \[UNAVAILABLE\].*\r\n(f NO.*\r\n)?\Z")
        self.assertRegex(self.idler.input.read(), rb"\A(\+.*\r\n)?\* BYE \[UNAVAILABLE\]")

    def test_unknown_addresses_bounce_again_only_on_the_operators_word(self):
        self.lose_newest_mail()
        self.force_on()
        deliver = lambda: self.c.lmtp().deliver("undone@example.test", mail.message("held", 500))
        self.assertRaisesRegex(LmtpError, "^451", deliver)
        self.assertIn("confirm-accounts", self.cluster.command("status").stdout)
        self.assertEqual(self.cluster.command("database confirm-accounts", "--all").returncode, 0)
        self.assertRaisesRegex(LmtpError, "^550", deliver)
        self.assertNotIn("confirm-accounts", self.cluster.command("status").stdout)

    def test_the_dead_node_returns_amid_a_failover_and_harms_nothing(self):
        self.lose_newest_mail()
        self.force_on()
        self.confirm_accounts()
        expected = self.kept + self.deliver(self.b, "new")
        validity = self.validity(self.b)
        wait_until(lambda: self.b.copies()[0]["state"] == "healthy", self.cluster.summary)
        # The new log is far shorter than the one that comes back.
        victim = self.cluster.node(self.database()["active"])
        victim.kill()
        self.a.start()
        expected += self.deliver(self.a, "later")
        self.assert_inbox(self.a, expected)
        folder = self.assert_set_aside_with(self.a, self.lost)
        self.assertEqual(self.recorded("diverged"), {self.a.id})

        victim.start()
        self.assert_copies_identical()
        for node in self.cluster.nodes:
            node.kill()
        for node in self.cluster.nodes:
            node.start()
        self.cluster.wait_healthy()
        self.cluster.switch_over(0, self.a)
        self.assert_inbox(self.a, expected)
        self.assertEqual(self.validity(self.a), validity)
        self.assertEqual(self.set_aside(self.a), [folder])
        shutil.rmtree(folder)
        wait_until(lambda: "ALARM" not in self.cluster.command("status").stdout, "the alarm to end")

    def test_a_page_that_every_copy_has_lost_is_read_from_one_that_was_set_aside(self):
        self.lose_a_page_that_was_set_aside(is_put_back=False)

    def test_an_entry_that_is_put_back_under_a_running_node_is_read_too(self):
        self.lose_a_page_that_was_set_aside(is_put_back=True)

    def lose_a_page_that_was_set_aside(self, is_put_back):
        self.lose_newest_mail()
        self.force_on()
        self.confirm_accounts()
        self.a.start()
        folder = self.assert_set_aside_with(self.a, self.lost)
        self.assert_copies_identical()
        before = {file.name: file.read_bytes() for file in folder.iterdir()}
        for node in self.cluster.nodes:
            node.kill()
        away = folder.rename(self.folder / "old-disk/entry") if is_put_back else None
        for node in self.cluster.nodes:
            pages = Pages(node, 0)
            pages.put(as_in({}, holding(pages.all(), self.kept)))
            # So that no log has them either.
            log = File(node, 0, "log")
            found = (log.path.read_bytes().find(message.split(b"\r\n")[30]) for message in self.kept)
            log.write({at: bytes(8) for at in found if at >= 0})
            for segment in log.path.parent.glob("segment-*"):
                segment.unlink()
            node.empty_stand_in()
            node.start()
        if away:
            self.wait_for("online")
            self.cluster.verify(0)
            wait_until(lambda: self.a.copies()[0]["pages_unrepairable"], "the loss to be found")
            away.rename(folder)
            wait_until(lambda: not self.a.copies()[0]["pages_unrepairable"], "the entry to be read")
        self.cluster.wait_healthy()
        self.assert_inbox(self.c, self.kept)
        wait_until(lambda: "a copy that was set aside" in str(self.cluster.incidents()), "the repair's record")
        self.assertTrue(before == {file.name: file.read_bytes() for file in folder.iterdir()})

    def test_two_new_folders_can_be_forced_on_and_the_old_ones_mounted_later(self):
        a, b, c = self.a, self.b, self.c
        expected = self.deliver(a, "kept")
        self.cluster.checkpoint()
        c.kill()
        lost = self.deliver(a, "lost")
        for node in (a, b):
            node.kill()
        old = {node: node.copy_disk(self.folder / f"old-disk/{node.id}") for node in (a, b)}
        for node in (a, b):
            node.replace_disk()
        for node in (a, b, c):
            node.start()
        wait_until(lambda: "two data folders" in self.force(0).stdout, self.cluster.summary)
        self.force_on()
        self.confirm_accounts()
        expected += self.deliver(a, "new", 1)
        for node in (a, b):
            self.cluster.wait_healthy()
            node.kill()
            node.replace_disk(old[node])
            node.start()
            self.assert_set_aside_with(node, lost)
        self.assert_copies_identical()
        self.assert_inbox(a, expected)

    def test_a_wiped_coordinator_need_not_wait_for_a_dead_node(self):
        expected = self.deliver(self.a, "kept")
        self.cluster.checkpoint()
        for node in self.cluster.nodes:
            node.kill()
        self.etcd.wipe()
        self.b.start()
        self.c.start()
        self.force_on()
        self.confirm_accounts()
        expected += self.deliver(self.b, "new")
        self.a.start()
        self.assert_copies_identical()
        self.assert_inbox(self.a, expected)
        self.assertEqual(self.set_aside(self.a), [], "it held nothing that was given up")


class LostLog(ForcingCase):
    def test_log_and_pages_beyond_the_cut_are_kept_and_never_served(self):
        nodes = self.cluster.nodes
        kept = self.deliver(self.a, "kept")
        self.cluster.checkpoint()
        cut = File(self.a, 0, "log").written()
        names = ("root", "map-a", "map-b")
        files = [File(node, 0, name).path for node in nodes for name in names]
        old = {path: path.read_bytes() if path.exists() else b"" for path in files}
        lost = self.deliver(self.a, "lost")
        self.cluster.checkpoint()
        kill_together(nodes)
        for node in nodes:
            node.empty_stand_in()
        # Every disk forgets the last checkpoint, and a block of the log after it.
        for path, contents in old.items():
            path.write_bytes(contents)
        for node in nodes:
            File(node, 0, "log").write({cut: bytes(BLOCK_BYTES)})
        ahead = holding(Pages(self.a, 0).all(), lost)
        for node in nodes:
            node.start()
        wait_until(lambda: "lost committed log" in self.force(0).stdout, self.cluster.summary)

        self.force_on()
        self.confirm_accounts()
        new = self.deliver(self.a, "new", 1)
        self.cluster.wait_healthy()
        for node in nodes:
            folder = self.set_aside(node)[0]
            self.assertIn(lost[-1].split(b"\r\n")[30], (folder / "log").read_bytes())
            pages = (folder / "pages").read_bytes()
            self.assertTrue(ahead and all(image in pages for image in ahead.values()))
            self.assertNotIn(kept[0].split(b"\r\n")[30], pages)
            self.assertEqual([path for path in node.data.rglob("*") if path.is_file() and path.stat().st_mode & 0o077], [])
        for node in nodes:
            node.kill()
        for node in nodes:
            node.start()
        self.cluster.wait_healthy()
        self.assertEqual(self.cluster.verify(0)["unrepairable"], 0)
        self.assert_copies_identical()
        self.assert_inbox(self.b, kept + new)


class TwoTimelines(ForcingCase):
    def force_without_etcds_memory(self, *nodes):
        self.etcd.wipe()
        for node in nodes:
            node.start()
        wait_until(lambda: "--accept-data-loss" in self.force(0).stderr, self.cluster.summary)
        self.force_on()
        self.confirm_accounts()

    def test_a_copy_that_was_forced_on_more_often_but_earlier_undoes_no_mail(self):
        a, b, c = self.a, self.b, self.c
        expected = self.deliver(a, "first", 1)
        self.assert_copies_identical()
        c.kill()
        for _ in range(2):
            a.kill()
            b.kill()
            self.force_without_etcds_memory(a, b)
            self.deliver(a, "given up", 1)
        a.kill()
        b.kill()
        a.replace_disk()
        self.force_without_etcds_memory(a, c)
        expected += self.deliver(c, "last", 1)

        b.start()
        wait_until(lambda: "forced on twice" in (self.database().get("reason") or ""), self.cluster.summary)
        self.assertIn(f"waits for node {b.id}:", self.cluster.command("status").stdout)
        b.kill()
        (b.data / "db0").rename(self.folder / "old-disk/db0")
        b.start()
        self.cluster.wait_healthy()
        self.assert_inbox(b, expected)


class BrokenPromise(ForcingCase):
    def forget_mail(self, back_up, restore):
        """Two disks and etcd go back, with all nodes down. Returns the mail from before, and since."""
        a, b, c = self.a, self.b, self.c
        expected = self.deliver(a, "kept")
        self.cluster.checkpoint()
        c.kill()
        expected += self.deliver(a, "more")
        is_dropped = lambda: f'"ackers":[{b.id}]' in "".join(self.etcd.contents().values())
        wait_until(is_dropped, "the dead node to be dropped from the ackers")
        self.cluster.checkpoint()
        backup = back_up()
        old = {node: node.copy_disk(self.folder / f"old-disk/{node.id}") for node in (a, b)}
        c.start()
        self.cluster.wait_healthy()
        forgotten = self.deliver(a, "forgotten")
        self.cluster.checkpoint()
        kill_together(self.cluster.nodes)
        restore(backup)
        for node in (a, b):
            node.replace_disk(old[node])
            node.start()
        return expected, forgotten

    def assert_waits_for_the_third_copy(self, expected, forgotten):
        is_doubted = lambda: "restored from a backup" in (self.database().get("reason") or "")
        wait_until(is_doubted, self.cluster.summary)
        self.c.start()
        self.wait_for("online")
        self.assert_inbox(self.a, expected + forgotten)

    def test_a_restored_snapshot_is_noticed_by_nodes_that_remember_nothing(self):
        self.assert_waits_for_the_third_copy(*self.forget_mail(self.etcd.back_up, self.etcd.restore))

    def test_a_restored_snapshot_is_noticed_though_etcds_other_users_write_first(self):
        def restore(backup):
            self.etcd.restore(backup)
            self.etcd.write_as_another_user(times=300)

        self.assert_waits_for_the_third_copy(*self.forget_mail(self.etcd.back_up, restore))

    def test_an_operator_can_say_that_the_files_of_etcd_went_back(self):
        def restore(backup):
            self.etcd.put_files_back(backup, is_hidden=False)
            done = candor("coordinator", "restored", "--config", self.a.entry["config"])
            self.assertEqual(done.returncode, 0, done.stderr)

        self.assert_waits_for_the_third_copy(*self.forget_mail(self.etcd.copy_files, restore))

    def test_a_copy_with_mail_that_two_disks_and_etcd_forgot_is_kept_and_replaced(self):
        a, c = self.a, self.c
        restore = partial(self.etcd.put_files_back, is_hidden=True)
        expected, forgotten = self.forget_mail(self.etcd.copy_files, restore)
        self.wait_for("online")
        expected += self.deliver(a, "new", 1)

        c.start()
        self.assert_copies_identical()
        self.assert_set_aside_with(c, forgotten)
        self.assertEqual(self.recorded("diverged"), {c.id})
        self.cluster.switch_over(0, c)
        self.assert_inbox(c, expected)

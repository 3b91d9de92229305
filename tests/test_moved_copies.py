"""What a node keeps of a copy that has moved away, when the operator or the other disks slip."""

import json
import os
import time

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.disk import LOG_BYTES, Pages, holding, spoil_pages
from harness.system import wait_until
from test_moves import Moves

# Several times what a node takes to delete a copy, or three take to make a database.
SETTLE_SECONDS = 4


class MovedCopies(Moves, ClusterCase):
    uses_etcd = True

    def start_with_mail(self, nodes):
        self.start(nodes=nodes, databases=1, users=1, cache_mib=4).wait_healthy()
        self.cluster.living().lmtp().deliver(address(0), mail.message("saved"))
        return [self.cluster.node(id) for id in self.holders()]

    def start_on_a_slow_new_disk(self, node):
        """A pipe holds up its first look at the disk, so that it hears the coordinator before."""
        node.replace_disk()
        pipe = node.data / "placements/db0"
        pipe.parent.mkdir()
        os.mkfifo(pipe)
        node.start()
        wait_until(lambda: node.status()["databases"][0].get("preferred"), "the record")
        with open(pipe, "wb"):
            pipe.unlink()
        time.sleep(1)

    def assert_has_the_mail(self):
        self.cluster.wait_healthy()
        self.assertEqual(len(self.cluster.living().imap(address(0)).bodies()), 1)

    def test_a_copy_that_has_moved_stays_while_it_may_be_the_last(self):
        self.start_with_mail(nodes=4)
        old, (new,) = self.passives()[0], self.strangers()
        old.kill()
        self.begin(old, new)
        self.await_move(old, new)
        others = self.cluster.others(old)
        # At one stroke, so that none claims an epoch.
        self.etcd.pause()
        for node in others:
            node.kill()
        self.etcd.resume()
        old.start()
        time.sleep(SETTLE_SECONDS)
        self.assertTrue(self.has_files(old))
        for node in others:
            node.start()
        self.await_removal(old)
        self.assert_has_the_mail()

    def test_a_moved_copy_with_mail_that_the_database_lacks_is_set_aside(self):
        """The fork passes its epoch and version, so those numbers show nothing."""
        copies, (new,) = self.start_with_mail(nodes=4), self.strangers()
        old, others = copies[0], copies[1:]
        self.cluster.checkpoint()
        before = {node: node.copy_disk(self.folder / f"before-{node.id}") for node in copies}
        self.cluster.living().lmtp().deliver(address(0), mail.message("in the first epoch"))
        self.cluster.switch_over(0, others[0])
        others[0].lmtp().deliver(address(0), mail.message("forgotten"))
        self.cluster.wait_healthy()
        self.cluster.checkpoint()
        for node in self.cluster.nodes:
            node.kill()
        forked = old.copy_disk(self.folder / "forked")
        self.etcd.wipe()
        for node in copies:
            node.replace_disk(before[node])
        for node in self.cluster.nodes:
            node.start()
        for heir in (*others, *others):
            self.cluster.wait_healthy()
            self.cluster.switch_over(0, heir)
        old.kill()
        self.begin(old, new)
        self.await_move(old, new)
        old.replace_disk(forked)
        old.start()
        self.await_removal(old)
        self.assertEqual(len(list(old.data.glob("set-aside/db0-*/log"))), 1)

    def test_a_copy_that_moves_while_it_cannot_be_opened_stays_and_is_deleted_once_it_can(self):
        self.start(nodes=4, databases=1, users=1, cache_mib=4, faulty_disks=True).wait_healthy()
        old, (new,) = self.passives()[0], self.strangers()
        old.fault("rates", rates={"sync-error": 1.0})
        new.lmtp().deliver(address(0), mail.message("saved"))
        wait_until(lambda: "cannot open this copy" in old.logged(), "the copy to fail")
        self.begin(old, new)
        self.await_move(old, new)
        time.sleep(SETTLE_SECONDS)
        self.assertTrue(self.has_files(old))
        old.fault("clear")
        self.await_removal(old)
        self.assertEqual(list(old.data.glob("set-aside/*")), [])
        self.assertNotIn("diverged", self.cluster.command("incidents").stdout)
        self.assert_has_the_mail()

    def test_a_copy_that_has_moved_on_is_removed_though_its_placement_was_lost(self):
        self.start_with_mail(nodes=5)
        old, (between, last) = self.passives()[0], self.strangers()
        self.begin(old, between)
        self.await_move(old, between)
        between.kill()
        (between.data / "placements/db0").unlink()
        self.begin(between, last)
        self.await_move(between, last)
        between.start()
        self.await_removal(between)

    def test_no_node_is_removed_while_a_wiped_etcd_may_have_forgotten_its_copy(self):
        self.start_with_mail(nodes=6)
        old, (new, *spares) = self.passives()[0], self.strangers()
        self.begin(old, new)
        self.await_move(old, new)
        self.await_removal(old)
        for node in self.cluster.nodes:
            node.kill()
        self.etcd.wipe()
        for node in (old, *spares):
            node.start()
        wait_until(lambda: self.cluster.command("node drain", new.id).returncode == 0, "the drain")
        removal = self.cluster.command("node remove", new.id)
        self.assertEqual(removal.returncode, 1)
        self.assertIn("may have a copy of database 0", removal.stderr)

    def test_no_message_is_given_up_while_a_dead_node_with_other_copies_may_have_its_page(self):
        self.start(nodes=4, databases=2, users=1, cache_mib=4, faulty_disks=True).wait_healthy()
        precious, database = mail.message("precious", 200_000), self.cluster.database_of(address(0))
        self.cluster.living().lmtp().deliver(address(0), precious)
        self.cluster.checkpoint()
        old = next(it for it in self.passives(database) if it.id in self.holders(1 - database))
        pages, (new,) = sorted(holding(Pages(old, database).get(range(200)), [precious])), self.strangers(database)
        old.kill()
        self.begin(old, new, database)
        self.await_move(old, new, database)
        for node in self.cluster.others(old):
            node.set_repair(log_rebuilds=False)
        spoil_pages(self.cluster.others(old), database, {pages[len(pages) // 2]: bytes(16384)})
        self.cluster.command("verify")
        result = self.cluster.command("user salvage", address(0), self.folder / "maildir", "--accept-data-loss")
        self.assertIn(f"nothing was given up, since node {old.id}", result.stderr, result.stdout)
        old.start()
        wait_until(lambda: not self.cluster.quarantine()["mailboxes"], "the repair")
        self.assert_has_the_mail()

    def drain_the_dead_holder_of_a_page(self):
        """The other copies then lose that page, and none has met the loss yet."""
        self.start(nodes=4, databases=1, users=2, cache_mib=4, faulty_disks=True).wait_healthy()
        precious, lmtp = mail.message("precious", 200_000), self.cluster.living().lmtp()
        lmtp.deliver(address(0), precious)
        for number in range(LOG_BYTES // 4_000_000 + 2):
            lmtp.deliver(address(1), mail.message(f"filler-{number}", 4_000_000))
        self.cluster.wait_healthy()
        self.cluster.checkpoint()
        old = self.passives()[0]
        pages = sorted(holding(Pages(old, 0).get(range(200)), [precious]))
        old.kill()
        self.assertEqual(self.cluster.command("node drain", old.id, "--wait").returncode, 0)
        for node in self.cluster.others(old):
            node.set_repair(log_rebuilds=False)
        spoil_pages(self.cluster.others(old), 0, {pages[len(pages) // 2]: bytes(16384)})
        return old

    def test_no_dead_node_is_removed_before_the_pages_of_its_databases_have_been_read(self):
        old = self.drain_the_dead_holder_of_a_page()
        for flags in ([], ["--abandon-unsearched-disks"]):
            self.assertIn("may have an old copy", self.cluster.command("node remove", old.id, *flags).stderr)
        self.assertIn(f"Node {old.id} is down, and may have old copies", self.cluster.command("status").stdout)

    def test_a_drain_lasts_and_the_status_says_so_while_an_old_copy_is_needed(self):
        self.start(nodes=4, databases=1, users=1, cache_mib=4, faulty_disks=True).wait_healthy()
        old, (new,) = self.passives()[0], self.strangers()
        others = [node for node in self.cluster.others(old) if node is not new]
        old.kill()
        self.assertEqual(self.cluster.command("node drain", old.id, "--wait").returncode, 0)
        # One copy alone cannot spare it.
        for node in others:
            node.kill()
        old.start()
        wait_until(lambda: f"Node {old.id} keeps old copies" in self.cluster.command("status").stdout, "the note")
        self.assertNotIn("drained", self.cluster.command("fleet").stdout)
        for node in others:
            node.start()
        self.assertIn("has ended", self.cluster.command("node drain", old.id, "--wait").stdout)
        self.assertEqual(old.status()["nodes"][old.id - 1]["old_copies"], [])

    def test_no_node_is_removed_while_its_old_copy_may_alone_have_a_page(self):
        old = self.drain_the_dead_holder_of_a_page()
        self.cluster.command("verify")
        wait_until(lambda: self.cluster.quarantine()["mailboxes"], "the quarantine")
        removal = self.cluster.command("node remove", old.id)
        self.assertIn("may have an old copy", removal.stderr)
        old.start()
        self.await_removal(old)
        self.assert_has_the_mail()
        removal = self.cluster.command("node remove", old.id)
        self.assertEqual(removal.returncode, 0, removal.stderr)

    def test_a_record_that_names_other_nodes_deletes_nothing(self):
        copies, others = self.start_with_mail(nodes=6), [node.id for node in self.strangers()]
        ((key, value),) = [it for it in self.etcd.contents().items() if "/databases/" in it[0]]
        for node in self.cluster.nodes:
            node.kill()
        # As in the etcd of a clone of this cluster, which has moved its copies.
        record = json.loads(value)
        record["assignment"].update(version=999, placement_number=6, copies=others, members={})
        record["assignment"].update(active=others[0], candidate=others[0], ackers=others[1:])
        self.etcd.ask("put", key, json.dumps(record))
        for node in copies:
            node.start()
        time.sleep(SETTLE_SECONDS)
        self.assertEqual([self.has_files(node) for node in copies], [True] * 3)

        # Putting the record right looks like etcd forgetting three moves, so the old copies wait.
        self.etcd.ask("put", key, value)
        time.sleep(SETTLE_SECONDS)
        self.assertNotEqual(self.cluster.databases()[0]["state"], "online")
        # The manual's cure.
        for node in copies:
            node.kill()
            for name in ("placements/db0", "memory-a", "memory-b"):
                (node.data / name).unlink(missing_ok=True)
        self.etcd.ask("del", key)
        for node in self.cluster.nodes:
            node.start()
        self.assert_has_the_mail()

    def test_first_nodes_with_new_disks_make_no_empty_database_after_a_wipe(self):
        old, new = self.start_with_mail(nodes=6), self.strangers()
        for leaving, joining in zip(old, new):
            self.begin(leaving, joining)
            self.await_move(leaving, joining)
            self.await_removal(leaving)
            leaving.kill()
            self.start_on_a_slow_new_disk(leaving)
        for node in self.cluster.nodes:
            node.kill()
        self.etcd.wipe()
        for node in old:
            node.start()
        time.sleep(SETTLE_SECONDS)
        self.assertEqual([self.has_files(node) for node in old], [False] * 3)
        for node in new:
            node.start()
        self.assert_has_the_mail()

"""Mail that only a set-aside copy has is put back, and its pages are repaired from there."""

import contextlib

from harness import forcing, mail
from harness.case import ClusterCase
from harness.cluster import Node, address
from harness.disk import LOG_BYTES, PAGE_BYTES, Pages, holding
from harness.system import in_parallel, wait_until
from test_moves import Moves

ANN, BOB, NEW = address(0), address(1), "new@example.test"


class SetAsideCase(Moves, ClusterCase):
    def deliver(self, user, name, size=40_000):
        message = mail.message(name, size)
        with contextlib.closing(self.cluster.living().lmtp()) as lmtp:
            lmtp.deliver(user, message)
        return message

    def succeed(self, command, *arguments):
        done = self.cluster.command(command, *arguments)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        return done.stdout

    def lose_and_force(self, work, lets_it_settle=True):
        """Two disks go back to before `work`, and are forced on. Returns the third, set aside."""
        self.cluster.wait_healthy()
        witness, *others = self.active(), *self.passives()
        self.cluster.checkpoint()
        before = {node: node.copy_disk(self.folder / f"before-{node.id}") for node in others}
        work()
        if lets_it_settle:
            self.cluster.wait_healthy()
        forcing.take_back(self.cluster.nodes, lambda: forcing.put_disks_back(before), absent=[witness])
        forcing.force(self.cluster, 0)
        witness.start()
        wait_until(lambda: list(witness.data.glob("set-aside/*-diverged")), "it to be set aside")
        self.cluster.wait_healthy()
        self.end_doubt(self.cluster)
        return witness


class PutBack(SetAsideCase):
    def bodies(self, user, folder="INBOX", **login):
        with contextlib.closing(self.cluster.living().imap(user, **login)) as session:
            found = session.bodies(folder)
            return [mail.without_trace(found[uid]) for uid in sorted(found)]

    def test_lost_mail_comes_back_once_and_deleted_mail_only_if_asked_for(self):
        self.start(databases=1, users=2, cache_mib=4).wait_healthy()
        self.assertIn("no node", self.cluster.command("database put-back", 0).stderr)
        deleted, kept = self.deliver(ANN, "deleted"), self.deliver(ANN, "kept")
        filed, lost = mail.message("filed"), []

        def work():
            lost.extend([self.deliver(ANN, "lost"), self.deliver(ANN, "long", 5_000_000)])
            session = self.cluster.living().imap(BOB)
            session.ok("CREATE Filed")
            session.ok(r"APPEND Filed (\Flagged)", filed)

        self.lose_and_force(work)
        since = self.deliver(ANN, "since")
        session = self.cluster.living().imap(ANN)
        for command in ("SELECT INBOX", r"STORE 1 +FLAGS (\Deleted)", "EXPUNGE"):
            session.ok(command)

        shown = self.succeed("database put-back", 0, "--dry-run")
        self.assertIn("Would put back 3 messages", shown)
        self.assertIn("1 left out as deleted since", shown)
        self.assertEqual(self.bodies(ANN), [kept, since])
        said = self.succeed("database put-back", 0)
        self.assertIn("Put back 3 messages", said)
        self.assertIn("Put back 0 messages", self.succeed("database put-back", 0))
        self.assertEqual(self.bodies(ANN), [kept, since, *lost])
        self.assertEqual(self.bodies(BOB, "Filed"), [filed])
        self.succeed("database put-back", 0, "--user", ANN, "--with-deleted")
        self.assertEqual(self.bodies(ANN), [kept, since, *lost, deleted])

    def test_so_does_mail_that_a_power_cut_has_left_only_in_the_actives_stand_in_files(self):
        self.start(databases=1, users=1, cache_mib=4).wait_healthy()
        witness, others = self.active(), self.passives()
        log = witness.data / "db0/log"
        self.deliver(ANN, "kept")
        self.cluster.checkpoint()
        before = {node: node.copy_disk(self.folder / f"before-{node.id}") for node in others}
        older = log.read_bytes()
        self.deliver(ANN, "lost")
        for step in (Node.pause, Node.kill):
            in_parallel(step, self.cluster.nodes)
        log.write_bytes(older)
        for node in others:
            node.replace_disk(before[node])
            node.start()
        forcing.force(self.cluster, 0)
        witness.start()
        wait_until(lambda: list(witness.data.glob("set-aside/*-diverged")), "it to be set aside")
        self.cluster.wait_healthy()
        self.assertIn("Put back 1 message", self.succeed("database put-back", 0))

    def test_an_account_that_was_added_since_gets_mail_only_on_the_operators_word(self):
        self.start(databases=1, users=1, cache_mib=4).wait_healthy()
        add, lost = ("user add", NEW, "--password", "secret"), []

        def work():
            self.succeed(*add)
            lost.append(self.deliver(NEW, "private"))

        self.lose_and_force(work)
        for why, then in (("no such account", add), ("another person's", ("status",))):
            refused = self.cluster.command("database put-back", 0)
            self.assertEqual(refused.returncode, 1)
            self.assertIn(why, refused.stdout)
            self.succeed(*then)
        self.assertEqual(self.bodies(NEW, password="secret"), [])
        self.succeed("database put-back", 0, "--user", NEW, "--same-owner")
        self.assertEqual(self.bodies(NEW, password="secret"), lost)

    def test_a_message_that_the_copy_has_lost_holds_back_no_other(self):
        self.start(databases=1, users=2, cache_mib=4).wait_healthy()
        lost = []

        def work():
            lost.extend(self.deliver(ANN, name, 200_000) for name in ("rotten", "whole"))
            self.cluster.checkpoint()

        [entry] = self.lose_and_force(work).data.glob("set-aside/*-diverged")
        line = lost[0].split(b"\r\n")[1000]
        for name in ("pages", "log"):
            with open(entry / name, "r+b") as file:
                file.seek(file.read().index(line))
                file.write(bytes(len(line)))
        done = self.cluster.command("database put-back", 0)
        self.assertEqual(done.returncode, 1)
        self.assertIn("1 could not be read", done.stdout)
        self.assertEqual(self.bodies(ANN), lost[1:])


class Repair(SetAsideCase):
    def test_a_page_comes_from_an_entry_without_a_root_on_a_node_without_a_copy(self):
        self.start(nodes=4, databases=1, users=2, cache_mib=4).wait_healthy()
        message = self.deliver(ANN, "precious", 200_000)
        for number in range(LOG_BYTES // 4_000_000 + 2):
            self.deliver(BOB, f"filler {number}", 4_000_000)
        old, (new,) = self.lose_and_force(lambda: self.deliver(BOB, "lost")), self.strangers()
        self.begin(old, new)
        self.await_move(old, new)
        self.await_removal(old)
        [root] = old.data.glob("set-aside/*-diverged/root")
        root.unlink()
        self.cluster.wait_healthy()
        self.cluster.checkpoint()
        # So that no cache has the page.
        for node in self.cluster.others(old):
            node.kill()
        for node in self.cluster.others(old):
            pages = Pages(node, 0)
            pages.put({sorted(holding(pages.all(), [message]))[2]: bytes(PAGE_BYTES)})
            node.start()
        self.cluster.wait_healthy()
        self.cluster.command("verify", 0)
        wait_until(lambda: "set aside" in self.cluster.command("incidents").stdout, "the repair")
        [body] = new.imap(ANN).bodies().values()
        self.assertEqual(mail.without_trace(body), message)

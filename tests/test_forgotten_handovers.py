"""All three disks of a database go back to before a handover of slots, and nothing in etcd shows that."""

import contextlib
import shutil
import threading

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.imap import ImapError
from harness.lmtp import LmtpError
from harness.system import in_parallel, wait_until

USERS = [address(number) for number in range(24)]


class ForgottenHandovers(ClusterCase):
    uses_etcd = True

    def try_to_deliver(self, node, user):
        with contextlib.suppress(LmtpError, OSError), contextlib.closing(node.lmtp()) as session:
            session.deliver(user, mail.message("text"))
            return True
        return False

    def count(self, user):
        with contextlib.suppress(ImapError, OSError), contextlib.closing(self.cluster.living().imap(user)) as session:
            return session.status("INBOX")["MESSAGES"]

    def cut_power(self):
        for step in ("pause", "kill"):
            for node in self.cluster.nodes:
                getattr(node, step)()

    def holders(self, database):
        return [self.cluster.node(copy["node"]) for copy in self.cluster.databases()[database]["copies"]]

    def test_a_source_takes_no_mail_for_an_account_that_it_has_handed_over(self):
        cluster = self.start(nodes=4, databases=1, users=len(USERS))
        self.assertEqual(cluster.command("database grow", "--to", 2).returncode, 0)
        cluster.wait_healthy()
        stayed, sources = [it for it in USERS if cluster.database_of(it) == 0], self.holders(0)
        (self.folder / "old-disk").mkdir()
        disks = [node.copy_disk(self.folder / "old-disk" / str(node.id)) for node in sources]
        cluster.living().admin("POST", "/v1/growth", {"to": 3})
        user = wait_until(lambda: next((it for it in stayed if cluster.database_of(it) == 2), None), "a handover")
        wait_until(lambda: self.try_to_deliver(sources[0], user), "mail in the new database")
        self.cut_power()
        for key in self.etcd.contents():
            if "/commits/" in key:
                self.etcd.ask("del", key)
        self.etcd.forget_stand_ins()
        for node, disk in zip(sources, disks, strict=True):
            shutil.rmtree(node.data / "db0")
            shutil.copytree(disk / "db0", node.data / "db0")
            node.forget_saved_commits()

        # A mail server's queue: it tries from the first moment on.
        saved, is_over = [], threading.Event()

        def keep_delivering(node):
            while not is_over.wait(0.01):
                saved.append(self.try_to_deliver(node, user))

        senders = [threading.Thread(target=keep_delivering, args=[node]) for node in sources]
        self.addCleanup(is_over.set)
        for sender in senders:
            sender.start()
        in_parallel(lambda node: node.start(), sources)
        wait_until(lambda: sum(copy["state"] == "healthy" for copy in cluster.databases()[0]["copies"]) == 3, "a start")
        in_parallel(lambda node: node.start(), [node for node in cluster.nodes if node not in sources])
        wait_until(lambda: sum(saved) >= 20, "deliveries")
        is_over.set()
        for sender in senders:
            sender.join()
        wait_until(lambda: cluster.database_of(user) == 2, "one owner")
        self.assertGreaterEqual(wait_until(lambda: self.count(user), "INBOX"), 1 + sum(saved))

    def test_after_a_finished_growth_a_database_starts_without_its_partners(self):
        cluster = self.start(databases=1, users=len(USERS))
        self.assertEqual(cluster.command("database grow", "--to", 2).returncode, 0)
        cluster.wait_healthy()
        user = next(it for it in USERS if cluster.database_of(it) == 0)
        self.cut_power()
        for node in cluster.nodes:
            shutil.rmtree(node.data / "db1")
        in_parallel(lambda node: node.start(), cluster.nodes)
        wait_until(lambda: self.try_to_deliver(cluster.living(), user), "mail")
        self.assertNotEqual(cluster.databases()[1]["state"], "online")

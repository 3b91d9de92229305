"""`candor dev`: its options, its files and its signals."""

import signal
import time
from pathlib import Path

from harness import mail
from harness.case import ClusterCase
from harness.cluster import CANDOR, PASSWORD, address
from harness.system import connect, in_parallel, is_running


class Dev(ClusterCase):
    def fill(self, count=3, size=5000):
        """Sends mail to every database, and returns what `contents` must give from then on."""
        self.users = list(self.cluster.one_user_per_database().values())

        def send(user):
            lmtp = self.cluster.nodes[0].lmtp()
            sent = [mail.message(f"{user} {number}", size) for number in range(count)]
            for message in sent:
                lmtp.deliver(user, message)
            validity = self.cluster.nodes[0].imap(user).status("INBOX")["UIDVALIDITY"]
            return validity, dict(enumerate(map(mail.digest, sent), start=1))

        return in_parallel(send, self.users)

    def contents(self, node):
        def read(user):
            session = node.imap(user)
            bodies = session.bodies().items()
            digests = {uid: mail.digest(mail.without_trace(body)) for uid, body in bodies}
            return session.status("INBOX")["UIDVALIDITY"], digests

        return in_parallel(read, self.users)

    def test_cluster_json_describes_three_node_processes(self):
        cluster = self.start()
        self.assertEqual([node.id for node in cluster.nodes], [1, 2, 3])
        self.assertEqual(len({cluster.process.pid, *(node.pid for node in cluster.nodes)}), 4)
        self.assertEqual(sorted(cluster.databases()), list(range(6)))
        for node in cluster.nodes:
            self.assertEqual(node.data, cluster.dir / f"node{node.id}" / "data")
            program, *arguments = node.entry["command"]
            self.assertTrue(Path(program).samefile(CANDOR))
            self.assertEqual(arguments, ["node", "--config", node.entry["config"]])
            self.assertNotIn(node.data, Path(node.entry["config"]).parents)
            self.assertIn(node.entry["config"], Path(f"/proc/{node.pid}/cmdline").read_text())
            for offset, name in enumerate(("imap", "lmtp", "admin", "peer")):
                port = cluster.base_port + 4 * (node.id - 1) + offset
                self.assertEqual(node.entry[name], f"127.0.0.1:{port}")
                connect(node.entry[name], 5).close()

    def test_ready_means_online_and_says_how_to_send_and_read(self):
        self.start()
        self.assertEqual({d["state"] for d in self.cluster.databases().values()}, {"online"})
        self.cluster.stop()
        output = (self.folder / "dev-output.log").read_text()
        for word in ("swaks", "imap://", "user0@example.test"):
            self.assertIn(word, output)

    def test_signals_stop_the_nodes_and_the_same_dir_resumes(self):
        self.start()
        sent = self.fill()
        for number in (signal.SIGINT, signal.SIGTERM):
            self.assertEqual(self.cluster.stop(number), 0)
            self.assertEqual([node.id for node in self.cluster.nodes if is_running(node.pid)], [])
            self.cluster.start()
            self.assertEqual(self.contents(self.cluster.nodes[1]), sent)

    def test_resumes_after_it_was_killed_along_with_its_nodes(self):
        self.start()
        sent = self.fill()
        for node in self.cluster.nodes:
            node.kill()
        self.cluster.stop(signal.SIGKILL)
        self.cluster.start()
        self.assertEqual(self.contents(self.cluster.nodes[1]), sent)

    def test_dead_node_is_neither_restarted_nor_fatal(self):
        victim = self.start().nodes[0]
        self.cluster.wait_healthy()
        victim.kill()
        time.sleep(4)
        self.assertIsNone(self.cluster.process.poll())
        self.assertFalse(victim.answers())
        up = {node["id"]: node["up"] for node in self.cluster.living().status()["nodes"]}
        self.assertEqual(up, {1: False, 2: True, 3: True})

    def test_data_folder_may_exist_already(self):
        cluster = self.new_cluster()
        (cluster.dir / "node1/data").mkdir(parents=True)
        # As at the root of a freshly mounted file system.
        (cluster.dir / "node2/data/lost+found").mkdir(parents=True)
        cluster.start()
        self.assertEqual(self.fill(), self.contents(cluster.nodes[1]))

    def test_cache_of_4_mib_serves_much_more_mail(self):
        self.start(cache_mib=4)
        sent = self.fill(count=60, size=200_000)
        self.cluster.checkpoint()
        for node in self.cluster.nodes:
            self.assertEqual(self.contents(node), sent)
        self.assert_copies_identical()

    def test_100000_users_start_in_seconds(self):
        seconds = self.new_cluster(users=100_000).start()
        print(f"ready after {seconds:.1f} s")
        self.assertLess(seconds, 20)
        node = self.cluster.nodes[0]
        for user in map(address, (0, 54_321, 99_999)):
            node.lmtp().deliver(user, mail.message("hello"))
            self.assertEqual(len(node.imap(user).bodies()), 1)
        self.assertEqual(node.imap().run(f"LOGIN {address(100_000)} {PASSWORD}").status, "NO")

    def test_five_nodes_serve_users_whose_copies_are_elsewhere(self):
        self.start(nodes=5, databases=10, users=200).wait_healthy()
        placements = [{c["node"] for c in d["copies"]} for d in self.cluster.databases().values()]
        self.assertEqual([len(nodes) for nodes in placements], [3] * 10)
        self.assertEqual(set().union(*placements), {1, 2, 3, 4, 5})
        sent = self.fill()
        for node in self.cluster.nodes:
            self.assertEqual(self.contents(node), sent)
        self.assert_copies_identical()
        victim = self.cluster.node(self.cluster.databases()[0]["active"])
        victim.kill()
        for node in self.cluster.others(victim):
            self.assertEqual(self.contents(node), sent)

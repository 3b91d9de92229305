"""The files of etcd go back with nobody looking, or it merely restarts. The nodes must tell which."""

import json
import time

from harness import mail
from harness.case import ClusterCase
from harness.cluster import CANDOR, Node, address
from harness.events import metrics
from harness.system import claim_ports, wait_until
from test_moves import Moves


def remembered(node):
    """What the node has saved, or nothing before and amid a write."""
    try:
        return json.loads((node.data / "memory-a").read_text().splitlines()[0])["memory"]
    except (OSError, ValueError, IndexError):
        return {}


def may_vote(node):
    return remembered(node).get("may_vote")


class Vouching(Moves, ClusterCase):
    uses_etcd = True

    def begin_with(self, nodes):
        self.start(nodes=nodes, databases=1, users=1).wait_healthy()
        self.deliver(self.active(), "first")
        return self.active(), self.passives(), self.strangers()

    def deliver(self, node, text):
        node.lmtp().deliver(address(0), mail.message(text))

    def inbox(self, node):
        return node.imap(address(0)).status("INBOX")

    def database(self, node):
        return node.status()["databases"][0]

    def await_online(self, node):
        wait_until(lambda: self.database(node)["state"] == "online", lambda: f"mail: {self.database(node)}")

    def rebuild(self, active, leaving, joining):
        request = {"from": leaving.id, "to": joining.id}

        def has_moved():
            active.http("POST", "/v1/databases/0/move", f"Bearer {active.token}", request)
            return joining.id in [copy["node"] for copy in self.database(active)["copies"]] and (
                "move" not in self.database(active)
            )

        wait_until(has_moved, lambda: f"the rebuild: {self.database(active)}", pause=0.2)
        self.await_online(active)

    def assert_waits(self, node, words):
        def says_so():
            database = self.database(node)
            self.assertNotEqual(database["state"], "online")
            return words in (database.get("reason") or "")

        wait_until(says_so, lambda: f"the wait: {self.database(node)}")
        time.sleep(5)
        self.assertNotEqual(self.database(node)["state"], "online")

    def rebuild_behind_paused_passives(self):
        """Afterwards only those run, and etcd has forgotten the rebuild."""
        active, passives, spares = self.begin_with(5)
        for node in passives:
            node.pause()
        # This restarts etcd, so no news of the rebuild waits in their sockets.
        backup = self.etcd.copy_files()
        self.rebuild(active, passives[0], spares[0])
        self.deliver(active, "second")
        for node in (active, *spares):
            node.kill()
        self.etcd.put_files_back(backup, is_hidden=True)
        return active, passives, spares

    def test_a_lone_active_rebuilds_after_a_restart_of_etcd_and_keeps_its_uid_validity(self):
        active, passives, spares = self.begin_with(5)
        before = self.inbox(active)
        for node in passives:
            node.kill()
        self.etcd.kill()
        self.etcd.start()
        self.rebuild(active, passives[0], spares[0])
        self.deliver(active, "second")
        after = self.inbox(active)
        self.assertEqual((after["UIDVALIDITY"], after["MESSAGES"]), (before["UIDVALIDITY"], 2))

    def test_old_copies_do_not_fail_over_alone(self):
        active, passives, spares = self.rebuild_behind_paused_passives()
        for node in passives:
            node.resume()
        self.assert_waits(passives[0], "most of the cluster's nodes")
        for node in (active, *spares):
            node.start()
        self.await_online(active)
        self.assertEqual(self.inbox(passives[0])["MESSAGES"], 2)

    def test_a_restarted_node_without_a_copy_tells_them_of_the_rebuild(self):
        _, passives, spares = self.rebuild_behind_paused_passives()
        spares[1].start()
        for node in passives:
            node.resume()
        self.assert_waits(passives[0], "restored from a backup")

    def test_two_new_disks_do_not_vouch_for_each_other(self):
        active, passives, spares = self.rebuild_behind_paused_passives()
        for node in spares:
            node.replace_disk()
            node.start()
        for node in passives:
            node.resume()
        self.assert_waits(passives[0], "most of the cluster's nodes")
        active.start()
        wait_until(lambda: all(map(may_vote, spares)), "the new disks' votes")

    def test_a_failover_goes_on_with_a_bare_majority_after_a_restart_of_etcd(self):
        active, passives, spares = self.begin_with(5)
        self.etcd.kill()
        for node in (active, spares[0]):
            node.kill()
        self.etcd.start()
        wait_until(lambda: self.database(passives[0])["active"] not in (None, active.id), "a failover")
        self.deliver(passives[0], "second")

    def test_among_three_a_lone_active_takes_an_empty_disk_unasked_unless_etcd_has_restarted(self):
        active, passives, _ = self.begin_with(3)
        for node in passives:
            node.kill()
        passives[0].replace_disk()
        passives[0].start()
        self.await_online(active)
        self.deliver(active, "second")
        passives[0].kill()
        passives[0].replace_disk()
        self.etcd.kill()
        self.etcd.start()
        passives[0].start()
        self.assert_waits(active, "Too few nodes can confirm")
        result = self.cluster.command("coordinator vouch", "--accept-data-loss")
        self.assertEqual(result.returncode, 0, result.stderr)
        self.await_online(active)
        self.cluster.confirm_accounts()
        self.assertEqual(self.inbox(active)["MESSAGES"], 2)

    def test_among_three_a_deposed_active_does_not_fail_over_with_an_empty_disk(self):
        deposed, (holder, emptied), _ = self.begin_with(3)
        backup = self.etcd.copy_files()
        # Its links end before the failover, so that no news of that waits in its sockets.
        self.etcd.kill()
        deposed.pause()
        for node in (holder, emptied):
            wait_until(lambda it=node: not metrics(it)[f'candor_peer_up{{peer="{deposed.id}"}}'], "the link's end")
        self.etcd.start()
        wait_until(lambda: self.database(holder)["active"] not in (None, deposed.id), "a failover")
        self.deliver(holder, "second")
        holder.kill()
        emptied.kill()
        emptied.replace_disk()
        self.etcd.put_files_back(backup, is_hidden=True)
        deposed.resume()
        emptied.start()
        self.assert_waits(deposed, "Too few nodes can confirm")
        # The holder returns for just long enough to depose it.
        deposed.pause()
        holder.start()
        wait_until(lambda: "every copy must answer" in (self.database(holder).get("reason") or ""), "its copy")
        self.etcd.kill()
        deposed.resume()
        wait_until(lambda: "promised to obey another" in deposed.logged(), "it to step down")
        holder.kill()
        # Meanwhile its claim fails, which would have told etcd of the restore.
        self.assert_waits(deposed, "")
        self.etcd.start()
        self.assert_waits(deposed, "every copy must answer")
        holder.start()
        self.cluster.wait_healthy()
        self.assertEqual(self.inbox(deposed)["MESSAGES"], 2)


class HalfInOneRack(ClusterCase):
    """A rack is lost with half of the nodes, and with the connections to etcd."""

    uses_etcd = True

    def setUp(self):
        super().setUp()
        self.start(nodes=4, racks=3, databases=1, users=1).wait_healthy()
        self.lost, self.survivor = self.cluster.nodes[:2], self.cluster.nodes[2]
        [copy] = {it["node"] for it in self.cluster.databases()[0]["copies"]} & {it.id for it in self.lost}
        self.cluster.switch_over(0, self.cluster.node(copy))
        self.survivor.lmtp().deliver(address(0), mail.message("first"))
        self.cluster.wait_healthy()
        self.before = self.survivor.imap(address(0)).status("INBOX")
        for process in (self.etcd, *self.lost):
            process.kill()
        self.etcd.start()

    def has_failed_over(self):
        database = self.cluster.databases()[0]
        return database["state"] == "online" and database["active"] not in [it.id for it in self.lost]

    def test_the_other_half_waits_and_says_why(self):
        """It sees just what it would see if etcd had gone back and forgotten a rebuild."""
        wait_until(lambda: "coordinator vouch" in str(self.cluster.databases()[0].get("reason")), self.cluster.summary)
        time.sleep(5)
        self.assertFalse(self.has_failed_over())

    def test_it_fails_over_on_an_operators_word_and_gives_nothing_up(self):
        def obeys():
            self.cluster.command("coordinator vouch", "--accept-data-loss")
            return self.has_failed_over()

        wait_until(obeys, self.cluster.summary, pause=0.5)
        after = self.survivor.imap(address(0)).status("INBOX")
        self.assertEqual((after["UIDVALIDITY"], after["MESSAGES"]), (self.before["UIDVALIDITY"], 1))


class Renewed(ClusterCase):
    """The servers that the cluster began with have been replaced."""

    uses_etcd = True

    def add(self, number):
        port, folder = claim_ports(), self.cluster.dir / f"node{number}"
        self.cluster.command("node add", f"127.0.0.1:{port}").check_returncode()
        entry = {"id": number, "pid": 0, "data_dir": folder / "data"}
        entry["command"] = [CANDOR, "node", "--config", folder / "config.toml"]
        for offset, name in enumerate(("imap", "lmtp", "admin", "peer")):
            entry[name] = f"127.0.0.1:{port + offset}"
        node = Node(entry, self.folder, self.cluster.living().token)
        node.start()
        self.addCleanup(lambda: (node.process.kill(), node.process.wait()))
        return node

    def renew(self, leaving):
        self.start(databases=1, users=1).wait_healthy()
        added = [self.add(number) for number in range(4, 8)]

        def obeys(method, path):
            return added[0].http(method, path, f"Bearer {added[0].token}", {})[0] == 200

        for number in leaving:
            wait_until(lambda it=number: obeys("POST", f"/v1/nodes/{it}/drain"), "the drain", pause=0.5)
        for number in leaving:
            wait_until(lambda it=number: obeys("DELETE", f"/v1/nodes/{it}"), "the removal", 120, pause=0.5)
        wait_until(lambda: all(map(may_vote, added)), "the added nodes' votes")
        return added

    def test_its_nodes_come_to_vote_after_an_upgrade(self):
        added = self.renew([1, 2, 3])
        for node in added:
            node.kill()
            for file in node.files("memory-").values():
                file.unlink()
        for node in added:
            node.start()
        wait_until(lambda: all(map(may_vote, added)), "votes")

    def test_the_last_of_them_does_not_vouch_for_its_own_new_disk(self):
        added, last = self.renew([2, 3]), self.cluster.node(1)
        for node in (last, *added):
            node.kill()
        for file in last.files("memory-").values():
            file.unlink()
        last.start()
        time.sleep(5)
        self.assertFalse(may_vote(last))
        for node in added:
            node.start()
        wait_until(lambda: may_vote(last), "its vote")
        self.assertEqual(remembered(last)["enrolled"], remembered(added[0])["enrolled"])

"""A clone with a coordinator of its own has the cluster's secrets, but is none of its nodes (I11)."""

import contextlib
import json
import re
import shutil
import socket
import threading
import time
from pathlib import Path

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address, candor
from harness.etcd import Etcd
from harness.lmtp import LmtpError
from harness.system import claim_ports, wait_until
from test_identity import LISTENERS, stop, twin_of

# Several times the longest pause between two dials.
DIALLING_SECONDS = 3


class OwnCoordinator(ClusterCase):
    """Not all nodes are cloned, so the clones' configs still name some of the originals."""

    uses_etcd = True

    def setUp(self):
        super().setUp()
        self.start(databases=3, users=12).wait_healthy()
        self.users = [address(number) for number in range(12)]
        (self.folder / "clone").mkdir()
        self.own_etcd = Etcd(self.folder / "clone")
        self.addCleanup(self.own_etcd.kill)
        self.own_etcd.start()

    def clone(self, originals, *also_changed):
        old = [node.entry[name] for node in originals for name in LISTENERS] + list(also_changed)
        places = {old: f"127.0.0.1:{new}" for new, old in enumerate(old, start=claim_ports())}

        def relocate(text):
            text = text.replace(self.etcd.url, self.own_etcd.url)
            return re.sub(r"127.0.0.1:\d+", lambda it: places.get(it[0], it[0]), text)

        clones = [twin_of(node, f"clone{node.id}", relocate) for node in originals]
        for node, clone in zip(originals, clones):
            node.pause()
            node.copy_disk(clone.data)
            node.resume()
            clone.entry |= {name: places[node.entry[name]] for name in LISTENERS}
            self.addCleanup(stop, clone)
        self.cluster.wait_healthy()
        return clones

    def move(self, clone):
        where = ("--to", clone.entry["peer"], "--config", clone.entry["config"])
        result = candor("node", "moved", clone.id, *where)
        self.assertEqual(result.returncode, 0, result.stderr)

    def test_clone_that_was_moved_in_a_copy_of_etcd_takes_no_mail_from_the_cluster(self):
        *originals, third = self.cluster.nodes
        clones = self.clone(originals, third.entry["admin"])
        self.own_etcd.restore(self.etcd.back_up())
        for clone in clones:
            self.move(clone)
            clone.start()
        time.sleep(DIALLING_SECONDS)
        for user in self.users:
            third.lmtp().deliver(user, mail.message(user))
        seen_by_clones = [linked(clone) for clone in clones]
        for clone in clones:
            clone.kill()
        self.cluster.wait_healthy()
        lost = [user for user in self.users if not originals[0].imap(user).bodies()]
        self.assertEqual(lost, [])
        self.assertEqual(seen_by_clones, [[1, 2], [1, 2]])
        third.await_logged("is not the process that is registered")
        self.assert_copies_identical()

    def test_node_that_restarts_and_gets_the_list_of_nodes_late_activates_nothing_with_a_clone(self):
        *originals, third = self.cluster.nodes
        clones = self.clone(originals, third.entry["admin"])
        self.own_etcd.restore(self.etcd.back_up())
        for clone in clones:
            self.move(clone)
            clone.start()
        for database in set(self.cluster.databases()) - self.cluster.active_on(third):
            self.cluster.switch_over(database, third)
        proxy, config = LateList(self.etcd.url), Path(third.entry["config"])
        self.addCleanup(proxy.server.close)
        config.write_text(config.read_text().replace(self.etcd.url, proxy.url))
        # The originals must not take its databases over meanwhile.
        for node in originals:
            node.pause()
        third.kill()
        third.start()
        wait_until(lambda: all(3 in linked(clone) for clone in clones), "the clones to link")
        time.sleep(DIALLING_SECONDS)
        self.assertNotIn("claimed epoch", third.log.read_text())
        proxy.released.set()
        for node in originals:
            node.resume()
        wait_until(lambda: not any(3 in linked(clone) for clone in clones), "the clones to be shut out")
        self.assert_copies_identical()

    def test_node_that_restarts_without_etcd_passes_mail_to_its_peers_and_none_to_a_clone(self):
        *originals, third = self.cluster.nodes
        clones = self.clone(originals, third.entry["admin"])
        third.kill()
        records = lambda: [json.loads(it) for key, it in self.etcd.contents().items() if "/databases/" in key]
        is_left_out = lambda it: third.id not in (it["active"], *it["ackers"])
        wait_until(lambda: all(is_left_out(it["assignment"]) for it in records()), "failovers")
        # An active that is paused before it hears that its epoch is published gives it up, and then needs etcd.
        for user in self.cluster.one_user_per_database().values():
            originals[0].imap(user).ok("CREATE AfterFailover")
        # With the files of before those failovers, the clone would wait for the third node.
        for node in originals:
            node.pause()
        for node, clone in zip(originals, clones):
            shutil.rmtree(clone.data)
            node.copy_disk(clone.data)
        # So it would too after a restore that it can see.
        self.own_etcd.put_files_back(self.etcd.copy_files(), is_hidden=True)
        for clone in clones:
            self.move(clone)
            clone.start()
        wait_until(lambda: {it["state"] for it in clones[0].status()["databases"]} == {"online"}, "the clone")
        self.etcd.kill()
        third.start()
        wait_until(lambda: all(3 in linked(clone) for clone in clones), "the clones to link")
        with self.assertRaisesRegex(LmtpError, "^4"):
            third.lmtp().deliver(self.users[0], mail.message("for the cluster"))
        for clone in clones:
            clone.kill()
        for node in originals:
            node.resume()
        wait_until(lambda: {it["state"] for it in third.status()["databases"]} == {"online"}, "its peers")
        third.lmtp().deliver(self.users[0], mail.message("for the cluster"))
        self.assertEqual(len(originals[0].imap(self.users[0]).bodies()), 1)

    def test_move_with_the_config_of_a_clone_goes_to_its_own_coordinator(self):
        (clone,) = self.clone(self.cluster.nodes[:1])
        self.move(clone)
        self.assertEqual(address_of_first(self.etcd), self.cluster.nodes[0].entry["peer"])
        self.assertEqual(address_of_first(self.own_etcd), clone.entry["peer"])


class LateList:
    """Passes everything on to etcd, but holds requests for all the nodes' records until `released`."""

    def __init__(self, url):
        self.etcd = tuple(url.removeprefix("http://").split(":"))
        self.server = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.server.getsockname()[1]}"
        self.released = threading.Event()
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        with contextlib.suppress(OSError):
            while True:
                ends = (self.server.accept()[0], socket.create_connection(self.etcd))
                for direction in (ends, ends[::-1]):
                    threading.Thread(target=self.pass_on, args=direction, daemon=True).start()

    def pass_on(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                # The end of the range of keys under "/nodes/".
                if b"/nodes0" in data:
                    self.released.wait()
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)


def linked(node):
    return [other["id"] for other in node.status()["nodes"] if other["up"]]


def address_of_first(etcd):
    record = next(value for key, value in etcd.contents().items() if key.endswith("/nodes/1"))
    return json.loads(record)["node"]["address"]

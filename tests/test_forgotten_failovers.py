"""etcd forgets a failover, and the nodes that are up must not go on without the mail that followed it."""

import contextlib
import json
import shutil
import time
import urllib.request

from harness import mail
from harness.archive import ArchiveCase
from harness.case import ClusterCase
from harness.cluster import address, kill_together
from harness.events import metrics
from harness.imap import ImapError
from harness.system import wait_until

USER = address(0)


def grant_leases(etcd, count):
    """They lengthen the raft log, and leave the revision as it is."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for _ in range(count):
        with opener.open(f"{etcd.url}/v3/lease/grant", json.dumps({"TTL": 900}).encode(), timeout=30):
            pass


class Forgetting:
    uses_etcd = True

    def begin(self, nodes=3):
        """Returns the active, its passives, and then the other nodes."""
        cluster = self.start(nodes=nodes, databases=1, users=1)
        cluster.wait_healthy()
        wait_until(lambda: not any(it.get("no_vote") for it in cluster.living().status()["nodes"]), "all to vote")
        self.deliver(cluster.living(), "before")
        database = cluster.databases()[0]
        holders = [copy["node"] for copy in database["copies"]]
        return sorted(cluster.nodes, key=lambda node: (node.id != database["active"], node.id not in holders))

    def deliver(self, node, text):
        node.lmtp().deliver(USER, mail.message(text))

    def database(self, node):
        return node.status()["databases"][0]

    def has_replaced(self, node, old):
        database = self.database(node)
        return database["state"] == "online" and database["active"] != old.id

    def pause_unawares(self, active, passives, dying=()):
        """It learns nothing of what follows, since its links have ended by then."""
        self.etcd.kill()
        active.pause()
        kill_together(dying)
        link = f'candor_peer_up{{peer="{active.id}"}}'
        wait_until(lambda: not any(metrics(node)[link] for node in passives), "its links to end")
        self.etcd.start()

    def assert_waits_until(self, holders, stale, seconds=5):
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            if self.database(stale)["state"] == "online":
                with contextlib.suppress(ImapError, OSError):
                    self.fail(f"INBOX is served: {stale.imap(USER).status('INBOX')}")
            time.sleep(0.2)
        for node in holders:
            node.start()
        wait_until(lambda: self.database(holders[0])["state"] == "online", self.cluster.summary)
        self.assertEqual(holders[0].imap(USER).status("INBOX")["MESSAGES"], 2)


class AmongThree(Forgetting, ClusterCase):
    def test_a_copy_that_lost_its_files_does_not_confirm_a_deposed_active(self):
        old, holder, emptied = self.begin()
        files = self.etcd.copy_files()
        self.pause_unawares(old, [holder, emptied])
        wait_until(lambda: self.has_replaced(holder, old), "a failover")
        self.deliver(holder, "after")
        kill_together([holder, emptied])
        shutil.rmtree(emptied.data / "db0")
        self.etcd.put_files_back(files, is_hidden=True)
        emptied.start()
        old.resume()
        self.assert_waits_until([holder], old, 8)

    def test_restarted_nodes_notice_a_restored_snapshot_that_leases_hide(self):
        def generation():
            [stored] = (value for key, value in self.etcd.contents().items() if key.endswith("/generation"))
            return json.loads(stored)["generation"]["id"]

        def has_saved(node):
            with contextlib.suppress(OSError, ValueError):
                return json.loads((node.data / "etcd-seen").read_text().partition("\n")[0])["revision"] >= 200

        nodes = self.begin()
        backup = self.etcd.back_up()
        self.etcd.write_as_another_user(200)
        # A build that saves no revision fails below.
        with contextlib.suppress(AssertionError):
            wait_until(lambda: has_saved(nodes[0]), "the revision to be saved", 20)
        kill_together(nodes)
        self.etcd.restore(backup)
        grant_leases(self.etcd, 400)
        self.assertEqual(generation(), 0)
        nodes[0].start()
        wait_until(generation, "the restore to be noticed", 30)


class AmongFive(Forgetting, ArchiveCase):
    def test_the_archive_keeps_a_deposed_active_from_rebuilding_after_a_vouched_failover(self):
        old, *others = self.begin(nodes=5)
        passives, spares = others[:2], others[2:]
        self.flush()
        files = self.etcd.copy_files()
        self.pause_unawares(old, passives, dying=spares)

        def post(node, path, request):
            return node.http("POST", path, f"Bearer {node.token}", request)[0] < 300

        def vouch():
            post(passives[0], "/v1/coordinator/vouch", {"accept_data_loss": True})
            return self.has_replaced(passives[0], old)

        wait_until(vouch, "a failover", pause=0.3)
        self.deliver(passives[0], "after")
        self.flush()
        kill_together(passives)
        self.etcd.put_files_back(files, is_hidden=True)
        for node in spares:
            node.start()
        old.resume()
        move = {"from": passives[0].id, "to": spares[0].id}
        # An active that has noticed the restore takes no such order, which is right too.
        with contextlib.suppress(AssertionError):
            wait_until(lambda: post(old, "/v1/databases/0/move", move), "the order", 15, pause=0.3)
        self.assert_waits_until(passives, old, 12)

    def test_the_archive_keeps_old_passives_from_failing_over_after_a_vouched_rebuild(self):
        active, one, other, joining, spare = self.begin(nodes=5)
        self.flush()
        # The active gives no waiver before its passives have gone.
        for node in (one, other):
            node.pause()
        spare.kill()
        files = self.etcd.copy_files()

        def has_rebuilt():
            orders = {"databases/0/move": {"from": one.id, "to": joining.id}}
            orders["coordinator/vouch"] = {"accept_data_loss": True}
            for path, order in orders.items():
                active.http("POST", f"/v1/{path}", f"Bearer {active.token}", order)
            database = self.database(active)
            return database["state"] == "online" and one.id not in [it["node"] for it in database["copies"]]

        wait_until(has_rebuilt, lambda: f"the rebuild: {self.database(active)}", pause=0.3)
        confirming = ("POST", "/v1/databases/0/confirm-accounts", f"Bearer {active.token}", {})
        wait_until(lambda: active.http(*confirming)[0] == 204, "the accounts to be confirmed")
        self.deliver(active, "after")
        wait_until(lambda: active.http("POST", "/v1/archive/flush", f"Bearer {active.token}", {})[0] == 200, "a flush")
        kill_together([active, joining])
        self.etcd.put_files_back(files, is_hidden=True)
        spare.start()
        for node in (one, other):
            node.resume()
        self.assert_waits_until([active, joining], one, 8)

"""etcd goes back in ways that neither its revision nor its raft log shows."""

import contextlib
import json
import subprocess

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address, candor
from harness.etcd import Etcd
from harness.system import claim_ports, wait_until
from test_forgotten_failovers import grant_leases


def saved(node):
    """What the node has saved of etcd, or nothing before and amid a write."""
    with contextlib.suppress(OSError, ValueError):
        return json.loads((node.data / "etcd-seen").read_text().partition("\n")[0])
    return {}


class Restores(ClusterCase):
    def stored(self, ending):
        return next((json.loads(it) for key, it in self.etcd.contents().items() if key.endswith(ending)), {})

    def generation(self):
        return self.stored("/generation").get("generation", {}).get("id")

    def begin(self, **options):
        self.start(databases=1, users=1, **options).wait_healthy()
        wait_until(lambda: self.generation() == 0, "the first generation")
        active = self.cluster.node(self.cluster.databases()[0]["active"])
        return active, *self.cluster.others(active)

    def stamp(self, node):
        return self.stored(f"/stamps/{node.id}").get("stamp", 0)

    def await_saved_stamp_above(self, node, stamp):
        # A build without stamps fails later, where it matters.
        with contextlib.suppress(AssertionError):
            wait_until(lambda: (saved(node).get("stamp") or [0, 0])[1] > stamp, "a later stamp", 30)

    def kill_all(self):
        for node in self.cluster.nodes:
            node.kill()


class BesideOtherUsers(Restores):
    uses_etcd = True

    def test_a_snapshot_is_noticed_though_leases_and_writes_make_up_for_it(self):
        _, heir, _ = self.begin()
        backup, stamp = self.etcd.back_up(), self.stamp(heir)
        self.cluster.switch_over(0, heir)
        self.await_saved_stamp_above(heir, stamp)
        self.kill_all()
        self.etcd.restore(backup)
        grant_leases(self.etcd, 300)
        self.etcd.write_as_another_user(100)
        self.assertEqual(self.generation(), 0)
        heir.start()
        wait_until(self.generation, "the restore to be noticed", 30)

    def test_the_same_files_are_noticed_a_second_time(self):
        node, *_ = self.begin()
        files = self.etcd.copy_files()
        candor("coordinator", "restored", "--config", node.entry["config"]).check_returncode()
        wait_until(lambda: saved(node).get("generation"), "the next generation to be saved")
        self.kill_all()
        self.etcd.put_files_back(files, is_hidden=False)
        self.assertEqual(self.generation(), 0)
        node.start()
        wait_until(self.generation, "the restore to be noticed", 30)


class StatusOnlyForRoot(Restores):
    """HAProxy denies that one call, as some releases of etcd do. It has two ports, so the nodes must identify it."""

    def setUp(self):
        super().setUp()
        self.etcd, port = Etcd(self.folder), claim_ports()
        self.addCleanup(self.etcd.kill)
        self.etcd.start()
        addresses = [f"127.0.0.1:{it}" for it in (port, port + 1)]
        lines = ["global", "maxconn 100", "nbthread 1", "listen members", "mode http"]
        lines += [f"timeout {side} 10m" for side in ("connect", "client", "server")]
        lines += [f"bind {it} proto h2" for it in addresses]
        lines += ["http-request return status 200 hdr grpc-status 7 if { path_end Maintenance/Status }"]
        lines += [f"server etcd {self.etcd.url.removeprefix('http://')} proto h2", ""]
        config = self.folder / "haproxy.cfg"
        config.write_text("\n".join(lines))
        self.addCleanup(subprocess.Popen(["haproxy", "-f", config]).kill)
        self.urls = ",".join(f"http://{it}" for it in addresses)

    def test_failovers_work_the_status_warns_and_a_restore_is_noticed(self):
        active, passive, _ = self.begin(etcd=self.urls)
        backup, stamp = self.etcd.back_up(), self.stamp(passive)
        active.kill()
        wait_until(lambda: self.cluster.databases()[0]["active"] not in (None, active.id), "a failover")
        passive.lmtp().deliver(address(0), mail.message("after the failover"))
        self.assertIn("Maintenance/Status", str(passive.status()["coordinator_warnings"]))
        self.await_saved_stamp_above(passive, stamp)
        self.assertEqual(self.generation(), 0)
        self.etcd.restore(backup)
        wait_until(self.generation, "the restore to be noticed", 30)

"""The guide brings a restore onto real hosts."""

import contextlib
import json
import re
import shutil
import subprocess

from harness import cluster, mail
from harness.archive import ArchiveCase
from harness.cluster import candor
from harness.etcd import Etcd
from harness.lmtp import Lmtp
from harness.system import claim_ports, wait_until


class OntoRealHosts(ArchiveCase):
    def test_the_guide_brings_every_database_to_hosts_in_racks(self):
        self.start(databases=6, users=60, cache_mib=8)
        users = self.cluster.one_user_per_database().values()
        self.flush()
        self.cluster.destroy()
        port, out, new = claim_ports(30), self.folder / "hosts", self.folder / "new/cluster"
        self.addCleanup(shutil.rmtree, out, ignore_errors=True)
        hosts = [f"127.0.0.1:{port + 5 * index}=rack{index // 2}" for index in range(6)]

        def check(result):
            self.assertEqual(result.returncode, 0, result.stderr)

        check(self.try_restore("new", "--archive-key", self.key, "--hosts", *hosts))
        etcd = Etcd(self.folder)
        self.addCleanup(etcd.kill)
        etcd.start()
        check(candor("init", "--allow-unconfirmed-reads", *hosts, "--etcd", etcd.url, "--data-dir", out, "--out", out))
        identity = json.loads((new / "identity.json").read_text())
        values = {"id": identity["keys"]["cluster_id"], "storage_secret": identity["keys"]["storage_secret"]}
        values |= {"databases": identity["databases"], "log_mib": identity["log_mib"], "cache_mib": 8}

        def launch(id):
            with open(self.folder / f"host{id}.log", "ab") as log:
                process = subprocess.Popen([cluster.CANDOR, "node", "--config", out / f"node{id}.toml"], stderr=log)
            self.addCleanup(process.wait)
            self.addCleanup(process.kill)
            return process

        def status():
            return candor("status", "--config", out / "node1.toml").stdout

        for id in range(1, 7):
            config = out / f"node{id}.toml"
            text = config.read_text()
            for name, value in values.items():
                text = re.sub(rf"(?m)^{name} = .*$", f"{name} = {json.dumps(value)}", text, count=1)
            config.write_text(text)
            check(candor("certify", "--config", config, "--ca-key", out / "ca.key"))

        # Too early, or `mv` has put each folder inside a mount point.
        early = [launch(id) for id in range(1, 7)]
        wait_until(lambda: "what the restore wrote" in status(), "a database to wait")
        for id, process in enumerate(early, 1):
            process.kill()
            process.wait()
            shutil.rmtree(out / f"node{id}", ignore_errors=True)
            (new / f"node{id}/data").rename(out / f"node{id}")
        for id in range(1, 7):
            launch(id)
        wait_until(lambda: status().count(" online ") == 6, "them", 60)
        check(candor("database", "confirm-accounts", "--all", "--config", out / "node1.toml"))
        with contextlib.closing(Lmtp(f"127.0.0.1:{port + 1}")) as session:
            for user in users:
                session.deliver(user, mail.message("after", 1000))

"""A real etcd member, and what can befall it."""

import base64
import json
import os
import shutil
import signal
import subprocess
import urllib.request

from .system import claim_ports, process_state, wait_until

PATIENCE = ("--dial-timeout=60s", "--command-timeout=60s")


class Etcd:
    def __init__(self, folder, host=None, fellows=()):
        """On loopback, or on a host of a `Network`. `fellows` are the other members' hosts."""
        address, port = (host.address, 2379) if host else ("127.0.0.1", claim_ports())
        self.folder = folder
        self.host = host
        self.id = f"etcd-{host.cable}" if fellows else "etcd"
        self.data = folder / self.id
        self.url = f"http://{address}:{port}"
        self.peer_url = f"http://{address}:{port + 1}"
        members = [f"{address}={self.peer_url}"]
        members += [f"{other.address}=http://{other.address}:{port + 1}" for other in fellows]
        self.member = ["--name", address, "--data-dir", self.data]
        self.member += ["--initial-advertise-peer-urls", self.peer_url]
        self.member += ["--initial-cluster", ",".join(members)]
        self.process = None
        self.backups = 0

    def start(self):
        self.launch()
        wait_until(self.answers, "etcd to start")

    def launch(self, *options):
        command = (self.host.namespace.prefix if self.host else []) + ["etcd", *self.member]
        command += ["--listen-client-urls", self.url, "--advertise-client-urls", self.url]
        command += ["--listen-peer-urls", self.peer_url, *options]
        with open(self.folder / f"{self.id}.log", "ab") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def answers(self):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"{self.url}/health", timeout=1) as reply:
                return b"true" in reply.read()
        except OSError:
            return False

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)
        wait_until(lambda: process_state(self.process.pid)[0] == "T", "etcd to stop")

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def tool(self, program, *arguments):
        environment = {"PATH": os.environ["PATH"], "ETCDCTL_API": "3"}
        result = subprocess.run(
            [program, *arguments], capture_output=True, text=True, timeout=120, env=environment
        )
        assert result.returncode == 0, f"{program} {arguments}: {result.stderr}"
        return result.stdout

    def ask(self, *arguments):
        return self.tool("etcdctl", f"--endpoints={self.url}", *PATIENCE, *arguments)

    def standing(self):
        """Its own id, and that of its leader."""
        status = json.loads(self.ask("endpoint", "status", "--write-out=json"))[0]["Status"]
        return status["header"]["member_id"], status.get("leader")

    def take_lead(self, members):
        def leads():
            own, leader = self.standing()
            for member in members:
                if own != leader == member.standing()[0]:
                    member.ask("move-leader", f"{own:x}")
            return own == leader

        wait_until(leads, f"{self.id} to lead")

    def contents(self):
        """Every key with its value, as text."""
        found = json.loads(self.ask("get", "--prefix", "", "--write-out=json")).get("kvs", [])
        return {decoded(item["key"]): decoded(item.get("value", "")) for item in found}

    def forget_stand_ins(self):
        """As if no record had named any, so that a start waits for none. All nodes must be down."""
        for key, stored in self.contents().items():
            if "/databases/" in key:
                record = json.loads(stored)
                record["assignment"]["stand_ins"] = []
                self.ask("put", key, json.dumps(record))

    def write_as_another_user(self, times):
        request = json.dumps({"key": base64.b64encode(b"/another").decode()}).encode()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for _ in range(times):
            opener.open(self.url + "/v3/kv/put", request, timeout=30).close()

    def hide_restore(self):
        """Raises the revision and each node's stamp, so that only the nodes' other defences are left."""
        self.write_as_another_user(200)
        for key in self.contents():
            prefix, _, node = key.partition("/nodes/")
            if node.isdigit():
                self.ask("put", f"{prefix}/stamps/{node}", json.dumps({"format": 1, "stamp": 1_000_000}))

    def fill_up(self):
        """Starts again over its quota: it answers reads, and refuses writes until `make_room`."""
        self.kill()
        self.launch("--quota-backend-bytes=1")

        def refuses():
            try:
                self.ask("put", "/filler", "x")
            except AssertionError as error:
                return "space exceeded" in str(error)

        wait_until(refuses, "etcd to be full")

    def make_room(self):
        self.kill()
        self.launch()
        self.ask("alarm", "disarm")
        wait_until(self.answers, "etcd to take writes")

    def back_up(self):
        self.backups += 1
        backup = self.folder / f"etcd-backup-{self.backups}"
        self.ask("snapshot", "save", backup)
        return backup

    def copy_files(self):
        """A backup that keeps the raft log, as a snapshot of its machine would."""
        self.backups += 1
        self.kill()
        backup = shutil.copytree(self.data, self.folder / f"etcd-files-{self.backups}")
        self.start()
        return backup

    def put_files_back(self, backup, *, is_hidden):
        """A node that has saved a later revision notices this, so chance would decide unless the restore is hidden."""
        self.kill()
        shutil.rmtree(self.data)
        shutil.copytree(backup, self.data)
        self.start()
        if is_hidden:
            self.hide_restore()

    def wipe(self):
        """Starts again with nothing."""
        self.kill()
        shutil.rmtree(self.data)
        self.start()

    def restore(self, backup):
        """Starts again from a backup, and so issues the same revisions a second time."""
        self.kill()
        shutil.rmtree(self.data)
        # Restoring moved to a program of its own in etcd 3.5.
        self.tool(shutil.which("etcdutl") or "etcdctl", "snapshot", "restore", backup, *self.member)
        self.start()


def decoded(text):
    return base64.b64decode(text).decode(errors="replace")

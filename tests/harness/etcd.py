"""A real etcd of one member."""

import subprocess
import urllib.request

from .system import claim_ports, wait_until


class Etcd:
    def __init__(self, folder):
        port = claim_ports()
        self.folder = folder
        self.url = f"http://127.0.0.1:{port}"
        self.peer_url = f"http://127.0.0.1:{port + 1}"
        self.process = None

    def start(self):
        command = ["etcd", "--name", "test", "--data-dir", self.folder / "etcd"]
        command += ["--listen-client-urls", self.url, "--advertise-client-urls", self.url]
        command += ["--listen-peer-urls", self.peer_url]
        command += ["--initial-advertise-peer-urls", self.peer_url]
        command += ["--initial-cluster", f"test={self.peer_url}"]
        with open(self.folder / "etcd.log", "ab") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log)
        wait_until(self.answers, "etcd to start")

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

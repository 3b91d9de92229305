"""What the status and the runbook say to do about a full etcd works as it is printed."""

import os
import re
import subprocess
from pathlib import Path
from types import SimpleNamespace

from harness.case import ClusterCase
from harness.etcd import Etcd
from harness.system import wait_until

RUNBOOKS = Path(__file__).parents[1] / "docs/operating/runbooks.md"
QUOTA_BYTES = 3_000_000


class ThreeMembers(ClusterCase):
    def shell(self, command, text=""):
        variables = {"PATH": os.environ["PATH"], "ETCDCTL_ENDPOINTS": self.members[0].url}
        return subprocess.run(command, shell=True, input=text, capture_output=True, text=True, env=variables)

    def start_members(self, *options):
        for member in self.members:
            member.kill()
        for member in self.members:
            member.launch(*options)
        for member in self.members:
            wait_until(lambda it=member: self.answers(it), f"etcd at {member.url}")

    def answers(self, member):
        return self.shell(f"ETCDCTL_ENDPOINTS={member.url} etcdctl get /").returncode == 0

    def test_the_printed_commands_make_room_in_every_member(self):
        here = SimpleNamespace(prefix=[])
        homes = [SimpleNamespace(address=f"127.0.0.{it}", cable=f"host{it}", namespace=here) for it in (21, 22, 23)]
        self.members = [Etcd(self.folder, home, [it for it in homes if it is not home]) for home in homes]
        for member in self.members:
            self.addCleanup(member.kill)
        self.start_members()
        for _ in range(8):
            wait_until(lambda: self.shell("etcdctl put /other", "x" * 500_000).returncode == 0, "an old value")
        self.start(databases=1, users=1, etcd=",".join(it.url for it in self.members)).wait_healthy()
        self.start_members(f"--quota-backend-bytes={QUOTA_BYTES}")

        def advice():
            return re.findall(r"`(etcdctl [^`]*)`", self.cluster.command("status").stdout)

        commands = wait_until(advice, "the status to say what to do")
        self.assertEqual([it for it in commands if it not in RUNBOOKS.read_text()], [])
        for command in commands:
            done = self.shell(command)
            self.assertEqual(done.returncode, 0, f"{command}: {done.stderr}")
        for member in self.members:
            self.assertLess((member.data / "member/snap/db").stat().st_size, QUOTA_BYTES)
        wait_until(lambda: "Coordinator: up" in self.cluster.command("status").stdout, "writes to be taken")
        self.assertEqual(self.shell("etcdctl alarm list").stdout, "")

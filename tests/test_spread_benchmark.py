"""The steps of `candor-bench spread`, with all its machines on this one."""

import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path
from unittest import mock

from harness.case import ClusterCase
from harness.cluster import CANDOR, address, candor
from harness.etcd import Etcd
from harness.system import claim_ports, process_state, wait_until

BENCH = Path(__file__).parents[1] / "target/release/candor-bench"
SABOTAGED = os.environ.get("CANDOR_SABOTAGED") or Path(__file__).parents[1] / "target/sabotaged/release/candor"
USERS = 10
IDLERS = 15


class Spread(ClusterCase):
    def launch(self, *command, **options):
        process = subprocess.Popen([str(word) for word in command], text=True, **options)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def step(self, *arguments, code=0):
        process = self.launch(BENCH, "spread", *arguments, stdout=subprocess.PIPE)
        output = process.communicate(timeout=180)[0]
        self.assertEqual(process.returncode, code, output)
        return output

    def drive(self, manifest, share, start_at, **options):
        return self.launch(
            *(BENCH, "spread", "drive", "--cluster", manifest, "--share", share, "--shares", 2),
            *("--start-at", start_at, "--seconds", 6, "--group", "second=2", "--rate", 100, "--then", "5=0"),
            *("--users", USERS, "--idlers", IDLERS, "--record", self.folder / f"{share}.json"),
            **options,
        )

    def test_two_drivers_load_a_fleet_that_was_set_up_by_host_names(self):
        etcd, out = Etcd(self.folder), self.folder / "fleet"
        self.addCleanup(shutil.rmtree, out, ignore_errors=True)
        self.addCleanup(etcd.kill)
        etcd.start()
        self.step(
            *("setup", "--out", out, "--log-mib", 32, "--cache-mib", 16, "--candor", CANDOR, "--"),
            *(f"localhost:{claim_ports()}" for _ in range(3)),
            *("--etcd", etcd.url, "--databases", 3, "--data-dir", out, "--allow-unconfirmed-reads"),
        )
        for id in (1, 2, 3):
            (out / f"node{id}").mkdir()
            with open(self.folder / f"node{id}.log", "w") as log:
                self.launch(CANDOR, "node", "--config", out / f"node{id}.toml", stderr=log)
        manifest = out / "cluster.json"
        seen = self.step("watch", "--cluster", manifest, "--start-at", 0, "--seconds", 120, "--until-healthy")
        self.assertIn("nodes up 3, online 3", seen)
        (out / "users").write_text(self.step("accounts", 20))
        self.assertEqual(candor("user", "import", out / "users", "--config", out / "node1.toml").returncode, 0)

        start_at = int(time.time()) + 10
        drivers = [self.drive(manifest, share, start_at) for share in (0, 1)]
        self.assertEqual([driver.wait(timeout=300) for driver in drivers], [0, 0])
        merged = json.loads(self.step("merge", self.folder / "0.json", self.folder / "1.json"))
        for share in ("0", "1"):
            self.assertEqual(merged["outcomes"][share]["idlers"], IDLERS)
            self.assertGreater(merged["outcomes"][share]["messages_read_back"], 200 * USERS)
        half = self.step("report", self.folder / "0.json", "--window", "fault:1:5:second", code=1)
        self.assertIn("share 1 has no record", half)

    def test_mail_that_vanishes_fails_the_run(self):
        node = self.start(users=USERS, password="bench").nodes[0]
        intruder = node.imap(address(USERS - 1), "bench")
        driver = self.drive(self.cluster.dir / "cluster.json", 0, int(time.time()) + 10, stderr=subprocess.PIPE)
        next(line for line in driver.stderr if "gathering idlers" in line)
        driver.send_signal(signal.SIGSTOP)
        for command in ("SELECT INBOX", "STORE 1:7 +FLAGS (\\Deleted)", "EXPUNGE"):
            intruder.ok(command)
        driver.send_signal(signal.SIGCONT)
        driver.communicate(timeout=300)
        self.assertEqual(driver.returncode, 1)
        report = self.step("report", self.folder / "0.json", code=1)
        self.assertRegex(report, f"share 0: .*Lost: .*{address(USERS - 1)}")
        self.assertIn("\n0 time-outs", report)

    def test_a_driver_sends_the_clients_of_a_silent_node_elsewhere(self):
        lost = self.start().nodes[1]
        driver = self.drive(self.cluster.dir / "cluster.json", 0, int(time.time()) + 10, stderr=subprocess.PIPE)
        next(line for line in driver.stderr if "the load starts" in line)
        self.launch(BENCH, "spread", "lose", "--start-at", int(time.time()), "--from", 3, "--to", 900, lost.pid)
        complaints = driver.communicate(timeout=300)[1]
        self.assertEqual(driver.returncode, 0, complaints)
        wait_until(lambda: process_state(lost.pid)[0] == "T", "the node to be silent")

    def test_thin_copies_claim_200_gb_pass_the_scrubber_and_serve_mail(self):
        self.enterContext(mock.patch.dict(os.environ, CANDOR_SABOTAGE="thin-copies,no-uid-skip"))
        self.enterContext(mock.patch("harness.cluster.CANDOR", os.path.abspath(SABOTAGED)))
        node = self.start(databases=1).nodes[0]
        driver = self.drive(self.cluster.dir / "cluster.json", 0, int(time.time()) + 10)
        self.assertEqual(driver.wait(timeout=300), 0)
        wait_until(lambda: node.count("scrubbed_to") > 5000, "the scrubber to pass the mail", seconds=180)
        self.assertEqual(node.count("pages"), 200 * 10**9 // node.status()["page_bytes"])
        self.assertEqual(node.count("pages_detected"), 0)

"""What an operator sees of lying disks, and does with them."""

import contextlib
import datetime
import json
import os
import pty
import re
import subprocess
import termios
import time

from harness import mail
from harness.case import ClusterCase
from harness.cluster import CANDOR, candor
from harness.disk import PAGE_BYTES, Pages
from harness.lying import LyingCase
from harness.system import claim_ports, connect, wait_until


class Incidents(LyingCase):
    def test_each_fault_is_recorded_and_the_record_survives_a_restart(self):
        self.use_only("exact_patches")
        writes = self.write_mail(0)
        active, *passives = self.roles(0)
        began = time.time()
        writes.lose_on(active)
        self.read_copy(active, writes)
        self.await_repair(writes, active)
        recorded = lambda: self.incidents_of(active, writes)
        wait_until(lambda: len(recorded()) >= len(writes.new), "an incident for each page")
        incidents = recorded()
        self.assertEqual(sorted(incident["page"] for incident in incidents), sorted(writes.new))
        for incident in incidents:
            when = datetime.datetime.fromisoformat(incident["time"]).timestamp()
            self.assertTrue(began - 1 <= when <= time.time(), incident)
            self.assertIn(str(active.data), incident["disk"])
            self.assertRegex(incident["expected"], r"^\d+:\d+$")
            self.assertNotEqual(incident["found"], incident["expected"])
            self.assertIn(incident["source"], [f"node {node.id}" for node in passives])
            self.assertEqual(incident["refused"], [])
            self.assertTrue(0 <= incident["took_ms"] < 60_000, incident)
        [index] = (incident for incident in incidents if incident["page"] in writes.index)
        self.assertEqual(index["kind"], "stale")
        self.assertRegex(index["found"], r"^\d+:\d+$")

        self.load.excuse(*self.cluster.nodes)
        for node in self.cluster.nodes:
            node.kill()
        for node in self.cluster.nodes:
            node.start()
        self.recover()
        self.assertCountEqual(recorded(), incidents)
        times = [incident["time"].rstrip("Z").partition(".") for incident in self.cluster.incidents()]
        times = [(seconds, fraction.ljust(9, "0")) for seconds, _, fraction in times]
        self.assertEqual(times, sorted(times, reverse=True))
        self.assertEqual(len(passives[0].admin("GET", "/v1/incidents?limit=3")["incidents"]), 3)
        printed = self.cluster.command("incidents").stdout
        self.assertRegex(printed, rf"{index['page']} .*stale.*{index['expected']}")
        self.check_history()


class Commands(LyingCase):
    def fault(self, node, *arguments):
        result = self.cluster.command("fault", "--node", node.id, *arguments)
        self.assertEqual(result.returncode, 0, result.stderr)
        return result.stdout

    def test_verify_repairs_what_fault_did_to_one_node(self):
        writes = self.write_cold_mail(1).of_a_body()
        [page] = writes.new
        victim = self.roles(1)[1]
        place = ("--database", 1, "--file", "pages", "--offset", page * PAGE_BYTES + 5000)
        self.fault(victim, "flip-bit", *place)
        for node in self.cluster.nodes:
            self.assertEqual(writes.wrong_on(node), [page] * (node is victim))
        self.assertEqual(json.loads(self.fault(victim, "show", "--json"))["damaged_pages"], 1)

        result = self.cluster.command("verify", "--json")
        self.assertEqual(result.returncode, 0, result.stderr)
        reports = json.loads(result.stdout)["databases"]
        self.assertEqual([(r["bad"], r["repaired"]) for r in reports], [(0, 0), (1, 1), (0, 0)])
        self.await_repair(writes, victim)
        self.assertEqual(json.loads(self.fault(victim, "show", "--json"))["damaged_pages"], 0)

        self.fault(victim, "rates", "drop=0.5", "--files", "pages")
        self.load.fill(self.load.cool, 1, 100_000)
        self.cluster.checkpoint()
        self.fault(victim, "clear")
        self.assertGreater(victim.ledger()["effective"]["drop"], 0)
        self.assertEqual(self.cluster.command("verify").returncode, 0)
        self.check_history()

    def test_verify_shows_a_progress_bar_on_a_terminal(self):
        self.wrap_log(0)
        ours, theirs = pty.openpty()
        termios.tcsetwinsize(theirs, (24, 100))
        command = [CANDOR, "verify", "--dir", self.cluster.dir]
        environment = {**os.environ, "TERM": "xterm"}
        process = subprocess.Popen(command, stdout=theirs, stderr=theirs, env=environment)
        os.close(theirs)
        shown = b""
        with contextlib.suppress(OSError):
            while piece := os.read(ours, 4096):
                shown += piece
        self.assertEqual(process.wait(), 0, shown)
        self.assertIn("█░", shown.decode())
        self.check_history()


class HonestDisks(ClusterCase):
    def test_fault_is_refused_without_faulty_disks(self):
        node = self.start(databases=1).nodes[0]
        self.cluster.checkpoint()
        before = Pages(node, 0).digest()
        place = {"database": 0, "file": "pages", "offset": 100}
        request = {"action": "flip-bit", **place}
        self.assertEqual(node.http("POST", "/v1/faults", f"Bearer {node.token}", request)[0], 409)
        self.assertEqual(node.http("POST", "/v1/faults", None, request)[0], 401)
        options = [f"--{name}={value}" for name, value in place.items()]
        result = self.cluster.command("fault", "--node", node.id, "flip-bit", *options)
        self.assertEqual(result.returncode, 1)
        self.assertRegex(result.stderr, "faulty.disks")
        self.assertEqual(Pages(node, 0).digest(), before)
        self.assert_copies_identical()


class Drill(ClusterCase):
    def test_shows_the_faults_that_its_nodes_recorded_and_ends_with_identical_copies(self):
        temporary, port = self.folder / "drill", claim_ports()
        temporary.mkdir()
        environment = {**os.environ, "TMPDIR": str(temporary)}
        result = candor("drill", "--base-port", port, "--keep", seconds=300, env=environment)
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
        self.assertRaises(ConnectionError, connect, f"127.0.0.1:{port}", 5)
        printed = result.stdout.replace(",", "")
        acts = re.split(r"(?m)^Act ", printed)[1:]
        self.assertGreaterEqual(len(acts), 3, printed)
        for act in acts:
            for row in ("injected", "caught", "repaired", "clients"):
                self.assertRegex(act, rf"(?m)^  {row} +[1-9]")
        self.assertRegex(printed, "(?m)^PASSED")

        caught = sum(map(int, re.findall(r"(?m)^  caught +(\d+)", printed)))
        logs = "".join(path.read_text() for path in temporary.glob("*/node*/log"))
        self.assertIn("the write was lost", logs)
        records = b"".join(path.read_bytes() for path in temporary.glob("*/node*/data/incidents/*"))
        self.assertGreaterEqual(len(records.splitlines()), caught)
        for database in range(3):
            files = temporary.glob(f"*/node*/data/db{database}/pages")
            first, *others = (mail.digest(path.read_bytes()) for path in files)
            self.assertEqual(others, [first, first])

"""The runner keeps floods away from timed tests, reports every failure, and leaves no process behind."""

import contextlib
import io
import json
import os
import random
import signal
import sys
import tempfile
import unittest
from collections import Counter
from pathlib import Path
from unittest import mock

from harness.system import is_running, wait_until

sys.path.append(str(Path(__file__).resolve().parents[1] / "scripts"))
from suite import changes, classes, cli, log_assertions, memory_disk, times, users  # noqa: E402
from suite.jobs import ROOT, Job, Kind, Usage  # noqa: E402
from suite.plan import Plan  # noqa: E402
from suite.schedule import Limits, Schedule, Spare  # noqa: E402

MODULE_WITH_A_FAILOVER = """
class Case(FaultCase):
    def test_calm(self):
        self.run_load(1)

    def test_kill(self):
        self.run_load(1)

        self.strike(node, node.kill)
"""
MODULE_WITH_A_LONG_DIFF = """import unittest
class Case(unittest.TestCase):
    maxDiff = None
    def test_it(self):
        self.assertEqual([], list(range(99)))
"""
MEMORY_MB = 100_000


def job(name, kind, seconds=10, cores=0.5, mb_per_second=0, memory_mb=0, **options):
    expected = Usage(seconds, seconds * cores, seconds * mb_per_second, memory_mb)
    return Job(name, kind, [], expected=expected, **options)


def machine(cores=32, has_memory_disks=False):
    return Limits.for_machine(cores, MEMORY_MB, has_memory_disks)


def start_all(schedule, spare_share=1.0, free_mb=MEMORY_MB):
    return [started.name for started in iter(lambda: schedule.take(Spare(32 * spare_share, free_mb)), None)]


class Scheduling(unittest.TestCase):
    def test_every_job_runs_once_and_only_beside_those_that_it_may(self):
        for seed in range(80):
            dice = random.Random(seed)
            jobs = [job("build", Kind.STEP)]
            for number in range(100):
                kind, needs = dice.choice(list(Kind)), dice.choice([(), ("build",)])
                jobs.append(job(str(number), kind, dice.randint(1, 99), dice.choice([0.1, 1, 40]), needs=needs))
            schedule, started = Schedule(jobs, machine(dice.choice([1, 2, 8, 32]), has_memory_disks=seed >= 40)), []
            while len(schedule.passed) < len(jobs):
                started += start_all(schedule, dice.choice([0.0, 1.0]))
                kinds = Counter(running.kind for running in schedule.running if not running.is_in_memory)
                if kinds[Kind.TIMED]:
                    self.assertLessEqual(kinds.keys(), {Kind.TIMED, Kind.LIGHT}, seed)
                if kinds[Kind.ALONE]:
                    self.assertEqual(kinds.total(), 1, seed)
                self.assertLessEqual(kinds[Kind.DISK], schedule.limits.of_kind[Kind.DISK], seed)
                self.assertTrue(all(schedule.passed.issuperset(running.needs) for running in schedule.running), seed)
                schedule.finish(dice.choice(schedule.running), passed=True)
            self.assertCountEqual(started, [each.name for each in jobs], seed)

    def test_the_longest_start_first_and_beside_the_simulator(self):
        jobs = [job(f"{seconds} s", Kind.UNCLASSED, seconds) for seconds in (5, 90, 30)] + [job("sim", Kind.SEARCH)]
        self.assertEqual(start_all(Schedule(jobs, machine().with_tests_at_once(2))), ["sim", "90 s", "30 s"])

    def test_more_than_a_few_start_only_while_the_machine_has_time(self):
        for cores, spare_share, count in ((0.1, 0.1, 8), (0.1, 0.9, 12), (2, 0.9, 11)):
            jobs = [job(str(number), Kind.LIGHT, cores=cores) for number in range(99)]
            self.assertEqual(len(start_all(Schedule(jobs, machine()), spare_share)), count)

    def test_fewer_writers_start_beside_a_timed_test(self):
        writers = [job(str(number), Kind.LIGHT, mb_per_second=60) for number in range(99)]
        for first, count in ((Kind.UNCLASSED, 12), (Kind.TIMED, 11)):
            self.assertEqual(len(start_all(Schedule([job("first", first), *writers], machine()))), count)

    def test_timed_tests_keep_the_disk_and_run_beside_floods_that_are_in_memory(self):
        jobs = [job(kind.value, kind) for kind in (Kind.TIMED, Kind.DISK, Kind.LIGHT)]
        schedule = Schedule(jobs, machine(has_memory_disks=True))
        start_all(schedule)
        places = {running.name: running.is_in_memory for running in schedule.running}
        self.assertEqual(places, {"timed": False, "disk": True, "light": True})

    def test_tests_start_only_while_memory_is_neither_booked_nor_taken_by_others(self):
        jobs = [job(str(number), Kind.LIGHT, memory_mb=10_000) for number in range(9)]
        limits = machine(has_memory_disks=True).with_tests_at_once(9)
        for free_mb, count in ((MEMORY_MB, 6), (15_000, 1), (0, 1)):
            self.assertEqual(len(start_all(Schedule(jobs, limits), free_mb=free_mb)), count)

    def test_a_test_that_is_too_large_for_memory_gets_the_disk(self):
        schedule = Schedule([job("large", Kind.DISK, memory_mb=MEMORY_MB)], machine(has_memory_disks=True))
        self.assertFalse(schedule.take(Spare(32, MEMORY_MB)).is_in_memory)


class Planning(unittest.TestCase):
    def test_a_test_that_no_list_has_gets_a_safe_class(self):
        name = "test_unlisted.Case.test_it"
        self.assertIs(classes.class_of(name, "", None), Kind.UNCLASSED)
        self.assertIs(classes.class_of(name, MODULE_WITH_A_FAILOVER, None), Kind.TIMED)

    def test_a_failover_that_is_added_to_a_light_module_is_timed(self):
        for method, kind in (("test_calm", Kind.LIGHT), ("test_kill", Kind.TIMED)):
            self.assertIs(classes.class_of(f"test_imap.Case.{method}", MODULE_WITH_A_FAILOVER, None), kind)

    def test_a_light_test_that_is_on_record_as_a_flood_is_treated_as_one(self):
        kinds = {Usage(9, 9, 9): Kind.LIGHT, Usage(9, 9, 9000): Kind.DISK}
        kinds |= {Usage(9, 9, 900): Kind.UNCLASSED, Usage(9, 90, 9): Kind.UNCLASSED}
        for usage, kind in kinds.items():
            self.assertIs(classes.class_of("test_imap.Imap.test_it", "", usage), kind)

    def test_a_record_gives_an_unlisted_test_its_class(self):
        for usage, kind in ((Usage(9, 9, 9), Kind.LIGHT), (Usage(9, 9, 9000), Kind.DISK)):
            self.assertIs(classes.class_of("test_unlisted.Case.test_it", "", usage), kind)
            self.assertIs(classes.class_of("test_unlisted.Case.test_it", MODULE_WITH_A_FAILOVER, usage), Kind.TIMED)

    def test_the_failover_amid_large_messages_runs_alone(self):
        name = "test_failover.WithEtcd.test_large_messages_in_flight_at_a_kill_arrive_whole"
        self.assertIs(Plan().black_box_test(name, is_built=True).kind, Kind.ALONE)

    def test_each_test_binary_is_a_job_and_examples_are_not(self):
        def artifact(folder, kind, is_test):
            manifest, target = str(ROOT / folder / "Cargo.toml"), {"kind": [kind], "name": "x"}
            return {"manifest_path": manifest, "target": target, "profile": {"test": is_test}, "executable": "/x"}

        built = [artifact("checks/sim", "test", True), artifact("checks/sim", "example", False)]
        built += [artifact("crates/candor", "bin", True), {"reason": "build-finished"}]
        found = {each.name: each.kind for each in Plan().rust_tests("\n".join(map(json.dumps, built)))}
        self.assertEqual(found, {"checks/sim:test:x": Kind.SEARCH, "crates/candor:bin:x": Kind.CPU})

    def test_every_step_that_another_needs_is_planned(self):
        for plan in (Plan(), Plan(is_quick=True)):
            steps = plan.everything()
            tests = steps[-1].then(" ".join(f"{path.stem}.Case.test_it" for path in ROOT.glob("tests/test_*.py")))
            self.assertIn("test_imap.Case.test_it", [test.name for test in tests])
            needed = {need for each in steps + tests for need in each.needs}
            self.assertLessEqual(needed, {step.name for step in steps})


class Changes(unittest.TestCase):
    def test_a_changed_method_counts_alone_and_a_changed_helper_for_its_whole_module(self):
        calm, kill, new = names = [f"test_it.Case.test_{name}" for name in ("calm", "kill", "new")]
        for now, wanted in (
            (f"import os  # A comment.{MODULE_WITH_A_FAILOVER}", []),
            (MODULE_WITH_A_FAILOVER.replace("node.kill", "node.pause"), [kill]),
            (f"{MODULE_WITH_A_FAILOVER}    def test_new(self): pass", [new]),
            (f"{MODULE_WITH_A_FAILOVER}    def setUp(self): pass", [calm, kill, new]),
        ):
            self.assertEqual(changes.changed_among(names, MODULE_WITH_A_FAILOVER, now), wanted, now)
        self.assertEqual(changes.changed_among(names, "", MODULE_WITH_A_FAILOVER), names)

    def test_a_change_to_the_harness_counts_for_the_tests_that_reach_it(self):
        before = {
            "harness.node": "class Node:\n def kill(self): signal(9)\n def pause(self): signal(19)\nPORT = 1",
            "harness.case": "from .node import PORT\nclass Base:\n def setUp(self): listen(PORT)",
            "test_it": "from harness.case import Base\nclass Case(Base):\n def crash(self): node.kill()\n"
            " def test_kill(self): self.crash()\n def test_pause(self): node.pause()",
            "test_apart": "class Case:\n def test_kill(self): process.kill()",
        }
        kill, pause, _ = tests = ["test_it.Case.test_kill", "test_it.Case.test_pause", "test_apart.Case.test_kill"]
        for old, new, wanted in (("(9)", "(15)", [kill]), ("= 1", "= 2", [kill, pause]), ("= 1", "= 1  # Free.", [])):
            now = before | {"harness.node": before["harness.node"].replace(old, new)}
            self.assertEqual(users.users_of_changes(tests, before, now), wanted, new)


class LogAssertions(unittest.TestCase):
    def test_a_line_may_be_awaited_or_denied_but_not_asserted(self):
        for code, is_refused in (
            ("self.assertIn('up', node.logged())", True),
            ("log = node.log.read_text(); self.assertRegex(log, 'up')", True),
            ("self.assertEqual(node.logged().count('up'), 2)", True),
            ("self.assertEqual(len(node.await_logged('up', 2)), 2)", False),
            ("self.assertNotIn('down', node.logged())", False),
            ("self.assertEqual(node.logged().count('down'), 0)", False),
            ("self.assertTrue(node.answers(), node.logged())", False),
        ):
            self.assertEqual(bool(list(log_assertions.lines_in(f"def test(self): {code}"))), is_refused, code)


class Running(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.enterContext(mock.patch("tempfile.tempdir", str(self.folder)))
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            self.addCleanup(signal.signal, number, signal.getsignal(number))

    def shell(self, name, script, kind=Kind.LIGHT, **options):
        return Job(name, kind, ["bash", "-c", script], self.folder, is_black_box=kind is Kind.LIGHT, **options)

    def run_jobs(self, *jobs, in_memory=False, **options):
        if in_memory and not memory_disk.is_possible():
            self.skipTest("disks in memory need root")
        with contextlib.redirect_stdout(io.StringIO()) as output:
            code = cli.run(jobs, machine(has_memory_disks=in_memory).with_tests_at_once(4), **options)
        return code, output.getvalue().splitlines()

    def assert_ended(self, count):
        pids = (self.folder / "pids").read_text().split()
        self.assertEqual([is_running(int(pid)) for pid in pids], [False] * count)

    def test_the_last_line_counts_the_tests_of_every_job(self):
        binary = self.shell("binary", "echo 'test result: ok. 7 passed; 0 failed; 1 ignored'", Kind.CPU)
        build = self.shell("build", "true", Kind.STEP, then=lambda _: [binary])
        code, lines = self.run_jobs(build, self.shell("test", "true", needs=["build"]))
        self.assertEqual((code, lines[-1]), (0, "8 passed, 0 failed"))
        self.assertEqual(list(self.folder.iterdir()), [])

    def test_a_failed_step_fails_the_run_and_is_named_at_the_end_with_its_log(self):
        build = self.shell("build", "echo the reason >&2; false", Kind.STEP)
        code, lines = self.run_jobs(build, self.shell("a", "touch ran", needs=["build"]), self.shell("b", "true"))
        self.assertEqual((code, lines[-1]), (1, "1 passed, 2 failed"))
        self.assertEqual(Path(lines[-4].removeprefix("FAIL build: "), "test.log").read_text(), "the reason\n")
        self.assertEqual(lines[-3].strip(), "the reason")
        self.assertFalse((self.folder / "ran").exists())

    def test_the_last_lines_have_the_assertion_however_long_its_message(self):
        (self.folder / "lists.py").write_text(MODULE_WITH_A_LONG_DIFF)
        panic = "echo \"thread 'it' panicked at a.rs:7:\"; echo not equal; seq 99; false"
        for script, words in (
            (f"{sys.executable} -m unittest lists", r"(?s)line 5, in test_it.*assertEqual.*Lists differ"),
            (panic, r"a.rs:7:\s+not equal"),
        ):
            _, lines = self.run_jobs(self.shell("failing", script))
            self.assertRegex("\n".join(lines[-13:]), words)

    def test_a_binary_that_crashes_or_is_missing_fails(self):
        crash = self.shell("crash", "echo 'test result: ok. 2 passed; 0 failed;'; kill -KILL $$", Kind.CPU)
        code, lines = self.run_jobs(crash, Job("missing", Kind.CPU, [str(self.folder / "missing")]))
        self.assertEqual((code, lines[-1]), (1, "2 passed, 2 failed"))

    def test_a_test_past_its_limit_fails_and_leaves_no_process_even_in_another_session(self):
        script = "sleep 99 & echo $! >pids; setsid sleep 99 & echo $! >>pids; wait"
        code, lines = self.run_jobs(self.shell("slow", script, limit_seconds=3))
        self.assertEqual((code, lines[-1]), (1, "0 passed, 1 failed"))
        self.assertIn("still running after 3 s", "\n".join(lines))
        self.assert_ended(2)

    def test_a_signal_ends_every_job_and_fails_the_run(self):
        code, lines = self.run_jobs(self.shell("long", f"sleep 99 & echo $! >pids; kill {os.getpid()}; wait"))
        self.assertEqual((code, lines[-1]), (1, "0 passed, 1 failed"))
        self.assert_ended(1)

    def test_a_failed_test_in_memory_had_ext4_to_itself_and_leaves_its_files(self):
        script = "cd $CANDOR_TEST_DIR; found=$(ls; findmnt -no FSTYPE,SOURCE . | tail -1); echo $found >found; false"
        _, lines = self.run_jobs(self.shell("failing", script), in_memory=True)
        folder = Path(lines[-2].removeprefix("FAIL failing: "))
        self.assertRegex((folder / "found").read_text(), r"^ext4 /dev/loop\d+$")
        self.assertFalse(folder.is_mount())

    def test_no_loop_device_is_left_after_a_kill_of_the_test_and_its_supervisor(self):
        def images():
            found = []
            for path in Path("/sys/block").glob("loop*/loop/backing_file"):
                with contextlib.suppress(OSError):
                    found.append(Path("/sys/block", path.parts[3], "diskseq").read_text())
            return found

        script = "device=$(findmnt -no SOURCE $CANDOR_TEST_DIR | tail -1); cat /sys/block/${device#/dev/}/diskseq >seq"
        self.assertEqual(self.run_jobs(self.shell("killed", f"{script}; kill -KILL $PPID $$"), in_memory=True)[0], 1)
        # The kernel gives each image a sequence number that it never uses again.
        sequence = (self.folder / "seq").read_text()
        self.assertRegex(sequence, r"^\d+$")
        wait_until(lambda: sequence not in images(), "the loop device to be freed")

    def test_a_whole_run_drops_the_record_of_a_test_that_is_gone_and_keeps_that_of_one_that_failed(self):
        record = self.folder / "times.tsv"
        times.write(record, dict.fromkeys(["gone", "failing"], Usage(1, 2, 3, 4)))
        self.run_jobs(self.shell("failing", "false"), self.shell("new", "true"), record_to=record, is_whole=True)
        self.assertEqual(times.read(record).keys(), {"failing", "new"})
        self.assertEqual(times.read(record)["failing"], Usage(1, 2, 3, 4))

    def test_a_record_has_the_work_of_orphans_and_keeps_other_tests(self):
        record = self.folder / "times.tsv"
        times.write(record, {"other": Usage(1, 2, 3)})
        burn = f"{sys.executable} -c 'import time\nwhile time.process_time() < 1: pass'"
        script = f"( ({burn}; touch done) & ); until [ -e done ]; do sleep 0.5; done"
        self.assertEqual(self.run_jobs(self.shell("busy", script), record_to=record)[0], 0)
        self.assertEqual(times.read(record)["other"], Usage(1, 2, 3))
        self.assertGreaterEqual(times.read(record)["busy"].cpu_seconds, 1)

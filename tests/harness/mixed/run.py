"""One run: the cluster, its episodes, and what must hold after each of them and at the end."""

import contextlib
import json
import random
import threading
import time
import traceback
from collections import Counter

from ..checker import KINDS_OF_REQUEST
from ..disk import Pages
from ..syncing.checks import KINDS_OF_RECORD
from ..system import wait_until
from .ground import Ground
from .plan import Plan, Reach
from .shifts import Shifts
from .stage import NO_ANSWER, OUTAGE_LIMIT_SECONDS, Stage

EPISODE_LIMIT_SECONDS = 240
HEALING_LIMIT_SECONDS = 60
MOST_AMBUSHES = 4
FAST_SCRUBBING = {"scrub_mib_per_second": 64, "scrub_every_seconds": 1}


class Run:
    def __init__(self, folder, seed, seconds, **plan_options):
        self.folder = folder
        self.seed = seed
        self.seconds = seconds
        self.plan = Plan(seed, **plan_options)
        self.liars = ()
        # The nodes whose disks have lied or failed since they were last mended.
        self.harmed = set()
        self.ever_lied = set()
        self.accusations = Counter()
        self.effective = Counter()
        self.figures = Counter()
        self.failures = []
        self.second_chances = 3

    def perform(self):
        """Returns the run's figures. It has passed if their list of failures is empty."""
        with Ground(self.folder, self.plan) as ground:
            self.cluster = ground.cluster
            self.shifts = Shifts(self.folder, self.cluster, self.seed)
            self.stage = Stage(self.folder, ground, self.shifts)
            self.stage.note(f"seed {self.seed}, {self.plan}")
            self.shifts.start()
            try:
                self.play()
                self.finish()
            except Exception as error:
                self.stage.note(f"FAILED: {traceback.format_exc()}")
                self.failures.append(str(error) if type(error) is AssertionError else repr(error))
                self.break_off()
            self.check_record()
        return {
            "seed": self.seed,
            "plan": str(self.plan),
            "failures": self.failures,
            "faults": self.effective,
            "requests": self.shifts.outcomes,
            "violations": Counter(kind for kind, _ in self.shifts.violations),
            **self.figures,
        }

    def play(self):
        self.shifts.await_mail(time.monotonic(), self.cluster.nodes, HEALING_LIMIT_SECONDS)
        while self.figures["seconds"] < self.seconds or self.plan.untried:
            episode = self.plan.next_episode()
            if len(self.liars) > 1 or (self.liars and episode.liars not in ((), self.liars)):
                self.mend_disks()
            self.liars = episode.liars or self.liars
            self.harmed |= {step.node for step in episode.steps if "error" in step.kind.name}
            self.harmed |= set(episode.liars)
            self.ever_lied |= set(episode.liars)
            self.shifts.change_if_due()
            self.perform_episode(episode)
            if not self.plan.untried and self.figures["seconds"] >= self.seconds:
                self.try_again_what_had_no_effect()
            assert not self.shifts.violations, "the history of an earlier shift broke a promise"

    def without_effect(self):
        return [kind for kind in self.plan.kinds if not self.effective[kind.name]]

    def try_again_what_had_no_effect(self):
        """Other faults may have left it nothing to strike."""
        if self.second_chances:
            self.second_chances -= 1
            self.plan.untried = self.without_effect()

    def perform_episode(self, episode):
        stage, load, nodes = self.stage, self.shifts.load, self.cluster.nodes
        disturbed = episode.disturbed()
        stage.survivors = [n for n in nodes if disturbed is not None and n.id not in disturbed]
        self.figures["episodes"] += 1
        lines = [f"episode {self.figures['episodes']}: liars {self.liars}, disturbed {disturbed}"]
        stage.note("\n    ".join(lines + [*map(str, episode.steps), self.cluster.summary()]))
        ambushes = self.lay_ambushes(episode.steps)
        began = time.monotonic()
        load.excuse(*(node for node in nodes if node not in stage.survivors))
        for ambush in ambushes:
            ambush.start()
        spans = self.perform_steps(episode.steps)
        for ambush in ambushes:
            ambush.join()

        stage.note("all faults have ended")
        stage.await_healthy()
        self.shifts.await_mail(time.monotonic(), nodes, HEALING_LIMIT_SECONDS)
        # A resting client has yet to learn that its connection broke.
        time.sleep(load.longest_rest_seconds)
        load.end_outages()
        stage.note("healthy")
        self.assert_no_sound_disk_is_accused()

        self.figures["seconds"] += time.monotonic() - began
        self.figures["seconds_in_force"] += covered(spans)
        self.record_most("longest_outage", self.shifts.longest_gap(began, nodes)[0])
        for node in stage.survivors:
            seconds, since, database = self.shifts.longest_gap(began, [node])
            self.record_most("longest_outage_of_one_fault", seconds)
            what = f"database {database} saved nothing through node {node.id} for {seconds:.1f} s"
            assert seconds <= OUTAGE_LIMIT_SECONDS, f"{what} from {since:.3f}"

    def assert_no_sound_disk_is_accused(self):
        """Repair would hide a write that the node itself had lost."""
        for node in self.cluster.nodes:
            lines = [line for line in node.logged().splitlines() if "write was lost" in line]
            new, self.accusations[node.id] = lines[self.accusations[node.id] :], len(lines)
            assert node.id in self.harmed or not new, f"node {node.id}'s disk is sound: {new[0]}"

    def lay_ambushes(self, steps):
        """The load's clients soon hang in a fault. These send their requests in the midst of it."""
        timers = []
        for step in steps[:MOST_AMBUSHES]:
            delay = random.Random(step.seed).uniform(0.1, 0.2 + min(step.seconds, 3))
            send_requests = self.shifts.load.ambush(self.cluster.node(step.node))
            timers.append(threading.Timer(step.at + delay, send_requests))
        return timers

    def record_most(self, figure, value):
        self.figures[figure] = max(self.figures[figure], value)

    def perform_steps(self, steps):
        """Returns when each was in force."""
        spans, errors = [], []

        def perform(step):
            time.sleep(step.at)
            since = time.monotonic()
            self.stage.note(f"begin {step}")
            try:
                effect = step.kind.act(self.stage, step, random.Random(step.seed))
            except Exception as error:
                return errors.append(error)
            self.stage.note(f"end of {step.kind.name}{'' if effect else ', WITHOUT EFFECT'}")
            if effect:
                self.effective.update([step.kind.name])
            harmful = effect and step.kind.reach != Reach.NOBODY
            spans.append((since, time.monotonic() if harmful else since))

        for step in steps:
            threading.Thread(target=perform, args=[step], daemon=True).start()
        ended = lambda: errors or len(spans) == len(steps)
        wait_until(ended, "the episode's faults to end", EPISODE_LIMIT_SECONDS, pause=0.05)
        if errors:
            raise errors[0]
        return spans

    def mend_disks(self):
        """Has all damage found and repaired, so that another disk may lie."""
        self.stage.note(f"mending the disks of {self.liars}")
        liars = [node for node in self.cluster.nodes if node.id in self.liars]
        for node in liars:
            self.scrub(node)
        for database in self.shifts.databases:
            report = self.cluster.verify(database)
            assert not report["unrepairable"], f"verify of database {database}: {report}"
        self.stage.await_healthy()
        self.assert_no_sound_disk_is_accused()
        self.liars, self.harmed = (), set()

    def scrub(self, node):
        def passes():
            return [copy["scrub_passes"] for copy in node.copies().values()]

        usual, before = node.admin("GET", "/v1/repair"), passes()
        node.set_repair(**FAST_SCRUBBING)
        wait_until(
            lambda: all(now >= then + 2 for now, then in zip(passes(), before)),
            lambda: f"two more passes of node {node.id}'s scrubber than {before}: {node.copies()}",
            HEALING_LIMIT_SECONDS,
            pause=0.2,
        )
        node.set_repair(**usual)

    def finish(self):
        self.mend_disks()
        self.shifts.stop()
        self.shifts.read_everything()
        for database in self.shifts.databases:
            report = self.cluster.verify(database)
            found = [report[name] for name in ("bad", "unrepairable", "copies_identical")]
            assert found == [0, 0, True], f"last verify of database {database}: {report}"
            # The active may still be tidying.
            what = lambda: f"the same pages in database {database}: {self.unlike_pages(database)}"
            wait_until(lambda: not self.unlike_pages(database), what, 20, pause=1)
        self.stage.assert_alive()
        idle = [kind.name for kind in self.without_effect()]
        assert not idle, f"vacuous: {idle} never took effect"

    def unlike_pages(self, database):
        """By the files themselves. Only a liar may have a stray write beyond the last page."""
        self.cluster.checkpoint()
        copies = self.cluster.databases()[database]["copies"]
        first, *others = (Pages(self.cluster.node(copy["node"]), database) for copy in copies)
        images = first.get(range(max(copy["pages"] for copy in copies)))
        unlike = [number for other in others for number in other.unlike(images)]
        for id in {copy["node"] for copy in copies} - self.ever_lied:
            pages = Pages(self.cluster.node(id), database).all()
            unlike += [n for n, image in pages.items() if n not in images and any(image)]
        return unlike

    def break_off(self):
        """Saves what the nodes say, and stops them so that their disks stay as they are."""

        def save_evidence(node):
            with contextlib.suppress(*NO_ANSWER):
                evidence = {"status": node.status(), "ledger": node.ledger()}
                (self.folder / f"node{node.id}.json").write_text(json.dumps(evidence, indent=1))

        threads = [
            threading.Thread(target=save_evidence, args=[node], daemon=True)
            for node in self.cluster.nodes
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join(5)
        self.shifts.load.excuse(*self.cluster.nodes)
        self.stage.close()
        self.shifts.abandon()

    def check_record(self):
        self.shifts.settle_all()
        if violations := self.shifts.violations:
            lines = [f"{kind}: {detail}\n" for kind, detail in violations]
            (self.folder / "violations.log").write_text("".join(lines))
            self.failures.append(f"{len(lines)} violations, such as {lines[0].strip()}")
        for node in self.cluster.nodes:
            if "panicked" in (log := node.logged()):
                self.failures.append(f"node {node.id}: {log[log.index('panicked') :][:400]}")
        kinds = KINDS_OF_REQUEST + KINDS_OF_RECORD
        missing = [kind for kind in kinds if not self.shifts.succeeded[kind]]
        if missing and not self.failures:
            self.failures.append(f"vacuous: the load has no {missing}")


def covered(spans):
    """How many seconds lie within any of the spans."""
    total, reached = 0, 0
    for start, end in sorted(spans):
        total += max(0, end - max(start, reached))
        reached = max(reached, end)
    return total

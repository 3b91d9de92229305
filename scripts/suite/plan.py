"""The jobs of a run: the steps, and the tests that they find."""

import json
import os
import sys
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from . import classes, machine, times
from .jobs import ROOT, TESTS, Job, Kind, Usage
from .supervise import IDLE_NICENESS

TEST_LIMIT_SECONDS = 600
# Every black-box test waits for the release build, so the other builds give way to it.
BUILD_NICENESS = 10
CORES_PER_TEST_THREAD = 4
# Every run draws the same cases for the property tests. A plain `cargo test` draws new ones.
PROPERTY_SEED = os.environ.get("PROPTEST_RNG_SEED", "1")
SIGNS_OF_SABOTAGED_BUILD = ("SABOTAGED", "target/sabotaged")
SIGNS_OF_OLDER_BUILD = ("target/previous", "from test_upgrades import", "start_older")

PACKAGES, RELEASE, SABOTAGED = "install-packages", "build-release", "build-sabotaged"
PREVIOUS_RELEASE = "build-previous-release"
S3_SERVER, TEST_BINARIES = "install-s3-server", "build-tests"
CARGO_TEST = "cargo test --locked --workspace"
CLIPPY = "cargo clippy --locked --workspace --all-targets --features candor-fuzz/libfuzzer -- -D warnings"


def step(
    name: str, command: str, *needs: str, niceness: int = 0, then: Callable[[str], Sequence[Job]] | None = None
) -> Job:
    return Job(name, Kind.STEP, command.split(), needs=needs, niceness=niceness, then=then)


@dataclass(frozen=True)
class Plan:
    words: Sequence[str] = ()
    is_quick: bool = False
    recorded: dict[str, Usage] = field(default_factory=lambda: times.read(times.RECORDED))

    def everything(self) -> list[Job]:
        build_tests = f"{CARGO_TEST} --no-run --message-format=json-render-diagnostics"
        slow_builds = [
            step(S3_SERVER, "scripts/install-s3-server"),
            step(SABOTAGED, "scripts/build-sabotaged", RELEASE, niceness=BUILD_NICENESS),
            step(PREVIOUS_RELEASE, "scripts/build-previous-release", RELEASE, niceness=BUILD_NICENESS),
        ]
        return [
            step(RELEASE, "cargo build --locked --release"),
            step(PACKAGES, "scripts/install-packages"),
            step(TEST_BINARIES, build_tests, niceness=BUILD_NICENESS, then=self.rust_tests),
            *([] if self.is_quick else slow_builds),
            step("rustfmt", "cargo fmt --all --check"),
            step("lint-python", "scripts/lint-python", PACKAGES),
            step("lint-console", "scripts/lint-console", PACKAGES),
            # These two share the folder of the test binaries, and cargo's lock on it.
            step("doc-tests", f"{CARGO_TEST} --doc", TEST_BINARIES, niceness=BUILD_NICENESS),
            step("clippy", CLIPPY, TEST_BINARIES, PACKAGES, niceness=BUILD_NICENESS),
            self.listing(is_built=False),
        ]

    def listing(self, is_built: bool) -> Job:
        def then(names: str) -> list[Job]:
            return [self.black_box_test(name, is_built) for name in names.split() if self.wants_black_box(name)]

        command = [sys.executable, "-m", "suite.list_tests"]
        needs = () if is_built else (PACKAGES,)
        return Job("list-tests", Kind.STEP, command, cwd=ROOT / "scripts", needs=needs, then=then)

    def wants(self, name: str) -> bool:
        return not self.words or any(word in name for word in self.words)

    def wants_black_box(self, name: str) -> bool:
        return self.wants(name) and (not self.is_quick or classes.is_listed(name, "quick"))

    def black_box_test(self, name: str, is_built: bool) -> Job:
        source = (TESTS / f"{name.partition('.')[0]}.py").read_text()
        needs = [RELEASE] if self.is_quick else [RELEASE, S3_SERVER]
        if any(sign in source for sign in SIGNS_OF_SABOTAGED_BUILD):
            needs.append(SABOTAGED)
        if any(sign in source for sign in SIGNS_OF_OLDER_BUILD):
            needs.append(PREVIOUS_RELEASE)
        return Job(
            name,
            classes.class_of(name, source, self.recorded.get(name)),
            [sys.executable, "-u", "-m", "unittest", "-q", name],
            cwd=TESTS,
            needs=() if is_built else needs,
            expected=times.expected(name, self.recorded),
            limit_seconds=TEST_LIMIT_SECONDS,
            is_black_box=True,
        )

    def rust_tests(self, cargo_messages: str) -> list[Job]:
        """One job for each test binary, run where cargo would run it."""
        jobs = []
        for message in map(json.loads, cargo_messages.splitlines()):
            if not (message.get("executable") and message["profile"]["test"]):
                continue
            package, target = Path(message["manifest_path"]).resolve().parent, message["target"]
            folder = package.relative_to(ROOT).as_posix()
            name = f"{folder}:{target['kind'][0]}:{target['name']}"
            kind = classes.class_of_binary(name)
            is_search = kind is Kind.SEARCH
            if not self.wants(name) or (is_search and self.is_quick):
                continue
            threads = machine.cores() if is_search else max(2, machine.cores() // CORES_PER_TEST_THREAD)
            job = Job(
                name,
                kind,
                [message["executable"], f"--test-threads={threads}"],
                cwd=package,
                env={"CARGO_MANIFEST_DIR": str(package), "PROPTEST_RNG_SEED": PROPERTY_SEED},
                needs=(PACKAGES,),
                expected=times.expected(name, self.recorded),
                niceness=IDLE_NICENESS if is_search else 0,
            )
            jobs.append(job)
        return jobs

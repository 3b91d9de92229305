"""The base class of the tests of cold mail."""

import json
import re
import shutil
import signal
from pathlib import Path
from typing import Any

from .archive import ArchiveCase, Folder
from .system import wait_until

NEVER_SECONDS = 1_000_000


def objects_of(holder: Folder) -> dict[str, Path]:
    """By key. A file that is still being written is left out."""
    found = (holder.path / "cold").rglob("*")
    return {str(it.relative_to(holder.path)): it for it in found if len(it.name) == 32 and it.is_file()}


def empty(holder: Folder) -> None:
    assert objects_of(holder)
    for path in objects_of(holder).values():
        path.unlink()


def config_of(node: Any) -> Path:
    return next(Path(it) for it in node.entry["command"] if str(it).endswith(".toml"))


def set_cold(node: Any, **settings: Any) -> None:
    """For the node's next start."""
    before, table, after = re.split(r"(?ms)^\[cold\]\n(.*?)(?=^\[|\Z)", config_of(node).read_text())
    kept = [it for it in table.splitlines() if it.partition(" =")[0] not in settings]
    lines = [f"{key} = {json.dumps(it)}" for key, it in settings.items()] + kept
    config_of(node).write_text(before + "[cold]\n" + "\n".join(lines) + "\n" + after)


def stop(node: Any) -> None:
    node.signal(signal.SIGTERM)
    node.await_death()


class ColdCase(ArchiveCase):
    """Large mail is due at once, unless a test says otherwise."""

    def setUp(self) -> None:
        super().setUp()
        self.store = self.place(self, "cold")
        self.both = [self.store, self.archive]
        self.addCleanup(shutil.rmtree, self.folder / "cold", ignore_errors=True)

    def start(self, **options: Any) -> Any:
        return super().start(**{"cold": self.store.url, "cold_after": 0, "cold_settle": 0, **options})

    def restart(self, nodes: list[Any], **settings: Any) -> None:
        """One by one, with those settings under [cold]."""
        for node in nodes:
            if settings:
                set_cold(node, **settings)
            stop(node)
            node.start()
            self.cluster.wait_healthy()

    def begin_anew(self) -> None:
        self.archive.cut_off()
        self.archive.path.mkdir()
        self.succeed("archive begin", "--anew")

    def cold_status(self, cluster: Any = None) -> Any:
        return (cluster or self.cluster).living().status()["cold"]

    def cool(self, messages: int | None = None) -> None:
        """Afterwards so many are cold."""
        self.cluster.living().admin("POST", "/v1/cold/pass")
        if messages is not None:
            self.assertEqual(self.cold_status()["messages"], messages)

    def verify(self, cluster: Any = None) -> Any:
        return (cluster or self.cluster).living().admin("POST", "/v1/cold/verify")

    def await_first_checks(self) -> None:
        """So that no check of the cluster's own mends what a test is about to harm."""
        wait_until(lambda: self.cold_status()["last_full_check"], "the first checks")

    def succeed(self, command: str, *arguments: Any) -> str:
        done = self.cluster.command(command, *arguments, seconds=120)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        return done.stdout

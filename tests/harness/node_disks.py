"""A node whose disks are file systems of their own, so that each can fail, hang or go away alone."""

import contextlib
import subprocess
import threading
from pathlib import Path

from . import mail
from .case import ClusterCase
from .cluster import Node
from .fuse import Disk
from .lmtp import LmtpError
from .system import wait_until


def disk_reports(node: Node) -> dict[int, dict]:
    (own,) = (it for it in node.status()["nodes"] if it["id"] == node.id)
    return {it["disk"]: it for it in own["disks"]}


def point(link: Path, target: Path) -> None:
    """Has the link lead to another folder in one step, as a mount does."""
    target.mkdir(exist_ok=True)
    draft = link.with_name("next-link")
    draft.symlink_to(target)
    draft.rename(link)


class NodeDisksCase(ClusterCase):
    """The disks are node 1's. `self.saved` has the mail that was confirmed, by database."""

    def setUp(self) -> None:
        super().setUp()
        self.mounted: list[Disk] = []

    def mount(self, name: str = "", is_linked: bool = True) -> Disk:
        """Puts a new disk at that name in the data folder, or at the data folder itself.

        Only one that `is_linked` can be unmounted. Such a disk cannot hold links itself.
        """
        if not self.mounted:
            self.addCleanup(self.close_disks)
        base = self.folder / f"device{len(self.mounted)}"
        path = self.cluster.dir / "node1/data" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        self.mounted.append(Disk(base / "mount" if is_linked else path, base / "backing", base.with_suffix(".log")))
        if is_linked:
            point(path, base / "mount")
            self.mounted[-1].reached_at = path
        return self.mounted[-1]

    def unmount(self, name: str = "") -> Path:
        """Returns the bare mount point."""
        bare = self.folder / "old-disk"
        point(self.node.data / name, bare)
        return bare

    def close_disks(self) -> None:
        for disk in self.mounted:
            disk.heal_at_once()
        self.cluster.destroy()
        for disk in reversed(self.mounted):
            disk.close()

    def start_with_mail(self) -> None:
        self.cluster.start()
        self.cluster.wait_healthy()
        self.node = self.cluster.node(1)
        # The harness asks the first node, which should not be the one with the faults.
        self.cluster.nodes.reverse()
        self.users = self.cluster.one_user_per_database()
        self.saved: dict[int, list[bytes]] = {database: [] for database in self.users}
        self.await_mail()

    def deliver(self, database: int, size: int = 20_000) -> bool:
        message = mail.message(f"number {len(self.saved[database])} of {threading.get_ident()}", size)
        try:
            with contextlib.closing(self.cluster.living().lmtp()) as lmtp:
                lmtp.deliver(self.users[database], message)
        except (OSError, LmtpError):
            return False
        self.saved[database].append(message)
        return True

    def await_mail(self) -> None:
        for database in self.users:
            wait_until(lambda database=database: self.deliver(database), self.describe, pause=0.2)

    def keep_delivering(self) -> None:
        stopping = threading.Event()

        def deliver_until_stopped(database: int) -> None:
            while not stopping.wait(0.3):
                self.deliver(database)

        senders = [threading.Thread(target=deliver_until_stopped, args=[it]) for it in self.users]
        for sender in senders:
            sender.start()
            self.addCleanup(sender.join)
        self.addCleanup(stopping.set)

    def assert_has_all_mail(self) -> None:
        for database, user in self.users.items():
            wanted = set(map(mail.digest, list(self.saved[database])))
            bodies = self.cluster.living().imap(user).bodies().values()
            self.assertEqual(wanted - {mail.digest(mail.without_trace(it)) for it in bodies}, set())

    def try_order(self, verb: str, disk: int, *flags: str) -> subprocess.CompletedProcess:
        return self.cluster.command(f"disk {verb}", "--node", 1, "--disk", disk, *flags, seconds=120)

    def order(self, verb: str, disk: int, *flags: str) -> None:
        """A copy that lags for a moment has an order refused, so that is tried again."""

        def answer() -> subprocess.CompletedProcess | None:
            result = self.try_order(verb, disk, *flags)
            return None if "left short" in result.stderr else result

        result = wait_until(answer, self.describe, pause=0.2)
        self.assertEqual(result.returncode, 0, result.stderr)

    def launch(self) -> None:
        """Starts node 1 without expecting it to come up."""
        with open(self.node.log, "ab") as log:
            self.node.process = subprocess.Popen(self.node.entry["command"], stdout=log, stderr=log)
        self.node.pid = self.node.process.pid

    def copies(self) -> list[dict]:
        return [{"database": id, **copy} for id, it in self.cluster.databases().items() for copy in it["copies"]]

    def await_fault(self, disk: int) -> None:
        wait_until(lambda: disk_reports(self.node)[disk]["fault"], self.describe, pause=0.1)

    def describe(self) -> str:
        return "\n" + self.cluster.command("status").stdout + self.cluster.command("disk list").stdout

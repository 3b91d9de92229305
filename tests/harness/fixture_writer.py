"""The steps that fixtures/make takes for every kind of fixture."""

import re
import signal
import tempfile
from pathlib import Path
from typing import Any

from . import mail
from .cluster import PASSWORD, Cluster
from .etcd import Etcd
from .fixtures import HOME, account_state
from .imap import Imap


def user(name: str) -> str:
    return f"{name}@example.test"


def large(subject: str, megabytes: int) -> bytes:
    """It spans many pieces, and compresses well."""
    return mail.message(subject) + (f"{subject:-<78}\r\n".encode()) * (megabytes * 12_500)


class Site:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.users: list[str] = []
        self.seen: dict[str, Any] = {}

    def run(self, verb: str, *arguments: object) -> str:
        result = self.cluster.command(verb, *arguments, seconds=300)
        assert result.returncode == 0, f"{verb} {arguments}: {result.stdout}{result.stderr}"
        return result.stdout

    def add(self, name: str, *options: str) -> Imap:
        self.run("user add", user(name), "--password", PASSWORD, *options)
        self.users += {user(name)} - set(self.users)
        return self.cluster.living().imap(user(name))

    def delete(self, name: str) -> None:
        self.run("user delete", user(name))
        self.users.remove(user(name))

    def deliver(self, name: str, message: bytes) -> None:
        self.cluster.living().lmtp().deliver(user(name), message)

    def accounts(self) -> dict[str, Any]:
        return {it: account_state(self.cluster.living(), it) for it in self.users}

    def migrate(self, name: str, source: Path, *options: str) -> None:
        self.run("migrate", user(name), "--from", f"maildir:{source}", *options)

    def maildir(self, name: str, validities: list[int]) -> Path:
        """An export whose folders have UIDVALIDITYs that Candor would not have chosen."""
        folder = Path(tempfile.mkdtemp(dir=HOME)) / "Maildir"
        self.run("user export", user(name), folder)
        for uids, validity in zip(sorted(folder.rglob("dovecot-uidlist")), validities, strict=False):
            uids.write_text(re.sub(r" V\d+", f" V{validity}", uids.read_text(), count=1))
        return folder


def stop_cleanly(site: Site) -> None:
    site.run("archive flush")
    site.cluster.checkpoint()
    for node in site.cluster.nodes:
        node.signal(signal.SIGTERM)
    for node in site.cluster.nodes:
        node.await_death()
    site.cluster.stop()


def stop_with_etcd(cluster: Cluster, etcd: Etcd) -> None:
    cluster.stop()
    (HOME / "unmounted").rename(HOME / "archive")
    etcd.back_up().rename(HOME / "etcd.snapshot")
    etcd.kill()

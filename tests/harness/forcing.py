"""Takes disks back to an earlier state, and forces the database that then waits."""

import re
import shutil
import subprocess
import tempfile
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path

from .cluster import Cluster, Node, kill_together
from .system import in_parallel, wait_until

COMMAND = "database force-activate"


def take_back(nodes: Iterable[Node], put_back: Callable[[], object], absent: Iterable[Node] = ()) -> None:
    """Kills the nodes, lets `put_back` change their disks, and starts those that are not to be `absent`.

    Their stand-ins' files go too, since log in there would let a database go on unforced.
    """
    nodes = list(nodes)
    kill_together(nodes)
    for node in nodes:
        node.empty_stand_in()
    put_back()
    in_parallel(Node.start, [it for it in nodes if it not in absent])


def put_disks_back(disks: Mapping[Node, Path]) -> None:
    for node, disk in disks.items():
        node.replace_disk(disk)


def put_copies_back(nodes: Iterable[Node], database: int, disks: Mapping[Node, Path]) -> None:
    """Only that database's folder goes back. A node without an earlier disk is left with none."""
    name = f"db{database}"
    for node in nodes:
        shutil.rmtree(node.data / name)
        if node in disks:
            (disks[node] / name).rename(node.data / name)


def await_preview(cluster: Cluster, database: int) -> str:
    """Returns what a forcing would give up, once every running copy has answered and waits."""
    shown = ""

    def have_all_answered() -> bool:
        nonlocal shown
        result = cluster.command(COMMAND, database)
        shown = result.stdout + result.stderr
        answering = re.search(r"Answering: (.*)", shown)
        holders = {copy["node"] for copy in cluster.databases()[database]["copies"]}
        running = {str(node.id) for node in cluster.nodes if node.up and node.id in holders}
        return bool(answering) and running <= set(re.findall(r"\d+", answering[1]))

    wait_until(have_all_answered, lambda: f"every running copy to answer: {shown}\n{cluster.summary()}")
    return shown


def undo(cluster: Cluster, databases: list[int], work: Callable[[], object], folder: Path) -> None:
    """Those databases of a cluster of three go back to before `work`, and are forced on. The others keep it."""
    witness, *others = cluster.nodes
    for database in set(databases) - cluster.active_on(witness):
        cluster.switch_over(database, witness)
    cluster.wait_healthy()
    cluster.checkpoint()
    with tempfile.TemporaryDirectory(dir=folder) as copies:
        before = {node: Path(copies, str(node.id)) for node in others}
        for node, disk in before.items():
            disk.mkdir()
            folders = [node.data / f"db{it}" for it in databases]
            subprocess.run(["cp", "-a", "--sparse=always", *folders, disk], check=True)
        work()
        # The record then names an epoch that the old copies lack, so the database waits.
        for database in set(databases) - cluster.active_on(others[0]):
            cluster.switch_over(database, others[0])
        cluster.wait_healthy()
        take_back(cluster.nodes, lambda: [put_copies_back(cluster.nodes, it, before) for it in databases])
    for database in databases:
        force(cluster, database)
    cluster.wait_healthy()


def force(cluster: Cluster, database: int, *options: str) -> str:
    """Gives one order, which must succeed. Returns what the command printed."""
    await_preview(cluster, database)
    result = cluster.command(COMMAND, database, "--accept-data-loss", *options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout

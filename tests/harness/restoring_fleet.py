"""A cluster on loopback that `candor init --restore-from` has made."""

import re
import shutil
import signal
import tomllib
from pathlib import Path
from typing import Any

from . import metered_bucket
from .cluster import CANDOR, Node, candor
from .etcd import Etcd
from .network_cluster import DEFAULTS, NetworkCluster
from .system import claim_ports


class RestoringFleet(NetworkCluster):
    def __init__(self, folder: Path, bucket: metered_bucket.MeteredBucket, nodes: int, *arguments: Any) -> None:
        folder.mkdir()
        self.folder, self.dir = folder, folder / "cluster"
        self.options = {**DEFAULTS, "nodes": nodes}
        self.etcd = Etcd(folder)
        result = candor(
            *("init", "--allow-unconfirmed-reads", "--allow-cleartext-passwords", "--allow-cleartext-admin"),
            *(f"127.0.0.1:{claim_ports()}" for _ in range(nodes)),
            *("--etcd", self.etcd.url, "--out", self.dir, "--data-dir", self.dir / "data"),
            *("--restore-from", metered_bucket.URL, *arguments),
            env=bucket.variables("operator"),
        )
        assert result.returncode == 0, result.stderr
        self.nodes = [self.prepare_node(id, bucket) for id in range(1, nodes + 1)]

    def prepare_node(self, id: int, bucket: metered_bucket.MeteredBucket) -> Any:
        config = self.dir / f"node{id}.toml"
        config.write_text(re.sub(r"(?m)^sieve = .*\n", "", config.read_text()))
        written = tomllib.loads(config.read_text())
        variables = [f"{name}={value}" for name, value in bucket.variables(f"node{id}").items()]
        entry = {"id": id, "pid": None, "data_dir": written["data_dir"], "config": str(config)}
        entry |= written["listen"] | {"command": ["env", *variables, CANDOR, "node", "--config", str(config)]}
        node: Any = Node(entry, self.folder, written["cluster"]["admin_token"])
        node.log, node.up = self.folder / f"node{id}.log", False
        node.data.mkdir(parents=True)
        self.give_plan(node)
        return node

    def give_plan(self, node: Any) -> None:
        shutil.copy(self.dir / "restore.json", node.data)

    def destroy(self) -> None:
        try:
            self.stop(signal.SIGKILL)
        finally:
            self.etcd.kill()
            shutil.rmtree(self.dir / "data", ignore_errors=True)

"""A real Prometheus that watches a cluster, with the alert rules that ship."""

import contextlib
import http.client
import json
import re
import subprocess
from pathlib import Path
from urllib.parse import urlencode

from .system import claim_ports, wait_until

MONITORING = Path(__file__).parents[2] / "packaging/monitoring"


class Prometheus:
    def __init__(self, case, seconds_per_minute=60):
        cluster, folder = case.cluster, case.folder
        rules = (MONITORING / "alerts.yml").read_text()
        rules = re.sub(r"\b(\d+)m\b", lambda it: f"{int(it[1]) * seconds_per_minute}s", rules)
        (folder / "alerts.yml").write_text(rules)
        job = {"job_name": "candor", "static_configs": [{"targets": [it.entry["admin"] for it in cluster.nodes]}]}
        if cluster.options.get("tls"):
            job |= {"scheme": "https", "tls_config": {"ca_file": cluster.description["ca_file"]}}
        pace = {"scrape_interval": "2s", "evaluation_interval": "1s"}
        config = folder / "prometheus.yml"
        config.write_text(json.dumps({"global": pace, "rule_files": ["alerts.yml"], "scrape_configs": [job]}))
        self.address = f"127.0.0.1:{claim_ports()}"
        command = ["prometheus", f"--config.file={config}", f"--web.listen-address={self.address}"]
        with open(folder / "prometheus.log", "wb") as log:
            process = subprocess.Popen([*command, f"--storage.tsdb.path={folder}/prometheus"], stderr=log)
        case.addCleanup(process.wait)
        case.addCleanup(process.kill)

        def has_scraped():
            with contextlib.suppress(OSError, ValueError):
                return len(self.query("candor_coordinator_up")) == len(cluster.nodes)

        wait_until(has_scraped, "Prometheus to scrape every node", pause=0.2)

    def query(self, expression):
        """The labels of each result."""
        with contextlib.closing(http.client.HTTPConnection(self.address, timeout=60)) as connection:
            connection.request("GET", f"/api/v1/query?{urlencode({'query': expression})}")
            answer = json.load(connection.getresponse())
        assert answer["status"] == "success", f"{expression}: {answer}"
        return [it["metric"] for it in answer["data"]["result"]]

"""The alert rules and the dashboard fit the metrics. `tests/fire-alerts` fires each alert."""

import json
import re
import subprocess

from harness.case import ClusterCase
from harness.prometheus import MONITORING, Prometheus
from harness.system import wait_until


class Monitoring(ClusterCase):
    def test_rules_pass_promtool_have_runbooks_and_like_the_panels_use_real_metrics(self):
        checked = subprocess.run(
            ["promtool", "check", "rules", MONITORING / "alerts.yml"], capture_output=True, check=False
        )
        self.assertEqual(checked.returncode, 0, checked)
        rules = (MONITORING / "alerts.yml").read_text()
        runbooks = (MONITORING.parents[1] / "docs/operating/runbooks.md").read_text()
        self.assertEqual(re.findall(r"alert: (\w+)", rules), re.findall(r"(?m)^## (Candor\w+)", runbooks))

        self.start(databases=1, users=1, tls=True, **{it: f"file://{self.folder}/{it}" for it in ("archive", "cold")})
        prometheus = Prometheus(self)
        dashboard = (MONITORING / "dashboard.json").read_text()
        for name, value in (("$job", "candor"), ("$instance", ".*"), ("$__rate_interval", "5m")):
            dashboard = dashboard.replace(name, value)
        queries = {target["expr"] for panel in json.loads(dashboard)["panels"] for target in panel["targets"]}
        queries |= set(re.findall(r"candor_\w+", rules))

        def unanswered():
            return [it for it in queries if not prometheus.query(it)]

        wait_until(lambda: not unanswered(), lambda: f"results for {unanswered()}", pause=0.5)

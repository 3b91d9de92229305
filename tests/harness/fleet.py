"""What the tests of racks, sites, drains and added nodes share."""

import json
from collections import Counter

from .system import wait_until


class Fleet:
    def racks(self):
        return {node["id"]: node["rack"] for node in self.cluster.living().status()["nodes"]}

    def sites(self):
        return {site["name"]: site for site in self.cluster.living().status()["sites"]}

    def survived(self):
        """The sites whose loss would be survived."""
        return {name for name, site in self.sites().items() if site["loss_is_survived"]}

    def sites_used(self):
        """The fewest sites that any database has copies in."""
        site_of = {node["id"]: node["site"] for node in self.cluster.living().status()["nodes"]}
        return min(len({site_of[node] for node in copies}) for copies in self.placement())

    def placement(self):
        databases = self.cluster.databases().values()
        return [[copy["node"] for copy in database["copies"]] for database in databases]

    def copies_by_node(self):
        return Counter(node for copies in self.placement() for node in copies)

    def fleet(self):
        return self.cluster.living().admin("GET", "/v1/fleet")

    def succeed(self, verb, *arguments):
        result = self.cluster.command(verb, *arguments)
        self.assertEqual(result.returncode, 0, result.stderr)
        return result.stdout

    def assert_refused(self, words, method, path, request=None, code=409):
        node = self.cluster.living()
        found, body = node.http(method, path, f"Bearer {node.token}", request)
        self.assertEqual(found, code, body)
        self.assertIn(words, json.loads(body)["error"])

    def await_empty(self, *nodes):
        def is_empty():
            return not any(self.copies_by_node()[node.id] for node in nodes)

        wait_until(is_empty, lambda: f"no copies on {[node.id for node in nodes]}: {self.fleet()}")

    def kill_planner_midway(self):
        """Returns its node."""
        before = self.placement()
        wait_until(lambda: self.fleet()["moves"] or self.placement() != before, "a move")
        planner = self.cluster.node(self.fleet()["planner"])
        self.load.excuse(planner)
        planner.kill()
        return planner

    def recover_without(self, *dead):
        self.recover()
        last = {outage.node: outage for outage in self.load.outages}
        for node in dead:
            last[node.id].end = float("inf")

    def assert_racks_apart(self):
        racks = self.racks()
        for copies in self.placement():
            self.assertEqual(len({racks[node] for node in copies}), 3, copies)

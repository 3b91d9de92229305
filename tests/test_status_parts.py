"""The status of one database, the summary, and a node without a vote."""

from harness.case import ClusterCase
from harness.system import wait_until


class StatusParts(ClusterCase):
    def test_the_summary_lists_only_what_is_amiss(self):
        first, *_, last = self.start(nodes=4, databases=4, users=1).nodes

        def listed():
            summary = first.admin("GET", "/v1/status/summary")
            self.assertEqual((summary["node_count"], summary["database_count"]), (4, 4))
            ids = [[it["id"] for it in summary[name]] for name in ("nodes", "databases")]
            return summary["nodes_up"], summary["databases_online"], *ids

        wait_until(lambda: listed() == (4, 4, [], []), "a summary without troubles")
        databases = [first.admin("GET", f"/v1/databases/{number}/status") for number in range(4)]
        hit = [it["id"] for it in databases if any(copy["node"] == last.id for copy in it["copies"])]
        self.assertEqual(len(hit), 3)
        last.kill()
        wait_until(lambda: listed() == (3, 4, [last.id], hit), "the dead node and its databases")
        self.assertEqual(first.http("GET", "/v1/databases/4/status", f"Bearer {first.token}")[0], 404)

    def test_a_node_that_cannot_save_its_votes_is_named(self):
        first, *_, last = self.start(nodes=4, databases=4, users=1).nodes

        def voteless():
            return {it["id"]: it["no_vote"] for it in first.status()["nodes"] if "no_vote" in it}

        wait_until(lambda: not voteless(), "every node to vote")
        last.kill()
        files = [last.data / name for name in ("memory-a", "memory-b")]
        for file in files:
            file.unlink(missing_ok=True)
            file.mkdir()
        last.start()
        wait_until(lambda: "cannot save" in voteless().get(last.id, ""), "the reason")
        self.assertIn(f"Node {last.id} has no vote", self.cluster.command("status").stdout)
        for file in files:
            file.rmdir()
        wait_until(lambda: not voteless(), "its vote")

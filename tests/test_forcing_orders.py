"""The order to force a database reaches its copies, however long the proof takes that the operator still waits."""

import json
import time

from harness import forcing
from harness.cluster import address
from harness.system import connect, wait_until
from test_late_requests import head
from test_put_back import SetAsideCase


class StallingNode(SetAsideCase):
    def test_a_node_that_stalls_whenever_the_operator_shows_a_sign_of_life_still_gives_the_order(self):
        cluster = self.start(databases=1, users=1)
        cluster.wait_healthy()
        witness, (asked, other) = self.active(), self.passives()
        cluster.checkpoint()
        before = {node: node.copy_disk(self.folder / f"before-{node.id}") for node in (asked, other)}
        self.deliver(address(0), "given up")
        forcing.take_back(cluster.nodes, lambda: forcing.put_disks_back(before), absent=[witness])
        forcing.await_preview(cluster, 0)

        body = json.dumps({"accept_data_loss": True}).encode()
        with connect(asked.entry["admin"], 60) as operator:
            # The node's survey waits for the other, so the request itself is too old to be the proof.
            other.pause()
            operator.sendall(head("POST", "/v1/databases/0/force-activate", f"Bearer {asked.token}", len(body)) + body)
            began = time.monotonic()
            time.sleep(0.2)
            other.resume()
            # The node's kernel sends a keepalive after each second of silence.
            for second in (1, 2, 3):
                time.sleep(max(0, began + second - 0.1 - time.monotonic()))
                asked.pause()
                time.sleep(0.45)
                asked.resume()
            self.assertEqual(operator.recv(12), b"HTTP/1.1 200")
        wait_until(lambda: cluster.databases()[0]["state"] == "online", cluster.summary)

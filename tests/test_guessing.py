"""Guesses at passwords are counted for the whole cluster."""

from harness.case import ClusterCase
from harness.cluster import PASSWORD, address
from harness.system import in_parallel, wait_until
from test_accounts import THROTTLED, WRONG, authenticate, coming_from, reconfigure


class Guessing(ClusterCase):
    def test_guesses_spread_over_the_nodes_share_one_allowance(self):
        nodes = self.start(users=1, databases=1).nodes
        for node in nodes:
            reconfigure(node, throttle=True)
        self.cluster.wait_healthy()
        wait_until(lambda: all(it["up"] for node in nodes for it in node.status()["nodes"]), "all links")

        def attempt(source, number, password):
            return authenticate(nodes[number % 3].imap(connect=coming_from(source)), address(0), password)

        codes = in_parallel(lambda number: attempt("127.0.0.2", number, f"guess {number}"), range(30))
        self.assertEqual((codes.count(WRONG), codes.count(THROTTLED)), (10, 20))
        self.assertEqual([attempt("127.0.0.3", number, PASSWORD) for number in range(3)], ["OK"] * 3)

    def test_one_password_cannot_be_tried_at_every_name_from_ever_new_addresses(self):
        node = self.start(users=101, databases=1).nodes[0]
        reconfigure(node, throttle=True)
        self.cluster.wait_healthy()
        wait_until(lambda: all(it["up"] for it in node.status()["nodes"]), "all links")

        def attempt(number, password="Summer2027"):
            return authenticate(node.imap(connect=coming_from(f"127.0.{number}.2")), address(number), password)

        codes = [code for first in range(0, 100, 20) for code in in_parallel(attempt, range(first, first + 20))]
        self.assertLess(codes.count(WRONG), 50)
        self.assertEqual(attempt(100, PASSWORD), "OK")

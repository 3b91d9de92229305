"""How often the cluster works out a password hash."""

import re

from harness.case import ClusterCase
from harness.cluster import PASSWORD, address
from harness.system import in_parallel, wait_until


def metric(node, name):
    text = node.http("GET", "/metrics")[1].decode()
    return sum(map(float, re.findall(rf"(?m)^candor_{name}(?:{{.*}})? (\S+)$", text)))


def login(node, user, password=PASSWORD):
    session = node.imap()
    status = session.run(f"LOGIN {user} {password}").status
    session.close()
    return status


class Hashing(ClusterCase):
    def total(self, name):
        return sum(metric(node, name) for node in self.cluster.nodes if node.up)

    def hashes_for(self, logins, expected="OK"):
        """Makes all the logins at once, and returns how many hashes the cluster worked out."""
        before = self.total("password_hashes_total")
        self.assertEqual(set(in_parallel(lambda it: login(*it), logins)), {expected})
        return self.total("password_hashes_total") - before

    def await_links(self):
        nodes = [node for node in self.cluster.nodes if node.up]
        wait_until(lambda: self.total("peer_up") == len(nodes) ** 2, "all links")

    def test_on_twelve_nodes_a_returning_user_costs_no_hash(self):
        cluster = self.start(nodes=12, databases=4, users=1, cache_mib=8)
        nodes, users = cluster.nodes, [f"own{number}@a.test" for number in range(12)]
        self.await_links()
        for user in (*users, "burst@a.test"):
            nodes[0].admin("POST", "/v1/users", {"address": user, "password": PASSWORD})

        def round_of(step):
            """Each user goes to a node that it has not been on."""
            places = [nodes[(number + step) % 12] for number in range(12)]
            return [(node, user) for node, user in zip(places, users) if node.up]

        self.assertEqual(self.hashes_for(round_of(0)), len(users))
        self.assertEqual(self.hashes_for([(node, "burst@a.test") for node in nodes * 2]), 1)
        wait_until(lambda: self.total("passwords_kept") == 2 * (len(users) + 2), "both keepers")
        for step in range(1, 5):
            self.assertEqual(self.hashes_for(round_of(step)), 0)

        for id, database in cluster.databases().items():
            passive = next(it["node"] for it in database["copies"] if it["node"] != database["active"])
            cluster.switch_over(id, cluster.node(passive))
        self.assertEqual(self.hashes_for(round_of(5)), 0)
        victim = max(nodes, key=lambda node: metric(node, "passwords_kept"))
        victim.kill()
        self.assertEqual(self.hashes_for(round_of(6)), 0)
        victim.start()
        self.await_links()
        self.assertEqual(self.hashes_for([(victim, user) for user in users]), 0)

        self.assertEqual(self.hashes_for([(nodes[7], users[0], "wrong")], "NO"), 1)
        nodes[0].admin("PUT", f"/v1/users/{users[0]}/password", {"password": "new"})
        nodes[0].admin("DELETE", f"/v1/users/{users[1]}")
        for node in nodes:
            self.assertEqual([login(node, user) for user in users[:2]], ["NO", "NO"])
        self.assertEqual(self.hashes_for([(node, users[0], "new") for node in nodes]), 1)

    def test_each_test_user_has_a_hash_of_its_own_and_no_disk_remembers_its_password(self):
        cluster = self.start(users=8)
        logins = [(cluster.nodes[number % 3], address(number)) for number in range(8)]
        self.assertEqual(self.hashes_for(logins), 0)
        for node in cluster.nodes:
            node.kill()
        for node in cluster.nodes:
            node.start()
        cluster.wait_healthy()
        self.assertEqual(self.hashes_for(logins), len(logins))

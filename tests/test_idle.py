"""IDLE: news is pushed to every node, whatever happens to the active copy or the way to it."""

import re
import ssl
import time

from harness import mail
from harness.case import ClusterCase
from harness.cluster import PASSWORD, address
from harness.imap import Imap
from harness.network_cluster import NetworkCluster
from harness.system import connect, wait_until

USER = address(0)
# Longer than any retry, heartbeat or note to the coordinator is apart on a healthy cluster.
QUIET_SECONDS = 4
PATIENCE_SECONDS = 40


class Idler:
    """A session that idles on a folder, and never asks for anything."""

    def __init__(self, imap, folder="INBOX"):
        self.imap = imap
        self.imap.socket.settimeout(PATIENCE_SECONDS)
        self.imap.ok(f"SELECT {folder}")
        self.imap.socket.sendall(b"i IDLE\r\n")
        assert self.imap.line().startswith(b"+ ")

    def hears(self, pattern):
        while not re.match(pattern, line := self.imap.line().decode()):
            assert line.startswith("* ") and not line.startswith("* BYE"), line

    def finish(self):
        self.imap.socket.sendall(b"DONE\r\n")
        self.hears("i OK")


def metric(node, name):
    text = node.http("GET", "/metrics", f"Bearer {node.token}")[1].decode()
    return int(re.search(rf"(?m)^candor_{name} (\d+)$", text).group(1))


class IdleCase(ClusterCase):
    delivered = 0

    def active(self):
        id = wait_until(lambda: self.cluster.databases()[0]["active"], "an active copy")
        return self.cluster.node(id)

    def assert_pushed(self, through, idlers):
        """Twice, since the first might be found by a read that the fault itself has caused."""
        for _ in range(2):
            self.delivered += 1
            through.lmtp().deliver(USER, mail.message(f"number{self.delivered}"))
            for idler in idlers:
                idler.hears(rf"\* {self.delivered} EXISTS")


class ThreeNodes(IdleCase):
    def setUp(self):
        super().setUp()
        self.start(databases=1, users=1).wait_healthy()
        self.nodes = self.cluster.nodes
        self.idlers = {node: Idler(node.imap(USER)) for node in self.nodes}
        self.assert_pushed(self.nodes[0], self.idlers.values())

    def test_every_node_pushes_each_kind_of_news_and_otherwise_makes_no_call(self):
        def calls():
            return [metric(node, "calls_total") for node in self.nodes]

        wait_until(lambda: metric(self.active(), "idle_interests") == 3, "an interest a node")
        before = calls()
        time.sleep(QUIET_SECONDS)
        self.assertEqual(calls(), before)
        self.assertGreater(min(before), 0)

        other = self.nodes[1].imap(USER)
        other.ok("SELECT INBOX")
        for command, news in [
            (r"STORE 1 +FLAGS (\Deleted)", r"\* 1 FETCH .*\\Deleted"),
            ("EXPUNGE", r"\* 1 EXPUNGE"),
            ("COPY 1 INBOX", r"\* 2 EXISTS"),
        ]:
            other.ok(command)
            for idler in self.idlers.values():
                idler.hears(news)
        other.ok("CREATE doomed")
        doomed = Idler(self.nodes[2].imap(USER), "doomed")
        other.ok("COPY 1 doomed")
        doomed.hears(r"\* 1 EXISTS")
        other.ok("DELETE doomed")
        doomed.hears(r"\* BYE")
        self.idlers.pop(self.nodes[0]).finish()
        self.nodes[0].admin("DELETE", f"/v1/users/{USER}")
        for idler in self.idlers.values():
            idler.hears(r"\* BYE")

    def test_switchover_pause_kill_and_restart_of_the_active(self):
        heir = self.cluster.others(self.active())[0]
        self.cluster.switch_over(0, heir)
        self.assert_pushed(heir, self.idlers.values())
        self.cluster.wait_healthy()

        victim = self.active()
        others = self.cluster.others(victim)
        victim.pause()
        self.assert_pushed(others[0], [self.idlers[node] for node in others])
        victim.resume()
        self.idlers[victim].hears(rf"\* {self.delivered} EXISTS")
        self.assert_pushed(victim, self.idlers.values())
        self.cluster.wait_healthy()

        victim = self.active()
        del self.idlers[victim]
        victim.kill()
        self.assert_pushed(self.cluster.living(), self.idlers.values())
        victim.start()
        self.cluster.wait_healthy()
        self.cluster.switch_over(0, victim)
        self.assert_pushed(victim, self.idlers.values())
        victim.kill()
        victim.start()
        self.assert_pushed(victim, self.idlers.values())

    def test_an_outage_so_long_that_reads_are_refused(self):
        active = self.active()
        survivor, passive = self.cluster.others(active)
        before = metric(survivor, "calls_total")
        passive.kill()
        active.kill()
        wait_until(lambda: metric(survivor, "calls_total") > before + 1, "a second try", pause=0.2)
        passive.start()
        active.start()
        self.cluster.wait_healthy()
        self.assert_pushed(survivor, [self.idlers[survivor]])


class OverTls(IdleCase):
    def test_done_in_several_records_with_news_between_and_a_command_behind(self):
        self.start(databases=1, users=1, tls=True)
        trust = ssl.create_default_context(cafile=self.cluster.description["ca_file"])

        def secure(*where):
            return trust.wrap_socket(connect(*where), server_hostname="localhost")

        for node in self.cluster.nodes:
            imap = Imap(node.entry["imaps"], connect=secure)
            imap.ok(f"LOGIN {USER} {PASSWORD}")
            idler = Idler(imap)
            imap.socket.sendall(b"DO")
            self.assert_pushed(self.cluster.nodes[0], [idler])
            imap.socket.sendall(b"NE\r\nn NOOP\r\n")
            idler.hears("i OK")
            idler.hears("n OK")


class Partitions(IdleCase):
    """The session is on a node that has no copy, and so hears only what it is told."""

    def setUp(self):
        super().setUp()
        self.cluster = NetworkCluster(self.folder, nodes=4, databases=1, users=1)
        self.addCleanup(self.cluster.destroy)
        self.cluster.start()
        self.network, self.leader = self.cluster.network, self.active()
        holders = [copy["node"] for copy in self.cluster.databases()[0]["copies"]]
        self.passives = [node for node in self.cluster.others(self.leader) if node.id in holders]
        [self.outsider] = [node for node in self.cluster.nodes if node.id not in holders]
        self.idlers = [Idler(self.outsider.imap(USER))]
        self.assert_pushed(self.leader, self.idlers)

    def test_a_link_that_drops_and_relays_that_fail_in_turn(self):
        direct = self.network.partition([self.outsider], [self.leader])
        self.assert_pushed(self.leader, self.idlers)
        for relay in self.passives * 2:
            cut = self.network.partition([relay], [self.leader])
            self.assert_pushed(self.leader, self.idlers)
            cut.wait_for_effect().heal()
            self.cluster.wait_healthy()
        self.assertGreater(direct.heal(), 0)
        self.network.partition([self.outsider], self.passives)
        self.assert_pushed(self.leader, self.idlers)

    def test_a_deposed_active_that_does_not_know_it_and_no_coordinator_to_say_so(self):
        self.network.partition([self.outsider], [self.cluster.etcd])
        self.network.partition([self.leader], [*self.passives, self.cluster.etcd])
        self.assert_pushed(self.passives[0], self.idlers)
        self.assertGreater(metric(self.leader, "idle_interests"), 0)


class BehindARelay(IdleCase):
    """The session's node reaches neither etcd nor any copy, only a fifth node."""

    def setUp(self):
        super().setUp()
        self.cluster = NetworkCluster(self.folder, nodes=5, databases=1, users=1)
        self.addCleanup(self.cluster.destroy)
        self.cluster.start()
        self.holders = [self.cluster.node(copy["node"]) for copy in self.cluster.databases()[0]["copies"]]
        outsider = [node for node in self.cluster.nodes if node not in self.holders][-1]
        self.idlers = [Idler(outsider.imap(USER))]
        self.cluster.network.partition([outsider], [*self.holders, self.cluster.etcd]).wait_for_effect()
        self.assert_pushed(self.holders[0], self.idlers)

    def leader_and_others(self):
        leader = self.cluster.node(wait_until(lambda: self.holders[0].status()["databases"][0]["active"], "an active"))
        return leader, [node for node in self.holders if node is not leader]

    def test_news_comes_after_each_switchover(self):
        for _ in range(3):
            leader, (heir, _) = self.leader_and_others()
            leader.admin("POST", "/v1/databases/0/switchover", {"to": heir.id})
            wait_until(lambda it=leader: self.leader_and_others()[0] is not it, "the switchover")
            self.assert_pushed(heir, self.idlers)

    def test_and_after_the_active_is_deposed_without_knowing_it(self):
        leader, others = self.leader_and_others()
        self.cluster.network.partition([leader], [*others, self.cluster.etcd])
        self.assert_pushed(others[0], self.idlers)

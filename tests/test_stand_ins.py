"""From four nodes on, a node without a copy saves the mail in place of a passive that is late or out."""

import contextlib
import json
import shutil
import unittest

from harness import mail, small_disks
from harness.case import ClusterCase
from harness.cluster import address
from harness.system import in_parallel, wait_until
from test_moves import Moves
from test_two_liars import record

USER, PRECIOUS = address(0), mail.message("precious", 60_000)


class StandIns(Moves, ClusterCase):
    uses_etcd = True

    def prepare(self, nodes, **options):
        self.start(nodes=nodes, databases=1, users=1, cache_mib=4, faulty_disks=True, **options).wait_healthy()
        self.holder, (self.acker, self.third) = self.active(), self.passives()
        wait_until(lambda: len(self.stand_ins()) == min(2, nodes - 3), "the stand-ins")

    def stand_ins(self):
        return [self.cluster.node(id) for id in record(self.etcd).get("stand_ins", [])]

    def held_bytes(self, node):
        return sum(path.stat().st_size for path in node.data.glob("stand-in/*"))

    def drop_the_third(self):
        self.third.kill()
        wait_until(lambda: record(self.etcd)["ackers"] == [self.acker.id], "the ackers")

    def deliver(self, message=PRECIOUS):
        with contextlib.closing(self.holder.lmtp()) as lmtp:
            lmtp.deliver(USER, message)

    def forget_mail_and_crash(self, later=()):
        """With etcd down, both copies that are left forget a message. Then every node crashes."""
        self.etcd.kill()
        for node in (self.holder, self.acker):
            node.fault("start-cache-fault")
        for message in (PRECIOUS, *later):
            self.deliver(message)
        for step in ("pause", "kill"):
            for node in self.cluster.others(self.third):
                getattr(node, step)()
        for node in (self.holder, self.acker):
            node.forget_saved_commits()
        self.etcd.start()

    def start_all_but(self, *absent):
        in_parallel(lambda node: node.start(), [it for it in self.cluster.nodes if it not in absent])

    def assert_keeps_the_mail(self):
        with contextlib.closing(self.active().imap(USER)) as session:
            self.assertIn(PRECIOUS, map(mail.without_trace, session.bodies().values()))

    def await_reason(self, words):
        wait_until(lambda: words in str(self.cluster.databases()[0].get("reason")), self.cluster.summary)

    def test_among_four_nodes_two_disks_that_forget_lose_nothing_and_need_no_operator(self):
        self.prepare(4)
        self.drop_the_third()
        self.forget_mail_and_crash()
        self.start_all_but(self.third)
        self.assert_keeps_the_mail()

    def test_so_it_is_if_they_forget_much(self):
        self.prepare(4)
        self.drop_the_third()
        self.forget_mail_and_crash(mail.message(number, 4_000_000) for number in range(16))
        self.assertGreater(self.held_bytes(self.stand_ins()[0]), 40 << 20)
        self.start_all_but(self.third)
        self.assert_keeps_the_mail()

    def test_a_former_stand_in_is_not_removed_while_its_log_is_needed(self):
        self.prepare(5)
        self.drop_the_third()
        self.deliver()
        former = max(self.stand_ins(), key=self.held_bytes)
        former.kill()
        wait_until(lambda: former not in self.stand_ins(), "another stand-in")
        self.holder.admin("POST", f"/v1/nodes/{former.id}/drain")
        former.start()

        def remove():
            ended = self.cluster.command("node remove", former.id, "--accept-shared-secrets")
            return ended.returncode, ended.stdout + ended.stderr

        wait_until(lambda: "holds log of database 0 as a stand-in" in remove()[1], remove)
        self.third.start()
        wait_until(lambda: self.held_bytes(former) == 0, "the stand-in to drop its log")
        self.assertNotIn("as a stand-in", remove()[1])

    def test_among_nine_nodes_the_stand_in_that_has_the_mail_is_waited_for(self):
        self.prepare(9)
        self.drop_the_third()
        self.forget_mail_and_crash()
        holders = [node for node in self.stand_ins() if self.held_bytes(node) > len(PRECIOUS) / 2]
        self.assertTrue(holders)
        self.start_all_but(self.third, *holders)
        self.await_reason("only these nodes can tell")
        in_parallel(lambda node: node.start(), holders)
        self.assert_keeps_the_mail()

    def test_a_stand_in_goes_on_after_its_files_were_deleted(self):
        self.prepare(4)
        self.drop_the_third()
        self.deliver(mail.message("earlier"))
        [stand_in] = self.stand_ins()
        self.assertGreater(self.held_bytes(stand_in), 0)
        shutil.rmtree(stand_in.data / "stand-in")
        self.forget_mail_and_crash()
        self.start_all_but(self.third)
        self.assert_keeps_the_mail()

    def test_safe_to_stop_and_remove_refuse_the_stand_in_of_a_copy_that_is_out(self):
        self.prepare(4)
        [stand_in] = self.stand_ins()
        self.assertEqual(self.cluster.command("node safe-to-stop", stand_in.id).returncode, 0)
        self.drop_the_third()
        for verb, words in (("safe-to-stop", "its last stand-in"), ("remove", "is a stand-in of database 0")):
            ended = self.cluster.command(f"node {verb}", stand_in.id)
            self.assertNotEqual(ended.returncode, 0)
            self.assertIn(words, ended.stdout + ended.stderr)

    def test_a_frozen_passive_is_stood_in_for_and_the_files_are_emptied_once_it_is_back(self):
        self.prepare(4)
        [stand_in] = self.stand_ins()
        self.etcd.kill()
        self.third.pause()
        self.deliver()
        self.assertGreater(self.held_bytes(stand_in), len(PRECIOUS) / 2)
        self.third.resume()
        wait_until(lambda: self.held_bytes(stand_in) == 0, "the stand-in to drop its log")

    def test_mail_waits_while_no_third_disk_and_no_etcd_answers(self):
        self.prepare(4)
        [stand_in] = self.stand_ins()
        self.etcd.kill()
        for node in (self.third, stand_in):
            node.pause()

        def resume_once_it_waits():
            def reason():
                return str(self.holder.status()["databases"][0].get("reason"))

            wait_until(lambda: "a third disk" in reason(), reason)
            order.append("resumed")
            stand_in.resume()

        def deliver():
            self.deliver()
            order.append("saved")

        order = []
        in_parallel(lambda step: step(), [deliver, resume_once_it_waits])
        self.assertEqual(order, ["resumed", "saved"])

    def test_running_databases_outlast_a_rack_and_etcd(self):
        cluster = self.start(nodes=9, racks=3, databases=9, users=40)
        cluster.wait_healthy()
        racks = {it["id"]: it["rack"] for it in cluster.living().admin("GET", "/v1/fleet")["nodes"]}

        def racks_of_stand_ins():
            stored = [json.loads(it)["assignment"] for key, it in self.etcd.contents().items() if "/databases/" in key]
            return [len({racks[id] for id in it.get("stand_ins", [])}) for it in stored if len(it["ackers"]) == 2]

        wait_until(lambda: racks_of_stand_ins() == [2] * 9, racks_of_stand_ins)
        actives = [it["active"] for it in cluster.databases().values()]
        users = {user: actives[cluster.database_of(user)] for user in map(address, range(40))}
        lost = racks[actives[0]]
        self.etcd.kill()
        for node in cluster.nodes:
            if racks[node.id] == lost:
                node.kill()
        running = [(user, active) for user, active in users.items() if racks[active] != lost]
        self.assertTrue(running)
        for user, active in running:
            with contextlib.closing(cluster.node(active).lmtp()) as lmtp:
                lmtp.deliver(user, PRECIOUS)

    def test_a_stand_in_that_dies_or_is_drained_is_replaced(self):
        self.prepare(7)
        dead, drained = self.stand_ins()
        dead.kill()
        self.holder.admin("POST", f"/v1/nodes/{drained.id}/drain")
        others = {node.id for node in self.strangers()} - {dead.id, drained.id}
        wait_until(lambda: {node.id for node in self.stand_ins()} == others, "other stand-ins")


class SmallDisks(Moves, ClusterCase):
    """One dead passive among six nodes."""

    uses_etcd = True

    def setUp(self):
        super().setUp()
        cluster = self.new_cluster(nodes=6, databases=1, users=1, cache_mib=4, faulty_disks=True)
        small_disks.mount(self, cluster, [1000] * 6)
        self.cluster.start()
        self.cluster.wait_healthy()
        self.holder, (acker, third) = self.active(), self.passives()
        wait_until(lambda: len(record(self.etcd).get("stand_ins", [])) == 2, "the stand-ins")
        third.kill()
        self.acker = acker
        wait_until(lambda: record(self.etcd)["ackers"] == [acker.id], "the ackers")
        self.spare = [it for it in self.cluster.nodes if it not in (self.holder, acker, third)]

    def deliver(self, megabytes):
        with contextlib.closing(self.holder.lmtp()) as lmtp:
            for number in range(megabytes // 4):
                lmtp.deliver(USER, mail.message(number, 4_000_000))

    def test_mail_goes_on_without_etcd_when_both_stand_ins_are_full(self):
        # That leaves each the least room, 32 MiB.
        for id in record(self.etcd)["stand_ins"]:
            self.cluster.node(id).set_repair(kept_log_percent=1)
        self.etcd.kill()
        self.deliver(140)
        # Only a node that the record does not name has this, once both copies forget it.
        liars = [self.holder, self.acker]
        for node in liars:
            node.fault("start-cache-fault")
        with contextlib.closing(self.holder.lmtp()) as lmtp:
            lmtp.deliver(USER, PRECIOUS)
        for step in ("pause", "kill"):
            for node in (*liars, *self.spare):
                getattr(node, step)()
        for node in liars:
            node.forget_saved_commits()
        self.etcd.start()
        in_parallel(lambda node: node.start(), [*liars, *self.spare])
        with contextlib.closing(self.active().imap(USER)) as session:
            self.assertEqual(list(map(mail.without_trace, session.bodies().values()))[35:], [PRECIOUS])

    @unittest.expectedFailure
    def test_a_stand_in_whose_disk_fills_gives_room_back(self):
        def held(node):
            return sum(path.stat().st_size for path in node.data.glob("stand-in/*"))

        self.deliver(100)
        node = max(self.spare, key=held)
        before = held(node)
        small_disks.fill(node)
        wait_until(lambda: held(node) < before, "room", seconds=4)

"""Orders about accounts that are refused half way, or whose answer nobody hears."""

from harness import events
from harness.case import ClusterCase
from harness.cluster import address
from harness.system import connect, in_parallel, wait_until
from test_moves import Moves

USER = address(0)
MESSAGE_ID = b"<for-the-first-owner@client.test>"
RACES = 20


class UnfinishedOrders(Moves, ClusterCase):
    def test_a_rename_that_another_has_overtaken_leaves_no_alias(self) -> None:
        self.start(databases=2, users=RACES).wait_healthy()
        node = self.cluster.nodes[0]

        def rename(order: tuple[str, str]) -> bool:
            return node.http("POST", f"/v1/users/{order[0]}/rename", f"Bearer {node.token}", {"to": order[1]})[0] == 204

        refused = []
        for number in range(RACES):
            orders = [(address(number), f"{it}{number}@example.test") for it in ("left", "right")]
            refused += [it[1] for it, is_done in zip(orders, in_parallel(rename, orders), strict=True) if not is_done]
        self.assertTrue(refused, "no two renames met")
        listed = self.cluster.command("alias list").stdout
        self.assertEqual([it for it in refused if it in listed], [])

    def test_events_are_erased_though_the_node_that_took_the_deletion_never_heard_its_answer(self) -> None:
        self.start(nodes=4, databases=1, users=1, faulty_disks=True).wait_healthy()
        (taker,), active = self.strangers(), self.active()
        holders = self.cluster.others(taker)

        def is_stored() -> bool:
            return any(MESSAGE_ID in it.read_bytes() for it in active.data.glob("events/*"))

        active.lmtp().deliver(USER, b"Message-ID: " + MESSAGE_ID + b"\r\n\r\nprivate\r\n")
        wait_until(is_stored, "the event to be stored")
        for node in holders:
            if node != active:
                node.fault("slow", delay_ms=800)
        log = active.data / "db0/log"
        before = log.read_bytes().count(USER.encode())
        with connect(taker.entry["admin"], 30) as client:
            lines = [f"DELETE /v1/users/{USER} HTTP/1.1", "Host: candor", f"Authorization: Bearer {taker.token}"]
            client.sendall("\r\n".join([*lines, "", ""]).encode())
            wait_until(lambda: log.read_bytes().count(USER.encode()) > before, "the deletion's record", pause=0.01)
            taker.kill()
        wait_until(lambda: not is_stored(), "the event to be erased", 20)
        self.assertEqual(events.history(active, USER, event="delivery")["events"], [])

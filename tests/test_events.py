"""Events: what they say, where they go, and when they are gone."""

import hmac
import json
import re
from pathlib import Path

from harness import mail
from harness.case import ClusterCase
from harness.cluster import PASSWORD, address
from harness.events import Webhook, history, logged_events, metrics, restart, send
from harness.pop3 import Pop3
from harness.sieve import ManageSieve
from harness.system import wait_until

ANN, BOB = address(0), address(1)
SCRIPT = """require ["fileinto", "mailbox", "reject"];
if header :is "subject" "private-both" { fileinto :create "Lists"; keep; }
if header :is "subject" "private-drop" { discard; }
if header :is "subject" "private-back" { reject "no"; }
if header :is "subject" "private-lost" { fileinto "Missing"; }
"""


def letter(name):
    return f"Message-ID: <{name}@client.test>\r\nSubject: private-{name}\r\n\r\nprivate-body\r\n".encode()


def fields(events, *names):
    """Oldest first."""
    return [tuple(event.get(name) for name in names) for event in reversed(events)]


class Events(ClusterCase):
    def setUp(self):
        super().setUp()
        self.start(databases=1, users=2).wait_healthy()
        self.nodes = self.cluster.nodes
        self.await_answers()

    def await_answers(self):
        wait_until(lambda: not any(history(it, ANN)["unanswered"] for it in self.nodes), "all nodes to answer")

    def test_mail_that_is_put_off_because_its_folder_has_gone_is_not_called_refused(self):
        node = self.nodes[0]
        config = Path(node.entry["config"])
        config.write_text(config.read_text().replace("detail_folders = false", "detail_folders = true"))
        restart(node)
        self.cluster.wait_healthy()
        owner, lmtp = node.imap(ANN), node.lmtp()
        owner.ok("CREATE lists")
        lmtp.begin(ANN.replace("@", "+lists@"))
        owner.ok("DELETE lists")
        lmtp.send(letter("late") + b".\r\n")
        self.assertEqual(lmtp.reply()[0], 451)
        events = wait_until(lambda: history(node, ANN, event="delivery")["events"], "the event")
        self.assertEqual(fields(events, "outcome"), [("try_again",)])

    def test_a_delivery_can_be_followed_from_its_250_to_its_folders(self):
        first, second, third = self.nodes
        lmtp = first.lmtp()
        replies = [send(lmtp, ANN, letter("plain"))]
        ManageSieve(second, ANN).install(SCRIPT)
        replies += [send(lmtp, ANN, letter(name)) for name in ("both", "drop", "back", "lost", "kept")]
        self.assertEqual([code for code, _ in replies], [250, 250, 250, 550, 250, 250])

        def inbox(uid):
            return {"folder": "INBOX", "uid": uid}

        events = history(third, ANN, event="delivery")["events"]
        expected = [
            ("<plain@client.test>", "ok", None, [inbox(1)]),
            ("<both@client.test>", "ok", "fileinto", [{"folder": "Lists", "uid": 1}, inbox(2)]),
            ("<drop@client.test>", "ok", "discard", []),
            ("<back@client.test>", "refused", "reject", []),
            ("<lost@client.test>", "ok", "error", [inbox(3)]),
            ("<kept@client.test>", "ok", "keep", [inbox(4)]),
        ]
        self.assertEqual(fields(events, "message_id", "outcome", "sieve", "saved"), expected)
        self.assertEqual(set(fields(events, "node", "client", "sender")), {(1, "127.0.0.1", "sender@client.test")})
        ids = [id for (id,) in fields(events, "id")]
        self.assertEqual(len(set(ids)), 6)
        self.assertIn(f"{ids[2]} Saved in no folder", replies[2][1])
        bodies = third.imap(ANN).bodies()
        for uid, place in enumerate((0, 1, 4, 5), start=1):
            self.assertEqual(replies[place][1], f"2.0.0 {ids[place]} Saved")
            self.assertIn(f" with LMTP\r\n\tid {ids[place]} for <".encode(), bodies[uid])
        [_, row] = self.cluster.command("user history", ANN, "--contains", ids[1]).stdout.splitlines()
        self.assertIn("saved=Lists:1,INBOX:2 sieve=fileinto", row)
        scripts = fields(history(third, ANN, event="script")["events"], "protocol", "action", "script")
        self.assertEqual(scripts, [("sieve", "put", "main"), ("sieve", "activate", "main")])

        wait_until(lambda: [it for it in logged_events(first) if it["event"] == "delivery"] == events[::-1], "the log")
        self.assertNotIn("private-", first.logged())
        counts = metrics(first)
        self.assertEqual(counts['candor_operations_total{operation="delivery",outcome="ok"}'], 5)
        self.assertEqual(counts['candor_operations_total{operation="delivery",outcome="refused"}'], 1)
        self.assertEqual(counts['candor_operation_duration_seconds_bucket{le="+Inf",operation="delivery"}'], 5)
        [times] = (it for it in third.admin("GET", "/v1/timings?node=1")["operations"] if it["operation"] == "delivery")
        self.assertTrue(times["count"] == 5 and 0 < times["p50_ms"] <= times["p99_ms"], times)

    def test_each_change_names_its_own_client_and_messages_also_after_restarts(self):
        first, second, third = self.nodes
        phone, laptop = first.imap(), second.imap(ANN)
        phone.ok('ID ("name" "Phone" "version" "7")')
        self.assertEqual(phone.run(f"LOGIN {ANN} private-guess").status, "NO")
        self.assertEqual(phone.run("LOGIN private@password.typed x").status, "NO")
        phone.ok(f"LOGIN {ANN} {PASSWORD}")
        for number in range(5):
            phone.ok("APPEND INBOX", mail.message(f"m{number}"))
        for command in ("SELECT INBOX", r"UID STORE 1,3 +FLAGS (\Deleted)"):
            phone.ok(command)
        laptop.ok('ID ("name" {9+}\r\nLap\x1b[2J\r\n)')
        for command in ("CREATE Old", "SELECT INBOX", "UID EXPUNGE 1", "UID MOVE 4:5 Old", "RENAME Old Older"):
            laptop.ok(command)
        for command in ("EXPUNGE", "EXPUNGE", r"UID STORE 2 +FLAGS (\Deleted)", "CLOSE", "DELETE Older"):
            phone.ok(command)
        self.assertEqual(phone.run("DELETE Older").status, "NO")

        for node in self.nodes:
            restart(node)
        self.await_answers()
        events = history(third, ANN)["events"]
        lap = "Lap\x1b[2J"
        expected = [
            *[("append", "Phone 7", "INBOX", str(uid), None) for uid in range(1, 6)],
            ("mark_deleted", "Phone 7", "INBOX", "1,3", None),
            ("folder_create", lap, "Old", None, None),
            ("expunge", lap, "INBOX", "1", None),
            ("move", lap, "INBOX", "4:5", "Old"),
            ("folder_rename", lap, "Old", None, "Older"),
            ("expunge", "Phone 7", "INBOX", "3", None),
            ("mark_deleted", "Phone 7", "INBOX", "2", None),
            ("expunge", "Phone 7", "INBOX", "2", None),
            ("folder_delete", "Phone 7", "Older", None, None),
        ]
        self.assertEqual(fields(events, "event", "app", "folder", "uids", "to")[3:], expected)
        logins = [("login", 2, "ok"), ("login", 1, "refused"), ("login", 1, "ok")]
        self.assertEqual(fields(events, "event", "node", "outcome")[:3], logins)
        page = history(first, ANN, limit=4, before=events[2]["time"])
        self.assertEqual((page["events"], page["more"]), (events[3:7], True))
        for secret in ("private", PASSWORD):
            self.assertNotIn(secret, first.logged())

        printed = self.cluster.command("user history", ANN).stdout
        self.assertTrue(len(printed.splitlines()) == 1 + len(events) and "\x1b" not in printed, printed)
        second.kill()
        result = self.cluster.command("user history", ANN, "--json")
        answer = json.loads(result.stdout)
        self.assertEqual((answer["events"], answer["unanswered"]), ([it for it in events if it["node"] == 1], [2]))
        self.assertIn("node 2 did not answer", result.stderr)

    def test_a_deleted_accounts_events_go_even_from_a_node_that_was_down(self):
        first, _, third = self.nodes

        def holders(name):
            history(first, ANN)
            return [it.id for it in self.nodes if any(name in path.read_bytes() for path in it.data.glob("events/*"))]

        for node in self.nodes:
            node.lmtp().deliver(ANN, letter("for-ann"))
            node.lmtp().deliver(BOB, letter("for-bob"))
        self.assertEqual(holders(b"for-ann"), [1, 2, 3])
        third.kill()
        first.admin("DELETE", f"/v1/users/{ANN}")
        wait_until(lambda: holders(b"for-ann") == [3], "the running nodes to erase")
        wait_until((first.data / "erasures").exists, "the order to be saved")
        restart(first)
        third.start()
        wait_until(lambda: not holders(b"for-ann"), "the last node to erase")
        self.assertEqual(holders(b"for-bob"), [1, 2, 3])

        self.cluster.wait_healthy()
        first.admin("POST", "/v1/users", {"address": ANN, "password": PASSWORD})
        third.imap(ANN)
        self.await_answers()
        expected = [
            ("admin", "Delete an account", "the operator"),
            ("admin", "Add an account", "the operator"),
            ("login", None, None),
        ]
        self.assertEqual(fields(history(third, ANN)["events"], "event", "action", "token"), expected)

    def test_a_session_that_outlives_its_account_adds_nothing_to_its_history(self):
        node = self.nodes[0]
        config = Path(node.entry["config"])
        config.write_text(config.read_text().replace("throttle = false", "throttle = true"))
        restart(node)
        self.cluster.wait_healthy()
        node.lmtp().deliver(ANN, letter("one"))
        session = Pop3(node.entry["pop3"], ANN)
        session.run("DELE 1")
        guesser = Pop3(node.entry["pop3"])
        guesser.ok(f"USER {ANN}")
        guesser.socket.sendall(b"PASS wrong\r\n")
        wait_until(lambda: "login failed" in node.logged(), "the delay before the refusal")
        node.admin("DELETE", f"/v1/users/{ANN}")
        self.assertIn("-ERR", session.run("QUIT"))
        self.assertIn(b"-ERR", guesser.line())
        self.assertEqual(fields(history(node, ANN)["events"], "event", "outcome"), [("admin", "ok")])

    def test_a_delivery_that_outlasts_its_account_leaves_no_event(self):
        node = self.nodes[0]
        config = Path(node.entry["config"])
        config.write_text(re.sub(r"(?m)^max_message_bytes = .*", "max_message_bytes = 1048576", config.read_text()))
        restart(node)
        self.cluster.wait_healthy()
        node.lmtp().deliver(ANN, letter("early"))
        sender = node.lmtp()
        for line, code in (("MAIL FROM:<late@x.test>", 250), (f"RCPT TO:<{ANN}>", 250), ("DATA", 354)):
            self.assertEqual(sender.code_for(line.encode()), code)

        def stored_deliveries():
            history(node, ANN)
            return sum(it.read_bytes().count(b'"event":"delivery"') for it in (node.data / "events").iterdir())

        self.assertEqual(stored_deliveries(), 1)
        node.admin("DELETE", f"/v1/users/{ANN}")
        wait_until(lambda: not stored_deliveries(), "the erasure")
        # One that is too big is refused without a look at its account.
        sender.send(b"Subject: big\r\n\r\n" + b"line\r\n" * 200_000 + b".\r\n")
        self.assertEqual(sender.reply()[0], 552)
        self.assertEqual(stored_deliveries(), 0)

        node.admin("POST", "/v1/users", {"address": ANN, "password": "the next holder's"})
        node.lmtp().deliver(ANN, letter("new"))
        self.assertEqual(fields(history(node, ANN, event="delivery")["events"], "outcome"), [("ok",)])

    def test_a_webhook_gets_what_waited_for_it_and_the_rest_is_counted(self):
        node, hook, secret = self.nodes[0], Webhook(), "sixteen-or-more-characters"
        restart(
            node,
            f'[events]\nlog = false\n[events.webhook]\nurl = "{hook.url}"\nsecret = "{secret}"\n'
            'events = ["folder_rename"]',
        )
        self.cluster.wait_healthy()
        hook.code = 503
        # Each event takes 4 kB, so these are more than the queue holds.
        session, renames = node.imap(ANN), 1500
        names = [f'"{number}' + '\\"' * 990 + '"' for number in range(renames + 1)]
        session.ok(f"CREATE {names[0]}")
        for number in range(renames):
            session.ok(f"RENAME {names[number]} {names[number + 1]}")
            wait_until(lambda: hook.refused, "the first request")
        dropped = metrics(node)['candor_events_dropped_total{sink="webhook"}']
        self.assertTrue(0 < dropped < renames / 2, dropped)

        hook.code = 200
        wait_until(lambda: metrics(node)['candor_events_total{sink="webhook"}'] == renames - dropped, "the rest")
        self.assertEqual([int(it["folder"].rstrip('"')) for it in hook.events()], list(range(renames - int(dropped))))
        for headers, body in hook.taken:
            self.assertEqual(
                headers["X-Candor-Signature"], "sha256=" + hmac.digest(secret.encode(), body, "sha256").hex()
            )
        self.assertNotIn("folder_rename", node.logged())

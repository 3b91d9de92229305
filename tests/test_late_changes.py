"""A change that got "try again" never destroys what was saved after that answer (I11).

Clients that merely race are not refused for it.
"""

import contextlib
import itertools
import socket
import struct
import threading
import time

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.network_cluster import NetworkCluster
from harness.sieve import ManageSieve
from harness.system import connect, in_parallel, wait_until
from test_clones import linked

USER = address(0)
# Time for a node to read a command and pass it on, or for the active to run what it has.
SETTLE_SECONDS = 0.3


class LateChanges(ClusterCase):
    def setUp(self):
        super().setUp()
        self.start(databases=1, users=2).wait_healthy()
        (self.active,) = (node for node in self.cluster.nodes if self.cluster.active_on(node))
        self.sender, self.bystander = self.cluster.others(self.active)
        self.owner = self.bystander.imap(USER)
        self.owner.ok("CREATE Work")
        self.owner.ok("APPEND Work", mail.message("old"))

    def sessions(self, node, count):
        sessions = [node.imap(USER) for _ in range(count)]
        for session in sessions:
            session.ok("SELECT Work")
        return sessions

    def flags(self):
        self.owner.ok("SELECT Work")
        listed = self.owner.ok("FETCH 1:* FLAGS").fetched()
        return [sorted(set(items["FLAGS"]) - {"\\Recent"}) for items in listed]

    def test_commands_whose_connection_closed_while_their_node_was_paused(self):
        commands = ["DELETE Work", "STORE 1 FLAGS (\\Deleted)", "MOVE 1 INBOX", "RENAME Work Play"]
        sessions = self.sessions(self.sender, len(commands) + 1)
        self.sender.pause()
        for session, command in zip(sessions, commands):
            # The NOOP lets the node learn all that has happened since.
            session.socket.sendall(f"a NOOP\r\nb {command}\r\n".encode())
            session.close()
        self.owner.ok("APPEND Work", mail.message("new"))
        self.owner.ok("SELECT Work")
        self.owner.ok("STORE 1 FLAGS (\\Flagged)")
        self.sender.resume()
        sessions[-1].ok("NOOP")
        time.sleep(3 * SETTLE_SECONDS)
        self.assertEqual(self.flags(), [["\\Flagged"], []])

    def test_a_sieve_command_whose_connection_closed_while_its_node_was_paused(self):
        owner, leaver = ManageSieve(self.bystander, USER), ManageSieve(self.sender, USER)
        self.sender.pause()
        leaver.socket.sendall(b'DELETESCRIPT "saved"\r\n')
        leaver.input.close()
        leaver.socket.close()
        owner.ok('PUTSCRIPT "saved"', "keep;")
        self.sender.resume()
        time.sleep(3 * SETTLE_SECONDS)
        self.assertIn('"saved"', owner.ok("LISTSCRIPTS"))

    def test_a_fetch_whose_connection_closed_while_its_node_was_paused(self):
        fetcher, witness = self.sessions(self.sender, 2)
        self.sender.pause()
        fetcher.socket.sendall(b"a UID FETCH 1 BODY[]\r\n")
        fetcher.close()
        self.owner.ok("SELECT Work")
        self.owner.ok("STORE 1 FLAGS (\\Seen)")
        self.owner.ok("STORE 1 FLAGS ()")
        self.sender.resume()
        witness.ok("NOOP")
        time.sleep(3 * SETTLE_SECONDS)
        self.assertEqual(self.flags(), [[]])

    def test_a_script_that_closes_its_sending_half_reads_its_mail_whole_and_marks_it(self):
        messages = [mail.message(f"large {number}") + b"a line\r\n" * 150_000 for number in range(3)]
        for message in messages:
            self.owner.ok("APPEND Work", message)
        (session,) = self.sessions(self.sender, 1)
        session.socket.sendall(b"a FETCH 2:4 BODY[]\r\n")
        session.socket.shutdown(socket.SHUT_WR)
        answer = session.input.read()
        self.assertTrue(all(message in answer for message in messages) and b"\r\na OK" in answer)
        self.assertEqual(self.flags(), [[]] + [["\\Seen"]] * 3)

    def test_a_command_whose_client_left_a_proxy_while_its_node_was_paused(self):
        """The proxy passes on the end of the input, and takes what the node writes until that fails."""
        (upstream,) = self.sessions(self.sender, 1)
        self.sender.pause()
        upstream.socket.sendall(b"a DELETE Work\r\n")
        upstream.socket.shutdown(socket.SHUT_WR)
        self.owner.ok("APPEND Work", mail.message("new"))
        self.sender.resume()
        upstream.socket.recv(1000)
        time.sleep(SETTLE_SECONDS / 6)
        upstream.close()
        time.sleep(3 * SETTLE_SECONDS)
        self.assertEqual(self.flags(), [[], []])

    def test_a_script_that_closes_only_its_sending_half_is_served(self):
        for node in self.cluster.nodes:
            (session,) = self.sessions(node, 1)
            self.owner.ok("APPEND Work", mail.message("to go"))
            commands = ["NOOP", "STORE 2 +FLAGS (\\Deleted)", "EXPUNGE", "CLOSE", "CREATE Play", "DELETE Play", "LOGOUT"]
            session.socket.sendall("".join(f"a {command}\r\n" for command in commands).encode())
            session.socket.shutdown(socket.SHUT_WR)
            tagged = [line for line in session.input if not line.startswith(b"* ")]
            self.assertEqual([line[:4] for line in tagged], [b"a OK"] * len(commands), tagged)
            self.assertEqual(self.flags(), [[]])

    def test_a_command_behind_a_download_that_stalls_is_run(self):
        def narrow(address, timeout):
            connection, (host, port) = socket.socket(), address.rsplit(":", 1)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
            connection.settimeout(timeout)
            connection.connect((host, int(port)))
            return connection

        self.owner.ok("APPEND Work", mail.message("large", 60_000))
        session = self.sender.imap(USER, connect=narrow)
        session.ok("SELECT Work")
        session.socket.sendall(b"a FETCH 2 BODY.PEEK[]\r\na STORE 2 FLAGS (\\Flagged)\r\n")
        # So it is probed, and it reads nothing for longer than a probe may take.
        session.socket.shutdown(socket.SHUT_WR)
        time.sleep(6)
        self.assertEqual(session.input.read().count(b"\r\na OK"), 2)
        self.assertEqual(self.flags(), [[], ["\\Flagged"]])

    def test_deleting_an_account_by_a_request_whose_connection_closed_while_its_node_was_paused(self):
        (session,) = self.sessions(self.sender, 1)
        request = f"DELETE /v1/users/{USER} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {self.sender.token}\r\n\r\n"
        self.sender.pause()
        with connect(self.sender.entry["admin"], 10) as admin:
            admin.sendall(request.encode())
        self.owner.ok("APPEND Work", mail.message("new"))
        self.sender.resume()
        session.ok("NOOP")
        time.sleep(3 * SETTLE_SECONDS)
        self.assertEqual(self.flags(), [[], []])

    def test_a_request_that_was_sent_behind_a_slow_one_is_not_run(self):
        headers = f"HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {self.sender.token}\r\n\r\n"
        others = self.cluster.others(self.sender)
        for node in others:
            node.pause()
        with connect(self.sender.entry["admin"], 30) as admin:
            admin.sendall(f"GET /v1/users/{USER} {headers}DELETE /v1/users/{USER} {headers}".encode())
            self.assertTrue(admin.recv(1))
            for node in others:
                node.resume()
            self.assertNotIn(b"HTTP/", admin.makefile("rb").read())
        self.assertEqual(self.flags(), [[]])

    def test_deletes_that_wait_behind_a_long_change_when_their_node_dies(self):
        folders = [f"Work{number}" for number in range(4)]
        busy = self.bystander.imap(USER)
        busy.ok("APPEND INBOX", mail.message("seed"))
        busy.ok("SELECT INBOX")
        for _ in range(16):
            busy.ok("COPY 1:* INBOX")
        for folder in folders:
            busy.ok(f"CREATE {folder}")
            busy.ok(f"COPY 1:5000 {folder}")
        deleters = self.sessions(self.sender, len(folders))
        appenders = dict(zip(folders, self.sessions(self.bystander, len(folders))))

        keywords = " ".join(f"k{number}" for number in range(100))
        long_change = threading.Thread(target=busy.run, args=[f"STORE 1:* +FLAGS.SILENT ({keywords})"])
        long_change.start()
        time.sleep(SETTLE_SECONDS / 3)
        for session, folder in zip(deleters, folders):
            session.socket.sendall(f"a DELETE {folder}\r\n".encode())
        time.sleep(SETTLE_SECONDS / 3)
        self.sender.kill()
        self.assertTrue(long_change.is_alive(), "nothing held the DELETEs back")

        def append(folder):
            while "UNAVAILABLE" in (reply := appenders[folder].run(f"APPEND {folder}", mail.message(folder))).text:
                pass
            return reply.status == "OK"

        saved = list(itertools.compress(folders, in_parallel(append, folders)))
        long_change.join()
        time.sleep(SETTLE_SECONDS)
        self.assertTrue(saved)
        self.assertEqual([self.owner.run(f"STATUS {it} (MESSAGES)").status for it in saved], ["OK"] * len(saved))

    @contextlib.contextmanager
    def mail_pouring_in(self):
        stopping = threading.Event()

        def pour(node):
            session = node.imap(USER)
            while not stopping.is_set():
                session.run("APPEND Busy", mail.message("poured"))

        threads = [threading.Thread(target=pour, args=[node]) for node in self.cluster.nodes * 2]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            stopping.set()
            for thread in threads:
                thread.join()

    def test_racing_clients_are_not_refused(self):
        stores = 50
        racers = [session for node in self.cluster.nodes for session in self.sessions(node, 2)]

        def race(index):
            for number in range(stores):
                racers[index].ok(f"STORE 1 +FLAGS.SILENT (k{index}x{number})")

        def churn(_):
            for _ in range(20):
                self.owner.ok("CREATE Busy")
                time.sleep(0.01)
                self.owner.ok("DELETE Busy")

        with self.mail_pouring_in():
            in_parallel(lambda index: (race if index >= 0 else churn)(index), range(-1, len(racers)))
        self.assertEqual(len(self.flags()[0]), stores * len(racers))


class BehindAPartition(ClusterCase):
    def test_a_command_runs_after_the_partition_only_if_its_client_has_waited(self):
        self.cluster = NetworkCluster(self.folder, databases=1, users=2)
        self.addCleanup(self.cluster.destroy)
        self.cluster.start()
        network, active = self.cluster.network, self.cluster.node(self.cluster.databases()[0]["active"])
        sender, _ = self.cluster.others(active)
        owner, leaver, waiter = active.imap(USER), sender.imap(USER), sender.imap(USER)
        for subject in ("first", "second"):
            owner.ok("APPEND INBOX", mail.message(subject))
        for session in (owner, leaver, waiter):
            session.ok("SELECT INBOX")

        cut = network.partition([sender], self.cluster.others(sender))
        leaver.socket.sendall(b"a STORE 1 FLAGS (Late)\r\n")
        waiter.socket.sendall(b"a STORE 2 FLAGS.SILENT (Awaited)\r\n")
        time.sleep(SETTLE_SECONDS)
        network.router.run(f"ip link set {sender.host.cable} down")
        time.sleep(3)
        # As after a timeout, the client's kernel forgets the connection, and the node hears nothing.
        leaver.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        leaver.close()
        owner.ok("STORE 1 FLAGS (Saved)")
        network.router.run(f"ip link set {sender.host.cable} up")
        cut.heal()

        self.assertIn(b"a OK", next(line for line in waiter.input if line.startswith(b"a ")))
        time.sleep(3 * SETTLE_SECONDS)
        owner.ok("NOOP")
        flags = [set(items["FLAGS"]) - {"\\Recent"} for items in owner.ok("FETCH 1:2 FLAGS").fetched()]
        self.assertEqual(flags, [{"Saved"}, {"Awaited"}])

    def test_an_account_is_not_deleted_for_an_operator_who_left_unseen(self):
        self.cluster = NetworkCluster(self.folder, databases=1, users=1)
        self.addCleanup(self.cluster.destroy)
        self.cluster.start()
        network, active = self.cluster.network, self.cluster.node(self.cluster.databases()[0]["active"])
        sender, _ = self.cluster.others(active)
        owner = active.imap(USER)

        cut = network.partition([sender], self.cluster.others(sender))
        with connect(sender.entry["admin"], 10) as admin:
            admin.sendall(f"DELETE /v1/users/{USER} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {sender.token}\r\n\r\n".encode())
            time.sleep(SETTLE_SECONDS)
            network.router.run(f"ip link set {sender.host.cable} down")
            time.sleep(4)
            admin.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        owner.ok("APPEND INBOX", mail.message("saved"))
        network.router.run(f"ip link set {sender.host.cable} up")
        cut.heal()
        self.cluster.wait_healthy()
        time.sleep(3 * SETTLE_SECONDS)
        self.assertEqual(owner.status("INBOX")["MESSAGES"], 1)


class PausedNode(ClusterCase):
    def setUp(self):
        super().setUp()
        self.cluster = NetworkCluster(self.folder, databases=1, users=1)
        self.addCleanup(self.cluster.destroy)
        self.cluster.start()

    def loses_mail(self, folder):
        self.cluster.wait_healthy()
        active = self.cluster.node(self.cluster.databases()[0]["active"])
        sender, router = self.cluster.others(active)[0], self.cluster.network.router
        owner, leaver = active.imap(USER), sender.imap(USER)
        owner.ok(f"CREATE {folder}")
        sender.pause()
        leaver.socket.sendall(f"a DELETE {folder}\r\n".encode())
        time.sleep(0.3)
        # As after a timeout, the client's kernel forgets the connection, and the node hears nothing.
        router.run(f"ip link set {sender.host.cable} down")
        leaver.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        leaver.close()
        router.run(f"ip link set {sender.host.cable} up")
        # Longer than a command may run without its client being asked for.
        time.sleep(2.5)
        owner.ok(f"APPEND {folder}", mail.message("saved"))
        sender.resume()
        time.sleep(4)
        return "[NONEXISTENT]" in owner.run(f"STATUS {folder} (MESSAGES)").text

    def test_commands_whose_clients_left_unseen_within_a_second_destroy_nothing(self):
        active, sender = self.active_and_passive()
        owner, deleter, reader = active.imap(USER), sender.imap(USER), sender.imap(USER)
        owner.ok("CREATE Work")
        owner.ok("APPEND INBOX", mail.message("unread"))
        for session in (owner, reader):
            session.ok("SELECT INBOX")
        # Or the node would ask for its clients anyway, as one that has only just woken.
        time.sleep(2.5)
        sender.pause()
        deleter.socket.sendall(b"a DELETE Work\r\n")
        reader.socket.sendall(b"a FETCH 1 BODY[]\r\n")
        self.leave_unseen(sender, deleter.socket, deleter.input)
        self.leave_unseen(sender, reader.socket, reader.input)
        owner.ok("APPEND Work", mail.message("saved"))
        owner.ok("STORE 1 FLAGS (\\Flagged)")
        sender.resume()
        time.sleep(4)
        self.assertEqual(owner.status("Work")["MESSAGES"], 1)
        self.assertNotIn("\\Seen", owner.ok("FETCH 1 FLAGS").fetched()[-1]["FLAGS"])

    def test_an_operator_who_left_unseen_within_a_second_deletes_no_account(self):
        active, sender = self.active_and_passive()
        owner = active.imap(USER)
        time.sleep(2.5)
        admin = connect(sender.entry["admin"], 10)
        sender.pause()
        admin.sendall(f"DELETE /v1/users/{USER} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {sender.token}\r\n\r\n".encode())
        self.leave_unseen(sender, admin)
        owner.ok("APPEND INBOX", mail.message("saved"))
        sender.resume()
        time.sleep(4)
        self.assertEqual(owner.status("INBOX")["MESSAGES"], 1)

    def test_an_operator_who_left_unseen_within_a_second_lifts_no_later_suspension(self):
        active, sender = self.active_and_passive()
        time.sleep(2.5)
        admin = connect(sender.entry["admin"], 10)
        sender.pause()
        admin.sendall(f"POST /v1/users/{USER}/resume HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {sender.token}\r\n\r\n".encode())
        self.leave_unseen(sender, admin)
        active.admin("POST", f"/v1/users/{USER}/suspend")
        sender.resume()
        time.sleep(4)
        self.assertTrue(active.admin("GET", f"/v1/users/{USER}")["suspended"])

    def test_a_command_is_run_though_its_probe_takes_longer_than_a_call_may(self):
        _, sender = self.active_and_passive()
        waiter, router = sender.imap(USER), self.cluster.network.router
        waiter.ok("CREATE Work")
        sender.pause()
        waiter.socket.sendall(b"a DELETE Work\r\n")
        time.sleep(SETTLE_SECONDS)
        router.run(f"ip link set {sender.host.cable} down")
        sender.resume()
        time.sleep(11)
        router.run(f"ip link set {sender.host.cable} up")
        self.assertIn(b"a OK", next((line for line in waiter.input if line.startswith(b"a ")), b"closed"))

    def test_a_command_whose_client_left_unseen_deletes_no_later_mail(self):
        # A node that is slow to get its links back asks for its client anyway, so there are several tries.
        self.assertFalse(any(self.loses_mail(f"Work{number}") for number in range(5)))

    def leave_unseen(self, sender, client, *files):
        router = self.cluster.network.router
        time.sleep(0.1)
        router.run(f"ip link set {sender.host.cable} down")
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        for it in (*files, client):
            it.close()
        router.run(f"ip link set {sender.host.cable} up")

    def active_and_passive(self):
        self.cluster.wait_healthy()
        active = self.cluster.node(self.cluster.databases()[0]["active"])
        return active, self.cluster.others(active)[0]

    def test_a_script_is_changed_only_for_a_client_that_has_waited(self):
        active, sender = self.active_and_passive()
        owner, leaver, waiter = (ManageSieve(node, USER) for node in (active, sender, sender))
        sender.pause()
        waiter.socket.sendall(b'PUTSCRIPT "awaited" "keep;"\r\n')
        leaver.socket.sendall(b'DELETESCRIPT "saved"\r\n')
        self.leave_unseen(sender, leaver.socket, leaver.input)
        time.sleep(2.5)
        owner.ok('PUTSCRIPT "saved"', "keep;")
        sender.resume()
        self.assertTrue(waiter.response().startswith("OK"))
        time.sleep(3 * SETTLE_SECONDS)
        self.assertCountEqual(owner.ok("LISTSCRIPTS").split()[:2], ['"awaited"', '"saved"'])

    def test_a_command_that_looks_fresh_to_a_machine_that_was_frozen_deletes_no_mail(self):
        """No kernel can be frozen here. Sent late, the command has the age that it would show on such a machine."""
        active, sender = self.active_and_passive()
        owner, leaver, waiter = active.imap(USER), sender.imap(USER), sender.imap(USER)
        owner.ok("CREATE Work")
        owner.ok("CREATE Play")
        sender.pause()
        wait_until(lambda: not any(sender.id in linked(it) for it in self.cluster.others(sender)), "its links to end")
        owner.ok("APPEND Work", mail.message("saved"))
        leaver.socket.sendall(b"a DELETE Work\r\n")
        waiter.socket.sendall(b"a DELETE Play\r\n")
        self.leave_unseen(sender, leaver.socket, leaver.input)
        sender.resume()
        self.assertIn(b"a OK", next(line for line in waiter.input if line.startswith(b"a ")))
        time.sleep(3 * SETTLE_SECONDS)
        self.assertEqual(owner.status("Work")["MESSAGES"], 1)

    def test_a_request_that_looks_fresh_to_a_machine_that_was_frozen_deletes_no_account(self):
        active, sender = self.active_and_passive()
        owner, admin = active.imap(USER), connect(sender.entry["admin"], 10)
        sender.pause()
        wait_until(lambda: not any(sender.id in linked(it) for it in self.cluster.others(sender)), "its links to end")
        owner.ok("APPEND INBOX", mail.message("saved"))
        admin.sendall(f"DELETE /v1/users/{USER} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {sender.token}\r\n\r\n".encode())
        self.leave_unseen(sender, admin)
        sender.resume()
        self.cluster.wait_healthy()
        time.sleep(3 * SETTLE_SECONDS)
        self.assertEqual(owner.status("INBOX")["MESSAGES"], 1)

"""A hostile client meets a limit and a clear reply, and costs another user nothing."""

import contextlib
import socket
import threading
import time

from harness import mail
from harness.bystander import ATTACKER, BYSTANDER, BystanderCase, pour
from harness.clock import Clock
from harness.lmtp import LmtpError
from harness.system import in_parallel, wait_until

# With some words that say why.
REFUSAL = rb"^(x (NO|BAD)|\* (BAD|BYE)) .*\w{3}"
FAR_TOO_MUCH = 1 << 30
# Within the usual limit of 1,024 open files.
CROWD = 800


def nested_multiparts(depth):
    part = "Content-Type: multipart/mixed; boundary=b{0}x\r\n\r\n--b{0}x\r\n"
    opening = "".join(map(part.format, range(depth)))
    closing = "".join(f"--b{level}x--\r\n" for level in reversed(range(depth)))
    return f"Subject: deep\r\n{opening}\r\nneedle\r\n{closing}".encode()


def awkward_messages(count):
    references = "".join(f" <{number}@a.test>\r\n" for number in range(count))
    texts = [
        "Content-Type: message/rfc822\r\n\r\n" * count + "\r\nneedle\r\n",
        "Content-Type: multipart/mixed; boundary=b\r\n\r\n" + "--b\r\n\r\nx\r\n" * count + "--b--\r\n",
        "To:" + " a@b.test,\r\n" * count + "From:" + " (((\r\n" * count + "\r\nneedle\r\n",
        f"Message-ID: <0@a.test>\r\nReferences:{references}\r\nneedle\r\n",
        "Subject:" + " Re: [a] [fwd:\r\n" * count + "X-Filler: y\r\n" * count + "\r\nneedle\r\n",
    ]
    return [nested_multiparts(count), *(text.encode() for text in texts)]


class Limits(BystanderCase):
    def reply_to_flood(self, session, opening, filler):
        """The first line that comes back while the client is still sending."""
        flood = opening + filler * (4_000_000 // len(filler))
        sender = threading.Thread(target=pour, args=[session.socket, flood, len(flood)], daemon=True)
        sender.start()
        with contextlib.closing(session):
            line = session.line()
            sender.join()
        return line

    def test_long_lines_and_huge_literals_are_refused_before_and_after_login(self):
        filler, literals = b"a" * 65536, b"a" * 4000 + b" TEXT {4000+}\r\n"
        for connect in (self.node.imap, lambda: self.attacker("SELECT INBOX")):
            for opening, rest in (
                (b"x SEARCH TEXT " + filler * 60 + b"\r\n", b"x NOOP\r\n" * 8192),
                (b"x LOGIN {%d+}\r\n" % FAR_TOO_MUCH, filler),
                (b"x APPEND INBOX {%d+}\r\n" % FAR_TOO_MUCH, filler),
            ):
                with self.subTest(opening[:30]):
                    self.assertRegex(self.reply_to_flood(connect(), opening, rest), REFUSAL)
            for size in (FAR_TOO_MUCH, 2**64, 10**40):
                session = connect()
                session.socket.sendall(b"x LOGIN {%d}\r\n" % size)
                self.assertRegex(session.line(), REFUSAL)

        for command in (b"LOGIN", b"APPEND INBOX"):
            stranger = self.node.imap()
            stranger.socket.sendall(b"x %s {10000000}\r\n" % command)
            self.assertRegex(stranger.line(), REFUSAL, "a stranger was asked for 10 MB")

        def flood(number):
            """Each of these alone is more than the node may hold."""
            connect, opening, rest = [
                (self.node.imap, b"x LOGIN ", filler),
                (self.node.imap, b"x LOGIN {%d+}\r\n" % FAR_TOO_MUCH, filler),
                (self.node.imap, b"x AUTHENTICATE PLAIN\r\n", filler),
                (lambda: self.attacker("SELECT INBOX"), b"x SEARCH TEXT {4000+}\r\n", literals),
                (self.node.lmtp, b"MAIL FROM:<", filler),
            ][number]
            with contextlib.closing(connect()) as session:
                session.socket.settimeout(3)
                session.socket.sendall(opening)
                pour(session.socket, rest, 600_000_000)

        in_parallel(flood, range(5))
        self.assert_unharmed("endless lines and literals", 0)

    def test_text_in_a_refused_literal_is_never_taken_for_a_command(self):
        smuggled = b"\r\nx CREATE Smuggled\r\n" * 1000
        for opening in (b"x FROB", b"x APPEND Missing", b"x LOGIN a", b"x NOOP " + b"a" * 3_000_000):
            session = self.attacker()
            with contextlib.suppress(ConnectionError):
                session.socket.sendall(b"%s {%d+}\r\n%s\r\n" % (opening, len(smuggled), smuggled))
                session.run("NOOP")
            self.assertEqual(self.attacker().ok('LIST "" Smuggled').lines("LIST"), [], opening[:20])

    def test_deep_nesting_is_refused_and_the_session_goes_on(self):
        self.node.lmtp().deliver(ATTACKER, mail.message("one"))
        session = self.attacker("SELECT INBOX")
        deep = "(" * 10_000 + "ALL" + ")" * 10_000
        for command in (
            f"SEARCH {deep}",
            f"UID SORT (DATE) UTF-8 {deep}",
            f"THREAD REFERENCES UTF-8 {deep}",
            f"FETCH 1 {deep}",
            f'LIST {deep} "" *',
            f"SELECT INBOX {deep}",
            f"ID {deep}",
            "CREATE " + "a/" * 10_000,
        ):
            reply = session.run(command)
            self.assertRegex(f"x {reply.status} {reply.text}".encode(), REFUSAL, command[:30])
            session.ok("SELECT INBOX")
        # These may be answered or refused, but a wrong answer or a dead node will not do.
        for keys in ("NOT " * 10_000, "OR NEW " * 8_000, "OR " * 8_000 + "ALL " * 8_000):
            reply = session.run(f"SEARCH {keys}ALL")
            self.assertEqual(reply.parsed("SEARCH"), [["SEARCH", "1"]] * (reply.status == "OK"))
        session.run(f"FETCH 1 BODY.PEEK[{'1.' * 10_000}1]")
        session.ok("NOOP")
        self.assert_unharmed("nesting", 0)

    def test_connections_beyond_the_limit_are_told_so_and_get_in_later(self):
        self.restart_with(imap_connections=10, lmtp_connections=10)
        working = self.node.imap(BYSTANDER)
        sessions = [self.attacker() for _ in range(9)] + [self.node.lmtp() for _ in range(10)]
        for _ in range(20):
            self.assertRegex(self.node.imap().greeting, rb"^\* BYE .*\w{3}")
            self.assertRaisesRegex(LmtpError, r"^421 .*\w{3}", self.node.lmtp)
        working.ok("SELECT INBOX")
        for session in sessions:
            session.close()

        def has_room():
            with contextlib.suppress(LmtpError, ConnectionError):
                return [(self.attacker(), self.node.lmtp()) for _ in range(9)]

        wait_until(has_room, "the places to be free again", pause=0.2)

    def test_idle_connections_are_told_why_they_are_closed_and_strangers_much_sooner(self):
        # A passive, so that its leaping clock moves no database.
        node, clock = self.cluster.others(self.node)[0], Clock(self.folder)
        node.kill()
        node.entry["command"] = clock.prefix + node.entry["command"]
        node.start()
        self.cluster.wait_healthy()
        silent, dripping, halfway, chatty = (node.imap(timeout=20) for _ in range(4))
        halfway.socket.sendall(b"x LOGIN {20+}\r\nhalf")
        dripping.socket.sendall(b"x LOGIN ")
        lmtp, member = node.lmtp(timeout=20), self.attacker(node=node)

        def let_pass(seconds):
            clock.jump_monotonic(seconds)
            clock.wait_until_monotonic_is_seen()
            # The kernel's clock has not moved, so the sessions' thread sleeps on until a client wakes it.
            node.imap().close()

        answer = b"x OK"
        for _ in range(30):
            let_pass(20)
            with contextlib.suppress(OSError):
                dripping.socket.sendall(b"a")
            if answer.startswith(b"x OK"):
                chatty.socket.sendall(b"x NOOP\r\n")
                answer = chatty.line()
        for name, stranger in (("silent", silent), ("halfway", halfway), ("dripping", dripping)):
            with self.subTest(name):
                self.assertRegex(stranger.line(), rb"^\* BYE .*\w{3}")
        with self.subTest("chatty"):
            self.assertRegex(answer, rb"^\* BYE .*\w{3}")
        # RFC 9051 grants a user who has logged in 30 minutes.
        let_pass(19 * 60)
        member.ok("CAPABILITY")
        let_pass(90 * 60)
        self.assertRegex(member.line(), rb"^\* BYE .*\w{3}")
        self.assertEqual(lmtp.reply()[0], 421)


class Attacks(BystanderCase):
    def test_50_000_nested_parts_and_their_like_are_stored_and_served(self):
        messages = awkward_messages(50_000)
        session = self.attacker()
        for message in messages:
            self.node.lmtp().deliver(ATTACKER, message)
        session.ok("APPEND INBOX", messages[0])
        stored = map(mail.without_trace, session.bodies().values())
        self.assertTrue(list(stored) == messages + messages[:1], "the bytes changed")
        commands = [
            "FETCH 1:* (ENVELOPE BODYSTRUCTURE)",
            f"FETCH 1:* (BODY.PEEK[{'1.' * 15}MIME] BODY.PEEK[HEADER.FIELDS.NOT (To)] BODY.PEEK[2])",
            "SEARCH OR BODY absent OR TEXT absent FROM absent",
            "SORT (SUBJECT FROM TO) UTF-8 ALL",
            "THREAD REFERENCES UTF-8 ALL",
            "THREAD ORDEREDSUBJECT UTF-8 ALL",
        ]
        self.withstand("awkward messages", commands)
        for command in commands:
            with self.subTest(command[:30]):
                session.ok(command)
        self.assertEqual(len(session.ok(commands[0]).fetched()), len(messages) + 1)

    def test_readers_that_never_read_hold_up_nobody_and_lose_nothing(self):
        message = mail.message("large", 10_000_000)
        self.node.lmtp().deliver(ATTACKER, message)
        self.attacker("SELECT INBOX", *["COPY 1:* INBOX"] * 2)
        # Through the active and through the others: their answers come to 4 GB.
        sessions = [self.attacker("SELECT INBOX", node=self.cluster.nodes[n % 3]) for n in range(99)]
        for session in sessions:
            session.socket.sendall(b"x FETCH 1:* BODY.PEEK[]\r\n")

        def ask_without_reading(pair):
            session, line = pair
            session.socket.settimeout(1)
            pour(session.socket, line * 5000, 100_000_000)

        chatty = [(self.node.imap(), b"x CAPABILITY\r\n"), (self.node.lmtp(), b"LHLO a\r\n")]
        in_parallel(ask_without_reading, chatty + [(self.attacker(), b"x CAPABILITY\r\n")])
        self.assert_unharmed("readers that never read")
        # Nor do they lock their own mailbox.
        self.attacker("SELECT INBOX", r"STORE 1:* +FLAGS (\Seen)")
        for session in sessions[:3]:
            self.assertTrue(message in session.line())

    def crowd(self, *commands):
        """`candor dev` limits no account, so this one stands for several, or for many slow links."""
        return [self.attacker(*commands) for _ in range(CROWD)]

    def test_crowd_of_readers_that_never_read(self):
        self.node.lmtp().deliver(ATTACKER, mail.message("large", 20_000_000))
        sessions = self.crowd("EXAMINE INBOX")
        for session in sessions:
            session.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
            session.socket.sendall(b"x FETCH 1 BODY.PEEK[]\r\n")
        self.assert_unharmed("a crowd of readers", 4)

    def test_crowd_of_writers_that_never_finish(self):
        sessions, start = self.crowd(), mail.message("unfinished", 1_000_000)
        for session in sessions:
            session.socket.settimeout(0.02)
            with contextlib.suppress(OSError):
                session.socket.sendall(b"x APPEND INBOX {9000000+}\r\n" + start)
        self.assert_unharmed("a crowd of writers")

    def test_crowd_of_writers_that_drip(self):
        sessions, stopping = self.crowd(), threading.Event()

        def drip():
            data = b"x APPEND INBOX {9000000+}\r\n" + mail.message("unfinished", 100_000)
            while not stopping.wait(0.05):
                for session in sessions:
                    session.socket.setblocking(False)
                    with contextlib.suppress(OSError):
                        session.socket.send(data)
                data = b"a"

        dripping = threading.Thread(target=drip)
        dripping.start()
        self.addCleanup(dripping.join)
        self.addCleanup(stopping.set)
        time.sleep(0.5)
        self.assert_unharmed("a crowd of dripping writers")

    def test_pathological_searches_and_fetches(self):
        self.node.lmtp().deliver(ATTACKER, b"Subject: a\r\n\r\n" + (b"a" * 900 + b"\r\n") * 10_000)
        session = self.attacker("CREATE Many")
        session.ok("APPEND Many", mail.message("small"))
        self.attacker("SELECT INBOX", *["COPY 1:* INBOX"] * 2, "SELECT Many", *["COPY 1:* Many"] * 13)

        def most(command, part):
            """As many parts as the node takes, since a refusal would be no attack."""
            for count in (3000, 1000, 300, 100, 30, 10):
                text = command.format(" ".join(part.format(number) for number in range(count)))
                if self.attacker("EXAMINE Empty").run(text).status == "OK":
                    return text
            self.fail(f"{command} is refused with ten parts")

        session.ok("CREATE Empty")
        needles = most("SEARCH {}", "NOT TEXT " + "a" * 30 + "b{}")
        self.withstand("many needles in long bodies", [needles])
        self.withstand("one body many times", [most("UID FETCH 1:* ({})", "BODY.PEEK[]<{}.9000000>")])
        commands = [
            needles,
            most("SEARCH {}", "NOT HEADER X-{} a"),
            most("UID SEARCH {}", "NOT UID 9{}999:4294967295"),
            most("UID FETCH 1:* ({})", "BODY.PEEK[HEADER.FIELDS (X-{})]"),
            f"UID FETCH {'1:4294967295,' * 2000}1 FLAGS",
            "SORT (SUBJECT REVERSE DATE FROM) UTF-8 TEXT dots",
            "THREAD REFERENCES UTF-8 ALL",
        ]
        self.withstand("many keys on 8,192 messages", commands, ["EXAMINE Many"])

    def test_pathological_list_patterns(self):
        session = self.attacker()
        for number in range(300):
            session.ok(f"CREATE {'a' * 100}/{'a' * 100}/{number}")
        patterns = [unit * count + "b" for unit in ("*a", "%a", "*%") for count in (40, 400, 4000)]
        commands = [f'{verb} "" "{pattern}"' for pattern in patterns for verb in ("LIST", "LSUB")]
        for count in (10, 100, 500):
            commands.append('LIST "" (' + " ".join(f'"{"*a" * 40}b{n}"' for n in range(count)) + ")")
        self.withstand("LIST patterns", commands, setup=())
        self.assertEqual(session.ok(commands[0]).lines("LIST"), [])
        self.assertEqual(len(session.ok(f'LIST "" "{"*a" * 40}/29%"').lines("LIST")), 11)

    def test_storm_of_wrong_passwords(self):
        stopping = threading.Event()

        def guess(number):
            while not stopping.is_set():
                with contextlib.suppress(OSError), contextlib.closing(self.node.imap()) as session:
                    session.run(f"LOGIN {ATTACKER if number % 2 else f'{number}@a.test'} x{number}")

        self.serve_bystander()
        threads = [threading.Thread(target=guess, args=[n], daemon=True) for n in range(60)]
        self.addCleanup(stopping.set)
        for thread in threads:
            thread.start()
        self.assert_unharmed("wrong passwords")

"""A lockout also ends the sessions that ask for nothing stored."""

from harness.accounts import AccountSteps
from harness.case import ClusterCase
from harness.cluster import address
from harness.pop3 import Pop3

USER = address(0)


class EndedSessions(AccountSteps, ClusterCase):
    def setUp(self) -> None:
        super().setUp()
        self.node = self.start(databases=1, users=1).nodes[0]
        self.send(USER, "listed")

    def test_pop3_repeats_no_list(self) -> None:
        sessions = {it: Pop3(self.node.entry["pop3"], USER) for it in ("STAT", "LIST 1", "UIDL 1", "NOOP")}
        for command, session in sessions.items():
            session.ok(command)
        self.order("user passwd", USER, "--password", "another")
        for command, session in sessions.items():
            self.assertRegex(session.run(command), "^-ERR")
            self.assertEqual(session.input.read(), b"")

    def test_imap_ends_with_no_folder_selected(self) -> None:
        idler, asker = self.node.imap(USER), self.node.imap(USER)
        idler.socket.sendall(b"a IDLE\r\n")
        self.assertRegex(idler.line(), rb"^\+")
        self.order("user suspend", USER)
        asker.socket.sendall(b"a NOOP\r\n")
        for session in (asker, idler):
            self.assertRegex(session.line(), rb"^\* BYE")

"""A ManageSieve client that closes its sending half can edit, unless that could overwrite a later edit."""

import socket
import time

from harness.case import ClusterCase
from harness.cluster import address
from harness.sieve import ManageSieve, plain
from test_moves import Moves

USER = address(0)
LOGIN = f'AUTHENTICATE "PLAIN" "{plain(USER)}"'


class HalfClosed(Moves, ClusterCase):
    def setUp(self):
        super().setUp()
        self.start(nodes=4, databases=1, users=1).wait_healthy()
        # An edit would wait for a paused copy until its links have ended. What that node then sends is in doubt.
        [self.node], self.owner = self.strangers(), ManageSieve(self.active(), USER)

    def send_last(self, session, *commands):
        """The node is paused, so that the end of the input is there with the commands."""
        self.node.pause()
        session.socket.sendall("".join(f"{it}\r\n" for it in commands).encode())
        session.socket.shutdown(socket.SHUT_WR)

    def test_a_sieve_client_that_closes_its_sending_half_can_make_changes(self):
        session = ManageSieve(self.node, USER)
        session.ok('PUTSCRIPT "a"', "keep;")
        self.send_last(session, 'SETACTIVE "a"')
        self.node.resume()
        self.assertRegex(session.response(), "^OK")

        session = ManageSieve(self.node)
        self.send_last(session, LOGIN, 'PUTSCRIPT "b" "keep;"', 'SETACTIVE "b"', 'DELETESCRIPT "a"')
        self.node.resume()
        self.assertEqual([session.response()[:2] for _ in range(4)], ["OK"] * 4)
        self.assertRegex(self.owner.ok("LISTSCRIPTS"), '^"b" ACTIVE\r\nOK')

    def test_it_overwrites_no_later_edit_even_one_that_changed_nothing(self):
        self.owner.ok('PUTSCRIPT "a"', "keep;")
        self.owner.ok('SETACTIVE "a"')
        session = ManageSieve(self.node, USER)
        self.send_last(session, 'SETACTIVE ""')
        self.owner.ok('SETACTIVE "a"')
        self.node.resume()
        self.assertIn("TRYLATER", session.response())
        self.assertIn("ACTIVE", self.owner.ok("LISTSCRIPTS"))

    def test_nor_does_one_that_left_before_its_login_was_read(self):
        session = ManageSieve(self.node)
        self.send_last(session, LOGIN, 'DELETESCRIPT "a"')
        session.input.close()
        session.socket.close()
        self.owner.ok('PUTSCRIPT "a"', "keep;")
        self.node.resume()
        # The command would have run by then.
        time.sleep(3)
        self.assertIn('"a"', self.owner.ok("LISTSCRIPTS"))

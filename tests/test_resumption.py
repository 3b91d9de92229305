"""A TLS session resumes on any node, wherever that keeps its forward secrecy."""

import contextlib
import functools
import ssl

from harness import tls
from harness.case import ClusterCase
from harness.system import connect, wait_until


def visit(context, node, session=None):
    """Returns whether the session was resumed, and the one to offer next."""
    plain, host = connect(node.entry["imaps"], 30), tls.host_of(node.entry["imaps"])
    with context.wrap_socket(plain, server_hostname=host, session=session) as secure:
        # Tickets come before the greeting.
        assert secure.recv(4) == b"* OK"
        return secure.session_reused, secure.session


def greets(context, node):
    with contextlib.suppress(OSError):
        return visit(context, node)


def resumes(context, first, second):
    return visit(context, second, visit(context, first)[1])[0]


class Resumption(ClusterCase):
    def test_tls_1_3_resumes_on_any_node_and_after_a_restart_but_1_2_only_where_it_began(self):
        nodes = self.start(tls=True, users=1, databases=1).nodes
        modern, old = (tls.trusting(self.cluster.description["ca_file"]) for _ in range(2))
        old.maximum_version = ssl.TLSVersion.TLSv1_2
        for node in nodes:
            # Its admin port takes no plain HTTP.
            node.answers = functools.partial(greets, modern, node)
        wait_until(lambda: all(resumes(modern, a, b) for a in nodes for b in nodes), "shared keys")
        self.assertEqual([resumes(old, nodes[0], it) for it in nodes], [True, False, False])

        session = visit(modern, nodes[0])[1]
        for node in nodes:
            node.kill()
            node.start()
            wait_until(lambda node=node: visit(modern, node, session)[0], "its keys to return")

        # No key is on a disk, or follows from a config.
        for node in nodes:
            node.kill()
        for node in nodes:
            node.start()
        wait_until(lambda: resumes(modern, nodes[0], nodes[1]), "new keys")
        self.assertFalse(visit(modern, nodes[1], session)[0])

    def test_a_removal_ends_the_ticket_keys_that_the_removed_node_had(self):
        *staying, leaving = nodes = self.start(tls=True, nodes=4, users=1, databases=1).nodes
        context = tls.trusting(self.cluster.description["ca_file"])
        wait_until(lambda: all(resumes(context, a, b) for a in nodes for b in nodes), "shared keys")
        session = visit(context, leaving)[1]
        self.cluster.command("node drain", leaving.id, "--wait").check_returncode()
        self.cluster.command("node remove", leaving.id).check_returncode()
        wait_until(lambda: not any(visit(context, it, session)[0] for it in staying), "its tickets to end")
        wait_until(lambda: all(resumes(context, a, b) for a in staying for b in staying), "new shared keys")
        self.assertEqual([visit(context, it, session)[0] for it in staying], [False] * 3)

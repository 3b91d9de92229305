"""IMAP sessions with a cluster from `candor dev --tls`, which takes no password in the clear."""

import ssl

from .cluster import PASSWORD
from .imap import Imap
from .system import connect


def secure_imap(cluster, node, user):
    context = ssl.create_default_context(cafile=cluster.description["ca_file"])
    session = Imap(
        node.entry["imaps"],
        connect=lambda *where: context.wrap_socket(connect(*where), server_hostname="localhost"),
    )
    session.ok(f'LOGIN "{user}" "{PASSWORD}"')
    return session

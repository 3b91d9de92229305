"""A cluster from `candor dev --tls`, which takes no password or token in the clear."""

from . import tls
from .cluster import PASSWORD, Node
from .imap import Imap


class SecureNode(Node):
    def __init__(self, cluster, entry):
        super().__init__(entry, cluster.folder, cluster.description["admin_token"])
        self.connect = tls.connector(tls.trusting(cluster.description["ca_file"]))

    def imap(self, user):
        session = Imap(self.entry["imaps"], connect=self.connect)
        session.ok(f'LOGIN "{user}" "{PASSWORD}"')
        return session

    def http(self, method, path, authorization=None, body=None):
        assert body is None
        return tls.request(self.entry["admin"], method, path, self.token, self.connect)


def start_securely(case, **options):
    cluster = case.start(tls=True, **options)
    cluster.nodes = [SecureNode(cluster, node.entry) for node in cluster.nodes]
    return cluster

"""A cluster that runs elsewhere, known only by its addresses, and the load for it."""

import contextlib
import http.client
import json
import socket

from . import tls
from .client import SHARED_FOLDER, Client
from .cluster import Cluster, Node
from .load import FOLDERS, Load
from .system import connect

# Longer than a node holds a request before it answers "try again".
ANSWER_SECONDS = 40
VERIFY_SECONDS = 600
SILENCE_SECONDS = 3
UNREACHABLE = (OSError, http.client.HTTPException, AssertionError)


def connect_warily(address, timeout):
    """Soon gives up on a machine that has vanished, so that the load is back when the machine is."""
    connection = connect(address, SILENCE_SECONDS)
    connection.settimeout(timeout)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, SILENCE_SECONDS * 1000)
    return connection


class RemoteNode(Node):
    def __init__(self, id, entry, token, password, trust=None):
        """With `trust`, an SSL context, every connection uses TLS."""
        self.trust = trust
        self.id = id
        self.entry = entry
        self.token = token
        self.password = password
        self.up = True

    def lmtp(self):
        session = super().lmtp(timeout=ANSWER_SECONDS, connect=connect_warily)
        return tls.secure_lmtp(session, self.trust, self.entry["lmtp"]) if self.trust else session

    def imap(self, user):
        session = super().imap(timeout=ANSWER_SECONDS, connect=connect_warily)
        if self.trust:
            tls.secure_imap(session, self.trust, self.entry["imap"])
        if user:
            session.ok(f'LOGIN "{user}" "{self.password}"')
        return session

    def admin(self, method, path):
        seconds = ANSWER_SECONDS if method == "GET" else VERIFY_SECONDS
        connect = tls.connector(self.trust, connect_warily) if self.trust else connect_warily
        code, body = tls.request(self.entry["admin"], method, path, self.token, connect, seconds)
        assert code == 200, f"{method} {path} on node {self.id}: {code} {body}"
        return json.loads(body)


class RemoteCluster(Cluster):
    def __init__(self, nodes, users):
        self.nodes = nodes
        self.users = users

    def one_user_per_database(self):
        users, wanted = {}, self.databases().keys()
        for user in self.users:
            users.setdefault(self.database_of(user), user)
            if users.keys() == wanted:
                return dict(sorted(users.items()))
        raise AssertionError(f"none of the users is in the databases {wanted - users.keys()}")

    def trouble(self):
        """What keeps some node from calling every copy healthy, or None."""
        for node in self.nodes:
            try:
                databases = node.status()["databases"]
            except UNREACHABLE as error:
                return f"node {node.id} gives no status: {error!r}"
            for database in databases:
                states = [database["state"], *(copy["state"] for copy in database["copies"])]
                if states != ["online"] + ["healthy"] * 3:
                    return f"node {node.id} says {database}"
        return None


class RemoteLoad(Load):
    """A machine that loses its power or its network closes no connection: silence counts too."""

    def client(self, user, node):
        return Client(self.history, user, node, cut_off=OSError)

    def used_folders(self, user):
        with contextlib.closing(self.cluster.living().imap(user)) as session:
            folders = (*FOLDERS, SHARED_FOLDER)
            existing = [f for f in folders if session.ok(f'LIST "" {f}').lines("LIST")]
            return [folder for folder in existing if session.status(folder)["MESSAGES"]]

    def erase(self, user):
        with contextlib.closing(self.cluster.living().imap(user)) as session:
            for folder in self.used_folders(user):
                for command in (f"SELECT {folder}", r"STORE 1:* FLAGS.SILENT (\Deleted)", "EXPUNGE"):
                    session.ok(command)

    def read_through(self, user, node):
        with contextlib.closing(self.client(user, node)) as client:
            client.glance_at_shared()
            for folder in FOLDERS:
                client.status(folder)
                for uid, subject, _ in client.list(folder):
                    client.fetch(uid, subject)

    def read_everything(self):
        """Fetches every message through every node."""
        for user in self.users.values():
            for node in self.cluster.nodes:
                self.spawn(self.read_through, user, node)
        self.stop()

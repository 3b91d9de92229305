"""Clients of the checked load that reach an account through its other addresses."""

import contextlib
from http.client import HTTPException

from .client import Client
from .cluster import PASSWORD
from .history import Exchange
from .lmtp import stuffed


class AliasSender(Client):
    """Each message goes to two of the addresses at once, and must be saved once."""

    def send(self, addresses, dice):
        with self.recording(Exchange):
            self.lmtp = self.lmtp or self.node.lmtp()
            for line in ("MAIL FROM:<sender@client.test>", *(f"RCPT TO:<{it}>" for it in dice.sample(addresses, 2))):
                self.lmtp.send(f"{line}\r\n".encode())
                self.lmtp.expect(250)
            self.lmtp.send(b"DATA\r\n")
            self.lmtp.expect(354)
        with self.saving(2000, by_lmtp=True) as (_, message):
            self.lmtp.send(stuffed(message))
            assert self.lmtp.expect(250) == self.lmtp.expect(250)


class AliasLoad:
    """A new account with a default folder gets mail at three addresses, while every node keeps renaming it."""

    def __init__(self, load, user):
        self.load, self.user, self.renames = load, user, 0
        self.addresses = [user, f"second.{user}", f"third.{user}"]
        admin = load.cluster.living().admin
        admin("PUT", "/v1/default-folders", {"folders": [{"name": "Out", "uses": ["sent"], "subscribed": True}]})
        admin("POST", "/v1/users", {"address": user, "password": PASSWORD})
        for alias in self.addresses[1:]:
            admin("PUT", f"/v1/aliases/{alias}", {"account": user})
        load.after_stop.append(self.end)
        for node in load.cluster.nodes:
            sender = AliasSender(load.history, user, node)
            load.spawn(load.repeat, lambda it, dice: it.send(self.addresses, dice), sender)
            load.spawn(load.repeat, self.rename, Client(load.history, user, node))

    def rename(self, client, dice):
        node, new = client.node, {"to": dice.choice(self.addresses)}
        with contextlib.suppress(OSError, HTTPException):
            code, body = node.http("POST", f"/v1/users/{self.user}/rename", f"Bearer {node.token}", new)
            assert code in (204, 503) or b"changed meanwhile" in body, body
            self.renames += code == 204

    def end(self):
        assert self.renames
        self.load.cluster.living().admin("POST", f"/v1/users/{self.user}/rename", {"to": self.user})
        with contextlib.closing(self.load.client(self.user, self.load.cluster.living())) as client:
            client.log_in()
            found = client.list("INBOX")
            assert found and client.imap.ok('LIST (SUBSCRIBED SPECIAL-USE) "" Out').lines("LIST")
            for uid, subject, _ in found:
                client.fetch(uid, subject)

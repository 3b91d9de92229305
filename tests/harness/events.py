"""Reads events, and receives a webhook's."""

import http.server
import json
import signal
import threading
from pathlib import Path
from urllib.parse import urlencode

from .lmtp import stuffed


def history(node, user, **query):
    return node.admin("GET", f"/v1/users/{user}/history?{urlencode(query)}")


def logged_events(node):
    return [json.loads(line) for line in node.logged().split("\n")[:-1] if line.startswith("{")]


def send(lmtp, user, message):
    """The code and the text of the reply to the final dot."""
    lmtp.begin(user)
    lmtp.send(stuffed(message))
    return lmtp.reply()


def metrics(node):
    lines = node.http("GET", "/metrics")[1].decode().splitlines()
    return {name: float(value) for name, value in (it.rsplit(" ", 1) for it in lines if not it.startswith("#"))}


def restart(node, more_config=""):
    node.signal(signal.SIGINT)
    node.await_death()
    with Path(node.entry["config"]).open("a") as config:
        config.write(f"\n{more_config}\n")
    node.start()


class Webhook(http.server.ThreadingHTTPServer):
    """It answers with `code`, and keeps the requests that it took."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), WebhookRequest)
        self.url = f"http://127.0.0.1:{self.server_port}/hook"
        self.code, self.refused, self.taken = 200, 0, []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def events(self):
        return [json.loads(line) for _, body in self.taken for line in body.splitlines()]


class WebhookRequest(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body, code = self.rfile.read(int(self.headers["Content-Length"])), self.server.code
        if code == 200:
            self.server.taken.append((self.headers, body))
        else:
            self.server.refused += 1
        self.send_response(code)
        self.end_headers()

    def log_message(self, *_):
        pass

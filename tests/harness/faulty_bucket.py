"""A proxy in front of the real S3 server, which adds the faults of other stores."""

import collections
import contextlib
import http.client
import os
import re
import threading
from collections.abc import Callable
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from unittest import mock
from urllib.parse import parse_qs, unquote, urlsplit

from .archive import S3

BROKEN_OFF = 200
PARTIAL_CONTENT = 206


class FaultyBucket(S3):
    def __init__(self, case: Any) -> None:
        super().__init__(case)
        # The status that a read of each file gets, until the object is written again.
        self.spoiled: dict[Path, int] = {}
        # The status that every read gets. Listings still work.
        self.status_of_all: int | None = None
        # Each answer is broken off after this many bytes.
        self.max_answer_bytes: int | None = None
        # It refuses each request for which this holds, given the method, the key and query, and the headers.
        self.lacks: Callable[[str, str, Message], bool] = lambda *_: False
        # What it does with a range: "serve", "mislabel" (the right bytes with the status 200), or "ignore".
        self.ranges = "serve"
        # It answers that each object with this in its key has been written, and loses it after one read.
        self.loses: str | None = None
        # Other programs' keys, as XML spells them, which every listing has after its prefix.
        self.foreign_keys: list[str] = []
        self.faults = 0
        # As in a bucket with versioning: by prefix, each folder that has ever had an object.
        self.folders: dict[str, set[str]] = collections.defaultdict(set)
        self.lock = threading.Lock()
        proxy = ThreadingHTTPServer(("127.0.0.1", 0), type("Bound", (Handler,), {"bucket": self}))
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        case.addCleanup(proxy.server_close)
        case.addCleanup(proxy.shutdown)
        case.enterContext(mock.patch.dict(os.environ, AWS_ENDPOINT=f"http://127.0.0.1:{proxy.server_port}"))

    def note_object(self, key: str) -> None:
        ends = [0, *(it.end() for it in re.finditer("/", key))]
        with self.lock:
            for parent, child in zip(ends, ends[1:], strict=False):
                self.folders[key[:parent]].add(key[:child])

    def with_empty_folders(self, prefix: str, listing: bytes) -> bytes:
        with self.lock:
            entries = [f"<CommonPrefixes><Prefix>{it}</Prefix></CommonPrefixes>" for it in sorted(self.folders[prefix])]
        rest = re.sub(r"<CommonPrefixes>.*?</CommonPrefixes>", "", listing.decode())
        return rest.replace("</ListBucketResult>", "".join(entries) + "</ListBucketResult>").encode()

    def with_foreign_keys(self, prefix: str, listing: bytes) -> bytes:
        details = "<Size>0</Size><LastModified>2020-01-01T00:00:00.000Z</LastModified>"
        entries = "".join(f"<Contents><Key>{prefix}{it}</Key>{details}</Contents>" for it in self.foreign_keys)
        end = b"<Contents>" if b"<Contents>" in listing else b"</ListBucketResult>"
        return listing.replace(end, entries.encode() + end, 1)


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    bucket: FaultyBucket

    def log_message(self, format: str, *args: Any) -> None:
        pass

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):
            super().handle()

    def forward(self) -> None:
        bucket, url = self.bucket, urlsplit(self.path)
        key, query = unquote(url.path).removeprefix("/mail").lstrip("/"), parse_qs(url.query)
        request = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if bucket.lacks(self.command, f"{key}?{url.query}", self.headers):
            bucket.faults += 1
            self.send_response_only(400)
            self.send_header("Content-Length", "0")
            self.end_headers()
            return
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", bucket.port)) as server:
            server.request(self.command, self.path, request, dict(self.headers))
            answer = server.getresponse()
            status, body = answer.status, answer.read()
        file, sent_bytes = bucket.path.parent / key, None
        if self.command == "PUT":
            bucket.spoiled.pop(file, None)
            bucket.note_object(key)
        elif "delimiter" in query:
            body = bucket.with_empty_folders(query.get("prefix", [""])[0], body)
        elif self.command == "GET" and key and status < 300:
            fault, sent_bytes = bucket.status_of_all or bucket.spoiled.get(file), bucket.max_answer_bytes
            if fault == BROKEN_OFF:
                sent_bytes = 0
            elif fault:
                status, body = fault, b"<Error/>"
            bucket.faults += bool(fault) or len(body[:sent_bytes]) < len(body)
            if bucket.loses and bucket.loses in key:
                file.unlink(missing_ok=True)
        if "list-type" in query:
            body = bucket.with_foreign_keys(query.get("prefix", [""])[0], body)
        dropped = ["content-length", "transfer-encoding"]
        if status == PARTIAL_CONTENT and bucket.ranges != "serve":
            status = 200
            if bucket.ranges == "ignore":
                body, dropped = file.read_bytes(), [*dropped, "content-range"]
        self.send_response_only(status)
        for name, value in answer.getheaders():
            if self.command == "HEAD" or name.lower() not in dropped:
                self.send_header(name, value)
        if self.command != "HEAD":
            self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body[:sent_bytes])
        self.close_connection |= len(body[:sent_bytes]) < len(body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward  # noqa: N815

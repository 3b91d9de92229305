"""Serves a folder as a read-only S3 bucket, with a delay, a rate for each access key, and SlowDown."""

import collections
import contextlib
import datetime
import email.utils
import re
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs, unquote, urlsplit
from xml.sax.saxutils import escape

URL = "s3://mail"


class MeteredBucket(ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self, folder: Path, delay_seconds: float = 0, bytes_a_second: float = 1e12) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.folder, self.delay_seconds, self.bytes_a_second = folder, delay_seconds, bytes_a_second
        # Objects whose names have one of these words get SlowDown.
        self.refused: set[str] = set()
        self.refusals = 0
        self.reads: collections.Counter[str] = collections.Counter()
        self.busy_until: dict[str, float] = {}
        self.lock = threading.Lock()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def variables(self, access_key: str) -> dict[str, str]:
        endpoint = f"http://127.0.0.1:{self.server_port}"
        return {"AWS_ENDPOINT": endpoint, "AWS_ACCESS_KEY_ID": access_key, "AWS_SECRET_ACCESS_KEY": "x"}

    def pace(self, access_key: str, length: int) -> None:
        with self.lock:
            start = max(time.monotonic(), self.busy_until.get(access_key, 0))
            end = self.busy_until[access_key] = start + length / self.bytes_a_second
        time.sleep(max(0, end - time.monotonic()) + self.delay_seconds)


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: MeteredBucket

    def log_message(self, format: str, *args: Any) -> None:
        pass

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):
            super().handle()

    def do_HEAD(self) -> None:
        self.do_GET()

    def do_GET(self) -> None:
        url = urlsplit(self.path)
        name = unquote(url.path).removeprefix("/mail").lstrip("/")
        path = self.server.folder / name
        if any(word in name for word in self.server.refused):
            self.server.refusals += 1
            self.answer(503, b"<Error><Code>SlowDown</Code></Error>")
        elif not name:
            self.answer(200, self.listing(parse_qs(url.query).get("prefix", [""])[0]))
        elif path.is_file():
            self.server.reads[name] += 1
            self.send_object(path)
        else:
            self.answer(404, b"")

    def listing(self, prefix: str) -> bytes:
        entries = []
        for path in sorted((self.server.folder / prefix).glob("*")):
            name, found = escape(prefix + path.name), path.stat()
            written = datetime.datetime.fromtimestamp(found.st_mtime, datetime.UTC).isoformat()
            facts = f"<Key>{name}</Key><Size>{found.st_size}</Size><LastModified>{written}</LastModified>"
            folder = f"<CommonPrefixes><Prefix>{name}/</Prefix></CommonPrefixes>"
            entries.append(folder if path.is_dir() else f"<Contents>{facts}</Contents>")
        return f"<ListBucketResult>{''.join(sorted(entries))}</ListBucketResult>".encode()

    def send_object(self, path: Path) -> None:
        size = path.stat().st_size
        headers = {"Last-Modified": email.utils.formatdate(path.stat().st_mtime, usegmt=True), "ETag": '"1"'}
        part = re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers.get("Range", ""))
        first, last = (int(part[1]), min(int(part[2] or size), size - 1)) if part else (0, size - 1)
        if part:
            headers["Content-Range"] = f"bytes {first}-{last}/{size}"
        with path.open("rb") as file:
            file.seek(first)
            self.answer(206 if part else 200, file.read(last + 1 - first), headers)

    def answer(self, code: int, body: bytes, headers: dict[str, str] | None = None) -> None:
        self.server.pace(self.headers["Authorization"].split("/")[0], len(body))
        self.send_response(code)
        for name, value in {"Content-Length": str(len(body)), **(headers or {})}.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(body)

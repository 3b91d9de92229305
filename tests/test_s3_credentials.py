"""S3's credentials expire while the nodes run. A gateway on loopback issues and checks session tokens."""

import http.client
import json
import os
import threading
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness.archive import S3, ArchiveCase
from harness.system import wait_until


class Gateway(BaseHTTPRequestHandler):
    def answer(self, code, body, headers=()):
        self.send_response_only(code)
        for name, value in headers:
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def serve(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.path == "/credentials":
            expiry = (datetime.now(UTC) + timedelta(seconds=2)).isoformat()
            keys = {"AccessKeyId": "test", "SecretAccessKey": "test-secret"}
            self.answer(200, json.dumps({**keys, "Token": self.server.token, "Expiration": expiry}).encode())
        elif self.headers["x-amz-security-token"] != self.server.token:
            self.answer(400, b"<Error><Code>ExpiredToken</Code></Error>")
        else:
            s3 = http.client.HTTPConnection("127.0.0.1", self.server.s3_port)
            s3.request(self.command, self.path, body, dict(self.headers))
            reply = s3.getresponse()
            headers = [it for it in reply.getheaders() if it[0].lower() != "transfer-encoding"]
            self.answer(reply.status, reply.read(), headers)
            s3.close()

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve

    def log_message(self, *_):
        pass


class Expiry(ArchiveCase):
    place = S3

    def setUp(self):
        super().setUp()
        self.gateway = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Gateway))
        self.gateway.token, self.gateway.s3_port = "first==", self.archive.port
        threading.Thread(target=self.gateway.serve_forever, daemon=True).start()
        self.addCleanup(self.gateway.shutdown)
        self.url = f"http://127.0.0.1:{self.gateway.server_port}"
        # `S3` puts the environment back. A node that finds no credentials asks only the gateway too.
        for name in [it for it in os.environ if it.startswith("AWS_")]:
            del os.environ[name]
        os.environ.update(AWS_ENDPOINT=self.url, AWS_METADATA_ENDPOINT=self.url)

    def archive_new_mail(self):
        self.deliver(self.users())
        node = self.cluster.living()
        wait_until(lambda: node.http("POST", "/v1/archive/flush", f"Bearer {node.token}")[0] == 200, "a flush")

    def await_complaint(self, words):
        self.deliver(self.users())
        wait_until(lambda: any(words in node.logged() for node in self.cluster.nodes), words)

    def test_those_of_a_role_are_renewed(self):
        (self.folder / "identity").write_text("a-pod")
        os.environ["AWS_CONTAINER_CREDENTIALS_FULL_URI"] = f"{self.url}/credentials"
        os.environ["AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"] = str(self.folder / "identity")
        self.start(databases=1, users=1)
        self.archive_new_mail()
        self.gateway.token = "second=="
        self.archive_new_mail()

    def test_a_file_is_read_again(self):
        file, draft = self.folder / "credentials", self.folder / "draft"

        def issue(token):
            keys = "aws_access_key_id = test\naws_secret_access_key = test-secret"
            draft.write_text(f"[default]\naws_access_key_id = other\n[mail]\n{keys}\naws_session_token = {token}\n")
            draft.replace(file)

        issue(self.gateway.token)
        os.environ.update(AWS_SHARED_CREDENTIALS_FILE=str(file), AWS_PROFILE="mail")
        self.start(databases=1, users=1)
        self.archive_new_mail()
        self.gateway.token = "second=="
        issue("bad\x01token")
        self.await_complaint("aws_session_token must be printable")
        issue(self.gateway.token)
        self.archive_new_mail()

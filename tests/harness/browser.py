"""Headless Chromium, driven by WebDriver."""

import base64
import http.client
import json
import os
import shutil
import subprocess
import tempfile

from .system import claim_ports, wait_until

# It resolves no name, so it can reach nothing but loopback.
FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-dev-shm-usage",
    "--disable-sync",
    "--no-first-run",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--window-size=1440,1040",
]


class Browser:
    def __init__(self, case):
        self.port, self.folder, self.session = claim_ports(), case.folder, ""
        # Not in the test's folder, whose path is too long for Chromium's socket.
        home = case.enterContext(tempfile.TemporaryDirectory(dir="/tmp", ignore_cleanup_errors=True))
        with open(case.folder / "chromedriver.log", "wb") as log:
            environment = os.environ | {"HOME": home, "TMPDIR": home}
            driver = subprocess.Popen(["chromedriver", f"--port={self.port}"], stdout=log, stderr=log, env=environment)
        case.addCleanup(driver.wait)
        case.addCleanup(driver.kill)
        wait_until(self.is_ready, "chromedriver", 120)
        flags = FLAGS + ["--no-sandbox"] * (os.geteuid() == 0)
        wanted = {
            "goog:chromeOptions": {"binary": shutil.which("chromium"), "args": flags},
            "goog:loggingPrefs": {"browser": "ALL"},
        }
        self.session = "/session/" + self.call("POST", "/session", capabilities={"alwaysMatch": wanted})["sessionId"]
        case.addCleanup(self.call, "DELETE", "")

    def is_ready(self):
        try:
            return self.call("GET", "/status")["ready"]
        except OSError:
            return False

    def call(self, method, path, **body):
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=300)
        try:
            connection.request(method, self.session + path, json.dumps(body) if method == "POST" else None)
            reply = connection.getresponse()
            value = json.load(reply)["value"]
            assert reply.status == 200, value
            return value
        finally:
            connection.close()

    def open(self, url):
        self.call("POST", "/url", url=url)

    def run(self, script, *arguments):
        return self.call("POST", "/execute/sync", script=script, args=arguments)

    def text(self, selector):
        """What a reader would see there."""
        script = "const it = document.querySelector(arguments[0]); return it?.checkVisibility() ? it.innerText : ''"
        return self.run(script, selector)

    def click(self, selector):
        self.run("document.querySelector(arguments[0]).click()", selector)

    def enter(self, selector, text):
        """Types it, and then Enter."""
        is_visible = "return document.querySelector(arguments[0]).checkVisibility()"
        wait_until(lambda: self.run(is_visible, selector), selector)
        (id,) = self.call("POST", "/element", using="css selector", value=selector).values()
        self.call("POST", f"/element/{id}/clear")
        self.call("POST", f"/element/{id}/value", text=text + "\n")

    def errors(self):
        """Exceptions and broken policies, but not the API's refusals."""
        entries = self.call("POST", "/se/log", type="browser")
        return [it["message"] for it in entries if it["level"] == "SEVERE" and it["source"] != "network"]

    def save_screenshot(self, name):
        (self.folder / f"{name}.png").write_bytes(base64.b64decode(self.call("GET", "/screenshot")))

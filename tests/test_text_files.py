"""Operators' files, as other systems and editors save them."""

import subprocess
from pathlib import Path

from harness import mail
from harness.case import ClusterCase
from harness.cluster import CANDOR, address
from harness.secure import start_securely

MARK = "\N{ZERO WIDTH NO-BREAK SPACE}"
SPELLINGS = {
    "mark": lambda text: (MARK + text).encode(),
    "crlf": lambda text: text.replace("\n", "\r\n").encode(),
    "cr": lambda text: text.replace("\n", "\r").encode(),
    "utf16": lambda text: text.replace("\n", "\r\n").encode("utf-16"),
}


class TextFiles(ClusterCase):
    def saved(self, name, content):
        file = self.folder / name
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_bytes(content)
        return file

    def add_user(self, user, typed):
        command = [CANDOR, "user", "add", "--dir", self.cluster.dir, user]
        return subprocess.run(command, input=typed, capture_output=True, timeout=60, check=False)

    def test_accounts_passwords_lists_and_maildirs_are_read_alike_however_they_were_saved(self):
        node = self.start(users=1, databases=1).nodes[0]
        for name, spell in SPELLINGS.items():
            with self.subTest(name):
                ann, bob, cy = (f"{user}@{name}.test" for user in ("ann", "bob", "cy"))
                file = self.saved("users", spell(f"{ann}:{{PLAIN}}one::::::\n{bob}:{{PLAIN}}two::::::\n"))
                result = self.cluster.command("user import", file)
                self.assertEqual((result.returncode, result.stderr), (0, ""))
                self.assertEqual(self.add_user(cy, spell("three\n")).returncode, 0)
                for user, password in ((ann, "one"), (bob, "two"), (cy, "three")):
                    node.imap(user, password).close()

                for user in (ann, bob):
                    self.saved(f"{user}/cur/m:2,a", mail.message(user))
                    self.saved(f"{user}/dovecot-uidlist", spell("3 V7 N9\n5 :m\n"))
                    self.saved(f"{user}/dovecot-keywords", spell("0 Paid\n"))
                listed = self.saved("list", spell(f"{ann}\n{bob}\n"))
                result = self.cluster.command("migrate", "--list", listed, "--from", f"maildir:{self.folder}/%u")
                self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
                for user, password in ((ann, "one"), (bob, "two")):
                    session = node.imap(user, password)
                    session.ok("EXAMINE INBOX")
                    [found] = session.ok("UID FETCH 1:* FLAGS").fetched()
                    self.assertEqual((int(found["UID"]), found["FLAGS"]), (5, ["Paid"]))

    def test_another_encoding_is_named_and_no_secret_is_printed(self):
        self.start(users=1, databases=1)
        for encoding in ("latin-1", "utf-16-le"):
            users = self.saved("users", "ann@a.test:{PLAIN}hidden-é\n".encode(encoding))
            listed = self.saved("list", f"{address(0)}\t\thidden-é\n".encode(encoding))
            for said in (
                self.cluster.command("user import", users).stderr,
                self.cluster.command("migrate", "--list", listed, "--from", "maildir:none").stderr,
                self.add_user("ann@a.test", "hidden-é\n".encode(encoding)).stderr.decode(),
            ):
                self.assertIn("line 1: it is not in UTF-8", said)
                self.assertNotIn("hidden", said)
        self.assertNotIn("ann@", self.cluster.command("user list").stdout)

    def test_a_node_starts_from_a_config_and_certificates_however_they_were_saved(self):
        start_securely(self, users=1, databases=1)
        node = self.cluster.nodes[0]
        config = Path(node.entry["config"])
        files = {file: file.read_text() for file in (config, *(config.parent / "tls").iterdir())}
        for spell in SPELLINGS.values():
            for file, text in files.items():
                file.write_bytes(spell(text))
            node.kill()
            node.start()
            self.cluster.wait_healthy()
            node.imap(address(0)).ok("SELECT INBOX")

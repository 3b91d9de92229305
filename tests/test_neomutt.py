"""NeoMutt, in a terminal and over TLS, reads and flags mail, and notices what changed meanwhile."""

import contextlib
import mailbox
import os
import pty
import re
import shutil
import subprocess
import threading

from harness import mail
from harness.case import ClusterCase
from harness.cluster import PASSWORD, address
from harness.secure import start_securely

USER = address(0)
SETTINGS = """
set folder = "imaps://localhost:{port}/"
set spool_file = "+INBOX"
set imap_user = "{user}"
set imap_pass = "{password}"
set ssl_ca_certificates_file = "{ca_file}"
set sort = mailbox-order
set mbox_type = Maildir
set delete = yes
unset mark_old confirm_append confirm_create resolve wait_key prompt_after
# Its own pager draws nothing while keys are queued.
set pager = cat
set sleep_time = 0
"""
CACHING = """
set header_cache = "{home}/headers"
set imap_condstore = yes
set imap_qresync = {qresync}
"""
# What it quietly falls back to when it doubts its cache.
ALL_FLAGS = r"UID FETCH 1:\d+ \(UID FLAGS\)"


def letter(name):
    return mail.message(name) + f"Only in the body of {name}\r\n".encode()


class NeoMutt(ClusterCase):
    def setUp(self):
        super().setUp()
        self.node = start_securely(self, users=1).nodes[0]
        for name in ("one", "two", "three", "four", "five"):
            self.node.lmtp().deliver(USER, letter(name))
        self.session = self.cluster.nodes[1].imap(USER)
        self.session.ok("CREATE Archive")

    def neomutt(self, keys, settings):
        """Presses the keys and quits. Returns what the terminal showed, and keeps the dialogue."""
        config, log = self.folder / "neomuttrc", self.folder / "neomutt.log"
        values = {"port": self.node.entry["imaps"].split(":")[1], "user": USER, "password": PASSWORD}
        values["ca_file"] = self.cluster.description["ca_file"]
        config.write_text(SETTINGS.format(**values) + settings)
        screen, (ours, theirs) = bytearray(), pty.openpty()

        def watch():
            with contextlib.suppress(OSError), open(ours, "rb", buffering=0) as terminal:
                while output := terminal.read(65536):
                    screen.extend(output)

        watcher = threading.Thread(target=watch)
        watcher.start()
        command = ["neomutt", "-n", "-F", config, "-d", "5", "-l", log, "-e", f'push "{keys}<quit>"']
        environment = {"HOME": str(self.folder), "TERM": "vt100", "LANG": "C.UTF-8", "LINES": "60"}
        environment |= {"COLUMNS": "100", "PATH": os.environ["PATH"]}
        try:
            ends = dict.fromkeys(("stdin", "stdout", "stderr"), theirs)
            subprocess.run(command, env=environment, timeout=60, check=True, **ends)
        finally:
            os.close(theirs)
            watcher.join()
            (self.folder / "screen.log").write_bytes(screen)
        self.dialogue = log.with_name(log.name + "0").read_text(errors="replace")
        self.assertEqual(set(re.findall(r"< a\d+ (\w+)", self.dialogue)), {"OK"})
        return screen.decode(errors="replace")

    def picture(self, settings):
        """Has NeoMutt copy what it believes into a Maildir. Returns each subject's letters."""
        copy = self.folder / "picture"
        shutil.rmtree(copy, ignore_errors=True)
        keys = f"<tag-pattern>~A<enter><tag-prefix><copy-message><kill-line>{copy}<enter>"
        self.neomutt(keys, settings)
        messages = list(mailbox.Maildir(copy, create=False))
        for message in messages:
            self.assertIn(f"body of {message['Subject']}".encode(), message.get_payload(decode=True))
        return sorted((message["Subject"], message.get_flags()) for message in messages)

    def flags(self, folder):
        self.session.ok(f"SELECT {folder}")
        fetched = self.session.ok("FETCH 1:* (FLAGS ENVELOPE)").fetched()
        return {i["ENVELOPE"][1].decode(): sorted(set(i["FLAGS"]) - {"\\Recent"}) for i in fetched}

    def read_flag_and_catch_up(self, settings):
        keys = "1<enter><display-message>2<enter><flag-message>3<enter><delete-message>"
        keys += "4<enter><save-message><kill-line>+Archive<enter><sync-mailbox>"
        self.assertRegex(self.neomutt(keys, settings), "Only in the body of one")
        self.assertEqual(self.flags("Archive"), {"four": []})
        self.assertEqual(self.flags("INBOX"), {"one": ["\\Seen"], "two": ["\\Flagged"], "five": []})
        self.assertEqual(self.picture(settings), [("five", ""), ("one", "S"), ("two", "F")])

        self.node.lmtp().deliver(USER, letter("six"))
        self.session.ok(r"STORE 2 FLAGS (\Answered \Seen)")
        # The cache is kept by address, so the node stays and the database moves.
        self.cluster.wait_healthy()
        database = self.cluster.database_of(USER)
        passives = (node for node in self.cluster.nodes if database not in self.cluster.active_on(node))
        self.cluster.switch_over(database, next(passives))
        wanted = [("five", ""), ("one", "S"), ("six", ""), ("two", "RS")]
        self.assertEqual(self.picture(settings), wanted)
        catching_up = self.dialogue

        for command in (r"STORE 1 FLAGS (\Deleted)", "EXPUNGE"):
            self.session.ok(command)
        wanted.remove(("one", "S"))
        self.assertEqual(self.picture(settings), wanted)
        return catching_up

    def test_without_a_cache(self):
        self.read_flag_and_catch_up("")

    def test_with_its_header_cache_and_condstore(self):
        dialogue = self.read_flag_and_catch_up(CACHING.format(home=self.folder, qresync="no"))
        self.assertTrue(re.search(r"\(CHANGEDSINCE \d+\)", dialogue))
        self.assertFalse(re.search(ALL_FLAGS, dialogue))

    def test_with_its_header_cache_and_qresync(self):
        dialogue = self.read_flag_and_catch_up(CACHING.format(home=self.folder, qresync="yes"))
        self.assertTrue(re.search(r"\(CHANGEDSINCE \d+ VANISHED\)", dialogue))
        self.assertFalse(re.search(ALL_FLAGS, dialogue))
        self.assertTrue("< * VANISHED (EARLIER)" in self.dialogue)

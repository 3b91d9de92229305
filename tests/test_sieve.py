"""Sieve at delivery, and ManageSieve."""

import email
import itertools
import os
import random
import re
import subprocess
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import mail
from harness.case import ClusterCase
from harness.cluster import PASSWORD, address
from harness.dovecot import Dovecot
from harness.lmtp import LmtpError, stuffed
from harness.sieve import ManageSieve, Relay, plain
from harness.sieve_samples import MESSAGES, REQUIRE, SCRIPTS, SITE
from harness.system import wait_until

USER = address(0)
REPEAT = b"X-Sieve-Possible-Repeat: yes\r\n"
NOTICE = "notice"
# The most that are under way at once.
SENDINGS_OF_AN_ACCOUNT = 4
PIGEONHOLE = """
postmaster_address = postmaster@example.test
protocol lda {{
  mail_plugins = sieve
}}
plugin {{
  sieve = ~/main.sieve
  sieve_before = {}
  sieve_extensions = +special-use
}}
"""


def send(node, recipients, message, sender="sender@client.test"):
    """The reply for each recipient."""
    lmtp = node.lmtp()
    for line in [f"MAIL FROM:<{sender}>", *(f"RCPT TO:<{it}>" for it in recipients)]:
        lmtp.send(line.encode() + b"\r\n")
        lmtp.expect(250)
    lmtp.send(b"DATA\r\n" + stuffed(message))
    lmtp.expect(354)
    replies = [lmtp.reply() for _ in recipients]
    lmtp.close()
    return replies


def filed(imap):
    """Each message as its folder, its X-Number and its flags."""
    found = []
    for *_, name in imap.ok('LIST "" *').parsed("LIST"):
        name = name.decode() if isinstance(name, bytes) else name
        if imap.run(f'EXAMINE "{name}"').status == "OK":
            for items in imap.ok("UID FETCH 1:* (FLAGS BODY.PEEK[HEADER])").fetched():
                header = items["BODY[HEADER]"]
                is_notice = b"could not be redirected" in header
                number = NOTICE if is_notice else re.search(rb"X-Number: (\S+)", header)[1].decode()
                flags = sorted(set(map(str.lower, items["FLAGS"])) - {"\\recent"})
                found.append((name, number, " ".join(flags)))
    return sorted(found)


def numbered(number, size=500):
    return f"X-Number: {number}\r\n".encode() + mail.message(str(number), size)


class SieveCase(ClusterCase):
    def start_with(self, users, site=None, has_relay=False, databases=3, **options):
        self.nodes, settings = self.start(users=users, databases=databases, **options).nodes, "[delivery]\n"
        if site:
            (self.folder / "site.sieve").write_text(site)
            settings += f'site_script = "{self.folder}/site.sieve"\n'
        if has_relay:
            self.relay = Relay()
            self.addCleanup(self.relay.shutdown)
            settings += f'relay = "{self.relay.address}"\n'
        for node in self.nodes:
            config = Path(node.entry["config"])
            config.write_text(config.read_text().replace("[delivery]\n", settings))
            node.kill()
            node.start()
        self.cluster.wait_healthy()
        self.node = self.nodes[0]

    def codes(self, message, sender="sender@client.test", recipients=(USER,)):
        return [code for code, _ in send(self.node, recipients, message, sender)]

    def await_relayed(self, count, users=(USER,)):
        """What the relay has taken once these accounts' outboxes are empty. It must be `count` messages."""
        wait_until(lambda: len(self.relay.taken) >= count, lambda: f"{count} messages at the relay")
        for user in users:
            wait_until(lambda it=user: not self.outbox(it), f"the outbox of {user} to empty")
        self.assertEqual(len(self.relay.taken), count)
        return self.relay.taken

    def outbox(self, user=USER):
        """The addresses for which something waits."""
        with tempfile.TemporaryDirectory(dir=self.folder) as folder:
            exported = self.cluster.command("user export", user, Path(folder, "maildir"))
            self.assertTrue(Path(folder, "maildir", "cur").is_dir(), exported)
        return re.findall(r'the redirect to "(.*?)"', exported.stdout)


class Filing(SieveCase):
    def test_mail_is_filed_as_pigeonhole_files_it(self):
        self.start_with(len(SCRIPTS), site=SITE)
        junk = "mailbox Junk {\n special_use = \\Junk\n }"
        dovecot = Dovecot(self.folder, namespace=junk, more=PIGEONHOLE.format("~/site.sieve"))
        self.addCleanup(dovecot.destroy)
        dovecot.start()
        for index, script in enumerate(SCRIPTS):
            user = address(index)
            ours, theirs = self.nodes[index % 3].imap(user), dovecot.imap(user)
            for imap, name in itertools.product((ours, theirs), ("Work", "Junk")):
                imap.ok(f"CREATE {name}")
            ManageSieve(self.nodes[1], user).install(REQUIRE + script)
            (dovecot.home / "users" / user / "main.sieve").write_text(REQUIRE + script)
            (dovecot.home / "users" / user / "site.sieve").write_text(SITE)
            dovecot.adopt(user)
            for number, (sender, detail, text) in enumerate(MESSAGES):
                message = f"X-Number: {number}\n{text}".replace("\n", "\r\n").encode()
                recipient = user.replace("@", detail + "@")
                self.assertEqual(self.codes(message, sender, [recipient]), [250])
                lda = ["/usr/lib/dovecot/dovecot-lda", "-c", dovecot.home / "dovecot.conf", "-d", user]
                lda += ["-f", sender or "<>", "-a", recipient, "-r", recipient]
                result = subprocess.run(lda, input=message, capture_output=True)
                self.assertEqual(result.returncode, 0, result.stderr)
            with self.subTest(script=index):
                self.maxDiff = None
                self.assertEqual(filed(ours), filed(theirs))

    def test_a_script_that_goes_wrong_keeps_the_message(self):
        self.nodes = self.start(users=6).nodes
        self.node = self.nodes[0]
        scripts = [
            'fileinto "A"; reject "both";',
            f'if body :matches "*{"a" * 5000}b" {{ discard; }} fileinto "A";',
            'fileinto "A"; fileinto :create "B//C";',
            'reject text:\nNot\nhere\n.\n;',
            'fileinto "A"; keep;',
        ]
        users = [address(number) for number in range(6)]
        for user, script in zip(users, scripts):
            self.node.imap(user).ok("CREATE A")
            ManageSieve(self.node, user).install('require ["fileinto", "reject", "body", "mailbox"];' + script)
        message = numbered(1, 3_000_000) + b"a" * 100_000 + b"\r\n"
        replies = send(self.nodes[1], users, message)
        self.assertEqual([code for code, _ in replies], [250, 250, 250, 550, 250, 250])
        self.assertIn("Not here", replies[3][1])
        kept, copy = [("INBOX", "1", "")], [("A", "1", "")]
        self.assertEqual([filed(self.node.imap(it)) for it in users], [kept] * 3 + [[], copy + kept, kept])
        # The copies share their bytes, which must outlive one of them.
        imap = self.node.imap(users[4])
        imap.ok("DELETE A")
        self.assertEqual(mail.digest(mail.without_trace(imap.bodies()[1])), mail.digest(message))

    def test_filing_and_redirects_under_kills(self):
        self.start_with(6, has_relay=True)
        users = [address(number) for number in range(6)]
        script = 'require ["fileinto", "mailbox", "copy"]; fileinto :create "A"; fileinto :create "B"; keep;'
        for index, user in enumerate(users):
            ManageSieve(self.node, user).install(script + 'redirect :copy "far@away.test";' * (index % 2))
        tries, stopping, kills = Counter(), threading.Event(), 4
        first_epochs = {id: it["epoch"] for id, it in self.cluster.databases().items()}

        def deliver(index):
            """As a mail server does: again, until it hears 250."""
            choice, sent = random.Random(index).choice, []
            while not stopping.is_set():
                sent.append(number := f"{index}-{len(sent)}")
                deadline = time.monotonic() + 90
                while True:
                    try:
                        lmtp = choice(self.nodes).lmtp()
                        lmtp.begin(users[index])
                        tries[number] += 1
                        lmtp.finish(numbered(number))
                        lmtp.close()
                        break
                    except (OSError, LmtpError) as error:
                        assert getattr(error, "retryable", True) and time.monotonic() < deadline, error
                time.sleep(0.002)
            return sent

        with ThreadPoolExecutor(len(users)) as pool:
            senders = [pool.submit(deliver, index) for index in range(len(users))]
            try:
                for _ in range(kills):
                    before = len(tries)
                    wait_until(lambda: len(tries) > before + 60, "deliveries")
                    victim = max(self.nodes, key=lambda it: len(self.cluster.active_on(it)))
                    victim.kill()
                    wait_until(lambda: not self.cluster.active_on(victim), "a failover")
                    victim.start()
                    self.cluster.wait_healthy()
            finally:
                stopping.set()
        for user in users[1::2]:
            wait_until(lambda it=user: not self.outbox(it), f"the outbox of {user} to empty", pause=1)
        relayed = [(re.search(rb"X-Number: (\S+)", it)[1].decode(), it.startswith(REPEAT)) for *_, it in self.relay.taken]
        unmarked, all_relayed = Counter(it for it, is_marked in relayed if not is_marked), Counter(it for it, _ in relayed)
        for index, (user, sender) in enumerate(zip(users, senders)):
            copies = Counter((folder, number) for folder, number, _ in filed(self.node.imap(user)))
            for number in sender.result():
                [count] = {copies[folder, number] for folder in ("A", "B", "INBOX")}
                self.assertTrue(1 <= count <= tries[number], f"{number}: {count} copies")
                # Only the death of the node that is sending it repeats a redirect.
                self.assertIn(all_relayed[number], range(1, 2 + kills) if index % 2 else [0], number)
                self.assertLessEqual(unmarked[number], 1, number)
            # An active that goes leaves in doubt only those that it was sending.
            database = self.cluster.database_of(user)
            failovers = self.cluster.databases()[database]["epoch"] - first_epochs[database]
            repeats = sum(all_relayed[number] - index % 2 for number in sender.result())
            self.assertLessEqual(repeats, SENDINGS_OF_AN_ACCOUNT * failovers, user)
        self.assert_copies_identical()


class Sending(SieveCase):
    def test_redirect_and_vacation_through_a_relay_that_fails(self):
        self.start_with(1, has_relay=True)
        relay, imap = self.relay, self.node.imap(USER)
        ManageSieve(self.node, USER).install('redirect "far@away.test";')
        message = numbered(1, 2_000_000)
        for relay.mood in ("down", "450"):
            self.assertEqual(self.codes(message), [250])
        relay.mood = "250"
        wait_until(lambda: relay.taken, "the redirect")
        # Its note is saved just after the relay has it.
        time.sleep(1)
        self.assertEqual(self.codes(message) + self.codes(message), [250, 250])
        [(sender, recipient, text)] = self.await_relayed(1)
        self.assertEqual((sender, recipient), ("sender@client.test", "far@away.test"))
        self.assertTrue(text.startswith(b"Delivered-To") and mail.without_trace(text) == message)

        relay.taken.clear()
        relay.mood = "mute"
        self.assertEqual(self.codes(numbered(2)), [250])
        wait_until(lambda: relay.taken, "the first try")
        relay.mood = "250"
        wait_until(lambda: len(relay.taken) > 1, "the repeat")
        self.assertEqual([text.startswith(REPEAT) for *_, text in relay.taken], [False, True])
        self.assertEqual(filed(imap), [])

        # Refused for good, and in a loop.
        self.assertEqual(self.codes(relay.taken[0][2]), [250])
        relay.mood = "550"
        self.assertEqual(self.codes(numbered(3)), [250])
        self.await_relayed(2)
        self.assertEqual(filed(imap), [("INBOX", it, "") for it in ("2", "3", NOTICE)])

        relay.mood, relay.taken = "250", []
        ManageSieve(self.node, USER).install('require "vacation"; vacation :addresses "bob@example.test" "Bin weg, Grüße";')
        self.assertEqual(self.codes(numbered(4)), [250])
        self.await_relayed(1)
        database = self.cluster.database_of(USER)
        self.cluster.node(self.cluster.databases()[database]["active"]).kill()
        self.node = self.cluster.living()
        self.assertEqual(self.codes(numbered(5)) + self.codes(numbered(6), "cy@client.test"), [250, 250])
        self.assertEqual([it[:2] for it in self.await_relayed(2)], [("", "sender@client.test"), ("", "cy@client.test")])
        response = email.message_from_bytes(relay.taken[0][2])
        self.assertEqual((response["Subject"], response.get_payload(decode=True).decode()), ("Auto: 4", "Bin weg, Grüße"))
        self.assertEqual(len(filed(self.node.imap(USER))), 6)

    def test_mail_does_not_wait_for_a_vacation_response(self):
        self.start_with(1, has_relay=True)
        ManageSieve(self.node, USER).install('require "vacation"; vacation :addresses "bob@example.test" "Away";')
        for number, self.relay.mood in enumerate(("450", "down", "250")):
            self.assertEqual(self.codes(numbered(number)), [250])
        self.assertEqual((len(filed(self.node.imap(USER))), len(self.await_relayed(1))), (3, 1))

    def test_mail_does_not_wait_for_a_silent_relay_and_is_answered_once_when_that_speaks(self):
        self.start_with(1, has_relay=True)
        ManageSieve(self.node, USER).install('require "vacation"; vacation :addresses "bob@example.test" "Away";')
        self.relay.may_greet.clear()
        details = [USER.replace("@", f"+{number}@") for number in range(3)]
        self.assertEqual(self.codes(numbered(1), recipients=details), [250] * 3)
        self.assertEqual(self.codes(numbered(2), "cy@client.test"), [250])
        self.relay.may_greet.set()
        wait_until(lambda: len(self.relay.taken) >= 2, "the responses")
        self.assertEqual(sorted(it[1] for it in self.relay.taken), ["cy@client.test", "sender@client.test"])

    def test_a_message_to_many_details_is_answered_and_redirected_once(self):
        self.start_with(1, has_relay=True)
        script = 'require "vacation"; vacation :addresses "bob@example.test" "Away"; redirect "far@away.test";'
        ManageSieve(self.node, USER).install(script)
        details = [USER.replace("@", f"+{number}@") for number in range(20)]
        self.assertEqual(self.codes(numbered(1), recipients=details), [250] * 20)
        self.assertCountEqual([it[1] for it in self.await_relayed(2)], ["far@away.test", "sender@client.test"])

    def test_an_account_that_is_named_like_a_detail_makes_no_loop(self):
        self.start_with(1, has_relay=True)
        team = USER.replace("@", "+team@")
        self.node.admin("POST", "/v1/users", {"address": team, "password": PASSWORD})
        ManageSieve(self.node, USER).install('redirect "far@away.test";')
        for number, details in enumerate((["+team"], ["+team+x"], ["+x"], ["+teams"], ["+team", ""])):
            fields = "".join(f"Delivered-To: {USER.replace('@', it + '@')}\r\n" for it in details)
            self.assertEqual(self.codes(fields.encode() + numbered(number)), [250])
        self.await_relayed(2)
        self.assertEqual(filed(self.node.imap(USER)), [("INBOX", it, "") for it in "234"])


class Managing(SieveCase):
    def test_sieve_connect_manages_scripts_over_tls(self):
        nodes = itertools.cycle(self.start(tls=True, users=1).nodes)
        session = ManageSieve(next(nodes))
        self.assertIn('"SASL" ""', session.greeting)
        self.assertIn("ENCRYPT-NEEDED", session.run(f'AUTHENTICATE "PLAIN" "{plain(USER)}"'))

        def connect(*arguments, password=PASSWORD):
            port = next(nodes).entry["sieve"].split(":")[1]
            command = ["sieve-connect", "--nosrv", "-4", "-s", "localhost", "-p", port, "-u", USER, "--passwordfd", "0"]
            command += ["--tlscafile", self.cluster.description["ca_file"], *arguments]
            environment = os.environ | {"HOME": str(self.folder)}
            result = subprocess.run(command, input=password + "\n", capture_output=True, text=True, timeout=60, env=environment)
            return result.returncode == 0, result.stdout + result.stderr

        def succeed(*arguments):
            is_done, output = connect(*arguments)
            self.assertTrue(is_done, output)
            return output

        local, back, name = self.folder / "a.sieve", self.folder / "b.sieve", ["--remotesieve", "mine"]
        local.write_text("keep;\n\nfileinto;\n")
        self.assertIn("line 3", connect("--upload", "--localsieve", local, *name)[1])
        local.write_text('# Grüße\nrequire "fileinto";\n' + 'if false { fileinto "A"; }\n' * 1000)
        succeed("--checkscript", "--localsieve", local)
        succeed("--upload", "--localsieve", local, *name)
        succeed("--activate", *name)
        self.assertIn('"mine" ACTIVE', succeed("--list"))
        succeed("--download", "--localsieve", back, *name)
        self.assertEqual(back.read_text().rstrip(), local.read_text().rstrip())
        self.assertFalse(connect("--delete", *name)[0])
        succeed("--deactivate")
        succeed("--delete", *name)
        self.assertNotIn("mine", succeed("--list"))
        self.assertFalse(connect("--list", password="wrong")[0])

    def test_one_address_gets_few_of_the_connections(self):
        node = self.start(users=1).nodes[0]
        config = Path(node.entry["config"])
        config.write_text(config.read_text().replace("connections_per_address = 0", "connections_per_address = 200"))
        node.kill()
        node.start()
        self.cluster.wait_healthy()
        sessions = [ManageSieve(node) for _ in range(11)]
        self.assertIn("Candor ready", sessions[0].greeting)
        self.assertTrue(any(it.greeting.startswith("BYE (TRYLATER)") for it in sessions))

    def test_bad_commands_change_nothing(self):
        node = self.start(users=2).nodes[0]
        self.assertTrue(ManageSieve(node).run("LISTSCRIPTS").startswith("NO"))
        session = ManageSieve(node, USER)
        self.assertNotIn("vacation", session.greeting)
        for number in range(32):
            session.ok(f'PUTSCRIPT "{number}"', "keep;")
        session.ok('SETACTIVE "0"')
        session.ok('RENAMESCRIPT "0" "a\\"é"')
        listed = session.ok("LISTSCRIPTS")
        self.assertIn('"a\\"é" ACTIVE', listed)
        for command, script, words in [
            ('PUTSCRIPT "1"', '\nredirect "a@b.test";', "line 2: redirect: this server has no relay"),
            ('PUTSCRIPT "1"', "LOGOUT\r\n" * 20_000, "(QUOTA/MAXSIZE)"),
            ('PUTSCRIPT "new"', "keep;", "(QUOTA/MAXSCRIPTS)"),
            ('HAVESPACE "1" 999999', None, "(QUOTA/MAXSIZE)"),
            ('PUTSCRIPT ""', "keep;", "A name"),
            ('RENAMESCRIPT "1" "2"', None, "(ALREADYEXISTS)"),
            ('SETACTIVE "0"', None, "(NONEXISTENT)"),
            ('DELETESCRIPT "a\\"é"', None, "(ACTIVE)"),
            ('GETSCRIPT "1', None, "Malformed"),
        ]:
            self.assertRegex(session.run(command, script), "^NO.*" + re.escape(words))
        self.assertEqual(session.ok("LISTSCRIPTS"), listed)
        self.assertIn("keep;", session.ok('GETSCRIPT "1"'))
        self.assertIn("(NONEXISTENT)", ManageSieve(node, address(1)).run('GETSCRIPT "1"'))

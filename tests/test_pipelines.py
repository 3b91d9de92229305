"""Pipelined commands are answered as if run one by one, also while the active changes."""

import random
import re
from concurrent.futures import ThreadPoolExecutor

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.fleet import Fleet
from harness.system import wait_until

MESSAGES = 30
# Any change that waits gets this, in a pipeline or not.
KEEPALIVE = b"* OK Still working\r\n"
KINDS = [
    "UID STORE {number} {edit}FLAGS ({flag})",
    "STORE {number} {edit}FLAGS.SILENT ({flag})",
    "UID FETCH {number} (FLAGS MODSEQ BODY.PEEK[])",
    "STATUS {folder} (MESSAGES UNSEEN HIGHESTMODSEQ)",
]


def pipeline(seed):
    dice = random.Random(seed)
    return [
        kind.format(
            number=number,
            edit=dice.choice(["+", "-", ""]),
            flag=dice.choice([r"\Seen", r"\Flagged", "urgent"]),
            folder=dice.choice(["INBOX", "Absent"]),
        )
        for kind in dice.choices(KINDS, k=4)
        for number in dice.sample(range(1, MESSAGES + 1), dice.randint(1, 6))
    ]


def answers(session, commands):
    session.socket.sendall("".join(f"p {command}\r\n" for command in commands).encode("latin-1"))
    lines = []
    while sum(line.startswith(b"p ") for line in lines) < len(commands):
        lines.append(session.line())
    return [line for line in lines if line != KEEPALIVE]


class Pipelines(Fleet, ClusterCase):
    def filled_session(self, node, user, messages):
        session = node.imap(user)
        self.addCleanup(session.close)
        session.ok("ENABLE IMAP4rev2 CONDSTORE")
        for message in messages:
            session.ok("APPEND INBOX", message)
        session.ok("SELECT INBOX")
        return session

    def change_actives(self, copies):
        for id in reversed(copies):
            self.cluster.switch_over(0, self.cluster.node(id))
            self.cluster.wait_healthy()
        self.cluster.node(copies[0]).kill()
        wait_until(lambda: self.cluster.databases()[0]["active"] in copies[1:], "a failover")

    def test_the_answers_are_those_of_a_serial_run_across_switchovers_and_a_kill(self):
        self.start(nodes=4, databases=1, cache_mib=8).wait_healthy()
        [copies] = self.placement()
        front = next(node for node in self.cluster.nodes if node.id not in copies)
        messages = [mail.message(f"number-{number}") for number in range(MESSAGES)]
        together, serial = (self.filled_session(front, address(user), messages) for user in (0, 1))

        transcripts = []
        with ThreadPoolExecutor() as pool:
            changing = pool.submit(self.change_actives, copies)
            while not changing.done():
                transcripts.append(answers(together, pipeline(len(transcripts))))
            changing.result()
        transcripts.append(answers(together, pipeline(len(transcripts))))

        print(f"{len(transcripts)} pipelines")
        for seed, transcript in enumerate(transcripts):
            expected = [line for command in pipeline(seed) for line in answers(serial, [command])]
            self.assertEqual(transcript, expected, f"seed {seed}")

    def test_pipelined_appends_copies_and_moves_happen_once_across_switchovers_and_a_kill(self):
        self.start(nodes=4, databases=1, cache_mib=8).wait_healthy()
        [copies] = self.placement()
        session = next(node for node in self.cluster.nodes if node.id not in copies).imap(address(0))
        self.addCleanup(session.close)
        sent, dice = [], random.Random(1)

        def new_uids(commands):
            text = b"".join(answers(session, commands))
            return [int(uid) for uid in re.findall(rb"\[(?:APPEND|COPY)UID [\d ]* (\d+)\]", text)]

        def file_more():
            uids = list(range(len(sent) + 1, len(sent) + 41))
            sizes = dice.choices([500, 9000, 40_000, 300_000], [30, 10, 5, 1], k=len(uids))
            messages = [mail.message(uid, size) for uid, size in zip(uids, sizes, strict=True)]
            appends = [f"APPEND INBOX {{{len(it)}+}}\r\n{it.decode('latin-1')}" for it in messages]
            self.assertEqual(new_uids(appends), uids)
            if not sent:
                for command in ("CREATE COPY", "CREATE MOVE", "SELECT INBOX"):
                    session.ok(command)
            sent.extend(messages)
            for verb in ("COPY", "MOVE"):
                self.assertEqual(new_uids([f"UID {verb} {uid} {verb}" for uid in uids]), uids)

        with ThreadPoolExecutor() as pool:
            changing = pool.submit(self.change_actives, copies)
            while not changing.done():
                file_more()
            changing.result()
        file_more()

        for folder, expected in (("INBOX", []), ("COPY", sent), ("MOVE", sent)):
            session.ok(f"SELECT {folder}")
            bodies = [it["BODY[]"] for it in session.ok("UID FETCH 1:* BODY.PEEK[]").fetched()]
            self.assertEqual(list(map(mail.digest, bodies)), list(map(mail.digest, expected)))

"""An upgrade's finish and a growth, beside checked load and pipelines, amid crashes and pauses.

Two of the five nodes have no copy of a given database.
"""

import contextlib
import subprocess
import time

from harness import mail
from harness.case import FaultCase
from harness.cluster import CANDOR, address
from harness.imap import ImapError
from harness.load import Load
from harness.syncing.crowd import Crowd
from harness.system import wait_until
from harness.upsets import Upsets
from test_pipelines import answers
from test_upgrades import Steps, by_older_build, needs_older_release

USERS = 24
PIPELINED_UIDS = range(1, 9)


@needs_older_release
class Growth(Upsets, Steps, FaultCase):
    uses_etcd = True

    def prepare(self):
        with by_older_build():
            self.start(nodes=5, databases=2, users=USERS, cache_mib=8).wait_healthy()
        load = Load(self.cluster)
        self.spare = [it for it in map(address, range(USERS)) if it not in load.users.values()]
        return load

    def pipeline(self, node, user):
        """Sets and clears a flag in runs of STOREs. The FETCHes behind them must show it."""
        while not self.load.stopping.wait(0.2):
            try:
                session = node.imap(user)
            except (OSError, ImapError):
                continue
            with contextlib.closing(session), contextlib.suppress(OSError):
                for edit in "+-" * (session.run("SELECT INBOX").status == "OK"):
                    commands = [rf"UID STORE {it} {edit}FLAGS.SILENT (\Draft)" for it in PIPELINED_UIDS]
                    commands += [f"UID FETCH {it} (FLAGS RFC822.SIZE)" for it in PIPELINED_UIDS]
                    lines = answers(session, commands)
                    if sum(it.startswith(b"p OK") for it in lines) == len(commands):
                        shown = [rb"\Draft" in it for it in lines if b"RFC822.SIZE" in it]
                        self.assertEqual(shown, [edit == "+"] * len(PIPELINED_UIDS), lines)
                        self.pipelines.append(node.id)

    def upset_each_way(self):
        for upset in self.upsets():
            upset(self.active_of(self.dice.randrange(2)))
            self.recover()

    def test_old_mailboxes_are_converted_and_then_moved(self):
        cluster, self.pipelines = self.cluster, []
        pipelined = {node: self.spare.pop() for node in cluster.nodes}
        for node, user in pipelined.items():
            with contextlib.closing(node.imap(user)) as session:
                for uid in PIPELINED_UIDS:
                    session.ok("APPEND INBOX", mail.message(f"pipelined-{uid}"))
            node.entry["command"][0] = CANDOR
        self.crash_all(self.active_of(0))
        self.recover()
        Crowd(self.load, lambda _: self.spare.pop(), [0]).start()
        for node, user in pipelined.items():
            self.load.spawn(self.pipeline, node, user)
        self.run_load(1)
        self.old_level = self.upgrade()["level"]
        self.new_level = self.old_level + 1
        self.finish()
        self.upset_each_way()
        wait_until(lambda: not self.upgrade()["databases_converting"], "the conversion")

        for databases, upset in enumerate(self.upsets(), 3):
            command = [CANDOR, "database", "grow", "--dir", cluster.dir, "--to", str(databases)]
            with subprocess.Popen(command, stdout=subprocess.DEVNULL) as grow:
                time.sleep(self.dice.uniform(0, 2))
                upset(self.active_of(self.dice.randrange(2)))
                grow.kill()
            self.recover()
            result = cluster.command("database grow", "--to", databases)
            self.assertEqual(result.returncode, 0, result.stderr)
        self.assertGreater(max(cluster.database_of(address(it)) for it in range(USERS)), 1)
        self.assertEqual(set(self.pipelines), {node.id for node in cluster.nodes})
        moved = sum(cluster.database_of(it) > 1 for it in {it.user for it in list(self.load.history)})
        print(f"{len(self.pipelines)} pipelines; {moved} of the checked accounts moved")
        self.check_history()

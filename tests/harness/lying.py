"""The base class of the tests in which disks lie while their nodes run."""

import contextlib
import json
import re
import time
from dataclasses import dataclass, replace

from . import mail
from .case import FaultCase
from .disk import LOG_BYTES, PAGE_BYTES, File, Pages, as_in, holding, spoil_pages
from .skewed import SkewedLoad
from .system import in_parallel, wait_until

CACHE_MIB = 4
SOURCES = {
    "exact_patches": "from_patches",
    "newer_patches": "from_newer_patches",
    "log_rebuilds": "from_log",
}
NO_SCRUBBING = {"scrub_mib_per_second": 0}
FAST_SCRUBBING = {"scrub_mib_per_second": 64, "scrub_every_seconds": 1}


def await_rest(cluster):
    """Until database 0 has written no log for a second. Its active tidies up within half a second of a change."""

    def last_writes():
        return [File(node, 0, "log").path.stat().st_mtime_ns for node in cluster.nodes]

    def is_at_rest():
        before = last_writes()
        time.sleep(1)
        return last_writes() == before

    wait_until(is_at_rest, "the tidying to end")


def lose_page(cluster, choose):
    """Makes every copy of database 0 lose the page that `choose` picks among the images by number.

    Background work may have the page in hand just then, and write it anew. It is then lost again.
    """

    def is_lost():
        cluster.checkpoint()
        page = choose(Pages(cluster.living(), 0).all())
        spoil_pages(cluster.nodes, 0, {page: bytes(PAGE_BYTES)})
        return cluster.verify(0)["unrepairable"] >= len(cluster.nodes)

    for node in cluster.nodes:
        node.set_repair(log_rebuilds=False, **NO_SCRUBBING)
    wait_until(is_lost, "the loss of a page", 120)


@dataclass
class Writes:
    """Pages that only one user's mail is in, before and after some deliveries."""

    user: str
    database: int
    old: dict
    new: dict
    index: set

    def only(self, pages):
        return replace(self, old=as_in(self.old, pages), new=as_in(self.new, pages))

    def of_a_body(self):
        bodies = sorted(self.new.keys() - self.index)
        return self.only([bodies[len(bodies) // 2]])

    def of_the_index(self):
        return self.only(self.index)

    def lose_on(self, *nodes):
        spoil_pages(nodes, self.database, self.old)

    def wrong_on(self, node):
        return Pages(node, self.database).unlike(self.new)


class LyingCase(FaultCase):
    """The scrubber starts off, so that a test knows what finds its faults."""

    def prepare(self):
        self.start(databases=3, users=90, cache_mib=CACHE_MIB, faulty_disks=True).wait_healthy()
        self.addCleanup(self.save_evidence)
        self.set_repair(**NO_SCRUBBING)
        return SkewedLoad(self.cluster)

    def setUp(self):
        super().setUp()
        for database in self.load.users:
            self.assertGreater(Pages(self.cluster.living(), database).size(), 3 * CACHE_MIB << 20)

    def save_evidence(self):
        for node in filter(lambda node: node.up and node.answers(), self.cluster.nodes):
            evidence = {"status": node.status(), "ledger": node.ledger()}
            (self.folder / f"node{node.id}.json").write_text(json.dumps(evidence, indent=1))

    def set_repair(self, **settings):
        for node in self.cluster.nodes:
            if node.up:
                node.set_repair(**settings)

    def use_only(self, *sources):
        self.set_repair(**{source: source in sources for source in SOURCES})

    def roles(self, database):
        """The active, then the passives."""
        active = self.cluster.node(self.cluster.databases()[database]["active"])
        return active, *self.cluster.others(active)

    def write_mail(self, database):
        """Delivers twice to a new user, so that the second time changes an index that exists."""
        user, count, size = self.load.new_user(database), 6, 100_000
        pages = Pages(self.roles(database)[0], database)
        [first] = self.load.fill([user], 1, 2_000)
        self.cluster.checkpoint()
        before = pages.all()
        subjects = self.load.fill([user], count, size)
        # The first SELECT takes \Recent off new mail. Later, that would change the index again.
        with contextlib.closing(self.cluster.living().imap(user)) as session:
            session.ok("SELECT INBOX")
            # The claim is saved with the next change, even one that finds nothing to do.
            session.ok("EXPUNGE")
            self.assertIn(b"* 0 RECENT", session.ok("EXAMINE INBOX").lines("RECENT")[0])
        self.cluster.checkpoint()
        after = pages.all()
        bodies = holding(after, [mail.message(subject, size) for subject in subjects])
        # Only the index has the envelopes of the first message and a later one together.
        index = {n: i for n, i in after.items() if has(i, first) and has(i, subjects[0])}
        new = bodies | index
        self.assertEqual(len(index), 1)
        self.assertGreaterEqual(len(new), count * size // 16384)
        writes = Writes(user, database, as_in(before, new), new, set(index))
        for node in self.cluster.nodes:
            self.await_repair(writes, node)
        return writes

    def write_cold_mail(self, database):
        """Each copy reads a new page back before its log is recycled. For these pages that is over."""
        writes = self.write_mail(database)
        self.wrap_log(database)
        return writes

    def wrap_log(self, database):
        """Sends more than the ring holds, so that all older records are gone from every copy."""
        logs = [File(node, database, "log") for node in self.cluster.nodes]
        self.load.fill([self.load.new_user(database)], LOG_BYTES // 4_000_000 + 2, 4_000_000)
        self.cluster.wait_healthy()
        self.cluster.checkpoint()
        for log in logs:
            self.assertLess(log.size(), 1.1 * LOG_BYTES)

    def read(self, *users):
        self.assertTrue(all(in_parallel(self.load.read_mailbox, users)), "mail was not served")

    def read_copy(self, node, writes):
        """That node's copy must serve the mail, though on a busy machine a healthy active may move."""

        def has_served():
            before = self.cluster.databases()[writes.database]
            if before["active"] != node.id:
                self.cluster.command("switchover", writes.database, "--to", node.id)
                return False
            self.read(writes.user)
            return self.cluster.databases()[writes.database]["epoch"] == before["epoch"]

        wait_until(has_served, lambda: f"a read from node {node.id}:\n{self.cluster.summary()}", pause=0.2)

    def await_repair(self, writes, *nodes):
        """Until the right bytes are in the files. A checkpoint reads no page that is at rest."""

        def wrong():
            return {node.id: pages for node in nodes if (pages := writes.wrong_on(node))}

        def repaired():
            if wrong():
                self.cluster.living().admin("POST", f"/v1/databases/{writes.database}/checkpoint")
            return not wrong()

        wait_until(repaired, lambda: f"repair of {wrong()}\n{self.cluster.summary()}", pause=0.3)

    def await_clean_ledger(self, *nodes):
        def damaged():
            entries = [(node.id, entry) for node in nodes for entry in node.ledger()["damaged"]]
            return [(id, entry) for id, entry in entries if entry["file"] == "pages"]

        def clean():
            self.cluster.checkpoint()
            return not damaged()

        wait_until(clean, lambda: f"{len(damaged())} pages, such as {damaged()[:5]}", pause=0.5)

    def await_count(self, node, counter, least=1):
        what = lambda: f"{least} {counter} on node {node.id}: {node.copies()}"
        wait_until(lambda: node.count(counter) >= least, what, pause=0.1)

    def await_scrub(self):
        """Until every copy has made a whole pass that began after now."""

        def passes():
            databases = self.cluster.databases().values()
            return [copy["scrub_passes"] for database in databases for copy in database["copies"]]

        self.set_repair(**FAST_SCRUBBING)
        before = passes()
        wait_until(
            lambda: all(now >= then + 2 for now, then in zip(passes(), before)),
            lambda: f"two more passes of the scrubber than {before}: {passes()}",
            pause=0.2,
        )

    def incidents_of(self, node, writes):
        place = (node.id, writes.database)
        found = (i for i in self.cluster.incidents() if (i["node"], i["database"]) == place)
        return [incident for incident in found if incident["page"] in writes.new]

    def assert_copies_identical(self):
        """Verify must find nothing left to repair, and the files must bear it out."""
        super().assert_copies_identical()
        self.cluster.checkpoint()
        for database, status in self.cluster.databases().items():
            self.assertEqual(status["quarantined_mailboxes"], 0)
            first, *others = (Pages(node, database) for node in self.cluster.nodes)
            for other in others:
                if other.digest() != first.digest():
                    sizes = f"{other.size()} and {first.size()} bytes"
                    self.fail(f"{other.path} differs: {sizes}, pages {other.unlike(first.all())}")


def has(image, subject):
    return re.search(subject.encode() + rb"(?!\d)", image)

"""One disk lies from outside the process. Only a node that is down may say "try again"."""

from harness.fuse import COPIES, WRITE_LIES
from harness.mounted import MountedCase
from harness.system import in_parallel, wait_until


class EachLieInPages(MountedCase):
    def read_cool_mail(self):
        self.assertTrue(all(in_parallel(self.load.read_mailbox, self.load.cool[:6])))

    def in_both_roles(self, harm):
        """`harm` gets a database. The passive goes first, since a liar loses its actives."""
        for database in (self.followed, self.led):
            self.take_roles()
            before = self.victim.copies()[database]["pages_detected"]
            harm(database)
            self.read_cool_mail()
            self.heal()
            self.verify_all()
            detected = self.victim.copies()[database]["pages_detected"] - before
            self.assertGreater(detected, 0, f"database {database}: {self.disk.ledger()}")
            self.recover()
        self.finish()

    def write_some(self, database):
        user = self.load.cool[list(self.load.users).index(database)]
        self.load.fill([user], 2, 200_000)
        self.cluster.checkpoint()

    def lie_in_writes(self, fault, **options):
        def harm(database):
            pages = f"db{database}/pages"
            self.lie(fault, pages, rate=0.5, **options)
            self.await_hits(fault, pages, 10, lambda: self.write_some(database))
            # Read while late writes are still held back.
            self.cluster.verify(database)

        self.in_both_roles(harm)

    def lie_in_reads(self, fault):
        def harm(database):
            def provoke():
                self.write_some(database)
                self.read_cool_mail()
                self.cluster.verify(database)

            pages = f"db{database}/pages"
            self.lie(fault, pages, rate=0.5)
            self.await_hits(fault, pages, 10, provoke)

        self.in_both_roles(harm)

    def test_dropped_writes(self):
        self.lie_in_writes("drop")

    def test_torn_writes(self):
        self.lie_in_writes("tear")

    def test_reordered_writes(self):
        # Late enough that the pages are read before it lands.
        self.lie_in_writes("reorder", overtaken_by=100_000)

    def test_bits_flipped_in_writes(self):
        self.lie_in_writes("flip_write")

    def test_writes_misdirected_in_their_file(self):
        self.lie_in_writes("misdirect")

    def test_writes_misdirected_to_any_file_of_any_database(self):
        self.lie_in_writes("misdirect", onto=COPIES)

    def test_bits_flipped_in_reads(self):
        self.lie_in_reads("flip_read")

    def test_stale_reads(self):
        self.lie_in_reads("stale_read")

    def test_bits_flipped_at_rest(self):
        self.in_both_roles(lambda database: self.disk.rot(f"db{database}/pages", bits=200))

    def test_volatile_cache_is_lost_while_the_node_runs(self):
        def harm(database):
            self.lie("ignore_sync", f"db{database}/*")
            for _ in range(3):
                self.write_some(database)
            self.disk.lose_cache(f"db{database}/*")
            for name in ("pages", "log", "map-*", "root"):
                self.assertGreater(self.disk.count("cache_loss", f"db{database}/{name}"), 0)

        self.in_both_roles(harm)


class LiesAndThenARestart(MountedCase):
    def restart(self):
        self.load.excuse(self.victim)
        self.note(f"kill of node {self.victim.id}")
        self.victim.kill()
        self.heal()
        self.start_nodes(self.victim)
        self.recover()
        self.take_roles()

    def each_lie_in(self, files):
        for fault in WRITE_LIES:
            self.lie(fault, files, rate=0.6)
            self.await_hits(fault, files, 6, self.cluster.checkpoint)
            self.restart()
        self.note(f"rot in {files}")
        self.disk.rot(files, bits=50)
        self.assertGreater(self.disk.count("rot"), 0)
        self.restart()
        self.finish()

    def test_in_the_log(self):
        self.each_lie_in("db*/log")

    def test_in_the_map(self):
        self.each_lie_in("db*/map-*")

    def test_in_the_root(self):
        self.each_lie_in("db*/root")

    def test_in_all_of_a_copy_and_in_the_record_of_faults(self):
        self.each_lie_in("*/*")

    def test_reads_lie_during_recovery(self):
        for _ in range(3):
            self.load.excuse(self.victim)
            self.victim.kill()
            before = self.disk.count("flip_read")
            self.lie("flip_read", COPIES, rate=0.3)
            self.start_nodes(self.victim)
            self.disk.await_count("flip_read", before + 10)
            self.heal()
            self.recover()
        self.finish()


class LyingPassiveAndThenADeadActive(MountedCase):
    def test_mail_goes_on_while_the_liar_runs(self):
        active = self.others[0]
        self.make_active(active, self.load.users)
        self.lie("drop", COPIES)
        self.await_hits("drop", "db*/log", 50)
        self.await_hits("drop", "db*/pages", 10, self.cluster.checkpoint)
        self.load.excuse(active)
        self.note(f"kill of node {active.id}")
        active.kill()
        self.run_load(2)
        self.assertTrue(all(in_parallel(self.load.read_mailbox, self.load.cool)))
        self.heal()
        self.start_nodes(active)
        self.finish()

    def test_databases_wait_if_only_the_dead_active_has_their_mail(self):
        """The liar alone acknowledged the last mail, and then it loses its power and its cache."""
        active, behind = self.others
        self.make_active(active, self.load.users)
        self.load.excuse(behind)
        behind.pause()
        self.lie("ignore_sync")
        self.run_load(2)
        self.load.excuse(active)
        active.kill()
        self.cut_power(self.victim, survivors="none")
        for database in self.load.users:
            self.assertGreater(self.disk.count("power_loss", f"db{database}/log"), 0)
        self.heal()
        behind.resume()
        self.start_nodes(self.victim)

        states = lambda: {database["state"] for database in self.cluster.databases().values()}
        wait_until(lambda: states() == {"waiting"}, self.cluster.summary)
        self.assertEqual(self.served_by(self.victim, behind), [])
        self.start_nodes(active)
        self.finish()

# A forgotten rebuild took a forced database back

**Found by** the tester of the core. Two copies were rebuilt elsewhere, the three present ones went down, and etcd was restored. The two old ones were forced on, and took mail.
When the others returned they put their placement into etcd, and the database waited. Forcing it again set the newer mail aside.

**Cause.** A new timeline passed every epoch and version that a missing copy could have seen, but not its placement's number.

**Fix.** `claim_timeline` raises that too. The returning copies are dismissed, and set aside.

**A miss,** found by the tester of upgrades. A database that an earlier release had forced kept its low number. Now an active raises it as it publishes, unless
a move is closing (`the_placement_of_an_earlier_releases_forcing_is_raised_once`).
That [doubled some numbers](repeated-claim-doubled-a-placement.md), and [came too late at the upgrade's own start](left-out-copies-took-over-at-the-upgrade.md).

**Test.** The simulator's `copies_of_a_forgotten_rebuild_do_not_take_a_forced_database_back`. The model has no forcing.

**Cost.** A forced database looks as if its copies had moved. So `node remove` of a silent node verifies it first, and its nodes save a placement.

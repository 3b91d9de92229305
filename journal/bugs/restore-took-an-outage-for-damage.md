# A restore took an outage for damage

**Found by** the tester of the archive.

**What broke.** With `--accept-data-loss`, a share that was unmounted for 5 s cost half of a database's mail. And `init --restore-from` gave up after 0.3 s of `SlowDown`,
or with that option made a plan under which no database came online.

**Cause.** Under a bare mount point every object seems missing. The plan dropped every kind of error, and `init` used the client that hardly retries.

**Fix.** A restore's client calls something missing only between two sightings of the history's description (`bucket::anchors`). So does a scrub's.
The plan never drops an outage, and all commands open the archive in one way. A fleet's node tries a bare mount point again at once.

**Cost.** Three more requests for each missing object and empty listing, and in a folder for every listing.

**Test.** `test_an_archive_that_goes_away_is_not_taken_for_a_damaged_one`, `test_the_plan_of_a_fleets_restore_waits_out_slow_down`.

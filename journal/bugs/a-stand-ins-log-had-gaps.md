# One gap made a stand-in's later log useless

**Found by** the review of the design, by reading. The tests below were the first to show it.

**Cause.** A stand-in was sent only log that was not secured yet. What a note had secured was never sent, so no activation could join the later log to a copy's.

**Fix.** The active remembers what two disks have committed, and sends it from its ring to the first disk that is back: `third_disk::gap`.

**Cost.** That log is read and sent once more. A gap stays if it has left the ring, or if the active changes before a disk is back. The tester of the commit rule has shown the second case, which is a known issue.
A new active knows neither where the gap began nor what the stand-ins hold. Sending all log since the copy was dropped could fill a stand-in at each failover, so that was not built. The record would have to keep the gap's start.

**Tests.** `two_disks::what_two_disks_have_committed_goes_to_the_first_disk_that_is_back`, `test_a_stand_in_that_is_back_gets_the_mail_that_it_has_missed`, and `GapStaysOpen` in the model.

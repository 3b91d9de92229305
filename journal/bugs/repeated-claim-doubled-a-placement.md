# A repeated claim doubled a placement's number

**Found by** the tester of the late fixes to the core. The claim of a new timeline had to be repeated, since a node restarted. Much later the copies that had been rebuilt
were forced on, with an empty etcd. When the others returned they took the database back, [as before](forgotten-rebuild-took-a-forced-database-back.md).

**Cause.** It was new with the fix for an earlier release's forcings. The first claim raised the number by its epoch. The timeline began one epoch later, so the number looked unraised, and was raised again. No forcing could pass that.

**Fix.** `outnumber_placements_before` leaves a number that any timeline has raised.

**Tests.** The simulator's `a_timeline_whose_claim_was_repeated_does_not_take_a_later_forcing_back`, and `the_placement_of_an_earlier_releases_forcing_is_raised_once`.

**Cost.** None.

# After a forcing, the archive had a gap until the next page set

**Found by** the tester of the core. A copy was forced on with an empty one. Until the new timeline's first page set was finished, a restore had none of the mail since, though its log was uploaded.
So it was after two forcings within one first page set.

**Cause.** The new timeline's log begins where the old one's ends, if the uploader's own ring reaches that far back. The uploader had just been seeded. And a restore joined only two timelines.

**Fix.** The uploader borrows that log from the other copies (`first_to_upload`). A restore follows the log through every timeline that has no set (`read::point`). The hash chain proves each joint.

**Tests.** `an_uploader_that_was_just_seeded_borrows_the_log_from_before_the_forcing` and `several_forcings_before_the_next_page_set_are_restored`.

**Cost.** One more read of the log when a timeline begins.

**Limits.** If no copy that answers has the log at the joint, the gap stays until the page set, and the status says so. A restore does not guess across a timeline that archived no log: it refuses, and says how far it gets.

**A sibling,** found by the tester of this fix. If a second forcing went back to a copy that the first left out, the gap was there again, since only the last timeline's end was tried as a joint.
Now the uploader passes over the timelines that are later than its log's last epoch before the forcing. That alone makes the new timeline look older than it is, and `restore --at` skip the one between.
So a restore dates such a timeline by its opening, and skips the other only from then on (`passing_over`). It costs a restore one more read of a timeline's first segment, or of those up to its opening.
The next tester found that this missed the usual case, in which all of the old log was archived, so that the new one begins with its opening. Now the opening's parent counts too.
Test: `a_forcing_of_a_copy_that_the_last_left_out_is_restored_before_its_page_set`.

# A second set-aside copy returned mail that its user had deleted

**Found by** the tester of the fixes to `put-back`.

**How it showed.** A second forcing undid a `put-back`, so two copies had the message. A run put it back from the first, the user deleted it, and the next run returned it from the second.

**Cause.** A note covers the message's timeline and place, in which the two copies differ.

**Fix.** Each message also gets a note under its date and content, with the folder and the timeline of its return. That note counts for a copy only if it is from a later timeline, and none of the copy's own messages explains it.
A single equal message that belongs in the same folder is then judged like the one that was put back. Any other is undecided.

**Not chosen.** Noting each message that a run finds present. That misses a copy whose node was down at the first run. Going by the content alone would take a lost COPY for deleted.

**Cost.** A second note of under 30 bytes for each message. A lost COPY of such a message can be undecided where it used to come back unasked.

**Tests.** `test_mail_that_was_put_back_from_one_copy_and_deleted_does_not_return_from_another`. `test_a_lost_copy_of_mail_that_had_been_put_back_returns` guards against the opposite mistake.

# Records beyond a hole were deleted

**Found** by a scenario for [the deletion of copies](../splitting-the-host.md).

A node was away with the newest mail. The database was forced on without it, and its copy was moved. The node came back without that copy's root and maps.
Its log then opened as 8 MB of records beyond a hole, with nothing before them. It passed for empty, and was deleted. The same files with a root are set aside.

**Cause.** Both checks looked only at where the unbroken log ends. `EpochHistory::includes` takes later records for a tail that a failover has cut.

**Fix.** Files are set aside if the database was forced after the last epoch that they show anywhere. Pages without any log count as the first epoch.

**The same kind.** Of two files under a log's names, the one with a hole lost to an older one that reached past the hole. It was deleted with its newest records.
Now it is set aside, unless the other has those too. The copy still goes on with the older one, and takes the rest from its twin or its peers.

**Tests.** `a_moved_copy_without_root_and_map_is_set_aside_if_it_has_mail_that_a_forcing_has_given_up`. The second case was found by reading, and has only a test of its rule:
`an_older_log_that_reaches_past_a_hole_lacks_what_lies_further_beyond_it`.

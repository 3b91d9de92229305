# Small files that could not be read passed for absent, and were overwritten

**Found by** the review of the design.

**How it showed.** By reading. After one read error at a start a node forgot its votes, its removed nodes and revoked tokens, its guard against a stale archive, or that it was to restore. A crash during any save of `members` emptied that. The built-in coordinator overwrote an intact draft if its main file was gone.

**Cause.** Each file had its own reader, and most dropped the error.

**Fix.** They read through `small_file`, or fail. `members` has a twin, and a save adds to what the two have. Until they are read, the node does not answer for revoked tokens. Unread votes are read again before a save. The linter forbids `fs::read` and `Path::exists` in the crates that keep such files. An unread `known-archive` is left alone. Evidence of a forcing says how much of it could not be read.

**Cost.** One more synced write for each change of the members. A node whose two files of votes stay unreadable gives no vote until an operator removes them.

**Test.** `votes_that_could_not_be_read_at_the_start_are_not_overwritten`, `the_members_outlast_a_torn_save_and_are_not_overwritten_unread`, `a_restore_plan_that_cannot_be_looked_up_is_not_absent`, `the_draft_stands_in_for_a_file_that_is_gone`.

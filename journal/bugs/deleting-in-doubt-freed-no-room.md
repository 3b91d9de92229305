# After a forcing or restore, deleting freed no room

**Found by** the review of the fix for undone holds.

**How it showed.** In a cluster that had ever had a legal hold, full disks stayed full until `confirm-accounts`, whatever was deleted.

**Cause.** Any account might have lost a hold, so all kept their deleted mail.

**Fix.** The [notes of orders](../safeguards.md) name the undone holds. Once a second the active's node tells the database which they are, and only those accounts keep their mail.
All keep it until then, if the notes may be incomplete, or if the doubt comes from a lost page. With incomplete notes logins wait too.

**Cost.** Two calls and two reads of etcd a second for each database in doubt. A hold that got 503 and was not repeated may be unknown.

**Tests.** `test_it_frees_room_in_a_cluster_that_has_had_a_hold_too`, `what_was_found_counts_only_for_its_database_and_timeline`.

# A backup of etcd made the list say to delete a live account

**Found by** the tester of the wait after a forcing, before it was released.

**What broke.** A forcing undid a new account, which was added again. After a restore of etcd and a second forcing, `database undone` said that its address had changed hands.

**Cause.** The backup brought back the lost account's note, and a different id passed for a deletion.

**Fix.** When the notes are renewed after that, a confirmed database drops those that its log lacks. And the list gives no command to delete an account that was made in a later timeline than the note.

**Cost.** An account that a growth has moved can seem that late. The operator must then decide.

**Tests.** `test_nor_one_whose_predecessor_a_backup_of_etcd_remembers`, `nor_one_of_an_account_that_was_made_in_a_later_timeline_than_the_notes`.

**What remains.** If etcd's backup has a restore's notes, and the database is forced before it has renewed them, an undone deletion among those is listed again, also for an account that was added since.

# A dropped acker was passed over, though it alone had the mail

**Found by** review. Mail was on three disks. One node died and was dropped as an acker. The other two disks forgot their last writes, and their
nodes restarted. The database came online without the mail, which was cut from the third log when that node returned.

**Cause.** A failover gives a copy that is no acker 2 s. Nothing said that the other two had once held more.

**Fix.** The swap that drops an acker writes the commit position into the record (`commit_at_drop`), and a failover must reach it. So the database waits for
the third copy. The tests are `two_liars::a_dropped_acker_is_waited_for_if_it_alone_has_the_mail`, and the model's `TWO_LIARS_AND_DROPPED_ACKER`.

**Cost.** One optional field in the record. Older records stay readable.

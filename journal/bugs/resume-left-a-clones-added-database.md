# `archive resume` left a database that a clone had added

**Found by** the tester of the archive.

**What broke.** A copy of the cluster rehearsed a growth. After `resume` and `flush`, a restore took six of eight accounts from the copy's added database, without their later mail.

**Cause.** `resume` went by the cluster's layout, and a restore by the archive's folders.

**Fix.** The first database's uploader sets aside every database beyond the layout, and fails a flush while one is there. It first asks etcd, since it may have missed a growth.

**Cost.** One more listing for each flush.

**Test.** `test_resume_sets_aside_a_database_that_a_clone_has_added`.

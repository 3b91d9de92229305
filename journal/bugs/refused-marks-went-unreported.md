# The status said OK while the archive took no marks, and a flush never ended

**Found by** the tester who tried the faults in public reports about S3 stores. A store that limits an object's versions refused the marks, so `restore --at` and lockouts failed.
One that answers a range with status 200 made a flush upload the same segment for ever. The status said OK both times.

**Cause.** Five loops dropped their errors, in the belief that the uploaders would meet the same ones. A flush took each failed check for a single loss, and uploaded again. Uploads are read back whole, so nothing tried a range.

**Fix.**

- Each of those loops is a `Chore`, whose lasting failure is in the status of every database that the node uploads. While the marks fail, the other chores are silent, since they are tried less often and would outlast the cause.
- Four losses in a row are a problem, which fails a flush. The uploader then checks every 10 s until that is over. A first version left the problem standing for an hour, which the test caught.
- Each session reads a part of a segment that it has uploaded. A cold store must serve a range too, before mail is cooled into it.
- The right range with the wrong status is now accepted, so such archives can be restored.

**Not done: fewer marks.** Telling a twin (7 s), a running cluster (10 s) and the end of an archive (10 s) all count on a mark every 3 s, and a tenth as many would still reach 10,000 versions in four days.
Only names that change would cure it, which every reader of marks would have to list. It is a known issue.

**Cost.** One small read in each session.

**Test.** `test_archive_stores.InABucket`.

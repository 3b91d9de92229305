# Nobody uploaded while mail flowed

**Found by** a review of 509fc70.

**What broke.** If the uploader alone could not reach the archive, or restarted without etcd, the database's archiving stopped. In
the second case no gauge was left to alert on.

**Cause.** The uploader was chosen by the record and by whose link was up, not by who could upload.

**Fix.** Every 2 s each node tells its partners which databases it is stuck on, or has no record or open copy of. The next copy
that can read the archive then uploads too, and the stuck one goes on reporting its problem.

**Tests.** `test_archive.OneUploaderFails`.

**Cost.** A new frame. For requests that hang, see [hung-uploader-was-replaced-too-late.md](hung-uploader-was-replaced-too-late.md).

**Wrong guesses.** That a problem on record means stuck. It outlasts an outage, so a second copy uploaded everything too. Now the
uploader must still be failing, in two rounds in which the other copy could read the archive.

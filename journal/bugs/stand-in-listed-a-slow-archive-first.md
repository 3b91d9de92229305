# A stand-in listed a slow archive first

**Found by** reading. If the uploader hung, and the archive was slow for the others, a restore lacked more than the last 10 s.

**Cause.** A partner heard of it after up to 9 s. It then made over a dozen requests, one after another, before its first upload.

**Fix.** An uploader that is stuck knows where the archive's log ends, or has heard that from the last one. Once log is overdue, it asks a partner to upload from there
(`upload::relief`). That begins after at most 7 s, and takes one read, which checks whose archive it is, and one write. The partner still stands in as before.

**Test.** `a_slow_archive_has_all_but_ten_seconds_though_the_uploader_hangs`, with a second for each request, and the one after it.

**A miss.** A partner that saw another archive than the rest, as one that it had begun in a bare mount point, uploaded there and reported success.
Now it asks the others meanwhile (`a_partner_that_sees_another_archive_uploads_nothing_for_a_stuck_uploader`). That can take a second, and a folder is read twice.

**Cost.** A new frame, and a field in another. While an archive is down, each uploader has a partner try too. Where uploads take long for all, some log is uploaded twice.

**What remains.** The 10 s need an archive that answers those requests within 3 s, of which asking the others may take the first. After a restart of all nodes nobody knows where the log ends, so one of them must first list the archive.

**Wrong guesses.** Asking partners more often: that gains 2 s, and the listing stays.

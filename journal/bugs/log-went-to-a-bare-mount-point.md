# Log went to a bare mount point

**Found by** work on the fixes that came before it. Who saw it first was not recorded.

**What broke.** When the share was unmounted under a running uploader, its log went to the local disk for up to an hour. The status
said restorable, without lag, and a restore lacked that mail.

**Cause.** The folder was compared with what the other nodes see only at a session's start, at a flush, and hourly.

**Fix.** Before each write to a folder, the uploader reads the description. If it is gone the session ends, the next one is
refused, and another copy stands in. If no node finds it, the archive is begun again, as after a flush: that cannot be told from
an archive that was emptied, and mail is safer in some archive than in none.

**Test.** `test_archive.OneUploaderFails.test_another_copy_uploads_for_one_whose_share_is_unmounted`.

**Cost.** One small read for each object in a folder. None in S3.

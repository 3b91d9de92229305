# Mail in a Maildir was skipped in silence

**Found by** a review. A folder that could not be entered, or whose volume was away, was left out or deleted here. Of two files with
one base name, one arrived. With `CONTROL=` keywords were lost. Each run said `identical`.

**Cause.** `Path::is_dir` is false for every error, and the comparison reads the source by the same functions.

**Fix.** Only "no such file" means absent. The other cases fail the account and name the file. A directory without `cur` and `new` may
be an empty mount point: it is named, and its folder here stays. A missing UID list or keyword name is named
(`maildirs::a_folder_whose_volume_is_away_stays_here`, `files_that_would_arrive_wrong_or_not_at_all_are_refused`).

**Cost.** Such accounts need the operator. A Maildir with `CONTROL=` and keywords must move over IMAP.

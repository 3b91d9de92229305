# Packed or cut files in a Maildir were taken for mail

**Found by** a review. With bzip2 below level 9 the packed bytes were imported, and `--compare-content` agreed.

**Cause.** The magic number that was looked for included the level. No size was checked.

**Fix.** Any level is refused. So is a file that has not the `S=` of its name or, lacking that, is shorter than its `W=`
(`maildirs::files_that_would_arrive_wrong_or_not_at_all_are_refused`).

**Cost.** A Maildir whose names have wrong sizes needs `--inexact-sizes`.

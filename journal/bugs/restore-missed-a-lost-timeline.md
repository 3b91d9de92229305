# A restore missed a lost timeline

If all objects since a forced activation were gone, as from a partial copy of the bucket, a restore of the latest state took the timeline
before and succeeded. It compared the log only with that timeline's mark, though the marks named a later one.

It now names the missing timeline and fails. `--accept-data-loss` takes what there is, and earlier times are restored as before.

Test: `a_last_timeline_that_is_lost_fails_a_restore`. It failed before.

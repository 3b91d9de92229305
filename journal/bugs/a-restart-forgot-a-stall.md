# A restart forgot a stall, and a restore had that change too early

**Found by** the author of [the fix before it](failover-misdated-a-stalled-change.md).

**What broke.** A commit stalled, and the copies restarted before its log was uploaded. `restore --at` a time in the stall had the change.

**Cause.** Only the copies' memory told of a stall.

**Fix.** A copy saves its stalls, and the times at which it saw epochs begin, in `stalls/db<N>`, for the log that the archive lacks. It does so while a stall lasts, not only at its end.
If the active dies in the stall, the change counts from when another copy got it, also after their restart.

**Not chosen.** Refusing every time after a change of which no copy remembers the commit. After a plain restart that is the whole outage, and with the archive away nearly every moment.

**Cost.** One small synced file after each failover, and during stalls. It takes at most a tenth of a slow disk's time for each copy.

**What no design can know.** Whatever tells when a commit ended is written after it. If the `250` waited for that note, the note would be the commit, and could stall in turn. So a stall
is unknown for as long as the active could write nothing, if two copies then restart before the upload. The change then counts from the last note, or from its logging.

**Tests.** `a_stall_is_remembered_though_all_copies_restart_before_the_upload`, and `StallAndRestart` in `tests/test_restore_points.py`.

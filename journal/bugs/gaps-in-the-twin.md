# Five gaps in the log's twin

**Found by** the tester of [the twin](../a-second-log-file.md).

| how it showed | cause | fix |
|---|---|---|
| Logs that were truncated within a minute of an upgrade lost mail | A new twin lacked the log since the checkpoint | A new twin is compared with the log and filled, for 0.1 s at each sample of the disk's space |
| After a roll back and forward, the twin had deleted mail | A stale twin was taken as it was | So is a twin whose file is older than the log's |
| `echo > log`, or `cp` of an older log, lost mail in a crash | The twin filled only holes | If the log's file is the newer, and the twin's records reach further, the twin becomes the log |
| A twin that could not be opened kept a sound copy down | Its errors passed for the log's | The copy does without it, unless it is longer than the log |
| After a truncation the twin never gave way | It stayed marked as needed | The log's next sync ends that |

**Cost.** A new or stale twin costs a read of both files, and commits go through threads meanwhile.

**Left.** A twin protects nothing until it is filled, or the next checkpoint is made. While 0.3.0 runs, only the operator can delete it.

**Tests.** `test_twins`, and `twin::*` of `candor-disk`.

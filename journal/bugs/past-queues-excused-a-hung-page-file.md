# Past queues excused a hung page file

**Found by** work on the fixes that came before it. Who saw it first was not recorded.

**What broke.** For a minute after all three disks were saturated, a hung page file kept its active for up to 30 s. It was left over from [the last fix](a-past-stall-excused-a-hung-file.md).

**Cause.** On a disk that was quick again, only the log lost its excuse. Any other request might have been the next long sync of a busy disk.

**Fix.** The copy knows which requests are syncs. A read, or a write without a sync, is slow only in a queue, and a queue shows in the requests that end. So after 3 s of only quick requests, those hang at 2 s as the log does.

**Cost.** None seen. A sync alone, of any file but the log, is excused [a little longer than the queues took](past-queues-excused-a-hung-sync.md).

**Test.** `disk_waits::tests::long_queues_that_are_over_excuse_no_page_file`.

# Lying disks kept deleted mail

**Found by** a review of erasing. Who saw it first was not recorded.

| how it showed | cause | fix |
|---|---|---|
| A disk dropped the zeros for old log, which then kept deleted mail until a restart | They were written once | They are written again an hour later, and then after the scrubber's passes, daily at most |
| A page of mail that landed beyond the last page stayed until `verify` | The scrubber stopped at the last page | It reads to the file's end, which it learns at the start and after each pass |

Reading the zeros back was not chosen: the controller's cache may answer, and a read of the log says nothing of its twin.

**Cost.** An idle copy writes its ring and its twin up to once a day, at 1 MiB/s.

**Tests.** `zeros_that_a_disk_has_dropped_are_written_again` in the simulator, and `test_the_scrubber_erases_a_page_that_landed_beyond_the_last`.

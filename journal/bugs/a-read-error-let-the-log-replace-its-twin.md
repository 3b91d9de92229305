# A read error let an overwritten log replace its twin

**Found by** the tester of disks.

**What broke.** `log` was overwritten in place on all three nodes, they crashed, and one read failed at each start. All twins had the mail before, and none afterwards, in 3 of 3 runs. The database then waited.

**Cause.** `prefer_longer_twin` took a failed read for nothing to compare, and `Twin::update` then copied the log over the twin.
A twin was also deleted unread if it could not be opened or synced, and was overwritten beside a log that the store had refused.

**Fix.** A comparison that read errors leave open now counts as an unread part of the log (`store::unread`). The opening is repeated. After 20 s the copy opens, but vouches for no end of its log
until a leader has confirmed it. So one bad twin stops no node, and a database that depends on it waits.
From each opening on, a twin is *held*: it is not updated, shortened or deleted until the running copy says that its log is current.

**Cost.** A twin with lasting read errors keeps its copy closed for 20 to 30 s at a start. It is then replaced. Work on a stale twin begins one sample later, about 0.25 s.

**Tests.** `test_twin_errors`, and `a_twin_is_left_alone_until_the_log_is_known_to_be_current`.

## What the tester of this fix found

| find | outcome |
|---|---|
| Read errors in the page file stopped a database after a crash, if the twin was one write behind | Fixed: only errors in the two logs count. `test_errors_in_a_page_file_cast_no_doubt_on_a_twin_that_is_behind` |
| One unreadable twin stops a database after a crash of all its nodes, and the status advised giving up the whole copy | The advice now names the twin. The wait stays, since the loss that it prevents is worse |
| If every log is harmed, and every disk then drops the mending write or garbles two reads, the twins are overwritten while the database waits for that mail | Fixed later. A log had counted as current whenever it was read without errors. Now its copy must also be trusted, and it must reach every known commit. `test_twins_outlast_a_start_at_which_the_disks_drop_what_mends_the_logs` and its neighbour both fail on 0.4.0 |

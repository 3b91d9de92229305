# A past stall excused a hung file

**What broke.** All three disks stalled for 7 s, and recovered. Six seconds later one page file hung, and its active stayed for 11 s instead of 2.

**Found by** review of [the fix for equally slow disks](equally-slow-disks-passed-databases-round.md), and shown with real processes.

**Cause.** The requests that had sat out the stall were remembered as the disk's pace, for up to a minute. The node's other copies kept ending requests, so no pause showed.
The simulation has one database, and cannot meet this.

**Fix.** After 3 s of only quick requests, a wait that a pause explains is forgotten, and no earlier wait excuses a write of the log (`disk_waits::tests`).

**Left.** For up to a minute after long queues on all three disks, a hung sync of a file other than the log is left [5 s after the longest of their waits](past-queues-excused-a-hung-sync.md) ([its reads and writes are not](past-queues-excused-a-hung-page-file.md)). It looks just like the
next long sync of a busy disk, and moving for those passed databases round. A disk that hangs while all three keep pausing is left after twice such a pause.

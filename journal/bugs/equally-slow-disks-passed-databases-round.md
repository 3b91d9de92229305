# Equally slow disks passed databases round

**Found by** a review, as the "cause unknown" of docs/reference/performance.md: with three saturated disks, 540 handovers in 36 s, and up to 39 of 48 databases offline.

**Cause.** A disk counted as hung once any request of a copy was 2 s old, even one that only stood in the node's queue. The active then went to a passive
whose requests happened to be younger, and each activation added writes to the same queues.

**Fix.** `replica::disk_waits`. Each node remembers, for 30 to 60 s and so across epochs, its slowest request and its longest pause. Beyond 2 s a disk is hung only
if a request is four times as old as that, or nothing has ended for twice that pause. A disk that merely lags gives an active up only to a node that is four times quicker.
Pauses are forgotten after 3 s of quick requests. So a disk that hangs beside a quick one is left after 2 s, as before (`slow_machines::disks_that_all_take_seconds_...`).

**Cost.** Acknowledgements and standings carry the wait, so the link protocol changes. For a minute after long queues, a single hung file other than the log shows in the status
later, at most after 30 s, and if all three disks had them it is left later too ([more](a-past-stall-excused-a-hung-file.md)). So is a disk that hangs while all three pause for over a second at a time.

**Also.** A handover on SIGTERM logged that the disk was bad or full. It now says that the node is stopping (`test_fleet.Stopping`).

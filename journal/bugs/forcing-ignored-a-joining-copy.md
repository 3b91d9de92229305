# Forcing ignored a joining copy that had all the mail

**Found by** review, with real processes. A dead node's copy was being rebuilt, and the new one was complete. Then the other two disks died.
Forcing brought the database online empty, or at the dead node's old log, and never named the new copy.

**Cause.** A joining copy has no voice in a failover, and forcing left it out in the same way.

**Fix** (`failover::force`). If its log is better than that of every old copy that answers, the loss says so, and the forced claim puts it among the three.
It replaces the copy that does not answer, or else the one with the least log. Two old copies must still answer, or the other two could go on by themselves
(`moves::forcing_keeps_the_log_of_a_new_copy_that_has_not_joined_yet`).

**Cost.** The loss has one more field, `brings_in`, between nodes and in the API. That copy joins unverified. The model has no forcing.

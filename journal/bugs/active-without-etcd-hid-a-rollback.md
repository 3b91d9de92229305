# An active without etcd hid a rollback

**Found by** review. Only the active's node was cut off from etcd. Disks that then went back together were not noticed, however far they went.

**Cause.** Only the active noted commit positions. The simulator and the model let every copy note, so they never saw it.

**Fix.** A passive notes the position that a published leader has told it, while it streams (`Replica::commit_to_note`). A note never goes
down, so a copy that follows nobody, and may hold a fork, notes nothing. The simulator now asks the same function.
The test is `two_liars::a_passive_notes_the_commits_of_an_active_that_cannot`.

**Cost.** Still one write a node every 3 s at most, but it lists three times as many databases, and nodes with only passives write too.

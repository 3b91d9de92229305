# A disk with no free block can leave the log without a twin

**Found by** the author of [short twins](small-disks-had-no-twin.md), by reading.

**How it shows.** Three copies start without twins on disks with no free block. An EXPUNGE is confirmed, `log` is truncated on each node, and they crash. The database does not come back with that deletion.
Mail that is under way when a twin runs out of its reserve is exposed in the same way. That is known from reading.

**Cause.** New mail waits while a twin lacks room. But a write that the log has taken counts even if the twin could not take it, so that deleting goes on.

**Tried.** A build failed the log's write with "disk full" whenever the twin lacked room. The nine tests of `test_space.FullDisks` passed, since their twins have reserves.
But in the case above the copies did not become healthy within 60 s. Opening an epoch is itself a write, so a full disk would serve no reads, and nobody could delete mail to make room.
That takes one ordinary fault, while the loss also takes a truncation and a crash on two nodes. So this was not kept.

**Fix.** The store now writes the twin itself, and a record that the twin could not take gets its second place from a checkpoint, which its reply waits for: [a-twin-on-one-disk.md](../a-twin-on-one-disk.md).

**Test.** `test_a_deletion_outlasts_a_truncation_and_a_crash`.

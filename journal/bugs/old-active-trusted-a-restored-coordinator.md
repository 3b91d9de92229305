# A replaced active put its record back into a restored coordinator, and forked the log

**What broke.** The active was paused and replaced. Then etcd was restored, and an acker came back
with an empty disk. The old active woke, saw that etcd had gone back, put its own record there, and
committed with the empty copy as its acker.

**Found** by the cluster simulation, at seed 10030069: one in about 30,000.

**Cause.** "A working active knows better" assumed that it was still working. And a restarted acker
counted again as soon as it had caught up, on the word of a coordinator that had forgotten.

**Fix** (`replica/src/active/ackers.rs`). A restarted acker counts again only if it has seen the active's
record in the coordinator, or after a swap that was proposed since. An active puts its record back only once an acker that counts, or every copy, has
echoed a fresh probe. Both only take behaviour away, so the model leaves them out and still covers it.

**What remains.** If the backup holds the old active's very last record, and the only copy that knows
better is away, nobody can tell. See `docs/reference/promises.md`.

**Test.** `a_replaced_active_does_not_put_its_record_back_on_the_word_of_an_empty_copy`.

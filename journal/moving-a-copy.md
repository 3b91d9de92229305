# Moving a copy (not built yet)

This is the rule that the product is to follow. It exists only in the model (`crates/model/src/moving.rs`).

**Problem.** Replace C by D in `copies`, with A and B staying. Without a restored coordinator that is
one swap. With one, {A, C} under the old record and {B, D} under the new are two pairs that share no
copy, and both could save mail.

**The rule.** The record gains `moving: (leaving, joining)`. Marks in the log carry it and `copies`,
with a number that rises when either changes. Only a published active changes them, one move at a time.

1. **Begin.** The active swaps `moving` in, and logs a mark. D is seeded, fed and fenced, and may supply
   log and pages. It is not in `copies`, so it is no acker and no candidate.
2. **While moving, two of the new three must hold** an opening record before it is published, and an
   acker's mark before that acker counts. A and B together are always enough. The failover rule does
   not change, and commits still need only the active and one acker.
3. **Finish** with one swap that puts D in C's place, once all of these hold:
   - C is not the active (switch over first), and no acker (drop it by the usual rule);
   - D is trusted, and has verified every page;
   - A, B and D have synced a mark that names the move.

   The active logs another mark. D then joins the ackers like any passive.
4. **C deletes its files** only after it has read a record without it from the coordinator.
5. **After a restore.** A copy's standing says which stage it has logged. A claim takes the latest stage
   that it has heard of, and is doubted if that is later than the coordinator's. A candidate that hears
   of a later one gives up. A doubted claim, during or after a move, waits for A, B and D, and never for C.

**What the search shows.** The rule holds through a failover at any moment, together with a lying disk
or a restored coordinator (`model.md`). Leaving out any one of these breaks a promise: the verified
pages, C's leaving the ackers first, the synced marks, and step 2. The first draft asked instead that
two of the new three *answer the fence*. A deposed active then put its record back, made C an acker
again, and committed beside the new active. Step 2 leans on an unpublished active never cutting a
better log (`bugs/forgotten-opener-cut-saved-mail.md`).

**Not modelled:** cancelling a move, and a backup that is two or more moves old. All the copies that
such a backup names may be gone, so it takes an operator.

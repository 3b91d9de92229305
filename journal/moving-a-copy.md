# Moving a copy

**Problem.** Replace C by D in `copies`, with A and B staying, while mail flows. Without a restored coordinator that
is one swap. With one, {A, C} under the old record and {B, D} under the new are two pairs that share no copy, and both
could save mail. A wiped coordinator is worse: its first record names nodes that gave their copies away long ago.

**The rule** (`replica/src/active/moving.rs`). Only a published active changes the record, one move at a time.
A *placement* is `copies` and `closing`, with a number that rises when either changes. Each node concerned saves
the latest in `placements/db<N>`, and keeps that file when its copy is gone.

1. **Begin.** The record gets `moving: (C, D)`. D is seeded and fed, and may supply pages. It has no voice: it is not
   fenced, and is no acker, no candidate and no reason to keep or drop log (I9). Cancelling is one swap.
2. **D verifies.** Once it is trusted and lacks no page, it writes everything out and reads every page back. It counts as
   verified until it restarts, is seeded again or has a page that is not confirmed, and for this move only. It may lack the pages
   that neither it nor the active finds a source for. If C is the active, it then hands over.
3. **Closing.** The record gets `closing`, and D is fenced like the others. A failover must hear two of A, B and C, and two of
   A, B and D. Two of the latter must hold an opening record before it is published, and an acker's mark before that acker counts.
   From here on, log is kept for D as for any copy that is behind.
4. **Finish** with one swap that puts D in C's place, among the ackers too, once:
   - D is still verified, and D or a staying acker holds every commit. C stops counting first, and needs a new mark if the swap fails;
   - D, the active and one more old copy have saved that the move is closing. That is the other staying copy, unless it is absent for 5 s.
5. **Or reopen**, back to step 2, if the move is cancelled or D is unfit for 5 s. Two of A, B and D must have echoed a probe
   since, and this active never finishes afterwards. The number rises by two, past a finish that some node may have seen.
6. **A copy is deleted** only on a linearizable read of a published record that lacks it, and is no older than a saved
   placement that has it. That record's active must also answer, with an acker and no page pending. It is set aside instead if its log has a later epoch or version, the database was forced since,
   the active's history lacks its last epoch or its commits, or has another id for an epoch (`replica/src/history.rs`). One that cannot be opened stays until it can.
   Before either, two of the three must have read every page right since it asked them. Until then it supplies pages.
7. **After a restore** a claim takes the latest placement that it has heard of, and is doubted. While closing, it waits for A, B
   and D, and for C only if A or B has restarted. A node runs a copy by the later of the record and its own file, so the first three stay empty.
   If the copies go on below a placement that another node has saved, that node tells the active. It outnumbers that once every copy has echoed a probe.

**Only the active is left.** If both others are absent for 5 s, steps 4 and 5 go on without them. The active is trusted and holds
every commit, and the swap shows that nobody has replaced it, so nothing is lost. Mail waits until D is verified.
Move the dead copies in either order. A forced activation gives up closing, and leaves D out, unless D has the best log.

**With a restore.** The swap shows that only if the coordinator has not gone back. And two copies that were absent for a whole move
take a restored coordinator's record for the latest. Both rest on the restore being noticed, after which the active needs an acker's
word and a failover needs every copy: `a-restored-coordinator.md`. In case it is not noticed, a lone active also needs an unbroken watch (`active/watch.rs`). If a restore undoes a finish and the move is then cancelled, C may be
gone already. It is seeded again, and until then there are two whole copies.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| When D gets a voice | Only while closing: three swaps, about a second | From the start, as first modelled. For the hours of a seed, D's death and any other would stop the database, and each cancel would need a quorum |
| Where a placement is remembered | A small file for each database | Marks in the log, as first modelled. They hold one number, so the format would change, and they go when C deletes its log |
| What "verified" means | A full check by D, after a checkpoint | No page pending or unconfirmed. A copy that is fed from the log's start has none, and has read nothing. The price is one more read of the copy, which is not paced |
| How C leaves the ackers | In the finishing swap | Dropping it first. The last acker is never dropped, so a lone active could not replace it |
| Whether `moving` is numbered | No | A deposed active could begin and cancel without any peer, and so outnumber the real placement |

## What the search and the simulation show

The model holds through a failover at any moment, with a lying disk or a restored coordinator, and with any one node dead
(`model.md`). Each of these, left out, breaks a promise: the verified pages, another acker with every commit, the saved
placements, the two new copies in step 3, C's new mark, the probe in step 5, and never finishing after a reopening.
The last is a counterexample of the model's: B and C went on under the reopened record, and after a restore A finished on B's old word.
An earlier draft asked only that two of the new three *answer the fence*. A deposed active then put its record back, made C an acker
again, and committed beside the new active.

The model has one move. Chains of moves, seeding and deletion are in the simulation (`--example moving`: five nodes, about
seven finished moves a run). Within the 200 seeds of its test it catches a finish before verification, and the deletion of a last source. A script catches a deletion on a restored record.
It found four faults:

- Two passives whose disks lied handed the database back to C, which handed over again: 2,111 epochs, and no finish. A working active now shuns C for a while.
- D verified before a new active had told it what was committed, and so checked older pages than it should have. It waits for that,
  and if no acker answers in time, verifies again once one has.
- After a restore, a recalled placement waited for D, which runs no copy until a record names it. After 3 s the placement is now claimed, even if nobody can activate yet. A copy that hears no other claims it after 10 s.
- A node had saved a placement that a restore then undid for good, and so would never join again. A joining copy now runs on any record.

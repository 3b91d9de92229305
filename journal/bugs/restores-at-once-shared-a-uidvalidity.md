# Restores that ran at once shared a UIDVALIDITY

**Found by** the fix for [two restores in a row](two-restores-shared-a-uidvalidity.md), which left it open. The tester of known bugs showed it on the real programs.

**What broke.** Two clusters that were restored at the same time gave one UIDVALIDITY and UID to different messages.

**Cause.** A restore wrote nothing, so only the clock, in steps of 8 seconds, told it from another.

**Fix.** A restore reserves its step by creating `restores/STEP` in the archive, only if there is no such object. It holds the new cluster's id.
If another cluster has the step, the restore waits for the next. A step is reserved for all databases, since an account may be in different ones at two restored times.

**Not chosen.** Random bits. A UIDVALIDITY has 32 and must rise with each restore, so too few are spare to make a clash rare.

**Cost.** One conditional write and at most one read for each database, an object of 32 bytes for each step, and up to 8 seconds for each step that is taken.

**Test.** `test_restores_that_run_at_once_show_different_uid_validities`.

## If one of them cannot write

**What broke.** A restore that could not write took the step of its clock, and one that could then reserved the same step.

**Attempt, undone.** A step was reserved 8 steps ahead of the clock, and a restore that could not write took the step of its clock only if it did not find that reserved.
That ended the clash. But the tester of the fix showed that for a minute after any restore, another from a read-only copy of the archive, or a forcing of the source, showed a lower UIDVALIDITY.
That window is eight times as long as the old one, so the change was taken back. Waiting for the clock to catch up would add a minute to every restore.

**Fix.** Only even steps are reserved, and a restore that cannot write takes an odd one. Each rounds its clock's step up, and before it ends it waits until the clock has passed that step.
The wait is up to 16 s, and by arithmetic 8 s on average, where it was up to 8 s and 4 s on average. Rounding down would need the same wait, and could put a restore below a forcing just before it.
Waiting for the right step before taking it would stall every database of a restore for half of the time.

**Tests.** `a_restore_that_cannot_write_shares_no_step_with_one_that_can`, `a_restore_ends_only_when_the_clock_has_passed_its_step`.

## What cannot be fixed

Two restores of which neither can write, or which read two copies of an archive, have the same input and no way to hear of each other. They can differ only by chance, and too few bits are spare for that.

| option | why not |
|---|---|
| Refuse unless the step is reserved | The help of 658b3b48 says of the archive "It is only read", so restores with read-only credentials must keep working. It would stop every such restore, in an emergency, for a clash that needs two within 8 seconds. Two writable copies would still clash |
| A lock on the machine | Restores that serve clients run on different machines |

These two were reasoned, and not built. The restore goes on, and says so if its write failed. Earlier releases reserve nothing.

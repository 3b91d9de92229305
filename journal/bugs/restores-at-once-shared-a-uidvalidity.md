# Restores that ran at once shared a UIDVALIDITY

**Found by** the fix for [two restores in a row](two-restores-shared-a-uidvalidity.md), which left it open. The tester of known bugs showed it on the real programs.

**What broke.** Two clusters that were restored at the same time gave one UIDVALIDITY and UID to different messages.

**Cause.** A restore wrote nothing, so only the clock, in steps of 8 seconds, told it from another.

**Fix.** A restore reserves its step by creating `restores/STEP` in the archive, only if there is no such object. It holds the new cluster's id.
If another cluster has the step, the restore waits for the next. A step is reserved for all databases, since an account may be in different ones at two restored times.

**Not chosen.** Random bits. A UIDVALIDITY has 32 and must rise with each restore, so too few are spare to make a clash rare.

**Cost.** One conditional write and at most one read for each database, an object of 32 bytes for each step, and up to 8 seconds for each step that is taken.

**What cannot be fixed.** Two restores from an archive that takes no writes, or from two copies of one, have the same input and no way to hear of each other.
Refusing would keep the mail from its owners, so the restore goes on. It says so if its write failed. Earlier releases reserve nothing.

**Test.** `test_restores_that_run_at_once_show_different_uid_validities`.

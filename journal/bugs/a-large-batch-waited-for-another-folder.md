# A MULTIAPPEND waited for another folder's long change

**Found by** the tester of disks.

**How it showed.** A batch of over 256 KiB waited for a long COPY between two other folders.

**Cause.** It wrote its spool and its messages in one transaction, which has room for only so much.

**Fix.** Beside a long change it takes its messages straight from the call. So it passes whenever it needs one step, which holds up to 1 MiB, as other changes do.

**Cost.** None.

**What is left.** A larger batch is a long change itself, and an account has one at a time. It waits, with `* OK Still working`, for 4 minutes at most.
A second one would need its own record, held folders, booked space and share of the quota, and each of recovery, quarantine, salvage and growth would have to finish both. That was not built.

**Tests.** `a_large_batch_goes_on_beside_a_copy_too`. `so_does_a_batch_that_is_a_long_change_itself` is expected to fail.

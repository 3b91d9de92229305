# A MULTIAPPEND waited for another folder's long change

**Found by** the tester of disks.

**How it showed.** A batch of over 256 KiB waited for a long COPY between two other folders.

**Cause.** It wrote its spool and its messages in one transaction, which has room for only so much.

**Fix.** Beside a long change it takes its messages straight from the call. So it passes whenever it needs one step, which holds up to 1 MiB, as other changes do.

A larger batch is a long change itself, and an account had one at a time. From level 5 on it can be a *second* change (`long_change::second`), with its own record, held folder, booked space and share of the quota.
If the first ends sooner, the batch takes its place. So recovery, quarantine and growth finish both without knowing of the second.

**Cost.** Two more records while it lasts.

**What is left.** A large batch still waits for a long RENAME, for a change that is still checking its messages against the limits, and if two long changes are under way already.
`a_large_batch_goes_on_beside_a_long_rename` is expected to fail.

**Tests.** `a_large_batch_goes_on_beside_a_copy_too`, `so_does_a_batch_that_is_a_long_change_itself`, `a_second_change_holds_its_folder_and_its_room_and_outlasts_the_first`.
